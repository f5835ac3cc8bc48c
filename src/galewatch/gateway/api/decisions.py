"""Decisions out, actions' states, and operators' own actions."""

import asyncio
import math
from typing import Annotated, get_args

import msgspec
from aiohttp import web

from galewatch.errors import InvalidInput
from galewatch.gate import api, records
from galewatch.gate.decisions import Outcome
from galewatch.gate.history.rows import CHUNK_ROWS
from galewatch.gate.state.actions import Judgement, number_of
from galewatch.gateway.api.orders import obey
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.http.http import (
    BACKEND,
    authorize,
    check_tokens,
    current_names,
    head_of,
    json_response,
    lines_response,
    query_limit,
    query_number,
    read_json,
)
from galewatch.policy.schema import Params

DECISIONS_LIMIT_MAX = 100_000
PAGE_BYTES_MAX = 64 << 20
FIRST_READ_MAX = 128
"""Any number of requests may hold so many decisions. Those that want more take turns."""
OUTCOMES = get_args(Outcome)
WAIT_S_MAX = 3600
GENERATION_AFTER_HEADER = "Galewatch-Generation-After"
"""How many decisions there were when the cluster was last restored. Later numbers may be used again."""
TEXT_MAX = 1024
PARAMS_MAX = 32
QUORUM_CHECK_EVERY_S = 0.4
"""A held request must still be refused within 3 s of the quorum's loss."""

routes = web.RouteTableDef()


@routes.get("/v1/decisions")
async def get_decisions(request: web.Request) -> web.Response:
    authorize(request, "read")
    backend, after = request.app[BACKEND], query_number(request, "after", 0, 0)
    limit = query_limit(request, 1000, DECISIONS_LIMIT_MAX)
    loop, wanted = asyncio.get_running_loop(), _filter(request)
    deadline = loop.time() + query_number(request, "wait", 0.0, 0, WAIT_S_MAX)
    before = query_number(request, "before", 0, 1)
    if before and "wait" in request.query:
        raise InvalidInput("give before or wait, and not both")
    if not limit:
        return lines_response(b"")
    index = head_of(request).index
    while True:
        wait_s = max(0.0, min(QUORUM_CHECK_EVERY_S, deadline - loop.time()))
        first_limit = 1 if before else min(limit, FIRST_READ_MAX)
        found = await backend.decisions.read(api.Read(index, after, first_limit, wait_s, wanted))
        if before:
            numbers = range(after + 1, min(before, found.total + 1))
            lines = await last_page(backend, found.index, numbers, limit, wanted)
        else:
            lines = await _fill_page(backend, found, limit, wanted)
        if lines or loop.time() >= deadline or request.transport is None:
            if backend.settings.controls.generation != head_of(request).latest.generation:
                await current_names(request)
                await backend.names.reach_settings(index)
            response = lines_response(b"\n".join([*lines, b""]))
            response.headers[GENERATION_AFTER_HEADER] = str(backend.settings.controls.generation_after)
            return response
        await check_tokens(request)
        authorize(request, "read")
        after, index = max(after, found.total), head_of(request).index


def _filter(request: web.Request) -> api.Filter | None:
    query = request.query
    if query.get("outcome", "act") not in OUTCOMES:
        raise InvalidInput(f"outcome must be one of {', '.join(OUTCOMES)}")
    wanted = api.Filter(
        query.get("target"),
        query.get("kind"),
        query.get("outcome"),
        query_number(request, "since", 0.0, 0) if "since" in query else -math.inf,
        query_number(request, "until", 0.0, 0) if "until" in query else math.inf,
    )
    return None if wanted == api.Filter() else wanted


async def _fill_page(
    backend: Backend, first: api.Decisions, limit: int, wanted: api.Filter | None
) -> list[bytes]:
    """Reads on through the decisions that existed at the gate's first answer, until the page is full."""
    lines, after, size = list(first.lines), first.looked_to, sum(map(len, first.lines))
    if after < first.total and len(lines) < limit:
        async with backend.decision_readers:
            while after < first.total and len(lines) < limit and size < PAGE_BYTES_MAX:
                read = api.Read(first.index, after, limit - len(lines), filter=wanted)
                found = await backend.gates.ask_any(api.DECISIONS, read)
                lines += found.lines
                after, size = found.looked_to, size + sum(map(len, found.lines))
    return lines


class _Numbered(msgspec.Struct):
    number: int


async def last_page(
    backend: Backend, index: int, numbers: range, limit: int, wanted: api.Filter | None
) -> list[bytes]:
    """The last of these decisions that match. A gate reads only forwards, so this goes back in spans."""
    lines, size = list[bytes](), 0
    async with backend.decision_readers:
        while numbers and len(lines) < limit and size < PAGE_BYTES_MAX:
            span = numbers[-(CHUNK_ROWS if wanted else min(CHUNK_ROWS, limit - len(lines))) :]
            after, matches = span.start - 1, list[bytes]()
            while after < span[-1]:
                read = api.Read(index, after, span[-1] - after, filter=wanted)
                found = await backend.gates.ask_any(api.DECISIONS, read)
                matches += [
                    one for one in found.lines if msgspec.json.decode(one, type=_Numbered).number in span
                ]
                after = found.looked_to
            lines, numbers, size = matches + lines, numbers[: -len(span)], size + sum(map(len, matches))
    return lines[-limit:]


async def read_decision(backend: Backend, number: int) -> bytes:
    found = await backend.gates.ask_any(api.DECISIONS, api.Read(await backend.head_index(), number - 1, 1))
    if not found.lines:
        raise web.HTTPNotFound(text=f"there is no decision {number}: the latest is {found.total}")
    return found.lines[0]


class OwnAction(msgspec.Struct, forbid_unknown_fields=True):
    key: Annotated[str, msgspec.Meta(min_length=1, max_length=200)]
    kind: Annotated[str, msgspec.Meta(max_length=200)]
    target: Annotated[str, msgspec.Meta(max_length=TEXT_MAX)]
    prefix: Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
    params: Annotated[Params, msgspec.Meta(max_length=PARAMS_MAX)] = {}
    override_hold_down: bool = False
    reason: Annotated[str, msgspec.Meta(max_length=1000)] = ""

    def __post_init__(self) -> None:
        for name, value in self.params.items():
            if max(len(name), len(str(value))) > TEXT_MAX:
                raise ValueError(f"a parameter's name and value may each have {TEXT_MAX} characters at most")


@routes.post("/v1/actions")
async def post_action(request: web.Request) -> web.Response:
    author, backend = authorize(request, "operate"), request.app[BACKEND]
    own = await read_json(request, OwnAction)
    answer = await obey(request, records.Request(**msgspec.structs.asdict(own), author=author))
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
    abort: str = ""
    claimed_position: int | None = None
    """Where its latest claim was granted."""
    outcome: Judgement | None = None
    """Whether it helped, once that has been judged."""


async def read_action(backend: Backend, action: str) -> ActionState:
    number, index, found = number_of(action), await backend.head_index(), None
    if number:
        found = await backend.gates.ask_any(api.ACTION, api.ActionLookup(index, action, number))
    state = msgspec.json.decode(found, type=ActionState) if found else None
    if state is None or state.id != action:
        raise web.HTTPNotFound(text=f"there is no action {action!r}")
    return state


@routes.get("/v1/actions/{id}")
async def get_action(request: web.Request) -> web.Response:
    authorize(request, "read")
    return json_response(await read_action(request.app[BACKEND], request.match_info["id"]))
