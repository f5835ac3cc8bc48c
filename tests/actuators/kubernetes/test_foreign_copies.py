"""An object that bears a higher fence, and has the name and namespace of the one that was marked."""

from dataclasses import replace

import pytest

from galewatch.actuators.fence import RANK_MIN, fence_of
from tests.actuators.kubernetes.fake import NOW, FakeServer
from tests.actuators.kubernetes.scene import action


@pytest.mark.parametrize(
    ("marked_by", "marked_at", "is_fenced"),
    [("theirs", NOW - 3600, False), ("theirs", NOW + 3600, True), ("ours", NOW - 3600, True)],
    ids=["copied from another cluster", "shared with another cluster", "restored from a backup"],
)
@pytest.mark.parametrize(("verb", "target"), [("restart", "shop/db"), ("throttle_tenant", "shop")])
@pytest.mark.parametrize("has_annotations", [True, False])
def test_only_a_copy_from_another_cluster_sheds_its_fence(
    verb, target, marked_by, marked_at, is_fenced, has_annotations
):
    server = FakeServer("a", "b")
    server.add_set("db", "a", "b", made=NOW)
    first = replace(action(verb, target), id=f"{marked_by}-0-1", fence=fence_of(RANK_MIN + 9, marked_at))
    server.ask("execute", first)
    for one in () if has_annotations else server.objects.values():
        one["metadata"].pop("annotations", None)
    second = replace(first, id="ours-0-2", fence=fence_of(RANK_MIN + 1, NOW + 7200))
    assert server.ask("execute", second).is_fenced == is_fenced
