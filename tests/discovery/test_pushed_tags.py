"""A tag that is pushed again is a deploy once pods run it, although the template is the same."""

import random

import pytest

from galewatch.actuators.kubernetes.templates import RESTART_ANNOTATION, Template
from tests.discovery.test_fleet import Scene, template


@pytest.fixture(params=["Deployment", "StatefulSet"])
def scene(request):
    scene = Scene(kind=request.param)
    for name in "abc":
        scene.pod(name, 1, pulled="old")
    assert scene.find() is None
    return scene


def restart(scene):
    scene.deploy(template("web:v1", annotations={RESTART_ANNOTATION: str(scene.now)}))
    assert scene.find(10) is None


@pytest.mark.parametrize("fails_over", ["never", "before", "after"])
def test_a_restart_onto_other_images_is_one_deploy_and_old_pods_keep_their_version(scene, fails_over):
    restart(scene)
    scene.pod("d", 2, is_ready=False)
    assert scene.find(5) is None
    scene.pod("d", 2, pulled="new")
    if fails_over == "before":
        scene.fail_over()
    version, ts = scene.find(5)
    assert (version.startswith("v1@"), ts) == (True, scene.now)
    if fails_over == "after":
        scene.fail_over()

    scene.pod("e", 2, pulled="new")
    assert scene.find(5) is None
    assert scene.running() == dict.fromkeys("abc", "v1") | dict.fromkeys("de", version)
    for name in "abc":
        scene.delete(name)
    scene.pod("f", 2, pulled="new")
    assert (scene.find(5), scene.service().rollout.complete) == (None, True)


def test_a_restart_onto_the_same_images_is_no_deploy(scene):
    restart(scene)
    scene.pod("d", 2, pulled="old")
    assert (scene.find(), set(scene.running().values())) == (None, {"v1"})


@pytest.mark.parametrize("is_restarted", [False, True])
def test_pods_that_all_come_back_with_other_images_are_a_deploy(scene, is_restarted):
    for name in "abc":
        scene.delete(name)
    if is_restarted:
        restart(scene)
    assert scene.find(30) is None
    scene.pod("d", 1 + is_restarted, pulled="new")
    assert scene.find().version.startswith("v1@")


def test_nodes_that_report_different_digests_make_no_deploy(scene):
    scene.pod("d", 1, pulled="arm")
    assert scene.find() is None
    restart(scene)
    scene.pod("e", 2, pulled="arm")
    scene.pod("f", 2, pulled="old")
    assert (scene.find(), set(scene.running().values())) == (None, {"v1"})


def test_another_template_never_takes_the_name_that_a_push_left(scene):
    restart(scene)
    for name in "abc":
        scene.pod(name, 2, pulled="new")
    pushed = scene.find().version
    scene.deploy(changed := template("web:v1", env=[{"name": "A"}]))

    assert scene.find(10).version == Template.of(changed).suffixed_name
    assert Template.of(template("web:v1")).name(scene.service().templates) == pushed


@pytest.mark.parametrize("seed", range(10))
def test_each_push_is_one_deploy_and_names_stay_few_however_often_the_follower_changes(scene, seed):
    rng, images, names = random.Random(seed), "old", {}
    for revision in range(2, 30):
        before, images = images, rng.choice(["old", "new", "newer", str(revision)])
        restart(scene)
        deploys = []
        for name in "abc":
            scene.pod(name, revision, pulled=images)
            if rng.random() < 0.3:
                scene.fail_over()
            deploys += filter(None, [scene.find(1)])
        assert len(deploys) == (images != before)
        assert all(names.setdefault(one.version, images) == images for one in deploys)
        assert set(scene.running().values()) == {scene.service().version}
        assert len(scene.service().templates) <= 3
