"""Changes on Kubernetes that look like a deploy or like progress, and deploys that look like none."""

import pytest
from msgspec.structs import replace

from galewatch.actuators.kubernetes.rollback import LAST_ROLLBACK_LABEL, rollback_label
from galewatch.actuators.kubernetes.templates import Template
from galewatch.discovery.source import Deploy
from tests.discovery.test_fleet import START, WEB, Scene, begun, template

EMPTY = {"app.kubernetes.io/version": ""}


def with_claim(image, has_null, **container):
    """Kubernetes writes the null until 1.33."""
    found, metadata = template(image, **container), {"creationTimestamp": None} if has_null else {}
    found["spec"]["volumes"] = [{"name": "v", "ephemeral": {"volumeClaimTemplate": {"metadata": metadata}}}]
    return found


def as_0_6_0_logged(scene, version, templates):
    scene.logged.services[WEB] = replace(scene.logged.services[WEB], version=version, templates=templates)
    scene.fail_over()


def test_a_pod_that_has_ended_has_no_address():
    scene = Scene()
    scene.pod("a", 1, ip="10.8.0.1")
    scene.find()
    scene.delete("a")
    scene.find()
    assert scene.logged.instances[WEB]["shop/a"].aliases == ()


def test_an_empty_version_label_is_no_name():
    scene = Scene(template("web:v1", EMPTY))
    assert scene.service().version == "v1"
    scene.deploy(template("web:v2", EMPTY))
    assert scene.find().version == "v2"


def test_a_version_that_0_6_0_left_nameless_gets_its_name_without_a_deploy():
    scene = Scene(first := template("web:v1", EMPTY))
    as_0_6_0_logged(scene, "", {"": Template.of(first).digest})
    assert (scene.find(), scene.service().version) == (None, "v1")


@pytest.mark.parametrize("kind", ["Deployment", "StatefulSet"])
def test_upgrading_kubernetes_is_no_deploy(kind):
    scene = Scene(with_claim("web:v1", has_null=True), kind)
    scene.edit(template=with_claim("web:v1", has_null=False))
    assert (scene.find(), scene.service().version, set(scene.running().values())) == (None, "v1", {"v1"})


@pytest.mark.parametrize("is_owner", [True, False])
def test_a_name_from_0_6_0_outlasts_both_upgrades_and_the_next_deploy(is_owner):
    scene = Scene(first := with_claim("web:v1", has_null=True))
    digest = Template.of(first).digest_as_spelt
    name = "v1" if is_owner else f"v1+{digest}"
    as_0_6_0_logged(scene, name, {"v1": digest if is_owner else "another"})
    assert (scene.find(), scene.service().version) == (None, name)
    scene.edit(template=(respelt := with_claim("web:v1", has_null=False)))
    assert (scene.find(), scene.service().version) == (None, name)

    scene.deploy(template("web:v2"))
    assert Template.of(respelt).name(scene.service().templates) == name == scene.running()["a"]


@pytest.mark.parametrize("kind", ["Deployment", "StatefulSet"])
@pytest.mark.parametrize("fails_over", [False, True])
def test_the_label_of_an_earlier_rollback_hides_no_deploy(kind, fails_over):
    scene = Scene(kind=kind)
    scene.deploy(template("web:v2"))
    scene.find()
    scene.metadata["labels"] = {LAST_ROLLBACK_LABEL: rollback_label("v2", "v1", 2)}
    deploys = []
    for version in "v1", "v2", "v1":
        scene.now += 10
        scene.deploy(template(f"web:{version}"))
        if fails_over:
            scene.fail_over()
        deploys.append(scene.find())
    assert deploys == [None, Deploy("v2", START + 20), Deploy("v1", START + 30)]


@pytest.mark.parametrize("partition", [0, 2])
def test_a_new_pods_restart_and_then_an_old_ones_are_no_progress(partition):
    scene = begun(Scene(kind="StatefulSet"))
    scene.edit(updateStrategy={"rollingUpdate": {"partition": partition}})
    for step in (
        lambda: scene.pod("d", 2, is_ready=False),
        lambda: scene.pod("d", 2),
        lambda: scene.delete("b"),
        lambda: scene.pod("b", 1),
    ):
        step()
        assert scene.service(50).rollout.progress == START + 10


def test_a_held_rollouts_scaling_and_then_an_old_pods_restart_are_no_progress():
    scene = begun(Scene(kind="StatefulSet"))
    scene.edit(updateStrategy={"rollingUpdate": {"partition": 2}})
    for step in lambda: scene.edit(replicas=4), lambda: scene.pod("e", 2), lambda: scene.delete("b"):
        step()
        assert scene.service(50).rollout.progress == START + 10


def test_a_rollout_that_was_scaled_down_goes_on_progressing():
    scene = begun(Scene())
    for step in lambda: scene.edit(replicas=2), lambda: scene.delete("d"):
        step()
        assert scene.service(50).rollout.progress == START + 10
    scene.pod("e", 2)
    scene.delete("b")
    assert scene.service(50).rollout.progress == scene.now
