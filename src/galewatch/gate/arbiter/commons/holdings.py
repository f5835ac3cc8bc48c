"""The counts that the rules ask about, kept as they change, since a service can have thousands of hosts.

A target's place in every count follows from stored state alone (`_share`), and never from the clock. So
nothing here is stored, and a restored gate has the same counts.

Each count is kept twice, with shadows and without, because a real action never waits for a pretended one.
"""

from array import array
from collections.abc import Iterable
from functools import lru_cache
from itertools import chain, islice, product
from typing import Literal

import msgspec
from msgspec.structs import replace

from galewatch.gate.arbiter.commons.queues import Queues
from galewatch.gate.arbiter.inventory_summary import InventorySummary
from galewatch.gate.arbiter.targets import Targets, TargetState
from galewatch.gate.messages import InventorySummaryChange
from galewatch.gate.output import BudgetUse
from galewatch.native import reach as reaches
from galewatch.native.reach import NO_REACH, Reach, services_in
from galewatch.policy.caps import place_in
from galewatch.policy.items import Item
from galewatch.policy.schema import Budget, Exclusive, Target, counted_kinds
from galewatch.policy.world import Need, Needs, split_key, target_key

FLEET = "the fleet"

_Held = tuple[str, Item, bool]
"""An action's kind and item, and whether it is a shadow."""

Sort = Literal["budget", "unfinished", "out", "unlisted", "unready"]


class Pool(msgspec.Struct, frozen=True, order=True, gc=False):
    sort: Sort
    """Counted by a budget; with an unfinished action that excludes others; out of service; ready but
    unlisted; or both taken out by an action and unready or unlisted."""
    name: str
    """The budget's, or the kind's."""
    with_shadows: bool
    rack: str = ""
    """Empty for a count of the whole fleet."""
    repeat: int = 0
    """Tells apart one target's places in a budget. They all count in the pool that has 0."""


_OUT = Pool("out", "", False), Pool("out", "", True)


class TargetShare(msgspec.Struct, frozen=True, gc=False):
    """What one target adds to the counts. It is kept, to be taken out after the target has moved."""

    pools: frozenset[Pool] = frozenset()
    rack: str = ""
    reach: Reach = NO_REACH


_NO_SHARE = TargetShare()


_QUEUE_SORTS = [
    "".join(words)
    for words in product(("", ", shadow"), ("", ", unready", ", counted", ", unready and counted"))
]


@lru_cache(maxsize=4096)
def _budget_queues(rule: str, scope: str) -> tuple[str, ...]:
    """All in one queue have the same room. A host that is not ready widens the budget that it would take,
    a target that is counted already takes no more of it, and only a shadow counts shadows."""
    return tuple(f"budget {rule} {scope}{sort}" for sort in _QUEUE_SORTS)


def _scope(rule: Budget, rack: str) -> str:
    return _rack_scope(rack) if rule.per == "rack" else FLEET


def _rack_scope(rack: str) -> str:
    return f"rack {rack}"


def _both(sort: Sort, name: str, is_shadow: bool, rack: str = "", repeat: int = 0) -> tuple[Pool, Pool]:
    """A real action is in both counts, and a shadow only in the one with shadows."""
    return Pool(sort, name, True, rack, repeat), Pool(sort, name, is_shadow, rack, repeat)


def _held_actions(state: TargetState) -> list[_Held]:
    """Lists the actions that are in force or unfinished on a target."""
    held = (
        [(kind, active_effect.item, active_effect.shadow) for kind, active_effect in state.active_effects()]
        if state.in_force
        else []
    )
    # If its subject has left, the call still runs under this name, and counts as a departure.
    if (act := state.unfinished) and not state.has_left:
        held.append((act.kind, act.item, False))
    return held


def service_queue(service: str) -> str:
    """For one that waits for another action on the service. A patch frees only targets that it touches."""
    return f"service {service}"


def keep_queue(service: str) -> str:
    return f"keep {service}"


