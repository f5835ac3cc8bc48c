"""Puts a folder's machines, policy and inventory into a new log.

A small inventory goes in the one record that founds the cluster. A large one would stop every process for
minutes, and might not fit an entry, so it is streamed:

1. The first record brings the policy, and makes room for the whole fleet.
2. Patches bring the inventory, piece by piece.
3. The last record founds the cluster. Until then no gateway takes any request.

Each of these takes effect once however often it is sent, so another member can finish what one began.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Iterator

from msgspec.structs import replace

from galewatch.errors import Unavailable
from galewatch.gate import api, records
from galewatch.gate.client import GateClient
from galewatch.log.entries import BatchStored
from galewatch.policy.inventory import PATCH_SUBJECTS_MAX, Inventory, Patch, parse_inventory
from galewatch.policy.sites.patches import with_site_labels
from galewatch.policy.sites.replacing import as_inventory, as_patch
from galewatch.policy.slots import room_for

PIECES_UNDER_WAY_MAX = 3
"""So that the dealers, the shards and the arbiters work on different pieces at once."""
PATIENCE_S, RETRY_S = 60.0, 0.1

FoundingRecord = records.Configure | records.Change


def records_of(text: bytes, founding: records.Configure) -> list[FoundingRecord]:
    """`founding` has all but the inventory, whose JSON is `text`."""
    # No site has a name yet, so no subject may bring the label of one.
    inventory = as_inventory(with_site_labels(as_patch(parse_inventory(text)), ()))
    policy = founding.policy
    assert policy
    series = inventory.series_under(policy)
    if len(inventory.hosts) + len(inventory.tenants) + len(inventory.services) <= PATCH_SUBJECTS_MAX:
        return [replace(founding, patch=records.pack_patch(inventory), series=series)]
    first = records.Configure(0, founding.cluster, policy, founding.policy_text, records.pack_patch(Patch()))
    pieces = (
        records.Change(
            records.pack_patch(piece), f"\0founding {number}", 1, is_founding=True, author=founding.author
        )
        for number, piece in enumerate(_pieces(inventory))
    )
    room = room_for(inventory)
    return [
        replace(first, series=series, room=room, author=founding.author, key="founding"),
        *pieces,
        founding,
    ]


def _pieces(inventory: Inventory) -> Iterator[Patch]:
    size = PATCH_SUBJECTS_MAX
    for start in range(0, len(inventory.hosts), size):
        yield Patch(hosts=inventory.hosts[start : start + size])
    for start in range(0, len(inventory.tenants), size):
        yield Patch(tenants=inventory.tenants[start : start + size])
    for start in range(0, len(inventory.services), size):
        yield Patch(services=inventory.services[start : start + size])


async def send(unsent: deque[FoundingRecord], gates: GateClient) -> None:
    """Takes each record out of `unsent` once it has been accepted, so a second call goes on from there."""
    under_way = deque[api.Lookup]()
    while unsent:
        if isinstance(unsent[0], records.Configure):
            await gates.order(unsent[0], patience_s=PATIENCE_S)
        else:
            while len(under_way) < PIECES_UNDER_WAY_MAX and isinstance(
                unsent[len(under_way)], records.Change
            ):
                appended = await gates.append(unsent[len(under_way)])
                (stored,) = appended.verdicts
                assert isinstance(stored, BatchStored)
                under_way.append(api.Lookup(appended.index, stored.first))
            await _await_acceptance(under_way.popleft(), gates)
        unsent.popleft()


async def _await_acceptance(lookup: api.Lookup, gates: GateClient) -> None:
    deadline = asyncio.get_running_loop().time() + PATIENCE_S
    while asyncio.get_running_loop().time() < deadline:
        with contextlib.suppress(Unavailable):
            if (answer := await gates.ask_any(api.ANSWER, lookup)) is not None:
                return answer.raise_if_refused()
        await asyncio.sleep(RETRY_S)
    raise Unavailable("no gate has answered a piece of the first inventory")
