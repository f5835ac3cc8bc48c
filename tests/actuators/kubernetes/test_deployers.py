"""Rollbacks and throttles beside the tools that deploy: Helm, server-side apply and `kubectl apply`."""

import json
from dataclasses import replace

import pytest

from galewatch.actuators.base import Outcome
from galewatch.actuators.kubernetes.templates import Template
from tests.actuators.kubernetes.scene import action, drained, execute, quota, reply, roll_back, settle, tend
from tests.kubelet import images_of, pods_in, running_pods, serving, workload
from tests.programs import eventually


@pytest.fixture(autouse=True)
def kubelet(plane, name):
    with running_pods(plane, name, [name]):
        yield


def template(plane, namespace, kind="Deployment"):
    return plane.get(f"{kind}/web", "-n", namespace)["spec"]["template"]


def rolled_out(plane, namespace, kind="Deployment"):
    plane.kubectl("rollout", "status", f"{kind}/web", "-n", namespace, "--timeout=60s")
    return template(plane, namespace, kind)


def finished(plane, rollback):
    assert reply(plane, "execute", rollback).outcome == Outcome.RUNNING
    eventually(lambda: settle(plane, rollback) != Outcome.RUNNING, "the rollback")
    return settle(plane, rollback)


def apply(plane, namespace, image, env, *options, kind="Deployment", replicas=2):
    manifest = workload(namespace, "web", image, replicas, kind)
    manifest["spec"]["template"]["spec"]["containers"][0]["env"] = [
        {"name": each, "value": "1"} for each in env
    ]
    plane.kubectl("apply", "--filename=-", *options, stdin=json.dumps(manifest))


@pytest.mark.parametrize("major", [3, 4])
def test_helm_deploys_the_fix_after_a_rollback_of_its_stock_chart(plane, name, major):
    def release(tag):
        options = f"--set=image.tag={tag},podAnnotations.setting={tag}"
        plane.helm(major, "upgrade", "--install", "web", plane.stock_chart(), "-n", name, options)
        return rolled_out(plane, name)

    good, bad = release("good"), release("bad")
    rollback = roll_back(name, Template.of(bad).suffixed_name, Template.of(good).plain_name)

    assert finished(plane, rollback) == Outcome.DONE
    assert template(plane, name) == good
    fix = release("fix")
    assert (images_of(fix), fix["metadata"]["annotations"]) == ("nginx:fix", {"setting": "fix"})


@pytest.mark.parametrize("major", [3, 4])
def test_helms_fix_keeps_nothing_that_only_the_restored_release_had(plane, name, major):
    def release(values):
        plane.helm(major, "upgrade", "--install", "web", plane.stock_chart(), "-n", name, f"--set={values}")
        return rolled_out(plane, name)

    good, bad = release("image.tag=good,podAnnotations.old=x"), release("image.tag=bad")
    finished(plane, roll_back(name, Template.of(bad).suffixed_name, Template.of(good).plain_name))
    if major == 3:  # It removes only what its own last release had.
        plane.helm(major, "rollback", "web", 1, "-n", name)
    assert "annotations" not in release("image.tag=fix")["metadata"]


@pytest.mark.parametrize("kind", ["Deployment", "StatefulSet"])
@pytest.mark.parametrize("options", [(), ("--server-side",), ("--server-side", "--field-manager=flux")])
def test_the_whole_template_is_restored_and_the_fix_then_applies_exactly(plane, name, kind, options):
    apply(plane, name, "web:v1", ["OLD"], *options, kind=kind)
    good = rolled_out(plane, name, kind)
    apply(plane, name, "web:v2", ["BAD"], *options, kind=kind)
    rolled_out(plane, name, kind)

    assert finished(plane, roll_back(name, "v2", "v1")) == Outcome.DONE
    assert template(plane, name, kind) == good
    assert [images_of(pod) for pod in serving(plane, name)] == ["web:v1"] * 2

    apply(plane, name, "web:v3", ["FIX"], *options, kind=kind)
    (container,) = template(plane, name, kind)["spec"]["containers"]
    assert (container["image"], container["env"]) == ("web:v3", [{"name": "FIX", "value": "1"}])


