"""Seeded logs in which many targets compete for small budgets within one round, under every sort of order."""

import random
from typing import get_args

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.log.entries import Kind
from tests.cluster import small_inventory
from tests.gate.layouts.walk import Recorder
from tests.gate.rig import ACTUATOR, WORKERS, policy_with

HOSTS, SERVICES = [f"h{number}" for number in range(20)], [f"s{number}" for number in range(20)]
_FAULTY = "target: host, when: [{condition: host_faulty, is: firing}]"
POLICY = policy_with(
    actions=[
        f"restart: {{{_FAULTY}, settles_s: 2}}",
        f"reboot: {{{_FAULTY}, settles_s: 2, after: restart}}",
        "replace: {target: instance, when: [{condition: service_slow, is: firing}]}",
    ],
    rules=["storm: {type: brake, actions: [reboot], condition: host_faulty, min_healthy: 0.5}"],
).replace(b"seconds: 30", b"seconds: 3")
EDITS = [
    (b"share: 0.15", b"share: 0.05"),
    (b"share: 0.15", b"share: 0.4"),
    (b"at_least: 4", b"at_least: 1"),
    (b"  replace:", b"  renew:"),
    (b"drain_host", b"cordon"),
    (b"hosts: 1}", b"hosts: 2}"),
]


