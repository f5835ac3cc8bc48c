"""The commons, which rules on what spans targets. It reads no target's state, only the deciders' proposals.

In each exchange it applies the changed shares and waiters. It then rules on claims, on the needs that have
tickets, and on new needs, in an order that does not depend on how targets are shared among deciders. A grant
counts at once. Its only stored state is the brakes', the silent hosts, and when the actions that `wait_for`
rules count last ended.
"""

from array import array
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from galewatch.gate.commons.brakes import Braking, PoolBrakes, rule_of_key
from galewatch.gate.commons.pools import Pools
from galewatch.gate.commons.waits import SiteWaits
from galewatch.gate.exchange import Proposal, Rulings, Waited
from galewatch.gate.messages import InstancesMoved
from galewatch.gate.news import SiteHealth
from galewatch.gate.output import BudgetUse
from galewatch.gate.rulebook.inventory_summary import InventorySummary
from galewatch.gate.rulebook.rule_tables import Barrier, RuleTables
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.controls import Controls
from galewatch.native.arenas import lengthened
from galewatch.native.commons import BARRIER, BUDGET, CLOSED, OPEN, Counts
from galewatch.native.fleet_columns import SORTS, UNCONFIRMED, UNSURE
from galewatch.policy.pools import pool_label, scope_of
from galewatch.policy.schema import Brake, Target
from galewatch.policy.source_labels import SITE

CALLED_MAX = 64
"""Of one queue at a time. Not all, or one slow answer in a storm would cost thousands of calls."""
SOURCE_UNREAD = "the inventory's source has not been read for a minute, so nobody knows what runs there"
_HOST, _SERVICE = SORTS.index("host"), SORTS.index("service")
_SOURCE = Barrier("source", "")


