"""Where each kind of action stands on one target, for a person who asks why."""

import math
from collections.abc import Sequence

from galewatch.evidence.portrait import NeedView, Portrait
from galewatch.evidence.premises import plan
from galewatch.gate.api import Explanation, Prospect
from galewatch.gate.state.coverage import Coverage
from galewatch.gate.view.view import View
from galewatch.policy.items import HOST, WHOLE, labels_in
from galewatch.policy.world import Need, target_key


def hosts_in_turn(view: View, service: str) -> set[str]:
    """Those of the instances that are next to be acted on. A hold on such a host keeps the action back."""
    turns = map(labels_in, view.standings[target_key("service", service)].turns.values())
    return {item[HOST] for item in turns if HOST in item}


def explain(view: View, target: str, portrait: Portrait, hosts: Sequence[Portrait] = ()) -> Explanation:
    """`hosts` are those in turn. A portrait's shard may have a newer policy, with other kinds."""
    labels = {(one.of, one.labels["id"]): one.labels for one in (portrait, *hosts)}
    coverage = Coverage(view.memory.controls, lambda of, name: labels.get((of, name)))
    needs = [need for need in view.kinds.needs_on_all([(portrait.of, target)]) if need.kind in portrait.needs]
    return Explanation(
        portrait,
        {
            need.kind: _taken(view, need) or _awaited(view, need, portrait.needs[need.kind], coverage)
            for need in needs
        },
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


def _awaited(view: View, need: Need, evidence: NeedView, coverage: Coverage) -> Prospect:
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
    if stop := controls.stop:
        return Prospect("held", f"{stop.as_reason}: {stop.reason or 'no reason given'}")
    item = standing.turns[kind].item if kind in standing.turns else WHOLE
    of, target = action.target, need.target
    if hold := coverage.hold_on_item(of, target, item) or coverage.hold_on(of, target, kind):
        what = "it" if (hold.of, hold.target) == (of, target) else hold.subject
        return Prospect("held", f"{hold.author} holds {what} back: {hold.reason or 'no reason given'}")
    question = view.questions.get(need)
    if question and question.open and not question.parked:
        return Prospect("deciding", "the replicas are being asked")
    since = 1 if question and question.parked else max(1, standing.settled_at, *symptoms.since)
    return Prospect("deciding", "the replicas have yet to agree", decided_from=since)
