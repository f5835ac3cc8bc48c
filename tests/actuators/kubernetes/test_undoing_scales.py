"""An undo takes back what is left of its own step, whichever release made that, and nothing of another's."""

import json
import random
from dataclasses import replace
from itertools import permutations

import msgspec
import pytest

from galewatch.actuators.base import ActionInForce, Outcome
from galewatch.actuators.kubernetes.mark import MARK_LABEL, AttemptMark
from galewatch.actuators.kubernetes.steps import LABELS_MAX
from galewatch_compat.from_0_8.undos import name_what_undos_undo
from tests.actuators.kubernetes.fake import NOW, FakeServer
from tests.actuators.kubernetes.scene import action, allow, deploy, execute
from tests.actuators.kubernetes.test_own_objects import replicas, scale
from tests.gate.rig import Rig


class Scaled(FakeServer):
    """A workload of four replicas."""

    def __init__(self):
        super().__init__("a")
        self.add_set("db", *"aaaa")

    def up(self, kind, by, most=99, item="", is_by_0_8_0=False):
        attempt = replace(scale(by, most), kind=kind, verb="scale", item=item)
        assert self.ask("execute", attempt).outcome is Outcome.DONE
        if is_by_0_8_0:
            self.keep_only_the_mark()
        return attempt

    def keep_only_the_mark(self):
        metadata = self.edit("statefulsets", "db")["metadata"]
        metadata["labels"] = {MARK_LABEL: metadata["labels"][MARK_LABEL]}

    def undo(self, up, most=99):
        undo = replace(action("scale", "shop/db", by=-up.params["by"], max=most), kind="undo", verb="scale")
        undo = replace(undo, undoes=up.kind, undone=up.id, undone_params=up.params, item=up.item)
        return self.ask("execute", undo).outcome

    def deploy(self, count):
        self.edit("statefulsets", "db")["spec"]["replicas"] = count

    def restart(self):
        assert self.ask("execute", action("restart", "shop/db")).outcome is Outcome.RUNNING


@pytest.mark.parametrize("sizes", [(1, 2, 3), (-1, -2, -3), (-3, -2, -1, 1, 2, 3)])
def test_2353_2357_2390_the_count_is_the_deployed_one_and_the_steps_made_since(sizes):
    for seed in range(60):
        server, chance, in_force, added = Scaled(), random.Random(seed), {}, {}
        server.deploy(20)
        for _ in range(25):
            kind, item = key = chance.choice([("busy", ""), ("slow", ""), ("behind", "a"), ("behind", "b")])
            if chance.random() < 0.15 and replicas(server) != 20:  # Otherwise a deploy changes nothing.
                server.deploy(20)
                added.clear()
            elif key in in_force:
                assert server.undo(in_force.pop(key)) is Outcome.DONE
                added.pop(key, None)
            else:
                added[key] = chance.choice(sizes)
                in_force[key] = server.up(kind, added[key], item=item)
            assert replicas(server) == 20 + sum(added.values()), seed


@pytest.mark.parametrize(
    "sizes", [(-2, 2), (2, -2), (3, -5), (3, -6), (-2, 7), (2, 3, -6, -2), (-3, 8, -7, 6)]
)
def test_2390_opposite_scales_are_undone_in_any_order_and_within_the_bounds(sizes):
    for order in permutations(range(len(sizes))):
        server = Scaled()
        made = [server.up(f"kind{at}", by, 9) for at, by in enumerate(sizes)]
        for at in order:
            assert server.undo(made[at], 9) is Outcome.DONE, order
            assert 1 <= replicas(server) <= 9, order
            values = server.edit("statefulsets", "db")["metadata"]["labels"].values()
            assert all(one[0].isalnum() for one in values)  # As Kubernetes requires.
        assert replicas(server) == 4, order


@pytest.mark.parametrize("are_both_old", [False, True])
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("by", [2, -2])
def test_2390_so_are_those_of_0_8_0(by, order, are_both_old):
    server = Scaled()
    made = [server.up("some", by, is_by_0_8_0=True), server.up("other", -by, is_by_0_8_0=are_both_old)]
    assert [server.undo(one) for one in made[::order]] == [Outcome.DONE] * 2
    assert replicas(server) == 4


def test_2357_only_the_item_that_was_undone_is_reported_as_such():
    server = Scaled()
    both = [server.up("behind", 2, item=item) for item in "ab"]
    server.undo(both[0])
    assert list(
        server.ask("tend", [ActionInForce(up.id, up.kind, up.target, verb="scale") for up in both], allow)
    ) == [both[0].id]


