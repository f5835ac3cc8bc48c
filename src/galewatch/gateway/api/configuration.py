"""Reads and changes the policy and the inventory, and hands out what a replay needs.

The two share one version. A replacement names the version that it was made against, so two people cannot
overwrite each other unseen. Sending what is already in force changes nothing, so a resend is harmless.
A patch names no version and moves none, or nobody could replace anything in a fleet that keeps changing.
"""

import asyncio
import contextlib
import time

import msgspec
from aiohttp import web
from msgspec.structs import replace

from galewatch.cluster import roster
from galewatch.cluster.config import Port
from galewatch.discovery import api as discovery
from galewatch.discovery.logged import LoggedSite
from galewatch.errors import InvalidInput, Refusal, Unavailable
from galewatch.gate import api, records
from galewatch.gate.state.memory import OrderAnswer
from galewatch.gate.state.served_kinds import check_kinds, check_site_kinds
from galewatch.gate.trial import SMALL_PATCH_BYTES
from galewatch.gateway.api.controls import settings_at_head
from galewatch.gateway.api.orders import (
    IDEMPOTENCY_KEY,
    carry_out_once,
    key_of,
    key_with_content,
    obey,
    refuse,
    refused,
)
from galewatch.gateway.api.replacement import Replacement
from galewatch.gateway.api.site_parameter import named_site
from galewatch.gateway.backend import fleet_jobs
from galewatch.gateway.backend.backend import SLOW_S, Backend
from galewatch.gateway.http.http import (
    BACKEND,
    INTAKE,
    authorize,
    authorize_for_now,
    check_tokens,
    json_response,
    numbering,
    query_number,
    read_body,
    read_json,
    takes_turns,
)
from galewatch.gateway.http.transfers import Room
from galewatch.log.ledger.basis import Basis, Outdated
from galewatch.policy.inventory import (
    INVENTORY_BYTES_MAX,
    Patch,
    parse_patch,
)
from galewatch.policy.parse import POLICY_BYTES_MAX, check_as_written
from galewatch.policy.sites import replacing
from galewatch.policy.sites.names import at_site, site_of
from galewatch.wire.rpc import Link

WORLD = "application/vnd.galewatch.world.v1"
ENTRIES = "application/vnd.galewatch.entries.v1"
ENTRIES_POSITIONS_MAX = 1_000_000
PATCH_BYTES_MAX = 16 << 20
WAITING_BYTES_MAX = 64 << 20
REPLACEMENTS_TRIED = 4

ONE_INVENTORY = web.AppKey("one_inventory", asyncio.Lock)
"""Each can take a few hundred megabytes while it is parsed."""
WAITING = web.AppKey("waiting", Room)
"""For the bodies of policies, until they are answered."""

routes = web.RouteTableDef()


class PolicyText(msgspec.Struct):
    version: int
    text: str
    rules: int
    """The version of the gate's rules that is in force."""


class Applied(msgspec.Struct):
    version: int
    changed: bool


class Acceptance(msgspec.Struct, forbid_unknown_fields=True):
    loss: str | None = None
    """Its name, from the page. It may be left out only if discovery has never held back another."""


class Accepted(msgspec.Struct):
    removed: str


class Patched(msgspec.Struct):
    position: int


@routes.get("/v1/policy")
async def get_policy(request: web.Request) -> web.Response:
    authorize(request, "read")
    settings = await settings_at_head(request.app[BACKEND])
    return json_response(PolicyText(settings.version, settings.policy_text, records.RULES))


@routes.put("/v1/policy")
async def put_policy(request: web.Request) -> web.Response:
    author, replaces = authorize(request, "operate"), _replaces(request)
    text = await read_body(request, POLICY_BYTES_MAX)
    with request.app[WAITING].hold(len(text)):
        async with request.app[ONE_INVENTORY]:
            return await _replace_policy(request, text, author, replaces)


async def _replace_policy(request: web.Request, text: bytes, author: str, replaces: int) -> web.Response:
    backend = request.app[BACKEND]
    configure = await asyncio.to_thread(backend.configure, replaces, author, text)
    key, settings = f"{key_with_content(request, text)} {replaces}", await settings_at_head(backend)
    if configure.policy_text == settings.policy_text:
        return await _leave_as_it_is(request, backend.configure(replaces, author), key, settings.version)
    assert configure.policy
    try:
        check_as_written(configure.policy, text, settings.policy)
        check_kinds(settings.controls.setting, configure.policy)
        check_site_kinds(settings.controls.sites.values(), configure.policy)
        await fleet_jobs.run(fleet_jobs.try_edit, await _packed_world(backend), configure)
    except InvalidInput as error:
        return await _refuse(request, backend.configure(replaces, author), key, error)
    return await _apply(request, configure, key)


