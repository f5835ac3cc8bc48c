"""Admissibility: whether a need's premises hold, on evidence that no earlier action has answered."""

import msgspec
from msgspec.structs import replace

from galewatch.evidence.premises import Plan, Symptoms
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.target_state import UNTOUCHED, TargetState
from galewatch.gate.decider.turns import ItemTurns
from galewatch.gate.need_status import NeedStatus
from galewatch.policy.items import WHOLE, Item
from galewatch.policy.world import Need, target_key


class Grounds(msgspec.Struct, frozen=True, gc=False):
    """Why an action is admissible."""

    need: Need
    key: str
    """The `target_key` of its target."""
    plan: Plan
    symptoms: Symptoms
    settled_at: int
    is_shadow: bool

    @property
    def told_plan(self) -> Plan:
        """The plan as the replicas are told it. One may date the episode earlier than the gate does, as it
        finds a silence sooner. It must know that its vote is too old to count."""
        return replace(self.plan, votes_from=max(self.plan.votes_from, self.symptoms.began))

    def changed_at(self, status: NeedStatus) -> int:
        """Returns the position of the last change to the premises, look-alikes or deploy."""
        return max(*self.symptoms.since, status.changed_at, self.plan.deploy)


class Admissibility(Component):
    def __init__(self, context: Context, turns: ItemTurns) -> None:
        super().__init__(context)
        self._turns = turns

    def grounds(self, need: Need, status: NeedStatus) -> Grounds | None:
        """Returns None if the action is not admissible. It may pass the need's turn to another item."""
        (kind, target), item = need, WHOLE
        action = self._actions.get(kind)
        if action is None or target not in self._summary.targets[action.target]:
            return None
        if kind in self._summary.sources:
            if not (item := self._turns.choose(need, status)):
                return None
            status = status.of(item)
        if (symptoms := status.symptoms) is None:
            return None
        state = self._targets.states.get(key := target_key(action.target, target), UNTOUCHED)
        if action.undoes and action.undoes + item not in state.in_force:
            return None
        if state is not UNTOUCHED and self._has_been_taken(kind, item, state, symptoms):
            return None
        # The unfinished rollback of one deploy does not answer the next, which is blocked by it.
        reverting = act.reverts if (act := state.unfinished) else None
        standing = self._targets.standing_of(kind, key, is_shadow := self._targets.is_shadow(need, item))
        standing = standing if reverting is None else replace(standing, unfinished=None)
        planned = self._plans.plan(need, standing, status.notices)
        if planned and status.votes_from:
            planned = replace(planned, votes_from=status.votes_from)
        if planned is None or not planned.is_shown_by(symptoms):
            return None
        if act and act.kind == kind and planned.deploy == reverting:
            return None
        return Grounds(need, key, planned, symptoms, standing.settled_at, is_shadow)

    def _has_been_taken(self, kind: str, item: Item, state: TargetState, symptoms: Symptoms) -> bool:
        """Whether the action is under way, awaits its undo, or ended after these symptoms' samples.

        Most symptoms outlast their action for a while. A plan would rule it out too, at far more cost.
        """
        if act := state.unfinished:
            return act.kind == kind and act.reverts is None
        if kind in self._summary.undos and (active_effect := state.in_force.get(kind + item)):
            return not (active_effect.shadow or active_effect.half_undone or state.is_retried(kind, item))
        if not state.past or (last := state.past[-1]).shadow or last.finished is None:
            return False
        return last.kind == kind and last.item == item and symptoms.dated < last.finished.time
