"""What people may order: the stop switch, holds, modes, approvals, resolutions and settings.

Each order is a log record whose author is the token's name. It is answered once the gate has applied it,
except a stop, which is answered from the log and so needs no gate.

An order takes effect once. One that is sent again under its key gets the first answer. One that waited in a
stalled machine until its sender gave up is dropped, since the sender may have ordered otherwise since.
"""

import asyncio
import contextlib
import hmac
import re
from functools import partial
from typing import Annotated, Any, Literal, TypeVar, get_args

import msgspec
from aiohttp import web
from msgspec import Meta
from msgspec.structs import replace

from galewatch.actuators.api import KEEP_CREDENTIALS, CredentialsRequest
from galewatch.client.client import GENERATION_HEADER
from galewatch.cluster.config import ZONES, Machine, Port
from galewatch.errors import FORBIDDEN, NOT_FOUND, InvalidInput, Refusal, Unavailable
from galewatch.gate import api, records
from galewatch.gate.state.controls import Controls, is_unapproved
from galewatch.gate.state.scopes import scope_in_words
from galewatch.gate.view.listings import COUNT_MATCHES, Selector
from galewatch.gateway.api.decisions import read_action, subject_of_action
from galewatch.gateway.api.orders import (
    check_sender_waits,
    if_prompt,
    key_of,
    obey,
    refuse,
    report,
)
from galewatch.gateway.api.scan import entry_at
from galewatch.gateway.backend import logins, settings, sign_on
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.http.http import (
    BACKEND,
    KEY_MAX,
    REASON_MAX,
    authorize,
    grant_of,
    head_of,
    json_response,
    read_json,
    scope_of,
    while_authorized,
)
from galewatch.log.entries import Kind
from galewatch.matchers import Matchers, as_typed, canonical
from galewatch.policy.inventory import Id
from galewatch.policy.schema import Policy, Target
from galewatch.policy.verbs import twins_of
from galewatch.wire.fanout import Fanout

APPROVAL_S_MAX = 7 * 86_400
MATCHERS_MAX = 16
MATCHING_PATIENCE_S = 2.0

T = TypeVar("T")
KindName = Annotated[str, Meta(min_length=1, max_length=200)]
MatcherText = Annotated[str, Meta(max_length=2000)]
Select = Annotated[list[MatcherText], Meta(min_length=1, max_length=MATCHERS_MAX)]

_WHETHER_IT_RAN = {"done": ": it ran", "claimed": ": it has started", "cancelled": ": it never ran"}

routes = web.RouteTableDef()

Lifetime = Annotated[float, Meta(gt=0, le=3653 * 86400)]
"""Seconds, up to ten years."""


class Reasoned(msgspec.Struct, forbid_unknown_fields=True, kw_only=True):
    reason: Annotated[str, Meta(max_length=REASON_MAX)] = ""
    key: Annotated[str, Meta(max_length=KEY_MAX)] = ""
    """Makes sending it again harmless. The header `Idempotency-Key` does the same."""


class SwitchOrder(Reasoned, kw_only=True):
    prefix: Annotated[int, Meta(ge=0, le=2**63 - 1)] | None = None
    """The head when the order was given. Without it, the order lifts no stop, hold or mode."""


class ResumeOrder(SwitchOrder):
    own: bool = False
    """Lifts only the sender's own stop. A token with a scope never lifts any other."""


class Covering(SwitchOrder):
    target: Id | None = None
    select: Select | None = None
    """In place of `target`: matchers on the inventory's labels, in any order."""
    incident: Annotated[int, Meta(ge=1, le=2**63 - 1)] | None = None
    """In place of either: the id of an incident. The hold covers its later members too."""
    of: Target | None = None
    """With `select`, host by default. With `target`, needed only if several share the id."""
    kind: KindName | None = None
    """The one kind of action that it covers, if not all."""


class ReleaseOrder(Covering):
    placed_by: Id | None = None
    """Whose holds and vetoes to lift. By default the sender's own or, if the sender had none, all."""


