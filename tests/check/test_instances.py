"""The checker on instances, versions, readiness and protection: what it refuses, and what it requires."""

import pytest
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch_lab.check.api import Host, Instance, Removed, Resolve, Rollout, Tenant
from galewatch_lab.check.policy import REFERENCE, Kind, Premise
from tests.check.scene import INVENTORY, Scene

WEB, PAIR = INVENTORY.services


class Pods(Scene):
    """`web` lists instances. Each is written `ID:VERSION`, runs on `h0`, and is unready if it ends in `!`."""

    def __init__(self, pods="a:v1 b:v1 c:v1 d:v1"):
        super().__init__()
        self.run = replace(self.run, inventory=replace(INVENTORY, services=[self._web(pods), PAIR]))

    def _web(self, pods):
        parts = [(*pod.rstrip("!").split(":"), "!" not in pod) for pod in pods.split()]
        return WEB.listing([Instance(id_, "h0", version or None, ready) for id_, version, ready in parts])

    def runs(self, pods, **fields):
        self.patch(services=[replace(self._web(pods), **fields)])

    def report(self, pods, value=0.1, **named):
        event = {"service": "web", "host": "h0", "signal": "error_rate", "value": value} | named
        self.send(*(event | {"instance": pod} for pod in pods.split() * 3))

    def needed(self):
        self.wait(1)
        return [(need.kind, need.target) for need in self.judge().needs]

    def broken(self):
        return sorted(self.judge().broken)

    def rolled_back(self, from_, to):
        self.act("rollback_deploy", "web", {"from": from_, "to": to})
        return self.broken()


INADMISSIBLE = ["ADMISSIBLE", "ADMISSIBLE_AT_CLAIM", "ADMISSIBLE_AT_PREFIX"]


@pytest.mark.parametrize(
    ("pods", "failing", "is_right"),
    [
        ("a:v1 b:v1 c:v1 d:v1 x:v2 y:v2", "x y", True),
        ("a:v1 b:v1 c:v1 x:v2", "x", False),
        ("x:v2", "x", True),
        ("w:v2 x:v2 y:v2 z:v2", "x y", False),
        ("a:v1 b:v1 c:v1 x:v2 y:v2", "a b c x", False),
    ],
)
def test_a_rollback_needs_most_of_the_new_instances_and_two_at_least(pods, failing, is_right):
    scene = Pods()
    scene.deploy("v2")
    scene.runs(pods)
    scene.report(failing)
    assert scene.needed() == [("rollback_deploy", "web")] * is_right
    assert (scene.rolled_back("v2", "v1") == []) == is_right


@pytest.mark.parametrize("version", ["v2", ""])
def test_old_instances_that_go_on_failing_say_nothing_of_the_hotfix(version):
    scene = Pods(f"a:{version and 'v1'} b:{version and 'v1'}")
    scene.deploy("v2")
    scene.runs(f"c:{version} d:{version}")
    scene.report("c d")
    scene.deploy("v3")
    scene.report("c d")
    assert set(INADMISSIBLE) <= set(scene.rolled_back("v3", "v1"))


@pytest.mark.parametrize(("successors", "is_right"), [("y:v2 z:v2", True), ("y:v3 z:v3", False)])
def test_only_a_successor_of_the_same_version_counts_as_failing(successors, is_right):
    scene = Pods()
    scene.deploy("v2")
    scene.runs("w:v2 x:v2")
    scene.report("w x")
    if not is_right:
        scene.deploy("v3")
    scene.runs(successors)
    assert (scene.rolled_back("v2" if is_right else "v3", "v1") == []) == is_right


def test_a_pod_that_may_not_have_inherited_an_old_failure_passes_on_its_new_one():
    """Only one of x, y and z succeeds a. The other two fail on v2, and so then do their successors."""
    scene = Pods("a: b: c: d:")
    scene.report("b c d", value=0)
    scene.report("a")
    scene.runs("x: y: z:")
    scene.deploy("v2")
    scene.report("x y z")
    scene.runs("p: q: r:")
    assert scene.rolled_back("v2", "v1") == []


@pytest.mark.parametrize("to", ["v1", "v2"])
@pytest.mark.parametrize(
    ("pods", "heard", "last_good"),
    [("w:v2 x:v2 a:v1", "w", "v2"), ("w:v2 x:v2! a:v1", "w x", "v1"), ("w:v2 x:v2 a:v1", "a", "v1")],
)
def test_a_version_that_was_never_ready_or_never_heard_is_passed_over(pods, heard, last_good, to):
    scene = Pods()
    scene.report("a", value=0)
    scene.deploy("v2")
    scene.runs(pods)
    scene.report(heard, value=0)
    scene.deploy("v3")
    scene.runs("y:v3 z:v3")
    scene.report("y z")
    assert scene.rolled_back("v3", to) == ([] if to == last_good else INADMISSIBLE)


@pytest.mark.parametrize("progressed", [False, True])
def test_a_rollouts_window_runs_from_its_latest_progress(progressed):
    scene = Pods()
    scene.deploy("v2")
    scene.tick(1000)
    scene.runs("x:v2 y:v2", version="v2", rollout=Rollout(scene.time) if progressed else None)
    scene.report("x y")
    assert scene.rolled_back("v2", "v1") == ([] if progressed else INADMISSIBLE)


def test_a_listed_instance_may_be_named_by_its_id_or_as_the_only_one_on_its_host():
    scene = Pods("a:v1")
    scene.deploy("v2")
    scene.runs("x:v2")
    event = {"service": "web", "signal": "error_rate", "value": 0.1}
    scene.send(event | {"host": "h0"}, event | {"instance": "x"}, event | {"host": "h1", "instance": "x"})
    assert scene.needed() == []
    scene.send(event | {"host": "h0", "instance": "x"})
    assert scene.needed() == [("rollback_deploy", "web")]


