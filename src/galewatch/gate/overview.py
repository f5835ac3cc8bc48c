"""The gate's state, arranged for a person."""

from galewatch.gate.api import BudgetUse, InForce, Overview, WorkerView
from galewatch.gate.gate import Gate
from galewatch.policy.schema import Budget
from galewatch.policy.world import Need, split_key


def overview(gate: Gate) -> Overview:
    memory, cases = gate.memory, gate.slots.cases.values()
    budgets = {
        BudgetUse(name, *gate.rules.budget_use(rule, target)): None
        for name, rule in gate.world.policy.rules.items()
        if isinstance(rule, Budget)
        for target in sorted(gate.actions.holdings.targets[rule.action])
        if gate.world.knows(Need(rule.action, target))
    }
    return Overview(
        workers=[
            WorkerView(
                name, worker.machine.zone, len(worker.groups), worker.is_voting(gate.clock), worker.prefix
            )
            for name, worker in memory.roster.workers.items()
        ],
        open_slots=sum(case.slot is not None for case in cases),
        blocked=sum(case.rests == "blocked" for case in cases),
        silent_series=memory.silent_series,
        unfinished=list(gate.actions.live.values()),
        in_force=[
            InForce(kind, split_key(key)[1], force.by, force.action, force.shadow)
            for key, dossier in memory.dossiers.items()
            for kind, force in dossier.in_force.items()
        ],
        budgets=list(budgets),
        pages=list(memory.totals.pages.values()),
    )
