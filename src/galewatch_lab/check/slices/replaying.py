"""Replays the slices whose events are on this machine, and joins what all the replays found.

A slice and its result are files in the record, so other machines can fetch the one and deliver the other:

    slices/SET      the `Slice`, as MessagePack
    replayed/SET    what its replay found
"""

import heapq
import multiprocessing
from bisect import bisect_right
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from contextlib import contextmanager
from operator import itemgetter
from pathlib import Path

import msgspec

from galewatch.errors import InvalidInput
from galewatch_lab.check.promises import Check, Findings, OwedPage
from galewatch_lab.check.reading.history import History
from galewatch_lab.check.reading.log import Log
from galewatch_lab.check.reading.outages import Outages
from galewatch_lab.check.reading.stamps import read_stamps
from galewatch_lab.check.record import (
    Excuse,
    Record,
    await_file,
    load_observations,
    seen_path,
    uncollected,
    write_whole,
)
from galewatch_lab.check.replay.independence import Share
from galewatch_lab.check.replay.needs import Episode
from galewatch_lab.check.replay.replay import Replay, Replayed
from galewatch_lab.check.replay.rules import Taken
from galewatch_lab.check.replay.shares import joined
from galewatch_lab.check.sent import SentSet, excerpts_path, read_excerpts, read_sets
from galewatch_lab.check.slices.cutting import Slice, cut
from galewatch_lab.check.verdict import Need, Violation

PAGE_LINES = 100_000


class _Found(msgspec.Struct, frozen=True):
    """A `Replayed` in a form that can be stored."""

    taken: list[Taken]
    needs: list[Need]
    owed: list[tuple[str, float, list[set[str]]]]
    look_alikes: int
    wrong: list[int]
    episodes: dict[int, Episode]
    judged: dict[str, int]
    broken: dict[str, int]
    violations: list[Violation]

    def as_replayed(self) -> Replayed:
        findings = Findings()
        findings.judged, findings.broken = Counter(self.judged), Counter(self.broken)
        findings.violations = self.violations
        owed = [OwedPage(Check[name], since, about) for name, since, about in self.owed]
        return Replayed(
            self.taken, self.needs, owed, self.look_alikes, self.wrong, self.episodes, findings, None
        )


def replayed_in_slices(
    record: Record, log: Log, history: History, workers: int, meanwhile: Callable[[], None]
) -> Replayed:
    """Calls `meanwhile` once all slices are cut, and then waits for their results, from any machine."""
    if (folder := record.folder) is None or not (sets := read_sets(folder)):
        raise InvalidInput("the record has only an outline of the log, and no events in its `sent` folder")
    with replaying(folder, workers) as begin:
        for sent, part in zip(sets, cut(record, log, history, sets), strict=True):
            begin(sent, msgspec.msgpack.encode(part))
        meanwhile()
    parts = [_decoded(await_file(folder / "replayed" / sent.name)).as_replayed() for sent in sets]
    taken = sorted((each for part in parts for each in part.taken), key=lambda each: each.position)
    return joined(parts)._replace(taken=taken)


def _decoded(result: bytes) -> _Found:
    found: _Found | str = msgspec.msgpack.decode(result, type=_Found | str)
    if isinstance(found, str):
        raise InvalidInput(found)
    return found


@contextmanager
def replaying(folder: Path, workers: int) -> Iterator[Callable[[SentSet, bytes], None]]:
    """Gives a function that stores a set's slice, and begins its replay if the events are on this machine.

    Leaving waits for those replays.
    """
    begun: list[Future[None]] = []

    def begin(sent: SentSet, packed: bytes) -> None:
        write_whole(folder / "slices" / sent.name, packed)
        if all(excerpts_path(folder, producer).exists() for producer in sent.producers):
            begun.append(pool.submit(_replay_file, folder, sent))

    # Spawned, because a forked child would soon have its own copy of the whole record.
    with ProcessPoolExecutor(workers, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as pool:
        yield begin
        for replay in begun:
            replay.result()


@uncollected()
def _replay_file(folder: Path, sent: SentSet) -> None:
    """If the slice cannot be judged, its result is the reason, so that nobody waits for it in vain."""
    part = msgspec.msgpack.decode((folder / "slices" / sent.name).read_bytes(), type=Slice)
    try:
        result: _Found | str = _replay(folder, part)
    except InvalidInput as error:
        result = str(error)
    write_whole(folder / "replayed" / sent.name, msgspec.msgpack.encode(result))


def _replay(folder: Path, part: Slice) -> _Found:
    batches = load_observations([seen_path(folder, producer) for producer in part.producers], part.clocks)
    record = Record(part.run, [*part.seen, *batches], _pages(folder, part), clocks=part.clocks)
    unused = Findings()
    log = Log(record, 1, unused)
    history = History(record, log, unused)
    history.horizon = part.horizon
    outages = Outages(record, read_stamps(record, log, history))
    replay = Replay(log, history, outages, record.all(Excuse), part.run.target == "shadow")
    found = replay.run(Share(ids=part.own))
    # Every series falls silent if the log goes on for long after the load, when nothing is left to judge.
    last_act = max((taken.position for taken in found.taken), default=0)
    if found.silent_at is not None and found.silent_at <= max(last_act, part.last_event):
        raise InvalidInput("a series fell silent, which bears on its neighbours: read this run back whole")
    return _Found(
        [taken for taken in found.taken if taken.subject.id in part.own],
        found.needs,
        [(page.check.name, page.since, page.about) for page in found.owed],
        found.look_alikes,
        found.wrong,
        found.episodes,
        dict(found.findings.judged),
        dict(found.findings.broken),
        found.findings.violations,
    )


def _pages(folder: Path, part: Slice) -> Iterator[bytes]:
    """Gives the slice's log: its notes and its own events, with a line of no events wherever time moves."""
    stamp = b'{"position":%d,"time":%r,"type":"events","count":0}\n'
    edges = [*part.stamps, (part.head + 1, part.stamps[-1][1])]
    streams = [
        ((position, [stamp % (position, time)]) for position, time in edges),
        ((position, [line]) for position, line in part.notes),
        *(_event_lines(folder, producer, part) for producer in part.producers),
    ]
    page: list[bytes] = []
    for _, lines in heapq.merge(*streams, key=itemgetter(0)):
        page += lines
        if len(page) >= PAGE_LINES:
            yield b"".join(page)
            page.clear()
    yield b"".join(page)


def _event_lines(folder: Path, producer: str, part: Slice) -> Iterator[tuple[int, list[bytes]]]:
    """A batch is stored in one entry, so all its events have one log time."""
    for positions, lines in read_excerpts(folder, producer):
        if (first := int(positions[0])) <= part.head:
            _, time = part.stamps[bisect_right(part.stamps, first, key=itemgetter(0)) - 1]
            line = b'{"position":%%d,"time":%r,"type":"event","event":%%s}\n' % time
            yield first, list(map(line.__mod__, zip(positions.tolist(), lines.splitlines(), strict=True)))
