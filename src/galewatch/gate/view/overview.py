"""The gate's state, arranged for a person."""

from operator import attrgetter

from galewatch.gate.api import Departed, InForce, Overview, WorkerView
from galewatch.gate.rulebook.rule_tables import kinds_that_count
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.roster import RosterWorker
from galewatch.gate.view.view import GateView
from galewatch.policy.world import split_key


def _crew_view(crew: list[RosterWorker], clock: Clock) -> WorkerView:
    """One machine's workers as one. Those that have no groups count only if none has."""
    machine, busy = crew[0].machine, [worker for worker in crew if worker.groups] or crew[:1]
    groups, is_voting = sum(len(worker.groups) for worker in busy), all(w.is_voting(clock) for w in busy)
    return WorkerView(machine.name, machine.zone, groups, is_voting, min(worker.prefix for worker in busy))


def overview(view: GateView) -> Overview:
    lasting = kinds_that_count(view.kinds).union(view.kinds.lasting)
    # The order of the view's tables depends on the layout, so each list has an order of its own.
    in_force = sorted(
        (active_effect.finished, key, name, kind, active_effect)
        for key, state in view.targets.items()
        for name, active_effect in state.in_force.items()
        if (kind := active_effect.kind(name)) in lasting
    )
    departed = sorted(key for key, state in view.targets.items() if state.departures)
    return Overview(
        workers=[_crew_view(view.roster.crew(one.name), view.clock) for one in view.roster.machines],
        open_slots=view.counts.open_slots,
        blocked=view.counts.blocked,
        silent_series=view.counts.silent_series,
        unfinished=sorted(view.live.values(), key=attrgetter("number")),
        in_force=[
            InForce(
                kind,
                split_key(key)[1],
                active_effect.by,
                active_effect.action,
                active_effect.shadow,
                active_effect.half_done or bool(active_effect.half_undone),
                active_effect.actuator,
                view.kinds.policy.actions[kind].verb or "",
                active_effect.is_bypassed,
                active_effect.cluster,
            )
            for _, key, _, kind, active_effect in in_force
        ],
        budgets=sorted(use for uses in view.budgets.values() for use in uses),
        departed=[
            Departed(departure.kind, split_key(key)[1], departure.action, departure.holds_budget)
            for key in departed
            for departure in view.targets[key].departures
            if departure.holds_budget or departure.returned
        ],
        pages=list(view.memory.pages.listed.values()),
    )
