"""Two ways for replicas to read across edits: how often each is wrong, and what each costs.

The other way, a list of edits that patches the present world, is commit 3d1ac55. From this checkout:

    git worktree add ../patched 3d1ac55 && pip install --no-deps --target ../patched/installed ../patched
    PYTHONPATH=../patched/installed:. python experiments/edits/compare.py
    PYTHONPATH=src:. python experiments/edits/compare.py
"""

import random
import time
from collections import Counter

import msgspec
from galewatch.fleet.inventory import Fleet

from galewatch.gate import memory as gate_memory
from galewatch.replica import peers
from galewatch.replica.memory import Checkpoint, Memory

PATCHED = "edits" in gate_memory.Memory.__struct_fields__
if PATCHED:
    gate_memory.Memory.refused_edits = property(lambda memory: memory.edits)
    peers.spot_checks = None

from tests.replica.test_edits import ROLLBACK, Story, conditions, failures, tell  # noqa: E402


def differences(seed):
    """Between the gate and a replica that reads the whole log afterwards, and then meets a live one."""
    story, rng = Story(), random.Random(seed)
    live = story.memory()
    for step in range(16):
        story.deploy() if step == 8 else tell(story, rng)
        live = story.memory(live.checkpoint())
    late, gate = story.memory(zone=1), story.gate.seen
    yield "conditions", conditions(late.beliefs.seen) != conditions(gate)
    yield "deploys", late.beliefs.seen.deploys != gate.deploys
    story.round(live, late)
    if story.gate.world.knows(ROLLBACK):
        yield "look-alikes", story.was_failing
        yield "look-alikes forgotten", story.was_failing and not failures(live)
        yield "look-alikes imagined", bool(failures(live)) and not story.was_failing


def costs(edits=10):
    """Seconds at 40,000 services, with an otherwise empty log."""
    story = Story()
    story.configure(inventory=msgspec.to_builtins(Fleet(1, 1).inventory()))
    for number in range(edits):
        live = story.memory(groups=story.gate.world.groups) if number == edits - 1 else None
        story.edit(above=0.1 + number / 100)
    world, start = story.gate.world, time.process_time()
    memory = Memory(world, 0, world.groups, story.gate.memory.refused_edits)
    saved = live.checkpoint()
    memory.adopt(msgspec.msgpack.decode(saved, type=Checkpoint), *[live.beliefs.world][PATCHED:])
    memory.replay(story.entries[memory.index :])
    yield "one edit, live", round(time.process_time() - start, 3)
    start = time.process_time()
    story.memory(groups=world.groups)
    yield f"{edits} edits, from entry 1", round(time.process_time() - start, 3)
    yield "checkpoint, MB", round(len(saved) / 1e6, 1)


if __name__ == "__main__":
    print(Counter(name for seed in range(500) for name, so in differences(seed) if so))
    for _ in range(3):
        print(dict(costs()))
