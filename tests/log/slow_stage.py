"""A stage on which syncs and links take time."""

import heapq
import itertools
import math
from collections import defaultdict

from galewatch.log.messages import Append, LinkProbe
from tests.log.stage import MemoryDisk, Stage

_UNDER_A_BEAT_S = 0.01
_IDLE_S = 0.2


class _CountingDisk(MemoryDisk):
    syncs = 0

    def sync(self, name):
        self.syncs += 1
        super().sync(name)

    def sync_folder(self):
        self.syncs += 1
        super().sync_folder()


class SlowStage(Stage):
    """`sync_s` and `bytes_per_s` are by member. Only bulk takes up a link, which carries one at a time."""

    def __init__(self, size=5, **settings):
        super().__init__(size, **settings)
        self.sync_s, self.bytes_per_s, self.bulk = {}, {}, Append | LinkProbe
        self.disks = {name: _CountingDisk() for name in self.names}
        self.witnesses = {name: _CountingDisk() for name in self.names}
        self._job_ends_at, self._link_free_at = {}, defaultdict(float)
        self.slow_start_s, self._used_at = 0.0, defaultdict(lambda: -math.inf)
        """What TCP adds to a load on a connection that has been idle."""
        self._on_the_way, self._serials = [], itertools.count()

    def kill(self, *names):
        super().kill(*names)
        for name in names:
            self._job_ends_at.pop(name, None)

    def settle(self):
        while self._on_the_way and self._on_the_way[0][0] <= self.now + _UNDER_A_BEAT_S:
            self._deliver(*heapq.heappop(self._on_the_way)[2:])
        super().settle()

    def _deliver(self, to, message):
        if self.hold(to, message):
            self.held.append((to, message))
        elif to in self.members and to not in self.frozen and (message.sender, to) not in self.cut:
            self.members[to].receive(message)

    def _work(self, name):
        member, disks = self.members[name], (self.disks[name], self.witnesses[name])
        work = member.take_work()
        self.answers.update(work.answers)
        if work.job:
            before = sum(disk.syncs for disk in disks)
            work.job.run()
            syncs = sum(disk.syncs for disk in disks) - before
            self._job_ends_at[name] = self.now + syncs * self.sync_s.get(name, 0)
        if work.chore:
            member.chore_done(work.chore())
        for to, message in work.messages:
            if isinstance(message, self.bulk) and name in self.bytes_per_s:
                loads = (
                    [message.load]
                    if isinstance(message, LinkProbe)
                    else [one.payload for one in message.entries]
                )
                size = sum(map(len, loads))
                at = max(self.now, self._link_free_at[name]) + size / self.bytes_per_s[name]
                self._link_free_at[name] = at
                at += self.slow_start_s * (self.now - self._used_at[name, to] > _IDLE_S)
                self._used_at[name, to] = at
                heapq.heappush(self._on_the_way, (at, next(self._serials), to, message))
            else:
                self._deliver(to, message)
        if name in self._job_ends_at and self._job_ends_at[name] <= self.now:
            del self._job_ends_at[name]
            member.job_done()
            return True
        return bool(work.messages or work.chore)
