"""The gate's state, arranged for a person."""

import heapq
import sys
from collections import Counter
from operator import attrgetter, countOf

from galewatch.gate.api import EffectCounts, Overview, WorkerView
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.incident_views import IncidentsWanted
from galewatch.gate.state.roster import RosterWorker
from galewatch.gate.view.view import GateView


def _crew_view(crew: list[RosterWorker], clock: Clock) -> WorkerView:
    """One machine's workers as one. Those that have no groups count only if none has."""
    machine, busy = crew[0].machine, [worker for worker in crew if worker.groups] or crew[:1]
    groups, is_voting = sum(len(worker.groups) for worker in busy), all(w.is_voting(clock) for w in busy)
    return WorkerView(machine.name, machine.zone, groups, is_voting, min(worker.prefix for worker in busy))


def _urgency(act: ActionRecord) -> tuple[bool, bool, int]:
    return act.state != "unknown", act.approve_by is None, act.number


def overview(view: GateView, limit: int = sys.maxsize) -> Overview:
    """`limit` is for the lists of actions, which a storm makes long."""
    effects, live = view.effects, view.live.values()
    effects.refresh()
    return Overview(
        workers=[_crew_view(view.roster.crew(machine.name), view.clock) for machine in view.roster.machines],
        open_slots=view.counts.open_slots,
        blocked=view.counts.blocked,
        silent_series=view.counts.silent_series,
        unfinished=heapq.nsmallest(limit, live, key=_urgency),
        unfinished_by_state=Counter(map(attrgetter("state"), live)),
        awaiting_approval=len(live) - countOf(map(attrgetter("approve_by"), live), None),
        in_force=effects.first_in_force(limit),
        departed=effects.first_departed(limit),
        effects=EffectCounts(+effects.by_kind, effects.shadows, effects.half_done, effects.departures),
        budgets=sorted(use for uses in view.budgets.values() for use in uses),
        pages=[page for page in view.memory.pages.listed.values() if not page.goes_nowhere],
        incidents=view.incidents.show(IncidentsWanted(0, limit), view.memory.controls, view.clock.position),
        incident_totals=view.incidents.totals(),
    )
