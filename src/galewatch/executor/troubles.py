"""Which of its machine's troubles an executor pages for. No IO.

These pages cannot go through the log, which may be the trouble. One cause, such as an actuator that is down,
often shows on every machine at once. So executors ask one another, and take turns in the order of their
names: the first pages for all that share the trouble, and the rest stay quiet while that page stands.
A machine that reaches no other pages for itself.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from galewatch.actuators.api import Troubles
from galewatch.actuators.receivers.messages import PageMessage
from galewatch.trouble import Trouble

GRACE_S = 10.0
"""A trouble must last this long to page. The other machines have then noticed it too, if they share it."""
TURN_S = 5.0
WIDESPREAD = 3
"""Once pages name this many machines for one trouble, the cause is known to be shared, and no more follow."""
LINGER_S = 30.0
"""A page stands this long after its trouble has gone, so that one which comes and goes pages once."""


@dataclass
class _Watched:
    trouble: Trouble
    seen: float
    unpaged_since: float
    page: PageMessage | None = None
    machines: list[str] = field(default_factory=list)
    """Those that its page speaks for."""
    delivered: bool = False


class TroublePages:
    def __init__(self, machine: str, name_episode: Callable[[int], str] = str) -> None:
        """A trouble's episode is numbered by the second in which it pages."""
        self._machine, self._name_episode = machine, name_episode
        self.inherited: dict[str, str] = {}
        """The episodes that the last executor left open, by key. A trouble that shows again keeps its own."""
        self._watched: dict[str, _Watched] = {}
        self._present: list[Trouble] = []

    @property
    def told(self) -> Troubles:
        return Troubles(self._present, {key: w.machines for key, w in self._watched.items() if w.delivered})

    def stands(self, key: str, episode: str) -> bool:
        pages = (watched.page for watched in self._watched.values())
        return any(page.identity == (key, episode) for page in pages if page)

    def delivered(self, page: PageMessage) -> None:
        for watched in self._watched.values():
            own = watched.page
            watched.delivered |= own is not None and (own.key, own.time) == (page.key, page.time)

    def step(
        self, present: list[Trouble], peers: Mapping[str, Troubles], now: float, time: float
    ) -> list[PageMessage]:
        """The pages that stand. `peers` are the machines that answered, and `time` is Unix time."""
        self._present = present
        for trouble in present:
            watched = self._watched.setdefault(trouble.key, _Watched(trouble, now, now))
            watched.trouble, watched.seen = trouble, now
        for key, watched in list(self._watched.items()):
            if now - watched.seen > (LINGER_S if watched.page else 0):
                del self._watched[key]
            elif not watched.delivered:
                self._consider(watched, peers, now, time)
        return [watched.page for watched in self._watched.values() if watched.page]

    def _consider(self, watched: _Watched, peers: Mapping[str, Troubles], now: float, time: float) -> None:
        key = watched.trouble.key
        paged = {machine for told in peers.values() for machine in told.paged.get(key, ())}
        if self._machine in paged or len(paged) >= WIDESPREAD:
            watched.page, watched.unpaged_since = None, now
            return
        sharing = {name for name, told in peers.items() if any(t.key == key for t in told.present)}
        machines = sorted(sharing - paged | {self._machine})
        if not watched.page and now - watched.unpaged_since >= GRACE_S + TURN_S * machines.index(
            self._machine
        ):
            names = ", ".join(machines)
            summary = f"Galewatch on {names}: {watched.trouble.summary}"
            page_key = f"trouble {key} {self._machine}"
            episode = self.inherited.pop(page_key, self._name_episode(int(time)))
            watched.page = PageMessage(page_key, summary, time, {"machines": names}, episode=episode)
            watched.machines = machines
