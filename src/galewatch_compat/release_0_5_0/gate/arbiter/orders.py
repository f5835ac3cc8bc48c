"""What each of an operator's orders does. It takes effect whole, or raises and changes nothing."""

from msgspec.structs import replace

from galewatch_compat.release_0_5_0.errors import InvalidInput, Refusal
from galewatch_compat.release_0_5_0.evidence.premises import AGENT
from galewatch_compat.release_0_5_0.gate import records
from galewatch_compat.release_0_5_0.gate.actions import Act
from galewatch_compat.release_0_5_0.gate.arbiter.cases import Cases
from galewatch_compat.release_0_5_0.gate.arbiter.lifecycle import Lifecycle
from galewatch_compat.release_0_5_0.gate.arbiter.rules import STOP_QUEUE
from galewatch_compat.release_0_5_0.gate.arbiter.targets import Targets
from galewatch_compat.release_0_5_0.gate.controls import check_tenants
from galewatch_compat.release_0_5_0.gate.memory import Memory
from galewatch_compat.release_0_5_0.gate.pages import Cause, Pages
from galewatch_compat.release_0_5_0.policy.world import World, target_key

STOP_SOURCE = "stop"


class Orders:
    def __init__(
        self, world: World, memory: Memory, targets: Targets, cases: Cases, lifecycle: Lifecycle, pages: Pages
    ) -> None:
        self._world, self._memory, self._clock, self._controls = world, memory, memory.clock, memory.controls
        self._targets, self._cases, self._lifecycle, self._pages = targets, cases, lifecycle, pages

    def obey(self, order: records.Control) -> None:
        controls = self._controls
        match order:
            case records.Stop():
                self._stop(order)
            case records.Hold():
                self._hold(order)
            case records.SetMode():
                self._check_kind(order.kind)
                controls.set_mode(order, self._clock.position)
                self._follow_modes({order.kind})
            case records.Setting():
                self._check_setting(order)
                controls.settings[order.name] = order
                if order.name == "actuator":
                    self._follow_modes(set(self._world.policy.actions))
                elif order.name == "reasoner":
                    self._memory.roster.end_sessions()  # A worker learns of it when it joins.
                elif order.name == "inventory":
                    controls.follower = None
            case records.Follow():
                controls.follow(order)
            case records.Approve():
                self._approve(order)
            case records.Resolve():
                self._resolve(order)
            case records.NewGeneration():
                self._begin_generation(order)
            case records.Grant():
                controls.grant(order)
            case records.Revoke():
                controls.revoke(order)

    def _check_setting(self, order: records.Setting) -> None:
        """Here, and not in a gateway, so that two orders that race cannot both pass."""
        setting = self._controls.setting
        if order.name == "actuator":
            check_tenants(order.value, setting("inventory"), bool(self._world.topology.tenants_by_label))
        elif order.name == "inventory":
            check_tenants(setting("actuator"), order.value)

    def _stop(self, order: records.Stop) -> None:
        self._controls.set_stop(order, self._clock.position)
        if order.stopped:
            self._cases.due |= self._cases.open
            self._targets.changed.update(act.key for act in self._targets.live.values())
        else:
            self._cases.wake([STOP_QUEUE])
            self._pages.give(STOP_SOURCE, [])

    def stop_unasked(self, key: str, reason: str) -> None:
        """For when the agent cannot be sure of itself. The page stands until a person resumes."""
        self._stop(records.Stop(True, author=AGENT, reason=reason))
        self._pages.give(STOP_SOURCE, [Cause(key, f"All actions are stopped until you resume: {reason}", {})])

    def _hold(self, order: records.Hold) -> None:
        if order.held and order.target not in self._world.targets[order.of]:
            raise InvalidInput(f"the inventory has no {order.of} {order.target!r}")
        if order.held and order.kind is not None:
            self._check_kind(order.kind)
            if (of := self._world.policy.actions[order.kind].target) != order.of:
                raise InvalidInput(f"{order.kind} is taken on a {of}, and {order.target} is a {order.of}")
        self._controls.hold(order, self._clock.position)
        self._targets.changed.add(target_key(order.of, order.target))

    def _check_kind(self, kind: str) -> None:
        if kind not in self._world.policy.actions:
            raise InvalidInput(f"{kind!r} is not one of {', '.join(self._world.policy.actions)}")

    def _follow_modes(self, kinds: set[str]) -> None:
        """When a kind leaves shadow mode, what it only pretended to do must not keep it from doing it."""
        targets, real = self._targets, {kind for kind in kinds if self._controls.mode(kind) != "shadow"}
        targets.changed.update(act.key for act in targets.live.values() if act.kind in kinds)
        self._cases.due.update(
            need for need, case in self._cases.by_need.items() if case.rests and need.kind in kinds
        )
        for key, state in targets.states.items() if real else ():
            in_force = {
                kind: replace(force, undo_pretended=False) if self._world.undos.get(kind) in real else force
                for kind, force in state.in_force.items()
                if not (force.shadow and kind in real)
            }
            past = tuple(past for past in state.past if not (past.shadow and past.kind in real))
            rollbacks = tuple(pair for pair in state.rollbacks if pair[1] not in real)
            if (left := replace(state, in_force=in_force, past=past, rollbacks=rollbacks)) != state:
                targets.put(key, replace(left, settled_at=self._clock.position))

    def _approve(self, order: records.Approve) -> None:
        act = self._targets.live.get(order.action)
        if act is None or (order.approved and act.state != "pending"):
            raise Refusal("conflict", f"action {order.action!r} is not {'pending' if act else 'under way'}")
        if not order.approved:
            self._lifecycle.decline(act, order.author, f"{order.author} cancelled it{_because(order)}")
        else:
            note, time = f"approved by {order.author}{_because(order)}", self._clock.time
            self._targets.put_act(replace(act, approved=True, approve_by=None, note=note, waiting_since=time))
        self._targets.changed.add(act.key)

    def _resolve(self, order: records.Resolve) -> None:
        """A person has looked at the target: the action took its whole effect, or has left none."""
        act = self._targets.live.get(order.action)
        if act and _may_never_end(act):
            note = f"resolved by {order.author}{_because(order)}"
            return self._lifecycle.end(act, order.state, "all" if order.state == "done" else "none", note)
        for key, state in () if act else self._targets.states.items():
            for kind, force in state.in_force.items():
                lasts = kind in self._world.undos
                if force.action == order.action and (force.half_done or not lasts):
                    in_force = {other: kept for other, kept in state.in_force.items() if other != kind}
                    if lasts and order.state == "done":
                        in_force[kind] = replace(force, half_done=False)
                    return self._targets.put(
                        key, replace(state, in_force=in_force, settled_at=self._clock.position)
                    )
        raise Refusal(
            "conflict", f"action {order.action!r} is not unknown, aborted, or holding a budget after its end"
        )

    def _begin_generation(self, order: records.NewGeneration) -> None:
        controls = self._controls
        if order.generation <= controls.generation:
            return
        controls.generation, controls.generation_after = order.generation, self._memory.totals.decisions
        if order.revoke_tokens:
            controls.tokens.clear()
            controls.first_token_revoked = True
        if order.machines:
            self._memory.roster.replace_all(order.machines, self._clock)
            self._memory.roster.place(self._world.groups, self._clock)
        for act in sorted(self._targets.live.values(), key=lambda act: act.number):
            self._lifecycle.doubt(act, order.cause)
        self.stop_unasked(f"generation {order.generation}", order.cause)


def _may_never_end(act: Act) -> bool:
    return act.state == "unknown" or (act.state == "claimed" and bool(act.abort))


def _because(order: records.Order) -> str:
    return f": {order.reason}" if order.reason else ""
