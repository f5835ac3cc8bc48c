"""Whatever needs a person reaches the pager, under a key that names its cause.

Pages with one cause are grouped, and a page stays up while its cause lasts. So an earlier page with a fitting
key will do, and a key need name only the rule or the kind of action, not each target. An incident's page
counts as each kind of page that it says it replaces, but asks for approval only of actions in its own rack.
If the record shows that incident, those must be on its members, and from before its close.
"""

from collections import defaultdict
from collections.abc import Iterator
from math import inf

from galewatch_lab.check.api import Decision
from galewatch_lab.check.policy import Kind
from galewatch_lab.check.promises import Check, Findings, OwedPage
from galewatch_lab.check.reading.history import History
from galewatch_lab.check.reading.log import LOG_TIME_ERROR_S, Log
from galewatch_lab.check.reading.outages import Outages
from galewatch_lab.check.record import ActionRead, PagerCall, Record
from galewatch_lab.check.replay.needs import Episode

PAGE_S = 45.0
"""Time to notice that the executor whose turn it was is gone, and to try again after some refusals."""
STANDS_S = 3600.0
RAISED_AGAIN_S = 12.0
"""An incident's page is raised again only about 10 s after the last time."""
NOTICED_S = 1.0
"""A wait that is shorter than this may have ended before its incident's page was next put together."""


def check_paged(
    record: Record,
    log: Log,
    history: History,
    owed: list[OwedPage],
    episodes: dict[int, Episode],
    outages: Outages,
    findings: Findings,
) -> None:
    if not record.run.pager:
        return
    calls = [call for call in record.all(PagerCall) if call.taken]
    asked_about = _actions_by_rack(log, history, episodes) if any(call.replaces for call in calls) else {}
    asked_about |= _actions_by_incident(log, history)
    alone = _words_that_page_alone(log)
    taken = [
        (call.time, words)
        for call in calls
        for number, words in enumerate(_keys(call, asked_about))
        if number == 0 or alone.isdisjoint(words)
    ]
    with_word: dict[str, set[int]] = defaultdict(set)
    for number, (_, words) in enumerate(taken):
        for word in words:
            with_word[word].add(number)

    def fitting(words: set[str]) -> set[int]:
        return set.intersection(*(with_word[word] for word in words)) if words else set(range(len(taken)))

    _check_shadows(record, log, outages, findings)
    raised_at: dict[str, list[float]] = defaultdict(list)
    for call in (call for call in calls if call.replaces):
        for id_ in _asked_about_by(call, asked_about):
            raised_at[id_].append(call.time)
    for_actions = _for_actions(record, log, history, raised_at)
    for check, since, about in (*owed, *_for_decisions(log, history), *for_actions):
        deadline = outages.deadline(since, PAGE_S) if since < outages.log_time_right_until else inf
        times = sorted(taken[number][0] for number in set[int]().union(*map(fitting, about)))
        paged = any(since - STANDS_S <= time <= deadline for time in times)
        if paged or deadline < history.complete_until:
            findings.expect(
                check,
                paged,
                lambda: f"a page on {list(map(sorted, about))} was due from {since}, and came at {times}",
            )


def _asked_about_by(call: PagerCall, asked_about: dict[str, list[str]]) -> list[str]:
    return asked_about.get(call.key, asked_about.get(call.rack, []))


def _keys(call: PagerCall, asked_about: dict[str, list[str]]) -> Iterator[list[str]]:
    """Yields the words of each key that the call stands for. `asked_about` is by rack or incident's key."""
    actions = _asked_about_by(call, asked_about)
    yield call.key.split()
    for replaced in filter(None, call.replaces.split(", ")):
        yield replaced.split() + (actions if replaced == "approve" else [])


def _may_be_grouped(kind: Kind) -> bool:
    return kind.target != "tenant" and not kind.reverts_deploy_within_s


def _words_that_page_alone(log: Log) -> set[str]:
    """Lists the words of the pages that no incident replaces, such as tenants' kinds and rollbacks."""
    kinds = [named for policy in log.edits.policies for named in policy.actions.items()]
    of_members = {name for name, kind in kinds if _may_be_grouped(kind)}
    return {"two_clusters", "deploy", "behind"} | ({name for name, _ in kinds} - of_members)


def _actions_by_incident(log: Log, history: History) -> dict[str, list[str]]:
    actions = {}
    for incident in log.incidents.first_seen:
        members = {member.id for member in log.incidents.ever_in(incident, log.head)}
        closed_by = log.incidents.closed_by.get(incident, inf)
        acts = history.acts.items()
        actions[f"incident {incident}"] = [
            id_ for id_, (act, _) in acts if act.about in members and act.position <= closed_by
        ]
    return actions


