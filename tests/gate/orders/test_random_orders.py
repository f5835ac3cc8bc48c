"""Seeded walks through evidence, votes, orders, and policies and inventories that come and go.

The simulator makes faults likely. This makes odd orders of events likely, which is where a gate could raise,
and so stop every member at the same entry for good.
"""

import random
from typing import get_args

import pytest

from galewatch.evidence.premises import notices_for, plan
from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.policy.parse import default_policy_text
from galewatch.policy.world import Need
from tests.cluster import small_inventory
from tests.gate.rig import ACTUATOR, WORKERS, Rig, refolded

HOSTS, SERVICES, TENANTS = ["h1", "h2", "h3"], ["s0", "s1"], ["t0", "t1"]
TARGETS = {"host": HOSTS, "service": SERVICES, "tenant": TENANTS}
EDITS = [
    (b"above: 10}", b"above: 11}"),
    (b"seconds: 30", b"seconds: 0"),
    (b"unknown_after_s: 120", b"unknown_after_s: 20"),
    (b"    second_group: true\n", b""),
    (b"    undoes: throttle_tenant\n", b""),
    (b", reset_by_deploy: true", b""),
    (b"error_rate: {of: instance}", b"error_rate: {of: service}"),
    (b"hw_errors: {of: host}", b"hw_errors: {of: instance}"),
    (b"rollback_deploy", b"revert"),
    (b"throttle_tenant", b"limit_tenant"),
    (b"  deploy: {", b"  release: {"),
    (b"    reverts_deploy_within_s: 900\n", b""),
]


class Walk:
    def __init__(self, seed):
        self.rng, self.rig = random.Random(seed), Rig(inventory=small_inventory(10))

    def step(self):
        weights = {
            self.sample: 8,
            self.deploy: 2,
            self.vote: 8,
            self.execute: 5,
            self.wait: 3,
            self.order: 5,
            self.retract: 0.5,
            self.new_policy: 0.7,
            self.new_inventory: 1,
            self.change: 3,
        }
        self.rng.choices(list(weights), list(weights.values()))[0]()

    def need(self):
        kind, action = self.rng.choice(list(self.rig.gate.world.policy.actions.items()))
        return kind, action.target, self.rng.choice(TARGETS[action.target])

    def sample(self):
        pick = self.rng.choice
        values = [pick([0, 0, 50, 50, 50, 1.2])] * pick([1, 3, 3, 3])
        options = {"age_s": pick([0] * 9 + [130, 0.0015, -5, -1e6])}
        signal, service = pick(["hw_errors", "quota_used", "error_rate", "burn_in"]), pick(SERVICES)
        for host in HOSTS if signal == "error_rate" else [pick(HOSTS)]:
            self.rig.send(signal, *values, service=service, host=host, tenant=pick(TENANTS), **options)

    def deploy(self):
        signal = self.rig.gate.world.deploy_signal
        self.rig.send(signal, None, service=self.rng.choice(SERVICES), text=f"v{self.rng.randrange(5)}")

    def vote(self):
        gate, (kind, _, target) = self.rig.gate, self.need()
        if open_needs := sorted(gate.decider.cases.open):
            kind, target = self.rng.choice(open_needs)
        params = {}
        if gate.world.knows(need := Need(kind, target)):
            standing = gate.decider.targets.standing(gate.world.key_of(need))
            notices, action = notices_for(need, gate.observations), gate.world.policy.actions[kind]
            params = (
                planned.params if (planned := plan(kind, action, standing, notices, self.rig.time)) else {}
            )
        self.rig.vote(kind, target, self.rng.choice(["yy", "yy", "y", "nnnn", "ynyn"]), params=params)

    def execute(self):
        for act in list(self.rig.live.values())[:2]:
            self.rig.claim(act, to_settle=self.rng.random() < 0.1)
            self.rig.result(act, self.rng.choice(["done"] * 4 + list(get_args(records.Learnt))))

    def wait(self):
        self.rig.wait(self.rng.choice([0.3, 4, 14, 31, 61, 130, 4000]))

    def order(self):
        rig, pick, (kind, of, target) = self.rig, self.rng.choice, self.need()
        act = pick([*rig.live, "none"])
        params = pick([{}, {"to": "v0"}]) if of == "service" else {}
        request = records.Request(kind, target, rig.head, params, pick([False, True]), key=str(rig.head))
        mode = records.SetMode(kind, pick(["live", "live", "shadow", "approve"]), 8)
        seldom = pick([True, False, False, False])
        switch = pick([records.Stop(seldom), records.Hold(of, target, seldom)])
        answer = pick([records.Approve(act, not seldom), records.Resolve(act, pick(["done", "failed"]))])
        rare = [
            records.Hold(of, target, seldom, kind),
            records.Setting("actuator", pick([ACTUATOR] * 5 + [None])),
            records.NewGeneration(rig.head * seldom, "a test"),
            records.Resolve(pick([*rig.acts, "none"]), pick(["done", "failed"])),
        ]
        rig.record(pick([request, request, mode, mode, switch, switch, answer, pick(rare)]))

    def retract(self):
        rig = self.rig
        series = [int(one) for numbers in rig.gate.world.series.values() for one in numbers[:4]]
        rig.record(records.Retract("", {}, Retraction(series, max(1, rig.head - 40), rig.head, rig.time)))
        for worker in WORKERS:
            rig.record(records.Join(worker, "s"))

    def new_policy(self):
        text = default_policy_text()
        for old, new in self.rng.sample(EDITS, self.rng.randrange(3)):
            text = text.replace(old, new)
        if b"reverts_deploy_within_s" not in text:
            text = b"\n".join(line for line in text.split(b"\n") if b"failing_before_deploy" not in line)
        self.rig.configure(text)

    def change(self):
        rig, rng = self.rig, self.rng
        if (service := rng.choice(SERVICES)) in rig.gate.world.topology:
            rig.move(service, *rng.sample(HOSTS, rng.randrange(4)))
        rig.patch(hosts=[{"id": rng.choice([*HOSTS, f"new{rig.head}"]), "rack": f"r{rng.randrange(2)}"}])

    def new_inventory(self):
        inventory = small_inventory(self.rng.choice([10, 11]))
        gone = self.rng.sample([*HOSTS, *SERVICES, *TENANTS], self.rng.randrange(3))
        for section, items in inventory.items():
            inventory[section] = [i for i in items if i["id"] not in gone and i.get("tenant") not in gone]
        for service in inventory["services"]:
            service["hosts"] = [host for host in service["hosts"] if host not in gone]
        self.rig.configure(inventory=inventory)


@pytest.mark.parametrize("seed", range(12))
def test_no_walk_stops_the_gate_or_depends_on_batches_and_checkpoints(seed):
    walk = Walk(seed)
    for _ in range(300):
        walk.step()
    assert any(decision.action for decision in walk.rig.decisions)
    assert refolded(walk.rig.entries, lambda: walk.rng.randrange(1, 40)) == walk.rig.gate.checkpoint()
