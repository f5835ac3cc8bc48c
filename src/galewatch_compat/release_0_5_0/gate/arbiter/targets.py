"""What actions have left on each target, for as long as any rule or premise can ask about it.

Invariant: a target has at most one unfinished action, and `unknown` is unfinished.
"""

import msgspec

from galewatch_compat.release_0_5_0.evidence.premises import AGENT, Standing
from galewatch_compat.release_0_5_0.evidence.releases import Rollback
from galewatch_compat.release_0_5_0.gate.actions import Act
from galewatch_compat.release_0_5_0.gate.clock import Moment
from galewatch_compat.release_0_5_0.gate.timers import NEVER, Timers
from galewatch_compat.release_0_5_0.policy.schema import Params
from galewatch_compat.release_0_5_0.policy.world import World


class Past(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the rules ask about an action that was not cancelled."""

    kind: str
    params: Params
    shadow: bool
    committed: Moment
    finished: Moment | None = None


class Force(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """A finished action that still counts: until its undo or, if it has none, until its symptom has gone."""

    by: str
    action: str
    finished: float
    shadow: bool = False
    half_done: bool = False
    """It started and failed, so nobody knows how much of it took effect."""
    undo_pretended: bool = False
    """Its undo has been decided in shadow mode, which undoes nothing real, and is not decided again."""


class TargetState(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    unfinished: Act | None = None
    past: tuple[Past, ...] = ()
    """Oldest first. The last is the unfinished action's, if there is one."""
    in_force: dict[str, Force] = {}
    rollbacks: tuple[tuple[Rollback, str | None], ...] = ()
    """Each with its kind, if it was only a shadow."""
    settled_at: int = 0
    wake_at: float = NEVER
    has_left: bool = False
    """The unfinished action was for a subject that has left the inventory, and binds no other of its name."""

    def after_leaving(self) -> "TargetState":
        if self.unfinished is None:
            return UNTOUCHED
        return TargetState(self.unfinished, self.past[-1:], has_left=True)

    @property
    def is_blank(self) -> bool:
        return not (self.unfinished or self.past or self.in_force or self.rollbacks)


UNTOUCHED = TargetState()
_NO_STANDING = Standing()


class Targets:
    def __init__(self, states: dict[str, TargetState], world: World) -> None:
        self.states, self._world = states, world
        """By `target_key`."""
        self.live = {act.id: act for state in states.values() if (act := state.unfinished)}
        """The unfinished actions, by id."""
        self.timers = Timers(states)
        self.changed: set[str] = set()
        """Targets whose needs must be looked at again, and whose replicas must be told."""
        self.acts: list[Act] = []
        """Each new state of an action, until the gate takes them."""

    def __getitem__(self, key: str) -> TargetState:
        return self.states.get(key, UNTOUCHED)

    def put(self, key: str, state: TargetState) -> None:
        self.states[key] = state
        self.changed.add(key)

    def put_act(self, act: Act) -> None:
        """For a change within an unfinished action, which leaves its target's standing as it was."""
        self.states[act.key] = msgspec.structs.replace(self[act.key], unfinished=act)
        self.live[act.id] = act
        self.acts.append(act)

    def wake(self, key: str, wake_at: float) -> None:
        state = self[key]
        if state.is_blank:
            if self.states.pop(key, None):
                self.changed.add(key)
        elif wake_at != state.wake_at:
            self.states[key] = msgspec.structs.replace(state, wake_at=wake_at)
            self.timers.changed(key, state.wake_at)

    def standing(self, key: str) -> Standing:
        state, undos = self.states.get(key), self._world.undos
        if state is None:
            return _NO_STANDING
        finished = {kind: force.finished for kind, force in state.in_force.items()}
        finished |= {past.kind: past.finished.time for past in state.past if past.finished}
        return Standing(
            {k: f.by == AGENT and not f.undo_pretended for k, f in state.in_force.items() if k in undos},
            state.unfinished.kind if state.unfinished else None,
            state.settled_at,
            max(finished.values()) + self._world.hold_down_s if finished else 0,
            finished,
            tuple(rollback for rollback, _ in state.rollbacks),
        )
