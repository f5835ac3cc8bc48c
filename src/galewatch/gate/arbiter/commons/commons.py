"""The rules that span targets. `ask` is the one way to learn whether they allow an action.

Its answer leaves out the target that asks, so it reads the same after that target's commit. A freed budget
wakes only as many needs as it has room for, the oldest first. Those keep their places until they act or give
up, so the next is not woken in vain.
"""

import math
from collections.abc import Container
from itertools import islice

from msgspec.structs import replace

from galewatch.gate.arbiter.commons.asks import PAGE_AFTER_S, Ask, Block
from galewatch.gate.arbiter.commons.holdings import Holdings, keep_queue, service_queue
from galewatch.gate.arbiter.commons.queues import Queues, is_budget_queue
from galewatch.gate.arbiter.inventory_summary import InventorySummary
from galewatch.gate.arbiter.targets import Targets, deed_of
from galewatch.gate.messages import InventorySummaryChange
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.controls import Controls
from galewatch.policy.schema import Budget, Exclusive, Keep, bears_on
from galewatch.policy.sites.names import at_site, key_at
from galewatch.policy.world import Need

SOURCE_QUEUE = "source"


class Commons:
    def __init__(
        self,
        inventory_summary: InventorySummary,
        clock: Clock,
        controls: Controls,
        targets: Targets,
        silent_hosts: dict[str, None],
    ) -> None:
        self._inventory_summary, self._clock, self._controls, self._targets = (
            inventory_summary,
            clock,
            controls,
            targets,
        )
        self.queues = Queues()
        self.holdings = Holdings(inventory_summary, targets, silent_hosts, self.queues)
        rules = inventory_summary.rules.items()
        # The fleet's budget goes first, so that an alarm which fills every rack's too is one cause.
        in_order = sorted(
            rules, key=lambda named: not (isinstance(named[1], Budget) and named[1].per == "fleet")
        )
        self._rules = {
            kind: [
                (name, rule)
                for name, rule in in_order
                if isinstance(rule, Exclusive | Budget | Keep)
                and bears_on(rule, kind, inventory_summary.rules.values())
            ]
            for kind in inventory_summary.policy.actions
        }

    def ask(self, ask: Ask) -> Block | None:
        """None if the action may be taken."""
        need, holdings = ask.need, self.holdings
        if holdings.takes_out(need.kind) and (block := self._unread_source(need)):
            return block
        for name, rule in self._rules[need.kind]:
            block = None
            if isinstance(rule, Budget):
                if not holdings.has_ample_room(name, rule, need.target):
                    block = self._budget(name, rule, ask)
            elif type(rule) is Exclusive:
                block = self._exclusive(name, rule, need)
            elif type(rule) is Keep:
                block = self._keep(name, rule, need, ask.is_shadow, ask.by_person)
            if block:
                return block
        if ask.ticket is None or not self.queues.budgets:
            return None
        return self._out_of_turn(ask, ask.ticket)

    def still_kept(self, name: str, need: Need) -> Block | None:
        """If the rule of that name is a `keep`, and blocks the agent's action."""
        if isinstance(rule := dict(self._rules[need.kind]).get(name), Keep):
            return self._keep(name, rule, need, self._targets.is_shadow(need), by_person=False)
        return None

    def wants(self, need: Need, is_shadow: bool) -> dict[str, str]:
        """The queue in which it would wait for each budget that bears on it, with that budget's name."""
        return {
            self.holdings.budget_queue(name, need.target, is_shadow): name
            for name, rule in self._rules[need.kind]
            if isinstance(rule, Budget)
        }

    # News

    def recount(self, key: str) -> None:
        """Call it when a target's state has changed, before anything more is asked."""
        if queues := self.holdings.update(key):
            self.queues.wake(queues)

    def follow(self, change: InventorySummaryChange) -> None:
        self.queues.wake(self.holdings.follow(change))

    def take_called(self, asking: Container[Need]) -> list[Need]:
        """Those whose turn may have come. The ones that are `asking` already take room, and need no call."""
        called: list[Need] = []
        for queue, rule, first in self.queues.take_woken():
            room = max(0, self._room(rule, first, queue))
            needs = islice(self.queues.needs_in(queue), None if room == math.inf else int(room))
            called += [need for need in needs if need not in asking]
            if not room and is_budget_queue(queue):
                called.append(first)  # It pages for a budget that older needs have now filled.
        return called

    # The rules

    def _out_of_turn(self, ask: Ask, ticket: float) -> Block | None:
        """If those before it in a budget's queue are enough to take all the room."""
        need = ask.need
        for name, rule in self._rules[need.kind]:
            if name.partition(" ")[0] not in self.queues.budgets or not isinstance(rule, Budget):
                continue
            queue = self._queue(name, rule, ask)
            used, limit = self._use(name, rule, ask)
            if (older := self.queues.older_in(queue, ticket, need)) and older >= limit - used:
                scope = self.holdings.scope(rule, need.target)
                reason = f"older needs wait for what {scope} allows of {rule.action}"
                block = self._queued(name, rule, ask, reason)
                return replace(block, page_after_s=PAGE_AFTER_S)  # The budget is not full.
        return None

    def _room(self, rule: str, need: Need, queue: str) -> float:
        """How many of the needs that wait behind this rule, beginning with this one, it could let through."""
        declared = self._inventory_summary.rules.get(rule)  # An edit may have given its name to another.
        if (
            isinstance(declared, Exclusive)
            and need.kind in declared.actions
            and self._inventory_summary.knows(need)
        ):
            block = self._exclusive(rule, declared, need)
            return 0 if block and block.queue == queue else math.inf
        if not (isinstance(declared, Budget) and self._inventory_summary.knows(need)):
            return math.inf
        if (rule, declared) not in self._rules[need.kind]:
            return math.inf
        is_shadow = self._targets.is_shadow(need)
        if queue != self.holdings.budget_queue(rule, need.target, is_shadow):
            return math.inf  # It no longer belongs there, so its room says nothing of the others'.
        used, limit = self.holdings.budget(rule, need.target, is_shadow)
        return limit - used

    def _unread_source(self, need: Need) -> Block | None:
        if not self._controls.is_source_unread(site := self._controls.site_of(need.target), self._clock):
            return None
        reason = (
            f"the inventory's source{at_site(site)} has not been read for a minute, so nobody knows what"
            " runs there"
        )
        queue, page_key = key_at(SOURCE_QUEUE, site), key_at("inventory_source", site)
        return Block("inventory_source", reason, queue, math.inf, page_key, PAGE_AFTER_S)

    def _exclusive(self, name: str, rule: Exclusive, need: Need) -> Block | None:
        rival, of = (
            rule.actions[rule.actions[0] == need.kind],
            self._inventory_summary.policy.actions[need.kind].target,
        )
        service = self.holdings.service_with_unfinished(rival, of, need.target)
        if service is None:
            return None
        reason = f"a {rival} that touches {service} is unfinished"
        return Block(
            name, reason, service_queue(service), math.inf, f"{name} {need.kind}", PAGE_AFTER_S, True
        )

    def _counted_for_s(self, rule: Budget, ask: Ask) -> float | None:
        """Returns for how long a timed budget still counts an earlier action of this kind on the target."""
        policy, kind = self._inventory_summary.policy, ask.need.kind
        if not rule.within_s or ask.params is None:
            return None
        state, deed = self._targets[self._inventory_summary.key_of(ask.need)], deed_of(kind, ask.params)
        earlier = [
            (its_deed, past) for its_deed, past in state.deeds(policy) if its_deed and past.kind == kind
        ]
        alike = [past for its_deed, past in earlier if its_deed == deed]
        if ask.by_person and alike and alike[-1].failure:
            return None  # It takes over that one's place. The agent's retries do not, or they would not end.
        dates = [past.dated for _, past in earlier]
        dates += [spent.dated for spent in state.spent if spent.deed and spent.kind == kind]
        return left_s if dates and (left_s := self._clock.left_s(max(dates), rule.within_s)) >= 0 else None

    def _needs_another_place(self, name: str, rule: Budget, ask: Ask) -> bool:
        """Tells whether the target has a place in the budget already, which this action cannot share."""
        if rule.within_s:
            return self._counted_for_s(rule, ask) is not None
        return ask.params is not None and (
            self.holdings.has_only_other_places(name, ask.need, ask.item, ask.is_shadow)
        )

    def _use(self, name: str, rule: Budget, ask: Ask) -> tuple[int, int]:
        used, limit = self.holdings.budget(name, ask.need.target, ask.is_shadow)
        return used + self._needs_another_place(name, rule, ask), limit

    def _queue(self, name: str, rule: Budget, ask: Ask) -> str:
        needs_another = self._needs_another_place(name, rule, ask)
        return self.holdings.budget_queue(name, ask.need.target, ask.is_shadow, needs_another)

    def _budget(self, name: str, rule: Budget, ask: Ask) -> Block | None:
        need, (used, limit) = ask.need, self._use(name, rule, ask)
        if used < limit:
            return None
        scope = self.holdings.scope(rule, need.target)
        taken = (
            f"had {used} of {rule.action} in {rule.within_s:g} s"
            if rule.within_s
            else f"{used} under {rule.action}"
        )
        return self._queued(name, rule, ask, f"{scope} has {taken}, and allows {limit}")

    def _queued(self, name: str, rule: Budget, ask: Ask, reason: str) -> Block:
        scope, page_after_s = self.holdings.scope(rule, ask.need.target), 0 if rule.page else PAGE_AFTER_S
        page_key = f"{name} {'racks' if rule.per == 'rack' else scope}"  # One alarm can fill every rack's.
        queue, left_s = self._queue(name, rule, ask), self._counted_for_s(rule, ask)
        wait_s = math.inf if left_s is None else left_s
        return Block(name, reason, queue, wait_s, page_key, page_after_s, is_fleet_wide=rule.per == "fleet")

    def _keep(self, name: str, rule: Keep, need: Need, is_shadow: bool, by_person: bool) -> Block | None:
        """A person can see whether instances serve that answer no scrape."""
        if service := self.holdings.service_short_of_hosts(need.target, rule.hosts, is_shadow):
            reason = f"{service} would be left with too few hosts in service"
        elif not by_person and (service := self.holdings.unconfirmed_service(need.target)):
            reason = f"no instance of {service} is seen to serve, so this may be its last host in service"
        elif not by_person and (service := self.holdings.unsure_service(need.target, rule.hosts, is_shadow)):
            reason = (
                f"{service} has too few other hosts in service, and may be serving here: the inventory's"
                " source has yet to list or scrape all its instances"
            )
        else:
            return None
        return Block(name, reason, keep_queue(service), math.inf, f"{name} {need.kind}", PAGE_AFTER_S)
