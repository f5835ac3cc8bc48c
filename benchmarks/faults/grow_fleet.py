"""Grows the fleet under load until the machines divide their gates and workers by themselves, and shrinks it.

    python -m benchmarks.faults.grow_fleet [--by 1] [--scale 1] [--nodes 5]

A second fleet is added by `PATCH /v1/inventory`, and later removed. Its services join the first one's groups,
and send nothing. A gate divides only with 4 cores, so five machines need 20 on this host.
Exits with 1 if a promise is broken, a decision takes over 15 s, or the machines do not divide.
"""

import asyncio
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from benchmarks.faults.under_load import options, recorded, run
from galewatch.client.access import Access
from galewatch.cluster.config import ZONES
from galewatch_lab.bench.courier import PatchCourier
from galewatch_lab.bench.limits import within
from galewatch_lab.bench.local import LocalCluster
from galewatch_lab.bench.run import Layout
from galewatch_lab.bench.scenarios import Plan
from galewatch_lab.bench.usage import of_machines
from galewatch_lab.check.api import Inventory, Patch, Removed
from galewatch_lab.check.client import TIMEOUT_S
from galewatch_lab.check.record import Patched, write_seen
from galewatch_lab.fleet.inventory import Fleet

BEFORE_S, GROWN_S = 35.0, 15.0
"""In a cluster's first 30 s, its gates do not take turns."""
ITEMS_EACH, PATCH_EVERY_S = 500, 0.1
PARTS = "hosts", "tenants", "services"


def second_fleet(scale: float, seed: int) -> Inventory:
    """With names that the first has not."""
    fleet, new = Fleet(scale, seed).inventory(), "new-{}".format
    return Inventory(
        [replace(one, id=new(one.id), rack=new(one.rack)) for one in fleet.hosts],
        [replace(one, id=new(one.id)) for one in fleet.tenants],
        [
            replace(one, id=new(one.id), tenant=new(one.tenant), hosts=list(map(new, one.hosts)))
            for one in fleet.services
        ],
    )


def additions(fleet: Inventory) -> Iterator[Patch]:
    for part in PARTS:
        items = getattr(fleet, part)
        for first in range(0, len(items), ITEMS_EACH):
            yield Patch(**{part: items[first : first + ITEMS_EACH]})


def undoing(patch: Patch) -> Patch:
    return Patch(remove=Removed(*([one.id for one in getattr(patch, part)] for part in PARTS)))


async def send(patches: Iterable[Patch], producer: str, cluster: LocalCluster, record: Path) -> None:
    access = Access.load(cluster.client)
    async with access.session(TIMEOUT_S) as session:
        courier = PatchCourier(session, access.urls, producer)
        for seq, patch in enumerate(patches, 1):
            sent = Patched(producer, seq, time.time(), patch, [])
            await courier.deliver(seq, msgspec.json.encode(patch), sent.answers)
            write_seen(record, producer, [sent])
            await asyncio.sleep(sent.scheduled + PATCH_EVERY_S - time.time())


def count_processes(cluster: LocalCluster) -> dict[str, list[int]]:
    """The shards and the replicas' processes in each zone."""
    found = Counter(one[:2] for one in of_machines({name: cluster.pid(name) for name in cluster.running}))
    return {
        role: [sum(found[name, role] for name in cluster.zone_of(member)) for member in cluster.names[:ZONES]]
        for role in ("shard", "replicas")
    }


async def grow_and_shrink(
    patches: list[Patch], plan: Plan, cluster: LocalCluster, record: Path, start: float
) -> None:
    def has_divided() -> bool:
        now = count_processes(cluster)
        return all(new > old for role in now for new, old in zip(now[role], before[role], strict=True))

    end = start + plan.workload.duration_s
    await asyncio.sleep(start + BEFORE_S - time.time())
    print("At first:", before := count_processes(cluster))
    with recorded(record, start, "grow"):
        await send(patches, "grow", cluster, record)
    with recorded(record, start, "wait until all have divided"):
        async with within(end - time.time(), "dividing the gates and workers"):
            while not await asyncio.to_thread(has_divided):
                await asyncio.sleep(1)
        await cluster.ready()
    await asyncio.sleep(GROWN_S)
    print("Grown:", count_processes(cluster))
    with recorded(record, start, "shrink"):
        await send(map(undoing, reversed(patches)), "shrink", cluster, record)
    await asyncio.sleep(end - time.time())
    print("At the end:", count_processes(cluster))


if __name__ == "__main__":
    parser = options(__doc__, duration_s=130)
    parser.add_argument("--by", type=float, default=1.0, help="The second fleet's scale.")
    parser.add_argument("--nodes", type=int, default=ZONES)
    given = parser.parse_args()
    patches = list(additions(second_fleet(given.by, given.seed + 1)))
    run(given, Layout(given.nodes), partial(grow_and_shrink, patches))
