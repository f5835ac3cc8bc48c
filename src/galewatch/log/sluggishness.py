"""Whether a leader that still has its quorum is so slow that another member should have a try.

It is if entries have been committing late for some seconds, at a poor rate, although a majority without the
leader has quick disks. That leaves its own link or processor, or else everybody's. The heir cannot tell which
either, so it keeps the lead for a while however it fares.
"""

from galewatch.log.entries import Entry
from galewatch.log.state import State
from galewatch.log.tail import weight

_LATE_S = 1.0
_LASTING_S = 3.0
_POOR_BYTES_PER_S = 1 << 20


class Sluggishness:
    def __init__(self, state: State) -> None:
        self._state = state
        self._since = state.now
        self._committed_bytes = 0

    def committed(self, entries: list[Entry]) -> None:
        self._committed_bytes += sum(map(weight, entries))

    def is_shown(self, steady: float, quick_followers: int) -> bool:
        """Call it at every tick, with the steady time."""
        state, store = self._state, self._state.store
        oldest = store.tail.at(store.commit_index + 1) if store.commit_index < store.tail.last.index else None
        if oldest is None or steady - oldest.steady < _LATE_S or quick_followers < state.members.majority:
            self._since, self._committed_bytes = state.now, 0
            return False
        lasted_s = state.now - self._since
        is_poor = self._committed_bytes + weight(oldest) < _POOR_BYTES_PER_S * lasted_s
        return is_poor and lasted_s >= _LASTING_S and state.now >= state.on_trial_until
