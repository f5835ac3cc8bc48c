"""What all routes share: tokens and roles, errors, query numbers and bodies."""

import asyncio
import contextlib
import functools
import logging
import secrets
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec
from aiohttp import web

from galewatch.client.client import GENERATION_HEADER
from galewatch.cluster.config import token_digest
from galewatch.errors import FORBIDDEN, NOT_FOUND, Expired, InvalidInput, Refusal, Unavailable
from galewatch.gate.records import Intent, Refused, Role, Scope
from galewatch.gate.state.scopes import scope_in_words
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.http.bodies import read_body as read_body
from galewatch.gateway.intake.holdups import channel_of
from galewatch.gateway.intake.intake import Intake
from galewatch.gateway.intake.origins import Origin
from galewatch.json_text import decode_written
from galewatch.log.entries import Head
from galewatch.log.ledger.basis import Basis, Lack, Outdated, OutdatedCopy
from galewatch.log.ledger.tokens import Grant

T = TypeVar("T")
Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]

BACKEND = web.AppKey("backend", Backend)
INTAKE = web.AppKey("intake", Intake)
RECONNECT = web.RequestKey("reconnect", bool)
IS_STORED = web.RequestKey("is_stored", bool)
"""Its sound records are stored, even if the answer is an error about the others."""

IDEMPOTENCY_KEY = "Idempotency-Key"
KEY_MAX, REASON_MAX = 200, 1000
JSON_BYTES_MAX = 64 << 10
PRODUCER_CHARACTERS_MAX = 200
MESSAGE_CHARACTERS_MAX = 2000
"""An error may quote its input, which may be megabytes long."""

OWN_VIEW_PATIENCE_S = 0.5
TOKENS_PATIENCE_S, COMMIT_S = 2.0, 0.01

_CHECK_FOR_THEMSELVES = frozenset(
    {"POST /v1/events", "PATCH /v1/inventory", "GET /v1/status", "GET /v1/ready", "GET /metrics"}
)
"""The first two come too often for a barrier each, and the others need no quorum."""
_NEED_ONLY_THE_LOG = frozenset(
    {"/v1/stop", "/v1/tokens", "/v1/tokens/revoke", "/v1/whoami", "/v1/status", "/v1/ready", "/metrics"}
)
_FOR_RESTRAINTS = frozenset({"/v1/hold", "/v1/mode", "/v1/head"})
"""A client reads the head before a timed hold."""
_ROUTES_OF_EVIDENCE = {
    route: route for route in ("/v1/events", "/api/v1/write", "/v1/metrics", "/v1/logs", "/v1/alerts")
} | {"/v1/series": "/v1/events"}
"""Each with the route whose events wait for it."""
_HEAD = web.RequestKey[Head | str]("head")
_DIGEST = web.RequestKey("digest", str)
_ROLE = web.RequestKey[Role]("role")
_CHECKED = web.RequestKey[tuple[Grant, Role, bool]]("checked")

_COMMANDS = {"tokens": "token", "machines": "machine", "retractions": "retract", "actions": "act"}
"""Every other route begins with the first word of its command."""

log = logging.getLogger(__name__)


class _BeyondItsRights(web.HTTPForbidden):
    """An operator has asked for what only an admin, or a token with no scope, may do."""


