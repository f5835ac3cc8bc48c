"""An upgrade does not keep which series had fired on a vetoed host that is out of the inventory."""

import pytest

from galewatch.gate import records
from galewatch.gate.upgrade import steps
from tests.gate.orders.test_each_persons_word import POLICY, SPARE, Mounts
from tests.gate.rig import WORKERS
from tests.gate.upgrade.test_labels_after_an_upgrade import reopened

WITH_NO_ITEMS = POLICY.replace("    params: {mount: {label: mount}}\n", "")


@pytest.fixture
def upgrade_in_its_absence(monkeypatch):
    def upgrade(rig):
        assert rig.standing()
        rig.patch(remove={"hosts": ["spare"]})
        rig.wait(3)
        reopened(rig)
        rig.wait(1)
        rig.patch(hosts=[SPARE])

    monkeypatch.setattr(steps, "upgrade", steps.drop_working_state)
    return upgrade


@pytest.mark.parametrize("has_items", [False, True])
@pytest.mark.parametrize("leaves_again", [False, True])
def test_a_series_that_was_not_seen_to_fire_ends_no_veto(upgrade_in_its_absence, has_items, leaves_again):
    rig = Mounts(POLICY if has_items else WITH_NO_ITEMS)
    rig.fill(a=1)
    rig.vote("seal", "spare", params={"mount": "a"} if has_items else {})
    rig.cancel("ada")
    upgrade_in_its_absence(rig)
    if leaves_again:
        rig.leave_and_return()
    for value, stands in ({"b": 0}, True), ({"a": 1}, True), ({"a": 0}, False):
        rig.fill(**value)
        rig.wait(11)
        assert bool(rig.standing()) == stands


def test_a_series_with_no_labels_speaks_for_its_host(upgrade_in_its_absence):
    rig = Mounts(WITH_NO_ITEMS)
    rig.send("used", 1, 1, 1, host="spare")
    rig.vote("seal", "spare")
    rig.cancel("ada")
    upgrade_in_its_absence(rig)
    rig.wait(11)
    assert rig.standing()
    rig.send("used", 0, 0, 0, host="spare")
    rig.wait(11)
    assert not rig.standing()


def test_a_later_veto_does_not_wait(upgrade_in_its_absence):
    rig = Mounts()
    rig.veto("ada", "a")
    upgrade_in_its_absence(rig)
    for worker in WORKERS:
        rig.record(records.Join(worker, "s"))
    rig.veto("bob", "b")
    rig.fill(b=0)
    rig.wait(11)
    assert rig.standing() == {("ada", "a")}
