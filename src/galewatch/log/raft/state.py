"""What all the roles of a member share: its term, its store, its clock and its outbox.

The order of durability is enforced here and in one other place. No message leaves while the term or vote that
it was made under is not on disk (`take_messages`), and no entry is acknowledged before it is
(`Follower.acknowledge`).
"""

import math
import random
from collections import deque
from statistics import median_high
from typing import Protocol

from galewatch.cluster.config import Machine
from galewatch.log.entries import Entry
from galewatch.log.ledger.ledger import Members
from galewatch.log.messages import Message
from galewatch.log.raft.pace import ClockPace
from galewatch.log.requests import Requests
from galewatch.log.settings import LogSettings
from galewatch.log.storage.store import Store

_OUTBOX_MAX = 1024
_CAUGHT_UP_ENTRIES = 512
READING_LASTS_S = 5.0
"""Of a member's clock. An older one says nothing, since the clock may have been put right."""
_GAP_S_MAX = 1.0
"""A member that is running reads its clock ten times as often."""
_NEVER_READ = -math.inf, 0.0


class ClockSource(Protocol):
    """The `time` module is one."""

    def monotonic(self) -> float: ...

    def time(self) -> float: ...


class MemberState:
    def __init__(
        self,
        name: str,
        founders: list[Machine],
        store: Store,
        clock: ClockSource,
        rng: random.Random,
        settings: LogSettings,
    ) -> None:
        self.name = name
        self.store = store
        self.clock = clock
        self.rng = rng
        self.settings = settings
        self.requests = Requests()
        self.now = clock.monotonic()
        self.leader: str | None = None
        self.leader_heard_at = -math.inf
        self.heard_by_leader = False
        self._goal, self._goal_set_at = 0, -math.inf
        """How far the cluster was known to have committed, and when that was noted."""
        self.answered_at = -math.inf
        """When there was last a sign that what this member sends arrives."""
        self.kept_up_at = -math.inf
        """When this member last learned of a commit, and was then close to the newest that it knew of."""
        self.advanced_at = -math.inf
        """When it last committed an entry that has a position."""
        self.appended_at = self.now
        """The last entry was stamped no later than this, leaving out the leaps of this clock since."""
        self.pace = ClockPace()
        self.on_trial_until, self.trial_s = -math.inf, 0.0
        """See `slow_leader.py`."""
        self.configured = founders
        self._founders = Members([machine for machine in founders if machine.holds_log])
        self._outbox: deque[tuple[str, Message]] = deque(maxlen=_OUTBOX_MAX)
        self._wall_clocks: dict[str, tuple[float, float]] = {}
        """For each member: when its last reading was asked for, and that reading less `now`."""
        self._wall_clock: float | None = None
        """What `wall_clock` found, until any clock is read again. A round's entries all share it."""
        self._median_offset = 0.0
        self._leapt_at = -math.inf
        """When a clock of this member last leapt. A reading asked for earlier may predate a pause."""

    @property
    def term(self) -> int:
        return self.store.promises.term

    @property
    def members(self) -> Members:
        change = self.store.tail.latest_change
        return change[1] if change else self.store.ledger.members or self._founders

    @property
    def peers(self) -> list[str]:
        return [machine.name for machine in self.members.machines if machine.name != self.name]

    @property
    def hears_leader(self) -> bool:
        recently = self.now - self.leader_heard_at < self.settings.leader_silence_s
        return self.leader == self.name or (self.leader is not None and recently)

    @property
    def talks_with_leader(self) -> bool:
        return self.hears_leader and self.heard_by_leader

    @property
    def behind_s(self) -> float:
        return self.now - min(self.kept_up_at, self.answered_at)

    @property
    def keeping_up(self) -> bool:
        return self.behind_s < self.settings.ready_s

    def read_clock(self) -> None:
        """A leap may be a pause of this process or a fault of its clock, so it counts as no time."""
        before, self.now = self.now, self.clock.monotonic()
        self._wall_clock = None
        if not 0 <= (gap_s := self.now - before) <= _GAP_S_MAX:
            self.appended_at += gap_s
            self._forget_wall_clocks()

    def _forget_wall_clocks(self) -> None:
        self._wall_clocks.clear()
        self._leapt_at = self.now

    def is_majority(self, names: set[str]) -> bool:
        members = self.members
        return sum(voter.name in names for voter in members.voters) >= members.majority

    def send(self, to: str, message: Message) -> None:
        self._outbox.append((to, message))

    def take_messages(self) -> list[tuple[str, Message]]:
        if not self.store.promises_saved:
            return []
        messages = list(self._outbox)
        self._outbox.clear()
        return messages

    def append(self, entry: Entry) -> None:
        self.store.append(entry)
        self.appended_at = self.now

    def commit(self, index: int, newest: int) -> list[Entry]:
        """Commit up to `index`. The cluster is known to have committed up to `newest`."""
        if index <= self.store.commit_index or not (entries := self.store.commit(index)):
            return []
        self.requests.committed(entries)
        if entries[-1].last >= entries[0].first:
            self.advanced_at = self.now
        if newest - index <= _CAUGHT_UP_ENTRIES:
            self.kept_up_at = self.now
        # One round of a busy log has more entries than that, and its commit is often heard of first.
        if index >= self._goal:
            self.kept_up_at = max(self.kept_up_at, self._goal_set_at)
            self._goal, self._goal_set_at = newest, self.now
        return entries

    def note_wall_clock(self, name: str, wall: float, asked_at: float) -> None:
        """A reply may have been held up for any time, so a reading is as old as its question."""
        if asked_at >= max(self._leapt_at, self._wall_clocks.get(name, _NEVER_READ)[0]):
            self._wall_clocks[name] = asked_at, wall - self.now
            self._wall_clock = None

    def wall_clock(self) -> float:
        """The latest time that a majority of the voters' clocks has reached: the median, if all are heard.

        Log time cannot fall, so a wrong step forwards would last, while one backwards is simply not taken.
        It is 0 while no majority has been heard.
        """
        if self._wall_clock is None:
            self._wall_clock = self._majoritys_time()
        return self._wall_clock

    def _majoritys_time(self) -> float:
        wall, last = self.clock.time(), self._wall_clocks.get(self.name)
        # While a machine is suspended its monotonic clock stands still, so only its wall clock shows that.
        if last and wall - self.now - last[1] > _GAP_S_MAX:
            self._forget_wall_clocks()
        self.note_wall_clock(self.name, wall, self.now)
        offsets, majority = self._offsets(), self.members.majority
        self._median_offset = median_high(offsets or [0.0])
        return self.now + offsets[-majority] if len(offsets) >= majority else 0.0

    def median_wall_clock(self) -> float:
        """Of those that `wall_clock` has found. So one slow clock is outvoted even with two members down."""
        self.wall_clock()
        return self.now + self._median_offset

    def _offsets(self) -> list[float]:
        """From `now`, of the voters' clocks that were lately read. Each has gone on at the common pace."""
        readings = (self._wall_clocks.get(voter.name, _NEVER_READ) for voter in self.members.voters)
        return sorted(
            offset - (1 - self.pace.rate) * age_s
            for asked_at, offset in readings
            if (age_s := self.now - asked_at) < READING_LASTS_S
        )
