"""An epoch of the catalog that 0.7.0 closed just before the upgrade."""

import msgspec
import zstandard

from galewatch.gate.checkpoint import Noted
from galewatch.policy.catalog import Catalog
from galewatch.policy.former import FormerNames, Freed
from galewatch.policy.slots import Numbering
from galewatch_compat import steps
from tests.gate.rig import Rig


def test_its_marks_still_say_which_slots_were_freed():
    saved, freed = (
        msgspec.msgpack.decode(Rig().gate.checkpoint()),
        [["instance", 7], ["host", 2], ["instance", 3]],
    )
    saved |= {"format": 4, "noted": {"effects": {8: {}, 9: {"numbering": {"freed": freed}}}}}
    steps.upgrade(saved)
    assert msgspec.convert(saved["noted"], Noted).effects[9].numbering == Numbering(
        {"instance": [7, 3], "host": [2]}
    )


def test_its_instances_keep_their_former_names():
    names = "cart", "h1", None, "pod"
    packed = zstandard.compress(msgspec.msgpack.encode({"instance": {7: names}}))
    stored = {"first_version": 0, "last_version": 5, "time": 1.0, "packed": packed}
    assert FormerNames([msgspec.convert(stored, Freed)], Catalog()).of("instance", 7, 4) == names
