"""Random stories of evidence and edits around one person's refusal, judged only by what was sent.

The action restarts a service whose instances fail. It has many series, and no deploy to end its veto.
"""

import random

import pytest
import yaml

from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.policy.parse import default_policy_text
from tests.cluster import small_inventory
from tests.gate.rig import Rig

HOSTS = [f"h{number}" for number in range(6)]
CHOICES = {"name": "ab", "above": [0.05, 0.1], "share": [0.1, 0.5, 0.9], "signal": ["error_rate", "errors"]}


class Story(Rig):
    def __init__(self):
        self.terms = {name: values[0] for name, values in CHOICES.items()}
        self.hosts, self.was_over = HOSTS[:3], False
        self.failing, self.has_lost_a_failing_instance = set(), False
        self.unproven = set()
        """Instances that have failed, or been through an edit, since their last healthy run."""
        super().__init__(self.policy(), self.inventory())

    def policy(self):
        policy, terms = yaml.safe_load(default_policy_text()), self.terms
        policy["signals"]["errors"] = {"of": "instance"}
        condition = {"signal": terms["signal"], "fires": {"above": terms["above"]}, "clears": {"below": 0.02}}
        policy["conditions"][terms["name"]] = condition
        premise = {"condition": terms["name"], "is": "firing", "on_more_than": terms["share"]}
        policy["actions"]["restart"] = {"target": "service", "when": [premise]}
        return yaml.safe_dump(policy).encode()

    def inventory(self):
        inventory = small_inventory(8)
        inventory["services"][0]["hosts"] = self.hosts
        return inventory

    def errors(self, value, hosts):
        for host in hosts:
            self.send(self.terms["signal"], value, value, value, service="s0", host=host)
            (self.unproven.add if value else self.unproven.discard)(host)
            (self.failing.add if value else self.failing.discard)(host)
            self.was_over |= not self.unproven

    def step(self, rng):
        chance, before = rng.random(), (dict(self.terms), self.hosts)
        if chance < 0.2:
            self.terms |= {name: rng.choice(CHOICES[name]) for name in rng.sample(list(CHOICES), 2)}
            self.configure(self.policy())
        elif chance < 0.4:
            self.hosts = sorted(rng.sample(HOSTS, rng.randint(1, 6)))
            self.has_lost_a_failing_instance |= bool(self.failing - set(self.hosts))
            self.failing &= set(self.hosts)
            self.configure(inventory=self.inventory())
        elif chance < 0.45:
            self.wait(130)
        else:
            self.errors(rng.choice([0, 0, 0.5]), rng.sample(self.hosts, rng.randint(1, len(self.hosts))))
        if (self.terms, self.hosts) != before:
            self.unproven = set(self.hosts)

    def is_restarted(self):
        self.errors(0.5, self.hosts)
        return self.vote("restart", "s0")[-1] == "act"


@pytest.mark.parametrize("seed", range(60))
def test_a_veto_ends_at_a_whole_recovery_and_no_sooner(seed):
    story, rng = Story(), random.Random(seed)
    story.errors(0.5, HOSTS[:2])
    assert story.vote("restart", "s0") == ["act"]
    for _ in range(rng.randrange(3)):
        story.step(rng)
    if story.record(records.Approve(story.last_act().id, False)).error:
        assert (
            story.last_act().state == "cancelled"
        )  # Its evidence had turned, so there was nothing to refuse.
        return
    for _ in range(rng.randrange(6)):
        story.step(rng)
        story.gate = Gate(story.gate.checkpoint())
    if story.is_restarted():
        assert story.was_over
    else:
        story.errors(0, story.hosts)
        assert story.is_restarted() == (vetoes(story) == [])
        assert not vetoes(story) or story.has_lost_a_failing_instance


def vetoes(rig):
    return [(hold.kind, hold.target, hold.author, hold.until) for hold in rig.gate.memory.controls.all_holds]


def test_a_veto_is_listed_and_released_as_a_hold(rig):
    rig.fail("h5")
    rig.vote("drain_host", "h5")
    rig.record(records.Approve(rig.last_act().id, False, author="ann"))
    assert vetoes(rig) == [("drain_host", "h5", "ann", "recovery")]
    assert rig.vote("drain_host", "h5")[-1] == "operator"
    assert "no other name" in rig.configure(default_policy_text().replace(b"drain_host", b"evacuate")).message
    rig.record(records.Hold("host", "h5", False, "drain_host"))
    assert rig.vote("drain_host", "h5")[-1] == "act"


def test_a_rollbacks_veto_outlasts_a_recovery_and_a_repeated_notice(rig):
    rig.bad_deploy("s4", "v2")
    rig.vote("rollback_deploy", "s4", params={"from": "v2", "to": "v1"})
    rig.record(records.Approve(rig.last_act().id, False, author="ann"))
    rig.errors("s4", 0, instances=3)
    rig.bad_deploy("s4", "v2")
    assert rig.vote("rollback_deploy", "s4", params={"from": "v2", "to": "v1"})[-1] == "operator"
    rig.bad_deploy("s4", "v3")
    assert rig.vote("rollback_deploy", "s4", params={"from": "v3", "to": "v1"})[-1] == "act"


def test_a_change_that_a_person_made_at_the_target_is_a_veto(rig):
    rig.fail("h5")
    rig.vote("drain_host", "h5")
    rig.claim(act := rig.last_act())
    rig.result(act, "overruled")
    rig.wait(31)
    rig.fail("h5")
    assert (act.state, rig.vote("drain_host", "h5")[-1]) == ("failed", "operator")
    assert "failed drain_host h5" in rig.pages
