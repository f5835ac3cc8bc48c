"""Lists of targets, through a follower and into a gate: no guess costs a last host or hides a bad deploy."""

import random

import msgspec
import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.log.entries import Kind
from galewatch.policy.inventory import Patch
from galewatch.policy.world import Need
from tests.discovery.test_partial_targets import Following, apps, instances_of, nodes, target
from tests.gate.rig import Rig

MACHINES = [target("node", f"box{n}:9100") for n in range(20)] + apps()


class Followed(Rig):
    def __init__(self, monkeypatch, targets, policy=None):
        self.following = Following(monkeypatch)
        super().__init__(policy, msgspec.to_builtins(self.following.read(targets).inventory()))

    def read(self, targets):
        self.wait(5)
        patch = Patch.between(self.gate.world.topology.inventory(), self.following.read(targets).inventory())
        if patch != Patch():
            assert self.record(records.Change(records.pack_patch(patch), None, 0)).error is None

    def serve(self, targets, error_rate):
        """One reading of the list, and a sample from each target that is up."""
        self.read(MACHINES + targets)
        up = [one["labels"] for one in targets if one["health"] == "up"]
        events = [
            Event(self.time, "error_rate", "web", one["host"], value=error_rate, instance=one.get("pod"))
            for one in up
        ]
        if events:
            self.append(Kind.EVENTS, pack_frame([self.index().rows(events)]), len(events))

    @property
    def deploy_pages(self):
        return [key for key in self.pages if key.startswith("deploy")]

    def may_drain(self, host):
        return self.block_on("drain_host", host) is None


def web(job, hosts, health="up", pods=""):
    return [
        target(job, f"box{n}:81", health, service="web", host=f"box{n}", version="v1")
        if not pods
        else target(
            job, f"{pods}{n}:81", health, service="web", host=f"box{n}", version="v1", pod=f"{pods}{n}"
        )
        for n in hosts
    ]


