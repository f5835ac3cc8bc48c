"""Reads and replaces the policy and the inventory, and hands out what a replay needs.

The two share one version. A replacement names the version that it was made against, so two people cannot
overwrite each other unseen. Sending what is already in force changes nothing, so a resend is harmless.
"""

import asyncio
import logging

import msgspec
import zstandard
from aiohttp import web

from galewatch.errors import InvalidInput, Unavailable
from galewatch.gate import api, records
from galewatch.gate.trial import try_out
from galewatch.gateway.backend import SLOW_S, Backend
from galewatch.gateway.controls import settings_at_head
from galewatch.gateway.http import BACKEND, authorize, json_response, query_number, read_body
from galewatch.gateway.settings import check_kinds
from galewatch.policy.inventory import INVENTORY_BYTES_MAX, Inventory
from galewatch.policy.parse import POLICY_BYTES_MAX
from galewatch.policy.world import World

log = logging.getLogger(__name__)

WORLD = "application/vnd.galewatch.world.v1"
ENTRIES = "application/vnd.galewatch.entries.v1"
ENTRIES_POSITIONS_MAX = 1_000_000

ONE_INVENTORY = web.AppKey("one_inventory", asyncio.Lock)
"""Each can take a few hundred megabytes while it is parsed."""

routes = web.RouteTableDef()


class PolicyText(msgspec.Struct):
    version: int
    text: str
    rules: int
    """The version of the gate's rules that is in force."""


class Applied(msgspec.Struct):
    version: int
    changed: bool


@routes.get("/v1/policy")
async def get_policy(request: web.Request) -> web.Response:
    authorize(request, "read")
    settings = await settings_at_head(request.app[BACKEND])
    return json_response(PolicyText(settings.version, settings.policy_text, records.RULES))


@routes.put("/v1/policy")
async def put_policy(request: web.Request) -> web.Response:
    author, backend, replaces = authorize(request, "operate"), request.app[BACKEND], _replaces(request)
    text = await read_body(request, POLICY_BYTES_MAX)
    configure = await asyncio.to_thread(backend.configure, replaces, text, None, author)
    settings = await settings_at_head(backend)
    if configure.policy_text == settings.policy_text:
        return json_response(Applied(settings.version, changed=False))
    assert configure.policy
    check_kinds(settings.controls.setting("actuator"), configure.policy)
    return await _apply(backend, configure, "policy")


@routes.get("/v1/inventory")
async def get_inventory(request: web.Request) -> web.Response:
    authorize(request, "read")
    async with request.app[ONE_INVENTORY]:
        _, inventory = await _inventory(request.app[BACKEND])
        return json_response(msgspec.msgpack.decode(inventory, type=Inventory))


@routes.put("/v1/inventory")
async def put_inventory(request: web.Request) -> web.Response:
    author, backend, replaces = authorize(request, "operate"), request.app[BACKEND], _replaces(request)
    if request.app[ONE_INVENTORY].locked():
        raise Unavailable("this machine is busy with another inventory")
    async with request.app[ONE_INVENTORY]:
        text = await read_body(request, INVENTORY_BYTES_MAX)
        configure = await asyncio.to_thread(backend.configure, replaces, None, text, author)
        version, current = await _inventory(backend)
        if zstandard.decompress(configure.inventory) == bytes(current):
            return json_response(Applied(version, changed=False))
        return await _apply(backend, configure, "inventory")


def _replaces(request: web.Request) -> int:
    if not (version := query_number(request, "replaces", 0, 1)):
        raise InvalidInput("replaces: give the version that this replaces, from GET /v1/policy")
    return version


async def _apply(backend: Backend, configure: records.Configure, what: str) -> web.Response:
    packed = await _packed_world(backend)
    await asyncio.to_thread(lambda: try_out(configure, World.unpack(packed)))
    await backend.order(configure, patience_s=SLOW_S)
    version = configure.replaces + 1
    log.info("%s replaced the %s", configure.author, what, extra={"version": version})
    return json_response(Applied(version, changed=True))


async def _packed_world(backend: Backend) -> bytes:
    return await backend.gates.ask_any(api.WORLD, await backend.head_index(), SLOW_S)


class _Versioned(msgspec.Struct):
    version: int


async def _inventory(backend: Backend) -> tuple[int, msgspec.Raw]:
    """The version, and the inventory as MessagePack. The rest of the world is skipped, not built."""
    packed = await asyncio.to_thread(zstandard.decompress, await _packed_world(backend))
    _, inventory, catalog = msgspec.msgpack.decode(packed, type=tuple[msgspec.Raw, msgspec.Raw, _Versioned])
    return catalog.version, inventory


# For `galewatch policy test`, which reads the stored form: JSON Lines would be fifty times the size.


@routes.get("/v1/replay/world")
async def get_world(request: web.Request) -> web.Response:
    authorize(request, "read")
    return web.Response(body=await _packed_world(request.app[BACKEND]), content_type=WORLD)


@routes.get("/v1/replay/entries")
async def get_entries(request: web.Request) -> web.Response:
    authorize(request, "read")
    backend, position = request.app[BACKEND], query_number(request, "from", 1, 1)
    count = min(ENTRIES_POSITIONS_MAX, (await backend.log.barrier()).position - position + 1)
    entries = await backend.log.entries_at(position, count) if count > 0 else []
    # A token's digest is for no reader's eyes, and a replay has no use for records.
    stripped = [entry if entry.batches else msgspec.structs.replace(entry, payload=b"") for entry in entries]
    return web.Response(body=msgspec.msgpack.encode(stripped), content_type=ENTRIES)
