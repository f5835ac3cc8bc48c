"""Reports what the agent has done, and what it would have done."""

import math

from aiohttp import web

from galewatch.gate.report import REPORT, ReportWanted
from galewatch.gateway.api.decisions import query_time
from galewatch.gateway.http.http import BACKEND, authorize, head_of, json_response

PATIENCE_S = 20.0
"""A gate's first report since it started reads the whole period from its disk."""

routes = web.RouteTableDef()


@routes.get("/v1/report")
async def get_report(request: web.Request) -> web.Response:
    authorize(request, "read")
    since = query_time(request, "since") if "since" in request.query else -math.inf
    wanted = ReportWanted(head_of(request).index, since)
    return json_response(await request.app[BACKEND].gates.ask_any(REPORT, wanted, PATIENCE_S))
