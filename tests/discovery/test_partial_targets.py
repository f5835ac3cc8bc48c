"""What Prometheus's list merely lacks is unknown, and not gone."""

import random

import pytest
from msgspec import msgpack
from msgspec.json import encode
from msgspec.structs import replace
from yarl import URL

from galewatch.discovery.guard import LossGuard
from galewatch.discovery.polled import UrlSource
from galewatch.discovery.source import UNLISTED_S
from galewatch.discovery.table import InventoryTable
from galewatch.ingest.subjects import Directory, Subjects
from galewatch.policy.inventory import parse_inventory
from galewatch.policy.schema import Labels
from tests.ingest.decoding import POLICY


def target(job, instance, health="up", **labels):
    return {"labels": {"job": job, "instance": instance, **labels}, "health": health}


def nodes(count=20):
    return [target("node", f"10.0.0.{n}:9100", rack=f"r{n % 2}") for n in range(count)]


def apps(count=20):
    return [target("app", f"10.0.0.{n}:80", host=f"box{n}", service=f"app{n % 10}") for n in range(count)]


def pod(name, namespace, host, health="up", **labels):
    return target(
        "pods", f"{namespace}-{name}:80", health, pod=name, namespace=namespace, node=host, **labels
    )


class Following:
    """The source and the guard, as a follower puts them together."""

    def __init__(self, monkeypatch):
        self.logged, self.now, self.acted_on = InventoryTable(), 0.0, set()
        monkeypatch.setattr("galewatch.discovery.polled.time", self)
        self.fail_over()

    def monotonic(self):
        return self.now

    def fail_over(self, has_notes=False):
        """The notes are lost when the source is set again."""
        self.guard = LossGuard(self.guard.notes if has_notes else b"")
        self.source = UrlSource(lambda: URL("http://prometheus/api/v1/targets"), self.guard.handover)
        self.source._memory.absences.server_started_at = -UNLISTED_S

    def read(self, targets, after_s=5):
        self.now += after_s
        found = self.source._parse(encode({"data": {"activeTargets": targets}}), self.logged, POLICY)
        admitted = self.guard.admit(found, self.logged, self.acted_on, self.now)
        self.logged = InventoryTable(parse_inventory(encode(admitted.inventory())))
        return self.logged

    def ready(self, name):
        service = self.logged.whole_service(name)
        if service.instances is None:
            return set(service.hosts) - set(service.gone)
        return {one.host for one in service.instances if one.ready}


@pytest.fixture
def following(monkeypatch):
    return Following(monkeypatch)


def described(fleet, with_labels):
    """A follower with no notes takes its first list as whole, so it may keep a label that is disputed."""
    subjects = [
        {name: one if with_labels else replace(one, labels={}) for name, one in each.items()}
        for each in (fleet.hosts, fleet.services)
    ]
    return subjects, fleet.instances


@pytest.mark.parametrize("seed", range(40))
@pytest.mark.parametrize("has_notes", [True, False])
def test_gaps_restarts_and_failovers_add_no_risk_and_leave_no_trace(following, seed, has_notes):
    rng = random.Random(seed)
    fleet = [*nodes(), *apps(), *(target("disks", f"10.0.0.{n}:9633") for n in range(20))]
    fleet += [
        pod(f"web-{n}", space, f"box{n}", service="web") for space in ("prod", "test") for n in range(2)
    ]
    fleet[1]["labels"]["protected"] = fleet[22]["labels"]["protected"] = "true"
    fleet[23]["labels"]["group"] = "retail"
    for down in fleet[24], fleet[-1]:
        down["health"] = "down"
    whole = following.read(fleet)
    were_ready = {name: following.ready(name) for name in whole.services}
    assert (were_ready["app4"], were_ready["test/web"]) == ({"box14"}, {"box0"})

    for _ in range(30):
        if rng.random() < 0.2:
            following.fail_over(has_notes)
        late = rng.sample(["node", "app", "disks", "pods"], rng.randrange(3))
        lost, unknown = rng.choice([0, 0.1, 0.6]), rng.choice([0, 0.5, 1])
        listed = [one for one in fleet if one["labels"]["job"] not in late and rng.random() >= lost]
        now = following.read(
            [one | {"health": "unknown"} if rng.random() < unknown else one for one in listed]
        )

        assert (now.hosts.keys(), now.services.keys()) == (whole.hosts.keys(), whole.services.keys())
        for name, host in now.hosts.items():
            assert (host.rack, host.protected) == (whole.hosts[name].rack, whole.hosts[name].protected)
        for name, service in now.services.items():
            assert (service.group, service.protected) == (
                whole.services[name].group,
                whole.services[name].protected,
            )
            assert set() < following.ready(name) <= were_ready[name]
    assert described(following.read(fleet), has_notes) == described(whole, has_notes)


