"""The gate's state, arranged for a person."""

from galewatch.gate.api import Departed, InForce, Overview, WorkerView
from galewatch.gate.arbiter.commons.holdings import kinds_that_count
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.roster import Worker
from galewatch.gate.view.view import View
from galewatch.policy.world import split_key


def _crew_view(crew: list[Worker], clock: Clock) -> WorkerView:
    """One machine's workers as one. Those that have no groups count only if none has."""
    machine, busy = crew[0].machine, [worker for worker in crew if worker.groups] or crew[:1]
    groups, is_voting = sum(len(worker.groups) for worker in busy), all(w.is_voting(clock) for w in busy)
    return WorkerView(machine.name, machine.zone, groups, is_voting, min(worker.prefix for worker in busy))


def overview(view: View) -> Overview:
    lasting = kinds_that_count(view.kinds).union(view.kinds.lasting)
    return Overview(
        workers=[_crew_view(view.roster.crew(one.name), view.clock) for one in view.roster.machines],
        open_slots=view.counts.open_slots,
        blocked=view.counts.blocked,
        silent_series=view.counts.silent_series,
        unfinished=list(view.live.values()),
        in_force=[
            InForce(
                kind,
                split_key(key)[1],
                force.by,
                force.action,
                force.shadow,
                force.half_done or bool(force.half_undone),
                force.actuator,
                view.kinds.policy.actions[kind].verb or "",
                force.is_bypassed,
                force.cluster,
            )
            for key, state in view.targets.items()
            for kind, force in state.forces()
            if kind in lasting
        ],
        budgets=sorted(use for uses in view.budgets.values() for use in uses),
        departed=[
            Departed(one.kind, split_key(key)[1], one.action, one.holds_budget)
            for key, state in view.targets.items()
            for one in state.departures
            if one.holds_budget or one.returned
        ],
        pages=list(view.memory.pages.listed.values()),
    )
