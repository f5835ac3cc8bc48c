"""A partial list changes nothing that a whole one would not, and a real change still arrives at once."""

import copy
import random

import pytest

from galewatch.discovery.kubernetes.fleet import KubernetesFleet
from galewatch.discovery.kubernetes.labels import LabelKeys
from galewatch.discovery.source import UNLISTED_S
from galewatch.policy.source_labels import is_unsure, own_labels
from tests.discovery.test_fleet import Scene
from tests.discovery.test_partial_targets import Following, apps, pod, target
from tests.discovery.test_successors_and_namesakes import ids, pods

JOBS = "node", "db", "web", "logs"
WEB, DB = target("node", "box1:9100", role="web"), target("db", "box1:9187", role="db")
IN_KUBERNETES = {"discoveredLabels": {"__meta_kubernetes_pod_ready": "true"}}


@pytest.fixture
def following(monkeypatch):
    return Following(monkeypatch)


def quarrelling_fleet(draw):
    """Each subject has targets in several jobs, which agree on a label, differ or lack it by chance."""
    choices = {
        "role": ["web", "web", "db", None],
        "rack": ["r1", "r2", None],
        "group": ["g1", "g2", None],
        "tenant": ["t1", "t2", None],
        "version": ["v1", "v2", None],
        "protected": ["true", "false", None, None],
        "service": ["s1", "s2", "s3", None],
    }
    return [
        target(
            job, f"box{n}:{9100 + port}", **{k: v for k, its in choices.items() if (v := draw.choice(its))}
        )
        for n in range(6)
        for port, job in enumerate(JOBS)
        if draw.random() < 0.7
    ]


def described(table):
    """All that a selector, a protection or a deploy goes by."""
    subjects = {"host": table.hosts, "tenant": table.tenants, "service": table.services}
    return {
        (of, name): (own_labels(table.labels_of(of, name)), one.protected, getattr(one, "version", None))
        for of, its in subjects.items()
        for name, one in its.items()
    }


@pytest.mark.parametrize("seed", range(40))
def test_only_an_edit_changes_how_a_subject_is_described(following, seed):
    fleet = quarrelling_fleet(draw := random.Random(seed))
    whole = described(following.read(fleet))
    for edit in range(3):
        for _ in range(12):
            if draw.random() < 0.3:
                following.fail_over(has_notes=True)
            late, lost = draw.sample(JOBS, draw.randrange(5)), draw.choice([0, 0, 0.4])
            listed = [one for one in fleet if one["labels"]["job"] not in late and draw.random() >= lost]
            assert described(following.read(listed)) == whole
        for one in fleet:
            one["labels"][f"edit{edit}"] = "yes"
        now = described(following.read(fleet))
        for subject, (labels, *_) in whole.items():
            if subject != ("tenant", "default"):  # It has no targets.
                labels[f"edit{edit}"] = "yes"
        assert now == whole


def role_after(following, *targets, after_s=5):
    return following.read(list(targets), after_s).hosts["box1"].labels.get("role")


@pytest.mark.parametrize("fails_over", [False, True])
def test_a_job_that_has_really_gone_stops_counting_after_ten_minutes(following, fails_over):
    following.read([WEB, DB])
    if fails_over:
        following.fail_over(has_notes=True)
    assert [role_after(following, WEB, after_s=s) for s in (5, UNLISTED_S - 1, 1)] == [None, None, "web"]


@pytest.mark.parametrize("has_notes", [False, True])
def test_a_target_that_says_nothing_of_a_label_does_not_take_it_away(following, has_notes):
    logs = target("logs", "box1:9080")
    following.read([DB])
    for listed in [DB, logs], [logs], [DB, logs]:
        assert role_after(following, *listed) == role_after(following, *listed) == "db"
        following.fail_over(has_notes)


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize(("old", "new"), [("web", "db"), ("web", None), (None, "db")])
def test_an_edit_of_a_whole_list_takes_effect_at_once(following, old, new, fails_over):
    def listed(role):
        return [target(job, f"box1:{n}", **({"role": role} if role else {})) for n, job in enumerate(JOBS)]

    following.read(listed(old))
    if fails_over:
        following.fail_over(has_notes=True)
    assert role_after(following, *listed(new)) == new


