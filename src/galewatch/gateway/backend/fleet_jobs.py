"""A gateway's work on the whole fleet: trying an edit, comparing inventories, and listing one.

For a large fleet each takes gigabytes, and holds the interpreter for seconds at a time. On a thread it would
stall the intake, so it runs in a process of its own, which gives its memory back when it ends.
"""

import asyncio
import contextlib
import gc
import pickle
import sys
from asyncio.subprocess import PIPE
from collections.abc import Callable
from functools import partial
from typing import Concatenate, NamedTuple, ParamSpec, TypeVar, cast

import msgspec
from msgspec.structs import replace

from galewatch.errors import InvalidInput, Unavailable
from galewatch.gate import records
from galewatch.gate.trial import try_out
from galewatch.policy.inventory import REPLACEMENT_TIMES_MAX, Patch, parse_inventory
from galewatch.policy.schema import Target
from galewatch.policy.sites import replacing
from galewatch.policy.sites.patches import check_patch, without_hidden_label
from galewatch.policy.sites.stand_ins import real_tenants
from galewatch.policy.world import World

T = TypeVar("T")
P = ParamSpec("P")

THREAD_WORLD_BYTES_MAX, THREAD_TEXT_BYTES_MAX = 1 << 20, 16 << 20
"""Of a packed world and of an inventory's JSON. A process takes most of a second to start."""
_SERVE = f"from {__name__} import serve; serve()"

Items = dict[Target, dict[str, bytes]]
"""An inventory's hosts, tenants and services by id, each as MessagePack."""


class InventoryComparison(NamedTuple):
    version: int
    """Of the inventory in force."""
    wanted: Items
    difference: bytes = b""
    """A packed patch, or empty if there is none."""
    fault: InvalidInput | None = None
    """Why no gate may be given it."""
    sites: frozenset[str] = frozenset()
    """Those that it replaces."""


def try_edit(packed_world: bytes, configure: records.Configure) -> None:
    try_out(configure, World.unpack(packed_world))


def list_inventory(packed_world: bytes) -> bytes:
    inventory = World.unpack(packed_world).topology.inventory()
    items = Patch(inventory.hosts, real_tenants(inventory.tenants), inventory.services).items()
    return msgspec.json.encode({f"{of}s": list(map(without_hidden_label, items[of])) for of in items})


def compare(
    packed_world: bytes,
    configure: records.Configure,
    text: bytes,
    site: str | None = None,
    named_sites: frozenset[str] = frozenset(),
) -> InventoryComparison:
    given, world = parse_inventory(text), World.unpack(packed_world)
    replaced, inventory = replacing.before_and_after(world.topology.inventory(), given, site, named_sites)
    difference, version = Patch.between(replaced, inventory), world.version
    if difference == Patch():
        return InventoryComparison(version, {})
    try:
        difference.check_size(REPLACEMENT_TIMES_MAX)
        check_patch(difference, named_sites)
        try_out(replace(configure, patch=(packed := records.pack_patch(difference))), world)
    except InvalidInput as error:
        return InventoryComparison(version, {}, fault=error)
    items = Patch(inventory.hosts, inventory.tenants, inventory.services).items()
    wanted = {of: {item.id: msgspec.msgpack.encode(item) for item in its} for of, its in items.items()}
    sites = replacing.sites_replaced_by(given, site, named_sites)
    return InventoryComparison(version, wanted, packed, sites=frozenset(sites))


async def run(job: Callable[Concatenate[bytes, P], T], world: bytes, *args: P.args, **kwargs: P.kwargs) -> T:
    """`job` is one of the above, and `world` is packed."""
    text_bytes = sum(len(one) for one in args if isinstance(one, bytes | bytearray))
    is_small = len(world) <= THREAD_WORLD_BYTES_MAX and text_bytes <= THREAD_TEXT_BYTES_MAX
    return await (asyncio.to_thread if is_small else in_a_process)(partial(job, world, *args, **kwargs))


async def in_a_process(job: Callable[[], T]) -> T:
    try:
        child = await asyncio.create_subprocess_exec(
            sys.executable, "-P", "-c", _SERVE, stdin=PIPE, stdout=PIPE
        )
    except OSError as error:
        raise Unavailable(f"this machine cannot start a process to read the inventory: {error}") from None
    try:
        output, _ = await child.communicate(await asyncio.to_thread(pickle.dumps, job))
    finally:
        with contextlib.suppress(ProcessLookupError):
            child.kill()
    if child.returncode:
        raise Unavailable(f"the process that read the inventory ended with status {child.returncode}")
    if isinstance(result := await asyncio.to_thread(pickle.loads, output), InvalidInput):
        raise result
    return cast(T, result)


def serve() -> None:
    """The child's side. Only its parent writes to its input."""
    gc.disable()  # It would walk millions of new objects again and again.
    job = pickle.load(sys.stdin.buffer)
    try:
        result = job()
    except InvalidInput as error:
        result = error
    pickle.dump(result, sys.stdout.buffer)
