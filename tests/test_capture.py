"""Capturing a checkpoint while its process goes on."""

import random
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from galewatch.capture import Captures
from tests.gate.rig import Rig


def written(parts):
    return msgspec.msgpack.decode(b"".join(parts))


def test_a_gates_capture_is_untouched_by_what_follows():
    rig = Rig()
    rig.bad_deploy("s0", "v2")
    rig.send("burn_in", 1, host="h9")
    expected, parts = rig.gate.checkpoint(), rig.gate.capture()
    rig.wait(1)
    rig.bad_deploy("s0", "v3")
    rig.send("burn_in", 0, host="h9")
    rig.fail("h20")
    rig.do("drain_host", "h20")
    assert written(parts) == msgspec.msgpack.decode(expected)


def test_a_capture_that_a_thread_is_reading_shows_no_later_change():
    captures, state = Captures(), msgspec.defstruct("State", ["items"])([[0] for _ in range(50_000)])
    with ThreadPoolExecutor(1) as thread:
        reading = thread.submit(b"".join, captures.take(state, ["items"]))
        while not reading.done():
            item = random.choice(state.items)
            captures.spare(item)
            item[0] += 1
    assert msgspec.msgpack.decode(reading.result()) == {"items": [[0]] * 50_000}


@pytest.mark.parametrize("size", [0, 1, 7, 8, 15, 16, 100, 107, 108, 70_000])
def test_containers_of_any_size_are_encoded_in_slices(size):
    items = {number: [str(number)] for number in range(size)}
    state = msgspec.defstruct("State", ["items", "keys"])(items, list(items))
    assert written(Captures().take(state, ["items", "keys"])) == msgspec.structs.asdict(state)
