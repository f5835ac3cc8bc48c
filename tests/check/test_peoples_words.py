"""The checker catches a gate that lets a colleague's order end a hold or a veto."""

import pytest

from galewatch.lab.check.api import Hold
from tests.check.scene import Scene


def hold(author, held=True, **fields):
    return Hold("host", "h19", held, author=author, **fields)


def broken_by_a_drain(scene):
    scene.wait(31)
    scene.fail("h19")
    scene.act("drain_host", "h19")
    return {"HELD", "ADMISSIBLE"} & set(scene.judge().broken)


@pytest.mark.parametrize(
    ("orders", "is_free"),
    [
        ([hold("bob", expires_s=5)], False),
        ([hold("bob"), hold("bob", False)], False),
        ([hold("bob"), hold("bob", False), hold("bob", False)], False),
        ([hold("ada", expires_s=5)], True),
        ([hold("bob", False)], True),
        ([hold("bob", expires_s=5), hold("bob", False, placed_by="ada")], True),
    ],
)
def test_a_hold_outlasts_a_colleagues(orders, is_free):
    scene = Scene()
    for order in hold("ada"), *orders:
        scene.order(order)
    assert broken_by_a_drain(scene) == (set() if is_free else {"HELD"})


@pytest.mark.parametrize(("releaser", "broken"), [("bob", {"ADMISSIBLE"}), ("ada", set())])
def test_a_veto_outlasts_a_colleagues_hold(releaser, broken):
    scene = Scene()
    scene.fail("h19")
    scene.act("drain_host", "h19")
    scene.wait(31)
    scene.act("undrain_host", "h19", operator=True, by="ada")
    for held in True, False:
        scene.order(hold(releaser, held, kind="drain_host"))
    assert broken_by_a_drain(scene) == broken