@pytest.mark.parametrize(
    ("good", "bad", "fix"), [([], [], []), (["OLD"], ["BAD"], ["FIX"]), ([], ["BAD"], [])]
)
def test_the_apply_after_a_rollback_keeps_what_people_set_by_other_means(plane, name, good, bad, fix):
    def release(image, names):
        manifest = workload(name, "web", image, 0)
        if names:
            (container,) = manifest["spec"]["template"]["spec"]["containers"]
            container["env"] = [{"name": each, "value": "1"} for each in names]
        plane.kubectl("apply", "--filename=-", stdin=json.dumps(manifest))
        return rolled_out(plane, name)["spec"]["containers"][0]

    release("web:v1", good)
    plane.kubectl("set", "env", "deployment/web", "DB_HOST=standby", "-n", name)
    plane.kubectl("set", "resources", "deployment/web", "--limits=memory=2Gi", "-n", name)
    rolled_out(plane, name)
    release("web:v2", bad)
    assert finished(plane, roll_back(name, "v2", "v1")) == Outcome.DONE

    container = release("web:v3", fix)
    assert sorted(each["name"] for each in container.get("env", ())) == ["DB_HOST", *fix]
    assert (container["image"], container["resources"]) == ("web:v3", {"limits": {"memory": "2Gi"}})


def test_the_fix_applies_at_once_by_a_second_manager_that_sets_only_the_image(plane, name):
    def set_image(image, *options):
        manifest = {key: value for key, value in workload(name, "web", image, 1).items() if key != "spec"}
        manifest["spec"] = {"template": {"spec": {"containers": [{"name": "app", "image": image}]}}}
        command = "apply", "--server-side", "--field-manager=images", "--filename=-", *options
        plane.kubectl(*command, stdin=json.dumps(manifest))

    apply(plane, name, "web:v1", [], "--server-side")
    rolled_out(plane, name)
    set_image("web:v2", "--force-conflicts")
    rolled_out(plane, name)

    assert execute(plane, roll_back(name, "v2", "v1")) == Outcome.RUNNING
    set_image("web:v3")
    assert images_of(template(plane, name)) == "web:v3"


def test_templates_that_share_a_name_are_told_apart(plane, name):
    templates = []
    for setting in "GOOD", "UNSEEN", "BAD":
        apply(plane, name, "web:v1", [setting], replicas=0)
        templates.append(Template.of(rolled_out(plane, name)))
    good, unseen, bad = templates
    rollback = replace(roll_back(name, bad.suffixed_name, "v1"), templates={"v1": good.digest})

    assert "would skip revision 2" in reply(plane, "execute", rollback).note
    assert finished(plane, replace(rollback, known_bad=(unseen.suffixed_name,))) == Outcome.DONE
    assert Template.of(template(plane, name)) == good


def test_a_fix_that_overtakes_the_rollback_ends_it_as_done(plane, name):
    for image in "web:v1", "web:v2":
        apply(plane, name, image, [])
        rolled_out(plane, name)
    execute(plane, rollback := roll_back(name, "v2", "v1"))
    apply(plane, name, "web:fix", [])

    assert settle(plane, rollback) == Outcome.DONE


def test_a_recreation_that_cannot_start_is_blocked_and_fails_at_its_deadline(plane, name):
    manifest = workload(name, "web", "web:missing", 1)
    manifest["spec"] |= {"strategy": {"type": "Recreate"}, "progressDeadlineSeconds": 3600}
    plane.create(manifest)
    eventually(lambda: pods_in(plane, name), "the first revision")
    plane.kubectl("set", "image", "deployment/web", "app=web:v2", "-n", name)
    rolled_out(plane, name)
    execute(plane, rollback := roll_back(name, "v2", "missing"))

    eventually(lambda: reply(plane, "settle", rollback).note.startswith("blocked: no pod"), "the outage")
    plane.kubectl("patch", "deployment/web", "-n", name, "-p", '{"spec": {"progressDeadlineSeconds": 1}}')
    eventually(lambda: settle(plane, rollback) == Outcome.FAILED, "the deadline")


