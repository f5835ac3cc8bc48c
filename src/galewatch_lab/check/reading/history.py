"""What clients had seen by each moment, gathered from their overlapping requests."""

from bisect import bisect_left, bisect_right
from itertools import accumulate
from math import inf

from galewatch_lab.check.api import Action, ActionState, Decision
from galewatch_lab.check.promises import Check, Findings
from galewatch_lab.check.reading.log import Log
from galewatch_lab.check.record import (
    ActionRead,
    Answer,
    Batch,
    DecisionsRead,
    Execute,
    LogRead,
    OperatorRequest,
    OrderSent,
    Patched,
    Reconfigured,
    Record,
    Telemetry,
    Undated,
)

ENDED = ("done", "failed", "cancelled", "shadow")
"""`unknown` is not among them: it still blocks, and a late result may yet end it."""


def acknowledgements(batch: Batch | Patched) -> list[Answer]:
    if len(batch.answers) == 1 and batch.answers[0].status == 200:  # Nearly all of several million are so.
        return batch.answers
    return sorted((answer for answer in batch.answers if answer.status == 200), key=lambda a: a.returned)


class History:
    def __init__(self, record: Record, log: Log, findings: Findings) -> None:
        self.undated = {notice.position for notice in record.all(Undated)}
        """The positions of the deploy notices that were sent with no time."""
        self.telemetry = record.all(Telemetry)
        self._skew = record.clock_error_s
        self.acknowledged = sorted(
            ((answers[0], batch) for batch in record.all(Batch) if (answers := acknowledgements(batch))),
            key=lambda pair: pair[0].first,
        )
        """Each acknowledged batch with its first acknowledgement, in log order."""
        self.requests = {r.decision.number: r for r in record.all(OperatorRequest) if r.decision}
        """Operators' requests, by the number of their decision."""
        self._merges: dict[tuple[str, str], list[int]] = {}
        for request in self.requests.values():
            if request.decision and request.decision.outcome == "merged":
                self._merges.setdefault((request.kind, request.target), []).append(request.decision.position)
        self.last_read = {r.id: r for r in sorted(record.all(ActionRead), key=lambda r: r.invoked) if r.view}
        self.states: dict[str, ActionState] = {id_: r.view for id_, r in self.last_read.items() if r.view}

        reads = record.all(DecisionsRead)
        sightings = [(read.returned, read.machine, read.decisions) for read in reads]
        sightings += [
            (r.returned, r.machine, [r.decision]) for r in record.all(OperatorRequest) if r.decision
        ]
        self.first_seen: dict[int, float] = {}
        self.decision: dict[int, Decision] = {}
        for time, machine, decisions in sorted(sightings, key=lambda sighting: sighting[0]):
            for decision in decisions:
                self.first_seen.setdefault(decision.number, time)
                first = self.decision.setdefault(decision.number, decision)
                findings.expect(
                    Check.SAME_DECISIONS, decision == first, lambda: f"{machine} gave {decision}, not {first}"
                )
        self.decisions = [self.decision[number] for number in sorted(self.decision)]
        self.acts = {d.action.id: (d, d.action) for d in self.decisions if d.outcome == "act" and d.action}

        self.claims: dict[tuple[str, int], int] = {}
        """The claim that won each attempt that reached the target. One made before its approval loses."""
        for call in record.all(Execute):
            if (tries := log.orders.claims.get((call.id, call.attempt))) and call.id in self.acts:
                decision, action = self.acts[call.id]
                timely = (at for at in tries if not self.awaits_approval(log, decision, action, at))
                self.claims[call.id, call.attempt] = next(timely, tries[0])

        heads = [(answer.returned, answer.first + answer.count - 1) for answer, _ in self.acknowledged]
        heads += [(read.returned, read.start + read.count - 1) for read in record.all(LogRead) if read.count]
        heads += [(self.first_seen[decision.number], decision.position) for decision in self.decisions]
        self.ordered_at = {order: position for position, order in reversed(log.orders.all)}
        """Where each order is in the log. One that was sent again may be there again later."""
        orders = [sent for sent in record.all(OrderSent) if sent.status == 200]
        self.taken_orders = {sent.order for sent in orders}
        heads += [(sent.returned, self.ordered_at.get(sent.order, 0)) for sent in orders]
        heads += [
            (each.answered, log.edits.configured_at.get(each.replaces, 0))
            for each in record.all(Reconfigured)
        ]
        heads += [(ack.returned, ack.first) for sent in record.all(Patched) for ack in acknowledgements(sent)]
        heads.sort()
        self._times = [time for time, _ in heads]
        self._heads = [0, *accumulate((head for _, head in heads), max)]

        complete = [read.invoked for read in reads if read.status == 200 and len(read.decisions) < read.limit]
        self.complete_until = max(complete, default=float("-inf"))
        """Every decision that committed before this time is known."""
        self.horizon = max(
            [self.head_before(self.complete_until), *(d.position for d in self.decisions[-1:])]
        )
        """The position up to which decisions are known. The log may go on beyond it."""

    def operator_asked(self, act: Decision, before: int) -> bool:
        """Whether this action is an operator's, or a request was merged into it before that position.

        A request ends its round, so it follows the claims and results that take effect at its own position.
        """
        merges = self._merges.get((act.action.kind, act.action.target), []) if act.action else []
        return act.number in self.requests or any(act.position < position < before for position in merges)

    def approval_late_s(self, log: Log, act: Decision, action: Action, position: int) -> float | None:
        """How long after its expiry this action was approved, up to there. None if it needs no approval."""
        controls = log.orders.at(position)
        if controls.mode(action.kind) != "approve" or self.operator_asked(act, position + 1):
            return None
        since, _ = log.orders.wait_for_approval(action.kind, act.position, position)
        approved = log.orders.approval(action.id, since, position)
        due = log.orders.approval_due(action.kind, act.position, position)
        return inf if approved is None else log.time_at(approved) - due

    def awaits_approval(self, log: Log, act: Decision, action: Action, position: int) -> bool:
        return (self.approval_late_s(log, act, action, position) or 0) > 0

    def head_before(self, time: float) -> int:
        """The highest position that some client knew to be committed before this time."""
        return self._heads[bisect_left(self._times, time - self._skew)]

    def scheduled(self, position: int) -> float | None:
        """When the batch that holds this position was due to be sent."""
        index = bisect_right(self.acknowledged, position, key=lambda pair: pair[0].first)
        if index == 0:
            return None
        answer, batch = self.acknowledged[index - 1]
        return batch.scheduled if position < answer.first + answer.count else None