def kinds_that_count(kinds: Needs) -> set[str]:
    """Those that take a budget, or a host out of service, for as long as they are in force."""
    rules = kinds.rules.values()
    budgets = [rule for rule in rules if isinstance(rule, Budget) and not rule.within_s]
    return kinds.taking_out.union(*(counted_kinds(rule, rules) for rule in budgets))


class Holdings:
    def __init__(
        self,
        inventory_summary: InventorySummary,
        targets: Targets,
        silent_hosts: dict[str, None],
        queues: Queues,
    ) -> None:
        self._waited_for, self._policy = queues.subjects, inventory_summary.policy
        self._fleet, self._targets, self._silent_hosts = inventory_summary.fleet, targets, silent_hosts
        actions, rules = inventory_summary.policy.actions, inventory_summary.rules
        self._budgets = {name: rule for name, rule in rules.items() if isinstance(rule, Budget)}
        self._sorts = {name: actions[rule.action].target for name, rule in self._budgets.items()}
        """Of target that each budget counts."""
        self._budgets_of: dict[str, list[str]] = {}
        """For each kind, those that it takes while it is in force."""
        for name, rule in self._budgets.items():
            for kind in () if rule.within_s else counted_kinds(rule, rules.values()):
                self._budgets_of.setdefault(kind, []).append(name)
        self._takes_out = inventory_summary.taking_out
        exclusive = {kind for rule in rules.values() if isinstance(rule, Exclusive) for kind in rule.actions}
        self._unfinished = {kind: array("i") for kind in exclusive}
        """By kind and service: how many of the targets that it touches have that kind unfinished."""
        self._out = [array("i") for _ in _OUT]
        """By service: how many of the hosts where it has a ready instance are out of service."""
        self._used = dict[Pool, int]()
        """How many targets are in each of the other pools."""
        self._shares: dict[str, TargetShare] = {}
        self._stirred_racks: set[str] = set()
        self._make_room()
        hosts = (
            *silent_hosts,
            *inventory_summary.fleet.unready_hosts,
            *inventory_summary.fleet.unlisted["host"],
        )
        for key in [*targets.states, *(target_key("host", host) for host in hosts)]:
            self.update(key)

    def update(self, key: str) -> list[str]:
        """Call it when a target's state has changed. Returns the queues that may now move."""
        before, now = self._shares.pop(key, _NO_SHARE), self._share(key)
        if now.pools:
            self._shares[key] = now
        if now == before:
            return []
        if now.rack == before.rack and now.reach == before.reach:
            gained, lost = now.pools - before.pools, before.pools - now.pools
        else:
            gained, lost = now.pools, before.pools
        queues: list[str] = []
        if gained:
            self._count(now, gained, 1)
            if any(pool.sort == "unready" for pool in gained):
                queues += self._queues_of_shares(now.rack)
        if lost:
            self._count(before, lost, -1)
            queues += self._queues_behind(before, lost)
        return queues

    def _queues_of_shares(self, rack: str) -> Iterable[str]:
        """Of the budgets that grow when an action takes out an absent host there, which then counts again."""
        for name, rule in self._budgets.items():
            if self._sorts[name] == "host":
                yield from _budget_queues(name, _scope(rule, rack))

    def _share(self, key: str) -> TargetShare:
        (of, target), fleet, state = split_key(key), self._fleet, self._targets[key]
        pools = self._departed_pools(of, state) if state.windows or state.departures else []
        if target not in fleet.targets[of]:
            return TargetShare(frozenset(pools))
        rack = fleet.rack_of[target] if of == "host" else ""
        pools += self._pools(of, target, rack, state)
        if not pools:
            return _NO_SHARE
        for pool in pools:
            if pool.sort in ("unfinished", "out"):
                return TargetShare(frozenset(pools), rack, fleet.reach(of, target))
        return TargetShare(frozenset(pools), rack)

    def _make_room(self) -> None:
        for counts in *self._out, *self._unfinished.values():
            counts.frombytes(bytes(counts.itemsize * (len(self._fleet.serving_hosts) - len(counts))))

    def _count(self, share: TargetShare, pools: frozenset[Pool], change: int) -> None:
        for pool in pools:
            if pool.sort == "out":
                reaches.add(share.reach, self._out[pool.with_shadows], change, only_ready=True)
            elif pool.sort == "unfinished":
                reaches.add(share.reach, self._unfinished[pool.name], change)
            else:
                self._stirred_racks.add(pool.rack)
                whole = replace(pool, repeat=0) if pool.repeat else pool
                if used := self._used.pop(whole, 0) + change:
                    self._used[whole] = used

    def _queues_behind(self, share: TargetShare, pools: frozenset[Pool]) -> list[str]:
        """Those that may move once a target has left these pools."""
        queues: list[str] = []
        for pool in pools:
            if pool.sort == "budget":
                queues += _budget_queues(pool.name, _scope(self._budgets[pool.name], pool.rack))
            elif pool.sort in ("out", "unfinished") and self._waited_for:
                is_out = pool.sort == "out"
                names: Iterable[str] = map(
                    self._fleet.service_names.__getitem__, services_in(share.reach, is_out)
                )
                if is_out and self._fleet.pool_of:
                    names = chain.from_iterable(map(self._fleet.with_pool, names))
                queues += map(keep_queue if is_out else service_queue, self._waited_for.keys() & names)
        return queues

    def follow(self, change: InventorySummaryChange) -> list[str]:
        """After a patch. Returns the queues that may now move."""
        queues = []
        if change.resized:
            self._make_room()
        for target in change.targets:
            of, name = target.of, target.name
            if target.slot is None:
                self._stirred_racks.add("")
                if of == "host":
                    self._silent_hosts.pop(name, None)
            key = target_key(of, name)
            # One that is unready or unlisted counts with no action on it.
            if target.traits or key in self._shares or key in self._targets.states:
                queues += self.update(key)
            if of == "service" and self._waited_for:
                queues += [keep_queue(one) for one in self._fleet.with_pool(name) if one in self._waited_for]
        if not (change.racks or change.resized):
            return queues
        self._stirred_racks.update(change.racks, [""])
        for name, rule in self._budgets.items():
            of = self._sorts[name]
            if rule.per == "rack":
                queues += (one for rack in change.racks for one in _budget_queues(name, _rack_scope(rack)))
            elif change.racks or of in change.resized:
                queues += _budget_queues(name, FLEET)
        return queues

    def _is_absent(self, of: Target, target: str) -> bool:
        """Whether it widens a budget only for itself, or as a host that an action has taken out."""
        fleet = self._fleet
        return target in fleet.unlisted[of] or (of == "host" and target in fleet.unready_hosts)

    def _pools(self, of: Target, target: str, rack: str, state: TargetState) -> list[Pool]:
        pools: list[Pool] = []
        is_unready = of == "host" and target in self._fleet.unready_hosts
        if (is_absent := of == "host" and self._is_absent(of, target)) and not is_unready:
            pools += Pool("unlisted", "", False), Pool("unlisted", "", False, rack)
        if (act := state.unfinished) and act.kind in self._unfinished:
            pools.append(Pool("unfinished", act.kind, False))
        held = _held_actions(state)
        for name, places in self._places_held(held).items():
            # The real ones are numbered first, so that each count has a place numbered 0.
            for number, is_shadow in enumerate(sorted(places.values())):
                pools += self._places(name, of, is_shadow, rack, number)
        for kind, _, shadow in held:
            if kind in self._takes_out:
                pools += _both("out", "", shadow)
                if is_absent:
                    pools += *_both("unready", "", shadow), *_both("unready", "", shadow, rack)
        for window in state.windows:
            if window.rack is None:
                pools += self._places(window.rule, of, window.shadow, rack, window.repeat)
        if is_unready or (
            of == "host" and (target in self._silent_hosts or target in self._fleet.unsure[of])
        ):
            pools += _OUT
        return pools

    def _places_held(self, held: list[_Held]) -> dict[str, dict[Item, bool]]:
        """Gives these actions' places in each untimed budget, and whether only shadows hold each."""
        by_budget: dict[str, dict[Item, bool]] = {}
        for kind, item, is_shadow in held:
            for name in self._budgets_of.get(kind, ()):
                places = by_budget.setdefault(name, {})
                place = place_in(self._budgets[name], kind, item, self._policy)
                places[place] = is_shadow and places.get(place, True)
        return by_budget

    def has_only_other_places(self, name: str, need: Need, item: Item, with_shadows: bool) -> bool:
        """Tells whether the target has places in an untimed budget, and none that this item shares."""
        held = _held_actions(self._targets[target_key(self._sorts[name], need.target)])
        places = self._places_held(held).get(name, {})
        counted = [place for place, is_shadow in places.items() if with_shadows or not is_shadow]
        return bool(counted) and place_in(self._budgets[name], need.kind, item, self._policy) not in counted

    def _places(self, name: str, of: Target, is_shadow: bool, rack: str, repeat: int = 0) -> tuple[Pool, ...]:
        """Until its review after a new policy, a target may name a budget that is not for it."""
        if self._sorts.get(name) != of:
            return ()
        return _both("budget", name, is_shadow, rack if self._budgets[name].per == "rack" else "", repeat)

    def _departed_pools(self, of: Target, state: TargetState) -> list[Pool]:
        pools: list[Pool] = []
        for window in state.windows:
            if window.rack is not None:
                pools += self._places(window.rule, of, False, window.rack, window.repeat)
        for departure in state.departures:
            names = *self._budgets_of.get(departure.kind, ()), *departure.budgets
            for name in names if departure.holds_budget else ():
                if (rule := self._budgets.get(name)) and rule.per == "fleet" and not rule.within_s:
                    pools += self._places(name, of, False, "")
        return pools

    def rack_of(self, key: str) -> str:
        """Where a host was last counted. After a patch, ask before `follow`."""
        return self._shares.get(key, _NO_SHARE).rack

    # Questions. Each leaves out its target's first place, so it reads the same after the commit.

    def scope(self, rule: Budget, target: str) -> str:
        return _scope(rule, self._rack(rule, target))

    def _rack(self, rule: Budget, target: str) -> str:
        return self._fleet.rack_of[target] if rule.per == "rack" else ""

    def budget(self, name: str, target: str, with_shadows: bool) -> tuple[int, int]:
        """How much of a budget is taken in this target's scope, less its own first place, and the limit.

        A share of hosts is of those that are ready and listed, or that an action took out, as this one would.
        One of services or tenants is of those that are listed, and this one.
        """
        return self._use(Pool("budget", name, with_shadows, self._rack(self._budgets[name], target)), target)

    def has_ample_room(self, name: str, rule: Budget, target: str) -> bool:
        """Whether `budget` would show room for any target in this one's scope. Most budgets mostly have."""
        rack = self._fleet.rack_of[target] if rule.per == "rack" else ""
        used = self._used.get(Pool("budget", name, True, rack), 0)
        return used < rule.limit(self._present(self._sorts[name], rack))

    def _present(self, of: Target, rack: str) -> int:
        """How many targets of a rack, or else of the fleet, are listed and ready."""
        fleet = self._fleet
        if of != "host":
            return len(fleet.targets[of]) - len(fleet.unlisted[of])
        ready = fleet.ready_in_rack[rack] if rack else len(fleet.targets[of]) - len(fleet.unready_hosts)
        return ready - self._used.get(Pool("unlisted", "", False, rack), 0) if fleet.unlisted[of] else ready

    def _use(self, budget: Pool, target: str) -> tuple[int, int]:
        rule, of = self._budgets[budget.name], self._sorts[budget.name]
        used, own = self._used, self._own_pools(of, target)
        size = self._present(of, budget.rack) + self._is_absent(of, target)
        if of == "host":
            unready = Pool("unready", "", budget.with_shadows, budget.rack)
            size += used.get(unready, 0) - (unready in own)
        return used.get(budget, 0) - (budget in own), rule.limit(size)

    def _own_pools(self, of: Target, target: str) -> frozenset[Pool]:
        return self._shares.get(target_key(of, target), _NO_SHARE).pools

    def budget_queue(self, name: str, target: str, with_shadows: bool, needs_another: bool = False) -> str:
        rule, of = self._budgets[name], self._sorts[name]
        is_absent, rack = self._is_absent(of, target), self._rack(rule, target)
        is_counted = not needs_another and Pool("budget", name, with_shadows, rack) in self._own_pools(
            of, target
        )
        return _budget_queues(name, _scope(rule, rack))[is_absent + 2 * is_counted + 4 * with_shadows]

    def service_with_unfinished(self, kind: str, of: Target, target: str) -> str | None:
        counts = self._unfinished[kind]
        if of == "service" and not counts[self._fleet.targets[of][target]]:
            return None
        own = Pool("unfinished", kind, False) in self._own_pools(of, target)
        service = reaches.first_above(self._fleet.reach(of, target), counts, own)
        return None if service == reaches.NONE else self._fleet.service_names[service]

    def service_short_of_hosts(self, host: str, hosts_min: int, with_shadows: bool) -> str | None:
        """One that has a ready instance there, and would have too few other hosts with one in service."""
        fleet = self._fleet
        if host in fleet.unready_hosts:
            return None
        least = hosts_min + (_OUT[with_shadows] not in self._own_pools("host", host))
        reach, out = fleet.reach("host", host), self._out[with_shadows]
        short = reaches.short_of(reach, fleet.serving_hosts, out, least)
        return self._first_kept(
            one for one in short if not self._pool_keeps(one, host, hosts_min, with_shadows)
        )

    def _pool_keeps(self, service: int, host: str, hosts_min: int, with_shadows: bool) -> bool:
        """Whether it is in a pool that has ready instances on enough other hosts in service."""
        fleet, out = self._fleet, self._out[with_shadows]
        if (name := fleet.service_names[service]) not in fleet.pool_of:
            return False
        members = {fleet.targets["service"][one] for one in fleet.with_pool(name)}

        def serving_on(place: str) -> set[int]:
            is_out = _OUT[with_shadows] in self._own_pools("host", place)
            return members.intersection(() if is_out else services_in(fleet.reach("host", place), True))

        here = serving_on(host)
        left = [fleet.serving_hosts[one] - out[one] - (one in here) for one in members]
        if not max(left) < hosts_min <= sum(left):
            return hosts_min <= max(left)
        # Members may share hosts, and only a search of the fleet tells.
        others = (one for one in fleet.targets["host"] if one != host and serving_on(one))
        return len(list(islice(others, hosts_min))) == hosts_min

    def unconfirmed_service(self, host: str) -> str | None:
        """One that may have its last live instance there."""
        fleet = self._fleet
        if not fleet.unconfirmed or host in fleet.unready_hosts:
            return None
        services = services_in(fleet.reach("host", host))
        return self._first_kept([one for one in services if fleet.service_names[one] in fleet.unconfirmed])

    def unsure_service(self, host: str, hosts_min: int, with_shadows: bool) -> str | None:
        """Returns a service that would be left short if its unready instance on this host is serving."""
        fleet, out = self._fleet, self._out[with_shadows]
        if not fleet.unsure["service"] or host in fleet.unready_hosts:
            return None
        reach = fleet.reach("host", host)
        return self._first_kept(
            service
            for service in sorted(set(services_in(reach)).difference(services_in(reach, True)))
            if fleet.service_names[service] in fleet.unsure["service"]
            and fleet.serving_hosts[service] - out[service] < hosts_min
        )

    def _first_kept(self, services: Iterable[int]) -> str | None:
        """The first that a `keep` rule guards."""
        for service in services:
            if (name := self._fleet.service_names[service]) not in self._fleet.redundant:
                return name
        return None

    def take_budget_uses(self) -> dict[str, list[BudgetUse]]:
        """Of each rack where they may have changed since the last call. The fleet has the empty name."""
        uses: dict[str, list[BudgetUse]] = {rack: [] for rack in self._stirred_racks}
        for rack in self._stirred_racks:
            for name, rule in self._budgets.items():
                if (pool := Pool("budget", name, True, rack)) in self._used:
                    uses[rack].append(BudgetUse(name, _scope(rule, rack), *self._use(pool, "")))
        self._stirred_racks.clear()
        return uses

    def takes_out(self, kind: str) -> bool:
        return kind in self._takes_out
