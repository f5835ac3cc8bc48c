"""The gate's invariants.

- Its state depends on the log alone, and not on chunking, seals, restarts or the machine.
- A capture of it shows nothing that was applied afterwards.
- It counts a vote only from the worker that has the group now, and never from one that was replaced.
"""

import contextlib
from collections.abc import Iterator
from typing import NamedTuple
from unittest import mock

import msgspec

from galewatch.evidence.samples import Samples
from galewatch.gate.gate import Gate
from galewatch.gate.output import Output
from galewatch.gate.records import Report, unpack_record
from galewatch.gate.server.fold import Fold, Pass
from galewatch.lab.simulation.process import current
from galewatch.lab.simulation.timeline import Broken, Timeline
from galewatch.log.attestations import Attested
from galewatch.log.entries import Entry

_SAMPLED_SHARE = 0.05


class _Sample(NamedTuple):
    host: str
    set_aside: list[int]
    """What that gate had skipped. A gate of an epoch that has since ended may rightly differ."""
    checkpoint: bytes


class GateAudit:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self._samples: dict[int, list[_Sample]] = {}

    def forget(self) -> None:
        """For when the log has been restored, and its indexes are used again."""
        self._samples.clear()

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        apply = Fold.apply

        def sampled(fold: Fold, one: Pass, samples: Samples | None = None) -> Output:
            output, host = apply(fold, one, samples), current().host
            if (output.decisions or self._timeline.chance(_SAMPLED_SHARE)) and not host.outsider:
                index = fold.gate.clock.index
                sample = _Sample(host.name, _up_to(index, fold.attested.set_aside), fold.gate.checkpoint())
                self._samples.setdefault(index, []).append(sample)
            return output

        with mock.patch.object(Fold, "apply", sampled):
            yield

    def check(self, entries: list[Entry], set_aside: list[int]) -> None:
        """Folds the log again, in other chunks and through checkpoints."""
        gate, rng = Gate(), self._timeline.rng
        for index in [*sorted(self._samples), entries[-1].index]:
            before, captured = gate.checkpoint(), gate.capture()
            while (done := gate.clock.index) < index:
                stop = min(index, done + rng.choice([1, 1000]), *(i - 1 for i in set_aside if i > done))
                if stop == done:
                    gate.set_aside(entries[done + 1])
                else:
                    gate.apply(entries[done + 1 : stop + 1])
            if b"".join(captured) != before:
                raise Broken(f"a capture changed: it shows what came after it, by entry {index}")
            true = gate.checkpoint()
            for sample in self._samples.get(index, ()):
                self._timeline.marks["gate: states were compared"] += 1
                if sample.set_aside == _up_to(index, set_aside) and sample.checkpoint != true:
                    where = first_difference(sample.checkpoint, true)
                    raise Broken(f"gates differ: {sample.host}'s at entry {index} and the log's, in {where}")
            if self._timeline.chance(_SAMPLED_SHARE):
                gate = Gate(true)


def first_difference(one: bytes, other: bytes) -> str:
    """Where two checkpoints differ."""

    def within(ours: object, theirs: object, path: str) -> str:
        if isinstance(ours, dict) and isinstance(theirs, dict) and list(ours) == list(theirs):
            for key in ours:
                if msgspec.msgpack.encode(ours[key]) != msgspec.msgpack.encode(theirs[key]):
                    return within(ours[key], theirs[key], f"{path}/{key}")
        return f"{path}: {ours!r:.300} and {theirs!r:.300}"

    return within(msgspec.msgpack.decode(one), msgspec.msgpack.decode(other), "")


def entries_set_aside(entries: list[Entry]) -> list[int]:
    attested = Attested()
    for entry in entries[1:]:
        attested.apply(entry)
    return attested.set_aside


def check_voters(entries: list[Entry], set_aside: list[int]) -> None:
    gate, at = Gate(), {entry.first: entry for entry in entries if entry.count}
    for entry in entries[1:]:
        placed = {name: set(worker.groups) for name, worker in gate.memory.roster.workers.items()}
        output = gate.set_aside(entry) if entry.index in set_aside else gate.apply([entry])
        for decision, *_ in output.decisions:
            for voter in decision.supporters:
                report = unpack_record(at[voter.position].payload)
                assert isinstance(report, Report)
                if voter.replica.rpartition("/")[0] not in placed.get(report.worker, ()):
                    raise Broken(
                        f"a replaced replica voted: {report.worker} as {voter.replica}, in {decision.number}"
                    )


def _up_to(index: int, indexes: list[int]) -> list[int]:
    return sorted(one for one in indexes if one <= index)
