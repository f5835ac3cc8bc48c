"""Workloads of one pod that share a disruption budget stand in for one another, as one pool."""

import asyncio

import msgspec
import pytest

from galewatch.discovery.kubernetes.fleet import BUDGET
from galewatch.discovery.kubernetes.objects import Budget
from galewatch.discovery.open import read_once
from galewatch.policy.parse import default_policy_text
from tests.discovery.test_fleet import Scene
from tests.gate.rig import Rig
from tests.kubelet import workload
from tests.kubernetes import AGENT, control_plane
from tests.programs import eventually

DISKS = {"shop/disk0", "shop/disk1", "shop/disk2"}
BY_ROLE = {"matchLabels": {"role": "disk"}}


def disk(number, replicas=1):
    manifest = workload("shop", f"disk{number}", "disk:v1", replicas)
    manifest["spec"]["template"]["metadata"]["labels"]["role"] = "disk"
    return manifest


def covered(selector):
    scene = Scene()
    for number in range(3):
        scene.put("Deployment", disk(number))
    assert not pooled(scene)
    budget = {"metadata": {"name": "disks", "namespace": "shop"}, "spec": {"selector": selector}}
    scene.fleet.put(BUDGET, msgspec.convert(budget, Budget), scene.now)
    return scene


def pooled(scene):
    scene.find()
    return {name for name, service in scene.logged.services.items() if service.pool}


def term(key, operator, *values):
    return {"matchExpressions": [{"key": key, "operator": operator, "values": values}]}


@pytest.mark.parametrize(
    ("selector", "is_pool"),
    [
        (BY_ROLE, True),
        (term("role", "In", "disk", "tape"), True),
        (term("role", "Exists"), True),
        (term("app", "NotIn", "web"), True),
        pytest.param(term("app", "Exists"), False, id="with a workload of several pods"),
        pytest.param(BY_ROLE | term("app", "NotIn", "disk0"), False, id="only two"),
        pytest.param(term("role", "DoesNotExist"), False, id="none of them"),
    ],
)
def test_which_budgets_make_a_pool(selector, is_pool):
    assert pooled(covered(selector)) == (DISKS if is_pool else set())


def test_a_budget_for_a_whole_namespace_makes_none():
    scene = covered({})
    scene.edit(replicas=1)
    assert not pooled(scene)


@pytest.mark.parametrize("how", ["budget deleted", "member deleted", "member scaled"])
def test_a_pool_ends_with_what_made_it(how):
    scene = covered(BY_ROLE)
    assert pooled(scene) == DISKS
    if how == "budget deleted":
        scene.fleet.remove(BUDGET, "shop/disks")
    elif how == "member deleted":
        scene.remove("Deployment", "shop/disk0")
    else:
        scene.put("Deployment", disk(0, replicas=2))
    assert not pooled(scene)


@pytest.mark.parametrize("other", [{"name": "postgres"}, {"image": "postgres:v1"}, {"args": ["migrate"]}])
def test_workloads_that_run_different_programs_are_no_pool(other):
    scene, database = covered(BY_ROLE), disk(3)
    database["spec"]["template"]["spec"]["containers"][0] |= other
    scene.put("Deployment", database)
    assert pooled(scene) == DISKS
    scene.remove("Deployment", "shop/disk0")
    assert not pooled(scene)


NUMBERED, NAMED = ["app-0", "app-1", "app-12"], ["orders", "users", "billing"]


def are_a_pool(names, differ, operators=("", "", "")):
    """`differ` gives a container's fields, and perhaps `volumes`, from a number and a word."""
    scene = Scene()
    for number, (name, word, operator) in enumerate(zip(names, NAMED, operators, strict=True)):
        manifest, fields = workload("shop", name, "app:v1", 1), differ(number, word)
        pod = manifest["spec"]["template"]["spec"]
        pod["volumes"] = fields.pop("volumes", [])
        pod["containers"][0] |= fields
        if operator:
            manifest["metadata"]["ownerReferences"] = [
                {"kind": "Store", "name": operator, "controller": True}
            ]
        scene.put("Deployment", manifest)
    metadata, spec = {"name": "all", "namespace": "shop"}, {"selector": term("app", "In", *names)}
    scene.fleet.put(BUDGET, msgspec.convert({"metadata": metadata, "spec": spec}, Budget), scene.now)
    members, everyone = pooled(scene), {f"shop/{name}" for name in names}
    assert everyone <= scene.logged.services.keys() and members in (set(), everyone)
    return bool(members)


def claiming(name):
    return {"volumes": [{"name": "data", "persistentVolumeClaim": {"claimName": name}}]}


@pytest.mark.parametrize("names", [NUMBERED, ["mon-a", "mon-b", "mon-c"]])
def test_daemons_with_their_own_tags_and_numbers_are_a_pool(names):
    def differ(number, _):
        return {"image": f"app:v{number}@sha256:0a", "args": ["--id", "abc"[number]]} | claiming(f"d{number}")

    assert are_a_pool(names, differ)


