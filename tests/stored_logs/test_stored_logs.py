"""The gate makes of each stored log what it made before, and does so after restores and in any layout.

After a deliberate change of rule, `python -m tests.stored_logs.refresh` rewrites the transcripts.
"""

from random import Random
from unittest import mock

import pytest

from galewatch.policy.topology import Topology
from tests.stored_logs import storage
from tests.stored_logs.driver import Replay, limits_of, round_ends
from tests.stored_logs.transcript import Transcriber, difference

SEALS_MAX, ROUNDS_PER_SEAL = 8, 30
DIVIDED_SHARE = 0.25
LONG_ENTRIES = 4000
"""To save time, a longer log is restored only within so many entries, and is never divided."""


def in_one_process(log, rng):
    """Returns the transcript, the marks, and the seals at some random indexes."""
    ends, transcriber, seals = round_ends(log), Transcriber(log), {}
    early = [index for index in ends if index <= LONG_ENTRIES]
    sealed = {*rng.sample(early, min(SEALS_MAX, 1 + len(early) // ROUNDS_PER_SEAL)), early[-1]}
    for index in ends:
        transcriber.follow(index)
        if index in sealed:
            seals[index] = transcriber.replay.seal()
    return transcriber.lines, transcriber.replay.marks, seals


def check_same_gate(name, replay, marks, seals):
    """Folds the log in long passes, and starts the gate again from its own seal after each."""
    for index, expected in seals.items():
        replay.advance(index)
        strays = set(replay.marks) ^ {mark for mark in marks if mark[0] <= index}
        assert not strays, f"{name} has other marks from entry {min(strays)[0]}"
        seal = replay.seal()
        sections = sorted(part for part in seal | expected if seal.get(part) != expected.get(part))
        assert not sections, f"{name} has another seal at entry {index}, in {sections}"
        replay.restore(seal)


def instances_reversed():
    """A shard may list a target's instances in any order, though it rarely differs from the fleet's."""
    instances_of = Topology.instances_of
    return mock.patch.object(Topology, "instances_of", lambda *target: instances_of(*target)[::-1].copy())


@pytest.mark.parametrize("bundle", storage.bundles())
def test_a_stored_log_leads_to_its_transcript(bundle):
    logs, transcripts = storage.read_logs(bundle), storage.read_transcripts(bundle)
    assert [log.name for log in logs] == list(transcripts)
    for log in logs:
        with limits_of(log):
            lines, marks, seals = in_one_process(log, rng := Random(log.name))
            if found := difference(transcripts[log.name], lines):
                pytest.fail(f"{log.name} has another transcript, with {found}", pytrace=False)
            is_divided = rng.random() < DIVIDED_SHARE and len(log.entries) <= LONG_ENTRIES
            shards = rng.choice([2, 3, 5]) if is_divided else 0
            deciders = rng.choice([2, 3, 8]) if len(log.entries) <= LONG_ENTRIES else 1
            layout, replay = f"{shards} shards and {deciders} deciders", Replay(log, shards, deciders)
            with instances_reversed():
                check_same_gate(f"{log.name}, when restored in {layout},", replay, marks, seals)


def test_the_files_are_paired_and_small():
    bundles, files = storage.bundles(), set(storage.FOLDER.glob("*/*.xz"))
    assert bundles and files == {*map(storage.logs_path, bundles), *map(storage.transcripts_path, bundles)}
    assert storage.stored_bytes() <= storage.BYTES_MAX


def test_a_difference_shows_the_field_that_changed_in_a_long_line():
    stored = f"7 decision 1 act drain_host h1 reason={'long ' * 200}prefix=5 by=agent"
    shown = difference(["3 page", stored], ["3 page", stored.replace("prefix=5", "prefix=6")]).splitlines()
    assert shown == [
        "lines stored (-) and replayed (+): +decision 1, -decision 1",
        "-7 decision 1 act drain_host h1 ... long long long prefix=5 by=agent",
        "+7 decision 1 act drain_host h1 ... long long long prefix=6 by=agent",
    ]
