"""One page as the gate lists it, and the alerts and incidents that it has open at its receivers.

`settings` are always those of the pager and of each receiver that gets pages, by name.
"""

from collections.abc import Callable

import msgspec

from galewatch.actuators.receivers.setting import parse, place_of
from galewatch.gate.state.actions import number_of
from galewatch.gate.state.leftovers import UNRECORDED, Episode, Leftover, Opened
from galewatch.gate.state.page_keys import PageKey

Labels = dict[str, str]
_NO_KEY = PageKey("")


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
    found, told = set(), {*page.receivers, *page.owed}
    for name in settings.keys() & {"pager", *told}:
        place = place_of(name, settings[name])
        if incident := page.incidents.get(name):
            found.add(Opened(name, place, incident.number, incident.generation))
        elif name == "pager" or parse(place).type == "alertmanager":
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
        return not page.delivered if name == "pager" else name in page.owed
    # A receiver that is unset may go on under another name.
    return name == "pager" or name in page.receivers or (name not in settings and has_cause(left))
