"""Two groups want opposite things for one host, on real processes."""

import time
from itertools import pairwise

from ruamel.yaml import YAML

from galewatch.policy.parse import default_policy_text
from tests.cluster import running_cluster, samples, small_inventory, webhook
from tests.programs import eventually

HOLD_DOWN_S = 3


def service(name, group, *hosts):
    return {"id": name, "group": group, "tenant": "t0", "hosts": list(hosts), "version": "v1"}


def start(tmp_path, target, *services, **premises):
    """Only these services run on the host `shared`. `premises` replace those of some kinds of action."""
    policy = YAML(typ="safe").load(
        default_policy_text().replace(b"seconds: 30", b"seconds: %d" % HOLD_DOWN_S)
    )
    for kind, premise in premises.items():
        policy["actions"][kind]["when"] = [premise]
    YAML().dump(policy, tmp_path / "policy.yaml")
    inventory = small_inventory()
    inventory["hosts"].append({"id": "shared", "rack": "r0"})
    inventory["services"] += services
    extra = ["--policy", tmp_path / "policy.yaml"]
    return running_cluster(tmp_path, inventory=inventory, actuator=target.url, extra=extra)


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


def test_a_drain_and_an_undrain_from_two_groups_take_turns(tmp_path):
    """The whole fleet passes to the other group after each action, within its hold-down."""
    with webhook() as target, start(tmp_path, target) as cluster:

        def flap_until_three_actions():
            for value in 50, 0:
                group = ["day", "night"][len(target.executed) % 2]
                services = [each | {"group": group} for each in small_inventory()["services"]]
                cluster.json("PATCH", "/v1/inventory", {"services": services})
                cluster.send(samples("hw_errors", value, host="shared"))
                time.sleep(0.3)
            return len(target.executed) >= 3

        eventually(flap_until_three_actions, "a drain, an undrain and a drain")
        for act, group in zip(taken_in_turn(cluster, target, 3), ["day", "night", "day"], strict=True):
            assert act["slot"].split("/")[0] == group
            assert {vote["replica"].split("/")[0] for vote in act["supporters"]} == {group}


def test_two_groups_that_never_stop_disagreeing_take_turns_until_a_person_is_paged(tmp_path):
    """One group's service is slow there, and wants a drain. The other's is fine, and wants the host back."""
    services = service("slow", "g0", "shared", "h0"), service("fine", "g1", "shared", "h1")
    premises = {
        "drain_host": {"condition": "service_slow", "is": "firing", "on_more_than": 0},
        "undrain_host": {"condition": "service_slow", "is": "clear", "on_more_than": 0},
    }
    with webhook() as target, start(tmp_path, target, *services, **premises) as cluster:

        def disagree_until_stopped():
            for name, value in {"slow": 900, "fine": 50}.items():
                cluster.send(samples("latency_ms", value, service=name, host="shared"))
            time.sleep(0.3)
            return b"attempts drain_host shared" in cluster.ask("GET", "/v1/pages")[1]

        eventually(disagree_until_stopped, "a page about the limit of three attempts")
        taken_in_turn(cluster, target, 6)
        assert len(target.executed) == 6
