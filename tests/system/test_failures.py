"""The failures that the design exists for, on real processes."""

import asyncio
import json
import time

import pytest

from galewatch.cluster.config import LocalMachine, ReasonerSettings
from galewatch.gate import api
from galewatch.gate.client import GateClient
from galewatch.gate.records import Join
from galewatch.log.client import LogClient
from galewatch.policy.parse import default_policy_text
from galewatch.replica.reasoner import SeededReasoner
from galewatch.replica.server.loading import load
from galewatch.replica.server.source import LogSource
from galewatch.replica.server.streams import WholeStream
from galewatch.replica.voting.stances import Stances
from tests.cluster import QUICK, running_cluster, samples, webhook
from tests.programs import eventually


@pytest.fixture
def target():
    with webhook() as server:
        yield server


def test_a_drain_and_an_undrain_take_turns(tmp_path, target):
    policy = tmp_path / "policy.yaml"
    policy.write_bytes(default_policy_text().replace(b"seconds: 30", b"seconds: 3"))
    with running_cluster(tmp_path, actuator=target.url, extra=["--policy", policy]) as cluster:

        def flap_until_three_actions():
            for value in 50, 0:
                cluster.send(samples("hw_errors", value, host="h5"))
                time.sleep(0.3)
            return len(target.executed) >= 3

        def action_of(decision):
            return cluster.json("GET", f"/v1/actions/{decision['action']['id']}")

        eventually(flap_until_three_actions, "a drain, an undrain and a drain")
        # An action is rightly cancelled if the symptom flaps before it is sent.
        # It must have been decided in turn like any other, but takes no turn and starts no cooldown.
        turns, decided, acts = ["drain_host", "undrain_host", "drain_host"], [], []
        for decision in cluster.decisions():
            if decision["outcome"] == "act" and len(acts) < len(turns):
                assert decision["kind"] == turns[len(acts)]
                if decided:
                    assert decision["reasoned_at"] >= action_of(decided[-1])["finished_position"]
                if acts:
                    assert decision["time"] >= action_of(acts[-1])["finished"] + 3
                decided.append(decision)
                if cluster.ended(decision) != "cancelled":
                    acts.append(decision)
        assert len({d["slot"].split("/")[0] for d in decided}) == 1  # A host has one owner.
        assert [call["id"] for call in target.executed[:3]] == [d["action"]["id"] for d in acts]


class HeldReplica:
    """A real worker's core, which this test feeds by hand in the place of a paused worker."""

    def __init__(self, cluster, name):
        self.name, self.local_machine, self.seq = name, LocalMachine.load(cluster.folder, name), 0
        self.log = LogClient(self.local_machine)
        self.gates = GateClient(self.local_machine, self.log)

    async def catch_up_and_reason(self):
        session = api.Session(self.name, "held", (await self.gates.append(Join(self.name, "held"))).index)
        self.stances = Stances(self.local_machine.machine.zone)
        await load(self.stances, WholeStream(LogSource(self.gates, self.log, session), "held"), self.gates)
        for question in filter(None, self.stances.calls.values()):
            self.stances.conclude(question, SeededReasoner(QUICK).think(question)[1])

    async def report(self):
        self.seq += 1
        report = self.stances.report(self.name, "held", self.seq)
        await self.gates.append(report)
        return report


def test_a_replica_20000_entries_behind_is_refused_when_what_it_missed_matters(tmp_path):
    async def propose_late(cluster):
        replicas = [HeldReplica(cluster, name) for name in ("n1", "n2")]
        missed = samples("hw_errors", 0, host="h1") + samples("burn_in", 1, 1, host="h11")
        noise = samples("latency_ms", 80, 20_000, service="s0", host="h0")
        body = "".join(json.dumps(event) + "\n" for event in missed + noise).encode()
        await asyncio.gather(*(replica.catch_up_and_reason() for replica in replicas))
        await asyncio.to_thread(cluster.send, body)
        return [await replica.report() for replica in replicas]

    with running_cluster(tmp_path) as cluster:
        with cluster.paused("replicas", *cluster.names):
            cluster.send(
                [event for host in ("h1", "h11", "h21") for event in samples("hw_errors", 50, host=host)]
            )
            reports = asyncio.run(propose_late(cluster))
            # On each of the three hosts, a worker has the owner's replica and the second group's.
            assert all(sum(proposal.act for proposal in report.proposals) == 6 for report in reports)
            assert all(cluster.status()["head"] - report.prefix > 20_000 for report in reports)
            acts = [d for d in cluster.decisions() if d["outcome"] == "act"]
            # h1 recovered, and h11 went under test. Nothing that the replicas missed concerns h21.
            first_missed = cluster.lines(f"/v1/log?from={min(r.prefix for r in reports) + 1}&limit=1")[0]
            tail = cluster.lines(f"/v1/log?from={cluster.status()['head'] - 500}")
            reported = max(entry["time"] for entry in tail if entry.get("session") == "held")
            within_2_s = reported - first_missed["time"] <= 2
            assert [d["subject"] for d in acts] == ["h21"] * within_2_s
        cluster.decided("drain_host", "h11", "no_action")
        cluster.decided("drain_host", "h21")
        assert [d["subject"] for d in cluster.decisions() if d["outcome"] == "act"] == ["h21"]


