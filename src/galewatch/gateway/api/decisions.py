"""Decisions out, actions' states, and operators' own actions."""

import asyncio
import math
from typing import Annotated, get_args

import msgspec
from aiohttp import web
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch.gate import api, records
from galewatch.gate.decisions import Outcome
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
from galewatch.policy.schema import Params, Target, inexact
from galewatch.times import duration_s, unix_time

DECISIONS_LIMIT_MAX = 100_000
PAGE_BYTES_MAX = 64 << 20
FIRST_READ_MAX = 128
"""Any number of requests may hold so many decisions. Those that want more take turns."""
OUTCOMES, JUDGEMENTS = get_args(Outcome), get_args(Judgement)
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
    backend, loop, read = request.app[BACKEND], asyncio.get_running_loop(), _read_in(request)
    deadline = loop.time() + query_number(request, "wait", 0.0, 0, WAIT_S_MAX)
    if not read.limit:
        return lines_response(b"")
    while True:
        index, wait_s = head_of(request).index, max(0.0, min(QUORUM_CHECK_EVERY_S, deadline - loop.time()))
        lines, total = await read_page(backend, replace(read, index=index, wait_s=wait_s))
        if lines or not wait_s or request.transport is None:
            if backend.settings.controls.generation != head_of(request).latest.generation:
                await current_names(request)
                await backend.names.reach_settings(index)
            if read.before and request.query.get("order") != "newest":
                lines.reverse()
            response = lines_response(b"\n".join([*lines, b""]))
            response.headers[GENERATION_AFTER_HEADER] = str(backend.settings.controls.generation_after)
            return response
        await check_tokens(request)
        authorize(request, "read")
        read = replace(read, after=max(read.after, total))


def _read_in(request: web.Request) -> api.ReadDecisions:
    query = request.query
    if (order := query.get("order", "oldest")) not in ("oldest", "newest"):
        raise InvalidInput("order must be oldest or newest")
    wanted, before = _filter(request), query_number(request, "before", api.NEWEST * (order == "newest"), 1)
    if before and "wait" in query:
        raise InvalidInput(f"give {'before' if 'before' in query else 'order=newest'} or wait, and not both")
    if wanted and wanted.judgement and query_number(request, "wait", 0.0, 0, WAIT_S_MAX):
        raise InvalidInput(f"one cannot wait for {wanted.judgement}: actions are not judged in commit order")
    return api.ReadDecisions(
        0,
        query_number(request, "after", 0, 0),
        query_limit(request, 1000, DECISIONS_LIMIT_MAX),
        filter=wanted,
        before=before,
        with_actions=bool(query_number(request, "actions", int(query.get("outcome") in JUDGEMENTS), 0, 1)),
    )


def _filter(request: web.Request) -> api.Filter | None:
    query = request.query
    if (outcome := query.get("outcome")) not in (None, *OUTCOMES, *JUDGEMENTS):
        raise InvalidInput(f"outcome must be one of {', '.join(OUTCOMES + JUDGEMENTS)}")
    wanted = api.Filter(
        query.get("target"),
        query.get("kind"),
        outcome if outcome in OUTCOMES else None,
        query_time(request, "since") if "since" in query else -math.inf,
        query_time(request, "until") if "until" in query else math.inf,
        outcome if outcome in JUDGEMENTS else None,
    )
    return None if wanted == api.Filter() else wanted


def query_time(request: web.Request, name: str) -> float:
    text = request.query[name]
    if text[-1:].isalpha() and (ago_s := duration_s(text)) is not None:
        return request.app[BACKEND].log.clock.time() - ago_s
    if (moment := unix_time(text)) is not None:
        return moment
    try:
        return query_number(request, name, 0.0, 0)
    except InvalidInput:
        forms = "a Unix time, a duration like 2h, or a time like 2027-01-08T03:00:00Z"
        raise InvalidInput(f"{name}: {text!r} is not {forms}") from None


async def read_page(backend: Backend, read: api.ReadDecisions) -> tuple[list[bytes], int]:
    """Reads until the page is full. Also says how many decisions there were at the gate's first answer."""
    first = await backend.decisions.read(replace(read, limit=min(read.limit, FIRST_READ_MAX)))
    lines, looked_to, size = list(first.lines), first.looked_to, sum(map(len, first.lines))

    async def read_on(limit: int) -> None:
        nonlocal looked_to, size
        while has_more() and len(lines) < limit and size < PAGE_BYTES_MAX:
            rest = replace(read, before=looked_to) if read.before else replace(read, after=looked_to)
            rest = replace(rest, index=max(read.index, first.settled), limit=limit - len(lines), wait_s=0)
            found = await backend.gates.ask_any(api.DECISIONS, rest)
            lines.extend(found.lines)
            looked_to, size = found.looked_to, size + sum(map(len, found.lines))

    def has_more() -> bool:
        return looked_to > read.after + 1 if read.before else looked_to < first.total

    await read_on(min(read.limit, FIRST_READ_MAX))
    if has_more() and len(lines) < read.limit:
        async with backend.decision_readers:
            await read_on(read.limit)
    return lines, first.total


class Tallies(msgspec.Struct):
    kinds: dict[str, api.Tally]


@routes.get("/v1/outcomes")
async def get_outcomes(request: web.Request) -> web.Response:
    authorize(request, "read")
    backend = request.app[BACKEND]
    return json_response(Tallies(await backend.gates.ask_any(api.TALLIES, head_of(request).index)))


async def read_decision(backend: Backend, number: int) -> bytes:
    found = await backend.gates.ask_any(
        api.DECISIONS, api.ReadDecisions(await backend.head_index(), number - 1, 1)
    )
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
            if cause := inexact(value):
                raise ValueError(f"params.{name}: {cause}")


@routes.post("/v1/actions")
async def post_action(request: web.Request) -> web.Response:
    author, backend = authorize(request, "operate", takes_scopes=True), request.app[BACKEND]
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


async def read_action(backend: Backend, action: str, index: int = 0) -> ActionState:
    """`index` is the log's head, if the caller has just asked for that."""
    return msgspec.json.decode(await _stored_action(backend, action, index), type=ActionState)


class _Heading(msgspec.Struct):
    id: str
    of: Target
    target: str


async def subject_of_action(backend: Backend, action: str) -> tuple[Target, str]:
    heading = msgspec.json.decode(await _stored_action(backend, action), type=_Heading)
    return heading.of, heading.target


async def _stored_action(backend: Backend, action: str, index: int = 0) -> bytes:
    number, index, found = number_of(action), index or await backend.head_index(), None
    if number:
        found = await backend.gates.ask_any(api.ACTION, api.ActionLookup(index, action, number))
    if not found or msgspec.json.decode(found, type=_Heading).id != action:
        raise web.HTTPNotFound(text=f"there is no action {action!r}")
    return found


@routes.get("/v1/actions/{id}")
async def get_action(request: web.Request) -> web.Response:
    authorize(request, "read")
    return json_response(await read_action(request.app[BACKEND], request.match_info["id"]))