class HoldOrder(Covering):
    expires_s: Lifetime | None = None
    """To end the sender's own standing hold sooner is a lift, and needs a `prefix`."""


class HoldView(records.Hold, frozen=True, kw_only=True, tag="hold"):
    """These fields have no defaults here, so that they are sent even if null."""

    target: str | None  # type: ignore[assignment]
    select: tuple[str, ...] | None
    expires: float | None
    also_binds: tuple[str, ...] = ()
    """For a veto: the other kinds that have the same effect."""

    @classmethod
    def show(cls, hold: records.Hold, policy: Policy) -> "HoldView":
        fields: dict[str, Any] = {"target": hold.target or None}
        if hold.kind and hold.is_veto and not is_unapproved(hold):
            fields["also_binds"] = tuple(twins_of(hold.kind, policy.actions))
        return cls(**msgspec.structs.asdict(hold) | fields)


class Resumed(msgspec.Struct):
    stopped: bool
    """Whether a stop still stands: another person's, or one that is newer than the order's `prefix`."""
    lifted: tuple[records.Stop, ...]
    stops: tuple[records.Stop, ...]
    """Those that still stand."""


class ModeOrder(SwitchOrder):
    kind: KindName
    mode: records.Mode
    expires_s: Annotated[float, Meta(ge=1, le=APPROVAL_S_MAX)] = 900


class Resolution(Reasoned):
    state: Literal["done", "failed"]


class SettingOrder(Reasoned):
    name: Annotated[str, Meta(extra_json_schema={"pattern": records.SETTING_NAME})]
    value: Annotated[str, Meta(max_length=sign_on.CHARACTERS_MAX)] | None
    """Null unsets it. A URL's user, password and query go to a file on each machine, and are not logged."""

    def __post_init__(self) -> None:
        if len(self.value or "") > (most := settings.value_max(self.name)):
            raise ValueError(f"value: this setting may have at most {most} characters")
        if not re.match(records.SETTING_NAME, self.name):  # msgspec's own error would quote the pattern.
            raise ValueError(
                f"`name` must be {', '.join(records.SETTINGS)}, actuator.NAME, receiver.NAME, "
                "site.NAME or calls_per_s.SETTING. A NAME has up to 40 letters, digits, _ and -"
            )


class SettingView(msgspec.Struct):
    value: str | None = None
    author: str | None = None
    reason: str = ""


class KindMode(msgspec.Struct, omit_defaults=True):
    mode: records.Mode
    expires_s: float | None
    author: str | None
    lacks: str | None = None
    """The setting of its actuator, if that is unset. The kind is then in shadow mode."""


def _lacking(controls: Controls, kind: str) -> str | None:
    return None if controls.has_actuator(kind) else controls.actuator_setting(kind)


class ControlsView(msgspec.Struct):
    actuator: bool
    """Whether any is set. Without one, every kind is in shadow mode."""
    stop: records.Stop | None
    """The newest of the `stops`, whose `prefix` covers them all."""
    stops: list[records.Stop]
    """One for each person who has stopped all actions, the oldest first."""
    holds: list[HoldView]
    """Each, like each stop, has the `prefix` with which an order lifts it and no newer one."""
    modes: dict[str, KindMode]
    follower: str | None
    """The machine that follows the source of the site with no name."""

    @classmethod
    def of(cls, known: api.ClusterSettings) -> "ControlsView":
        controls, modes = known.controls, {}
        for kind in known.policy.actions:
            mode, order = controls.mode(kind), controls.modes.get(kind)
            expires_s = order.expires_s if order and mode == "approve" else None
            modes[kind] = KindMode(mode, expires_s, order.author if order else None, _lacking(controls, kind))
        stops = controls.shown_stops()
        holds = [HoldView.show(controls.with_prefix(hold), known.policy) for hold in controls.all_holds]
        source = controls.sources.get("")
        follower = source.follower.machine if source and source.follower else None
        has_actuator = bool(controls.actuators) or any(site.actuator for site in controls.sites.values())
        return cls(has_actuator, stops[-1] if stops else None, stops, holds, modes, follower)


