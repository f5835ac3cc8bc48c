"""The checker calls for an action on every silence but those that the log shows to be Galewatch's own."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check.policy import Brake
from tests.check.scene import Scene
from tests.check.test_sites import WITH_HEARTBEATS, Sited


@pytest.mark.parametrize(
    ("said", "is_missed"),
    [
        ({"held_back": ["a"]}, False),
        ({"held_back": ["b"]}, True),
        ({"held_back": ["c"]}, True),
        ({"held_back": [], "gateway": "n2#0"}, False),
        ({"held_back": []}, True),
    ],
)
def test_a_silence_need_not_fire_only_while_its_own_way_in_is_shut(said, is_missed):
    scene, usual = Sited(WITH_HEARTBEATS), {"gateway": "n1#0", "came": {}, "next_within_s": 10}
    scene.send({"host": "h7", "signal": "beat", "value": 1})
    scene.append(
        "heartbeats",
        **usual
        | {"came": {"a": {"beat": {"host": ["h7"]}}, "c": {"other": {"host": ["h7"]}}}, "held_back": []},
    )
    for _ in range(100):
        scene.send({"host": "h8", "signal": "beat", "value": 1})
        scene.append("heartbeats", **usual | said)
        scene.wait(1)
    assert bool(scene.broken()) == is_missed


@pytest.mark.parametrize(
    ("late_s", "then_s", "is_missed"), [(10, 75, True), (200, 75, False), (200, 125, True)]
)
def test_a_gateway_that_is_back_excuses_only_its_senders_back_off(late_s, then_s, is_missed):
    scene, usual = Sited(WITH_HEARTBEATS), {"gateway": "n1#0", "held_back": [], "next_within_s": 2}
    scene.send({"host": "h7", "signal": "beat", "value": 1})
    scene.append("heartbeats", **usual, came={"a": {"beat": {"host": ["h7"]}}})
    for second in range(late_s + then_s):
        scene.send({"host": "h8", "signal": "beat", "value": 1})
        if second >= late_s:
            scene.append("heartbeats", **usual, came={})
        scene.wait(1)
    assert bool(scene.broken()) == is_missed


@pytest.mark.parametrize("are_heard", [True, False])
def test_hosts_that_are_held_up_are_not_healthy_to_a_brake(are_heard):
    scene = Scene(policy=replace(WITH_HEARTBEATS, rules={"alive": Brake(("reboot",), "dead", 0.5)}))
    others, usual = [f"h{number}" for number in range(2, 20)], {"gateway": "n1#0", "held_back": ["a"]}
    for host in "h0", *others:
        scene.send({"host": host, "signal": "beat", "value": 1})
    scene.append("heartbeats", **usual, came={"a": {"beat": {"host": others}}})
    for _ in range(30):
        for host in "h1", *others * are_heard:
            scene.send({"host": host, "signal": "beat", "value": 1})
        scene.append("heartbeats", **usual, came={})
        scene.wait(1)
    scene.finish(scene.decide("reboot", "h0"))
    assert scene.judge().broken.keys() == (set() if are_heard else {"COMPATIBLE"})
