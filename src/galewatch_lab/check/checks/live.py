"""P5 and P6: a connected majority makes progress, a minority refuses, and a machine comes back."""

from collections import defaultdict
from itertools import pairwise, takewhile
from math import inf

from galewatch_lab.check.api import Decision
from galewatch_lab.check.promises import Check, Findings
from galewatch_lab.check.reading.history import History, acknowledgements
from galewatch_lab.check.reading.log import LOG_TIME_ERROR_S, ROUNDING_S, Log
from galewatch_lab.check.reading.outages import Outages
from galewatch_lab.check.record import (
    ActionRead,
    Batch,
    Call,
    DecisionsRead,
    LogRead,
    OperatorRequest,
    Patched,
    Record,
    StatusRead,
)
from galewatch_lab.check.verdict import Need

DECIDE_S = 15.0
REFUSE_S = 3.0
ACTION_END_S = 45.0
"""Time to notice that an executor is gone, settle its attempt and make another."""
REJOIN_S = 60.0
REVIEW_FIRST_S, REVIEW_GROWTH = 10.0, 4
"""Of an escalation, and of each further one in a row."""
LONG_GAP_S = 0.25
UNSERVED = (0, 503)

Span = tuple[float, float]


def check_live(
    record: Record, log: Log, history: History, needs: list[Need], outages: Outages, findings: Findings
) -> None:
    _check_slots(history, outages, findings)
    _check_needs(log, history, needs, outages, findings)
    _check_writes(record, outages, findings)
    _check_actions(record, history, outages, findings)
    _check_refusals(record, outages, findings)
    _check_errors(record, findings)
    _check_returns(record, outages, findings)


def _check_slots(history: History, outages: Outages, findings: Findings) -> None:
    for decision in history.decisions:
        # With log time astray a slot can be judged only if no outage since then could excuse it.
        seen = history.first_seen[decision.number]
        if seen > outages.log_time_right_until and not outages.majority(outages.log_time_right_until, seen):
            continue
        findings.expect(
            Check.SLOT_CLOSES,
            decision.time <= outages.deadline(decision.opened, DECIDE_S) + ROUNDING_S,
            lambda: f"{decision.label} took {decision.time - decision.opened:.3f} s from {decision.opened}",
        )


def _check_needs(log: Log, history: History, needs: list[Need], outages: Outages, findings: Findings) -> None:
    """Any outcome will do here: replicas may be mistaken, but the need must not go unnoticed."""
    about: dict[str | None, list[Decision]] = defaultdict(list)
    for decision in history.decisions:
        about[decision.about].append(decision)
    for need in needs:
        start = log.time_at(need.position)
        # A hold-down counts only time known to have passed, so an outage within it prolongs it.
        began = start - log.edits.policy_at(need.position).hold_down_s if need.cause == "hold_down" else start
        need.disturbed = not outages.majority(began, start + DECIDE_S)
        if need.required and not need.disturbed and start + DECIDE_S < outages.log_time_right_until:
            findings.expect(
                Check.NEED_DECIDED,
                need.declined
                or _rests_after_escalating(need, about[need.target], outages)
                or any(
                    decision.position >= need.position
                    and decision.time <= start + DECIDE_S + LOG_TIME_ERROR_S
                    for decision in (*about[need.target], *about[None])
                ),
                lambda: f"{need}, at log time {start}; decided: {[d.label for d in about[need.target]]}",
            )


def _rests_after_escalating(need: Need, decisions: list[Decision], outages: Outages) -> bool:
    """Though something has blocked it for a moment since, it is owed a decision only at its review."""
    own = [one for one in decisions if one.kind == need.kind]
    earlier = [one for one in own if one.position < need.position]
    in_a_row = list(takewhile(lambda one: one.outcome == "escalated", reversed(earlier)))
    if not in_a_row or in_a_row[0].position <= need.onset:
        return False
    review = in_a_row[0].time + REVIEW_FIRST_S * REVIEW_GROWTH ** (len(in_a_row) - 1)
    deadline = outages.deadline(review, DECIDE_S) + LOG_TIME_ERROR_S
    decided = min((one.time for one in own if one.position >= need.position), default=inf)
    return min(decided, need.ended, outages.log_time_right_until) <= deadline


def _check_writes(record: Record, outages: Outages, findings: Findings) -> None:
    """Judges each long gap between acknowledgements by how long senders waited in it, refused or not."""
    stored: list[Span] = []
    given_up: list[Span] = []
    for batch in record.all(Batch):
        if acknowledged := acknowledgements(batch):
            stored.append((min(answer.invoked for answer in batch.answers), acknowledged[0].returned))
        else:
            given_up += [(a.invoked, a.returned) for a in batch.answers if a.status in UNSERVED]
    for gap in pairwise([-inf, *sorted(end for _, end in stored), inf]):
        if gap[1] - gap[0] < LONG_GAP_S:
            continue
        for waits in _within(gap, stored), _within(gap, given_up):
            if waits:
                first, last = min(start for start, _ in waits), max(end for _, end in waits)
                findings.expect(
                    Check.WRITES_RESUME,
                    last <= outages.deadline(first, DECIDE_S),
                    lambda: (
                        f"senders waited for {last - first:.1f} s from {first}, and none was acknowledged"
                    ),
                )


