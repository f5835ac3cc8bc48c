"""The whole cluster at a glance: what `galewatch status` and the console show."""

import asyncio
import functools

import msgspec
from aiohttp import web

from galewatch.actuators import api as executor_api
from galewatch.cluster.config import Port
from galewatch.gate import api
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.incident_views import IncidentTotals, IncidentView
from galewatch.gate.state.page import PAGER, Page
from galewatch.gateway.api import neighbours
from galewatch.gateway.api.controls import ControlsView
from galewatch.gateway.api.decisions import ActionState
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.http.http import BACKEND, authorize, head_of, json_response, query_number, takes_turns
from galewatch.log import api as log_api
from galewatch.wire.fanout import Fanout

LIST_LIMIT_MAX = 100_000

routes = web.RouteTableDef()


class Counts(msgspec.Struct):
    """The lists' full lengths, and what has no list."""

    awaiting_approval: int
    unknown: int
    unfinished: int
    in_force: int
    shadows: int
    """Those among `in_force` that were never executed."""
    half_done: int
    """Those among `in_force` that were left so."""
    departed: int
    pages: int
    open_slots: int
    blocked: int
    silent_series: int

    @classmethod
    def of(cls, seen: api.Overview) -> "Counts":
        return cls(
            awaiting_approval=seen.awaiting_approval,
            unknown=seen.unfinished_by_state.get("unknown", 0),
            unfinished=sum(seen.unfinished_by_state.values()),
            in_force=sum(seen.effects.in_force.values()),
            shadows=seen.effects.shadows,
            half_done=seen.effects.half_done,
            departed=seen.effects.departed,
            pages=len(seen.pages),
            open_slots=seen.open_slots,
            blocked=seen.blocked,
            silent_series=seen.silent_series,
        )


class MachineView(api.WorkerView, frozen=True):
    problem: str | None
    """None if it is well. What takes it out of service comes before any warning."""
    down: bool
    """It is out of service, in whole or in part."""


class PageView(msgspec.Struct):
    key: str
    summary: str
    details: dict[str, str]
    time: float
    delivered: bool
    resolved: bool
    incident: int | None = None
    """The incident whose page goes to the pager in its place, or whose own page it is."""

    @classmethod
    def of(cls, page: Page) -> "PageView":
        incident = page.incident or (None if page.for_pager else page.replaced_by.get(PAGER))
        return cls(page.key, page.summary, page.details, page.time, page.delivered, page.resolved, incident)


class OverviewView(msgspec.Struct):
    version: int
    """Of the policy and inventory."""
    decisions: int
    cannot_decide: str | None
    """Why nothing can be decided, although the log has its majority."""
    controls: ControlsView
    machines: list[MachineView]
    counts: Counts
    unfinished: list[ActionState]
    """Those that wait for a person come first."""
    in_force: list[api.InForce]
    """Those left half done come first, and shadows last."""
    departed: list[api.Departed]
    """Resolving one frees its budget, and ends its page."""
    budgets: list[api.BudgetUse]
    budgets_in_use: int
    """Those in use, the fullest first."""
    pages: list[PageView]
    """Those that stand, and then those resolved in the last hour. The newest come first. A page that
    went to nobody, since an incident's page stands for it everywhere, is left out."""
    incidents: list[IncidentView]
    """As in `GET /v1/incidents`."""
    incident_totals: IncidentTotals


@routes.get("/v1/overview")
@takes_turns
async def get_overview(request: web.Request) -> web.Response:
    authorize(request, "read")
    backend, limit = request.app[BACKEND], query_number(request, "limit", 100, 1, LIST_LIMIT_MAX)
    index = head_of(request).index
    await backend.names.reach_settings(index)
    (outages, warnings), gateways = await asyncio.gather(
        _problems_of_members(backend), neighbours.answering(request.app, backend.settings.machines)
    )
    silent = (machine.name for machine in backend.settings.machines if machine.name not in gateways)
    outages = dict.fromkeys(silent, "No answer from its gateway.") | outages
    seen = await backend.gates.ask_any(api.OVERVIEW, api.OverviewWanted(index, limit))
    pages = sorted(seen.pages, key=lambda page: (page.resolved, -page.number))
    return json_response(
        OverviewView(
            version=backend.settings.version,
            decisions=(await backend.gates.ask_any(api.DECISIONS, api.ReadDecisions(index, 2**62, 1))).total,
            cannot_decide=_why_undecided(seen.workers, backend.settings.controls),
            controls=ControlsView.of(backend.settings),
            machines=[_machine(one, outages.get(one.name), warnings.get(one.name)) for one in seen.workers],
            counts=Counts.of(seen),
            unfinished=msgspec.convert(seen.unfinished, list[ActionState], from_attributes=True),
            in_force=seen.in_force,
            departed=seen.departed,
            budgets=sorted(seen.budgets, key=lambda use: -use.used / max(use.limit, 1))[:limit],
            budgets_in_use=len(seen.budgets),
            pages=list(map(PageView.of, pages[:limit])),
            incidents=seen.incidents,
            incident_totals=seen.incident_totals,
        )
    )


def _why_undecided(workers: list[api.WorkerView], controls: Controls) -> str | None:
    if controls.is_halted:
        return "deciding has failed again and again"
    with_groups = [worker for worker in workers if worker.groups] or workers
    if len({worker.zone for worker in with_groups if worker.voting}) < 2:
        return "an action takes votes from two zones, and the replicas of fewer are voting"
    return None


def _machine(worker: api.WorkerView, outage: str | None, warning: str | None) -> MachineView:
    outage = outage or (None if worker.voting else "Its replicas are not voting.")
    problem = " ".join(filter(None, (outage, warning))) or None
    return MachineView(**msgspec.structs.asdict(worker), problem=problem, down=bool(outage))


@functools.cache
def _fanout(backend: Backend, port: Port) -> Fanout:
    return Fanout(backend.local_machine, port)


async def _problems_of_members(backend: Backend) -> tuple[dict[str, str], dict[str, str]]:
    """Outages and warnings, by machine.

    The gate cannot tell: a machine whose own log hangs goes on reporting through the others.
    """
    members = [machine for machine in backend.settings.machines if machine.holds_log]
    logs, gates, executors = await asyncio.gather(
        _fanout(backend, Port.LOG).ask(members, log_api.STATUS, None),
        _fanout(backend, Port.GATE).ask(members, api.STATUS, None),
        _fanout(backend, Port.EXECUTOR).ask(members, executor_api.TROUBLES, None),
    )
    outages, answers = {}, {"log": set(logs), "gate": set(gates), "executor": set(executors)}
    for name in (member.name for member in members):
        if silent := [process for process, answered in answers.items() if name not in answered]:
            outages[name] = f"No answer from its {' or '.join(silent)}."
        elif waiting_for := logs[name].waiting_for:
            outages[name] = f"It waits for {waiting_for}."
    return outages, {name: its.present[0].summary for name, its in executors.items() if its.present}
