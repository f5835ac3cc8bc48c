"""P3: decisions' prefixes, and the log time that they are measured in."""

from galewatch.check.api import Decision
from galewatch.check.history import History
from galewatch.check.log import Log
from galewatch.check.outages import Outages
from galewatch.check.promises import Check, Findings
from galewatch.check.record import Record
from galewatch.check.world import LOG_TIME_ERROR_S, ROUNDING_S

LAG_ENTRIES_MAX = 500
LAG_S_MAX = 2.0


def prefix_age(log: Log, decision: Decision) -> float:
    return decision.time - log.time_at(decision.prefix + 1)


def check_fresh(record: Record, log: Log, history: History, outages: Outages, findings: Findings) -> None:
    for decision in history.decisions:
        lag = decision.position - 1 - decision.prefix
        age = prefix_age(log, decision)
        findings.expect(
            Check.FRESH,
            lag >= 0
            and decision.reasoned_at < decision.position
            and (lag <= LAG_ENTRIES_MAX or age <= LAG_S_MAX + ROUNDING_S),
            lambda: (
                f"{decision.label}: reasoned at {decision.reasoned_at}, {lag} entries and {age:.3f} s behind"
            ),
        )
    slack = LOG_TIME_ERROR_S + record.run.clock_error_s
    for answer, batch in history.acknowledged:
        if batch.count and answer.first <= log.head and answer.returned < outages.clocks_right_until:
            sent, stamp = min(each.invoked for each in batch.answers), log.time_at(answer.first)
            findings.expect(
                Check.LOG_TIME,
                sent - slack <= stamp <= answer.returned + slack,
                lambda: f"entry {answer.first} has time {stamp}, but was sent at {sent} and got {answer}",
            )