@routes.get("/v1/inventory")
async def get_inventory(request: web.Request) -> web.Response:
    authorize(request, "read")
    if site := await named_site(request):
        backend = request.app[BACKEND]
        lookup = api.SiteLookup(await backend.head_index(), site)
        pieces = await backend.gates.ask_any(api.SITE_INVENTORY, lookup, SLOW_S)
        return json_response(await asyncio.to_thread(lambda: LoggedSite(pieces, site).fleet.inventory()))
    async with request.app[ONE_INVENTORY]:
        listed = await fleet_jobs.run(fleet_jobs.list_inventory, await _packed_world(request.app[BACKEND]))
        return web.Response(body=listed, content_type="application/json")


@routes.put("/v1/inventory")
async def put_inventory(request: web.Request) -> web.Response:
    """Logs only how it differs from the inventory in force, as one record."""
    author, backend, replaces = authorize(request, "operate"), request.app[BACKEND], _replaces(request)
    _turn(request)  # Saves reading it in vain. The turn is not held while its sender may stall.
    text = await read_body(request, INVENTORY_BYTES_MAX)
    async with _turn(request):
        key = key_with_content(request, request.query.get("site", "").encode(errors="replace") + text)
        return await _replace(request, backend.configure(replaces, author), text, f"{key} {replaces}")


async def _replace(request: web.Request, configure: records.Configure, text: bytes, key: str) -> web.Response:
    backend = request.app[BACKEND]
    head = await backend.log.barrier()
    site, named_sites = await named_site(request), (await settings_at_head(backend)).controls.site_names
    world = await _packed_world(backend)
    found = await fleet_jobs.run(fleet_jobs.compare, world, configure, text, site, named_sites)
    if found.fault:
        return await _refuse(request, configure, key, found.fault)
    if not found.difference:
        return await _leave_as_it_is(request, configure, key, found.version)
    replacement = Replacement(
        found.wanted,
        await asyncio.to_thread(records.unpack_patch, found.difference),
        head,
        lambda whole_id: site_of(whole_id, named_sites) in found.sites,
    )
    await replacement.catch_up(backend.log)  # The first stretch of the log is the long one.
    for _ in range(REPLACEMENTS_TRIED):
        basis = await replacement.catch_up(backend.log)
        packed = await asyncio.to_thread(lambda: records.pack_patch(replacement.patch()))
        with contextlib.suppress(Outdated):
            return await _apply(request, replace(configure, patch=packed), key, basis)
    raise Unavailable("patches kept arriving faster than this machine could take them into account")


@routes.patch("/v1/inventory")
async def patch_inventory(request: web.Request) -> web.Response:
    author, (producer, seq) = await authorize_for_now(request, "operate"), numbering(request)
    key = key_of(request) if IDEMPOTENCY_KEY in request.headers else ""
    # A source may patch under hundreds of producers' names, and must not get a share for each.
    intake, sender = request.app[INTAKE], (author, request.remote)
    intake.crowding.admit(producer, began := time.monotonic())
    text = await read_body(request, PATCH_BYTES_MAX)
    with intake.room_for(sender, len(text)):
        if len(text) <= SMALL_PATCH_BYTES:
            packed, fault, patience_s = (
                records.pack_patch(await _for_the_log(request, parse_patch(text))),
                None,
                2.0,
            )
        else:
            async with _turn(request):
                (packed, fault), patience_s = await _tried(request, text), SLOW_S
        change = records.Change(packed, producer, seq, author=author, key=key)
        if fault and not (key or producer):
            raise fault
        record, resend = refused(change, fault) if fault else change, bool(producer or key)
        try:
            authorize(request, "operate")  # Again, by the copy that the basis speaks of.
            answer = await intake.store_patch(sender, producer, record, len(text), resend, patience_s)
        except Outdated:
            await check_tokens(request)
            authorize(request, "operate")
            answer = await intake.store_patch(sender, producer, record, len(text), resend, patience_s)
    intake.crowding.answered(producer, time.monotonic() - began)
    return json_response(Patched(answer.position))


@routes.post("/v1/inventory/accept")
async def accept_loss(request: web.Request) -> web.Response:
    author, backend = authorize(request, "operate"), request.app[BACKEND]
    given = await read_json(request, Acceptance) if request.body_exists else Acceptance()
    site = await named_site(request) or ""
    removed = await carry_out_once(
        request,
        author,
        f"accept the loss {given.loss or 'that is held back'}{at_site(site)}",
        lambda key: _ask_follower_to_accept(backend, discovery.LossAcceptance(author, key, given.loss, site)),
    )
    return json_response(Accepted(removed))


