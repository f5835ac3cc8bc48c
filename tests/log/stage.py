"""Members on a scripted network, in virtual time. Each test directs one exact scene."""

import itertools
import random
from functools import partial

import msgspec

from galewatch.cluster.config import Machine
from galewatch.log import segment
from galewatch.log.entries import Appended, Kind
from galewatch.log.ledger import joined
from galewatch.log.ledger.attestations import Mark
from galewatch.log.ledger.orders import FORMAT
from galewatch.log.raft.member import Member
from galewatch.log.segment import Segment, Span
from galewatch.log.settings import LogSettings
from galewatch.log.storage.disk import DiskFull

_identities = itertools.count()


class MemoryDisk:
    """A power cut keeps only what was synced: each file's bytes, and the folder's list of files."""

    class File:
        def __init__(self, data=b""):
            self.data, self.synced, self.identity = bytearray(data), bytes(data), str(next(_identities))
            self.forgotten = slice(0, 0)
            """What a failed sync marked clean: it can still be read, but will never reach the disk."""

    def __init__(self):
        self.files, self.synced_files = {}, {}
        self.full = False
        """It takes no write at all, whatever is freed."""
        self.capacity = 1 << 30

    def lose_power(self):
        self.files = dict(self.synced_files)
        for file in self.files.values():
            file.data = bytearray(file.synced)

    def copy(self, same_identities=False):
        disk = MemoryDisk()
        for name, file in self.files.items():
            disk.files[name] = self.File(file.data)
            if same_identities:
                disk.files[name].identity = file.identity
        disk.sync_folder()
        return disk

    def flip(self, name, offset):
        self.files[name].data[offset] ^= 0x10
        self.sync(name)

    def ending(self, suffix):
        return sorted(name for name in self.files if name.endswith(suffix))

    def _file(self, name):
        if name not in self.files:
            raise FileNotFoundError(name)
        return self.files[name]

    def names(self):
        return list(self.files)

    def size(self, name):
        return len(self._file(name).data)

    def room(self):
        return max(0, self.capacity - sum(len(file.data) for file in self.files.values())), 1 << 30

    def fill(self):
        self.capacity -= self.room()[0]

    def allocate(self, name, size):
        self.write(name, 0, bytes(size))

    def identity(self, name):
        return self._file(name).identity

    def brand(self, name):
        pass

    def read(self, name, offset, length):
        return bytes(self._file(name).data[offset : offset + length])

    def write(self, name, offset, data):
        content = self.files.setdefault(name, self.File()).data
        if self.full or offset + len(data) - len(content) > self.room()[0]:
            raise DiskFull
        content += bytes(max(0, offset - len(content)))
        content[offset : offset + len(data)] = data

    def truncate(self, name, size):
        del self._file(name).data[size:]

    def rename(self, name, new_name):
        self.files[new_name] = self._file(name)
        del self.files[name]

    def remove(self, name):
        self._file(name)
        del self.files[name]

    def sync(self, name):
        file = self._file(name)
        synced = bytearray(file.data)
        synced[file.forgotten] = bytes(len(synced[file.forgotten]))
        file.synced = bytes(synced)

    def fail_sync(self, name):
        file = self._file(name)
        file.forgotten = slice(len(file.synced), len(file.data))

    def sync_folder(self):
        self.synced_files = dict(self.files)


def machine(name):
    return Machine(name, "127.0.0.1", 0, 0, True)


class _Clock:
    def __init__(self, stage, name):
        self.monotonic = lambda: stage.now
        self.time = lambda: stage.wall + stage.skew.get(name, 0.0)


