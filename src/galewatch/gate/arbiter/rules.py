"""Compatibility: whether an action may commit beside everything already decided, in any group."""

import math

import msgspec

from galewatch.evidence.premises import AGENT
from galewatch.gate.arbiter.cases import Cases
from galewatch.gate.arbiter.holdings import Holdings, keep_queue, service_queue
from galewatch.gate.arbiter.targets import Past, Targets
from galewatch.gate.arbiter.vetoes import is_unapproved
from galewatch.gate.levels import Persistence
from galewatch.gate.state.actions import Act
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.controls import Controls
from galewatch.policy.schema import Budget, Exclusive, HoldDown, Keep, Params, Rate, Target, bears_on
from galewatch.policy.world import Need, World

STOP_QUEUE = "stop"
SOURCE_QUEUE = "source"
OTHER_CAUSE = "other_cause"
PAGE_AFTER_S = 60.0
SOURCE_UNREAD_S_MAX = 60.0

_PERSISTS = {
    Persistence.FIRES: "still fires",
    Persistence.OWES_A_RUN: "fired, and has had no healthy run since",
    Persistence.UNPROVEN: "is an alert whose recovery is not proven yet",
}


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
    is_fleet_wide: bool = False
    """It blocks every need of its kind, so one page covers them all."""


class Rules:
    def __init__(
        self,
        world: World,
        targets: Targets,
        cases: Cases,
        holdings: Holdings,
        controls: Controls,
        clock: Clock,
    ) -> None:
        self._world, self._targets, self._cases, self._holdings = world, targets, cases, holdings
        self._controls, self._clock = controls, clock
        rules = world.rules.items()
        self._of_target = [(name, rule) for name, rule in rules if isinstance(rule, HoldDown | Rate)]
        # The fleet's budget goes first, so that an alarm which fills every rack's too is one cause.
        in_order = sorted(
            rules, key=lambda named: not (isinstance(named[1], Budget) and named[1].per == "fleet")
        )
        self._of_others = {
            kind: [
                (name, rule)
                for name, rule in in_order
                if isinstance(rule, Exclusive | Budget | Keep) and bears_on(rule, kind, world.rules.values())
            ]
            for kind in world.policy.actions
        }

    def at_commit(
        self, need: Need, params: Params, *, by_person: bool = False, override_hold_down: bool = False
    ) -> Block | None:
        if block := self.objection(need, by_person):
            return block
        state, is_shadow = self._targets[self._world.key_of(need)], self._targets.is_shadow(need)
        if act := state.unfinished:
            reason = f"{act.kind} ({act.id}) is still {act.state}"
            return Block("unfinished", reason, "", math.inf, f"blocked by {act.id}", PAGE_AFTER_S, True)
        if not by_person and (block := self._other_cause(need, is_shadow)):
            return block
        if state.past:
            taken = [past for past in state.past if is_shadow or not past.shadow]
            block = self._on_target(need, params, taken, override_hold_down)
        return block or self.on_others(need, is_shadow, by_person)

    def at_claim(self, act: Act) -> Block | None:
        """An edit may have brought a rule since the commit. A person may have overridden the hold-down."""
        if act.by == AGENT and (block := self._other_cause(act.need, False)):
            return block
        taken = [past for past in self._targets[act.key].past[:-1] if not past.shadow]
        return self._on_target(act.need, act.params, taken, act.by != AGENT) or self.on_others(
            act.need, False, act.by != AGENT
        )

    def _other_cause(self, need: Need, is_shadow: bool) -> Block | None:
        """An undo that returns a host to service waits while anything else should keep the host out.

        A real undo waits for no shadow, and so for no kind that is only pretended on this host.
        """
        drains, own, host = self._world.drains, self._world.policy.actions[need.kind].undoes, need.target
        if own not in drains:
            return None
        in_force = self._targets[self._world.key_of(need)].in_force
        others = {
            kind: force
            for kind, force in in_force.items()
            if kind != own and kind in drains and (is_shadow or not force.shadow)
        }
        for kind, force in others.items():
            if force.by != AGENT:
                return Block(OTHER_CAUSE, f"{force.by}'s {kind} keeps {host} out of service")
        for kind, persistence in self._cases[need].level.other_causes:
            if is_shadow or kind in others or self._controls.mode(kind) != "shadow":
                reason = f"the symptom of {kind} on {host} {_PERSISTS[persistence]}"
                # In every other case that kind's own action or pages account for the host.
                is_unexplained = persistence is Persistence.OWES_A_RUN and kind not in others
                page_key = f"{OTHER_CAUSE} {need.kind}" if is_unexplained else ""
                return Block(OTHER_CAUSE, reason, page_key=page_key, page_after_s=PAGE_AFTER_S)
        return None

    def _on_target(
        self, need: Need, params: Params, taken: list[Past], override_hold_down: bool
    ) -> Block | None:
        block = None
        for name, rule in self._of_target if taken else ():
            if isinstance(rule, Rate):
                block = self._rate(name, rule, need, params, taken)
            elif not override_hold_down:
                block = self._hold_down(name, rule, taken[-1])
            if block:
                return block
        return None

    def objection(self, need: Need, by_person: bool) -> Block | None:
        """A person's own action overrules a hold on its kind alone, and protection."""
        controls, of = self._controls, self._world.policy.actions[need.kind].target
        if controls.stop:
            return Block("stop", controls.stop.as_reason, STOP_QUEUE)
        if controls.holds and (block := self._hold(need, of, by_person)):
            return block
        if not by_person and self._world.topology.is_protected(of, need.target):
            reason = f"{need.target} is protected, so only a person may act on it"
            return Block("protected", reason, page_key=f"protected {need.kind}", page_after_s=0)
        return None

    def _hold(self, need: Need, of: Target, by_person: bool) -> Block | None:
        if hold := self._controls.hold_on(of, need.target):
            return Block("hold", f"{hold.author} put a hold on {need.target}")
        if not by_person and (hold := self._controls.hold_on(of, need.target, need.kind)):
            reason = f"{need.kind} is held back on {need.target} by {hold.author}: {hold.reason}"
            if is_unapproved(hold):  # Nobody has decided to leave the target alone.
                return Block("operator", reason, page_key=f"unapproved {need.kind}", page_after_s=0)
            return Block("operator", reason)
        return None

    def on_others(self, need: Need, is_shadow: bool, by_person: bool) -> Block | None:
        """The rules about other targets. They leave this one out, so they read the same after its commit."""
        if self._holdings.takes_out(need.kind) and (block := self._unread_source()):
            return block
        for name, rule in self._of_others[need.kind]:
            if isinstance(rule, Exclusive):
                block = self._exclusive(name, rule, need)
            elif isinstance(rule, Budget):
                block = self._budget(name, rule, need, is_shadow)
            else:
                block = self._keep(name, rule, need, is_shadow, by_person)
            if block:
                return block
        return None

    def room(self, rule: str, need: Need, queue: str) -> float:
        """How many of the needs that wait behind this rule, beginning with this one, it could let through."""
        declared = self._world.rules.get(rule)  # An edit may have given its name to another.
        if isinstance(declared, Exclusive) and need.kind in declared.actions and self._world.knows(need):
            block = self._exclusive(rule, declared, need)
            return 0 if block and block.queue == queue else math.inf
        if not (isinstance(declared, Budget) and self._world.knows(need)):
            return math.inf
        if (rule, declared) not in self._of_others[need.kind]:
            return math.inf
        is_shadow = self._targets.is_shadow(need)
        if queue != self._holdings.budget_queue(rule, need.target, is_shadow):
            return math.inf  # It no longer belongs there, so its room says nothing of the others'.
        used, limit = self._holdings.budget(rule, need.target, is_shadow)
        return limit - used

    def budget_queues(self, need: Need) -> list[tuple[str, str]]:
        """Each budget that bears on it, with the queue in which it would wait."""
        is_shadow = self._targets.is_shadow(need)
        return [
            (name, self._holdings.budget_queue(name, need.target, is_shadow))
            for name, rule in self._of_others[need.kind]
            if isinstance(rule, Budget)
        ]

    def behind_older(self, name: str, need: Need) -> Block | None:
        """For when those before it in a budget's queue are enough to take all the room."""
        if not isinstance(rule := self._world.rules.get(name), Budget):
            return None
        reason = (
            f"older needs wait for what {self._holdings.scope(rule, need.target)} allows of {rule.action}"
        )
        return self._queued(name, rule, need, self._targets.is_shadow(need), reason)

    def _unread_source(self) -> Block | None:
        """The follower says when it has read the source, so this also holds if it hangs or dies."""
        clock, read = self._clock, self._controls.source_read
        unread_s = max(clock.time - read.time, clock.steady - read.steady)
        if unread_s <= SOURCE_UNREAD_S_MAX or not self._controls.setting("inventory"):
            return None
        reason = "the inventory's source has not been read for a minute, so nobody knows what runs there"
        return Block("inventory_source", reason, SOURCE_QUEUE, math.inf, "inventory_source", PAGE_AFTER_S)

    def _hold_down(self, name: str, rule: HoldDown, last: Past) -> Block | None:
        if last.finished is None or (left_s := self._clock.left_s(last.finished, rule.seconds)) <= 0:
            return None
        reason = f"{last.kind} finished less than {rule.seconds:g} s ago"
        return Block(name, reason, wait_s=left_s, is_brief=True)

    def _rate(self, name: str, rule: Rate, need: Need, params: Params, taken: list[Past]) -> Block | None:
        action, alike = self._world.policy.actions[need.kind], [p for p in taken if p.kind == need.kind]
        if action.reverts_deploy_within_s:  # A refusal says nothing against another deploy's rollback.
            alike = [past for past in alike if not past.refused or action.is_alike(past.params, params)]
        if rule.same_params:
            alike = [past for past in alike if params and action.is_alike(past.params, params)]
        if (
            len(alike) < rule.times
            or (left_s := self._clock.left_s(alike[-rule.times].dated, rule.per_s)) < 0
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
            f"had {used} of {rule.action} in {rule.within_s:g} s"
            if rule.within_s
            else f"{used} under {rule.action}"
        )
        return self._queued(name, rule, need, is_shadow, f"{scope} has {taken}, and allows {limit}")

    def _queued(self, name: str, rule: Budget, need: Need, is_shadow: bool, reason: str) -> Block:
        scope, page_after_s = self._holdings.scope(rule, need.target), 0 if rule.page else PAGE_AFTER_S
        page_key = f"{name} {'racks' if rule.per == 'rack' else scope}"  # One alarm can fill every rack's.
        queue = self._holdings.budget_queue(name, need.target, is_shadow)
        return Block(name, reason, queue, math.inf, page_key, page_after_s, is_fleet_wide=rule.per == "fleet")

    def _keep(self, name: str, rule: Keep, need: Need, is_shadow: bool, by_person: bool) -> Block | None:
        """A person can see whether instances serve that answer no scrape."""
        if service := self._holdings.service_short_of_hosts(need.target, rule.hosts, is_shadow):
            reason = f"{service} would be left with too few hosts in service"
        elif not by_person and (service := self._holdings.unconfirmed_service(need.target)):
            reason = f"no instance of {service} is seen to serve, so this may be its last host in service"
        else:
            return None
        return Block(name, reason, keep_queue(service), math.inf, f"{name} {need.kind}", PAGE_AFTER_S)
