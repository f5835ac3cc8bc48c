"""Workloads that run one program may hold different data, and then none stands in for another."""

import msgspec

from galewatch.discovery.kubernetes.fleet import BUDGET
from galewatch.discovery.kubernetes.objects import Budget
from tests.discovery.test_fleet import Scene
from tests.discovery.test_pools import pooled, term
from tests.known_bugs.staging import given, with_control
from tests.kubelet import workload

NAMES = ["orders", "users", "billing"]


@with_control("budgets", [[name] for name in NAMES], [NAMES], "2256: one image and one budget make a pool")
def test_2256_three_databases_of_one_image_are_no_pool(budgets):
    scene = Scene()
    for name in NAMES:
        database = workload("shop", name, "postgres:16", 1)
        container = database["spec"]["template"]["spec"]["containers"][0]
        container["env"] = [{"name": "POSTGRES_DB", "value": name}]
        scene.put("Deployment", database)
    for names in budgets:
        metadata, spec = {"name": names[0], "namespace": "shop"}, {"selector": term("app", "In", *names)}
        scene.fleet.put(BUDGET, msgspec.convert({"metadata": metadata, "spec": spec}, Budget), scene.now)
    members = pooled(scene)
    given(all(f"shop/{name}" in scene.logged.services for name in NAMES))
    assert not members