def test_a_label_that_is_taken_off_one_target_goes(following):
    following.read([DB, target("logs", "box1:9080", role="db")])
    assert role_after(following, DB, target("logs", "box1:9080")) is None


@pytest.mark.parametrize("in_kubernetes", [False, True])
@pytest.mark.parametrize("keeps_names", [False, True])
def test_a_rolling_deploy_brings_its_version_and_its_labels(following, keeps_names, in_kubernetes):
    found = IN_KUBERNETES if in_kubernetes else {}
    running = [pod(f"web-{n}", "shop", f"box{n}", version="v1") | found for n in range(3)]
    following.read(apps() + running)
    seen = []
    for n in range(3):
        running[n] = copy.deepcopy(running[n])
        name = f"web-{n if keeps_names else n + 3}"
        running[n]["labels"] |= {"pod": name, "instance": f"10.8.0.{n}:80", "version": "v2", "tier": "gold"}
        service = following.read(apps() + running).services["shop/web"]
        seen.append((service.version, service.labels.get("tier")))
    assert seen == [("v1", None), ("v2", None), ("v2", "gold")]


def test_a_canary_is_no_deploy_while_the_others_are_late(following):
    stable = [target("stable", f"box{n}:81", service="web", version="v1") for n in range(3)]
    canary = [target("canary", "box3:81", service="web", version="v2")]
    for listed in stable, stable + canary, canary:
        assert following.read(apps() + listed).services["web"].version == "v1"


def test_a_host_whose_readiness_rests_on_a_late_job_is_in_doubt_until_that_returns(following):
    rest = [
        target("node", "box0:9100"),
        target("node", "box1:9100", "down"),
        target("probe", "x", host="box2"),
    ]

    def states(listed):
        hosts = following.read(listed).hosts.values()
        return ["doubt" if is_unsure(host.labels) and host.ready else host.ready for host in hosts]

    whole = [*rest, DB, target("db", "box2:9187", "down")]
    assert states(whole) == [True, True, False]
    assert states(rest) == [True, "doubt", "doubt"]
    following.fail_over(has_notes=True)
    assert states(rest) == [True, "doubt", "doubt"]
    assert states(whole) == [True, True, False]


def test_replaced_instances_give_way_to_successors_that_an_earlier_follower_listed(following):
    following.read([*apps(), *pods(1)])
    following.read([*apps(), *pods(1), *pods(2, "down")])
    following.fail_over(has_notes=True)
    for after_s in 5, 30:
        now = following.read([*apps(), *pods(2, "down")], after_s)
    assert now.instances["shop/web"].keys() == ids(pods(2))


def test_successors_that_never_answer_a_scrape_are_never_ready(following):
    following.read([*apps(), *pods(1)])
    for _ in range(10):
        assert following.read([*apps(), *pods(2, "down")]).services["shop/web"].unconfirmed
        assert following.ready("shop/web") <= {"box10", "box11", "box12"}
    assert following.ready("shop/web") == set()


def test_a_namespace_that_says_nothing_of_its_tenants_label_does_not_take_it_away():
    scene = Scene()
    scene.fleet = KubernetesFleet(LabelKeys(tenant=["customer"]))

    def tier_after(name, **labels):
        scene.put("Namespace", {"metadata": {"name": name, "labels": {"customer": "acme", **labels}}})
        scene.logged.apply(scene.logged.patch_to(scene.fleet.find(scene.logged, scene.now).fleet))
        return scene.logged.tenants["acme"].labels.get("tier")

    assert tier_after("a", tier="gold") == tier_after("b", tier="gold") == tier_after("c") == "gold"
    assert tier_after("b") is None