def test_the_labels_of_past_items_do_not_pile_up():
    server = Scaled()
    first = server.up("busy", 1)
    for item in range(2 * LABELS_MAX):
        server.undo(server.up("behind", 2, item=str(item)))
    assert (
        sum("scaled-" in name for name in server.edit("statefulsets", "db")["metadata"]["labels"])
        <= LABELS_MAX
    )
    assert (server.undo(first), replicas(server)) == (Outcome.DONE, 4)


@pytest.mark.parametrize("between", [lambda _: None, Scaled.keep_only_the_mark, Scaled.restart])
@pytest.mark.parametrize("order", [1, -1])
def test_2361_two_scales_of_0_8_0_are_both_undone(order, between):
    server = Scaled()
    first, second = [server.up(kind, by, is_by_0_8_0=True) for kind, by in (("some", 3), ("more", 5))][
        ::order
    ]
    server.undo(first)
    between(server)
    assert (server.undo(second), replicas(server)) == (Outcome.DONE, 4)


@pytest.mark.parametrize(("most", "end"), [(99, (Outcome.DONE, 4)), (5, (Outcome.REFUSED, 5))])
def test_2361_after_a_restart_a_scale_of_0_8_0_is_undone_unless_its_size_is_unknown(most, end):
    server = Scaled()
    up = server.up("some", 3, most, is_by_0_8_0=True)
    server.restart()
    assert (server.undo(up), replicas(server)) == end


@pytest.mark.parametrize("order", [1, -1])
def test_2361_the_last_scale_of_0_8_0_gives_back_only_what_its_bound_let_it_add(order):
    server = Scaled()
    for up in [server.up(kind, 3, 8, is_by_0_8_0=True) for kind in ("some", "more")][::order]:
        assert server.undo(up) is Outcome.DONE
    assert replicas(server) == 4


@pytest.mark.parametrize("is_put_back", [False, True])
def test_2361_a_scale_of_0_8_0_is_not_taken_from_a_count_that_a_person_has_set(plane, name, is_put_back):
    deploy(plane, name, "v1", replicas=4)
    up = action("scale", f"{name}/web", by=3, max=20)
    patch = {
        "metadata": {"labels": {MARK_LABEL: str(AttemptMark.of(up, Outcome.DONE))}},
        "spec": {"replicas": 7},
    }
    plane.kubectl("patch", "deployment/web", "-n", name, "--field-manager=galewatch", "-p", json.dumps(patch))
    assert execute(plane, action("restart", f"{name}/web")) is Outcome.RUNNING
    if is_put_back:
        plane.kubectl("scale", "deployment/web", "-n", name, "--replicas=4")
    assert execute(plane, action("scale", f"{name}/web", by=2, max=20)) is Outcome.DONE
    undo = action("scale", f"{name}/web", by=-3, max=20)
    outcome = execute(plane, replace(undo, undoes="more", undone=up.id, undone_params=up.params))
    assert outcome is (Outcome.REFUSED if is_put_back else Outcome.DONE)
    assert plane.get("deployment/web", "-n", name)["spec"]["replicas"] == 6


def test_a_step_on_an_autoscaler_that_has_gone_is_not_taken_for_one_of_0_8_0():
    server = Scaled()
    server.add_autoscaler("db", 9)
    up = server.up("some", 3)
    server.restart()
    del server.objects["horizontalpodautoscalers", "db"]
    assert (server.undo(up), replicas(server)) == (Outcome.DONE, 4)


def test_a_scale_of_0_8_0_is_not_undone_on_a_later_workload():
    server = Scaled()
    up = server.up("some", 3, is_by_0_8_0=True)
    server.add_set("db", *"aaaaaaa", made=NOW + 60)
    assert (server.undo(up), replicas(server)) == (Outcome.REFUSED, 7)


def test_2361_an_undo_that_0_8_0_decided_learns_what_it_undoes():
    rig = Rig()
    rig.request("drain_host", "h1")
    drain = rig.last_act()
    rig.finish()
    rig.wait(3600)
    rig.request("undrain_host", "h1")
    state = rig.gate.decider.targets[drain.key]
    assert state.unfinished.undone == drain.id
    old = msgspec.structs.replace(state.unfinished, undoes="", undone="")
    name_what_undos_undo(
        rig.gate.world.policy, states := {"h1": msgspec.structs.replace(state, unfinished=old)}
    )
    assert states == {"h1": state}
