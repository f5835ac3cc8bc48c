"""The gate's invariants.

- Its state depends on the log alone, and not on chunking, seals, restarts or the machine.
- It decides the same with any number of shards.
- A capture of it shows nothing that was applied afterwards.
- It counts a vote only from the worker that has the group now, and never from one that was replaced.
"""

import contextlib
from collections.abc import Iterator
from copy import copy
from functools import partial
from random import Random
from typing import Any, NamedTuple, cast
from unittest import mock

import msgspec
from msgspec.structs import replace

from galewatch.gate.gate import Gate
from galewatch.gate.history.rows import History
from galewatch.gate.output import Output
from galewatch.gate.pipeline.local import LocalPipeline
from galewatch.gate.records import RULES, Report, unpack_record
from galewatch.gate.server.follower import GateFollower
from galewatch.gate.transport import Layout
from galewatch.log.entries import Entry
from galewatch.log.ledger.attestations import Attested
from galewatch_compat.reopen import MarkedRows, Reopening
from galewatch_lab.simulation import later_release
from galewatch_lab.simulation.process import current
from galewatch_lab.simulation.shard_deaths import MortalShards
from galewatch_lab.simulation.timeline import Broken, Timeline

_SAMPLED_SHARE = 0.05
_SHARD_DEATH_CHANCE = 0.005
_DECIDERS = 1, 1, 2, 3, 8
_LAYOUTS = 0, 0, 0, 0, 1, 2, 3
"""A gate draws its number of shards at each start."""


class Era(NamedTuple):
    """The part of a log that one release folded."""

    is_later: bool
    start: bytes | None
    entries: list[Entry]
    attested: Attested

    def gate(self, saved: bytes | None = None) -> Gate:
        gate = Gate(saved or self.start, shards=0)
        gate.decides_after = self.attested.taken_over_at * self.is_later
        gate.stepwise = self.attested.stepwise
        return gate

    def fold(self, gate: Gate, entry: Entry) -> Output:
        if entry.index in self.attested.set_aside:
            return gate.set_aside(self.attested.remains_of(entry))
        return gate.apply([entry])


def eras(entries: list[Entry]) -> Iterator[Era]:
    """Each comes with its release installed. A later one starts from the marks alone, with no seal."""
    attested, marked, taken_over = Attested(), MarkedRows(), Attested()
    for entry in entries[1:]:
        if not attested.taken_over_at:
            taken_over.confirmed, taken_over.digest = attested.confirmed, attested.digest
        attested.apply(entry)
    is_later = attested.rules > RULES
    if not attested.taken_over_at:
        with later_release.installed(is_later):
            yield Era(is_later, None, entries[1:], attested)
        return
    before, after = entries[1 : taken_over.confirmed + 1], entries[taken_over.confirmed + 1 :]
    yield Era(False, None, before, attested)
    with later_release.installed():
        marked.read(entries)
        reopening = Reopening(History(), None, marked.between("", taken_over.digest), taken_over.digest)
        reopening.refold(before, replace(attested, taken_over_at=0))
        yield Era(True, reopening.finish().checkpoint(), after, attested)


class _Sample(NamedTuple):
    host: str
    skipped: object
    """What that gate had set aside or stepped through. One whose epoch has ended may rightly differ."""
    checkpoint: bytes


