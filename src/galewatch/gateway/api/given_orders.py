"""Lists who ordered what."""

import math

from aiohttp import web
from msgspec.structs import replace

from galewatch.gate.given_order import ORDERS, OrderSearch
from galewatch.gateway.api.decisions import PAGE_BYTES_MAX, query_time
from galewatch.gateway.http.http import (
    BACKEND,
    head_of,
    lines_response,
    query_limit,
    query_number,
    takes_turns,
)

LIMIT_MAX = 100_000

routes = web.RouteTableDef()


@routes.get("/v1/orders")
@takes_turns
async def get_orders(request: web.Request) -> web.Response:
    search = OrderSearch(
        index=head_of(request).index,
        after=query_number(request, "after", 0, 0),
        limit=query_limit(request, LIMIT_MAX, LIMIT_MAX),
        since=query_time(request, "since") if "since" in request.query else -math.inf,
        by=request.query.get("by"),
        target=request.query.get("target"),
    )
    lines = bytearray()
    while search.limit and len(lines) < PAGE_BYTES_MAX:
        found = await request.app[BACKEND].gates.ask_any(ORDERS, search)
        lines += found.lines
        if found.go_on_after is None:
            break
        search = replace(search, after=found.go_on_after, limit=search.limit - found.count)
    return lines_response(lines)