class ContendedWalk:
    def __init__(self, seed):
        self.rng = random.Random(seed)
        self.rig = Recorder(self.rng, POLICY, small_inventory(len(HOSTS)))
        self.ailing = set()
        self.scrape()

    def step(self):
        weights = {
            **{self.fail: 4, self.heal: 2, self.scrape: 3, self.deploy: 2, self.wait: 4, self.move: 1},
            **{self.vote: 9, self.claim: 5, self.finish: 5, self.resume: 2},
            **{self.switch: 1.5, self.hold: 3, self.request: 2, self.rule_on_action: 2.5},
            **{self.edit: 1, self.retract: 0.5, self.mishap: 0.3},
        }
        self.rng.choices(list(weights), list(weights.values()))[0]()

    def some(self, names, most):
        return self.rng.sample(sorted(names), min(len(names), self.rng.randint(1, most)))

    # Evidence

    def fail(self):
        self.ailing.update(self.some(HOSTS, 6), self.some(SERVICES, 2))
        self.scrape()

    def heal(self):
        self.ailing.difference_update(self.some(self.ailing, 10))
        self.scrape()

    def deploy(self):
        for service in self.some(SERVICES, 5):
            self.rig.send("deploy", None, service=service, text=f"v{self.rig.head}")
            self.ailing.add(service)
        self.scrape()

    def scrape(self):
        rig, topology = self.rig, self.rig.gate.world.topology
        for _ in range(3):
            rig.time, rig.steady = rig.time + 0.05, rig.steady + 0.05
            events = [
                Event(rig.time, "hw_errors", host=host, value=50 * (host in self.ailing)) for host in HOSTS
            ]
            events += [
                Event(rig.time, signal, service=service, host=host, value=bad * (service in self.ailing))
                for service in SERVICES
                for host in topology[service].hosts
                for signal, bad in (("error_rate", 0.5), ("latency_ms", 900 * (service < "s13")))
            ]
            rig.append(Kind.EVENTS, pack_frame([rig.index().rows(events)]), len(events))
        rig.wait(0.01)

    def wait(self):
        self.rig.wait(self.rng.choice([0.3, 2, 5, 5, 14, 70]))

    def move(self):
        self.rig.move(self.rng.choice(SERVICES), *self.some(HOSTS, 3))

    # Votes and executors. Each step speaks of many targets at once.

    def vote(self):
        rig, decider = self.rig, self.rig.gate.decider
        plans = {
            need: plan for need, plan in decider.slots.open_rollbacks().items() if self.rng.random() < 0.8
        }
        is_for = {need: self.rng.random() < 0.9 for need in plans}
        for worker in WORKERS[: self.rng.choice([3, 5])]:
            proposals = [rig.proposal(need, is_for[need], params=plan.params) for need, plan in plans.items()]
            rig.report(worker, proposals)
        rig.wait(0.01)

    def claim(self):
        pending = [act for act in self.rig.live.values() if act.state == "pending"]
        claims = [
            records.Claim(act.id, act.attempt, executor, act.releases, actuator=ACTUATOR)
            for act in pending
            for executor in self.some("ef", 2)
        ]
        self.rig.record(records.Steps(claims))

    def finish(self):
        outcomes = ["done"] * 20 + list(get_args(records.Learnt))
        results = [
            records.Result(act.id, act.attempt, act.claimant or "e", self.rng.choice(outcomes))
            for act in self.rig.live.values()
        ]
        self.rig.record(records.Steps(results))

    # Orders and mishaps

    def need(self):
        kind, action = self.rng.choice(list(self.rig.gate.world.policy.actions.items()))
        return kind, action.target, self.rng.choice(sorted(self.rig.gate.world.targets[action.target]))

    def switch(self):
        pick, kind = self.rng.choice, self.need()[0]
        mode = records.SetMode(kind, pick(["shadow", "shadow", "approve"]), 8)
        rare = [
            records.Stop(True),
            records.Setting("actuator", None),
            records.NewGeneration(self.rig.head, "a test"),
        ]
        self.rig.record(pick([mode, mode, pick(rare)]))

    def resume(self):
        rig, controls = self.rig, self.rig.gate.memory.controls
        if controls.stop:
            rig.record(records.Stop(False))
        if not controls.setting("actuator"):
            rig.record(records.Setting("actuator", ACTUATOR))
        for kind in self.some([kind for kind in controls.modes if controls.mode(kind) != "live"], 2):
            rig.record(records.SetMode(kind, "live"))
        for worker in WORKERS:
            rig.record(records.Join(worker, "s"))

    def hold(self):
        rig, pick, (kind, of, target) = self.rig, self.rng.choice, self.need()
        if (standing := rig.gate.memory.controls.all_holds) and self.rng.random() < 0.5:
            hold = pick(standing)
            rig.record(records.Hold(hold.of, hold.target, False, hold.kind, select=hold.select))
            return
        named = records.Hold(of, target, True, pick([kind, None]), expires_s=pick([None, 6]))
        on_host = records.Hold("host", pick(HOSTS), True, expires_s=20)
        on_rack = records.Hold("host", "", True, select=(f"rack=r{pick('01')}",), expires_s=10)
        rig.record(pick([named, named, on_host, on_host, on_rack]))

    def request(self):
        rig, (kind, _, target) = self.rig, self.need()
        undos = rig.gate.world.undos
        if done := [act for act in rig.acts.values() if act.state == "done" and act.kind in undos]:
            kind, target = self.rng.choice([(kind, target), (undos[done[-1].kind], done[-1].target)])
        request = records.Request(kind, target, rig.head, {}, True, key=str(rig.head), author="ann")
        for _ in range(self.rng.choice([1, 2])):
            rig.record(request)

    def rule_on_action(self):
        pick, acts = self.rng.choice, self.rig.acts.values()
        doubtful = [act.id for act in acts if act.state in ("unknown", "failed")]
        approval = records.Approve(pick([*self.rig.live, "none"]), pick([True, False]), author="ann")
        resolution = records.Resolve(pick([*doubtful[-3:], "none"]), pick(["done", "failed"]))
        self.rig.record(pick([approval, resolution]))

    def edit(self):
        text = POLICY
        for old, new in self.rng.sample(EDITS, self.rng.randrange(3)):
            text = text.replace(old, new)
        self.rig.configure(text)

    def retract(self):
        rig, host = self.rig, self.rng.choice(HOSTS)
        vetoed = [ended[0].veto for ended in rig.gate.memory.controls.ended_vetoes.values()]
        host = next((veto.target for veto in vetoed if veto.of == "host"), host)
        rig.record(records.Retract("hw_errors", {"host": host}, Retraction([], 1, rig.head, rig.time)))

    def mishap(self):
        """Three failures halt the gate."""
        for _ in range(self.rng.choice([1, 3])):
            self.rig.skip(Kind.EVENTS, b"not a frame", 3)
