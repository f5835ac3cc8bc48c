"""P4 and P6: all clients see one history, and none sees it go backwards.

The log only grows, so linearizability needs no search. It is enough that every read agrees with the
final log, and that every request comes after all that was seen before it was made.
"""

from collections.abc import Callable

from msgspec.structs import replace

from galewatch_lab.check.api import ActionState
from galewatch_lab.check.promises import Check, Findings
from galewatch_lab.check.reading.history import ENDED, History, acknowledgements
from galewatch_lab.check.reading.log import Log
from galewatch_lab.check.reading.outages import Outages
from galewatch_lab.check.record import (
    ActionRead,
    Call,
    DecisionsRead,
    LogRead,
    OperatorRequest,
    Patched,
    Record,
    StatusRead,
)

JUST_BACK_S = 15.0
ExpectCurrent = Callable[[Call, bool, Callable[[], str]], object]


def check_one_history(
    record: Record, log: Log, history: History, outages: Outages, findings: Findings
) -> None:
    def expect_current(read: Call, holds: bool, evidence: Callable[[], str]) -> None:
        hurt = outages.touching(read.machine, read.invoked - JUST_BACK_S, read.returned)
        findings.expect(Check.RETURNS_CURRENT if hurt else Check.READS_CURRENT, holds, evidence)

    _check_sequence(record, log, history, findings)
    _check_log_reads(record, log, history, expect_current, findings)
    _check_decision_reads(record, history, expect_current)
    _check_action_reads(record, history, expect_current, findings)
    _check_writes(record, history, findings)
    _check_gates(record, findings)


def _check_sequence(record: Record, log: Log, history: History, findings: Findings) -> None:
    last_position = 1
    for number, decision in enumerate(history.decisions, 1):
        findings.expect(
            Check.DECISION_ORDER,
            decision.number == number
            and last_position <= decision.position <= log.head
            and decision.time == log.time_at(decision.position),
            lambda: (
                f"{decision.label}, time {decision.time}, should be number {number}, lie between "
                f"{last_position} and {log.head}, and have time {log.time_at(decision.position)}"
            ),
        )
        last_position = decision.position
    for read in record.all(DecisionsRead):
        numbers = [decision.number for decision in read.decisions]
        if numbers:
            findings.expect(
                Check.DECISION_ORDER,
                numbers == list(range(read.after + 1, read.after + 1 + min(len(numbers), read.limit))),
                lambda: f"{read.machine} gave decisions {numbers} after {read.after}",
            )


def _check_log_reads(
    record: Record, log: Log, history: History, expect_current: ExpectCurrent, findings: Findings
) -> None:
    for read in record.all(LogRead):
        if read.status != 200:
            continue
        if read.count:
            findings.expect(
                Check.SAME_LOG,
                read.count <= read.limit and read.digest == log.contents.lines_digest(read.start, read.count),
                lambda: f"{read} differs from the final log of {log.head} entries",
            )
        known = history.head_before(read.invoked)
        expect_current(
            read,
            read.count == read.limit or read.start + read.count > known,
            lambda: f"{read} ends early: position {known} had been seen",
        )


def _check_decision_reads(record: Record, history: History, expect_current: ExpectCurrent) -> None:
    for read in record.all(DecisionsRead):
        if read.status == 200 and len(read.decisions) < read.limit:
            left_out = history.decision.get(read.after + len(read.decisions) + 1)
            known = history.head_before(read.invoked)
            expect_current(
                read,
                left_out is None or left_out.position > known,
                lambda: (
                    f"asked at {read.invoked}, when position {known} had been seen, "
                    f"{read.machine} left out {left_out and left_out.label}"
                ),
            )


def _check_action_reads(
    record: Record, history: History, expect_current: ExpectCurrent, findings: Findings
) -> None:
    ended: dict[str, tuple[float, ActionState]] = {}
    for read in sorted(record.all(ActionRead), key=lambda read: read.returned):
        if read.status == 404 and read.id in history.acts:
            decision, _ = history.acts[read.id]
            expect_current(
                read,
                decision.position > history.head_before(read.invoked),
                lambda: f"{read} does not know of {decision.label}",
            )
        if read.view and read.id in ended and ended[read.id][0] + record.clock_error_s < read.invoked:
            findings.expect(
                Check.ENDED_STAYS,
                ended[read.id][1] in (read.view, replace(read.view, outcome=None)),
                lambda: f"{read} came after {ended[read.id]}",
            )
        if read.view and read.view.state in ENDED:
            _, first = ended.setdefault(read.id, (read.returned, read.view))
            if read.view.outcome and first == replace(read.view, outcome=None):
                ended[read.id] = read.returned, read.view


def _check_writes(record: Record, history: History, findings: Findings) -> None:
    writes = [
        (min(a.invoked for a in b.answers), answer.first) for answer, b in history.acknowledged if b.count
    ]
    for change in record.all(Patched):
        writes += [
            (min(a.invoked for a in change.answers), ack.first) for ack in acknowledgements(change)[:1]
        ]
    first_asked: dict[str, float] = {}
    for request in sorted(record.all(OperatorRequest), key=lambda request: request.invoked):
        asked = first_asked.setdefault(request.key, request.invoked)
        if request.decision:
            writes.append((asked, request.decision.position))
    for sent, position in writes:
        known = history.head_before(sent)
        findings.expect(
            Check.WRITES_IN_ORDER,
            position > known,
            lambda: f"a write first sent at {sent} is at {position}, though {known} had been seen by then",
        )


def _check_gates(record: Record, findings: Findings) -> None:
    first_at: dict[tuple[int, int], tuple[str, int | str]] = {}
    for read in record.all(StatusRead):
        if gate := read.view and read.view.gate:
            machine, expected = first_at.setdefault(
                (gate.newest_rules, gate.index), (read.machine, gate.hash)
            )
            if machine != read.machine or gate.hash != expected:
                findings.expect(
                    Check.GATES_AGREE,
                    gate.hash == expected,
                    lambda: (
                        f"at index {gate.index} {machine} has {expected}, and {read.machine} has {gate.hash}"
                    ),
                )
