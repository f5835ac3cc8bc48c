"""The replicas' invariants, against one replica that reads the whole log and never fails.

- Whenever a worker reports a prefix, it believes just what that prefix says, however it was rebuilt.
- No proposal stands at a prefix that holds a later change to the beliefs behind it.
"""

import contextlib
from collections import defaultdict
from collections.abc import Iterator
from unittest import mock

from galewatch.gate.records import Report, unpack_record
from galewatch.lab.simulation.timeline import Broken, Timeline
from galewatch.log.entries import Entry, Kind
from galewatch.policy.world import Need, World
from galewatch.replica.beliefs import Beliefs
from galewatch.replica.memory import Memory
from galewatch.replica.reasoner import Seat
from galewatch.replica.stances import Stances

_SAMPLED_SHARE = 0.1

Claims = list[tuple[str, tuple[int, int] | None]]


class ReplicaAudit:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self._with_evidence = True
        self._samples: dict[int, list[tuple[str, Need, float, Claims]]] = defaultdict(list)
        """By prefix: what a worker believed about a need."""

    def excuse_the_past(self) -> None:
        """After a loss of beliefs. Grafting brings back what is believed, and not every citation."""
        self._samples.clear()
        self._with_evidence = False

    def _claims(self, beliefs: Beliefs, need: Need, time: float) -> Claims:
        within_s = beliefs.world.policy.actions[need.kind].reverts_deploy_within_s
        if within_s is not None and time - beliefs.seen.releases(need.target)[0].ts > within_s:
            return []  # Too old to matter, so compaction may have dropped it.
        return [(one.claim, one.evidence if self._with_evidence else None) for one in beliefs.about(need)]

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        report = Stances.report

        def sampled(stances: Stances, worker: str, session: str, seq: int) -> Report:
            if self._timeline.chance(_SAMPLED_SHARE):
                world, time = stances._world, stances._time
                self._samples[stances.prefix] += [
                    (worker, need, time, self._claims(stances._beliefs, need, time))
                    for kind, action in world.policy.actions.items()
                    for target in sorted(world.targets[action.target])
                    if not action.undoes and stances._seats(need := Need(kind, target))
                ]
            return report(stances, worker, session, seq)

        with mock.patch.object(Stances, "report", sampled):
            yield

    def check(self, entries: list[Entry], world: World) -> None:
        standing, memory = _standing_proposals(entries), Memory(world, 0, world.groups)
        for entry in entries[1:]:
            memory.replay([entry])
            for worker, need, time, claims in self._samples.pop(entry.last, ()):
                self._timeline.marks["replicas: beliefs were compared"] += 1
                if claims != (true := self._claims(memory.beliefs, need, time)):
                    raise Broken(
                        f"beliefs differ: at {entry.last} {worker} believes {claims}, and not {true}"
                    )
            for worker, need, basis in standing.pop(entry.last, ()):
                if basis < (changed_at := memory.beliefs.basis(need)):
                    raise Broken(
                        f"a prefix was restamped: {worker} stands by {need} at {entry.last}, "
                        f"though its beliefs changed at {changed_at}"
                    )


def _standing_proposals(entries: list[Entry]) -> dict[int, list[tuple[str, Need, int]]]:
    """By prefix: each proposal that a report stood by there, with its worker and basis."""
    standing: dict[int, list[tuple[str, Need, int]]] = defaultdict(list)
    sessions: dict[str, tuple[int, dict[Seat, int]]] = {}
    for entry in entries:
        if entry.kind is Kind.RECORD and isinstance(report := unpack_record(entry.payload), Report):
            seq, bases = sessions.get(report.session, (0, {}))
            if report.seq > seq:
                sessions[report.session] = report.seq, bases
                for withdrawal in report.withdrawals:
                    bases.pop(Seat(withdrawal.need, withdrawal.second), None)
                bases.update((Seat(p.need, p.second), p.basis) for p in report.proposals)
                standing[report.prefix] += [
                    (report.worker, seat.need, basis) for seat, basis in bases.items()
                ]
    return standing