def test_pods_that_are_not_listed_are_refused_and_not_misjudged():
    scene = Scene()
    scene.send({"service": "web", "host": "h0", "instance": "x", "signal": "error_rate", "value": 0})
    with pytest.raises(InvalidInput, match="does not list"):
        scene.judge()


@pytest.mark.parametrize("unready", [None, "instance", "host"])
def test_a_service_keeps_its_last_ready_instance(unready):
    scene = Pods()
    pair = PAIR.listing([Instance("p", "h4"), Instance("q", "h9", ready=unready != "instance")])
    scene.patch(services=[pair], hosts=[Host("h9", "r1", ready=unready != "host")])
    scene.fail("h4")
    scene.act("drain_host", "h4")
    assert scene.broken() == ["COMPATIBLE"] * bool(unready)


@pytest.mark.parametrize(("unready", "is_right"), [(None, True), ("h19", False), ("h5", True)])
def test_a_budget_is_a_share_of_the_hosts_that_are_ready_or_drained(unready, is_right):
    """The fleet's is three of 20, and two of 19."""
    scene = Pods()
    for host in ["h5", "h10", "h15"]:
        if host == "h15" and unready:
            scene.patch(hosts=[replace(INVENTORY.hosts[int(unready[1:])], ready=False)])
        scene.fail(host)
        scene.act("drain_host", host)
    assert scene.broken() == ["COMPATIBLE"] * (not is_right)


@pytest.mark.parametrize("freed_by", [None, "an hour", "a person"])
def test_a_drained_host_that_left_keeps_its_place_in_the_budget(freed_by):
    scene = Pods()
    scene.fail("h5", "h10", "h15")
    first, *_ = [scene.act("drain_host", host) for host in ["h5", "h10", "h15"]]
    scene.patch(hosts=[Host("new", "r1")], remove=Removed(hosts=["h5"]))
    scene.tick(3601 if freed_by == "an hour" else 3590)
    if freed_by == "a person":
        scene.order(Resolve(first.action.id, "done"))
    scene.fail("h6")
    scene.act("drain_host", "h6")
    assert scene.broken() == ["COMPATIBLE"] * (not freed_by)


@pytest.mark.parametrize("by_operator", [False, True])
def test_only_a_person_acts_on_a_protected_target(by_operator):
    scene = Pods()
    scene.patch(tenants=[Tenant("t", protected=True)])
    scene.send(*({"tenant": "t", "signal": "quota_used", "value": 2} for _ in range(3)))
    assert scene.needed() == []
    scene.act("throttle_tenant", "t", operator=by_operator)
    assert scene.broken() == ["COMPATIBLE"] * (not by_operator)


@pytest.mark.parametrize(("unheard_s", "needed"), [(0, [("rollback_deploy", "web")]), (6, [])])
@pytest.mark.parametrize("page_entries", [7, 5000])
def test_no_rollback_is_owed_while_the_old_pods_last_samples_are_awaited(unheard_s, needed, page_entries):
    """They were healthy and then left, so the sieve has no other reason to keep any of their samples."""
    scene = Pods("a:v1 b:v1")
    for _ in range(20):
        scene.tick(1)
        scene.send(
            *(
                {"service": "web", "signal": "error_rate", "value": 0, "host": "h0", "instance": pod}
                for pod in "ab"
            )
        )
    scene.wait(unheard_s)
    scene.deploy("v2")
    scene.runs("x:v2 y:v2", version="v2")
    scene.report("x y")
    scene.wait(20)
    assert [(need.kind, need.target) for need in scene.judge(page_entries).needs] == needed


@pytest.mark.parametrize(
    ("failing", "newcomer_samples", "may_pass_over"),
    [("a b", 0, True), ("a b", 1, True), ("a b", 3, False), ("a", 1, False), ("b", 1, False)],
)
def test_a_pod_that_left_is_judged_in_the_place_of_one_with_no_whole_run(
    failing, newcomer_samples, may_pass_over
):
    """Only b leaves, and after c and d have joined. So neither succeeds it."""
    scene = Pods("p: q:")
    scene.report("p q", value=0)
    scene.deploy("v2")
    scene.runs("a: b:", version="v2")
    scene.report("a b", value=0)
    scene.report(failing)
    scene.runs("a: b: c: d:", version="v2")
    scene.tick(1)
    scene.runs("a: c: d:", version="v2")
    event = {"service": "web", "signal": "error_rate", "value": 0}
    for _ in range(newcomer_samples):
        scene.tick(1)
        scene.send(event | {"instance": "c"}, event | {"instance": "d"})
    scene.deploy("v3")
    scene.runs("x:v3 y:v3", version="v3")
    scene.report("x y")
    assert scene.rolled_back("v3", "v1") == ([] if may_pass_over else INADMISSIBLE)


@pytest.mark.parametrize(("kind", "broken"), [("rollback_deploy", []), ("delete_pod", INADMISSIBLE)])
def test_a_successor_counts_for_a_rollback_and_not_for_a_kind_that_shares_its_condition(kind, broken):
    scene, deleting = Pods(), Kind("instance", [Premise("service_errors", "firing")])
    policy = replace(REFERENCE, actions=REFERENCE.actions | {"delete_pod": deleting})
    scene.run = replace(scene.run, policy=policy)
    scene.deploy("v2")
    scene.runs("w:v2 x:v2")
    scene.report("w x")
    scene.runs("y:v2 z:v2")
    params = {"from": "v2", "to": "v1"} if kind == "rollback_deploy" else {"host": "h0", "instance": "y"}
    scene.act(kind, "web", params)
    assert scene.broken() == broken
