"""P2, as operators and the target saw it. The rules on the log's side are judged in the replay."""

from collections import defaultdict
from itertools import pairwise

from galewatch_lab.check.fleet import Subject
from galewatch_lab.check.policy import HoldDown
from galewatch_lab.check.promises import Check, Findings
from galewatch_lab.check.reading.history import ENDED, History
from galewatch_lab.check.reading.log import LOG_TIME_ERROR_S, Log
from galewatch_lab.check.record import ActionRead, Execute, OperatorRequest, Record, Restore, Scripted, Settle
from galewatch_lab.check.replay.rules import Taken


def check_once(record: Record, log: Log, history: History, taken: list[Taken], findings: Findings) -> None:
    _check_identities(record, history, findings)
    calls: dict[str, list[Execute]] = defaultdict(list)
    for call in sorted(record.all(Execute), key=lambda call: call.time):
        calls[call.id].append(call)
    _check_calls(record, history, calls, findings)
    _check_states(record, log, history, calls, findings)
    _check_effects(log, taken, calls, findings)


def _check_identities(record: Record, history: History, findings: Findings) -> None:
    owners: dict[tuple[str, str], int] = {}
    for decision in history.decisions:
        names = [("slot", decision.slot)]
        if decision.outcome == "act" and decision.action:
            names.append(("action", decision.action.id))
        for name in names:
            owner = owners.setdefault(name, decision.number)
            findings.expect(
                Check.ONE_PER_SLOT,
                owner == decision.number,
                lambda: f"decisions {owner} and {decision.number} share the {' '.join(name)}",
            )
    number_of: dict[str, int] = {}
    for request in record.all(OperatorRequest):
        if answer := request.decision:
            action = answer.action
            as_asked = action is None or (action.kind, action.target) == (request.kind, request.target)
            findings.expect(
                Check.OPERATOR_KEY,
                number_of.setdefault(request.key, answer.number) == answer.number
                and history.requests[answer.number].key == request.key
                and as_asked,
                lambda: f"key {request.key} first got decision {number_of[request.key]}; then {request}",
            )


def _check_calls(
    record: Record, history: History, calls: dict[str, list[Execute]], findings: Findings
) -> None:
    voided: dict[tuple[str, int], float] = {}
    for settle in sorted(record.all(Settle), key=lambda settle: settle.time):
        if settle.state == "void":
            voided.setdefault((settle.id, settle.attempt), settle.time)
    for id_, made in calls.items():
        effects = sum(call.runs_until is not None for call in made)
        findings.expect(Check.RUNS_ONCE, effects <= 1, lambda: f"{id_} ran {effects} times: {made}")
        # A paused executor's old attempt may arrive last, so go by attempt number and not by arrival.
        tries = sorted(made, key=lambda call: call.attempt)
        findings.expect(
            Check.ATTEMPTS,
            all(
                earlier.attempt < later.attempt
                and earlier.status != 202
                and voided.get((id_, earlier.attempt), float("inf")) <= later.time
                for earlier, later in pairwise(tries)
            ),
            lambda: f"{id_} was sent again after it had started, or with no void between: {made}",
        )
        decided = history.acts.get(id_)
        if decided is None and made[0].time >= history.complete_until - record.clock_error_s:
            continue
        wanted = decided and (decided[1].kind, decided[1].target, decided[1].params)
        for call in made:
            findings.expect(
                Check.ONLY_DECIDED,
                record.run.target != "shadow" and (call.kind, call.target, call.params) == wanted,
                lambda: f"the target got {call}, but what was decided is {wanted}",
            )


