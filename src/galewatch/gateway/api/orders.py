"""How a gateway logs a person's order, and how it refuses one.

The gate gives every answer, so that all copies of a request under one key get the same
(`gate/state/answers.py`). A gateway that finds fault with an order therefore logs its refusal. If it simply
answered 400, a late copy could pass once the cause had gone, or a repeat of an order that took effect could
be told that it had not.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import TypeVar

import msgspec
import xxhash
from aiohttp import web

from galewatch.client.client import GENERATION_HEADER
from galewatch.errors import NOT_FOUND, InvalidInput, Refusal, Unavailable
from galewatch.gate import records
from galewatch.gate.state.memory import OrderAnswer
from galewatch.gateway.http.http import (
    BACKEND,
    MESSAGE_CHARACTERS_MAX,
    command_of,
    head_of,
    scope_of,
    while_authorized,
)
from galewatch.gateway.http.http import IDEMPOTENCY_KEY as IDEMPOTENCY_KEY
from galewatch.gateway.http.http import key_of as key_of
from galewatch.log.ledger.basis import Basis

log = logging.getLogger(__name__)

UNREPORTED = "digest", "patch", "policy", "policy_text"
T = TypeVar("T")
GATE_PATIENCE_S = 0.25
HANG_UP_S = 0.005
"""A hang-up that came with a request is read in a later turn of the event loop. This lets that turn pass."""


async def if_prompt(answer: Awaitable[T]) -> T | None:
    """For what a gate could add to an order. The order is logged without it, unless the gate keeps up."""
    try:
        return await asyncio.wait_for(answer, GATE_PATIENCE_S)
    except (TimeoutError, Unavailable):
        return None


def key_with_content(request: web.Request, body: bytes, given: str = "") -> str:
    """For a record that the gateway works out from the body, so that two copies of it may differ."""
    return f"{key_of(request, given)} {xxhash.xxh3_64_hexdigest(body)}"


async def obey(
    request: web.Request,
    order: records.GateOrder,
    patience_s: float = 2,
    basis: Basis | None = None,
    prepare: Callable[[], Awaitable[None]] | None = None,
) -> OrderAnswer:
    """Logs an order that has its key, and gives the gate's answer.

    No token changes between the last call of `prepare` and the order's place in the log.
    """
    if not _only_restrains(order):
        if error := _from_another_history(request, order):
            return await refuse(request, order, error)
        # A new generation may still begin before the record is appended.
        basis = basis or Basis(head_of(request).latest.generation, 0)
    await check_sender_waits(request)
    answer = await _log(request, _stamped(request, order), patience_s, basis, prepare)
    report(order)
    return answer


async def refuse(request: web.Request, order: records.GateOrder, error: InvalidInput) -> OrderAnswer:
    """Raises the error, as every later copy will. If a copy came before, it gives that one's answer
    instead."""
    return await _log(request, refused(_stamped(request, order), error))


def _stamped(request: web.Request, order: records.GateOrder) -> records.GateOrder:
    """Adds the token's scope here, where no route can leave it out. A grant never changes while it stands."""
    if isinstance(order, records.Configure | records.Intent):
        order = msgspec.structs.replace(order, command=command_of(request))
    return msgspec.structs.replace(order, scope=scope_of(request))


async def _log(
    request: web.Request,
    record: records.Record,
    patience_s: float = 2,
    basis: Basis | None = None,
    prepare: Callable[[], Awaitable[None]] | None = None,
) -> OrderAnswer:
    """`basis` is what the record rests on, apart from its token."""

    async def append(tokens: Basis) -> OrderAnswer:
        if prepare:
            await prepare()
        both = msgspec.structs.replace(basis or tokens, tokens_index=tokens.tokens_index)
        return await request.app[BACKEND].order(record, resend=True, patience_s=patience_s, basis=both)

    return await while_authorized(request, append)


def refused(order: records.GateOrder, error: InvalidInput) -> records.Refused:
    code = error.code if isinstance(error, Refusal) else "invalid"
    return records.Refused(order, code, str(error)[:MESSAGE_CHARACTERS_MAX], author=order.author)


@contextlib.asynccontextmanager
async def carried_out_here(request: web.Request, author: str, what: str) -> AsyncIterator[None]:
    """For an order that the gateway carries out, and no gate. Once refused, it stays refused under its
    key."""
    intent = records.Intent(what, author=author, key=key_of(request))
    await obey(request, intent)
    try:
        yield
    except web.HTTPNotFound as error:
        await refuse(request, intent, Refusal(NOT_FOUND, error.text or ""))
    except InvalidInput as error:
        await refuse(request, intent, error)


async def carry_out_once(
    request: web.Request, author: str, what: str, carry_out: Callable[[str], Awaitable[str]]
) -> str:
    """The same for an order that ends in one step. `carry_out` is given its key, and returns the outcome."""
    intent = records.Intent(what, author=author, key=key_of(request))
    if earlier := (await obey(request, intent)).message:
        return earlier
    try:
        done = msgspec.structs.replace(intent, outcome=await carry_out(intent.key))
    except InvalidInput as error:
        return (await refuse(request, intent, error)).message
    return (await _log(request, _stamped(request, done))).message


def _only_restrains(order: records.GateOrder) -> bool:
    """Such an order is obeyed whatever its sender saw, since it can only keep the agent from acting."""
    match order:
        case records.Hold(held=True) | records.SetMode(mode="shadow") | records.Approve(approved=False):
            return True
        case records.IncidentOrder(verb="cancel"):
            return True
    return False


def check_generation(request: web.Request, order: records.Grant) -> None:
    """For an order that no gate answers. Every copy names the same generation, so none can pass later."""
    if error := _from_another_history(request, order):
        raise error


def _from_another_history(request: web.Request, order: records.Order) -> Refusal | None:
    """Whether its sender looked at a log that this one does not continue, as from before a recovery."""
    head, named = head_of(request), request.headers.get(GENERATION_HEADER)
    if named is not None and not (named.isascii() and named.isdecimal() and len(named) < 20):
        raise InvalidInput(f"{GENERATION_HEADER}: {named!r} is not the number of a generation")
    if named is not None and int(named) != head.latest.generation:
        cause = f"this was ordered in generation {named}, and the cluster is in {head.latest.generation}"
    elif (
        isinstance(order, records.Switch | records.Retry | records.IncidentOrder)
        and (order.prefix or 0) > head.position
    ):
        cause = f"prefix {order.prefix} is past the head, {head.position}"
    else:
        return None
    return Refusal("stale", f"{cause}. It may have been recovered or restored since: look, and order again")


async def check_sender_waits(request: web.Request) -> None:
    await asyncio.sleep(HANG_UP_S)
    if request.transport is None or request.transport.is_closing():
        raise Unavailable("the order's sender has gone")


def report(order: records.Order) -> None:
    fields = msgspec.to_builtins(order, builtin_types=[bytes])
    shown = {name: value for name, value in fields.items() if name not in UNREPORTED}
    log.info("%s ordered %s", order.author, fields["type"], extra={"order": shown})
