"""What is kept from earlier lists of Prometheus's targets gives way to successors, and not to namesakes."""

import pytest

from galewatch.discovery.source import UNLISTED_S
from tests.discovery.test_partial_targets import Following, apps, pod, target


@pytest.fixture
def following(monkeypatch):
    return Following(monkeypatch)


def pods(generation, health="up", ready=None):
    found = {"discoveredLabels": {"__meta_kubernetes_pod_ready": ready}} if ready else {}
    return [pod(f"web-{generation}{n}", "shop", f"box{generation}{n}", health) | found for n in range(3)]


def ids(targets):
    return {f"shop/{one['labels']['pod']}" for one in targets}


BETWEEN = {
    "at a stroke": lambda ready: pods(1),
    "with a gap": lambda ready: [],
    "side by side": lambda ready: pods(1) + pods(2, "down", ready),
    "not yet scraped": lambda ready: pods(2, "unknown", ready),
}


@pytest.mark.parametrize("between", BETWEEN)
@pytest.mark.parametrize("health", ["up", "down"])
@pytest.mark.parametrize("fails_over", [False, True])
def test_pods_that_kubernetes_has_replaced_do_not_outvote_unready_ones(
    following, between, health, fails_over
):
    following.read([*apps(), *pods(1, ready="true")])
    following.read([*apps(), *BETWEEN[between]("false")])
    assert following.ready("shop/web") == {"box10", "box11", "box12"}
    if fails_over:
        following.fail_over()
    for _ in range(2):
        now = following.read([*apps(), *pods(2, health, "false")])
        assert now.instances["shop/web"].keys() == ids(pods(2))
        assert following.ready("shop/web") == set()


def test_pods_whose_scrapes_alone_fail_all_count(following):
    following.read([*apps(), *pods(1, ready="true")])
    for _ in range(2):
        following.read([*apps(), *pods(2, "down", "true")])
        assert following.ready("shop/web") == {"box20", "box21", "box22"}


@pytest.mark.parametrize("between", BETWEEN)
def test_instances_that_their_own_job_goes_on_lacking_soon_give_way(following, between):
    following.read([*apps(), *pods(1)])
    following.read([*apps(), *BETWEEN[between](None)])
    listed = [set(following.read([*apps(), *pods(2, "down")], s).instances["shop/web"]) for s in (5, 30)]
    assert listed == [ids(pods(1) + pods(2)), ids(pods(2))]


@pytest.mark.parametrize("fails_over", [False, True])
def test_the_last_ready_instance_outlasts_its_late_job_beside_another_jobs_dead_one(following, fails_over):
    live, dead = target("east", "box0:81", service="db"), target("west", "box1:81", "down", service="db")
    following.read([*apps(), live, dead])
    if fails_over:
        following.fail_over()
    for after_s in 5, 60, UNLISTED_S - 70:
        following.read([*apps(), dead], after_s)
        assert following.ready("db") == {"box0"}


def web(namespace, hosts, **labels):
    return [target(namespace, f"box{n}:81", service="web", namespace=namespace, **labels) for n in hosts]


def webs(table):
    return {name: set(service.hosts) for name, service in table.services.items() if name.endswith("web")}


@pytest.mark.parametrize(("home", "labels"), [("prod", {"tenant": "acme"}), ("default", {}), ("prod", {})])
@pytest.mark.parametrize(
    ("hosts", "fails_over"),
    [([9], False), ([0, 1], False), ([9], True), ([1], True), ([0, 1], True), ([0, 1, 2], True)],
)
def test_a_service_with_no_pods_keeps_its_id_when_a_namesake_appears(
    following, home, labels, hosts, fails_over
):
    first, second = web(home, [0, 1], **labels), web("beta", hosts, **labels)
    following.read([*apps(), *first])
    for listed in first + second, second, first, first + second:
        if fails_over:
            following.fail_over()
        now = following.read([*apps(), *listed])
        assert webs(now) == {"web": {"box0", "box1"}, "beta/web": {f"box{n}" for n in hosts}}


def test_a_namesake_does_not_take_the_id_of_a_service_that_the_list_lacks(following):
    following.read([*apps(), *web("prod", [0], tenant="acme")])
    following.read(apps())
    now = following.read([*apps(), *web("beta", [9], tenant="acme")])
    assert webs(now) == {"web": {"box0"}, "beta/web": {"box9"}}


def test_replaced_instances_give_way_across_a_change_of_follower(following):
    following.read([*apps(), *pods(1)])
    following.fail_over()
    for _ in range(24):
        now = following.read([*apps(), *pods(2, "down")])
    assert now.instances["shop/web"].keys() == ids(pods(2))


def test_pods_that_kubernetes_says_are_no_longer_ready_are_not(following):
    following.read([*apps(), *pods(2, ready="true")])
    following.read([*apps(), *pods(2, "down", "false")])
    assert following.ready("shop/web") == set()
