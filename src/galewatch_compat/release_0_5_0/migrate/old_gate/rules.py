"""Whether an action may commit beside everything already decided."""

from collections.abc import Iterator

import msgspec

from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.migrate.old_gate.actions import Act, Actions, Past
from galewatch_compat.release_0_5_0.migrate.old_gate.controls import Controls
from galewatch_compat.release_0_5_0.migrate.old_gate.world import World
from galewatch_compat.release_0_5_0.policy.schema import Budget, Exclusive, HoldDown, Keep, Params, Rate, bears_on, share_of
from galewatch_compat.release_0_5_0.policy.world import Need, target_key

FLEET = "the fleet"


class Block(msgspec.Struct, frozen=True):
    rule: str
    reason: str
    waits_on: str | None = None
    """What must change first: one of `wakes`."""
    wait_s: float | None = None
    page: str | None = None
    """If a person should hear of it, the key of that page."""


def wakes(act: Act, world: World) -> Iterator[str]:
    """What may have changed for blocked needs, now that this action has ended."""
    yield act.key
    # An action that stays in force gives nothing back.
    kept = act.lasts and act.state in ("done", "shadow")
    for kind in filter(None, (None if kept else act.kind, act.undoes)):
        yield f"{kind} {FLEET}"
        if act.of == "host":
            yield f"{kind} rack {world.rack_of.get(act.target)}"
            for service in world.related("host", act.target, "service"):
                yield f"{kind} service {service}"


class Rules:
    def __init__(self, world: World, actions: Actions, controls: Controls, clock: Clock) -> None:
        self._world, self._actions, self._controls, self._clock = world, actions, controls, clock
        self._holdings, rules = actions.holdings, world.policy.rules.items()
        self._of_target = [(name, rule) for name, rule in rules if isinstance(rule, HoldDown | Rate)]
        self._of_others = {
            kind: [
                (name, rule)
                for name, rule in rules
                if isinstance(rule, Exclusive | Budget | Keep) and bears_on(rule, kind)
            ]
            for kind in world.policy.actions
        }

    def at_commit(self, need: Need, params: Params, *, override_hold_down: bool = False) -> Block | None:
        return self.on_target(need, params, override_hold_down) or self._on_others(need)

    def at_claim(self, need: Need) -> Block | None:
        """What can have changed since the commit: the operators' word, the policy and the inventory."""
        return self._objection(need) or self._on_others(need)

    def on_target(self, need: Need, params: Params, override_hold_down: bool = False) -> Block | None:
        """The rules that look at this target alone."""
        dossier, block = self._actions.dossiers.get(self._world.key_of(need)), self._objection(need)
        if block or dossier is None:
            return block
        if act := dossier.unfinished:
            return Block("unfinished", f"{act.kind} ({act.id}) is still {act.state}", waits_on=act.key)
        for name, rule in self._of_target:
            if isinstance(rule, HoldDown) and not override_hold_down:
                block = self._hold_down(name, rule, dossier.recent)
            elif isinstance(rule, Rate):
                block = self._rate(name, rule, need, params, [*dossier.past, *dossier.recent])
            if block:
                return block
        return None

    def _on_others(self, need: Need) -> Block | None:
        """The rules about other targets. They leave this one out, so they read the same after its commit."""
        for name, rule in self._of_others[need.kind]:
            if isinstance(rule, Exclusive):
                block = self._exclusive(name, rule, need)
            elif isinstance(rule, Budget):
                block = self._budget(name, rule, need)
            else:
                block = self._keep(name, rule, need)
            if block:
                return block
        return None

    def _objection(self, need: Need) -> Block | None:
        objection = self._controls.objection(self._world.policy.actions[need.kind].target, need.target)
        return objection and Block(*objection)

    def _hold_down(self, name: str, rule: HoldDown, recent: list[Act]) -> Block | None:
        if recent:
            last, clock = recent[-1], self._clock
            left_s = rule.seconds - min(
                clock.steady - last.finished_steady, clock.time - (last.finished or 0)
            )
            if left_s > 0:
                return Block(name, f"{last.kind} finished less than {rule.seconds:g} s ago", wait_s=left_s)
        return None

    def _rate(
        self, name: str, rule: Rate, need: Need, params: Params, taken: list[Past | Act]
    ) -> Block | None:
        if rule.same_params and not params:
            return None
        alike = [
            a for a in taken if a.kind == need.kind and ((a.params or {}) == params or not rule.same_params)
        ]
        if len(alike) < rule.times:
            return None
        left_s = alike[-rule.times].steady + rule.per_s - self._clock.steady
        reason = f"{need.target} has had {need.kind} {rule.times} times in {rule.per_s:g} s"
        return (
            Block(name, reason, wait_s=left_s, page=f"{name} {need.kind} {need.target}")
            if left_s >= 0
            else None
        )

    def _exclusive(self, name: str, rule: Exclusive, need: Need) -> Block | None:
        declared = self._world.policy.actions
        rival = rule.actions[rule.actions[0] == need.kind]
        of, rival_of = declared[need.kind].target, declared[rival].target
        for other in self._holdings.near(rival, of, need.target):
            if (of, other) != (rival_of, need.target):
                act = self._actions.dossier(target_key(rival_of, other)).unfinished
                if act and act.kind == rival:
                    reason = f"{rival} of {other} ({act.id}) is still {act.state}"
                    return Block(name, reason, waits_on=target_key(rival_of, other))
        return None

    def _budget(self, name: str, rule: Budget, need: Need) -> Block | None:
        scope, used, limit = self.budget_use(rule, need.target)
        if used - (need.target in self._holdings.targets[need.kind]) < limit:
            return None
        reason = f"{scope} has {used} under {need.kind}, and allows {limit}"
        return Block(name, reason, f"{need.kind} {scope}", page=f"{name} {scope}" if rule.page else None)

    def budget_use(self, rule: Budget, target: str) -> tuple[str, int, int]:
        """The scope that a target falls in, how much of its budget is taken, and its limit."""
        world, kind = self._world, rule.action
        if rule.per == "rack":
            rack = world.rack_of[target]
            scope, size, used = f"rack {rack}", len(world.racks[rack]), self._holdings.in_rack[kind, rack]
        else:
            of = world.policy.actions[kind].target
            scope, size, used = FLEET, len(world.targets[of]), len(self._holdings.targets[kind])
        return scope, used, max(rule.at_least, share_of(rule.share, size))

    def _keep(self, name: str, rule: Keep, need: Need) -> Block | None:
        service = self._holdings.short_of_hosts(need.kind, need.target, rule.hosts)
        if service is None:
            return None
        return Block(name, f"{service} would be left with too few hosts", f"{need.kind} service {service}")
