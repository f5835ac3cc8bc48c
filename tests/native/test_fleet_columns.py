"""The packed columns hold what a `dict` would, however slots and sizes come and go."""

import random
from array import array

import pytest

from galewatch.native import slot_index
from galewatch.native.fleet_columns import Blobs
from galewatch.native.slot_index import SlotIndex

SLOTS = 300


@pytest.mark.parametrize("seed", range(4))
def test_blobs_keep_each_slots_last_value(seed):
    draw, blobs, expected = random.Random(seed), Blobs(lambda: None), {}
    blobs.add_slots(SLOTS)
    for _ in range(5000):
        slot = draw.randrange(SLOTS)
        blobs[slot] = expected[slot] = draw.randbytes(
            draw.choice([0, draw.randrange(40), draw.randrange(2000)])
        )
    for _ in range(20):
        slots, lengths = draw.sample(range(SLOTS), 100), [draw.randrange(200) for _ in range(100)]
        lists = [draw.randbytes(4 * length) for length in lengths]
        blobs.put_all(array("i", slots), lists)
        expected |= zip(slots, lists, strict=True)
    assert {slot: blobs[slot] for slot in expected} == expected


@pytest.mark.parametrize(
    ("slots", "lengths"),
    [
        ([0, SLOTS], [1, 1]),
        ([0, -1], [1, 1]),
        ([0, 1], [1, 2]),
        ([0, 1], [1, 0]),
        ([0, 1], [3, -1]),
        ([0], [1, 1]),
    ],
)
def test_blobs_that_do_not_fit_their_slots_or_their_bytes_change_nothing(slots, lengths):
    blobs = Blobs(lambda: None)
    blobs.add_slots(SLOTS)
    with pytest.raises(IndexError):
        blobs.put_joined(array("i", slots).tobytes(), array("i", lengths).tobytes(), b"12345678", 4)
    assert blobs[0] == blobs[1] == b""


@pytest.mark.parametrize("seed", range(4))
def test_an_index_finds_each_name_that_it_holds_and_no_other(seed, monkeypatch):
    monkeypatch.setattr(slot_index, "RECENT_MAX", 5)
    monkeypatch.setattr(slot_index, "_HASH_MASK", 127)  # Unlike names then share a hash.
    draw, names, expected = random.Random(seed), Blobs(lambda: None), {}
    index, every = SlotIndex(names), [f"hôte-{number}" for number in range(SLOTS)]
    names.add_slots(SLOTS)
    index.lengthen(SLOTS)
    for _ in range(2000):
        if (name := draw.choice(every)) in expected:
            index.remove(name)
            del expected[name]
        else:
            expected[name] = draw.choice(sorted(set(range(SLOTS)).difference(expected.values())))
            names[expected[name]] = name.encode()
            index.add(expected[name])
        assert all(index.get(name) == expected.get(name) for name in draw.sample(every, 8))
    assert list(index.items()) == sorted(expected.items(), key=lambda pair: pair[1])
    assert len(index) == len(expected)
    assert index.slots_of(every).tolist() == [expected.get(name, -1) for name in every]
