"""Whatever needs a person reaches the pager, under a key that names its cause.

Pages with one cause are grouped, and a page stays up while its cause lasts. So an earlier page with a fitting
key will do, and a key need name only the rule or the kind of action, not each target. An incident's page
counts as each kind of page that it says it replaces, but asks for approval only of actions in its own rack.
"""

from collections import defaultdict
from collections.abc import Iterator
from math import inf

from galewatch_lab.check.promises import Check, Findings, OwedPage
from galewatch_lab.check.reading.history import History
from galewatch_lab.check.reading.log import LOG_TIME_ERROR_S, Log
from galewatch_lab.check.reading.outages import Outages
from galewatch_lab.check.record import ActionRead, PagerCall, Record

PAGE_S = 45.0
"""Time to notice that the executor whose turn it was is gone, and to try again after some refusals."""
STANDS_S = 3600.0


def check_paged(
    record: Record, log: Log, history: History, owed: list[OwedPage], outages: Outages, findings: Findings
) -> None:
    if not record.run.pager:
        return
    in_rack = _actions_by_rack(log, history)
    taken = [
        (call.time, words) for call in record.all(PagerCall) if call.taken for words in _keys(call, in_rack)
    ]
    with_word: dict[str, set[int]] = defaultdict(set)
    for number, (_, words) in enumerate(taken):
        for word in words:
            with_word[word].add(number)

    def fitting(words: set[str]) -> set[int]:
        return set.intersection(*(with_word[word] for word in words)) if words else set(range(len(taken)))

    _check_shadows(record, log, outages, findings)
    for check, since, about in (*owed, *_for_decisions(log, history), *_for_actions(record, log, history)):
        deadline = outages.deadline(since, PAGE_S) if since < outages.log_time_right_until else inf
        times = sorted(taken[number][0] for number in set[int]().union(*map(fitting, about)))
        paged = any(since - STANDS_S <= time <= deadline for time in times)
        if paged or deadline < history.complete_until:
            findings.expect(
                check,
                paged,
                lambda: f"a page on {list(map(sorted, about))} was due from {since}, and came at {times}",
            )


def _keys(call: PagerCall, actions_in_rack: dict[str, list[str]]) -> Iterator[list[str]]:
    """Yields the words of each key that the call stands for."""
    yield call.key.split()
    for replaced in filter(None, call.replaces.split(", ")):
        yield replaced.split() + (actions_in_rack.get(call.rack, []) if replaced == "approve" else [])


def _actions_by_rack(log: Log, history: History) -> dict[str, list[str]]:
    """Returns the ids of the actions on each rack's hosts, and on the instances that run there."""
    racks: dict[str, set[str]] = defaultdict(set)
    for patch in log.edits.patches:
        for host in patch.hosts:
            racks[host.id].add(host.rack)
    actions: dict[str, list[str]] = defaultdict(list)
    for id_, (decision, action) in history.acts.items():
        policy = log.edits.policy_at(decision.position)
        if kind := policy.actions.get(action.kind):
            aimed_at = policy.host_of(policy.remedy(action.kind, action.params))
            for rack in racks.get(action.target if kind.target == "host" else aimed_at or "", ()):
                actions[rack].append(id_)
    return actions


def _check_shadows(record: Record, log: Log, outages: Outages, findings: Findings) -> None:
    """Goes by the kind that a page's key names, from the log's first event until that kind leaves shadow."""
    first = log.contents.first_event
    in_shadow: set[str] = set()
    real_from: dict[str, float] = {}
    for controls in log.orders.during(first, log.head):
        policy = log.edits.policy_at(position := max(first, controls.position))
        for kind in policy.actions.keys() - policy.signals.keys() - policy.conditions.keys():
            if controls.mode(kind) == "shadow":
                in_shadow.add(kind)
            else:
                real_from.setdefault(
                    kind, log.time_at(position) - LOG_TIME_ERROR_S - record.run.clock_error_s
                )
    for kind in sorted(in_shadow):
        until = min(real_from.get(kind, inf), outages.log_time_right_until)
        early = (call for call in record.all(PagerCall) if call.time < until)
        keys = [call.key for call in early if any(kind in words for words in _keys(call, {}))]
        findings.expect(Check.QUIET_SHADOW, not keys, lambda: f"{kind} was in shadow, and paged as {keys}")


def _for_decisions(log: Log, history: History) -> Iterator[OwedPage]:
    decided = {decision.about for decision in history.decisions}
    for decision in history.decisions:
        if log.orders.at(decision.position).mode(decision.kind or "") == "shadow":
            continue
        if decision.cause and decision.cause.name not in decided:  # Otherwise an action may fit the cause.
            yield OwedPage(Check.OUTAGE_PAGES, history.first_seen[decision.number], [{"outage"}])
        if decision.outcome == "escalated" and decision.number not in history.requests:
            about = [{"escalated", decision.kind or ""}]
            yield OwedPage(Check.ESCALATION_PAGES, history.first_seen[decision.number], about)


def _for_actions(record: Record, log: Log, history: History) -> Iterator[OwedPage]:
    unknown: dict[str, float] = {}
    for read in record.all(ActionRead):
        if read.view and read.view.state == "unknown":
            unknown[read.id] = min(read.returned, unknown.get(read.id, inf))
    for id_, (decision, action) in history.acts.items():
        view = history.states.get(id_)
        waits = log.orders.at(decision.position).mode(action.kind) == "approve"
        if waits and decision.number not in history.requests and view and view.state != "shadow":
            yield OwedPage(Check.APPROVAL_PAGES, history.first_seen[decision.number], [{"approve", id_}])
        if id_ in unknown:
            yield OwedPage(Check.OUTCOME_PAGES, unknown[id_], [{"unknown", id_}])
        elif view and view.state == "failed" and not log.orders.resolved_as(id_, view.finished_position):
            since = log.time_at(view.finished_position or 0)
            yield OwedPage(Check.OUTCOME_PAGES, since, [{"failed", action.kind}])