async def settings_at_head(backend: Backend) -> api.ClusterSettings:
    """The gateway's own copy may be a moment old. This one is linearizable."""
    await backend.names.reach_settings(await backend.head_index())
    return backend.settings


def signature(request: web.Request, given: Reasoned, role: records.Role = "operate") -> dict[str, Any]:
    """What every order has."""
    return {
        "author": authorize(request, role, takes_scopes=True),
        "reason": given.reason,
        "key": key_of(request, given.key),
    }


async def read_order(
    request: web.Request, shape: type[T], empty: T | None = None, role: records.Role = "operate"
) -> T:
    """Reads the body of an order whose scope the gate checks. `empty` stands for none."""
    authorize(request, role, takes_scopes=True)
    return empty if empty is not None and not request.body_exists else await read_json(request, shape)


def _seen(request: web.Request, given: SwitchOrder) -> dict[str, Any]:
    """For an order that lets the agent do more: what its sender saw, by which the gate judges it.

    With no prefix that is the head. `obey` then finds the sender still waiting, so whatever that orders next
    comes later in the log.
    """
    if given.prefix is None:
        return {"prefix": head_of(request).position, "saw": "nothing"}
    return {"prefix": given.prefix, "saw": "generation" if GENERATION_HEADER in request.headers else "prefix"}


# The stop switch, holds and modes


@routes.get("/v1/controls")
async def get_controls(request: web.Request) -> web.Response:
    authorize(request, "read")
    return json_response(ControlsView.of(await settings_at_head(request.app[BACKEND])))


@routes.post("/v1/stop")
async def post_stop(request: web.Request) -> web.Response:
    given = await read_order(request, SwitchOrder, SwitchOrder())
    order = records.Stop(True, **signature(request, given))
    await check_sender_waits(request)
    log, packed = request.app[BACKEND].log, records.pack_record(order)
    await while_authorized(request, lambda basis: log.append(Kind.STOP, packed, resend=True, basis=basis))
    report(order)
    return json_response({"stopped": True})


@routes.post("/v1/resume")
async def post_resume(request: web.Request) -> web.Response:
    given = await read_order(request, ResumeOrder, ResumeOrder())
    order = records.Stop(False, given.own, **_seen(request, given), **signature(request, given))
    answer = await obey(request, order)
    return json_response(Resumed(bool(answer.stops), answer.lifted, answer.stops))


@routes.post("/v1/hold")
@routes.post("/v1/release")
async def post_hold(request: web.Request) -> web.Response:
    held = request.path == "/v1/hold"
    given = await read_order(request, HoldOrder if held else ReleaseOrder)
    if [given.target, given.select, given.incident].count(None) != 2:
        raise InvalidInput("give either `target` or `select` or `incident`")
    if given.incident and given.of:
        raise InvalidInput("`of` cannot go with `incident`, whose members are hosts and services")
    read = as_typed if held else Matchers  # An earlier release may have taken an ambiguous selector.
    order = records.Hold(
        given.of or (await _likely_type(given.target, request.app[BACKEND]) if given.target else "host"),
        given.target or "",
        held,
        given.kind,
        is_guess=not (given.of or given.select or given.incident),
        incident=given.incident,
        select=canonical(read(given.select, "select")) if given.select else None,
        expires_s=given.expires_s if isinstance(given, HoldOrder) else None,
        placed_by=given.placed_by if isinstance(given, ReleaseOrder) else None,
        **signature(request, given) | _seen(request, given),
    )
    if held and order.saw == "generation":  # No hold is refused for its generation, so that proves nothing.
        order = replace(order, saw="prefix")
    answer = await obey(request, order)
    shown = {"of": answer.of or order.of, "target": given.target, "held": held}
    if_any: dict[str, object] = {"select": order.select, "incident": order.incident}
    if_any |= {"expires": answer.expires, "cut_short": answer.cut_short}
    if held and order.is_of_many:
        order = replace(order, scope=scope_of(request))
        if_any |= {"scope": order.scope, "leaves_out": _left_out_by(order)}
    reach = await _reach_of(order, request.app[BACKEND])
    return json_response(shown | {name: value for name, value in if_any.items() if value} | reach)


