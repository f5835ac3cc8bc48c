"""The whole cluster at a glance: what `galewatch status` and the console show."""

import msgspec
from aiohttp import web

from galewatch.gate import api
from galewatch.gateway.controls import ControlsView
from galewatch.gateway.decisions import ActionState
from galewatch.gateway.http import BACKEND, authorize, json_response, query_number

LIST_LIMIT_MAX = 100_000

routes = web.RouteTableDef()


class Counts(msgspec.Struct):
    """The lists' full lengths, and what has no list."""

    awaiting_approval: int
    unknown: int
    unfinished: int
    in_force: int
    open_slots: int
    blocked: int
    silent_series: int

    @classmethod
    def of(cls, seen: api.Overview) -> "Counts":
        return cls(
            awaiting_approval=sum(act.approve_by is not None for act in seen.unfinished),
            unknown=sum(act.state == "unknown" for act in seen.unfinished),
            unfinished=len(seen.unfinished),
            in_force=len(seen.in_force),
            open_slots=seen.open_slots,
            blocked=seen.blocked,
            silent_series=seen.silent_series,
        )


class PageView(msgspec.Struct):
    summary: str
    details: dict[str, str]
    delivered: bool


class OverviewView(msgspec.Struct):
    version: int
    """Of the policy and inventory."""
    decisions: int
    controls: ControlsView
    machines: list[api.WorkerView]
    counts: Counts
    unfinished: list[ActionState]
    """Those that wait for a person come first."""
    in_force: list[api.InForce]
    budgets: list[api.BudgetUse]
    """Those in use, the fullest first."""
    pages: list[PageView]
    """Of the last hour, the newest first."""


@routes.get("/v1/overview")
async def get_overview(request: web.Request) -> web.Response:
    authorize(request, "read")
    backend, limit = request.app[BACKEND], query_number(request, "limit", 100, 1, LIST_LIMIT_MAX)
    index = await backend.head_index()
    seen = await backend.gates.ask_any(api.OVERVIEW, index)
    unfinished = sorted(seen.unfinished, key=lambda a: (a.state != "unknown", a.approve_by is None, a.fence))
    return json_response(
        OverviewView(
            version=backend.settings.version,
            decisions=(await backend.gates.ask_any(api.DECISIONS, api.Read(index, 2**62, 1))).total,
            controls=ControlsView.of(backend.settings),
            machines=seen.workers,
            counts=Counts.of(seen),
            unfinished=msgspec.convert(unfinished[:limit], list[ActionState], from_attributes=True),
            in_force=seen.in_force[::-1][:limit],
            budgets=sorted(seen.budgets, key=lambda use: -use.used / max(use.limit, 1))[:limit],
            pages=[PageView(page.summary, page.details, page.delivered) for page in seen.pages[::-1][:limit]],
        )
    )
