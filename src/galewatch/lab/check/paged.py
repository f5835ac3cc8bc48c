"""Whatever needs a person reaches the pager, under the key that the manual gives it.

A key that has been delivered stays quiet for an hour, so an earlier page with the same key will do.
"""

from collections.abc import Iterator
from math import inf

from galewatch.lab.check.history import History
from galewatch.lab.check.log import Log
from galewatch.lab.check.outages import Outages
from galewatch.lab.check.promises import Check, Findings
from galewatch.lab.check.record import ActionRead, PagerCall, Record
from galewatch.lab.check.verdict import Need
from galewatch.lab.check.world import REPEAT_WINDOW_S

PAGE_S = 45.0
"""Time to notice that the executor whose turn it was is gone, and to try again after some refusals."""

Due = tuple[Check, str, float]
"""A page's key, and the time from which it was owed."""


def check_paged(
    record: Record, log: Log, history: History, limited: list[Need], outages: Outages, findings: Findings
) -> None:
    if not record.run.pager:
        return
    taken: dict[str, list[float]] = {}
    for call in record.all(PagerCall):
        if call.taken:
            taken.setdefault(call.key, []).append(call.time)
    for check, key, since in (*_for_decisions(log, history, limited), *_for_actions(record, log, history)):
        deadline = outages.deadline(since, PAGE_S) if since < outages.log_time_right_until else inf
        paged = any(since - REPEAT_WINDOW_S <= time <= deadline for time in taken.get(key, []))
        if paged or deadline < history.complete_until:
            findings.expect(
                check, paged, lambda: f"{key!r} was due from {since}, and was taken at {taken.get(key, [])}"
            )


def _for_decisions(log: Log, history: History, limited: list[Need]) -> Iterator[Due]:
    for decision in history.decisions:
        since = history.first_seen[decision.number]
        if decision.number in history.requests:
            continue
        if decision.outcome == "escalated":
            yield Check.ESCALATION_PAGES, f"escalated {decision.kind} {decision.about}", since
        elif decision.outcome == "blocked" and decision.rule == "attempts":
            yield Check.LIMIT_PAGES, f"attempts {decision.kind} {decision.about}", since
        elif decision.outcome == "blocked" and decision.rule == "fleet_budget":
            yield Check.LIMIT_PAGES, "fleet_budget the fleet", since
    # A gate that forgot these would say `blocked` of none of them.
    for need in limited:
        if need.required:
            yield Check.LIMIT_PAGES, f"attempts {need.kind} {need.target}", log.time_at(need.position)


def _for_actions(record: Record, log: Log, history: History) -> Iterator[Due]:
    unknown: dict[str, float] = {}
    for read in record.all(ActionRead):
        if read.view and read.view.state == "unknown":
            unknown[read.id] = min(read.returned, unknown.get(read.id, inf))
    for id_, (decision, action) in history.acts.items():
        view = history.states.get(id_)
        waits = log.orders.at(decision.position).mode(action.kind) == "approve"
        if waits and decision.number not in history.requests and view and view.state != "shadow":
            yield Check.APPROVAL_PAGES, f"approve {id_}", history.first_seen[decision.number]
        if id_ in unknown:
            yield Check.OUTCOME_PAGES, f"unknown {id_}", unknown[id_]
        elif view and view.state == "failed" and not log.orders.resolved_as(id_, view.finished_position):
            yield (
                Check.OUTCOME_PAGES,
                f"failed {action.kind} {action.target}",
                log.time_at(view.finished_position or 0),
            )
