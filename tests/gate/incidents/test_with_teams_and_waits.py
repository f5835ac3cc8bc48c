"""The walks of `test_invariant.py`, with `wait_for`, teams' orders, stops and hosts that leave."""

import random

import pytest

from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.policy.sites.stand_ins import STAND_IN, adding_stand_ins
from tests.gate.incidents.racks import HOSTS, POLICY, host_entry
from tests.gate.incidents.test_invariant import EDITS, SEEDS, Walk
from tests.gate.layouts.test_layouts import Stop, check_layouts, sections_of

WITH_CEPH = POLICY.replace(b"signals: {", b"signals: {ceph: {of: site}, ").replace(
    b"conditions:\n", b"conditions:\n  unwell: {signal: ceph, fires: {above: 1}, clears: {below: 1}}\n"
)
WAIT = b"  ceph_ok: {type: wait_for, actions: [drain, reboot], condition: unwell, pages_after_s: 8}\n"
PEOPLE = {"author": "dee", "scope": (("team=db",),)}, {"author": "bob"}


class MixedWalk(Walk):
    def __init__(self, seed):
        super().__init__(seed)
        self.record(records.Change(records.pack_patch(adding_stand_ins([""]))))
        self.configure(WITH_CEPH + WAIT)

    def fold(self, entry):
        decided = len(self.decisions)
        super().fold(entry)
        for decision in self.decisions[decided:]:
            if decision.by == "agent" and decision.action and decision.action.id in self.gate.view.live:
                self.check_it_goes_alone(decision)

    def check_it_goes_alone(self, decision):
        rule = self.gate.world.policy.rules.get("ceph_ok")
        if rule and decision.kind in rule.actions:
            earlier = {act.kind for act in self.gate.view.live.values() if act.number < decision.number}
            assert earlier.isdisjoint([*rule.actions, "undrain"]), "two of a rule's actions went at once"
            self.seen["waited"] += 1

    def step(self):
        weights = {super().step: 22, self.report_ceph: 6, self.leave_and_return: 1, self.stop_briefly: 1}
        weights[self.give_a_teams_order] = 4
        self.rng.choices(list(weights), list(weights.values()))[0]()

    def report_ceph(self):
        self.send("ceph", *[2 * (self.rng.random() < 0.1)] * 3, tenant=STAND_IN)
        self.wait(0.01)

    def leave_and_return(self):
        host = self.rng.choice([host for host in HOSTS if host[1] > "3"])  # These run no instance.
        self.relabelled_at = self.steady
        self.patch(remove={"hosts": [host]})
        self.wait(self.rng.choice([0.01, 2]))
        self.give_order()
        self.relabelled_at = self.steady
        self.patch(hosts=[host_entry(host)])

    def stop_briefly(self):
        self.record(records.Stop(True, **self.rng.choice(PEOPLE)))
        self.give_order()
        self.wait(self.rng.choice([0.1, 3]))
        self.record(records.Stop(False, author="root"))

    def give_a_teams_order(self):
        pick, head, holds = self.rng.choice, self.head, self.gate.memory.controls.all_holds
        signed, host, span = pick(PEOPLE), pick(HOSTS), Retraction([], max(1, head - 30), head, self.time)
        orders = [
            records.Request(pick(["drain", "undrain", "restart", "reboot"]), host, head, **signed),
            records.Hold("host", host, True, expires_s=20, **signed),
            records.Retract(pick(["hw_errors", "unit_failed"]), {"host": host}, span, **signed),
            *(
                records.Hold(hold.of, hold.target, False, hold.kind, incident=hold.incident, **signed)
                for hold in holds[:2]
            ),
        ]
        self.record(pick(orders))

    def edit_policy(self):
        text = WITH_CEPH
        for old, new in self.rng.sample(EDITS, self.rng.randrange(3)):
            text = text.replace(old, new)
        self.configure(text + WAIT * (self.rng.random() < 0.8))


@pytest.mark.parametrize("seed", SEEDS[: len(SEEDS) // 2])
def test_a_waits_actions_go_alone_and_nobody_is_unpaged_in_any_layout(seed):
    walk, stops = MixedWalk(seed), []
    for number in range(250):
        walk.step()
        if number % 15 == 14:
            stops.append(Stop(len(walk.entries), walk.gate.digest, sections_of(walk.gate)))
    assert walk.seen["replaced"] and walk.seen["waited"]
    check_layouts(walk, stops, random.Random(seed), 0.4)
