"""One page as the gate lists it, and the alerts and incidents that it has open at its receivers.

`settings` are always those of the pager and of each receiver that gets pages, by name.
"""

from collections.abc import Callable, Collection
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from galewatch.actuators.receivers.setting import parse, place_of
from galewatch.gate.state.actions import number_of
from galewatch.gate.state.leftovers import UNRECORDED, Episode, Leftover, Opened
from galewatch.gate.state.page_keys import PageKey

Labels = dict[str, str]
PAGER = "pager"
_NO_KEY = PageKey("")


class Told(NamedTuple):
    """What an incident's page has told one receiver."""

    kinds: tuple[str, ...]
    """The kinds of page that it has named there, and still replaces."""
    since: float
    """The steady time at which it last notified anyone there."""
    severity: str
    """The highest that it has notified anyone there of, and still replaces."""


class Page(msgspec.Struct, frozen=True):
    key: str
    summary: str
    details: dict[str, str]
    steady: float
    """When it was last raised or resolved."""
    delivered: bool = False
    """To the pager."""
    number: int = 0
    """New each time that the key is raised."""
    time: float = 0.0
    resolved: bool = False
    repeats: int = 0
    receivers: tuple[str, ...] = ()
    """The settings of those that it is for."""
    owed: tuple[str, ...] = ()
    """Those of them that have yet to take it."""
    labels: Labels = {}
    """Those that its sources shared when it was raised. It has none unless it has receivers."""
    generation: int = UNRECORDED
    """The one in which it was raised."""
    incidents: dict[str, Episode] = {}
    """The episode that is open, or about to be, at each PagerDuty receiver. It may be older than the page's
    number, since a page that is raised again for one team's target opens no incident for another team."""
    about: PageKey = _NO_KEY
    """What `key` is the text of."""
    for_pager: bool = True
    replaced_by: dict[str, int] = {}
    """The incident whose page stands in for this one, at the pager and at each receiver where one does."""
    goes_alone: bool = False
    """As in `PageRequest`."""
    incident: int = 0
    told: dict[str, Told] = {}
    """These two are given only in an incident's own page."""

    @property
    def sent_to(self) -> set[str]:
        """Its receivers, with the pager if it is for that too."""
        return {PAGER, *self.receivers} if self.for_pager else set(self.receivers)

    @property
    def goes_nowhere(self) -> bool:
        return not (self.for_pager or self.receivers) and self.is_taken_by_all

    def stands_at(self, name: str) -> bool:
        """Tells whether it is for the pager or a receiver, and has been taken there."""
        if name == PAGER:
            return self.for_pager and self.delivered
        return name in self.receivers and name not in self.owed

    def with_route(self, sent_to: Collection[str], replaced_by: dict[str, int]) -> "Page":
        """What it owes stays owed, so a page that is over before it has left is still told."""
        receivers = tuple(sorted(name for name in sent_to if name != PAGER))
        return replace(self, receivers=receivers, for_pager=PAGER in sent_to, replaced_by=replaced_by)

    @property
    def episode(self) -> Episode:
        return Episode(self.generation, self.number)

    @property
    def decision(self) -> int:
        """The number of the decision that it is about, or 0."""
        return 0 if "targets" in self.details else number_of(self.details.get("action", ""))

    @property
    def is_taken_by_all(self) -> bool:
        return self.delivered and not self.owed


def opened_by(page: Page | None, settings: dict[str, str]) -> set[Opened]:
    """The alerts and incidents that a listed page accounts for. The log hides if the pager keeps any."""
    if page is None:
        return set()
    found, told = set(), {*page.sent_to, *page.owed, *(() if page.delivered else [PAGER])}
    for name in settings.keys() & told:
        place = place_of(name, settings[name])
        if incident := page.incidents.get(name):
            found.add(Opened(name, place, incident.number, incident.generation))
        elif name == PAGER or parse(place).type == "alertmanager":
            found.add(Opened(name, place, page.number, page.generation))
    return found


def needing_incidents(page: Page, settings: dict[str, str]) -> list[str]:
    """The PagerDuty receivers for which the page stands, or which have yet to take it."""
    names = {*page.owed, *(() if page.resolved else page.receivers)}
    return [name for name in sorted(names & settings.keys()) if parse(settings[name]).keeps_incidents]


def holds_open(
    page: Page | None, settings: dict[str, str], has_cause: Callable[[Leftover], bool], left: Leftover
) -> bool:
    """Whether a leftover of the page's key must stay open for now.

    It `has_cause` while the page has a source that its receiver would have matched.
    """
    if page is None or page.resolved:
        return False
    name, episode = left.opened.receiver, left.opened.episode
    if left.opened.is_incident:
        if left.due is not None:
            return False  # A resolve of it may be on its way, so it can never stand again.
        if episode == page.incidents.get(name):
            return True  # The receiver's new setting may lead to the same incident.
        is_replaced = name in page.incidents
    else:
        is_replaced = episode != page.episode
    if is_replaced:  # The key must not look resolved until its new alert or incident is there.
        return not page.delivered if name == PAGER else name in page.owed
    # A receiver that is unset may go on under another name.
    return name in page.sent_to or (name != PAGER and name not in settings and has_cause(left))
