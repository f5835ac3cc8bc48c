"""Whether a leader that still has its quorum is so slow that another member should have a try.

It is if a queue has stood for some seconds, with every entry late, and has drained at a poor rate, although a
majority without the leader has quick disks. Senders that wait for their answers keep such a queue short, so
an entry is late already at a few times what the term's quickest took. That one shows what distance costs.

The cause is then the leader's own link or processor, or else everybody's. The heir cannot tell which either,
so it keeps the lead for a trial however it fares. If it has fared no better, the next trial is longer.
"""

import math

from galewatch.log.entries import Entry
from galewatch.log.state import State
from galewatch.log.tail import weight

_LATE_S_MIN, _LATE_S_MAX, _LATE_TIMES = 0.2, 1.0, 4
_LASTING_S = 4.0
_POOR_BYTES_PER_S = 1 << 20
_TRIAL_GROWTH, _TRIAL_S_MAX = 3, 600.0


class Sluggishness:
    def __init__(self, state: State) -> None:
        self._state = state
        self._since = state.now
        """When an entry last committed on time, or the followers' disks could be blamed."""
        self._committed_bytes = 0
        self._quickest_s = math.inf

    def committed(self, entries: list[Entry], steady: float) -> None:
        took_s = steady - entries[-1].steady
        self._quickest_s = min(self._quickest_s, took_s)
        self._committed_bytes += sum(map(weight, entries))
        if took_s < min(max(_LATE_S_MIN, _LATE_TIMES * self._quickest_s), _LATE_S_MAX):
            self._since, self._committed_bytes = self._state.now, 0

    def is_shown(self, quick_followers: int) -> bool:
        """Call it at every tick."""
        state, store = self._state, self._state.store
        if store.commit_index == store.tail.last.index or quick_followers < state.members.majority:
            self._since, self._committed_bytes = state.now, 0
            return False
        lasted_s, oldest = state.now - self._since, store.tail.at(store.commit_index + 1)
        is_poor = self._committed_bytes + weight(oldest) < _POOR_BYTES_PER_S * lasted_s
        return is_poor and lasted_s >= _LASTING_S and state.now >= state.on_trial_until

    @property
    def next_trial_s(self) -> float:
        """For an heir. It is the shortest again once this leader has done well for as long after its own."""
        state, shortest_s = self._state, self._state.settings.heirs_trial_s
        if self._since > state.on_trial_until + shortest_s:
            return shortest_s
        return min(_TRIAL_GROWTH * state.trial_s, _TRIAL_S_MAX)
