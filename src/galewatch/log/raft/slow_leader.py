"""A leader that still has its quorum, but is slow, gives way to a member that would clearly do better.

Time in which the log is late counts against the leader, and other time counts for it, three times over. Time
in which the followers' disks are slow is not held against it. It is under suspicion after four seconds, or
much sooner if a queue of bytes stands although it runs and commits, as behind a full link. Senders that wait
for their answers keep a queue short, so an entry is late already at a few times what the term's quickest
took. That one shows what distance costs.

The cause is then the leader's own, or else everybody's. So it challenges one follower after another to carry
more than it does (`link_race.py`), and gives way to a winner. A race is short and may mislead, so the heir
keeps the lead for a trial if it fares no better, and the next trial is longer. One that did well for a fifth
of its trial has shown that the race was right, so it may give way as soon as it turns slow itself.

Nothing safe rests on this: it only asks for an ordinary election.
"""

import math

from galewatch.log.entries import Entry
from galewatch.log.messages import Challenge, TakeOver
from galewatch.log.raft.state import MemberState
from galewatch.log.settings import SLOWEST_BYTES_PER_S
from galewatch.log.storage.tail import weight

_LATE_S_MIN, _LATE_S_MAX, _LATE_TIMES = 0.2, 1.0, 4
_LASTING_S, _CREDIT = 4.0, 3
_QUEUE_BYTES, _QUEUE_LASTING_S = 64 << 10, 0.5
_PAUSE_S_MAX = 1.0
"""One pause of this process, or one leap of its clock, counts for no more."""
_RATE_OVER_S = 2.0
_LINK_PROBE_S, _RACE_S, _LINK_PROBE_BYTES_MAX = 0.5, 0.15, 4 << 20
"""What the leader commits in the first time must be carried in the second. That takes 2.5 times its link."""
_RACE_GAP_S_MIN, _RACE_GAP_S_MAX, _RACE_GAP_GROWTH = 0.3, 5.0, 1.5
_WIN_LASTS_S = 1.0
_TRIAL_GROWTH, _TRIAL_S_MAX = 3, 600.0
_TRIAL_PASSED_AFTER = 0.2


class SlowLeaderDetector:
    def __init__(self, state: MemberState) -> None:
        self._state = state
        self._ticked_at = state.now
        self._quickest_s = math.inf
        self._took_s = self._waited_s = 0.0
        """What the last commit took, and the time since. Both are 0 while nothing is uncommitted."""
        self._debt_s = self._queue_debt_s = 0.0
        self._late_bytes = self._late_s = 0.0
        """What has been committed while it was in debt, and in how long. Both fade."""
        self._first_shown_at = math.inf
        self._sound_s = 0.0
        """For how long it was free of debt, before it first came under suspicion."""
        self._races, self._race_gap_s, self._next_at = 0, _RACE_GAP_S_MIN, -math.inf
        self._challenged: dict[str, int] = {}
        self._winner, self._won_at = "", -math.inf

    def committed(self, entries: list[Entry], steady: float) -> None:
        self._took_s, self._waited_s = steady - entries[-1].steady, 0.0
        self._quickest_s = min(self._quickest_s, self._took_s)
        self._late_bytes += sum(map(weight, entries)) if self._debt_s else 0

    def on_won(self, name: str) -> None:
        self._winner, self._won_at = name, self._state.now

    def tick(self, quick: dict[str, int]) -> None:
        """`quick` has how much is durable at each follower that could lead, and whose disk is quick."""
        state, majority = self._state, self._state.members.majority
        self._count_time(len(quick) >= majority)
        if self._debt_s < _LASTING_S and self._queue_debt_s < _QUEUE_LASTING_S:
            return
        self._first_shown_at = min(self._first_shown_at, state.now)
        has_passed = self._sound_s >= max(_LASTING_S, _TRIAL_PASSED_AFTER * state.trial_s)
        if (state.now < state.on_trial_until and not has_passed) or len(quick) < majority:
            return
        # What is uncommitted would take too long to drain, so the heir must be elected with what it has.
        voters = sum(its <= quick.get(self._winner, -1) for its in quick.values())
        if voters >= majority and state.now < self._won_at + _WIN_LASTS_S:
            state.send(self._winner, TakeOver(state.name, state.term, self._next_trial_s))
            self._won_at, self._next_at = -math.inf, state.now + state.settings.hand_over_s
        elif state.now >= self._next_at:
            self._challenge(min(quick, key=lambda name: (self._challenged.get(name, 0), -quick[name])))

    def _count_time(self, followers_are_quick: bool) -> None:
        state, store = self._state, self._state.store
        passed_s, self._ticked_at = min(max(0.0, state.now - self._ticked_at), _PAUSE_S_MAX), state.now
        self._waited_s += passed_s
        if store.commit_index == store.tail.last.index:
            self._took_s = self._waited_s = 0.0
        late_s = min(max(_LATE_S_MIN, _LATE_TIMES * self._quickest_s), _LATE_S_MAX)
        # A write that came while this process was not running has waited too.
        if max(self._took_s, self._waited_s, passed_s) < late_s or not followers_are_quick:
            self._debt_s = max(0.0, self._debt_s - _CREDIT * passed_s)
        elif not self._is_sending_a_large_entry():
            self._debt_s = min(_LASTING_S, self._debt_s + passed_s)
        queued = store.tail.weight_between(store.commit_index, store.tail.last.index)
        is_queue = followers_are_quick and queued >= _QUEUE_BYTES and passed_s < late_s <= self._took_s
        more_s = passed_s if is_queue else -_CREDIT * passed_s
        self._queue_debt_s = min(max(0.0, self._queue_debt_s + more_s), _QUEUE_LASTING_S)
        kept = math.exp(-passed_s / _RATE_OVER_S) if self._debt_s else 0.0
        self._late_bytes, self._late_s = self._late_bytes * kept, (self._late_s + passed_s) * kept
        if not self._debt_s:
            self._race_gap_s = _RACE_GAP_S_MIN
            self._sound_s += passed_s if state.now < self._first_shown_at else 0

    def _challenge(self, name: str) -> None:
        """The entry that is next to commit may be all but sent, so it counts as carried."""
        state, store = self._state, self._state.store
        under_way = sum(map(weight, store.tail.take(store.commit_index, store.tail.last.index, 0)))
        size = 1 + (self._late_bytes + under_way) * _LINK_PROBE_S / max(self._late_s, _LINK_PROBE_S)
        scale = min(1.0, _LINK_PROBE_BYTES_MAX / size)
        self._challenged[name] = self._races = self._races + 1
        state.send(name, Challenge(state.name, state.term, self._races, round(size * scale), _RACE_S * scale))
        self._next_at = state.now + self._race_gap_s
        self._race_gap_s = min(self._race_gap_s * _RACE_GAP_GROWTH, _RACE_GAP_S_MAX)

    @property
    def _next_trial_s(self) -> float:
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
