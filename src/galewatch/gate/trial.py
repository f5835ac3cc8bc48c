"""Tries a policy or an inventory on a scratch gate before it is logged. Every gate will have to build it."""

import gc
import logging

import numpy as np
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.state.memory import OrderAnswer
from galewatch.log.entries import Entry, Kind
from galewatch.policy.inventory import Patch
from galewatch.policy.slices import opening
from galewatch.policy.slices.slice import Slice
from galewatch.policy.world import World

log = logging.getLogger(__name__)

SMALL_PATCH_BYTES = 256 << 10
"""Of JSON. A larger patch is tried first, as a whole inventory is."""
SERVICES_TRIED_MAX = 100_000
"""Only so many are tried, and those that a patch names. One gate for a large fleet would fit no machine."""


def try_out(configure: records.Configure, world: World) -> None:
    """`world` is the one that it would replace. Raises `InvalidInput` if a gate could not follow."""
    try:
        answer = _fold(configure, _part_to_try(configure, world))
    finally:
        # A gate's parts refer to one another. Left to the collector's own pace, dozens would pile up.
        gc.collect()
    answer.raise_if_refused()


def _part_to_try(configure: records.Configure, world: World) -> World:
    if len(world.targets["service"]) <= SERVICES_TRIED_MAX:
        return world
    patch, slots = (
        records.unpack_patch(configure.patch) if configure.patch else Patch(),
        world.targets["service"],
    )
    names = (
        *(service.id for service in patch.services),
        *(update.service for update in patch.updates),
        *patch.remove.services,
    )
    named = np.array([slots[name] for name in names if name in slots], np.int64)
    services = np.union1d(world.topology.live("service")[:SERVICES_TRIED_MAX], named)
    instances = np.flatnonzero(np.isin(world.catalog.instances["service"], services))
    part = Slice.open(opening.write(world, services, instances)).world
    part.version = world.version
    return part


def _fold(configure: records.Configure, world: World) -> OrderAnswer:
    gate = Gate(world=world)
    payload = records.pack_record(replace(configure, replaces=world.version))
    try:
        gate.apply([Entry(1, 1, 1, 1, 0.0, 0.0, Kind.RECORD, [], [], payload)])
        gate.checkpoint()
    except Exception as error:
        log.exception("a gate could not build this configuration")
        raise InvalidInput(f"a gate could not build this, so nothing was applied: {error!r}") from None
    return gate.view.answers[1]
