"""The note from which a gate learns which entry its last process died on."""

import random

import pytest

from galewatch.gate.server.suspects import Suspects

READS = [range(1, 20)], [range(1, 8), range(8, 20)]


def fold_until_death(data, reads, deadly):
    """One process of a gate. It dies on the first of `deadly`, until it has blamed that one."""
    suspects, note = Suspects(data), data / "gate" / "folding"
    for read in reads * 2:  # It starts over once.
        suspects.note(read)
        for index in read:
            if suspects.is_fatal(index):
                assert deadly.pop(0) == index
            with suspects.folding(range(index, index + 1)):
                at_death = note.read_bytes()
            if deadly[:1] == [index]:
                note.write_bytes(at_death)
                return


@pytest.mark.parametrize("reads", READS)
@pytest.mark.parametrize("deadly", [(5, 7), (9, 6)], ids=["two records", "a tick, and then its record"])
def test_each_deadly_entry_is_blamed_after_three_deaths(tmp_path, reads, deadly):
    left = list(deadly)
    for _ in range(3 * len(deadly) + 1):
        fold_until_death(tmp_path, reads, left)
    assert not left


def test_deaths_from_before_an_entry_was_set_aside_do_not_count_against_what_is_left_of_it(tmp_path):
    for _ in range(3):
        fold_until_death(tmp_path, READS[0], [5])
    assert Suspects(tmp_path).is_fatal(5)
    (suspects := Suspects(tmp_path)).enter(1)
    assert not suspects.is_fatal(5)


@pytest.mark.parametrize(("has_died", "tries"), [(False, 2), (True, 3)])
@pytest.mark.parametrize("first", [range(5, 6), range(3, 9)])
@pytest.mark.parametrize("last_read", [range(0), range(5, 6), range(1, 20)])
def test_a_parts_error_must_repeat_once_and_its_death_twice(tmp_path, has_died, tries, first, last_read):
    Suspects(tmp_path).note(last_read)
    suspects = Suspects(tmp_path)
    for epoch in range(2):
        suspects.enter(epoch)
        blamed = [suspects.blame(one, has_died) for one in [first] + [range(5, 6)] * 3]
        assert blamed == [False] * (tries - 1) + [True] * (5 - tries)


@pytest.mark.parametrize("seed", range(10))
def test_kills_blame_no_entry_that_is_folded_between_them(tmp_path, seed):
    rng, suspects = random.Random(seed), Suspects(tmp_path)
    for _ in range(100):
        hit = range(first := rng.randint(1, 3), first + rng.choice([1, 1, 3]))
        assert not suspects.blame(hit, has_died=True)
        for index in range(1, 7):
            with suspects.folding(range(index, index + 1)):
                pass


def under_way_at_death(suspects, rng, deadly):
    """One entry always kills. Two before it do so in a long pass, and now and then by themselves."""
    for index in deadly - 150, deadly - 1:
        if index not in suspects:
            return range(index - rng.randint(1, 40), index + 1)
        if rng.random() < 0.1:
            return range(index, index + 1)
        with suspects.folding(range(index, index + 1)):
            pass
    return range(deadly, deadly + (1 if deadly in suspects else rng.randint(2, 90)))


@pytest.mark.parametrize("seed", range(20))
def test_an_entry_is_blamed_at_its_third_death_although_parts_also_die_elsewhere(tmp_path, seed):
    rng, suspects, verdicts = random.Random(seed), Suspects(tmp_path), []
    for _ in range(12):
        is_blamed = suspects.blame(under_way := under_way_at_death(suspects, rng, 210), has_died=True)
        verdicts += [is_blamed] * (210 in under_way)
    assert verdicts[:3] == [False, False, True]


def test_a_gate_of_one_process_that_dies_in_two_reads_by_turns_suspects_both(tmp_path):
    for read in range(1, 210), range(210, 300):
        Suspects(tmp_path).note(read)
    suspects = Suspects(tmp_path)
    assert [index in suspects for index in (209, 210, 300)] == [True, True, False]
