"""Where each kind of action stands on one target, for a person who asks why."""

import math
from collections.abc import Sequence

from galewatch.evidence.portrait import Portrait
from galewatch.evidence.premises import Standing, plan
from galewatch.gate.api import Explanation, Prospect
from galewatch.gate.decider.effects import OTHER_CAUSE, hold_on_other_undo
from galewatch.gate.records import Hold
from galewatch.gate.state.coverage import Coverage, Labels
from galewatch.gate.state.incidents import Member
from galewatch.gate.state.scopes import in_scope
from galewatch.gate.view.view import GateView
from galewatch.matchers import compiled
from galewatch.policy.items import HOST, WHOLE, labels_in
from galewatch.policy.schema import Action, Target
from galewatch.policy.world import Need, target_key

_LACKS = {
    "unknown": "cannot be judged, for want of recent samples",
    "never": "has had no samples",
    "pending": "has had a bad sample, but no whole run",
}


def hosts_in_turn(view: GateView, service: str) -> set[str]:
    """Those of the instances that are next to be acted on. A hold on such a host keeps the action back."""
    turns = map(labels_in, view.standings[target_key("service", service)].turns.values())
    return {item[HOST] for item in turns if HOST in item}


def explain(view: GateView, target: str, portrait: Portrait, hosts: Sequence[Portrait] = ()) -> Explanation:
    """`hosts` are those in turn. A portrait's shard may have a newer policy, with other kinds."""
    labels = {(one.of, one.labels["id"]): one.labels for one in (portrait, *hosts)}
    controls = view.memory.controls
    coverage = Coverage(controls, lambda of, name: labels.get((of, name)), view.incidents.incidents_of)
    needs = [need for need in view.kinds.needs_on_all([(portrait.of, target)]) if need.kind in portrait.needs]
    return Explanation(
        portrait,
        {need.kind: _taken(view, need) or _awaited(view, need, portrait, coverage) for need in needs},
        [
            controls.with_prefix(hold)
            for hold in controls.all_holds
            if covers(view, hold, portrait.of, target, portrait.labels)
        ],
    )


def covers(view: GateView, hold: Hold, of: Target, target: str, labels: Labels) -> bool:
    if hold.incident:
        is_member = Member(hold.incident, target_key(of, target)) in view.memory.incidents.members
        return is_member and in_scope(hold.scope, labels)
    if hold.of != of:
        return False
    if hold.select:
        return compiled(hold.select).match(labels) and in_scope(hold.scope, labels)
    return hold.target == target


def _taken(view: GateView, need: Need) -> Prospect | None:
    state = view.standings[view.kinds.key_of(need)]
    heeds_shadows = view.standings.is_shadow(need)
    if (act := state.unfinished) and act.kind == need.kind:
        stands = f"is {act.state}" if act.approve_by is None else "awaits approval"
        return Prospect("unfinished", f"{act.id} {stands}")
    for kind, active_effect in state.active_effects():
        if kind == need.kind and kind in view.kinds.undos and (heeds_shadows or not active_effect.shadow):
            return Prospect(
                "in_force",
                f"{active_effect.action}{', a shadow,' * active_effect.shadow} has not been undone",
            )
    for outcome_check in state.outcome_checks:
        if (
            outcome_check.kind == need.kind
            and outcome_check.outcome is None
            and (heeds_shadows or not outcome_check.shadow)
        ):
            left_s = math.ceil(
                view.clock.left_s(outcome_check.ended, view.kinds.policy.actions[need.kind].settling_s)
            )
            stands = f"has {left_s} s left to settle" if left_s > 0 else "awaits a sample to be judged by"
            return Prospect("settling", f"the action of decision {outcome_check.number} {stands}")
    return None


def _on_its_ladder(view: GateView, need: Need, standing: Standing) -> Prospect | None:
    kind, heeds_shadows = need.kind, view.standings.is_shadow(need)
    state = view.standings[view.kinds.key_of(need)]
    outcome_checks = [one for one in state.outcome_checks if heeds_shadows or not one.shadow]
    turn, earlier = standing.turns.get(kind), list(view.kinds.policy.steps_before(kind))
    for one in reversed(outcome_checks):
        if one.kind == kind and kind + one.item in standing.tried and (not turn or turn.item == one.item):
            how = "as a shadow" if one.shadow else f"with the outcome {one.outcome}"
            return Prospect("tried", f"decision {one.number} took it in this episode, {how}")
    if not earlier or kind in standing.admitted:
        return None
    for one in outcome_checks:
        if one.kind in earlier and not one.shadow and (halt := view.standings.halt(state, one)):
            return Prospect("waiting", f"its ladder has halted, since {halt}")
        if one.kind in earlier and one.outcome == "unknown" and not one.shadow:
            return Prospect("waiting", f"its ladder has halted, since the outcome of {one.kind} is unknown")
    return Prospect("waiting", f"it is taken only once {earlier[0]} has not helped")


