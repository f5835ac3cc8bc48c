"""An undo that a real 0.8.0 decided, and this release sends, takes back only what its scale added."""

import asyncio
from contextlib import ExitStack

from tests.actuators.kubernetes.scene import deploy
from tests.cluster import running_cluster, samples
from tests.formats.test_beside_a_release import COMMITS
from tests.programs import released
from tests.system.repairs import kill_all

POLICY = """
format: 1
signals: {queue: {of: service}}
conditions: {long: {signal: queue, fires: {above: 1}, clears: {below: 1}}}
actions:
  add_room:
    target: service
    when: [{condition: long, is: firing}]
    verb: scale
    params: {by: {value: 3}, max: {value: 5}}
  give_back:
    target: service
    undoes: add_room
    when: [{condition: long, is: clear}]
    verb: scale
    params: {by: {value: -3}, max: {value: 5}}
rules: {}
"""


def test_a_scale_that_its_bound_cut_short_is_undone_by_no_more(plane, name, tmp_path):
    def replicas():
        return plane.get("deployment/web", "-n", name)["spec"]["replicas"]

    deploy(plane, name, "v1", replicas=4)
    service = {"id": (web := f"{name}/web"), "group": "g", "tenant": name, "version": "v1", "hosts": [name]}
    inventory = {"hosts": [{"id": name, "rack": "r"}], "tenants": [{"id": name}], "services": [service]}
    (policy := tmp_path / "policy.yaml").write_text(POLICY)
    with ExitStack() as stack:
        with released(COMMITS["0.8.0"]):
            options = {"inventory": inventory, "actuator": plane.actuator_url, "extra": ["--policy", policy]}
            cluster = stack.enter_context(running_cluster(tmp_path, **options))
        cluster.json("POST", "/v1/mode", {"kind": "give_back", "mode": "approve"})
        cluster.send(samples("queue", 5, service=web))
        assert (cluster.ended(cluster.decided("add_room", web)), replicas()) == ("done", 5)
        cluster.send(samples("queue", 0, service=web))
        undo = cluster.decided("give_back", web)

        kill_all(cluster)
        asyncio.run(cluster.start_all())
        cluster.json("POST", f"/v1/actions/{undo['action']['id']}/approve", {})
        assert (cluster.ended(undo), replicas()) == ("done", 4)
