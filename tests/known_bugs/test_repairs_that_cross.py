"""Bugs that show when one of the operator's repairs follows or crosses another."""

from galewatch.log.segment import Span
from tests.known_bugs.staging import with_control
from tests.log.stage import MemoryDisk, Stage
from tests.recovery.test_repairs_that_cross import replace, restored_from_before_a_replacement


@with_control(
    "is_wiped",
    True,
    False,
    "5241: a machine that its folder calls a member keeps the abandoned history's segments",
)
def test_5241_a_member_that_joins_a_restored_cluster_serves_only_its_history(is_wiped):
    stage = Stage.running()
    restored_from_before_a_replacement(stage, lost_writes=70, later_terms=0)
    for _ in range(200):
        stage.write(b"acknowledged")
    stage.kill("a")
    stage.witnesses["f"] = MemoryDisk()
    if is_wiped:
        stage.disks["f"] = MemoryDisk()
    stage.start("f")
    replace(stage, "a", "f")
    stage.run(5)
    span = Span(40, None, 1)
    assert stage.read("f", span)[:1] == stage.read("b", span)[:1]
