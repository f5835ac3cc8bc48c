"""Decisions out, actions' states, and operators' own actions."""

import asyncio
from typing import Annotated

import msgspec
from aiohttp import web

from galewatch.gate import api, records
from galewatch.gateway.backend import Backend
from galewatch.gateway.http import (
    BACKEND,
    authorize,
    json_response,
    lines_response,
    query_limit,
    query_number,
    read_json,
)
from galewatch.policy.schema import Params

DECISIONS_LIMIT_MAX = 100_000
WAIT_S_MAX = 3600
QUORUM_CHECK_EVERY_S = 0.4
"""A held request must still be refused within 3 s of the quorum's loss."""

routes = web.RouteTableDef()


@routes.get("/v1/decisions")
async def get_decisions(request: web.Request) -> web.Response:
    authorize(request, "read")
    backend, after = request.app[BACKEND], query_number(request, "after", 0, 0)
    limit = query_limit(request, 1000, DECISIONS_LIMIT_MAX)
    if not limit:
        return lines_response(b"")
    loop = asyncio.get_running_loop()
    deadline = loop.time() + query_number(request, "wait", 0.0, 0, WAIT_S_MAX)
    while True:
        wait_s = max(0.0, min(QUORUM_CHECK_EVERY_S, deadline - loop.time()))
        index = await backend.head_index()
        found = await backend.decisions.read(api.Read(index, after, limit, wait_s))
        if found.lines or loop.time() >= deadline or request.transport is None:
            break
    lines = list(found.lines)
    while lines and len(lines) < min(limit, found.total - after):
        read = api.Read(found.index, after + len(lines), min(limit, found.total - after) - len(lines))
        lines += (await backend.gates.ask_any(api.DECISIONS, read)).lines
    return lines_response(b"\n".join([*lines, b""]))


async def read_decision(backend: Backend, number: int) -> bytes:
    found = await backend.gates.ask_any(api.DECISIONS, api.Read(await backend.head_index(), number - 1, 1))
    if not found.lines:
        raise web.HTTPNotFound(text=f"there is no decision {number}: the latest is {found.total}")
    return found.lines[0]


class OwnAction(msgspec.Struct, forbid_unknown_fields=True):
    key: Annotated[str, msgspec.Meta(min_length=1, max_length=200)]
    kind: str
    target: str
    prefix: Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
    params: Params = {}
    override_hold_down: bool = False
    reason: str = ""


@routes.post("/v1/actions")
async def post_action(request: web.Request) -> web.Response:
    author, backend = authorize(request, "operate"), request.app[BACKEND]
    own = await read_json(request, OwnAction)
    answer = await backend.order(records.Request(**msgspec.structs.asdict(own), author=author), resend=True)
    return json_response(msgspec.Raw(await read_decision(backend, answer.decision or 0)))


class ActionState(msgspec.Struct):
    id: str
    state: str
    kind: str
    target: str
    params: Params
    by: str
    fence: int
    attempt: int
    approve_by: float | None
    note: str
    finished: float | None
    finished_position: int | None


async def read_action(backend: Backend, action: str) -> ActionState:
    number, index, found = action.rpartition("-")[2], await backend.head_index(), None
    if number.isascii() and number.isdigit() and len(number) < 19 and int(number):
        found = await backend.gates.ask_any(api.ACTION, api.Lookup(index, int(number)))
    state = msgspec.json.decode(found, type=ActionState) if found else None
    if state is None or state.id != action:
        raise web.HTTPNotFound(text=f"there is no action {action!r}")
    return state


@routes.get("/v1/actions/{id}")
async def get_action(request: web.Request) -> web.Response:
    authorize(request, "read")
    return json_response(await read_action(request.app[BACKEND], request.match_info["id"]))