def _left_out_by(order: records.Hold) -> list[str]:
    """What a person could take a hold on many targets to cover, and it does not."""
    left_out = [f"{of}s" for of in get_args(Target) if order.select and of != order.of]
    left_out += [f"whatever is not among {scope_in_words(order.scope)}"] if order.scope else []
    return left_out + [f"every action but the agent's {order.kind}"] * bool(order.kind)


async def _reach_of(order: records.Hold, backend: Backend) -> dict[str, object]:
    """Targets may be held before they arrive, but a selector that matches nothing is more often misspelt."""
    if not (order.held and order.select):
        return {}
    try:
        async with asyncio.timeout(MATCHING_PATIENCE_S):
            selector = Selector(await backend.head_index(), order.of, order.select, order.scope)
            count = await backend.gates.ask_any(COUNT_MATCHES, selector)
    except (Unavailable, TimeoutError):  # The hold is in force, so its answer must not be an error.
        return {"note": f"no gate said in time whether any {order.of} matches"}
    return {"covers": count} if count else {"covers": 0, "note": f"no {order.of} matches now"}


async def _likely_type(target: str, backend: Backend) -> Target:
    """Only for those who read the order in the log. The gate decides what the target is."""
    await if_prompt(backend.catch_up(numbers=True))
    if not backend.configured:
        return "host"
    settings, catalog = backend.settings, backend.names.index.catalog
    known: list[Target] = [of for of in get_args(Target) if target in catalog.names(of)]
    return (settings.controls.types_on_hold(target, settings.policy.actions) or known or ["host"])[0]


@routes.post("/v1/mode")
async def post_mode(request: web.Request) -> web.Response:
    given = await read_order(request, ModeOrder)
    signed = signature(request, given) | ({} if given.mode == "shadow" else _seen(request, given))
    order = records.SetMode(given.kind, given.mode, given.expires_s, **signed)
    # Sent again with its prefix and no key, it would look as if its own first copy had overtaken it.
    known = await if_prompt(settings_at_head(request.app[BACKEND]))
    in_force = known.controls.modes.get(given.kind) if known else None
    if order.prefix is None or in_force is None or replace(in_force, key=order.key) != order:
        await obey(request, order)
    lacks = _lacking((known or await settings_at_head(request.app[BACKEND])).controls, given.kind)
    mode = "shadow" if lacks else given.mode
    return json_response(KindMode(mode, given.expires_s if mode == "approve" else None, order.author, lacks))


# One action


@routes.post("/v1/actions/{id}/approve")
@routes.post("/v1/actions/{id}/cancel")
async def post_approval(request: web.Request) -> web.Response:
    given, action = await read_order(request, Reasoned, Reasoned(), "approve"), request.match_info["id"]
    is_approved = request.path.endswith("/approve")
    order = records.Approve(action, is_approved, **signature(request, given, "approve"))
    if (operates_on := grant_of(request).scope_for("operate")) != scope_of(request):
        order = replace(order, only_if_awaited=True, operates_on=operates_on or ())
    return await _obey_on_action(request, order)


@routes.post("/v1/actions/{id}/resolve")
async def post_resolution(request: web.Request) -> web.Response:
    given, action = await read_order(request, Resolution), request.match_info["id"]
    return await _obey_on_action(request, records.Resolve(action, given.state, **signature(request, given)))


