"""Capturing a checkpoint while its process goes on."""

import msgspec
import pytest

from galewatch.capture import capture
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
    assert repr(written(parts)) == repr(written([expected]))  # As text, since NaN does not equal itself.


@pytest.mark.parametrize("size", [0, 1, 7, 8, 15, 16, 100, 107, 108, 70_000])
def test_containers_of_any_size_are_encoded_in_slices(size):
    items = {number: [str(number)] for number in range(size)}
    state = msgspec.defstruct("State", ["items", "keys"])(items, list(items))
    assert written(capture(state, ["items", "keys"])) == msgspec.structs.asdict(state)
