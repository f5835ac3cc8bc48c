"""What the gate stores of pages. `commons/paging/` raises, routes and resolves them."""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from galewatch.gate.state.leftovers import LeftoverState
from galewatch.gate.state.page import Labels, Page
from galewatch.gate.state.page_keys import PageKey, Source


class ActionNotice(msgspec.Struct, frozen=True):
    action: str
    summary: str
    labels: Labels
    owed: tuple[str, ...]


class PageRequest(NamedTuple):
    key: PageKey
    summary: str
    details: dict[str, str]
    covers_others: bool = False
    """Its page tells a person all that matters of any other source, as one about the fleet's budget does."""
    is_urgent: bool = False
    """A person must see to it whatever else shares its page, as with a bad deploy."""
    stands_for: PageKey | None = None
    """For an overflow page, the key that had no room."""
    action_kind: str = ""
    """The kind of the unfinished action on its source's target, if there is one."""
    goes_alone: bool = False
    """It tells of an event for which no incident's page may stand in, such as a half-done action."""


class Given(NamedTuple):
    """What one source has to say under one key."""

    after: int
    """The number of the newest page at that time. So a page with a higher one has told of it."""
    request: PageRequest


class PageState(msgspec.Struct):
    """Only the order of `notices` matters."""

    listed: dict[str, Page] = {}
    sources: dict[Source, list[str]] = {}
    """The keys that each gives. A list is replaced, never changed."""
    news: dict[str, PageRequest] = {}
    """For a standing page, the newest request that nobody has been told of."""
    raised: int = 0
    notices: dict[int, ActionNotice] = {}
    """By the number of the decision, the oldest first."""
    given: dict[Source, tuple[Given, ...]] = {}
    to_reword: dict[str, bool] = {}
    to_reroute: dict[str, bool] = {}
    """These two are sets of keys, for the next review. A page is reworded when a source has left, and
    rerouted when a target's labels or its incident have changed."""
    edits: dict[str, int] = {}
    """The position of each receiver's last edit. What it took before then does not count."""
    leftovers: LeftoverState = msgspec.field(default_factory=LeftoverState)


def without(names: Iterable[str], unwanted: str) -> tuple[str, ...]:
    return tuple(name for name in names if name != unwanted)


def overflow_of(key: str) -> PageKey:
    """Returns the key of the page that this one joins if too many stand."""
    return PageKey("more", detail=key.partition(" ")[0])


def is_overflow(key: str) -> bool:
    return key.startswith("more ")


def targets_of(state: PageState, key: str) -> list[str]:
    """Lists all that a page now stands for. Its details name only the first few."""

    def page_of(given: str) -> str:
        own = state.listed.get(given)
        return given if own and not own.resolved else overflow_of(given).text

    sources = (source for source, keys in state.sources.items() if key in map(page_of, keys))
    return sorted({source.target for source in sources} - {""})
