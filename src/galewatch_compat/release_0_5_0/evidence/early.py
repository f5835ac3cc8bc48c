"""Facts and deploys that came before their subject was in the inventory. They count if it joins soon."""

import msgspec

from galewatch_compat.release_0_5_0.policy.catalog import Key

EARLY_S_MAX = 900.0
SUBJECTS_MAX = 20_000
EACH_MAX = 4
NAME_CHARACTERS_MAX = 1024


class Early(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A fact or a deploy as it came."""

    position: int
    time: float
    sent_ts: float
    value: float
    version: str | None

    @property
    def ts(self) -> float:
        return min(self.sent_ts, self.time)


class Awaited(msgspec.Struct, frozen=True, array_like=True, gc=False):
    key: Key
    """With only the names that its signal needs."""
    events: tuple[Early, ...]


class WaitingRoom:
    def __init__(self) -> None:
        self.awaited: dict[Key, Awaited] = {}
        """The subject that has been quiet the longest comes first."""

    def add(self, key: Key, event: Early) -> None:
        if any(len(name or "") > NAME_CHARACTERS_MAX for name in key):
            return
        earlier = old.events if (old := self.awaited.pop(key, None)) else ()
        events = sorted({one.position: one for one in (*earlier, event)}.values(), key=lambda one: one.ts)
        self.awaited[key] = Awaited(key, tuple(events[-EACH_MAX:]))
        while True:
            oldest = next(iter(self.awaited.values()))
            if len(self.awaited) <= SUBJECTS_MAX and _fresh(oldest, event.time):
                return
            del self.awaited[oldest.key]
            if not self.awaited:
                return

    def admit(self, key: Key, time: float) -> list[Early]:
        """What was said of a subject that has now joined."""
        return _fresh(awaited, time) if (awaited := self.awaited.pop(key, None)) else []


def _fresh(awaited: Awaited, time: float) -> list[Early]:
    return [event for event in awaited.events if time - event.time <= EARLY_S_MAX]