def _check_states(
    record: Record, log: Log, history: History, calls: dict[str, list[Execute]], findings: Findings
) -> None:
    failed = {settle.id for settle in record.all(Settle) if settle.state == "failed"}
    refused = {id_ for id_, made in calls.items() if any(400 <= call.status < 500 for call in made)}
    started = {(id_, call.attempt) for id_, made in calls.items() for call in made if call.status == 202}
    forgotten = {s.id for s in record.all(Settle) if s.state == "void" and (s.id, s.attempt) in started}
    # A restore may be found out only later, by a refused fence. Without one, a generation excuses nothing.
    kept = max((max(restore.kept, log.orders.generation_at) for restore in record.all(Restore)), default=0)
    doubted = {id_ for id_, (decision, _) in history.acts.items() if decision.position <= kept}
    doubted -= {id_ for (id_, at), outcome in log.orders.results.items() if at <= kept and outcome == "done"}
    for read in record.all(ActionRead):
        if (view := read.view) is None:
            continue
        ends = [call.runs_until for call in calls.get(read.id, []) if call.runs_until is not None]
        resolved = log.orders.resolved_as(read.id, view.finished_position)
        true = {
            "done": bool(ends) and ends[0] <= read.returned + record.clock_error_s,
            "failed": read.id in failed or ((read.id in refused or resolved == "failed") and not ends),
            "cancelled": not ends,
            "unknown": record.run.target == "cannot_settle" or read.id in forgotten or read.id in doubted,
            "shadow": record.run.target == "shadow"
            or (read.id not in calls and _rehearsed(log, history, read.id)),
        }.get(view.state, True)
        dated = view.state not in ENDED or view.state == "shadow" or view.finished_position is not None
        findings.expect(
            Check.STATE_IS_TRUE,
            true and dated,
            lambda: f"{read}, but a target that {record.run.target} got {calls.get(read.id, [])}",
        )


def _rehearsed(log: Log, history: History, id_: str) -> bool:
    """Whether any kind was in shadow mode at its commit. The replay judges whether the right one was."""
    controls = log.orders.at(history.acts[id_][0].position if id_ in history.acts else 0)
    return "shadow" in map(controls.mode, controls.modes)


def _check_effects(log: Log, taken: list[Taken], calls: dict[str, list[Execute]], findings: Findings) -> None:
    """In the order of their commits. The inventory at the later one says whether two actions are rivals."""
    ran: dict[tuple[Subject, int], list[tuple[Execute, float]]] = defaultdict(list)
    fences: dict[Subject, int] = {}
    named: dict[str, set[Subject]] = defaultdict(set)
    for one in taken:
        named[one.subject.id].add(one.subject)
    for one in taken:
        if not (made := calls.get(one.action.id)):
            continue
        used, before = [call.fence for call in made], fences.get(one.subject)
        # Whoever is called knows only the name, so an action must get above another target's of that name.
        sent = sorted({(call.attempt, call.fence) for call in made})
        is_kept = all(
            old == new or (first < second and old < new and len(named[one.subject.id]) > 1)
            for (first, old), (second, new) in pairwise(sent)
        )
        findings.expect(
            Check.FENCE_RISES,
            is_kept and (before is None or used[0] > before),
            lambda: f"{one.action.id} on {one.subject.id} has the fences {used}, after {before}",
        )
        fences[one.subject] = max(used)
        own = ran[one.subject, log.edits.incarnation(one.subject, one.position)]
        policy = log.edits.policy_at(one.position)
        names_kinds = any(isinstance(rule, HoldDown) and rule.actions for rule in policy.rules.values())
        for call, end in ((call, call.runs_until) for call in made if call.runs_until is not None):
            for earlier, earlier_end in _last_of_each_kind(own) if names_kinds else own[-1:]:
                findings.expect(
                    Check.APART_AT_TARGET,
                    call.time - earlier_end
                    >= policy.hold_down_among(earlier.kind, call.kind) - 2 * LOG_TIME_ERROR_S,
                    lambda: f"{call} began {call.time - earlier_end:.3f} s after the end of {earlier}",
                )
            for kind, rival in one.rivals:
                for other, other_end in ran.get((rival, log.edits.incarnation(rival, one.position)), []):
                    findings.expect(
                        Check.APART_AT_TARGET,
                        other.kind != kind or other_end <= call.time or end <= other.time,
                        lambda: f"{call} overlapped {other}",
                    )
            own.append((call, end))


def _last_of_each_kind(ran: list[tuple[Execute, float]]) -> list[tuple[Execute, float]]:
    return list({call.kind: (call, end) for call, end in ran}.values())


def check_scripted(record: Record, history: History, findings: Findings) -> None:
    """An undo needs no cause of its own, since the action before it may have been a person's."""
    for script in record.all(Scripted):
        for decision, action in history.acts.values():
            kind = record.run.policy.actions.get(action.kind)
            if decision.number not in history.requests and not (kind and kind.undoes):
                findings.expect(
                    Check.SCRIPTED,
                    script.allows(action),
                    lambda: f"{decision.label} has {action.params}, and the script gave no cause for that",
                )
