"""Whether a leader that still has its quorum is so slow that another member should have a try.

There is one rule: time in which the log is late counts against the leader, and other time counts for it,
three times over. It gives way at four seconds. So it takes a queue that stands for over three quarters of the
time, at whatever rate it drains. Time in which the followers' disks are slow is not held against it.

Senders that wait for their answers keep such a queue short, so an entry is late already at a few times what
the term's quickest took. That one shows what distance costs.

The cause is then the leader's own link or processor, or else everybody's. The heir cannot tell which either,
so it keeps the lead for a trial however it fares. If it has fared no better, the next trial is longer.

Nothing safe rests on this: it only asks for an ordinary election.
"""

import math

from galewatch.log.entries import Entry
from galewatch.log.settings import SLOWEST_BYTES_PER_S
from galewatch.log.state import State
from galewatch.log.tail import weight

_LATE_S_MIN, _LATE_S_MAX, _LATE_TIMES = 0.2, 1.0, 4
_LASTING_S, _CREDIT = 4.0, 3
_PAUSE_S_MAX = 1.0
"""One pause of this process, or one leap of its clock, counts for no more."""
_TRIAL_GROWTH, _TRIAL_S_MAX = 3, 600.0


class Sluggishness:
    def __init__(self, state: State) -> None:
        self._state = state
        self._ticked_at = state.now
        self._quickest_s = math.inf
        self._took_s = self._waited_s = 0.0
        """What the last commit took, and the time since. Both are 0 while nothing is uncommitted."""
        self._debt_s = 0.0
        self._first_shown_at = math.inf

    def committed(self, entries: list[Entry], steady: float) -> None:
        self._took_s, self._waited_s = steady - entries[-1].steady, 0.0
        self._quickest_s = min(self._quickest_s, self._took_s)

    def is_shown(self, quick_followers: int) -> bool:
        """Call it at every tick."""
        state, store = self._state, self._state.store
        passed_s, self._ticked_at = min(max(0.0, state.now - self._ticked_at), _PAUSE_S_MAX), state.now
        self._waited_s += passed_s
        if store.commit_index == store.tail.last.index:
            self._took_s = self._waited_s = 0.0
        late_s = min(max(_LATE_S_MIN, _LATE_TIMES * self._quickest_s), _LATE_S_MAX)
        # A write that came while this process was not running has waited too.
        is_late = max(self._took_s, self._waited_s, passed_s) >= late_s
        if not is_late or quick_followers < state.members.majority:
            self._debt_s = max(0.0, self._debt_s - _CREDIT * passed_s)
        elif not self._is_sending_a_large_entry():
            self._debt_s = min(_LASTING_S, self._debt_s + passed_s)
        if self._debt_s < _LASTING_S:
            return False
        self._first_shown_at = min(self._first_shown_at, state.now)
        return state.now >= state.on_trial_until and quick_followers >= state.members.majority

    @property
    def next_trial_s(self) -> float:
        """For an heir. It is the shortest again if this leader did well in its own, and for as long after."""
        state = self._state
        if self._first_shown_at - _LASTING_S > state.on_trial_until + state.trial_s:
            return state.settings.heirs_trial_s
        return min(_TRIAL_GROWTH * state.trial_s, _TRIAL_S_MAX)

    def _is_sending_a_large_entry(self) -> bool:
        """One entry is no queue, so it counts for half of the limit at most, until it is overdue."""
        store = self._state.store
        if self._waited_s <= _LASTING_S / 2:
            return False
        return self._waited_s < weight(store.tail.at(store.commit_index + 1)) / SLOWEST_BYTES_PER_S
