"""Notices of finished actions. Each is kept until every receiver that it is for has taken it."""

from msgspec.structs import replace

from galewatch.gate.commons.paging.pages import Pages
from galewatch.gate.commons.paging.routing import PageRouting
from galewatch.gate.records import Paged, setting_digest
from galewatch.gate.result import FinishedAction
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.page_keys import PageKey
from galewatch.gate.state.pages import ActionNotice, PageRequest, without

WAITING_MAX = 20_000


class Notices:
    def __init__(
        self, waiting: dict[int, ActionNotice], controls: Controls, routing: PageRouting, pages: Pages
    ) -> None:
        self._waiting, self._controls, self._routing, self._pages = waiting, controls, routing, pages

    def tell_of(self, act: FinishedAction) -> None:
        if not self._routing.receivers("notices"):
            return
        labels = self._routing.of_target(act.of, act.target) | {"kind": act.kind, "state": act.state}
        if not (owed := self._routing.matching("notices", [labels])):
            return
        self._waiting[act.number] = ActionNotice(act.id, act.summary, labels, tuple(sorted(owed)))
        self._pages.listing.changed = True
        if len(self._waiting) > WAITING_MAX:
            for name in self._waiting.pop(next(iter(self._waiting))).owed:
                summary = (
                    f"Over {WAITING_MAX:,} notices wait, so the oldest for the {name} are dropped."
                    " `galewatch decisions` has every action"
                )
                self._pages.warn(PageRequest(PageKey("notices dropped", detail=name), summary, {}))

    def hear(self, paged: Paged) -> None:
        """An executor's word of what has been delivered, pages too."""
        self._pages.listing.delivered(paged.numbers)
        self._pages.listing.resolved_leftovers(paged.leftovers)
        self._pages.listing.note_troubles(paged.troubles_opened, paged.troubles_ended)
        for one in paged.by_receivers:
            if one.setting == setting_digest(self._controls.setting(one.receiver)):
                self._pages.listing.taken(one.receiver, one.pages, one.edited)
                self._taken(one.receiver, one.notices)

    def _taken(self, receiver: str, numbers: list[int]) -> None:
        for number in numbers:
            if (notice := self._waiting.get(number)) and receiver in notice.owed:
                self._pages.listing.changed = True
                if owed := without(notice.owed, receiver):
                    self._waiting[number] = replace(notice, owed=owed)
                else:
                    del self._waiting[number]

    def follow_receiver(self, name: str) -> None:
        """Its setting has changed. What it still matches goes to its new address."""
        receiver = self._routing.receivers("notices").get(name)
        waiting = self._waiting.items()
        self._taken(name, [n for n, one in waiting if not (receiver and receiver.matches(one.labels))])
