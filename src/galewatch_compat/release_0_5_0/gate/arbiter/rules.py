"""Compatibility: whether an action may commit beside everything already decided, in any group."""

import math

import msgspec

from galewatch_compat.release_0_5_0.gate.arbiter.holdings import Holdings, budget_queue, service_queue
from galewatch_compat.release_0_5_0.gate.arbiter.targets import Past, Targets
from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.gate.controls import Controls
from galewatch_compat.release_0_5_0.policy.schema import Budget, Exclusive, HoldDown, Keep, Params, Rate, bears_on
from galewatch_compat.release_0_5_0.policy.world import Need, World

STOP_QUEUE = "stop"
PAGE_AFTER_S = 60.0


class Block(msgspec.Struct, frozen=True, gc=False):
    """Why an action must wait. Any change to its own target wakes it, and so may a queue or a timer."""

    rule: str
    reason: str
    queue: str = ""
    wait_s: float = math.inf
    page_key: str = ""
    """Needs that are blocked for one cause share it."""
    page_after_s: float = math.inf
    is_brief: bool = False
    """It will soon pass, so the replicas should have their votes ready."""


class Rules:
    def __init__(
        self, world: World, targets: Targets, holdings: Holdings, controls: Controls, clock: Clock
    ) -> None:
        self._world, self._targets, self._holdings = world, targets, holdings
        self._controls, self._clock = controls, clock
        rules = world.policy.rules.items()
        self._of_target = [(name, rule) for name, rule in rules if isinstance(rule, HoldDown | Rate)]
        self._of_others = {
            kind: [
                (name, rule)
                for name, rule in rules
                if isinstance(rule, Exclusive | Budget | Keep) and bears_on(rule, kind)
            ]
            for kind in world.policy.actions
        }

    def is_shadow(self, need: Need) -> bool:
        """Whether it would only be pretended. So is the undo of an action that was."""
        undone = self._targets[self._world.key_of(need)].in_force.get(self._undoes(need) or "")
        return (undone is not None and undone.shadow) or self._controls.mode(need.kind) == "shadow"

    def _undoes(self, need: Need) -> str | None:
        return self._world.policy.actions[need.kind].undoes

    def at_commit(
        self, need: Need, params: Params, *, by_person: bool = False, override_hold_down: bool = False
    ) -> Block | None:
        if block := self.objection(need, by_person):
            return block
        state, is_shadow = self._targets[self._world.key_of(need)], self.is_shadow(need)
        if act := state.unfinished:
            reason = f"{act.kind} ({act.id}) is still {act.state}"
            return Block("unfinished", reason, "", math.inf, f"blocked by {act.id}", PAGE_AFTER_S, True)
        taken = [past for past in state.past if is_shadow or not past.shadow]
        for name, rule in self._of_target if taken else ():
            if isinstance(rule, Rate):
                block = self._rate(name, rule, need, params, taken)
            elif not override_hold_down:
                block = self._hold_down(name, rule, taken[-1])
            if block:
                return block
        return self.on_others(need, is_shadow)

    def objection(self, need: Need, by_person: bool) -> Block | None:
        """A person's own action overrules a hold on its kind alone."""
        controls, of = self._controls, self._world.policy.actions[need.kind].target
        if controls.stop:
            return Block("stop", f"{controls.stop.author} stopped all actions", STOP_QUEUE)
        if hold := controls.hold_on(of, need.target):
            return Block("hold", f"{hold.author} put a hold on {need.target}")
        if not by_person and (hold := controls.hold_on(of, need.target, need.kind)):
            return Block(
                "operator", f"{need.kind} is held back on {need.target} by {hold.author}: {hold.reason}"
            )
        return None

    def on_others(self, need: Need, is_shadow: bool) -> Block | None:
        """The rules about other targets. They leave this one out, so they read the same after its commit."""
        for name, rule in self._of_others[need.kind]:
            if isinstance(rule, Exclusive):
                block = self._exclusive(name, rule, need)
            elif isinstance(rule, Budget):
                block = self._budget(name, rule, need, is_shadow)
            else:
                block = self._keep(name, rule, need, is_shadow)
            if block:
                return block
        return None

    def room(self, rule: str, need: Need) -> float:
        """How many of the needs that wait behind this rule, beginning with this one, it could let through."""
        declared = self._world.policy.rules.get(rule)  # An edit may have given its name to another.
        if not (isinstance(declared, Budget) and declared.action == need.kind and self._world.knows(need)):
            return math.inf
        used, limit = self._holdings.budget(rule, need.target, self.is_shadow(need))
        return limit - used

    def _hold_down(self, name: str, rule: HoldDown, last: Past) -> Block | None:
        if last.finished is None or (left_s := self._clock.left_s(last.finished, rule.seconds)) <= 0:
            return None
        reason = f"{last.kind} finished less than {rule.seconds:g} s ago"
        return Block(name, reason, wait_s=left_s, is_brief=True)

    def _rate(self, name: str, rule: Rate, need: Need, params: Params, taken: list[Past]) -> Block | None:
        action, alike = self._world.policy.actions[need.kind], [p for p in taken if p.kind == need.kind]
        if rule.same_params:
            alike = [past for past in alike if params and action.is_alike(past.params, params)]
        if (
            len(alike) < rule.times
            or (left_s := self._clock.left_s(alike[-rule.times].committed, rule.per_s)) < 0
        ):
            return None
        reason = f"{need.target} has had {need.kind} {rule.times} times in {rule.per_s:g} s"
        return Block(name, reason, "", left_s, f"{name} {need.kind} {need.target}", 0)

    def _exclusive(self, name: str, rule: Exclusive, need: Need) -> Block | None:
        rival, of = rule.actions[rule.actions[0] == need.kind], self._world.policy.actions[need.kind].target
        service = self._holdings.service_with_unfinished(rival, of, need.target)
        if service is None:
            return None
        reason = f"a {rival} that touches {service} is unfinished"
        return Block(
            name, reason, service_queue(service), math.inf, f"{name} {need.kind}", PAGE_AFTER_S, True
        )

    def _budget(self, name: str, rule: Budget, need: Need, is_shadow: bool) -> Block | None:
        used, limit = self._holdings.budget(name, need.target, is_shadow)
        if used < limit:
            return None
        scope = self._holdings.scope(rule, need.target)
        taken = (
            f"had {used} of {need.kind} in {rule.within_s:g} s"
            if rule.within_s
            else f"{used} under {need.kind}"
        )
        reason = f"{scope} has {taken}, and allows {limit}"
        page_after_s = 0 if rule.page else PAGE_AFTER_S
        page_key = f"{name} {'racks' if rule.per == 'rack' else scope}"  # One alarm can fill every rack's.
        return Block(name, reason, budget_queue(name, scope), math.inf, page_key, page_after_s)

    def _keep(self, name: str, rule: Keep, need: Need, is_shadow: bool) -> Block | None:
        service = self._holdings.service_short_of_hosts(need.target, rule.hosts, is_shadow)
        if service is None:
            return None
        reason = f"{service} would be left with too few hosts in service"
        return Block(name, reason, service_queue(service), math.inf, f"{name} {need.kind}", PAGE_AFTER_S)