def test_the_leader_dies_during_an_eight_second_decision(tmp_path, target):
    with running_cluster(tmp_path, actuator=target.url, reasoner=ReasonerSettings(8, 8, 0)) as cluster:
        leader = cluster.find_leader()
        stored = cluster.send(samples("hw_errors", 50, host="h5"))
        eventually(lambda: cluster.status(leader)["reasoner_calls"], "reasoning to start")
        assert cluster.decisions() == []
        cluster.kill(leader)
        calls_before_decision = []

        def is_decided():
            calls = [cluster.status(name)["reasoner_calls"] for name in cluster.running]
            decided = cluster.decisions()
            calls_before_decision.extend([] if decided else [calls])
            return decided

        (decision,) = eventually(is_decided, "the decision")
        assert cluster.ended(decision) == "done"
        assert decision["prefix"] >= stored["first"] + 2
        assert [call["id"] for call in target.executed] == [decision["action"]["id"]]
        # The failover cost no reasoning: a machine made one call for the owner, and one for the second group.
        assert calls_before_decision[-1] == [2] * 4
        assert (decision["kind"], decision["subject"]) == ("drain_host", "h5")
        assert all(voter["call"].endswith((".1", ".2")) for voter in decision["supporters"])


def test_a_minority_refuses_and_a_majority_resumes(tmp_path):
    with running_cluster(tmp_path) as cluster:
        leader = cluster.find_leader()
        down = [name for name in cluster.names if name != leader][:3]
        for name in down:
            cluster.kill(name)
        events, path = samples("hw_errors", 50, host="h5"), "/v1/events?producer=p&seq=1"
        for name in cluster.running:
            assert cluster.http("POST", path, events, on=name)[0] == 503
            assert cluster.http("GET", "/v1/decisions?wait=20", on=name)[0] == 503
            assert cluster.http("GET", "/v1/log", on=name)[0] == 503
            assert cluster.status(name)["ready"] is False
        cluster.start(down[0])
        assert cluster.json("POST", path, events)["count"] == 3
        cluster.decided("drain_host", "h5")
        assert sum(entry["type"] == "event" for entry in cluster.lines("/v1/log?limit=100000")) == 3


def test_all_five_restart_and_nothing_is_lost_or_repeated(tmp_path, target):
    with running_cluster(tmp_path, actuator=target.url) as cluster:
        events, path = samples("hw_errors", 50, host="h5"), "/v1/events?producer=p&seq=1"
        cluster.send(samples("burn_in", 1, 1, host="h15"))
        stored = cluster.json("POST", path, events)
        assert cluster.ended(cluster.decided("drain_host", "h5")) == "done"
        log, decisions = cluster.lines("/v1/log?limit=100000"), cluster.decisions()
        for name in cluster.names:
            cluster.kill(name)
        asyncio.run(cluster.start_all())

        assert cluster.json("POST", path, events) == stored
        for name in cluster.names:
            assert cluster.lines(f"/v1/log?limit={len(log)}", on=name) == log
            assert cluster.decisions(on=name) == decisions
        cluster.send(samples("hw_errors", 50, host="h15") + samples("hw_errors", 50, host="h25"))
        cluster.decided("drain_host", "h15", "no_action")
        assert cluster.ended(cluster.decided("drain_host", "h25")) == "done"
        assert [call["target"] for call in target.executed] == ["h5", "h25"]
