"""P3: decisions' prefixes, and the log time that they are measured in."""

from galewatch_lab.check.api import Decision
from galewatch_lab.check.promises import Check, Findings
from galewatch_lab.check.reading.history import History
from galewatch_lab.check.reading.log import ROUNDING_S, Log
from galewatch_lab.check.reading.outages import Outages
from galewatch_lab.check.reading.stamps import Stamp

LAG_ENTRIES_MAX = 500
LAG_S_MAX = 2.0


def prefix_age(log: Log, decision: Decision) -> float:
    return decision.time - log.time_at(decision.prefix + 1)


def check_fresh(
    log: Log, history: History, stamps: list[Stamp], outages: Outages, findings: Findings
) -> None:
    for decision in history.decisions:
        findings.expect(
            Check.FRESH,
            decision.reasoned_at < decision.position and _is_fresh(log, decision, decision.prefix),
            lambda: (
                f"{decision.label}: reasoned at {decision.reasoned_at}, "
                f"{decision.position - 1 - decision.prefix} entries and "
                f"{prefix_age(log, decision):.3f} s behind"
            ),
        )
    for decision, _ in history.acts.values():
        # A decision's own prefix is the product's word. These are what it was given.
        if request := history.requests.get(decision.number):
            findings.expect(
                Check.FRESH,
                _is_fresh(log, decision, request.prefix),
                lambda: f"{decision.label} was asked for on the stale prefix {request.prefix}",
            )
        else:
            findings.expect(
                Check.FRESH,
                all(decision.prefix <= voter.prefix for voter in decision.supporters),
                lambda: f"{decision.label} names prefix {decision.prefix}, and has {decision.supporters}",
            )
    for stamp in stamps:
        if stamp.answered < outages.log_time_right_until:
            right = -outages.lag_allowed_s(stamp.sent) <= stamp.ahead_s <= 0
            findings.expect(Check.LOG_TIME, right, lambda: f"{stamp}")


def _is_fresh(log: Log, decision: Decision, prefix: int) -> bool:
    lag = decision.position - 1 - prefix
    return lag >= 0 and (
        lag <= LAG_ENTRIES_MAX or decision.time - log.time_at(prefix + 1) <= LAG_S_MAX + ROUNDING_S
    )
