"""A target that has left a list holds back nothing that the listed ones have said since."""

import random

import pytest

from galewatch.discovery.handover import NAMES_MAX, SUBJECTS_MAX
from tests.discovery.test_partial_targets import Following, nodes, pod, target


@pytest.fixture
def following(monkeypatch):
    return Following(monkeypatch)


def own(job, health="up", **labels):
    return target(job, "box1:9100", health, **{name: its for name, its in labels.items() if its})


def box1(following, *targets, after_s=5):
    return following.read([*nodes(), *targets], after_s).hosts["box1"]


@pytest.mark.parametrize("seed", range(60))
def test_an_edit_counts_as_soon_as_it_has_reached_every_listed_target(following, seed):
    draw, name = random.Random(seed), ["maintenance", "rack"][seed % 2]
    values = dict.fromkeys(["node", "logs", "disks"][: draw.randint(1, 3)], first := draw.choice([None, "a"]))
    leaving = [own(f"batch{n}", **{name: draw.choice([None, first])}) for n in range(draw.randint(1, 6))]

    def read(*more):
        return box1(following, *(own(job, **{name: its}) for job, its in values.items()), *more)

    read(*leaving)
    if draw.random() < 0.7:
        read()
    for value in draw.sample("bcd", 3):
        for job in values:
            if draw.random() < 0.7:
                read()
            values[job] = value
        for host in read(), read():
            assert host.labels.get(name) == value
            assert name != "rack" or host.rack == value


@pytest.mark.parametrize("followers", [1, 2])
def test_an_edit_that_comes_with_a_new_follower_counts_at_once(following, followers):
    half_labelled = [target("node", "box2:9100", maintenance="true"), target("logs", "box2:9080")]
    old = {"service": "web", "rack": "r1", "version": "v1"}
    box1(following, own("node", **old), own("batch", **old), *half_labelled)
    for _ in range(followers):
        box1(following, own("node", **old), *half_labelled)
        following.fail_over(has_notes=True)
    edited = own("node", service="web", rack="r2", version="v2", maintenance="true")
    host = box1(following, edited, half_labelled[0])
    assert (host.rack, host.labels.get("maintenance")) == ("r2", "true")
    assert following.logged.services["web"].version == "v2"
    assert "maintenance" not in following.logged.hosts["box2"].labels


def test_a_label_comes_with_the_pod_that_replaces_a_hosts_exporter(following):
    box1(following, pod("exporter-1", "watch", "box1"), own("batch"))
    host = box1(following, pod("exporter-2", "watch", "box1", maintenance="true"))
    assert host.labels == {"maintenance": "true"}


@pytest.mark.parametrize("fails_over", [False, True])
def test_an_edit_does_not_settle_a_dispute_with_a_late_target(following, fails_over):
    box1(following, own("node", role="app"), own("db", role="db"))
    if fails_over:
        following.fail_over(has_notes=True)
    assert "role" not in box1(following, own("node", role="web")).labels


@pytest.mark.parametrize(("hosts", "names"), [(SUBJECTS_MAX * 100, 1), (1, NAMES_MAX * 2)])
def test_many_disputes_make_short_notes_and_are_all_kept(following, hosts, names):
    labels = {f"a{n}": "yes" for n in range(names)}
    labelled = [target("node", f"box{n}:9100", **labels) for n in range(hosts)]
    following.read(labelled + [target("db", f"box{n}:9187") for n in range(hosts)])
    assert len(following.guard.notes) < 300
    following.fail_over(has_notes=True)
    assert not any(host.labels for host in following.read(labelled).hosts.values())


@pytest.mark.parametrize("seed", range(30))
def test_a_host_whose_targets_fail_or_leave_in_any_order_is_not_ready(following, seed):
    draw = random.Random(seed)
    listed = {job: own(job) for job in ("node", "logs", "batch", "app")}
    box1(following, *listed.values())
    for job in draw.sample(list(listed), 4):
        listed[job] = own(job, "down")
        if job in ("batch", "app"):
            del listed[job]
        host = box1(following, *listed.values())
    assert not host.ready
    assert box1(following, own("node"), own("logs", "down")).ready


def test_a_host_whose_targets_fail_long_after_another_left_is_not_ready(following):
    box1(following, own("node"), own("logs"), own("batch"))
    healths = ("up", "up"), ("up", "down"), ("down", "down")
    seen = [box1(following, own("node", a), own("logs", b), after_s=120).ready for a, b in healths]
    assert seen == [True, True, False]


def test_a_late_target_that_outlived_a_broken_exporter_keeps_its_host_ready(following):
    for health in "up", "down":
        box1(following, own("node", health), own("db"), after_s=120)
    assert box1(following, own("node", "down")).ready


def after_a_batch_job(monkeypatch, targets, had_batch):
    following = Following(monkeypatch)
    following.read([*nodes(), *targets, *[target("batch", "box1:9300")] * had_batch])
    following.read([*nodes(), *targets])
    return following


@pytest.mark.parametrize("had_batch", [False, True])
def test_a_label_that_is_put_on_all_of_a_hosts_targets_counts_at_once(monkeypatch, had_batch):
    following = after_a_batch_job(monkeypatch, [target("node", "box1:9100")], had_batch)
    table = following.read([*nodes(), target("node", "box1:9100", maintenance="true")])
    assert table.hosts["box1"].labels.get("maintenance") == "true"


@pytest.mark.parametrize("had_batch", [False, True])
def test_a_host_whose_targets_fail_in_turn_is_not_ready(monkeypatch, had_batch):
    def own(node, logs):
        return [target("node", "box1:9100", node), target("logs", "box1:9080", logs)]

    following = after_a_batch_job(monkeypatch, own("up", "up"), had_batch)
    following.read([*nodes(), *own("up", "down")])
    assert not following.read([*nodes(), *own("down", "down")]).hosts["box1"].ready