@pytest.mark.parametrize("health", ["unknown", "down"])
def test_a_dead_peer_does_not_come_to_life_when_no_scrape_succeeds(following, health):
    def db(*healths):
        return [target("db", f"box{n}:80", one, service="db") for n, one in enumerate(healths)]

    following.read(db("up", "down"))
    following.read(db(health, health, "unknown"))
    assert following.ready("db") == {"box0"}
    following.read(db("down", "up", "up"))
    assert following.ready("db") == {"box1", "box2"}


@pytest.mark.parametrize(
    ("labels", "is_protected"),
    [
        ({"job": "node-exporter", "instance": "box0", "pod": "node-exporter-7xk2b"}, True),
        ({"job": "metrics", "instance": "10.0.0.1:9100", "pod": "metrics-7xk2b"}, True),
        ({"job": "kubelet", "instance": "10.0.0.1:10250", "service": "kps-kubelet"}, True),
        ({"job": "till", "instance": "10.0.0.1:8080", "pod": "till-7xk2b"}, False),
    ],
)
def test_a_host_is_protected_by_an_exporter_that_speaks_for_it(following, labels, is_protected):
    labels = labels | {"namespace": "monitoring", "endpoint": "https", "protected": "true"}
    found = {"labels": labels, "discoveredLabels": {"__meta_kubernetes_pod_node_name": "box0"}}
    assert following.read([found]).hosts["box0"].protected == is_protected


@pytest.mark.parametrize(
    ("fails_over", "now_says", "protected"),
    [(False, {}, [False, False]), (True, {"protected": "false"}, [False, False]), (True, {}, [True, False])],
)
def test_a_protection_can_be_lifted(following, fails_over, now_says, protected):
    following.read([target("node", "box0:9100", protected="true")])
    if fails_over:
        following.fail_over()
    lifted = [target("node", "box0:9100", **now_says)]
    assert [
        following.read(lifted, after_s).hosts["box0"].protected for after_s in (5, UNLISTED_S)
    ] == protected


def test_a_protection_lasts_while_no_target_speaks_for_the_host(following):
    following.read([target("node", "box0:9100", protected="true"), *apps(1)])
    following.read(apps(1))
    assert following.read(apps(1), 10 * UNLISTED_S).hosts["box0"].protected


def test_a_host_keeps_its_name_after_the_target_that_gave_it_has_left(following):
    before = following.read([*nodes(), *apps()]).hosts
    following.read([*nodes(), *apps(19)])
    following.fail_over()
    alone = replace(before["box19"], labels={"instance": "10.0.0.19:9100", "job": "node", "rack": "r1"})
    assert following.read([*nodes(), *apps(19)], 10 * UNLISTED_S).hosts == before | {"box19": alone}


def test_a_host_that_is_acted_on_takes_a_new_name_only_as_an_alias(following):
    following.read([*nodes(), *apps(19)])
    following.acted_on = {("host", "10.0.0.19")}
    for count in 20, 20, 19, 20:
        hosts = following.read([*nodes(), *apps(count)]).hosts
        assert ("box19" in hosts, hosts["10.0.0.19"].aliases) == (False, ("box19",))
    assert following.ready("app9") == {"box9", "10.0.0.19"}

    following.acted_on = set()
    hosts = following.read([*nodes(), *apps()]).hosts
    assert ("10.0.0.19" in hosts, hosts["box19"].aliases) == (False, ("10.0.0.19",))


def test_an_address_goes_to_the_host_that_now_claims_it(following):
    following.read([*nodes(), *apps()])
    hosts = following.read(
        [*nodes(), *apps(19), target("app", "10.0.0.19:80", host="new", service="app9")]
    ).hosts
    assert {name for name, host in hosts.items() if "10.0.0.19" in host.aliases} == {"new"}


@pytest.mark.parametrize(("prod_is_first", "prods_id"), [(False, "prod/web"), (True, "web")])
def test_services_of_one_name_in_two_namespaces_are_two_and_keep_their_ids(
    following, prod_is_first, prods_id
):
    prod, test = (pod("web-0", space, f"box{n}", service="web") for n, space in enumerate(["prod", "test"]))
    if prod_is_first:
        following.read([*apps(), prod])
    for listed in [prod, test], [test], [prod], [prod, test]:
        now = following.read([*apps(), *listed])
        pods = {name: list(instances) for name, instances in now.instances.items()}
        assert pods == {prods_id: ["prod/web-0"], "test/web": ["test/web-0"]}

    directory = Directory()
    directory.update({}, {name: {} for name in now.services})
    named = [Subjects(Labels(), directory).take("service", dict(one["labels"]))[0] for one in (prod, test)]
    assert named == [prods_id, "test/web"]