@pytest.mark.parametrize(
    "differ",
    [
        lambda _, word: {"command": ["python", "-m", f"shop.{word}"]},
        lambda _, word: {"command": ["sh", "-c"], "args": [f"exec {word}"]},
        lambda _, word: {"env": [{"name": "POSTGRES_DB", "value": word}]},
        lambda number, _: {"env": [{"name": "POSTGRES_DB", "value": f"tenant{number}"}]},
        lambda _, word: {"envFrom": [{"secretRef": {"name": word}}]},
        lambda _, word: claiming(word),
    ],
)
def test_2323_workloads_of_one_image_with_other_programs_or_data_are_no_pool(differ):
    assert not are_a_pool(NUMBERED, differ)


@pytest.mark.parametrize("operator", ["", "store"])
def test_2323_workloads_that_differ_only_in_their_names_are_no_pool(operator):
    assert not are_a_pool(NAMED, lambda *_: {}, [operator] * 3)


def test_only_one_operators_daemons_may_have_their_own_settings():
    def differ(_, word):
        return {"args": [f"--host={word}"], "env": [{"name": "DISK", "value": word}]} | claiming(word)

    assert are_a_pool(NUMBERED, differ, ["store"] * 3)
    assert not are_a_pool(NUMBERED, lambda *_: {}, NUMBERED)


def daemons(*hosts, first=0):
    common = {"group": "g", "tenant": "t0", "version": "v1", "pool": "disks"}
    return [common | {"id": f"disk{number}", "hosts": [host]} for number, host in enumerate(hosts, first)]


def test_a_pools_last_host_is_drained_only_once_it_has_another():
    rig = Rig()
    rig.patch(tenants=[{"id": "t0"}], services=daemons("h20", "h30", "h30"))
    rig.fail("h20", "h30")
    assert rig.vote("drain_host", "h20") == ["act"]
    assert rig.vote("drain_host", "h30") == ["last_host"]

    rig.patch(services=daemons("h10", first=3))
    assert rig.vote("drain_host", "h30")[-1] == "act"


@pytest.mark.parametrize(("third", "outcome"), [("h30", "last_host"), ("h31", "act")])
def test_a_host_that_members_share_counts_once(third, outcome):
    rig = Rig(default_policy_text().replace(b"hosts: 1", b"hosts: 2"))
    rig.patch(tenants=[{"id": "t0"}], services=daemons("h20", "h30", third))
    rig.fail("h20")
    assert rig.vote("drain_host", "h20") == [outcome]


@pytest.mark.parametrize(("is_ready", "outcome"), [(False, "last_host"), (True, "act")])
def test_a_member_that_is_not_ready_stands_in_for_none(is_ready, outcome):
    rig, (first, second) = Rig(), daemons("h20", "h30")
    del second["hosts"]
    for ready in True, is_ready:
        instances = [{"id": "pod", "host": "h30", "ready": ready}]
        rig.patch(tenants=[{"id": "t0"}], services=[first, second | {"instances": instances}])
    rig.fail("h20")
    assert rig.vote("drain_host", "h20") == [outcome]


def test_a_drain_that_waits_for_a_service_goes_ahead_once_it_is_redundant():
    rig = Rig()
    daemon = {"id": "disk", "group": "g", "tenant": "t0", "version": "v1", "hosts": ["h20"]}
    rig.patch(tenants=[{"id": "t0"}], services=[daemon])
    rig.fail("h20")
    assert rig.vote("drain_host", "h20") == ["last_host"]

    rig.patch(services=[daemon | {"redundant": True}])
    assert rig.gate.world.topology["disk"].redundant
    assert rig.vote("drain_host", "h20")[-1] == "act"


def test_budgets_are_read_from_a_real_server_and_done_without_if_they_may_not_be(tmp_path):
    def found():
        services = asyncio.run(read_once(plane.actuator_url, None)).services
        return {service.id: service.pool == "shop/disk0" for service in services}

    with control_plane(tmp_path, with_controllers=False) as plane:
        plane.kubectl("create", "namespace", "shop")
        plane.create(*map(disk, range(3)))
        plane.kubectl("create", "pdb", "disks", "-n", "shop", "--selector=role=disk", "--max-unavailable=1")
        assert found() == dict.fromkeys(DISKS, True)

        rules = [one for one in plane.get("clusterrole/galewatch")["rules"] if one["apiGroups"] != ["policy"]]
        plane.call("PATCH", "apis/rbac.authorization.k8s.io/v1/clusterroles/galewatch", {"rules": rules})
        eventually(
            lambda: plane.try_kubectl("auth", "can-i", "list", "pdb", "--as", AGENT).returncode, "no right"
        )
        assert found() == dict.fromkeys(DISKS, False)