async def _ask_follower_to_accept(backend: Backend, wanted: discovery.LossAcceptance) -> str:
    settings = await settings_at_head(backend)
    source = settings.controls.sources.get(wanted.site)
    follower = source.follower if source else None
    for machine in settings.machines:
        if follower and machine.name == follower.machine:
            place = roster.locate(backend.local_machine, machine)
            with contextlib.closing(Link(backend.local_machine, place, Port.DISCOVERY)) as link:
                return await link.call(discovery.ACCEPT, wanted, SLOW_S)
    raise InvalidInput(
        f"no machine follows a source of the inventory{at_site(wanted.site)}, so nothing is held back"
    )


async def _for_the_log(request: web.Request, patch: Patch) -> Patch:
    """Gives each subject its site's labels, and its prefix too if the request names the site."""
    prefixed = [item.id for items in patch.items().values() for item in items if "/" in item.id]
    if (site := await named_site(request)) or not prefixed:
        return replacing.for_the_log(patch, site, ())
    backend = request.app[BACKEND]
    known = backend.settings.controls.sites if backend.configured else {}
    if not all(site_of(name, known) for name in prefixed):
        # The start of the id may have become a site a moment ago. The gate has the last word.
        with contextlib.suppress(Unavailable):
            known = (await settings_at_head(backend)).controls.sites
    return replacing.for_the_log(patch, None, known)


async def _tried(request: web.Request, text: bytes) -> tuple[bytes, InvalidInput | None]:
    """The packed patch, and why no gate may be given it, if a scratch one could not take it."""
    backend, patch = request.app[BACKEND], await asyncio.to_thread(parse_patch, text)
    packed = await asyncio.to_thread(records.pack_patch, await _for_the_log(request, patch))
    try:
        edit = records.Configure(0, "", patch=packed)
        await fleet_jobs.run(fleet_jobs.try_edit, await _packed_world(backend), edit)
    except Refusal:
        pass  # The real gate has the last word on conflicts.
    except InvalidInput as error:
        return packed, error
    return packed, None


def _turn(request: web.Request) -> asyncio.Lock:
    if request.app[ONE_INVENTORY].locked():
        raise Unavailable("this machine is busy with another inventory")
    return request.app[ONE_INVENTORY]


def _replaces(request: web.Request) -> int:
    if not (version := query_number(request, "replaces", 0, 1)):
        raise InvalidInput("replaces: give the version that this replaces, from GET /v1/policy")
    return version


async def _leave_as_it_is(
    request: web.Request, configure: records.Configure, key: str, version: int
) -> web.Response:
    """Under a key, even one that changes nothing is logged. A late copy then cannot undo what came since."""
    if IDEMPOTENCY_KEY not in request.headers:
        return json_response(Applied(version, changed=False))
    return await _apply(request, replace(configure, in_force_at=version), key)


async def _refuse(
    request: web.Request, configure: records.Configure, key: str, error: InvalidInput
) -> web.Response:
    """Under a key the gate answers, since another copy may have been applied, or may yet arrive."""
    if IDEMPOTENCY_KEY not in request.headers:
        raise error
    return _applied(configure, await refuse(request, replace(configure, key=key), error))


async def _apply(
    request: web.Request, configure: records.Configure, key: str, basis: Basis | None = None
) -> web.Response:
    return _applied(configure, await obey(request, replace(configure, key=key), SLOW_S, basis))


def _applied(configure: records.Configure, answer: OrderAnswer) -> web.Response:
    if answer.unchanged:  # The receipts of 0.6.0 have no version.
        return json_response(Applied(answer.version or configure.replaces, changed=False))
    return json_response(Applied(configure.replaces + 1, changed=True))


async def _packed_world(backend: Backend) -> bytes:
    return await backend.gates.ask_any(api.WORLD, await backend.head_index(), SLOW_S)


# For `galewatch policy test`, which reads the stored form: JSON Lines would be fifty times the size.


@routes.get("/v1/replay/world")
@takes_turns
async def get_world(request: web.Request) -> web.Response:
    authorize(request, "read")
    return web.Response(body=await _packed_world(request.app[BACKEND]), content_type=WORLD)


@routes.get("/v1/replay/entries")
@takes_turns
async def get_entries(request: web.Request) -> web.Response:
    authorize(request, "read")
    backend, position = request.app[BACKEND], query_number(request, "from", 1, 1)
    head = await backend.log.barrier()
    count = min(ENTRIES_POSITIONS_MAX, head.position - position + 1)
    entries = await backend.log.entries_at(position, count) if count > 0 else []
    # A token's digest is for no reader's eyes, and a replay has no use for records.
    # An entry that was set aside only keeps its place, as it does for the gates.
    set_aside = (await backend.log.attested(head.index)).set_aside
    stripped = [
        entry
        if entry.batches and entry.index not in set_aside
        else msgspec.structs.replace(entry, payload=b"", batches=[])
        for entry in entries
    ]
    return web.Response(body=msgspec.msgpack.encode(stripped), content_type=ENTRIES)
