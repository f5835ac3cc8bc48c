"""The checker calls for an action on every silence but those that the log shows to be Galewatch's own."""

import pytest

from tests.check.test_sites import WITH_HEARTBEATS, Sited


@pytest.mark.parametrize(
    ("said", "is_missed"),
    [
        ({"held_back": ["a"]}, False),
        ({"held_back": ["b"]}, True),
        ({"held_back": [], "gateway": "n2#0"}, False),
        ({"held_back": []}, True),
    ],
)
def test_a_silence_need_not_fire_only_while_its_own_way_in_is_shut(said, is_missed):
    scene, usual = Sited(WITH_HEARTBEATS), {"gateway": "n1#0", "came": {}, "next_within_s": 10}
    scene.send({"host": "h7", "signal": "beat", "value": 1})
    scene.append("heartbeats", **usual | {"came": {"a": {"host": ["h7"]}}, "held_back": []})
    for _ in range(100):
        scene.send({"host": "h8", "signal": "beat", "value": 1})
        scene.append("heartbeats", **usual | said)
        scene.wait(1)
    assert bool(scene.broken()) == is_missed
