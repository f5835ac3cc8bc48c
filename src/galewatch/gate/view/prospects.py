"""Where each kind of action stands on one target, for a person who asks why."""

import math

from galewatch.evidence.portrait import NeedView, Portrait
from galewatch.evidence.premises import plan
from galewatch.gate.api import Explanation, Prospect
from galewatch.gate.view.view import View
from galewatch.policy.items import WHOLE
from galewatch.policy.world import Need


def explain(view: View, target: str, portrait: Portrait) -> Explanation:
    """The shard that drew the portrait may already have a newer policy, with other kinds."""
    needs = [need for need in view.kinds.needs_on_all([(portrait.of, target)]) if need.kind in portrait.needs]
    return Explanation(
        portrait,
        {need.kind: _taken(view, need) or _awaited(view, need, portrait.needs[need.kind]) for need in needs},
    )


def _taken(view: View, need: Need) -> Prospect | None:
    state = view.standings[view.kinds.key_of(need)]
    heeds_shadows = view.standings.is_shadow(need)
    if (act := state.unfinished) and act.kind == need.kind:
        return Prospect("unfinished", f"{act.id} is {act.state}")
    for kind, force in state.forces():
        if kind == need.kind and kind in view.kinds.undos and (heeds_shadows or not force.shadow):
            return Prospect("in_force", f"{force.action}{', a shadow,' * force.shadow} has not been undone")
    for trial in state.trials:
        if trial.kind == need.kind and trial.outcome is None and (heeds_shadows or not trial.shadow):
            return Prospect("settling", f"the action of decision {trial.number} awaits its outcome")
    return None


def _awaited(view: View, need: Need, evidence: NeedView) -> Prospect:
    kind, action, controls = need.kind, view.kinds.policy.actions[need.kind], view.memory.controls
    standing = view.standings.standing_for(need)
    if not evidence.is_selected:
        return Prospect("not_selected", f"the target's labels do not match {', '.join(action.select)}")
    if action.undoes and not view.standings[view.kinds.key_of(need)].is_under(action.undoes):
        return Prospect("not_needed", f"no {action.undoes} is in force")
    if not (symptoms := evidence.symptoms):
        wanted = " and ".join(f"{premise.condition} is {premise.state}" for premise in action.when)
        return Prospect("not_needed", f"the evidence does not show that {wanted}")
    if kind + (standing.turns[kind].item if kind in standing.turns else WHOLE) in standing.tried or (
        kind not in standing.turns and any(name.startswith(kind + "{") for name in standing.tried)
    ):
        return Prospect("tried", "it has been taken in this episode")
    if action.after and kind not in standing.admitted:
        return Prospect("waiting", f"it is taken only once {action.after} has not helped")
    planned = plan(kind, action, standing, evidence.notices, view.clock.time)
    if not planned and standing.excuse and standing.excuse.until == math.inf:
        return Prospect("waiting", "the replicas put the errors down to another cause")
    if not planned:
        no_deploy = "no recent deploy has a good version to go back to"
        return Prospect("not_needed", "that is not the agent's to undo" if action.undoes else no_deploy)
    if not planned.is_shown_by(symptoms):
        return Prospect("not_needed", "no whole run of samples calls for it since the last action or deploy")
    if because := evidence.look_alike or planned.look_alike:
        return Prospect("look_alike", because)
    hold = controls.hold_on(action.target, need.target) or controls.hold_on(action.target, need.target, kind)
    if order := controls.stop or hold:
        what = "stopped all actions" if controls.stop else "holds it back"
        return Prospect("held", f"{order.author} {what}: {order.reason or 'no reason given'}")
    question = view.questions.get(need)
    if question and question.open and not question.parked:
        return Prospect("deciding", "the replicas are being asked")
    since = 1 if question and question.parked else max(1, standing.settled_at, *symptoms.since)
    return Prospect("deciding", "the replicas have yet to agree", decided_from=since)
