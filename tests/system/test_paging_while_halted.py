"""A local stop halts a machine's actions, and not its pages."""

import json

import pytest

from tests.cluster import running_cluster, webhook
from tests.executor.receiver import page_key, running_receiver
from tests.programs import eventually
from tests.system.repairs import galewatch, is_stopped


def test_a_halted_machine_pages_for_its_troubles_and_its_executor_resolves_them(tmp_path):
    def was_sent(action):
        return (action, "trouble halted n1") in [
            (one["event_action"], page_key(one["dedup_key"])) for one in duty.taken
        ]

    with (
        running_receiver() as duty,
        webhook() as target,
        running_cluster(tmp_path, actuator=target.url) as cluster,
    ):
        receiver = {"type": "pagerduty", "url": duty.url, "routing_key": "made-up"}
        cluster.json("POST", "/v1/settings", {"name": "receiver.duty", "value": json.dumps(receiver)})
        eventually((cluster.folder / "data" / "n1" / "receivers").exists, "n1 to hear of the receiver")
        for name in cluster.names[1:]:
            cluster.kill(name)
        assert "Halted n1" in galewatch("stop", "--local", "-c", cluster.folder).stderr
        eventually(lambda: was_sent("trigger"), "a page from the halted machine")
        with pytest.raises(LookupError):
            cluster.process("n1", "executor")
        for name in cluster.names[1:]:
            cluster.start(name)
        eventually(lambda: is_stopped(cluster), "the stop to be logged")
        eventually(lambda: was_sent("resolve"), "its resolve", 180)
