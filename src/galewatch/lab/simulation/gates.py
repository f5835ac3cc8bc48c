"""The gate's invariants.

- Its state depends on the log alone, and not on chunking, restarts or the machine.
- A capture of it shows nothing that was applied afterwards.
- It counts a vote only from the worker that has the group now, and never from one that was replaced.
"""

import contextlib
from collections.abc import Iterator
from unittest import mock

import msgspec

from galewatch.evidence.samples import Samples
from galewatch.gate.gate import Gate, Output
from galewatch.gate.memory import Memory
from galewatch.gate.records import Report, unpack_record
from galewatch.lab.simulation.process import current
from galewatch.lab.simulation.timeline import Broken, Timeline
from galewatch.log.entries import Entry

_SAMPLED_SHARE = 0.05


class GateAudit:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self._samples: dict[int, list[tuple[str, bytes]]] = {}
        self._apply = Gate.apply

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        def apply(gate: Gate, entries: list[Entry], samples: Samples | None = None) -> Output:
            output = self._apply(gate, entries, samples)
            if output.decisions or self._timeline.chance(_SAMPLED_SHARE):
                sample = current().host.name, msgspec.msgpack.encode(gate.memory)
                self._samples.setdefault(gate.clock.index, []).append(sample)
            return output

        with mock.patch.object(Gate, "apply", apply):
            yield

    def check(self, entries: list[Entry]) -> Gate:
        """Folds the log again, in other chunks and through checkpoints. Returns the gate at its end."""
        gate, rng = Gate(), self._timeline.rng
        for index in [*sorted(self._samples), entries[-1].index]:
            before, captured = gate.checkpoint(), gate.capture()
            while (done := gate.clock.index) < index:
                self._apply(gate, entries[done + 1 : min(index, done + rng.choice([1, 1000])) + 1])
            if msgspec.msgpack.decode(b"".join(captured)) != msgspec.msgpack.decode(before):
                raise Broken(f"a capture changed: it shows what came after it, by entry {index}")
            for name, memory in self._samples.get(index, ()):
                self._timeline.marks["gate: states were compared"] += 1
                if msgspec.msgpack.decode(memory, type=Memory) != gate.memory:
                    raise Broken(
                        f"gates differ: {name}'s state at entry {index} does not follow from the log"
                    )
            if self._timeline.chance(_SAMPLED_SHARE):
                gate = Gate(gate.checkpoint())
        return gate


def check_voters(entries: list[Entry]) -> None:
    gate, at = Gate(), {entry.first: entry for entry in entries if entry.last >= entry.first}
    for entry in entries[1:]:
        placed = {name: set(worker.groups) for name, worker in gate.memory.roster.workers.items()}
        for decision, *_ in gate.apply([entry]).decisions:
            for voter in decision.supporters:
                report = unpack_record(at[voter.position].payload)
                assert isinstance(report, Report)
                if voter.replica.rpartition("/")[0] not in placed.get(report.worker, ()):
                    raise Broken(
                        f"a replaced replica voted: {report.worker} as {voter.replica}, in {decision.number}"
                    )
