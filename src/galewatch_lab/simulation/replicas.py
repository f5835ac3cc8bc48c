"""The replicas' invariants, against one gate that reads the whole log and never fails.

- Whenever a worker reports a prefix, it believes just what that prefix says, however it was rebuilt.
- No proposal stands at a prefix that holds a fact which explains its symptom.
"""

import contextlib
from collections import defaultdict
from collections.abc import Iterator
from unittest import mock

from galewatch.evidence import premises
from galewatch.gate.records import Report, unpack_record
from galewatch.log.entries import Entry, Kind
from galewatch.policy.slices.slice import Slice
from galewatch.policy.world import Need
from galewatch.replica.beliefs.beliefs import Beliefs
from galewatch.replica.reasoner import Seat
from galewatch.replica.voting.stances import Stances
from galewatch_lab.simulation.gates import Era
from galewatch_lab.simulation.process import current
from galewatch_lab.simulation.timeline import Broken, Timeline

_SAMPLED_SHARE = 0.1

Claims = list[tuple[str, tuple[int, int] | None]]


class ReplicaAudit:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self._samples: dict[int, list[tuple[str, Need, Claims]]] = defaultdict(list)
        """By prefix: what a worker believed about a need."""

    def forget(self) -> None:
        """For when history has changed under the replicas, by a restore or by an entry set aside."""
        self._samples.clear()

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        report = Stances.report

        def sampled(stances: Stances, worker: str, session: str, seq: int) -> Report:
            if self._timeline.chance(_SAMPLED_SHARE) and not current().host.outsider:
                world = stances._world
                self._samples[stances.prefix] += [
                    (worker, need, _claims(stances.beliefs, need))
                    for kind, action in world.policy.actions.items()
                    for target in sorted(world.targets[action.target])
                    if not action.undoes and stances._seats(need := Need(kind, target), world.deciders(need))
                ]
            return report(stances, worker, session, seq)

        with mock.patch.object(Stances, "report", sampled):
            yield

    def check(self, era: Era) -> None:
        standing, gate, set_aside = _standing_proposals(era.entries), era.gate(), era.attested.set_aside
        for entry in era.entries:
            era.fold(gate, entry)
            if entry.last not in self._samples and not standing.get(entry.last):
                continue
            beliefs = Beliefs(Slice.whole(gate.world), 0)
            beliefs.observations = gate.observations
            for worker, need, claims in self._samples.pop(entry.last, ()):
                self._timeline.marks["replicas: beliefs were compared"] += 1
                if claims != (true := _claims(beliefs, need)):
                    raise Broken(
                        f"beliefs differ: at {entry.last} {worker} believes {claims}, and not {true}"
                    )
            for worker, need in standing.pop(entry.last, ()):
                # Until its session ended, a worker may have had events from an entry that was then set aside.
                if (
                    not set_aside
                    and gate.world.knows(need)
                    and premises.explaining_fact(need, beliefs.observations)[0] is not None
                ):
                    raise Broken(
                        f"a prefix was restamped: {worker} stands by {need} at {entry.last}, "
                        "though a fact explains it there"
                    )


def _claims(beliefs: Beliefs, need: Need) -> Claims:
    return [(one.claim, one.evidence) for one in beliefs.about(need)]


def _standing_proposals(entries: list[Entry]) -> dict[int, list[tuple[str, Need]]]:
    """By prefix: each proposal that a report stood by there, with its worker."""
    standing: dict[int, list[tuple[str, Need]]] = defaultdict(list)
    sessions: dict[str, tuple[int, dict[Seat, None]]] = {}
    for entry in entries:
        if entry.kind is Kind.RECORD and isinstance(report := unpack_record(entry.payload), Report):
            seq, seats = sessions.get(report.session, (0, {}))
            if report.seq > seq:
                sessions[report.session] = report.seq, seats
                for withdrawal in report.withdrawals:
                    seats.pop(Seat(withdrawal.need, withdrawal.second), None)
                seats.update(dict.fromkeys(Seat(p.need, p.second) for p in report.proposals))
                standing[report.prefix] += [(report.worker, seat.need) for seat in seats]
    return standing
