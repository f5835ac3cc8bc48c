"""One recovery may end several vetoes of a target."""

from tests.gate.orders.test_each_persons_word import Mounts


def test_each_ends_if_all_its_items_recover_in_one_round():
    rig = Mounts()
    for author, mount in ("ada", "a"), ("bob", "b"), ("cy", "c"):
        rig.veto(author, mount)
    rig.leave_and_return()
    rig.fill(a=0, b=0, c=0)
    rig.wait(11)
    assert not rig.standing()
