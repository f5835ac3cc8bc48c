"""Two groups want opposite things for one host at the same time, on real processes.

One group's service is slow there, which calls for a drain. The other's is fine, which calls for an undrain.
"""

import asyncio
import time
from itertools import pairwise

from ruamel.yaml import YAML

from galewatch.cluster.config import LocalMachine
from galewatch.gate.client import GateClient
from galewatch.gate.records import Join, Proposal, Report
from galewatch.log.client import LogClient
from galewatch.policy.parse import default_policy_text
from galewatch.policy.world import Need
from tests.cluster import running_cluster, samples, small_inventory, webhook
from tests.programs import eventually

HOLD_DOWN_S = 3
WANTS = {"drain_host": "g0", "undrain_host": "g1"}
OWNER = "g0"
"""Of the host, by a hash of its name. The other group seconds it."""


def start(tmp_path, target):
    policy = YAML(typ="safe").load(default_policy_text())
    policy["rules"]["hold_down"]["seconds"] = HOLD_DOWN_S
    for kind, state in {"drain_host": "firing", "undrain_host": "clear"}.items():
        policy["actions"][kind]["when"] = [{"condition": "service_slow", "is": state, "on_more_than": 0}]
    YAML().dump(policy, tmp_path / "policy.yaml")
    inventory = small_inventory()
    inventory["hosts"].append({"id": "shared", "rack": "r0"})
    inventory["services"] = [
        {"id": name, "group": group, "tenant": "t0", "hosts": ["shared", "h0"], "version": "v1"}
        for name, group in {"slow": "g0", "fine": "g1"}.items()
    ]
    extra = ["--policy", tmp_path / "policy.yaml"]
    return running_cluster(tmp_path, inventory=inventory, actuator=target.url, extra=extra)


def disagree(cluster):
    for name, value in {"slow": 900, "fine": 50}.items():
        cluster.send(samples("latency_ms", value, service=name, host="shared"))


def taken_in_turn(cluster, target, count):
    """The first actions. They alternate, run once, and are each reasoned about after the last one ended."""
    acts = [d for d in cluster.decisions() if d["outcome"] == "act"][:count]
    assert [(d["kind"], d["subject"]) for d in acts] == [
        (["drain_host", "undrain_host"][turn % 2], "shared") for turn in range(count)
    ]
    assert [call["id"] for call in target.executed[:count]] == [d["action"]["id"] for d in acts]
    for earlier, later in pairwise(acts):
        ended = cluster.json("GET", f"/v1/actions/{earlier['action']['id']}")
        assert later["time"] >= ended["finished"] + HOLD_DOWN_S
        assert later["reasoned_at"] >= ended["finished_position"]
    return acts


async def lobby(cluster, target):
    """In the place of two workers: each group's replicas vote for its own action alone, again and again."""
    local_machine, seq = LocalMachine.load(cluster.folder, "n1"), 0
    gates = GateClient(local_machine, LogClient(local_machine))
    for worker in "n1", "n2":
        await gates.append(Join(worker, "held"))
    while len(target.executed) < 3:
        await asyncio.to_thread(disagree, cluster)
        actions = [cluster.json("GET", f"/v1/actions/{call['id']}") for call in target.executed]
        after = max((action.get("finished_position") or 0 for action in actions), default=0)
        head, seq = cluster.status()["head"], seq + 1
        votes = [
            Proposal(
                Need(kind, "shared"),
                f"{seq} {kind}",
                act=True,
                params={},
                reasoned_at=head,
                round=0,
                summary="",
                trace=[],
                began=time.time(),
                after=after,
                second="" if group == OWNER else group,
            )
            for kind, group in WANTS.items()
        ]
        for worker in "n1", "n2":
            await gates.append(Report(worker, "held", seq, head, proposals=votes))
        await asyncio.sleep(0.3)


def test_a_drain_and_an_undrain_from_two_groups_take_turns(tmp_path):
    with webhook() as target, start(tmp_path, target) as cluster:
        with cluster.paused("replicas", *cluster.names):
            asyncio.run(asyncio.wait_for(lobby(cluster, target), 120))
        for act in taken_in_turn(cluster, target, 3):
            assert {vote["replica"].split("/")[0] for vote in act["supporters"]} == {WANTS[act["kind"]]}


def test_a_disagreement_that_never_ends_is_cut_short_and_a_person_is_paged(tmp_path):
    with webhook() as target, start(tmp_path, target) as cluster:

        def disagree_until_paged():
            disagree(cluster)
            time.sleep(0.3)
            return b"attempts drain_host shared" in cluster.ask("GET", "/v1/overview")[1]

        eventually(disagree_until_paged, "a page about the limit of three attempts")
        taken_in_turn(cluster, target, 6)
        assert len(target.executed) == 6