async def _obey_on_action(request: web.Request, order: records.Approve | records.Resolve) -> web.Response:
    """Whoever is too late needs to know whether it ran."""
    backend = request.app[BACKEND]
    try:
        order = replace(order, subject=await if_prompt(subject_of_action(backend, order.action)))
    except web.HTTPNotFound as error:  # The id may be one that an action is yet to get.
        await refuse(request, order, Refusal(NOT_FOUND, error.text or ""))
    try:
        await obey(request, order)
    except Refusal as error:
        if error.code not in ("conflict", FORBIDDEN):
            raise
        action = await read_action(backend, order.action)
        fate = action.state + _WHETHER_IT_RAN.get(action.state, "")
        why = f" ({action.note})" if action.state == "cancelled" and action.note else ""
        raise Refusal(error.code, f"{error}. Its state is {fate}{why}") from None
    return json_response(await read_action(backend, order.action))


# Settings


@routes.get("/v1/settings")
async def get_settings(request: web.Request) -> web.Response:
    authorize(request, "read")
    controls = (await settings_at_head(request.app[BACKEND])).controls
    logged = controls.settings | {site.setting: site for site in controls.sites.values() if site.is_set}
    views = {name: SettingView() for name in records.SETTINGS}
    return json_response(
        views | {name: SettingView(s.value, s.author, s.reason) for name, s in logged.items()}
    )


@routes.post("/v1/settings")
async def post_setting(request: web.Request) -> web.Response:
    given, backend = await read_order(request, SettingOrder, role="admin"), request.app[BACKEND]
    order = records.Setting(given.name, None, **signature(request, given, "admin"))
    if given.value is not None:
        known = await settings_at_head(backend)
        # The same on every machine that gets this order, and of no use in guessing the password.
        order = replace(order, digest=derived(request, order.key, given.value).hex()[:12])
        try:
            value, taken = await asyncio.to_thread(
                settings.check_any, given.name, given.value, known.policy, order.digest
            )
            settings.check_source_url(given.name, value, taken, known.controls, backend.local_machine.folder)
        except InvalidInput as error:
            position = (await refuse(request, order, error)).position  # An earlier copy took effect.
            first = records.unpack_record((await entry_at(backend, position)).payload)
            assert isinstance(first, records.Setting)
            return json_response(SettingView(first.value, first.author, first.reason))
        for secret in taken:
            await _hand_out(backend, known.machines, secret)
        order = replace(order, value=value)
    await (_change_sign_on if order.name == sign_on.SETTING else obey)(request, order)
    return json_response(SettingView(order.value, order.author, order.reason))


async def _change_sign_on(request: web.Request, order: records.Setting) -> None:
    """The logins end first, so that no crash leaves one standing under a setting that does not give it."""
    backend, sender, new = request.app[BACKEND], grant_of(request).digest, sign_on.parsed(order.value)

    async def end_logins() -> None:
        old = sign_on.parsed((await settings_at_head(backend)).controls.setting(sign_on.SETTING))
        now = backend.log.clock.time()
        await backend.tokens.amend(partial(logins.before_setting, old=old, new=new, sender=sender, now=now))

    await obey(request, order, prepare=end_logins)
    await backend.tokens.amend(partial(logins.after_setting, sender=sender))


async def _hand_out(backend: Backend, machines: list[Machine], taken: CredentialsRequest) -> None:
    """Most members must have the file before the log names it. Any other machine fetches it from them."""
    here = [backend.local_machine.machine]
    with contextlib.closing(Fanout(backend.local_machine, Port.EXECUTOR)) as executors:
        # This machine goes first, since machines that share a folder must not all write the file at once.
        kept = await executors.ask(here, KEEP_CREDENTIALS, taken)
        kept |= await executors.ask(machines if kept else (), KEEP_CREDENTIALS, taken)
    if sum(machine.holds_log and machine.name in kept for machine in machines) <= ZONES // 2:
        raise Unavailable(f"only {len(kept)} machines could write the credentials to their folder's secrets/")


def derived(request: web.Request, *parts: str) -> bytes:
    """Bytes that only the holder of the request's token can work out."""
    return hmac.digest(
        request.headers["Authorization"].encode(errors="replace"), repr(parts).encode(), "sha256"
    )
