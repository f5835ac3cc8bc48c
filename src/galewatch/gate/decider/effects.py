"""The one account of which actions share an effect on a target, so that no undo lifts another's.

A host is out of service or it is not, and a tenant is throttled or it is not, however many actions asked for
that. So the undo of any one of them lifts them all.

Invariants:
- The agent's undo waits until no other action, and no other symptom, still calls for the effect.
- It also waits for each other action's undo: for its premises, its approval, and any hold or veto on it.
- A force whose effect another's undo has lifted `is_bypassed`, until some action restores the effect.
"""

from msgspec.structs import replace

from galewatch.actuators import kubernetes
from galewatch.evidence.conditions.conditions import CLEAR, FIRING
from galewatch.evidence.premises import AGENT
from galewatch.evidence.symptom import premises_of
from galewatch.gate.decider.cases import Idle
from galewatch.gate.decider.context import Component
from galewatch.gate.decider.standings import Standings
from galewatch.gate.decider.target_state import ActiveEffect, TargetState
from galewatch.gate.exchange import PAGE_AFTER_S, Block
from galewatch.gate.need_status import Persistence
from galewatch.gate.records import Hold
from galewatch.gate.state.controls import is_unapproved
from galewatch.gate.state.coverage import Coverage
from galewatch.gate.state.page_keys import PageKey
from galewatch.gate.timers import NEVER
from galewatch.policy.items import Item
from galewatch.policy.verbs import switch_of
from galewatch.policy.world import Need, Needs

OTHER_CAUSE = "other_cause"

_PERSISTS = {
    Persistence.FIRES: "still fires",
    Persistence.OWES_A_RUN: "fired, and has had no healthy run since",
    Persistence.UNPROVEN: "is an alert whose recovery is not proven yet",
}


def sharing(
    kinds: Needs, in_force: dict[str, ActiveEffect], kind: str, item: Item
) -> dict[str, ActiveEffect]:
    """The other forces that have the same effect as this kind on this item.

    Each item has its own effect, as two unmounted disks do, unless the verb says otherwise.
    """
    if kind not in kinds.rivals:
        return {}
    alike = kinds.rivals[kind] + [kind] * bool(switch_of(kind, kinds.policy.actions[kind]))
    return {
        name: effect
        for name, effect in in_force.items()
        if effect.kind(name) in alike and name != kind + item
    }


def switched(
    kinds: Needs, in_force: dict[str, ActiveEffect], kind: str, item: Item
) -> dict[str, ActiveEffect]:
    """What is in force, once an action of this kind has put its effect on or, if it is an undo, off."""
    undoes = kinds.policy.actions[kind].undoes
    others = sharing(kinds, in_force, undoes or kind, item)
    return in_force | {name: replace(effect, is_bypassed=bool(undoes)) for name, effect in others.items()}


def lifted_by(kinds: Needs, in_force: dict[str, ActiveEffect], kind: str, item: Item) -> set[str]:
    """The names of the forces whose effect an action of this kind would end."""
    undoes = kind in kinds.policy.actions and kinds.policy.actions[kind].undoes
    return {undoes + item, *sharing(kinds, in_force, undoes, item)} if undoes else set()


def hold_on_other_undo(
    kinds: Needs, targets: Standings, coverage: Coverage, need: Need, item: Item
) -> Hold | None:
    """A hold or veto on the undo of another action, which this undo would lift too. As in `Coverage.hold_on`,
    an expired approval's comes last."""
    action = kinds.policy.actions[need.kind]
    if action.undoes is None or action.undoes not in kinds.rivals:
        return None
    is_shadow = targets.is_shadow(need, item)
    holds = (
        coverage.hold_on(action.target, need.target, undo, effect.item)
        for name, effect in sharing(kinds, targets[kinds.key_of(need)].in_force, action.undoes, item).items()
        if (is_shadow or not effect.shadow) and (undo := kinds.undos.get(effect.kind(name)))
    )
    return min(filter(None, holds), key=is_unapproved, default=None)


def undone_by(kinds: Needs, state: TargetState, kind: str, item: Item) -> ActiveEffect | None:
    """What an action of this kind would undo."""
    declared = kinds.policy.actions.get(kind)
    return state.in_force.get(declared.undoes + item) if declared and declared.undoes else None


def came_back(heard: float, effect: ActiveEffect, drain: ActiveEffect | None, settling_s: float) -> bool:
    """Whether an instance's sample of that date shows that its drained host has returned from an action."""
    was_drained_later = drain is not None and drain.finished >= effect.finished
    return heard - effect.finished > (0 if was_drained_later else settling_s)


