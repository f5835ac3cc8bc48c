"""Each edit of a pod template is a deploy, however soon the next follows."""

import random

import pytest

from galewatch.discovery.kubernetes.fleet import EDITS_WAITING_MAX
from tests.discovery.test_fleet import WEB, Scene, template


@pytest.mark.parametrize("seed", range(20))
def test_each_edit_is_a_deploy_wherever_the_looks_fall(seed):
    rng, deploys, versions = random.Random(seed), [], ["v1"]
    scene = Scene(kind=rng.choice(["Deployment", "StatefulSet"]))
    for _ in range(8):
        versions.append(rng.choice([one for one in ("v1", "v2", "v3", "v4") if one != versions[-1]]))
        scene.deploy(template(f"web:{versions[-1]}"))
        scene.edit(replicas=rng.choice([3, 4]))
        deploys += [scene.find(0.1) for _ in range(rng.choice([0, 0, 1, 2]))]
    deploys += [scene.find(0.1) for _ in range(8)]
    assert [one.version for one in deploys if one] == versions[1:]
    assert (dates := [one.ts for one in deploys if one]) == sorted(set(dates))


def test_a_flood_of_edits_ends_at_the_newest():
    scene = Scene()
    for number in range(2, 200):
        scene.deploy(template(f"web:v{number}"))
    assert [scene.find(0.1) for _ in range(EDITS_WAITING_MAX + 1)][-1].version == "v199"


def test_waiting_edits_do_not_bring_a_deleted_workload_back():
    scene = Scene()
    for version in "v2", "v3":
        scene.deploy(template(f"web:{version}"))
    scene.remove("Deployment", WEB)
    assert [scene.find(0.1), scene.find(0.1)] == [None, None] and WEB not in scene.logged.services
