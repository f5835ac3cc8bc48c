"""Two things that befall every disk of a cluster at once, and so cannot be part of the storm.

Each starts from a cluster that is whole, and leaves it whole.
"""

import asyncio

from galewatch_lab.simulation.host import Host
from galewatch_lab.simulation.log_stage import LogStage
from galewatch_lab.simulation.nemesis import Nemesis
from galewatch_lab.simulation.stage import PROGRESS_S
from galewatch_lab.simulation.timeline import Broken

_SEGMENTS_MIN = 12
_SEGMENT_ENTRIES_MAX = 24
_FULL_FOR_S_MAX = 60.0
_REFILL_GAP_S = 0.05


async def wipe_each_in_turn(stage: LogStage, nemesis: Nemesis) -> None:
    """As the manual says: the next disk goes as soon as all five are ready."""
    timeline, entries = stage.timeline, stage.settings.segment_entries
    if entries > _SEGMENT_ENTRIES_MAX:
        return
    while stage.audit.head.index < _SEGMENTS_MIN * entries:
        await asyncio.sleep(1)
    index = stage.audit.head.index
    for host in timeline.rng.sample(stage.log_hosts, len(stage.log_hosts)):
        timeline.mark("fault: every disk wiped in turn", host)
        host.kill()
        host.hurt = True
        host.wipe()
        host.start()
        await nemesis.await_recovery()
        if not all(stage.read(host, start) for start in range(1, index - entries, entries)):
            raise Broken(f"a member was ready without its history: {host}")


async def fill_all(stage: LogStage, nemesis: Nemesis) -> None:
    """Another program takes all the room on each machine, and all that comes free. A stop must commit."""
    timeline, rng = stage.timeline, stage.timeline.rng
    full: list[Host] = []

    async def keep_full() -> None:
        while True:
            for host in full:
                host.drive.free_bytes = 0
            await asyncio.sleep(_REFILL_GAP_S)

    filler = stage.spawn(keep_full())
    for host in rng.sample(stage.log_hosts, len(stage.log_hosts)):
        timeline.mark("fault: every disk full", host)
        full.append(host)
        await asyncio.sleep(timeline.between(0.01, 2))
    await asyncio.sleep(timeline.between(1, _FULL_FOR_S_MAX))
    for host in full:
        if host.member is None or "disk_full" not in [one.key for one in host.member.status().troubles]:
            raise Broken(f"a full disk went unreported: {host}")
    for _ in range(rng.randrange(3)):
        await rng.choice([nemesis.kill, nemesis.blackout, nemesis.isolate])()
    await stage.demand_end("a stop on full disks", stage.write_stop(), timeline.now + PROGRESS_S)
    filler.cancel()
    for host in full:
        host.drive.free_bytes = None
    await nemesis.await_recovery()