@pytest.mark.parametrize("fault", [None, "errors", "all down", "most down", "unlisted"])
@pytest.mark.parametrize("seed", range(24))
def test_a_bad_deploy_is_rolled_back_or_pages_and_a_good_one_does_neither(monkeypatch, seed, fault):
    draw = random.Random(seed)
    width, has_pods, job = draw.randint(2, 4), seed % 2, draw.choice(["blue", "green"])
    is_in_place = draw.random() < 0.25
    old = web("blue", range(width), pods="old" * has_pods)
    hosts = range(width) if is_in_place else range(width, 2 * width)
    new = web(job, hosts, pods=("old" if is_in_place else "new") * has_pods)
    up = {"all down": 0, "most down": (width - 1) // 2}.get(fault, width)
    new = [one | {"health": "down"} if n >= up else one for n, one in enumerate(new) if fault != "unlisted"]
    rig = Followed(monkeypatch, MACHINES + old)
    for _ in range(4):
        rig.serve(old, 0)
    rig.send("deploy", None, service="web", text="v2")
    for _ in range(0 if is_in_place else draw.choice([0, 1, 4])):
        rig.serve(old + new, 0)
    fails_over_at, was_proposed = draw.choice([0, 1, 3, None, None]), False
    for step in range(18):  # A run of three, the step that reads it, and a minute.
        if step == fails_over_at:
            rig.following.fail_over()
            rig.gate = Gate(rig.gate.checkpoint())
        rig.serve(new, 0.5 if fault == "errors" else 0)
        was_proposed |= Need("rollback_deploy", "web") in rig.gate.decider.cases.open
    assert bool(was_proposed or rig.deploy_pages) == bool(fault)
    for _ in range(9):
        rig.serve(web(job, hosts, pods=("old" if is_in_place else "new") * has_pods), 0)
    assert not rig.deploy_pages


@pytest.mark.parametrize("seed", range(30))
def test_a_host_may_be_drained_only_if_another_was_last_seen_to_serve(monkeypatch, seed):
    draw = random.Random(seed)
    own = [
        target(f"db{n % 2}", f"box{n}:81", service="db", host=f"box{n}") for n in range(draw.randint(1, 3))
    ]
    probes = [target("blackbox", f"http://box{n}/", host=f"box{n}", service="db") for n in (3, 4)[: seed % 3]]
    rig, last_up = Followed(monkeypatch, MACHINES + own + probes), {one["labels"]["host"] for one in own}
    hosts = instances_of(rig.following.logged, "db")
    for _ in range(25):
        if draw.random() < 0.2:
            rig.following.fail_over()
        late = draw.choice([None, None, "db0", "db1"])
        listed = [
            one | {"health": draw.choice(["up", "down", "down", "unknown"])}
            for one in own
            if one["labels"]["job"] != late
        ]
        rig.read(MACHINES + listed + probes)
        up, down = (
            {one["labels"]["host"] for one in listed if one["health"] == its} for its in ("up", "down")
        )
        last_up = (last_up | up) - down
        for host in hosts & instances_of(rig.following.logged, "db"):
            assert bool(up - {host}) <= rig.may_drain(host) <= bool(last_up - {host})


def test_a_probed_instance_keeps_its_host_when_its_scraped_peer_is_dead(monkeypatch):
    def listed(health):
        probe = target("blackbox", "box6:5432", host="box6", service="db")
        return [*MACHINES, probe, target("db", "box1:81", health, service="db")]

    rig = Followed(monkeypatch, listed("up"))
    rig.read(listed("down"))
    rig.fail("box6")
    assert "act" not in rig.vote("drain_host", "box6")
    for _ in range(14):
        rig.read(listed("down"))
        rig.fail("box6")
    assert [key for key in rig.pages if key.endswith("drain_host")]
    rig.read(listed("up"))
    assert rig.vote("drain_host", "box6")[-1] == "act"


def test_a_person_may_drain_a_host_of_a_service_that_answers_no_scrape(monkeypatch):
    rig = Followed(monkeypatch, MACHINES + web("blue", range(2)))
    rig.read(MACHINES + web("blue", range(2), "down"))
    assert not rig.may_drain("box0")
    assert rig.request("drain_host", "box0").outcome == "act"
    rig.finish()


def test_a_service_that_stops_answering_long_after_its_deploy_is_no_bad_deploy(monkeypatch):
    rig = Followed(monkeypatch, MACHINES + web("blue", range(2)))
    rig.send("deploy", None, service="web", text="v2")
    rig.wait(1000)
    for _ in range(20):
        rig.serve(web("blue", range(2), "down"), 0)
    assert not rig.deploy_pages


@pytest.mark.parametrize(
    ("between", "width", "stays"),
    [(None, 3, False), (None, 2, True), ("empty", 3, True), ("unscraped", 3, True)],
)
def test_a_job_gives_way_to_as_many_newcomers_unless_prometheus_restarted(monkeypatch, between, width, stays):
    following, blue, green = Following(monkeypatch), web("blue", range(3)), web("green", range(3, 3 + width))
    restart = {"empty": [[]], "unscraped": [web("green", range(3, 6), "unknown")]}.get(between, [])
    for listed in blue, blue + green, *restart, green:
        following.read(apps() + listed)
    assert ("box0" in instances_of(following.read(apps() + green, 60), "web")) == stays


@pytest.mark.parametrize("named", [1, 20], ids=["alone", "while the loss is held back"])
@pytest.mark.parametrize("ends_under", ["box0", "10.0.0.0"])
def test_a_host_under_test_is_not_drained_when_a_target_gives_it_a_name(monkeypatch, named, ends_under):
    steady = [*nodes(), *(target("db", f"10.0.0.{n}:81", service="db") for n in range(4))]
    rig = Followed(monkeypatch, steady)
    rig.send("burn_in", 1, host="10.0.0.0")
    rig.read(steady + [target("disks", f"10.0.0.{n}:9633", host=f"box{n}") for n in range(named)])
    rig.fail("box0")
    assert "act" not in rig.vote("drain_host", "box0")
    rig.send("burn_in", 0, host=ends_under)
    if named > 1:
        rig.patch(remove={"hosts": ["10.0.0.0"]})
    assert rig.vote("drain_host", "box0")[-1] == "act"


def test_the_host_of_an_instance_that_is_only_kept_widens_no_budget(monkeypatch):
    rig = Followed(monkeypatch, MACHINES + web("here", range(3)) + web("there", range(20, 80)))
    rig.read(MACHINES + web("here", range(3)))
    assert set(rig.gate.world.topology.unlisted["host"]) == {f"box{n}" for n in range(20, 80)}


@pytest.mark.parametrize("pods", ["", "web-"])
def test_a_service_that_reports_by_another_route_than_its_scrapes_is_still_rolled_back(monkeypatch, pods):
    listed = web("blue", range(3), "down", pods)
    rig, each = Followed(monkeypatch, MACHINES + listed), [one["labels"] for one in listed]
    for step in range(10):
        if step == 5:
            rig.send("deploy", None, service="web", text="v2")
        rig.read(MACHINES + listed)
        for one in each:
            rig.send(
                "error_rate", 0.5 * (step >= 5), service="web", host=one["host"], instance=one.get("pod")
            )
    assert "act" in rig.vote("rollback_deploy", "web", params={"from": "v2", "to": "v1"})
