"""Runs inside each gate process of a test's cluster, as `sitecustomize`, and plants what the test asks for.

A record whose text has `plant:HOW:NAMES:` makes the named machines' gates go wrong on it. Every gate fails on
the events of the producer `poison`. Files beside this one turn on the rest.
"""

import errno
import os
import re
import sys
from pathlib import Path

HERE = Path(__file__).parent
DEADLY = 137
"""An event with this value ends the process that reads it in a batch that is set aside."""


def plant_in_gate(name):
    import msgspec

    from galewatch.cluster import sizing
    from galewatch.errors import Unavailable
    from galewatch.gate import api, checkpoint
    from galewatch.gate.dealer.dealer import Dealer
    from galewatch.gate.decider.slots import Slots
    from galewatch.gate.history import cadence, rows, snapshot
    from galewatch.gate.pipeline import part_process
    from galewatch.gate.server import handover, layout
    from galewatch.gate.shard.shard import Shard
    from galewatch.log.client import LogClient
    from galewatch.log.storage.disk import Folder
    from galewatch.watchdog import pulse

    cadence.SEAL_EVERY_S, rows.CHUNK_ROWS, pulse.HEAVY = 1.0, 4, pulse.HEAVY._replace(cpu_s=1.0)
    cadence.PERIODS_APART, snapshot.INLINE_BYTES_MAX, snapshot.FILE_BYTES_MAX = 1, 4000, 100_000
    api.FILE_PIECE_BYTES, layout.SHUNNED_S = 2000, 2.0
    part_process.LIMITS = pulse.Limits(blocked_s=5.0, cpu_s=1.0)
    upgraded = (HERE / f"upgraded-{name}").exists()
    if upgraded:
        from galewatch_lab.simulation import later_release

        later_release.install(True)
    load = handover.load
    apply, write, read = Dealer.apply, Folder.write, LogClient.entries

    def read_as_planted(entry):
        planted = re.search(rb"plant:(\w+):([\w,]+):", entry.payload) if entry.holds_record else None
        if entry.batches and entry.count and any(one.producer == "poison" for one in entry.batches):
            raise OverflowError("planted")
        if planted is None or name not in planted[2].decode().split(","):
            return entry
        if planted[1] == b"crash":
            os._exit(139)
        while planted[1] == b"spin":
            pass
        if planted[1] == b"raise":
            raise OverflowError("planted")
        return msgspec.structs.replace(entry, payload=entry.payload.replace(b"\xa3h21", b"\xa3h22"))

    def planted_apply(gate, entries, *rest):
        with (HERE / f"first-folded-{name}-{upgraded}").open("a") as noted:
            noted.write("" if noted.tell() else str(entries[0].index))
        return apply(gate, list(map(read_as_planted, entries)), *rest)

    def planted_consider(slots, need, consider=Slots.consider):
        if need.target == "t1" and "undecidable" in slots._summary.policy.signals:
            raise OverflowError("planted")
        consider(slots, need)

    def planted_request(shard, need, requested=Shard.requested):
        if need.target == "unexaminable" and shard.owns(need):
            raise OverflowError("planted")
        requested(shard, need)

    def planted_salvage(shard, samples, position, salvage=Shard.salvage):
        if samples and DEADLY in samples.value:
            os._exit(137)
        return salvage(shard, samples, position)

    def planted_load(content):
        if upgraded and (HERE / "cannot-load").exists():
            raise ValueError("planted")
        return load(content)

    def planted_state(saved, read_state=checkpoint.commons_state):
        memory, state = read_state(saved)
        if saved and (unsound := HERE / "unsound-from").exists():
            index = checkpoint.dealers_state(saved)[1].clock.index
            memory.totals.fence += index >= int(unsound.read_text())
        return memory, state

    def planted_sizing(local_machine, series, share, other_cores=0, processes=sizing.processes):
        chosen = processes(local_machine, series, share, other_cores)
        return (
            chosen._replace(shards=chosen.shards + 2) if series > 1 and (HERE / "grown").exists() else chosen
        )

    def planted_write(*arguments):
        if (HERE / "full").exists():
            (HERE / f"refused-{name}").touch()
            raise OSError(errno.ENOSPC, "No space left on device")
        write(*arguments)

    async def planted_read(log, from_index, *limits):
        archived = HERE / f"archived-{name}"
        if archived.exists() and from_index <= int(archived.read_text() or 0):
            raise Unavailable("the archive is down")
        return await read(log, from_index, *limits)

    handover.load, Slots.consider, Shard.requested = planted_load, planted_consider, planted_request
    sizing.processes, layout.YOUNG_S, checkpoint.commons_state = planted_sizing, 0, planted_state
    Shard.salvage = planted_salvage
    Dealer.apply, Folder.write, LogClient.entries = planted_apply, planted_write, planted_read


if "galewatch.node" in sys.orig_argv:
    role, _, machine = sys.orig_argv[sys.orig_argv.index("galewatch.node") + 1 :][:3]
    if role in ("gate", "dealer", "shard", "decider", "commons"):
        plant_in_gate(machine)
    if role in ("dealer", "replicas"):  # Any rows are then packed as a storm's are, on other threads.
        from galewatch.evidence.frames import dealing, samples

        dealing.THREADED_ROWS_MIN, samples.PACKED_ROWS_MIN = 1, 4