@web.middleware
async def with_current_tokens(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Brings the gateway's copy of the tokens up to the head of the log, for `authorize`."""
    if f"{request.method} {request.path}" not in _CHECK_FOR_THEMSELVES and _bearer(request) is not None:
        await check_tokens(request)
    try:
        return await handler(request)
    except _BeyondItsRights as error:
        if request.method not in ("GET", "HEAD"):
            await _log_refusal(request, error.text or "")
        raise


class _Signed(msgspec.Struct):
    """All that is read of a refused order's body, since the rest may hold a secret."""

    key: str = ""
    reason: str = ""


async def _log_refusal(request: web.Request, message: str) -> None:
    """Has an order listed as refused, once for each key. A token follows from its key, so that is hashed."""
    given = _Signed(reason=request.query.get("reason", ""))
    with contextlib.suppress(InvalidInput, web.HTTPError):  # It may be a policy, or an inventory.
        given = await read_json(request, _Signed)
    author, what = grant_of(request).name, f"{request.method} {request.path}"[:KEY_MAX]
    key, reason = token_digest(key_of(request, given.key)), given.reason[:REASON_MAX]
    order = Intent(what, command=command_of(request), author=author, reason=reason, key=key)
    await request.app[BACKEND].gates.append(Refused(order, FORBIDDEN, message, author=author))


def command_of(request: web.Request) -> str:
    """Returns the first word of the command that calls the request's route."""
    word = request.path.split("/")[2]
    return _COMMANDS.get(word, word)


def key_of(request: web.Request, given: str = "") -> str:
    """An order that comes with no key gets one, so that this machine can send it to the log again."""
    key = given or request.headers.get(IDEMPOTENCY_KEY) or secrets.token_hex(16)
    if len(key) > KEY_MAX or not key.isprintable():
        raise InvalidInput(f"an order's key must be at most {KEY_MAX} printable characters")
    return key


async def check_tokens(request: web.Request) -> None:
    """A failure is left for `authorize` to raise, since OTLP's routes have their own form for errors."""
    backend = request.app[BACKEND]
    try:
        request[_HEAD] = head = await backend.log.barrier()
        await backend.tokens.reach(head)
    except Unavailable as error:
        request[_HEAD] = str(error)  # The error itself refers to the request, which would make a cycle.


async def check_tokens_if_able(request: web.Request) -> None:
    """For what a machine says of itself even without a quorum. It then goes by the tokens last read."""
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(check_tokens(request), OWN_VIEW_PATIENCE_S)
    request.pop(_HEAD, None)


def head_of(request: web.Request) -> Head:
    """A head of the log from after the request came. It saves a route its own barrier."""
    head = request[_HEAD]
    if isinstance(head, str):
        raise Unavailable(head)
    return head


async def current_names(request: web.Request, *, numbers: bool = False) -> None:
    """Makes the gateway read the request under every policy and patch that was answered before it came."""
    await request.app[BACKEND].names.reach(head_of(request), numbers=numbers)


def _bearer(request: web.Request) -> str | None:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    return token.strip() if scheme.lower() == "bearer" else None


def grant_of(request: web.Request) -> Grant:
    """Returns the grant of the request's token, which must be in force."""
    if (digest := request.get(_DIGEST)) is None:
        if (token := _bearer(request)) is None:
            raise web.HTTPUnauthorized(text="send the header `Authorization: Bearer TOKEN`")
        digest = request[_DIGEST] = token_digest(token)
    if _HEAD in request:
        head_of(request)
    grant = request.app[BACKEND].tokens.find(digest)
    if grant is None:
        raise web.HTTPUnauthorized(text="the token is wrong, or has been revoked")
    if grant.expires is not None and max(time.time(), request.app[BACKEND].log.clock.time()) >= grant.expires:
        raise web.HTTPUnauthorized(text=f"the token {grant.name!r} has expired")
    return grant


def authorize(request: web.Request, role: Role, *, takes_scopes: bool = False) -> str:
    """Returns the name of the request's token, which must have this role for the whole fleet.

    A route `takes_scopes` only if all that it does is to give the gate an order, through `orders.obey`. That
    writes the token's scope into the order, and the gate checks it.
    """
    grant = grant_of(request)
    if request.get(_CHECKED) == (grant, role, takes_scopes):  # A write asks again once its body has come.
        return grant.name
    if not grant.may(role):
        error = _BeyondItsRights if role == "admin" and grant.may("operate") else web.HTTPForbidden
        raise error(text=f"the token {grant.name!r} does not have the role {role}")
    if not takes_scopes and (scope := grant.scope_for(role)) is not None:
        cause = f"the token {grant.name!r} is limited to {scope_in_words(scope)}"
        raise _BeyondItsRights(text=f"{cause}, so it cannot give an order that binds the whole fleet")
    if request.path not in _NEED_ONLY_THE_LOG:
        if not _goes_with_no_gate(request, grant.scope_for(role)):
            request.app[BACKEND].check_configured()
        request.app[BACKEND].check_listed()
    request[_ROLE], request[_CHECKED] = role, (grant, role, takes_scopes)
    return grant.name


def _goes_with_no_gate(request: web.Request, scope: Scope | None) -> bool:
    """Once the log has a policy, a restraint is logged even if no gate has told this gateway anything.

    In mid-upgrade, the earlier release's gates would refuse a team's cancel that names no target.
    """
    restrains = request.path in _FOR_RESTRAINTS or (scope is None and request.path.endswith("/cancel"))
    return restrains and head_of(request).latest.policy > 0


def scope_of(request: web.Request) -> Scope | None:
    """Returns the targets for which the token has the role that the request was authorized with."""
    return grant_of(request).scope_for(request[_ROLE])


async def while_authorized(request: web.Request, append: Callable[[Basis], Awaitable[T]]) -> T:
    """Has the leader take a request's write only if its token is still good, however long its body took.

    `append` must give the log the basis, and be safe to repeat. The request has passed `authorize`.
    """
    backend = request.app[BACKEND]
    deadline = time.monotonic() + TOKENS_PATIENCE_S
    while True:
        authorize(request, request[_ROLE], takes_scopes=True)
        try:
            return await append(basis := backend.tokens.basis)
        except Outdated as error:
            await backend.tokens.reach(await backend.log.barrier())
            # After a copy that may have been appended, a 401 would wrongly say that nothing was done.
            is_in_doubt = isinstance(error, OutdatedCopy) and not backend.tokens.find(request[_DIGEST])
            if is_in_doubt or error.lack is not Lack.TOKENS or time.monotonic() > deadline:
                raise
            if backend.tokens.basis == basis:  # The change has yet to commit.
                await asyncio.sleep(COMMIT_S)


async def authorize_for_now(request: web.Request, role: Role) -> str:
    """With no barrier. It serves only for a write that gives the leader its basis, to have the last word."""
    try:
        return authorize(request, role)
    except (web.HTTPError, Unavailable):  # The token may have just been granted.
        if _bearer(request) is not None:
            await check_tokens(request)
        return authorize(request, role)


def authorize_sender(request: web.Request) -> int:
    """Who is sending evidence, as far as sharing out an overloaded gateway goes."""
    return _sender(request, authorize(request, "send"))


def _sender(request: web.Request, token: str) -> int:
    return hash((token, request.remote, request.query.get("producer")))


def channel(request: web.Request) -> str:
    """Returns the way by which its evidence comes. See `intake/holdups.py`."""
    return channel_of(grant_of(request).name, request.path)


def origin(request: web.Request) -> Origin:
    return Origin(request.remote, request.path)


def _note_refusal(request: web.Request, cause: str) -> None:
    """Every error passes here. Heartbeats are as lost with a bad batch or an expired token as with a 503."""
    route, token = _ROUTES_OF_EVIDENCE.get(request.path), _bearer(request)
    if not route or request.get(IS_STORED):
        return
    request.app[INTAKE].holdups.note_turned_away(request.remote, route)
    if token and (name := request.app[BACKEND].tokens.name_of(token_digest(token))):
        request.app[INTAKE].holdups.note_refusal(channel_of(name, route), _sender(request, name), cause)


@web.middleware
async def as_json_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except Refusal as error:
        more = {} if error.prefix is None else {"prefix": error.prefix}
        status = {NOT_FOUND: 404, FORBIDDEN: 403}.get(error.code, 409)
        return _error(request, status, error.code, str(error), None, **more)
    except InvalidInput as error:
        return _error(request, 400, "invalid", str(error))
    except RecursionError:
        return _error(request, 400, "invalid", "the body is nested too deeply")
    except Expired as error:
        return _error(request, 410, "expired", str(error))
    except Unavailable as error:
        return _error(request, 503, "unavailable", str(error), {"Retry-After": "1"})
    except web.HTTPError as error:
        headers = {"WWW-Authenticate": "Bearer"} if error.status == 401 else {}
        code = "too_large" if error.status == 413 else error.reason.lower().replace(" ", "_")
        return _error(request, error.status, code, error.text or error.reason, headers)
    except web.HTTPException:
        raise  # A redirect.
    except Exception as error:
        log.exception("%s %s failed", request.method, request.path)
        cause = f"a fault in Galewatch, which this machine has logged: {error!r}"
        return _error(request, 500, "internal", cause)


def _error(
    request: web.Request,
    status: int,
    code: str,
    message: str,
    headers: dict[str, str] | None = None,
    **more: int,
) -> web.Response:
    _note_refusal(request, message)
    if len(message) > MESSAGE_CHARACTERS_MAX:
        half = MESSAGE_CHARACTERS_MAX // 2
        message = f"{message[:half]} ... {message[-half:]}"
    # The standard encoder, since a message may quote input that is not valid Unicode.
    return web.json_response({"error": code, "message": message, **more}, status=status, headers=headers)


def takes_turns(handler: Handler) -> Handler:
    """For a route whose answer grows with the fleet. Only a few are made at a time, and the rest wait."""

    @functools.wraps(handler)
    async def in_turn(request: web.Request) -> web.StreamResponse:
        authorize(request, "read")
        async with request.app[BACKEND].large_answers:
            if request.transport is None:
                raise Unavailable("the request's sender has gone")
            return await handler(request)

    return in_turn


async def name_generation(request: web.Request, response: web.StreamResponse) -> None:
    """Positions and decision numbers from one generation may mean something else in the next."""
    # Every request that reads or writes the log has first brought the tokens into its generation.
    if (tokens := request.app[BACKEND].tokens).is_loaded:
        response.headers[GENERATION_HEADER] = str(tokens.basis.generation)


async def ask_to_reconnect(request: web.Request, response: web.StreamResponse) -> None:
    if request.get(RECONNECT):
        response.headers["Connection"] = "close"


def json_response(value: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type="application/json")


def lines_response(body: bytes | bytearray) -> web.Response:
    return web.Response(body=body, content_type="application/x-ndjson")


def query_number(request: web.Request, name: str, default: T, low: float, high: float = 2**63 - 1) -> T:
    """A number of the same type as its default."""
    if name not in request.query:
        return default
    text, kind = request.query[name], type(default)
    try:
        number = msgspec.convert(text, kind, strict=False)
    except msgspec.ValidationError:
        number = None
    if not isinstance(number, int | float) or not low <= number <= high:
        what = "a whole number" if kind is int else "a number"
        raise InvalidInput(f"{name}: {text!r} is not {what} from {low} to {high}")
    return number


def numbering(request: web.Request) -> tuple[str | None, int]:
    """Its producer and number, if it has them."""
    producer, seq = request.query.get("producer"), query_number(request, "seq", 0, 1)
    if (producer is None) != (seq == 0):
        raise InvalidInput("give both producer and seq, or neither")
    if producer is not None and not (0 < len(producer) <= PRODUCER_CHARACTERS_MAX and producer.isprintable()):
        raise InvalidInput(f"producer: give 1 to {PRODUCER_CHARACTERS_MAX} printable characters")
    return producer, seq


def query_limit(request: web.Request, default: int, most: int) -> int:
    """A limit is a ceiling, so one above ours is no error."""
    return min(query_number(request, "limit", default, 0), most)


async def read_json(request: web.Request, shape: type[T], limit: int = JSON_BYTES_MAX) -> T:
    try:
        return decode_written(await read_body(request, limit), shape)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InvalidInput(str(error)) from None
