"""An edit that drops a kind ends nobody's hold on it."""

import pytest

from tests.gate.incidents.racks import POLICY, RACKS, RackRig
from tests.gate.orders.test_what_a_restraint_binds import hold

DB, WEB = (("team=db",),), (("team=web",),)
RENAMED = POLICY.replace(b" drain", b" evict")
COVERING = [{"target": "a0"}, {"select": ("rack=a",)}, {"incident": 1}]


@pytest.mark.parametrize("what", COVERING, ids=str)
@pytest.mark.parametrize(
    ("author", "scope", "is_taken"), [("ada", DB, False), ("ada", None, False), ("root", None, True)]
)
def test_only_its_authors_hold_on_all_kinds_lets_an_edit_drop_a_hold(what, author, scope, is_taken):
    """Bug 5020."""
    rig = RackRig()
    rig.ail("unit_failed", *RACKS["a"])
    assert not rig.record(hold(what, kind="drain", author="root")).error
    assert not rig.record(hold(what, author=author, scope=scope)).error
    assert (rig.configure(RENAMED).error is None) == is_taken
    assert "root" in [hold.author for hold in rig.gate.memory.controls.all_holds]


@pytest.mark.parametrize(("later", "is_taken"), [(DB, False), ((("team=~db|web",),), True)])
def test_nor_does_a_hold_from_the_same_persons_other_login(later, is_taken):
    rig = RackRig()
    rig.record(hold(COVERING[1], kind="drain", author="ada", scope=WEB))
    rig.record(hold(COVERING[1], author="ada", scope=later))
    assert (rig.configure(RENAMED).error is None) == is_taken
