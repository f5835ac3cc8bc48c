"""Data that a release wrote opens whole in every later one."""

import asyncio
import json
import shutil
import tarfile
from pathlib import Path

import msgspec
import pytest

from galewatch import checkpoints
from galewatch.cluster.config import PORTS_PER_MACHINE, load_cluster
from galewatch.cluster.folder import write_cluster
from galewatch.gate.gate import Gate
from galewatch.gate.records import RULES
from galewatch.lab.bench.ports import free_ports
from galewatch.policy.parse import default_policy_text
from galewatch.replica.memory import Checkpoint
from tests.cluster import Cluster, samples, webhook
from tests.formats.freeze import BATCH, digest


@pytest.fixture(params=sorted(Path(__file__).parent.glob("*.tar.xz")), ids=lambda path: path.name)
def folder(request, tmp_path):
    with tarfile.open(request.param) as archive:
        archive.extractall(tmp_path / "cluster", filter="data")
    return tmp_path / "cluster"


def test_checkpoints_decode(folder):
    """A running machine would hide a failure here, by rebuilding from the log."""
    gate = Gate(checkpoints.unseal((folder / "data/n1/gate/checkpoint").read_bytes()))
    assert gate.actions.holdings.targets["drain_host"] == {"h5"}
    assert gate.world.policy.conditions["service_slow"].fires.above == (600 if gate.memory.rules > 1 else 500)
    beliefs = checkpoints.unseal((folder / "data/n1/replicas/checkpoint").read_bytes())
    assert list(msgspec.msgpack.decode(beliefs, type=Checkpoint).remembered.observed.facts.values()) == [1]


def check_that_the_rules_switch_only_when_every_gate_can_follow(cluster, rules):
    policy = cluster.json("GET", "/v1/policy")
    path, same = f"/v1/policy?replaces={policy['version']}", policy["text"].encode()
    with cluster.paused("gate", "n5"):
        assert not cluster.json("PUT", path, same)["changed"]
        if rules == 1:  # Which knows no second_group.
            assert cluster.http("PUT", path, default_policy_text())[0] == 409
    assert cluster.json("PUT", path, same)["changed"]
    assert not cluster.json("PUT", path, same)["changed"]
    assert (policy["rules"], cluster.json("GET", "/v1/policy")["rules"]) == (rules, RULES)


def test_the_machines_start_and_remember_everything(folder):
    expected, cluster = json.loads((folder / "expected.json").read_text()), Cluster(folder)
    old, port = load_cluster(folder), free_ports(5 * PORTS_PER_MACHINE)
    moved = [msgspec.structs.replace(m, port=port + m.zone * PORTS_PER_MACHINE) for m in old.machines]
    shutil.rmtree(folder / "data/n2/gate")  # This one must reach the same decisions from the log alone.
    with webhook() as target:
        write_cluster(folder, msgspec.structs.replace(old, machines=moved, actuator=target.url))
        try:
            asyncio.run(cluster.start_all())
            assert digest(cluster.lines(f"/v1/log?limit={expected['entries']}")) == expected["log"]
            for name in "n1", "n2":
                assert cluster.decisions(on=name)[: len(expected["decisions"])] == expected["decisions"]
            assert cluster.json("POST", "/v1/events?producer=frozen&seq=1", BATCH) == expected["stored"]
            assert cluster.json("POST", "/v1/actions", expected["request"]) in expected["decisions"]

            cluster.send(samples("hw_errors", 0, host="h15") + samples("hw_errors", 50, host="h15"))
            cluster.send(samples("hw_errors", 50, host="h35"))
            assert cluster.ended(cluster.decided("drain_host", "h35")) == "done"
            assert [call["target"] for call in target.executed] == ["h35"]
            if (rules := expected.get("rules", 1)) < RULES:
                check_that_the_rules_switch_only_when_every_gate_can_follow(cluster, rules)
        finally:
            for name in cluster.running:
                cluster.kill(name)
