"""The gate's state, arranged for a person."""

from galewatch.gate.api import BudgetUse, Departed, InForce, Overview, WorkerView
from galewatch.gate.arbiter.cases import Blocked
from galewatch.gate.gate import Gate
from galewatch.policy.world import split_key


def overview(gate: Gate) -> Overview:
    memory, arbiter = gate.memory, gate.arbiter
    return Overview(
        workers=[
            WorkerView(
                name, worker.machine.zone, len(worker.groups), worker.is_voting(gate.clock), worker.prefix
            )
            for name, worker in memory.roster.workers.items()
        ],
        open_slots=len(arbiter.cases.open),
        blocked=sum(isinstance(case.state, Blocked) for case in arbiter.state.cases.values()),
        silent_series=arbiter.state.silent_series,
        unfinished=list(arbiter.targets.live.values()),
        in_force=[
            InForce(
                kind,
                split_key(key)[1],
                force.by,
                force.action,
                force.shadow,
                force.half_done or bool(force.half_undone),
                force.actuator,
            )
            for key, state in arbiter.state.targets.items()
            for kind, force in state.in_force.items()
            if kind in gate.world.undos or arbiter.commons.holdings.is_counted(kind)
        ],
        budgets=[BudgetUse(*use) for use in arbiter.commons.holdings.budgets_in_use()],
        departed=[
            Departed(one.kind, split_key(key)[1], one.action, one.holds_budget)
            for key, state in arbiter.state.targets.items()
            for one in state.departures
            if one.holds_budget or one.returned
        ],
        pages=list(memory.pages.listed.values()),
    )
