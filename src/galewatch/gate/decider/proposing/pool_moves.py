"""Keeps a target's places in the pools that it leaves, by a change of label or by leaving the inventory.

Otherwise relabelling or deleting a drained host would refund its pool's budget.
"""

from msgspec.structs import replace

from galewatch.gate.decider.proposing.shares import Shares
from galewatch.gate.decider.target_state import FormerPool, TargetState
from galewatch.gate.rulebook.inventory_summary import FleetSummary
from galewatch.gate.rulebook.rule_tables import RuleTables
from galewatch.policy.pools import pool_label
from galewatch.policy.schema import Target


class PoolMoves:
    def __init__(self, fleet: FleetSummary, tables: RuleTables, shares: Shares) -> None:
        self._fleet, self._tables, self._shares = fleet, tables, shares

    def relabelled(self, of: Target, target: str, state: TargetState, labels: dict[str, str]) -> TargetState:
        """Returns the state of a target that had these labels until the last patch."""
        if target not in self._fleet.targets[of]:
            return self._departed(of, state, labels)
        former = {(pool.rule, pool.label, pool.pool): pool for pool in state.former_pools}
        for name, (real, every) in self._shares.place_counts(of, state).items():
            label = pool_label(self._tables.budgets[name])
            if (pool := labels.get(label, "")) != self._fleet.label(of, target, label):
                former[name, label, pool] = FormerPool(name, label, pool, real, every)
        former_pools = tuple(sorted(former.values()))
        return state if former_pools == state.former_pools else replace(state, former_pools=former_pools)

    def _departed(self, of: Target, state: TargetState, labels: dict[str, str]) -> TargetState:
        """Notes its pools on the places that it has just left behind. Its rack is there already."""
        budgets = (
            rule for name, rule in self._tables.budgets.items() if self._tables.budget_sorts[name] == of
        )
        names = sorted({pool_label(rule) for rule in budgets if rule.per not in ("fleet", "rack")})
        if not (names and (state.spent or state.departures)):
            return state
        pools = tuple((name, labels.get(name, "")) for name in names)
        return replace(
            state,
            spent=tuple(replace(spent, pools=spent.pools or pools) for spent in state.spent),
            departures=tuple(replace(left, pools=left.pools or pools) for left in state.departures),
        )

    def reviewed(self, of: Target, state: TargetState) -> TargetState:
        """Returns its state with no more places in each former pool than it now has in that budget."""
        former_pools = tuple(self._shares.lasting_former_pools(of, state))
        return state if former_pools == state.former_pools else replace(state, former_pools=former_pools)
