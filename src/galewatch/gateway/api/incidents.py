"""Incidents, the orders that name one, and retries."""

from typing import Annotated, Literal, cast

import msgspec
from aiohttp import web
from msgspec import Meta

from galewatch.gate import records
from galewatch.gate.state.incident_views import INCIDENTS, IncidentsWanted
from galewatch.gateway.api.controls import KindName, Reasoned, read_order, signature
from galewatch.gateway.api.orders import obey
from galewatch.gateway.http.http import (
    BACKEND,
    authorize,
    head_of,
    json_response,
    lines_response,
    query_number,
    takes_turns,
)
from galewatch.policy.inventory import Id

LIMIT_MAX = 100_000
NUMBER_MAX = 2**63 - 1

routes = web.RouteTableDef()


class _KindOrder(Reasoned, kw_only=True):
    kind: KindName
    prefix: Annotated[int, Meta(ge=0, le=NUMBER_MAX)] | None = None
    """The order covers only what was waiting, or had halted, at this position. By default it is the head."""


class RetryOrder(_KindOrder, kw_only=True):
    target: Id


class IncidentOrder(_KindOrder, kw_only=True):
    at_most: Annotated[int, Meta(ge=1, le=NUMBER_MAX)] | None = None
    """Covers no more targets than this, those with the oldest actions first."""


class Covered(msgspec.Struct):
    covered: int
    """How many targets the order has covered."""
    left: int
    """How many more it would have covered but for `at_most`."""
    targets: tuple[str, ...]
    """The first 20 that it has covered."""


def _incident_id(request: web.Request) -> int:
    text = request.match_info["id"]
    if not (text.isascii() and text.isdecimal() and len(text) < 19 and int(text)):
        raise web.HTTPNotFound(text=f"there is no incident {text!r}: an incident's id is a number from 1")
    return int(text)


@routes.get("/v1/incidents")
@takes_turns
async def get_incidents(request: web.Request) -> web.Response:
    authorize(request, "read")
    limit = query_number(request, "limit", LIMIT_MAX, 1, LIMIT_MAX)
    wanted = IncidentsWanted(head_of(request).index, limit, rack=request.query.get("rack"))
    found = await request.app[BACKEND].gates.ask_any(INCIDENTS, wanted)
    return lines_response(msgspec.json.Encoder().encode_lines(found))


@routes.get("/v1/incidents/{id}")
async def get_incident(request: web.Request) -> web.Response:
    authorize(request, "read")
    with_members = bool(query_number(request, "members", 1, 0, 1))
    wanted = IncidentsWanted(head_of(request).index, id=_incident_id(request), with_members=with_members)
    if not (found := await request.app[BACKEND].gates.ask_any(INCIDENTS, wanted)):
        raise web.HTTPNotFound(text=f"there is no incident {wanted.id}. `galewatch incidents` lists them")
    return json_response(found[0])


@routes.post("/v1/incidents/{id}/approve")
@routes.post("/v1/incidents/{id}/cancel")
@routes.post("/v1/incidents/{id}/retry")
async def post_incident_order(request: web.Request) -> web.Response:
    verb = cast(Literal["approve", "cancel", "retry"], request.path.rpartition("/")[2])
    role: records.Role = "operate" if verb == "retry" else "approve"
    given = await read_order(request, IncidentOrder, role=role)
    named = _incident_id(request), verb, given.kind, _prefix(request, given), given.at_most
    return await _obey(request, records.IncidentOrder(*named, **signature(request, given, role)))


@routes.post("/v1/retry")
async def post_retry(request: web.Request) -> web.Response:
    given = await read_order(request, RetryOrder)
    order = records.Retry(given.kind, given.target, _prefix(request, given), **signature(request, given))
    return await _obey(request, order)


def _prefix(request: web.Request, given: _KindOrder) -> int:
    return head_of(request).position if given.prefix is None else given.prefix


async def _obey(request: web.Request, order: records.Retry | records.IncidentOrder) -> web.Response:
    answer = await obey(request, order)
    return json_response(Covered(answer.covered, answer.left, answer.targets))