def test_a_service_outlasts_a_gap_between_its_old_targets_and_its_new(following):
    following.read([*apps(), pod("web-0", "shop", "box0", version="v1")])
    assert following.read(apps()).services["shop/web"].version == "v1"
    assert list(following.read([*apps(), pod("web-1", "shop", "box0")], 120).instances["shop/web"]) == [
        "shop/web-1"
    ]

    assert ["shop/web" in following.read(apps(), after_s).services for after_s in (5, UNLISTED_S)] == [
        True,
        False,
    ]


@pytest.mark.parametrize("fails_over", [False, True])
def test_services_that_come_and_go_do_not_add_up_to_a_large_loss(following, fails_over):
    for minute in range(30):
        if fails_over:
            following.guard = LossGuard(following.guard.notes)
        following.read([*apps(), pod(f"report-{minute}-x2k4q", "shop", "box0")], 60)
        assert following.guard.held is None
    assert len(following.logged.services) == 10 + 1 + UNLISTED_S // 60


def test_a_large_loss_of_targets_is_held_even_if_it_comes_in_small_steps(following):
    held = []
    for count in 10, 9, 8, 7:
        following.read([*nodes(), *apps(count)])
        held.append(bool(following.guard.held))
    assert held == [False, False, False, True]


def test_the_notes_of_0_6_0_are_read():
    assert LossGuard(msgpack.encode({7: [4, 3, 2, 1]})).peak == (4, 3, 2, 1)


def instances_of(table, name):
    return set(table.instances.get(name) or table.services[name].hosts)


@pytest.mark.parametrize("seed", range(40))
@pytest.mark.parametrize("has_notes", [True, False])
def test_late_jobs_take_nothing_from_the_inventory_and_probes_revive_nothing(following, seed, has_notes):
    rng, has_pods = random.Random(seed), seed % 2
    fleet = [target(f"node{n // 2}", f"box{n}:9100") for n in range(20)] + apps()
    fleet.append(target("lab", "box19:9000", tenant="lab"))
    for n in range(5):
        labels = {"service": "web", "host": f"box{n}"}
        own = labels | ({"pod": f"web-{n}"} if has_pods else {})
        fleet.append(target(f"web{n // 2}", f"box{n}:81", "down" if n == 0 else "up", **own))
        fleet += [target("blackbox", f"http://box{n}:81/", **labels)] * (seed % 4 > 1)
    fleet = [one for one in fleet if one["labels"].get("host") not in ("box18", "box19")]
    jobs, whole = sorted({one["labels"]["job"] for one in fleet}), following.read(fleet)
    live = {f"box{n}" for n in range(1, 5)}
    assert (len(instances_of(whole, "web")), following.ready("web")) == (5, live)

    for _ in range(60):
        if rng.random() < 0.2:
            following.fail_over(has_notes)
        late = rng.sample(jobs, rng.choice([0, 1, 2, 4, 12]))
        listed = [one for one in fleet if one["labels"]["job"] not in late]
        now = following.read(listed)
        assert (now.hosts.keys(), now.tenants.keys()) == (whole.hosts.keys(), whole.tenants.keys())
        assert instances_of(now, "web") == instances_of(whole, "web")
        assert set() < following.ready("web") <= live
        if scraped := {one["labels"]["host"] for one in listed if "web" in one["labels"]["job"]} & live:
            assert following.ready("web") == scraped
    assert described(following.read(fleet), has_notes) == described(whole, has_notes)


@pytest.mark.parametrize(("job", "stays_s"), [("east", 30), ("west", UNLISTED_S)])
def test_an_instance_that_has_really_gone_is_not_ready_and_then_leaves(following, job, stays_s):
    rest = [*apps(), target("east", "box0:81", service="db")]
    following.read([*rest, target(job, "box1:81", service="db")])
    for after_s, hosts in (5, {"box0", "box1"}), (stays_s - 1, {"box0", "box1"}), (1, {"box0"}):
        assert (instances_of(following.read(rest, after_s), "db"), following.ready("db")) == (hosts, {"box0"})


def test_instances_that_serve_take_the_place_of_those_that_go(following):
    following.read([*apps(), target("blue", "box0:81", service="db")])
    now = following.read([*apps(), target("green", "box1:81", service="db")])
    assert instances_of(now, "db") == {"box1"}


def test_a_service_with_nothing_but_probes_has_them_for_instances(following):
    probes = [target("blackbox", f"http://box{n}/", host=f"box{n}", service="db") for n in range(3)]
    for count in 2, 3:
        following.read([*apps(), *probes[:count]])
        assert following.ready("db") == {f"box{n}" for n in range(count)}


def test_tenants_that_come_and_go_do_not_add_up_to_a_large_loss(monkeypatch):
    following = Following(monkeypatch)
    steady = nodes() + [
        target("app", f"10.0.0.{n}:80", service=f"app{n}", tenant=f"t{n % 4}") for n in range(20)
    ]
    for n in range(10):
        following.read([*steady, target("preview", "10.0.0.0:81", service=f"pr{n}", tenant=f"pr{n}")], 120)
        assert following.guard.held is None