class Effects(Component):
    def _other_actuator(self, need: Need, item: Item) -> Block | None:
        """Kubernetes cannot undo a webhook's work, nor a webhook its. Either would call that done."""
        effect = undone_by(self._summary, self._targets[self._summary.key_of(need)], need.kind, item)
        now = self._controls.actuator_for(*need)
        if not (effect and effect.actuator and now):
            return None
        if effect.actuator.startswith(kubernetes.PREFIX) == now.startswith(kubernetes.PREFIX):
            return None
        reason = (
            f"{effect.action} went to another sort of actuator. Set that one again, or undo it "
            "by hand and"
            f" run `galewatch act {need.kind} {need.target}`"
        )
        return Block("other_actuator", reason, page_key=PageKey("other_actuator", need.kind), page_after_s=0)

    def other_cause(self, need: Need, item: Item, is_shadow: bool) -> Block | None:
        """Why the agent's undo must wait. A real one waits for nothing that is only pretended."""
        own = self._actions[need.kind].undoes
        if own and (block := self._other_actuator(need, item)):
            return block
        if own not in self._summary.rivals:
            return None
        every = self._targets[self._summary.key_of(need)].in_force
        in_force = {name: effect for name, effect in every.items() if is_shadow or not effect.shadow}
        others, target = sharing(self._summary, in_force, own, item), need.target
        for name, effect in in_force.items():
            kind = effect.kind(name)
            if name in others and effect.by != AGENT:
                return Block(OTHER_CAUSE, f"{effect.by}'s {kind} is in force on {target}")
            if name in others and kind == own and self._lasts(Need(kind, target), effect):
                return Block(
                    OTHER_CAUSE, f"the symptom of another {kind} on {target} ({effect.action}) lasts"
                )
            if self._keeps_the_host_out(own, in_force.get(own + item), Need(kind, target), effect):
                reason = (
                    f"{kind} ({effect.action}) took {target} out of service, and its symptom has not gone"
                )
                return _paging(need, reason)
        if item and self._another_item_ails(Need(own, target), item):
            return _paging(need, f"the symptom of {own} on {target} lasts on another series")
        kinds = {effect.kind(name) for name, effect in others.items()}
        return self._other_symptom(need, kinds, is_shadow) or self._still_in_force(need, others)

    def _still_in_force(self, need: Need, others: dict[str, ActiveEffect]) -> Block | None:
        """Another action stands until its own undo is called for or, if it has none, its symptom has gone."""
        for name, effect in others.items():
            kind, target = effect.kind(name), need.target
            stands = f"{kind} is in force on {target}"
            if (undo := self._summary.undos.get(kind)) is None:
                if not self._cases.status(kind, target).of(effect.item).has_gone:
                    return _paging(need, f"{stands}, and its symptom has not wholly gone")
            elif not (status := self._cases.status(undo, target)).of(effect.item).symptoms:
                return _paging(need, f"{stands}, and the premises of its {undo} do not hold")
            elif status.look_alike:
                return Block(OTHER_CAUSE, f"{stands}, and its {undo} waits: {status.look_alike}")
            elif (self._controls.mode(*need), self._controls.mode(undo, target)) == ("live", "approve"):
                return Block(OTHER_CAUSE, f"{stands}, and its {undo} needs approval")
            elif self._controls.mode(undo, target) == "shadow" != self._controls.mode(*need):
                return _paging(need, f"{stands}, and its {undo} is in shadow mode")
        return None

    def _lasts(self, need: Need, effect: ActiveEffect) -> bool:
        return self._cases[need].status.of(effect.item).shows is not CLEAR

    def _another_item_ails(self, need: Need, item: Item) -> bool:
        """Whether one calls for the same effect, though a rule or a person may keep it from its action."""
        if not switch_of(need.kind, self._actions[need.kind]):
            return False
        status = self._cases[need].status
        named = set(status.named)
        return any(
            item_status.shows is FIRING
            or (other in named and item_status.shows is not CLEAR and item_status.left_at == NEVER)
            for other, item_status in status.items.items()
            if other != item
        )

    def _keeps_the_host_out(
        self, own: str, drain: ActiveEffect | None, other: Need, effect: ActiveEffect
    ) -> bool:
        """An action with no undo, such as a reboot, does so while it is in force: until its symptom has gone.
        One that failed stays in force however well the host is, and so shows nothing."""
        return {own, other.kind} <= self._summary.taking_out and not (
            other.kind in self._summary.lasting
            or effect.half_done
            or self._is_hidden_by(drain, other, effect)
        )

    def _is_hidden_by(self, drain: ActiveEffect | None, need: Need, effect: ActiveEffect) -> bool:
        """A drain moves or stops a host's instances, so none can show a recovery until the host is back.

        But instances also fall silent, and leave, if their host never came back from a reboot. So one of
        them must have reported after that action, and the drain must have come later. If they have all left,
        a report from after the action had settled is enough.
        """
        policy, status = self._summary.policy, self._cases[need].status.of(effect.item)
        is_emptied = status.last_heard == NEVER
        heard = status.leavers_heard if is_emptied else status.last_heard
        settling_s = policy.actions[need.kind].settling_s if is_emptied else NEVER
        return (
            status.is_silent
            and came_back(heard, effect, drain, settling_s)
            and status.shows is not FIRING
            and all(
                policy.signals[policy.conditions[member].signal].of == "instance"
                for premise in premises_of(policy.actions[need.kind], policy)
                for member in policy.members(premise.condition)
            )
        )

    def _other_symptom(self, need: Need, in_force: set[str], is_shadow: bool) -> Block | None:
        for kind, persistence in self._cases[need].status.other_causes:
            if is_shadow or kind in in_force or self._controls.mode(kind, need.target) != "shadow":
                reason = f"the symptom of {kind} on {need.target} {_PERSISTS[persistence]}"
                is_idle = self._cases[Need(kind, need.target)].state == Idle()
                is_unneeded = persistence is Persistence.FIRES and is_idle
                if kind not in in_force and (is_unneeded or persistence is Persistence.OWES_A_RUN):
                    return _paging(need, reason)
                return Block(OTHER_CAUSE, reason)  # That kind's own action or pages account for the target.
        return None


def _paging(need: Need, reason: str) -> Block:
    return Block(OTHER_CAUSE, reason, page_key=PageKey(OTHER_CAUSE, need.kind), page_after_s=PAGE_AFTER_S)