def _not_shown(action: Action, portrait: Portrait, outnumbered: Sequence[str]) -> Prospect:
    """Tells evidence against the action from a lack of evidence."""
    states = {premise.condition: portrait.conditions[premise.condition].state for premise in action.when}
    wanted = " and ".join(f"{premise.condition} is {premise.state}" for premise in action.when)
    if outnumbered:
        return Prospect("not_needed", f"too few of its instances could show that {wanted}")
    lacks = [f"; {name} {_LACKS[state]}" for name, state in states.items() if state in _LACKS]
    may_be_needed = "unknown" in states.values() and all(
        states[premise.condition].replace("pending", "clear") in (premise.state, "unknown")
        for premise in action.when
    )
    reason = f"the evidence does not show that {wanted}{''.join(lacks)}"
    return Prospect("unknown" if may_be_needed else "not_needed", reason)


def _awaited(view: GateView, need: Need, portrait: Portrait, coverage: Coverage) -> Prospect:
    kind, action, controls = need.kind, view.kinds.policy.actions[need.kind], view.memory.controls
    standing, evidence = view.standings.standing_for(need), portrait.needs[kind]
    if not evidence.is_selected:
        return Prospect("not_selected", f"the target's labels do not match {', '.join(action.select)}")
    if action.undoes and not view.standings[view.kinds.key_of(need)].is_under(action.undoes):
        return Prospect("not_needed", f"no {action.undoes} is in force")
    # The evidence is that of the whole target. An item has its turn only if its own series call for it.
    symptoms, has_turn = evidence.symptoms, kind in standing.turns
    if not (symptoms or has_turn):
        return _not_shown(action, portrait, evidence.outnumbered)
    if prospect := _on_its_ladder(view, need, standing):
        return prospect
    if kind in view.kinds.sources and not (has_turn or action.undoes or evidence.look_alike):
        labels = " and ".join(sorted({param.label for param in action.params.values() if param.label}))
        what = f"series with the label {labels}" if labels else "instance"
        return Prospect("not_needed", f"no {what} calls for it")
    planned = plan(kind, action, standing, evidence.notices, view.clock.time)
    if not planned and action.reverts_deploy_within_s and (excuse := standing.excuse) and excuse.stands:
        return Prospect("waiting", f"the replicas put the errors down to {excuse.culprit}")
    if not planned:
        no_deploy = "no recent deploy has a good version to go back to"
        return Prospect("not_needed", "that is not the agent's to undo" if action.undoes else no_deploy)
    if symptoms and not has_turn and not planned.is_shown_by(symptoms):
        return Prospect("not_needed", "no whole run of samples calls for it since the last action or deploy")
    if because := evidence.look_alike or planned.look_alike:
        return Prospect("look_alike", because)
    if controls.stops:
        reasons = (f"{stop.as_reason}: {stop.reason or 'no reason given'}" for stop in controls.stops)
        return Prospect("held", ". ".join(reasons))
    item = standing.turns[kind].item if kind in standing.turns else WHOLE
    of, target = action.target, need.target
    if hold := coverage.hold_on_item(of, target, item) or coverage.hold_on(of, target, kind, item):
        what = "it" if (hold.of, hold.target) == (of, target) else hold.subject
        return Prospect("held", f"{hold.author} holds {what} back: {hold.reason or 'no reason given'}")
    on_twin = coverage.veto_among(of, target, view.kinds.twins[kind], item)
    if hold := on_twin or hold_on_other_undo(view.kinds, view.standings, coverage, need, item):
        reason = f"it would also do the work of {hold.kind}, which {hold.author} holds back"
        return Prospect("held", f"{reason}: {hold.reason or 'no reason given'}")
    question = view.questions.get(need)
    if question and question.open and not question.parked:
        return Prospect("deciding", "the replicas are being asked")
    began = symptoms.since if symptoms else ()
    since = 1 if question and question.parked else max(1, standing.settled_at, *began)
    if rule := view.blockers.get(need):
        state = "waiting" if rule == OTHER_CAUSE else "blocked"
        return Prospect(state, f"the rule {rule} is in its way", since, rule)
    return Prospect("deciding", "the replicas have yet to agree", decided_from=since)