class Stage:
    """Messages and disk work take no time, and no write waits for a round, unless a test says so."""

    def __init__(self, size=5, **settings):
        small = {"segment_entries": 50, "tail_s": 0, "reserve_bytes": 64 << 10, "margin_bytes": 64 << 10}
        self.settings = LogSettings(**small | {"rounds_saved_max": 1 << 30} | settings)
        self.names = list("abcde"[:size])
        self.now = 0.0
        self.skew = {}
        self.disks, self.witnesses, self.members, self.jobs = {}, {}, {}, {}
        self.cut = set()
        self.stalled = set()
        self.frozen = set()
        self.hold = lambda to, message: False
        self.held = []
        self.answers = {}
        self.requests = itertools.count()
        self._rng = random.Random(0)

    @classmethod
    def running(cls, size=5, **settings):
        stage = cls(size, **settings)
        stage.start(*stage.names)
        stage.until(lambda: all(member.ready for member in stage.members.values()))
        return stage

    @property
    def wall(self):
        return 1.8e9 + self.now

    @property
    def leader(self):
        leaders = [name for name, member in self.members.items() if member.leads and name not in self.frozen]
        return max(leaders, key=lambda name: self.members[name].state.term, default=None)

    @property
    def cast(self):
        """The leader, and then the others."""
        return [self.leader, *(name for name in self.names if name != self.leader)]

    def start(self, *names):
        for name in names:
            disks = self.disks.setdefault(name, MemoryDisk()), self.witnesses.setdefault(name, MemoryDisk())
            founders, rng = [machine(n) for n in self.names], random.Random(self._rng.random())
            self.members[name] = Member(
                name, "test", founders, *disks, _Clock(self, name), rng, self.settings
            )

    def kill(self, *names):
        for name in names:
            del self.members[name]
            self.jobs.pop(name, None)

    def lose_power(self, *names):
        self.kill(*names)
        for name in names:
            self.disks[name].lose_power()
            self.witnesses[name].lose_power()

    def partition(self, *sides):
        self.cut = {(x, y) for one, other in itertools.permutations(sides, 2) for x in one for y in other}

    def heal(self):
        self.cut = set()

    def release(self):
        held, self.held, self.hold = self.held, [], lambda to, message: False
        for to, message in held:
            self.members[to].receive(message)
            self.settle()

    def settle(self):
        while any([self._work(name) for name in self.members if name not in self.frozen]):  # noqa: C419
            pass

    def step_disk(self, name):
        """Runs one step of a stalled member's job."""
        if job := self.jobs.get(name):
            job.step()
            if not job.steps:
                del self.jobs[name]
                self.members[name].job_done()
                self.settle()

    def run(self, seconds):
        for _ in range(round(seconds / self.settings.beat_s)):
            self.now += self.settings.beat_s
            for name, member in self.members.items():
                if name not in self.frozen:
                    member.tick()
            self.settle()

    def until(self, condition, within_s=10):
        deadline = self.now + within_s
        while not condition():
            assert self.now < deadline, {name: member.status() for name, member in self.members.items()}
            self.run(self.settings.beat_s)

    def submit(self, payload=b"x", batches=(), at=None, kind=Kind.RECORD, **options):
        request = next(self.requests)
        self.members[at or self.leader].append(
            request, Kind.EVENTS if batches else kind, payload, batches, **options
        )
        self.settle()
        return request

    def barrier(self, at=None):
        request = next(self.requests)
        self.members[at or self.leader].barrier(request)
        self.settle()
        return request

    def write(self, payload=b"x", batches=(), kind=Kind.RECORD):
        self.until(lambda: self.leader)
        request = self.submit(payload, batches, kind=kind)
        self.until(lambda: request in self.answers)
        assert isinstance(self.answers[request], Appended), self.answers[request]
        return self.answers[request]

    def converge(self):
        """Waits until every running member is ready and whole, and returns the log that they all have."""
        members = self.members.values()
        self.settle()
        self.until(lambda: len({member.store.commit_index for member in members}) == 1, 30)
        self.until(lambda: all(member.ready and not member.status().waiting_for for member in members), 30)
        self.write(b"the end")
        logs = [self.log(name) for name in self.members]
        assert all(log == logs[0] for log in logs)
        return logs[0]

    def read(self, name, span):
        found, disk = self.members[name].read(span), self.disks[name]
        if isinstance(found, Segment):
            found = segment.read(partial(disk.read, found.name), disk.size(found.name), span)
        return found and span.select(joined.split(found))

    def log(self, name):
        entries = []
        while more := self.read(name, Span(len(entries) + 1, None, 1 << 20)):
            entries += more
        return entries

    def _work(self, name):
        member = self.members[name]
        work = member.take_work()
        self.answers.update(work.answers)
        if work.job:
            self.jobs[name] = work.job
        if work.chore:
            member.chore_done(work.chore())
        for to, message in work.messages:
            if self.hold(to, message):
                self.held.append((to, message))
            elif to in self.members and to not in self.frozen and (name, to) not in self.cut:
                self.members[to].receive(message)
        if name in self.jobs and name not in self.stalled:
            try:
                self.jobs[name].run()
            except DiskFull:
                member.job_found_disk_full()
            else:
                del self.jobs[name]
                member.job_done()
                return True
        return bool(work.messages or work.chore)


def record(record_type, content):
    return FORMAT + msgspec.msgpack.encode({"type": record_type, "content": content})


def matching_marks(rules=joined.FIRST_RULES):
    """Returns two gates' marks that confirm the first entry under these rules."""
    return [msgspec.msgpack.encode(Mark(gate, 0, 0, 1, [(1, "digest")], rules)) for gate in "ab"]


def records(log):
    return [entry.payload for entry in log if entry.kind == Kind.RECORD]
