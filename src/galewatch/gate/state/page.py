"""One page as the gate lists it, and the alerts and incidents that it has open at its receivers.

`settings` are always those of the pager and of each receiver that gets pages, by name.
"""

from collections.abc import Callable

import msgspec

from galewatch.actuators.receivers.setting import parse, place_of
from galewatch.gate.state.actions import number_of
from galewatch.gate.state.leftovers import Leftover, Opened

Labels = dict[str, str]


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
    unresolved: tuple[str, ...] = ()
    """The receivers that hold an incident open under its key, and have yet to take a resolve."""
    labels: Labels = {}
    """Those that its sources shared when it was raised. It has none unless it has receivers."""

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
    for name in settings.keys() & {"pager", *told, *page.unresolved}:
        place = place_of(name, settings[name])
        if name == "pager" or (parse(place).type == "alertmanager" and name in told):
            found.add(Opened(name, place, page.number))
        elif parse(place).keeps_incidents and (name in page.unresolved or not page.resolved):
            found.add(Opened(name, place, 0))
    return found


def owed_resolves(page: Page, were_open: set[Opened], settings: dict[str, str]) -> tuple[str, ...]:
    """The receivers that have an incident open, or are about to, though the page does not stand for them."""
    standing_for = () if page.resolved else page.receivers
    names = {*page.owed, *(one.receiver for one in were_open)}.difference(standing_for, ["pager"])
    return tuple(
        name
        for name in sorted(names & settings.keys())
        if parse(settings[name]).keeps_incidents
        and (name in page.owed or Opened(name, place_of(name, settings[name]), 0) in were_open)
    )


def holds_open(
    page: Page | None, settings: dict[str, str], has_cause: Callable[[Leftover], bool], left: Leftover
) -> bool:
    """Whether a leftover of the page's key must stay open for now.

    It `has_cause` while the page has a source that its receiver would have matched.
    """
    if page is None or page.resolved:
        return False
    name, _, number = left.opened
    if number not in (0, page.number):  # The key must not look resolved until its new alert is there.
        return not page.delivered if name == "pager" else name in page.owed
    # A receiver that is unset may go on under another name.
    return name == "pager" or name in page.receivers or (name not in settings and has_cause(left))
