"""Tries a policy or an inventory on a scratch gate before it is logged. Every gate will have to build it."""

import gc
import logging

from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.state.memory import OrderAnswer
from galewatch.log.entries import Entry, Kind
from galewatch.policy.world import World

log = logging.getLogger(__name__)

SMALL_PATCH_BYTES = 256 << 10
"""Of JSON. A larger patch is tried first, as a whole inventory is."""


def try_out(configure: records.Configure, world: World) -> None:
    """`world` is the one that it would replace. Raises `InvalidInput` if a gate could not follow."""
    try:
        answer = _fold(configure, world)
    finally:
        # A gate's parts refer to one another. Left to the collector's own pace, dozens would pile up.
        gc.collect()
    answer.raise_if_refused()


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
