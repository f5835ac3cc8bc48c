"""What people may order: the stop switch, holds, modes, approvals, resolutions and tokens.

Each order is a log record whose author is the token's name. It is answered once the gate has applied it.
"""

import logging
import secrets
from typing import Annotated, Literal, get_args

import msgspec
from aiohttp import web
from msgspec import Meta

from galewatch.errors import InvalidInput, Unavailable
from galewatch.gate import api, records
from galewatch.gate.controls import FIRST_TOKEN
from galewatch.gateway.backend import SLOW_S, Backend
from galewatch.gateway.decisions import read_action
from galewatch.gateway.http import BACKEND, authorize, json_response, read_json, token_digest
from galewatch.policy.schema import Target

log = logging.getLogger(__name__)

APPROVAL_S_MAX = 7 * 86_400

routes = web.RouteTableDef()


class Reasoned(msgspec.Struct, forbid_unknown_fields=True, kw_only=True):
    reason: Annotated[str, Meta(max_length=1000)] = ""


class SwitchOrder(Reasoned, kw_only=True):
    prefix: Annotated[int, Meta(ge=0)] | None = None
    """The head when the order was given."""


class HoldOrder(SwitchOrder):
    target: str
    of: Target | None = None
    """Needed only if a host, a tenant or a service share the id."""


class ModeOrder(SwitchOrder):
    kind: str
    mode: records.Mode
    expires_s: Annotated[float, Meta(ge=1, le=APPROVAL_S_MAX)] = 900


class Resolution(Reasoned):
    state: Literal["done", "failed"]


class TokenName(Reasoned):
    name: Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}(?!\n)$")]


class TokenOrder(TokenName):
    roles: Annotated[list[records.Role], Meta(min_length=1, max_length=3)]


class Token(msgspec.Struct, omit_defaults=True):
    name: str
    roles: list[records.Role]
    author: str
    token: str | None = None
    """Shown once, when it is made. The log holds only its SHA-256."""


class KindMode(msgspec.Struct):
    mode: records.Mode
    expires_s: float | None
    author: str | None


class ControlsView(msgspec.Struct):
    actuator: bool
    """Without one, every kind is in shadow mode."""
    stop: records.Stop | None
    holds: list[records.Hold]
    modes: dict[str, KindMode]

    @classmethod
    def of(cls, settings: api.Settings) -> "ControlsView":
        controls, modes = settings.controls, {}
        for kind in settings.policy.actions:
            mode, order = controls.mode(kind), controls.modes.get(kind)
            expires_s = order.expires_s if order and mode == "approve" else None
            modes[kind] = KindMode(mode, expires_s, order.author if order else None)
        return cls(controls.connected, controls.stop, list(controls.holds.values()), modes)


async def settings_at_head(backend: Backend) -> api.Settings:
    """The gateway's own copy may be a moment old. This one is linearizable."""
    index = await backend.head_index()
    await backend.gates.ask_any(api.REACH, index)
    settings = await backend.gates.ask_any(api.SETTINGS, api.Known(0, backend.settings.version), SLOW_S)
    if settings is None or settings.index < index:
        raise Unavailable("the gate is catching up with the log")
    return settings


async def _obey(request: web.Request, order: records.Order) -> None:
    assert isinstance(order, records.Control)
    await request.app[BACKEND].order(order)
    fields = {name: value for name, value in msgspec.to_builtins(order).items() if name != "digest"}
    log.info("%s ordered %s", order.author, fields["type"], extra={"order": fields})


async def _switch(request: web.Request, order: records.Switch, loosens: bool) -> None:
    """An order can wait in a stalled machine long after its sender gave up. It must not lift a later one."""
    prefix = None
    if loosens:
        head = (await request.app[BACKEND].log.barrier()).position
        # If the sender is still waiting now, whatever it orders next comes after `head`.
        if request.transport is None or request.transport.is_closing():
            raise Unavailable("the order's sender has gone")
        prefix = head if order.prefix is None else min(head, order.prefix)
    await _obey(request, msgspec.structs.replace(order, prefix=prefix))