def _actions_by_rack(log: Log, history: History, episodes: dict[int, Episode]) -> dict[str, list[str]]:
    """Returns the ids of the actions on each rack's hosts, and on the services that fail nowhere else."""
    racks: dict[str, set[str]] = defaultdict(set)
    hosts_of: dict[str, set[str]] = defaultdict(set)
    targets = {action.target for _, action in history.acts.values()}
    for patch in log.edits.patches:
        for host in patch.hosts:
            racks[host.id].add(host.rack)
        for service in (service for service in patch.services if service.id in targets):
            hosts_of[service.id].update(service.hosts)
    actions: dict[str, list[str]] = defaultdict(list)
    for id_, (decision, action) in history.acts.items():
        policy = log.edits.policy_at(decision.position)
        if (kind := policy.actions.get(action.kind)) and _may_be_grouped(kind):
            aimed_at = policy.host_of(policy.remedy(action.kind, action.params))
            hosts = (
                [action.target]
                if kind.target == "host"
                else [aimed_at]
                if aimed_at
                else hosts_of[action.target]
            )
            failing_in = episodes.get(decision.number, Episode(0, 0)).racks
            for rack in {rack for host in hosts for rack in racks[host]}:
                actions[rack] += [id_] * all(each == rack for each in failing_in)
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
                real_from.setdefault(kind, log.time_at(position) - LOG_TIME_ERROR_S - record.clock_error_s)
    for kind in sorted(in_shadow):
        until = min(real_from.get(kind, inf), outages.log_time_right_until)
        early = (call for call in record.all(PagerCall) if call.time < until)
        keys = [call.key for call in early if any(kind in words for words in _keys(call, {}))]
        findings.expect(Check.QUIET_SHADOW, not keys, lambda: f"{kind} was in shadow, and paged as {keys}")


def _may_be_in_shadow(log: Log, decision: Decision, shadowed: set[tuple[str, str | None]]) -> bool:
    """The undo of a shadow is one too.

    `shadowed` has the kind and target of each earlier action that may have been a shadow.
    """
    policy, name = log.edits.policy_at(decision.position), decision.kind or ""
    undone = policy.actions[name].undoes if name in policy.actions else None
    names = [name, undone] if undone and (undone, decision.about) in shadowed else [name]
    return any(log.orders.at(decision.position).mode(each) == "shadow" for each in names)


def _for_decisions(log: Log, history: History) -> Iterator[OwedPage]:
    decided = {decision.about for decision in history.decisions}
    shadowed: set[tuple[str, str | None]] = set()
    for decision in history.decisions:
        action = decision.action
        if action and ((view := history.states.get(action.id)) is None or view.state == "shadow"):
            shadowed.add((action.kind, action.target))
        if _may_be_in_shadow(log, decision, shadowed):
            continue
        if decision.cause and decision.cause.name not in decided:  # Otherwise an action may fit the cause.
            yield OwedPage(Check.OUTAGE_PAGES, history.first_seen[decision.number], [{"outage"}])
        if decision.outcome == "escalated" and decision.number not in history.requests:
            about = [{"escalated", decision.kind or ""}]
            yield OwedPage(Check.ESCALATION_PAGES, history.first_seen[decision.number], about)


def _is_over_before_its_page(log: Log, history: History, id_: str, raised_at: list[float]) -> bool:
    """Says whether an action's wait for approval ended before its incident's page could be raised again."""
    decision, _ = history.acts[id_]
    due = [time + RAISED_AGAIN_S for time in raised_at if time <= history.first_seen[decision.number]]
    noticed = decision.time + NOTICED_S
    return bool(due) and not _still_waits(log, history, id_, log.first_at(max(noticed, *due)))


def _still_waits(log: Log, history: History, id_: str, position: int) -> bool:
    has_ended = (history.states[id_].finished_position or inf) <= position
    has_moved_on = has_ended or log.orders.is_claimed(id_, position)
    return not has_moved_on and history.awaits_approval(log, *history.acts[id_], position)


def _for_actions(
    record: Record, log: Log, history: History, raised_at: dict[str, list[float]]
) -> Iterator[OwedPage]:
    """`raised_at` has, for each action, the times of the incidents' pages that may speak for it."""
    unknown: dict[str, float] = {}
    for read in record.all(ActionRead):
        if read.view and read.view.state == "unknown":
            unknown[read.id] = min(read.returned, unknown.get(read.id, inf))
    for id_, (decision, action) in history.acts.items():
        view = history.states.get(id_)
        waits = log.orders.at(decision.position).mode(action.kind) == "approve"
        is_owed = waits and decision.number not in history.requests and view and view.state != "shadow"
        if is_owed and not _is_over_before_its_page(log, history, id_, raised_at.get(id_, [])):
            yield OwedPage(Check.APPROVAL_PAGES, history.first_seen[decision.number], [{"approve", id_}])
        if id_ in unknown:
            yield OwedPage(Check.OUTCOME_PAGES, unknown[id_], [{"unknown", id_}])
        elif view and view.state == "failed" and not log.orders.resolved_as(id_, view.finished_position):
            since = log.time_at(view.finished_position or 0)
            yield OwedPage(Check.OUTCOME_PAGES, since, [{"failed", action.kind}])
