"""A decider's targets: their states, their unfinished actions, and which of them have changed."""

import msgspec

from galewatch.gate.decider.standings import Standings
from galewatch.gate.decider.target_state import (
    UNTOUCHED,
    Departure,
    OutcomeCheck,
    PastAction,
    Spent,
    TargetState,
)
from galewatch.gate.state.actions import ActionRecord, Judgement
from galewatch.gate.state.clock import Moment
from galewatch.gate.state.controls import Controls
from galewatch.gate.timers import Timers
from galewatch.packed_dict import PackedDict, items_in_use
from galewatch.policy.items import Item, overlap
from galewatch.policy.world import Need, Needs, split_key


def with_dormant_packed(states: dict[str, TargetState]) -> dict[str, TargetState]:
    (packed := PackedDict(TargetState, lambda state: not state.is_dormant)).update(states)
    return packed


class Targets(Standings):
    def __init__(self, states: dict[str, TargetState], kinds: Needs, controls: Controls) -> None:
        super().__init__(states, kinds, controls)
        self.live = {act.id: act for state in states.values() if (act := state.unfinished)}
        """The unfinished actions, by id."""
        self.timers = Timers(states)
        self.changed: set[str] = set()
        """Targets whose needs must be looked at again, and whose replicas must be told."""
        self.acts: list[ActionRecord] = []
        """Each new state of an action, until the gate takes them."""
        self.judged: dict[int, Judgement] = {}
        """Likewise each new outcome, by the number of its action's decision."""

    def site_of(self, target: str) -> str:
        return self._controls.site_of(target)

    def judge(self, outcome_check: OutcomeCheck, outcome: Judgement) -> OutcomeCheck:
        if not (outcome_check.shadow or outcome_check.by_person):
            self.judged[outcome_check.number] = outcome
        return msgspec.structs.replace(outcome_check, outcome=outcome)

    def put(self, key: str, state: TargetState) -> None:
        self.states[key] = state
        self.changed.add(key)

    def halt_after(self, need: Need, item: Item, why: str) -> None:
        if (key := self._kinds.key_of(need)) in self.states:
            self.put(key, self.states[key].halted(need.kind, item, why))

    def put_act(self, act: ActionRecord) -> None:
        """For a change within an unfinished action, which leaves its target's standing as it was."""
        key = act.key
        self.states[key] = msgspec.structs.replace(self.states.get(key, UNTOUCHED), unfinished=act)
        self.live[act.id] = act
        self.acts.append(act)

    def begin(self, key: str, act: ActionRecord, past: tuple[PastAction, ...]) -> None:
        state = self[key]
        deserted = tuple(name for name in state.deserted if name != act.kind + act.item)
        thinned = {name: at for name, at in state.thinned.items() if name != act.kind + act.item}
        state = msgspec.structs.replace(state, deserted=deserted, thinned=thinned)
        self.put(key, msgspec.structs.replace(state, unfinished=act, past=past))
        self.live[act.id] = act
        self.acts.append(act)

    def desert(self, need: Need, instance: Item) -> None:
        """Notes on the need's actions that a failing instance has left, in case a person vetoes one later."""
        state = self[key := self._kinds.key_of(need)]
        deserted = {
            kind + item
            for kind, item in _open_actions(state)
            if kind + item in state.deserted or (kind == need.kind and overlap(item, instance))
        }
        if not deserted.issubset(state.deserted):
            self.states[key] = msgspec.structs.replace(state, deserted=tuple(sorted(deserted)))

    def thin(self, need: Need, instances: list[Item], position: int) -> None:
        """The same for instances that seemed healthy, in case their samples are retracted."""
        state = self[key := self._kinds.key_of(need)]
        thinned = {}
        for kind, item in _open_actions(state):
            if kind == need.kind and any(overlap(item, instance) for instance in instances):
                thinned[kind + item] = position
            elif kind + item in state.thinned:
                thinned[kind + item] = state.thinned[kind + item]
        if thinned != state.thinned:
            self.states[key] = msgspec.structs.replace(state, thinned=thinned)

    def desert_if_thinned(self, need: Need, since: int) -> None:
        """Counts each instance that has left since that position as having failed."""
        state = self[self._kinds.key_of(need)]
        for kind, item in _open_actions(state):
            if kind == need.kind and since <= state.thinned.get(kind + item, -1):
                self.desert(need, item)

    def leave(self, key: str, now: Moment, spent: tuple[Spent, ...]) -> None:
        """Its subject has left the inventory. One that returns under its name will be a new one."""
        state, kinds, is_host = self[key], self._kinds, split_key(key)[0] == "host"
        held = {
            kind: (effect.action, effect.half_done)
            for kind, effect in state.active_effects()
            if not effect.shadow
        }
        earlier = {*held, *(departure.kind for departure in state.departures)}
        if (act := state.unfinished) and act.state != "pending" and act.kind not in kinds.undos.values():
            held[act.kind] = act.id, False
        departures = {departure.kind: departure for departure in state.departures}
        for kind, (action, half_done) in held.items():
            declared = kinds.policy.actions.get(kind)
            is_out = is_host and not (declared and declared.stays_in_service)
            if (needs_undoing := half_done or kind in kinds.undos) or is_out:
                departures[kind] = Departure(
                    kind, action, now, needs_undoing, is_out, is_tentative=kind not in earlier
                )
        for outcome_check in state.outcome_checks:
            if outcome_check.outcome is None:
                self.judge(outcome_check, "unknown")
        past = state.past[-1:] if act else ()
        left = TargetState(
            act,
            past,
            rollbacks=tuple((rollback._replace(has_left=True), kind) for rollback, kind in state.rollbacks),
            has_left=bool(act),
            departures=tuple(departures.values()),
            spent=spent,
        )
        self.put(key, left)

    def forget_departure(self, action: str) -> bool:
        """A person has seen to it. False if no target left under that action."""
        for key, state in items_in_use(self.states):
            if any(departure.action == action for departure in state.departures):
                others = tuple(departure for departure in state.departures if departure.action != action)
                self.put(key, msgspec.structs.replace(state, departures=others))
                return True
        return False

    def wake(self, key: str, wake_at: float) -> None:
        state = self.states.get(key, UNTOUCHED)
        if not state.past and state.is_blank:
            if self.states.pop(key, None):
                self.changed.add(key)
        elif wake_at != state.wake_at:
            self.states[key] = msgspec.structs.replace(state, wake_at=wake_at)
            self.timers.changed(key, state.wake_at)


def _open_actions(state: TargetState) -> list[tuple[str, Item]]:
    """The kinds and items that are in force or under way, and so may yet be vetoed."""
    actions = [(kind, effect.item) for kind, effect in state.active_effects()]
    return actions + ([(act.kind, act.item)] if (act := state.unfinished) else [])