def test_a_statefulset_that_is_stuck_on_a_broken_pod_is_rolled_back(plane, name):
    apply(plane, name, "web:v1", [], kind="StatefulSet")
    rolled_out(plane, name, "StatefulSet")
    apply(plane, name, "web:missing", [], kind="StatefulSet")
    eventually(lambda: "web:missing" in map(images_of, pods_in(plane, name)), "the broken pod")

    assert finished(plane, roll_back(name, "missing", "v1")) == Outcome.DONE
    assert [images_of(pod) for pod in serving(plane, name)] == ["web:v1"] * 2
    assert plane.evictions(name) == ["web-1"]


def test_a_throttle_lets_a_rolling_update_through_but_not_a_scale_up(plane, name):
    def images():
        assert tend(plane, throttle) is None
        return [images_of(pod) for pod in pods_in(plane, name)]

    apply(plane, name, "web:v1", [])
    rolled_out(plane, name)
    execute(plane, throttle := action("throttle_tenant", name))
    eventually(lambda: quota(plane, name)["status"].get("used") == {"pods": "2"}, "the quota")

    apply(plane, name, "web:v2", [])
    eventually(lambda: images() == ["web:v2"] * 2, "the update")
    eventually(lambda: images() and quota(plane, name)["spec"] == {"hard": {"pods": "2"}}, "the old limit")

    apply(plane, name, "web:v2", [], replicas=9)
    eventually(lambda: "exceeded quota" in json.dumps(plane.get("deployment/web", "-n", name)), "a refusal")
    assert (len(images()), quota(plane, name)["spec"]) == (2, {"hard": {"pods": "2"}})


def test_a_drain_that_waited_spares_a_pod_that_has_become_the_last(plane, name):
    def set_peer_ready(truth):
        status = {"conditions": [{"type": "Ready", "status": str(truth)}]}
        plane.call("PATCH", f"api/v1/namespaces/{shop}/pods/{peer}/status", {"status": status})

    plane.kubectl("create", "namespace", shop := f"{name}-shop")
    with running_pods(plane, shop, [name, "elsewhere"]):
        apply(plane, shop, "web:v1", [])
        rolled_out(plane, shop)
    (peer,) = (pod["metadata"]["name"] for pod in serving(plane, shop) if pod["spec"]["nodeName"] != name)
    plane.kubectl("create", "pdb", "web", "-n", shop, "--selector=app=web", "--min-available=2")
    execute(plane, drain := action("drain_host", name))
    assert settle(plane, drain) == Outcome.RUNNING

    set_peer_ready(False)
    plane.kubectl("delete", "pdb/web", "-n", shop)
    assert "last ready pod" in reply(plane, "settle", drain).note
    assert plane.evictions(shop) == []
    set_peer_ready(True)
    eventually(lambda: settle(plane, drain) == Outcome.DONE, "the drain")


def test_an_action_that_a_person_undid_is_noticed(plane, name):
    drain, throttle = drained(plane, name), action("throttle_tenant", name)
    execute(plane, throttle)
    assert [tend(plane, drain), tend(plane, throttle)] == [None, None]

    plane.reopen(name)
    plane.kubectl("delete", "quota", "--all", "-n", name)
    assert "reopened" in tend(plane, drain) and "removed the quota" in tend(plane, throttle)
    plane.kubectl("delete", "namespace", name, "--wait=false")
    assert tend(plane, throttle) is None


def test_a_drained_node_that_registers_again_is_noticed(plane, name):
    drain = drained(plane, name)
    plane.kubectl("delete", "node", name)
    assert tend(plane, drain) is None
    plane.create_node(name)
    assert "reopened" in (tend(plane, drain) or "")


def test_an_action_is_still_tended_after_an_undo_that_never_ran(plane, name):
    drain = drained(plane, name)
    assert settle(plane, action("undrain_host", name)) == Outcome.VOID
    assert tend(plane, drain) is None
    plane.reopen(name)
    assert "reopened" in (tend(plane, drain) or "")