async def _reason(request: web.Request) -> str:
    return (await read_json(request, Reasoned)).reason if request.body_exists else ""


# The stop switch, holds and modes


@routes.get("/v1/controls")
async def get_controls(request: web.Request) -> web.Response:
    authorize(request, "read")
    return json_response(ControlsView.of(await settings_at_head(request.app[BACKEND])))


@routes.post("/v1/stop")
@routes.post("/v1/resume")
async def post_stop(request: web.Request) -> web.Response:
    author = authorize(request, "operate")
    stopped = request.path == "/v1/stop"
    given = await read_json(request, SwitchOrder) if request.body_exists else SwitchOrder()
    await _switch(request, records.Stop(stopped, **msgspec.structs.asdict(given), author=author), not stopped)
    return json_response({"stopped": stopped})


@routes.post("/v1/hold")
@routes.post("/v1/release")
async def post_hold(request: web.Request) -> web.Response:
    author, hold = authorize(request, "operate"), await read_json(request, HoldOrder)
    of, held = hold.of or _type_of(hold.target, request.app[BACKEND]), request.path == "/v1/hold"
    order = records.Hold(of, hold.target, held, author=author, reason=hold.reason, prefix=hold.prefix)
    await _switch(request, order, not held)
    return json_response({"of": of, "target": hold.target, "held": held})


def _type_of(target: str, backend: Backend) -> Target:
    types: list[Target] = [of for of in get_args(Target) if target in backend.series.catalog.names(of)]
    if not types:
        raise InvalidInput(f"target: the inventory has no host, tenant or service {target!r}")
    if len(types) > 1:
        raise InvalidInput(f"of: {target!r} names a {' and a '.join(types)}, so say which")
    return types[0]


@routes.post("/v1/mode")
async def post_mode(request: web.Request) -> web.Response:
    author, order = authorize(request, "operate"), await read_json(request, ModeOrder)
    await _switch(
        request, records.SetMode(**msgspec.structs.asdict(order), author=author), order.mode != "shadow"
    )
    return json_response(ControlsView.of(await settings_at_head(request.app[BACKEND])).modes.get(order.kind))


# One action


@routes.post("/v1/actions/{id}/approve")
@routes.post("/v1/actions/{id}/cancel")
async def post_approval(request: web.Request) -> web.Response:
    author, reason = authorize(request, "operate"), await _reason(request)
    action = (await read_action(request.app[BACKEND], request.match_info["id"])).id
    await _obey(
        request, records.Approve(action, request.path.endswith("/approve"), author=author, reason=reason)
    )
    return json_response(await read_action(request.app[BACKEND], action))


@routes.post("/v1/actions/{id}/resolve")
async def post_resolution(request: web.Request) -> web.Response:
    author, found = authorize(request, "operate"), await read_json(request, Resolution)
    action = (await read_action(request.app[BACKEND], request.match_info["id"])).id
    await _obey(request, records.Resolve(action, found.state, author=author, reason=found.reason))
    return json_response(await read_action(request.app[BACKEND], action))


# Tokens


@routes.get("/v1/tokens")
async def get_tokens(request: web.Request) -> web.Response:
    authorize(request, "operate")
    controls = (await settings_at_head(request.app[BACKEND])).controls
    first = [] if controls.first_token_revoked else [Token(FIRST_TOKEN, list(get_args(records.Role)), "init")]
    return json_response(first + [Token(t.name, t.roles, t.author) for t in controls.tokens.values()])


@routes.post("/v1/tokens")
async def post_token(request: web.Request) -> web.Response:
    author, order = authorize(request, "operate"), await read_json(request, TokenOrder)
    token, roles = secrets.token_urlsafe(32), sorted(set(order.roles))
    await _obey(
        request, records.Grant(order.name, token_digest(token), roles, author=author, reason=order.reason)
    )
    return json_response(Token(order.name, roles, author, token))


@routes.post("/v1/tokens/revoke")
async def post_revocation(request: web.Request) -> web.Response:
    author, order = authorize(request, "operate"), await read_json(request, TokenName)
    await _obey(request, records.Revoke(order.name, author=author, reason=order.reason))
    return json_response({"revoked": order.name})
