"""A veto outlasts its host's absence from the inventory, until the series that fired has recovered."""

import pytest

from tests.gate.orders.test_each_persons_word import Mounts


@pytest.mark.parametrize("absences", [1, 2])
@pytest.mark.parametrize("sibling", [[0], [1, 0]], ids=["healthy", "recovers"])
def test_a_veto_waits_for_the_series_that_fired_to_report_again(absences, sibling):
    rig = Mounts()
    rig.veto("ada", "a")
    for _ in range(absences):
        rig.leave_and_return()
        for value in sibling:
            rig.fill(b=value)
        rig.wait(11)
        assert rig.standing() == {("ada", "a")}
    rig.fill(a=0)
    rig.wait(11)
    assert not rig.standing()


def test_a_later_veto_does_not_wait_for_a_series_that_never_came_back():
    rig = Mounts()
    rig.veto("ada", "a")
    rig.leave_and_return()
    rig.veto("bob", "b")
    rig.fill(b=0)
    assert rig.standing() == {("ada", "a")}


@pytest.mark.parametrize(("reporter", "stands"), [("beside", True), ("new", False)])
def test_its_exporter_may_come_back_at_a_new_address(reporter, stands):
    rig = Mounts()
    for address, value in ("old", 1), ("beside", 0):
        rig.send("used", *[value] * 3, host="spare", labels={"mount": "a", "instance": address})
    assert rig.offer("a")
    rig.cancel("ada")
    rig.leave_and_return()
    rig.send("used", 0, 0, 0, host="spare", labels={"mount": "a", "instance": reporter})
    rig.wait(11)
    assert bool(rig.standing()) == stands