class Commons:
    def __init__(
        self,
        summary: InventorySummary,
        clock: Clock,
        controls: Controls,
        silent_hosts: dict[str, None],
        brakes: dict[str, Braking],
        wait_ends: dict[str, float],
    ) -> None:
        self._fleet, self._clock, self._controls = summary.fleet, clock, controls
        self._tables = tables = RuleTables(summary)
        self._pools, self._silent_hosts = Pools(self._fleet, tables.groupings), silent_hosts
        sorts = [SORTS.index(grouping.of) for grouping in tables.groupings]
        self._counts = Counts(
            self._fleet.columns,
            tables.kind_rows,
            tables.rule_rows,
            tables.budget_rows,
            sorts,
            len(tables.barriers),
        )
        self._brakes = {
            name: PoolBrakes(name, rule, summary, clock, brakes)
            for name, rule in summary.rules.items()
            if isinstance(rule, Brake)
        }
        for key in [key for key in brakes if rule_of_key(key) not in self._brakes]:
            del brakes[key]
        self._waits = {name: SiteWaits(name, rule, clock, wait_ends) for name, rule in tables.waits.items()}
        self._barrier_numbers = {barrier: number for number, barrier in enumerate(tables.barriers)}
        self._reasons: dict[Barrier, dict[str, str]] = {b: {} for b in tables.barriers if b.type != "brake"}
        """For each doubt and for the source: why it is closed, in each pool where it is."""
        self._are_doubts_stale = self._has_news = True
        self._budget_names = list(tables.budget_numbers)
        self._uses: dict[str, dict[str, BudgetUse]] = {}
        """By scope and budget, as they were last told."""
        for of in self._fleet.targets:
            self._place(of, array("i", range(len(self._fleet.columns.sorts[of].traits))))
        self._is_silent = np.zeros(0, np.bool_)
        """By slot, what the counts were last told."""
        self._tell_silence(list(silent_hosts))

    # News

    def follow(self) -> None:
        """Call this each time that the fleet has followed a change."""
        followed, self._has_news = self._fleet.followed, True
        for of, slots in followed.relabelled_slots.items():
            if slots:
                self._place(of, array("i", slots))
            if followed.slots[of]:
                self._counts.follow(SORTS.index(of), followed.slots[of])
        if followed.left_hosts:
            self._count_silence(array("i", followed.left_hosts.values()), bytes(len(followed.left_hosts)))
            for host in followed.left_hosts:
                self._silent_hosts.pop(host, None)
        if followed.relabelled:
            self._are_doubts_stale = True
            self._tell_silence(
                [name for of, name in followed.relabelled if of == "host" and name in self._silent_hosts]
            )
            for brake in self._brakes.values():
                brake.follow(followed.relabelled_slots["host"])

    def follow_moves(self, moved: InstancesMoved) -> None:
        """Call this each time that the fleet has followed moves."""
        self._counts.follow(_HOST, array("i", moved.hosts))
        self._counts.follow(_SERVICE, array("i", moved.services))
        self._has_news = True

    def _place(self, of: Target, slots: "array[int]") -> None:
        self._counts.follow(SORTS.index(of), slots, self._pools.columns(of, slots))

    def hear_health(
        self, counts: Mapping[str, Mapping[str, tuple[int, int]]], unwell: Mapping[str, Mapping[str, int]]
    ) -> None:
        """Takes a round's `News.health` and `News.unwell`."""
        for name, by_pool in counts.items():
            self._brakes[name].hear(by_pool, unwell.get(name, {}))

    def hear_sites(self, health: Mapping[str, Mapping[str, SiteHealth]]) -> None:
        """Takes a round's `News.sites`."""
        for wait in self._waits.values():
            wait.hear(health)

    def hear_silent_hosts(self, is_silent: NDArray[np.bool_]) -> None:
        """Takes whether each slot's host is silent, and looks only at those that have changed."""
        is_listed = np.frombuffer(self._fleet.columns.sorts["host"].traits, np.uint8) != 0
        size = len(is_listed)
        was, now = lengthened(self._is_silent, size)[:size], lengthened(is_silent, size)[:size]
        slots = np.flatnonzero((was != now) & is_listed).astype(np.int32)
        changed = sorted(self._fleet.names_at("host", slots.tobytes()))
        for host in changed:
            if host in self._silent_hosts:
                del self._silent_hosts[host]
            else:
                self._silent_hosts[host] = None
        self._tell_silence(changed)

    def _tell_silence(self, hosts: list[str]) -> None:
        known = self._fleet.targets["host"]
        if hosts := [host for host in hosts if host in known]:
            silent = bytes(host in self._silent_hosts for host in hosts)
            self._count_silence(array("i", [known[host] for host in hosts]), silent)

    def _count_silence(self, slots: "array[int]", silent: bytes) -> None:
        self._counts.follow(_HOST, slots, silent=silent)
        self._is_silent = lengthened(self._is_silent, max(slots) + 1)
        self._is_silent[slots] = np.frombuffer(silent, np.bool_)
        self._has_news = True

    # Barriers

    def _set_barrier(self, barrier: Barrier, pool: str, state: int) -> None:
        if (number := self._barrier_numbers.get(barrier)) is not None:
            self._counts.set_barrier(number, self._pools.number(self._label_of(barrier), pool), state)
            self._has_news = True

    def _label_of(self, barrier: Barrier) -> str:
        return SITE if barrier.type == "source" else self._brakes[barrier.name].label

    def _close_only(self, barrier: Barrier, reasons: dict[str, str]) -> None:
        for pool in reasons.keys() ^ self._reasons[barrier].keys():
            self._set_barrier(barrier, pool, CLOSED if pool in reasons else OPEN)
        self._reasons[barrier] = reasons

    def _update_waits(self, proposals: Sequence[Proposal]) -> None:
        """Call it before `_update_barriers`, which takes the new pools."""
        for name, site in sorted(ending for proposal in proposals for ending in proposal.endings):
            self._waits[name].note_ending(site)
        for wait in self._waits.values():
            for site in wait.changed:
                self._pools.number(SITE, site)
        for name, wait in self._waits.items():
            wait.changed.update(pool for label, pool in self._pools.new if label == SITE)
            for site, change in wait.take_changes():
                for with_shadows in False, True:
                    self._add_places(name, site, with_shadows, change)

    def _add_places(self, name: str, pool: str, with_shadows: bool, change: int) -> None:
        label = SITE if name in self._waits else pool_label(self._tables.budgets[name])
        number, self._has_news = self._pools.number(label, pool), True
        self._counts.add_places(self._tables.budget_numbers[name], number, with_shadows, change)

    def _update_barriers(self) -> None:
        new_pools, self._pools.new = self._pools.new, []
        for name, brake in self._brakes.items():
            brake.changed.update(pool for label, pool in new_pools if label == brake.label)
            for pool in brake.changed:
                self._set_barrier(Barrier("brake", name), pool, brake.barrier(pool))
            if (brake.changed or self._are_doubts_stale) and (
                doubt := Barrier("doubt", name)
            ) in self._reasons:
                self._close_only(doubt, brake.doubts())
            brake.changed.clear()
        self._are_doubts_stale = False
        if _SOURCE in self._reasons:
            self._close_only(_SOURCE, dict.fromkeys(self._unread_sites(), SOURCE_UNREAD))

    def _unread_sites(self) -> list[str]:
        return [site for site in self._controls.sources if self._controls.is_source_unread(site, self._clock)]

    # The exchange

    def rule(self, proposals: Sequence[Proposal], first_number: int) -> list[Rulings]:
        """Answers each decider's proposal. The grants are numbered from `first_number` on."""
        if self._waits:
            self._update_waits(proposals)
        self._update_barriers()
        if not (self._has_news or any(p.shares or p.waiters or p.asks or p.pinned for p in proposals)):
            return [Rulings(proposal.position) for proposal in proposals]
        for proposal in proposals:
            for place in proposal.pinned:
                self._add_places(*place)
        fleet = self._fleet
        replies = self._counts.rule(
            b"".join([proposal.shares for proposal in proposals]),
            [proposal.waiters for proposal in proposals],
            [proposal.asks for proposal in proposals],
            first_number,
            UNCONFIRMED * bool(fleet.having("service", "unconfirmed"))
            | UNSURE * bool(fleet.having("service", "unsure")),
            CALLED_MAX,
        )
        self._has_news = any(reply.rulings for reply in replies)
        for _, number, pool_number, _ in self._counts.pressed() if self._brakes else ():
            brake = self._brakes[self._tables.barriers[number].name]
            brake.press(self._pools.names[brake.label][pool_number])
        return [
            Rulings(proposal.position, reply.rulings, [self._word(*m) for m in reply.mentions], reply.grants)
            for proposal, reply in zip(proposals, replies, strict=True)
        ]

    def _word(self, rule_type: int, operand: int, number: int, used: int) -> str | Waited:
        """Words one of `Reply.mentions`."""
        if rule_type == BUDGET:
            return self._waits[self._budget_names[operand]].explain(self._pools.names[SITE][number], used)
        if rule_type != BARRIER:
            return self._fleet.name_at("service", number)
        barrier = self._tables.barriers[operand]
        pool = self._pools.names[self._label_of(barrier)][number]
        return (
            self._brakes[barrier.name].reason(pool)
            if barrier.type == "brake"
            else self._reasons[barrier][pool]
        )

    def take_budget_uses(self) -> dict[str, list[BudgetUse]]:
        """Returns all the budgets in use in each scope where one has changed since the last call."""
        changed = set[str]()
        for number, pool, used, limit in self._counts.take_uses():
            if (rule := self._tables.budgets.get(name := self._budget_names[number])) is None:
                continue
            scope = scope_of(rule, self._pools.names[pool_label(rule)][pool])
            if used:
                use, uses = BudgetUse(name, scope, used, limit), self._uses.setdefault(scope, {})
                if uses.get(name) != use:
                    uses[name] = use
                    changed.add(scope)
            elif name in self._uses.get(scope, ()):
                del self._uses[scope][name]
                changed.add(scope)
        return {scope: sorted(self._uses[scope].values()) for scope in changed}
