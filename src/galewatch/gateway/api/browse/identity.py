"""Who the caller is, so that the console offers only what would be allowed."""

from typing import get_args

import msgspec
from aiohttp import web

from galewatch.gate.records import Role
from galewatch.gateway.http.http import BACKEND, authorize, json_response

routes = web.RouteTableDef()


class Identity(msgspec.Struct):
    name: str
    may: list[Role]
    """Its roles, and those that they include."""


@routes.get("/v1/whoami")
async def get_identity(request: web.Request) -> web.Response:
    name = authorize(request, "read")
    grant = next(one for one in request.app[BACKEND].tokens.listed() if one.name == name)
    return json_response(Identity(name, list(filter(grant.may, get_args(Role)))))
