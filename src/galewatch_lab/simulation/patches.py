"""A fleet that is founded in pieces, and then patched many times a round, with repeats.

One gate shares its world with its shard, and so applies each patch by itself. Another has slices, takes moves
in runs, folds in passes of any length, and restarts. They must give the same answers, marks and seals.
"""

import contextlib
from unittest import mock

import msgspec

from galewatch.cluster.config import ZONES, Machine
from galewatch.errors import InvalidInput
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gateway.backend import founding
from galewatch.log.entries import Entry, Kind
from galewatch.policy import slots
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World
from galewatch_lab.simulation.random_patches import RandomPatches
from galewatch_lab.simulation.timeline import Broken, Timeline

ROUNDS = 60


class _TwoGates:
    def __init__(self, timeline: Timeline) -> None:
        self._rng, self._marks = timeline.rng, timeline.marks
        self._shards, self._time = self._rng.randint(1, 4), 0.0
        self.plain, self._sliced = Gate(shards=0), Gate(shards=self._shards)
        self.log: list[Entry] = []

    def play_round(self, sent: list[records.Record]) -> None:
        self._time += self._rng.choice([0.04, 0.04, 50])
        bodies = [*((Kind.RECORD, records.pack_record(record)) for record in sent), (Kind.TICK, b"")]
        entries = [
            Entry(index, 1, index, 1, 1e9 + self._time, self._time, kind, [], [], payload)
            for index, (kind, payload) in enumerate(bodies, self.plain.clock.index + 1)
        ]
        plain, sliced, cut = self.plain, self._sliced, self._rng.randrange(len(entries))
        self.log += entries
        plain.apply(entries)
        for some in filter(None, (entries[:cut], entries[cut:])):
            sliced.apply(some)
        if any(plain.view.answers[entry.first] != sliced.view.answers[entry.first] for entry in entries[:-1]):
            raise Broken(f"layouts answer the patches before entry {plain.clock.index} differently")
        if plain.checkpoint() != (saved := sliced.checkpoint()):
            raise Broken(f"layouts have different seals at entry {plain.clock.index}")
        if self._rng.random() < 0.1:
            self._marks["a gate restarted"] += 1
            self._sliced = Gate(saved, shards=self._shards)


def run_with_patches(timeline: Timeline) -> list[Entry]:
    rng, gates, first = timeline.rng, _TwoGates(timeline), World.empty()
    patches, machines = (
        RandomPatches(rng.getrandbits(32)),
        [Machine(f"n{n}", "", 1, n, True) for n in range(ZONES)],
    )
    first.apply(patches.first())
    for _ in range(20):
        with contextlib.suppress(InvalidInput):
            first.vet(patch := patches.next())
            first.apply(patch)
    last = records.Configure(0, "c", parse_policy(default_policy_text()), founders=machines)
    with (
        mock.patch.object(founding, "PATCH_SUBJECTS_MAX", rng.randint(2, 8)),
        mock.patch.object(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 24)),
    ):
        sent = list[records.Record]()
        for record in founding.records_of(msgspec.json.encode(first.topology.inventory()), last):
            sent.append(record)
            gates.play_round([record])
            gates.play_round([rng.choice(sent)])
        if gates.plain.world.topology.inventory() != first.topology.inventory():
            raise Broken("the founding gave another inventory")
        for number in range(ROUNDS):
            burst = (patches.mostly_moves(gates.plain.world.topology) for _ in range(rng.randint(1, 12)))
            sent = [
                records.Change(records.pack_patch(patch), key=f"{number} {at}")
                for at, patch in enumerate(burst)
            ]
            gates.play_round([*sent, *rng.sample(sent, rng.randint(0, 1))])
    return gates.log
