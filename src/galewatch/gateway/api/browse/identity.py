"""Who the caller is, so that the console offers only what would be allowed."""

from typing import get_args

import msgspec
from aiohttp import web

from galewatch.gate.records import Role, Scope
from galewatch.gateway.http.http import authorize, grant_of, json_response

routes = web.RouteTableDef()


class Identity(msgspec.Struct, omit_defaults=True):
    name: str
    may: list[Role]
    """Its roles, and those that they include."""
    scope: Scope | None = None
    """If it is limited to some targets: it may give orders for those that match any of these selectors."""


@routes.get("/v1/whoami")
async def get_identity(request: web.Request) -> web.Response:
    name, grant = authorize(request, "read"), grant_of(request)
    scope = grant.scope_for("approve") if grant.may("approve") else None
    return json_response(Identity(name, list(filter(grant.may, get_args(Role))), scope))