def _within(gap: Span, waits: list[Span]) -> list[Span]:
    since, until = gap
    return [(max(start, since), min(end, until)) for start, end in waits if start < until and since < end]


def _check_actions(record: Record, history: History, outages: Outages, findings: Findings) -> None:
    if record.run.target == "shadow":
        return
    last_read = {id_: read.invoked for id_, read in history.last_read.items()}
    for id_, (decision, _) in history.acts.items():
        view = history.states.get(id_)
        deadline = outages.deadline(history.first_seen[decision.number], ACTION_END_S)
        findings.expect(
            Check.ACTION_ENDS,
            view is not None and (view.state not in ("pending", "claimed") or last_read[id_] <= deadline),
            lambda: (
                f"{decision.label}, time {decision.time}, was last read as {view} at {last_read.get(id_)}"
            ),
        )


def _check_refusals(record: Record, outages: Outages, findings: Findings) -> None:
    calls: dict[str, list[Call]] = defaultdict(list)
    for seen in record.seen:
        if isinstance(seen, Batch):
            # A repeat may rightly get its original answer from what the machine already holds.
            for answer in sorted(seen.answers, key=lambda answer: answer.invoked)[:1]:
                calls[answer.machine].append(answer)
        elif isinstance(seen, LogRead | DecisionsRead | ActionRead | OperatorRequest | StatusRead):
            calls[seen.machine].append(seen)
    for fault in outages.faults:
        if fault.cut_off is None:
            continue
        start, end = fault.cut_off[0] + record.clock_error_s, fault.cut_off[1] - record.clock_error_s
        for machine in fault.machines:
            # Another fault may keep the machine from answering at all.
            prompt = outages.touching(machine, start, end) == [fault]
            for call in calls[machine]:
                if start <= call.invoked and (
                    call.returned <= end or (prompt and call.invoked + REFUSE_S < end)
                ):
                    findings.expect(
                        Check.MINORITY_REFUSES,
                        _refused(call, start, prompt),
                        lambda: f"{machine} had no quorum from {start} ({fault.kind}), yet gave {call}",
                    )


def _refused(call: Call, since: float, prompt: bool) -> bool:
    if isinstance(call, StatusRead):
        return not (call.view and call.view.ready and call.invoked > since + REFUSE_S)
    return call.status in UNSERVED and (not prompt or call.returned - call.invoked <= REFUSE_S)


def _check_errors(record: Record, findings: Findings) -> None:
    calls: list[Call] = [seen for seen in record.seen if isinstance(seen, Call)]
    calls += [answer for seen in record.seen if isinstance(seen, Batch | Patched) for answer in seen.answers]
    for call in calls:
        if call.status >= 500:
            findings.expect(Check.FAILS_WITH_503, call.status == 503, lambda: f"{call}")


def _check_returns(record: Record, outages: Outages, findings: Findings) -> None:
    reads: dict[str, list[StatusRead]] = defaultdict(list)
    for read in sorted(record.all(StatusRead), key=lambda read: read.invoked):
        reads[read.machine].append(read)
    for fault in outages.faults:
        for machine in filter(None, [*fault.machines, fault.joins]):
            since = [read for read in reads[machine] if read.invoked >= fault.start]
            held = max((_head(read) for read in reads[machine] if read.returned < fault.start), default=0)
            ready = [read for read in since if read.view and read.view.ready]
            for read in ready:
                if read.invoked <= fault.end + REJOIN_S:
                    findings.expect(
                        Check.READY_IS_CAUGHT_UP,
                        _head(read) >= held,
                        lambda: f"{read}, though it held {held} before the {fault.kind} at {fault.start}",
                    )
            # If the fault ended before the recording began, the time runs from the first look.
            deadline = outages.deadline(max([fault.end, *(read.invoked for read in since[:1])]), REJOIN_S)
            back = any(fault.end <= read.invoked <= deadline for read in ready)
            left_alone = all(
                other.end <= fault.end for other in outages.touching(machine, fault.end, deadline)
            )
            stays = not any(
                change.leaves == machine and change.start <= deadline for change in outages.faults
            )
            if back or (stays and left_alone and since and deadline < since[-1].invoked):
                findings.expect(
                    Check.REJOINS,
                    back,
                    lambda: f"{machine} was not ready by {deadline}, after {fault}",
                )


def _head(read: StatusRead) -> int:
    return (read.view and read.view.head) or 0
