"""The gate's state, arranged for a person."""

from galewatch.gate.api import BudgetUse, Departed, InForce, Overview, WorkerView
from galewatch.gate.arbiter.cases import Blocked
from galewatch.gate.gate import Gate
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.roster import Worker
from galewatch.policy.world import split_key


def _crew_view(crew: list[Worker], clock: Clock) -> WorkerView:
    """One machine's workers as one. Those that have no groups count only if none has."""
    machine, busy = crew[0].machine, [worker for worker in crew if worker.groups] or crew[:1]
    groups, is_voting = sum(len(worker.groups) for worker in busy), all(w.is_voting(clock) for w in busy)
    return WorkerView(machine.name, machine.zone, groups, is_voting, min(worker.prefix for worker in busy))


def overview(gate: Gate) -> Overview:
    memory, arbiter = gate.memory, gate.arbiter
    return Overview(
        workers=[_crew_view(memory.roster.crew(one.name), gate.clock) for one in memory.roster.machines],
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