class GateAudit:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline, self._layouts = timeline, copy(timeline.rng)
        """Layouts are drawn apart, so that a seed's faults do not depend on how many gates were built."""
        self._samples: dict[tuple[bool, int], list[_Sample]] = {}
        """By whether the gate was of the later release, and its index."""

    def forget(self) -> None:
        """For when the log has been restored, and its indexes are used again."""
        self._samples.clear()

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        publish = GateFollower._publish

        def sampled(follower: GateFollower, output: Output) -> None:
            gate, host = cast(LocalPipeline, follower.pipeline)._gate, current().host
            is_sampled = output.decisions or self._timeline.chance(_SAMPLED_SHARE)
            if is_sampled and not (host.outsider or gate.has_waiting):
                index = gate.clock.index
                sample = _Sample(host.name, _up_to(index, follower.fold.attested), gate.checkpoint())
                self._samples.setdefault((current().is_later, index), []).append(sample)
            publish(follower, output)

        draw = partial(self._layouts.choice, _LAYOUTS)
        with (
            mock.patch.object(GateFollower, "_publish", sampled),
            mock.patch("galewatch.gate.gate.usual_shards", draw),
            mock.patch("galewatch.gate.gate.usual_deciders", partial(self._layouts.choice, _DECIDERS)),
        ):
            yield

    def check(self, era: Era) -> None:
        """Folds the log again, in other chunks and through checkpoints."""
        gate, rng, set_aside = era.gate(), self._timeline.rng, era.attested.set_aside
        first, last = era.entries[0].index, era.entries[-1].index
        sampled = [index for is_later, index in self._samples if is_later == era.is_later and index <= last]
        for index in [*sorted(sampled), last]:
            before, captured = gate.checkpoint(), gate.capture()
            while (done := gate.clock.index) < index:
                stop = min(index, done + rng.choice([1, 1000]), *(i - 1 for i in set_aside if i > done))
                if stop == done:
                    era.fold(gate, era.entries[done + 1 - first])
                else:
                    gate.apply(era.entries[done + 1 - first : stop + 1 - first])
            if b"".join(captured) != before:
                raise Broken(f"a capture changed: it shows what came after it, by entry {index}")
            if gate.has_waiting:  # The log ends in mid-round.
                return
            true = gate.checkpoint()
            for sample in self._samples.get((era.is_later, index), ()):
                self._timeline.marks["gate: states were compared"] += 1
                if sample.skipped == _up_to(index, era.attested) and sample.checkpoint != true:
                    where = first_difference(*map(plain, (sample.checkpoint, true)))
                    raise Broken(f"gates differ: {sample.host}'s at entry {index} and the log's, in {where}")
            if self._timeline.chance(_SAMPLED_SHARE):
                gate = era.gate(true)


def plain(saved: bytes) -> dict[str, Any]:
    """A checkpoint of either release, without types."""
    state: dict[str, Any] = msgspec.msgpack.decode(later_release.unwrapped(saved))
    return state


def first_difference(one: dict[str, Any], other: dict[str, Any]) -> str:
    """Where two checkpoints differ."""

    def within(ours: object, theirs: object, path: str) -> str:
        if isinstance(ours, dict) and isinstance(theirs, dict):
            # The digest differs whenever anything else has. And equal values may have other types or orders.
            # A NaN is unequal to itself, so only values that print differently count.
            keys = [key for key in ours | theirs if key != "digest"]
            keys = [key for key in keys if repr(ours.get(key)) != repr(theirs.get(key))]
            for key in [key for key in keys if ours.get(key) != theirs.get(key)] or keys:
                return within(ours.get(key), theirs.get(key), f"{path}/{key}")
        return f"{path}: {ours!r:.300} and {theirs!r:.300}"

    return within(one, other, "")


def entries_set_aside(entries: list[Entry]) -> list[int]:
    attested = Attested()
    for entry in entries[1:]:
        attested.apply(entry)
    return attested.set_aside


def check_voters(era: Era) -> None:
    gate, at = era.gate(), {entry.first: entry for entry in era.entries if entry.count}
    for entry in era.entries:
        placed = {name: set(worker.groups) for name, worker in gate.memory.roster.workers.items()}
        output = era.fold(gate, entry)
        for decision, *_ in output.decisions:
            for voter in decision.supporters:
                report = unpack_record(at[voter.position].payload)
                assert isinstance(report, Report)
                if voter.replica.rpartition("/")[0] not in placed.get(report.worker, ()):
                    raise Broken(
                        f"a replaced replica voted: {report.worker} as {voter.replica}, in {decision.number}"
                    )


def check_partitions(era: Era, timeline: Timeline) -> None:
    """Any message between the parts may be held up, and any shard may die and be replaced."""
    (whole := Gate(shards=0)).apply(era.entries)
    for shards in 1, timeline.rng.randint(2, 8):
        rng = Random(timeline.rng.getrandbits(32))
        carrier = MortalShards(None, Layout(shards, rng.randint(1, 3)), rng, _SHARD_DEATH_CHANCE)
        split = carrier.gate
        while (done := split.clock.index) < len(era.entries):
            split.apply(era.entries[done : done + timeline.rng.randint(1, 200)])
            if split.round_index == split.clock.index:
                carrier.seal()
        timeline.marks["gate: a shard was replaced"] += carrier.deaths
        ours, theirs = ((one.digest, one.memory.totals, one.memory.pages) for one in (split, whole))
        if ours != theirs or not (whole.has_waiting or split.checkpoint() == whole.checkpoint()):
            raise Broken(f"partitions differ: {shards} shards decide or keep otherwise than a whole gate")
        timeline.marks["gate: partitions were compared"] += 1


def _up_to(index: int, attested: Attested) -> object:
    stepwise = [span for span in attested.stepwise if span[0] < index]
    return sorted(one for one in attested.set_aside if one <= index), stepwise
