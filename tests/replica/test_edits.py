"""Whenever a replica reads the log, and from whichever checkpoints, edits leave it believing the same.

The reference is one fold that takes each entry as it is written, as a gate's does.
"""

import random

import msgspec
import pytest
import yaml

from galewatch.evidence.samples import Samples
from galewatch.policy.inventory import parse_inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World
from galewatch.replica.deltas import is_borne_out
from galewatch.replica.memory import Checkpoint, Memory
from galewatch.replica.peers import spot_checks
from galewatch.replica.shares import Dealer, Share
from tests.cluster import small_inventory
from tests.replica.scribe import Scribe, distance, held

HOSTS, GROUPS = ["h0", "h1", "h2", "h3"], ["g0", "g1", "g2", "g3"]
CHOICES = {
    "name": "abc",
    "signal": ["error_rate", "error_rate", "errors"],
    "above": [0.05, 0.1, 0.6],
    "share": [0.1, 0.5, 0.9],
    "fact": ["burn_in", "burn_in", "under_test"],
    "deploy": ["deploy", "deploy", "release"],
}


def policy_text(name="a", signal="error_rate", above=0.05, share=0.5, fact="burn_in", deploy="deploy"):
    policy = yaml.safe_load(default_policy_text())
    signals, conditions, actions = policy["signals"], policy["conditions"], policy["actions"]
    for old, new in ("error_rate", signal), ("burn_in", fact), ("deploy", deploy):
        signals[new] = signals.pop(old)
    conditions[name] = conditions.pop("service_errors") | {"signal": signal, "fires": {"above": above}}
    actions["drain_host"]["unless"][0]["fact"] = fact
    actions["rollback_deploy"]["when"][0] |= {"condition": name, "on_more_than": share}
    actions["rollback_deploy"]["unless"][0]["failing_before_deploy"] = name
    return yaml.safe_dump(policy).encode()


class Story(Scribe):
    def __init__(self):
        super().__init__(hosts=8)
        self.terms, self.refused_edits = {}, {}
        # The log's first entry is the edit that made its first world.
        self.configure(self.world.policy, self.world.inventory, 0)

    def retune(self, **terms):
        self.terms |= terms
        self.edit(policy_text(**self.terms))

    def place(self, hosts, group="g0", removed=False, fleet=8):
        inventory = small_inventory(fleet)
        inventory["services"][0] |= {"hosts": hosts, "group": group, "version": f"v{self.head}"}
        inventory["services"] = inventory["services"][removed:]
        self.edit(inventory=parse_inventory(msgspec.json.encode(inventory)))

    def errors(self, value, hosts=HOSTS):
        for host in hosts:
            self.say(self.terms.get("signal", "error_rate"), value, value, value, service="s0", host=host)

    def deploy(self):
        self.say(self.terms.get("deploy", "deploy"), service="s0", text=f"d{self.head}")

    def memory(self, *checkpoints, groups=GROUPS, zone=0):
        memory = Memory(self.world, zone, groups, self.refused_edits)
        for checkpoint in checkpoints:
            memory.adopt(msgspec.msgpack.decode(checkpoint, type=Checkpoint))
        return self.catch_up(memory)

    def amnesiac(self):
        checkpoint = msgspec.msgpack.decode(self.memory().checkpoint(), type=Checkpoint)
        checkpoint.observed.facts.clear()
        checkpoint.observed.notices.clear()
        return self.memory(msgspec.msgpack.encode(checkpoint), zone=1)

    def tell(self, rng):
        chance = rng.random()
        if chance < 0.2:
            self.retune(**{name: rng.choice(CHOICES[name]) for name in rng.sample(list(CHOICES), 2)})
        elif chance < 0.35:
            self.place(rng.sample(HOSTS, rng.randint(1, 4)), rng.choice(GROUPS), rng.random() < 0.25)
        elif chance < 0.45:
            self.say(rng.choice(CHOICES["fact"]), rng.randint(0, 1), host="h0")
        elif chance < 0.6:
            self.deploy()
        elif chance < 0.63:  # Made against an earlier version, and so refused.
            self.configure(
                parse_policy(policy_text("z")), self.world.inventory, self.world.catalog.version - 1
            )
        else:
            self.errors(rng.choice([0, 0.07, 0.5, 0.9, 0.9]), rng.sample(HOSTS, rng.randint(2, 4)))


def gist(seen):
    return seen.tracks.by_series, seen.facts, seen.histories.by_series


@pytest.mark.parametrize("seed", range(20))
def test_every_way_of_reading_the_log_ends_in_the_same_beliefs(seed):
    story, rng = Story(), random.Random(seed)
    live, saved = story.memory(), []
    for _ in range(16):
        saved.append([story.memory(groups=groups).checkpoint() for groups in (GROUPS[:1], GROUPS[1:])])
        story.tell(rng)
        live = story.memory(live.checkpoint())
    pieced = [
        story.memory(*(rng.choice(saved)[half] for half in rng.sample([0, 1], n))) for n in (1, 2, 2, 2)
    ]
    for memory in live, story.memory(), *pieced, *(story.memory(*halves) for halves in saved):
        assert gist(memory.beliefs.seen) == gist(story.seen)
        assert distance(memory, live) == 0
    for checkpoint in live.checkpoint(), *rng.choice(saved):
        deltas = spot_checks(msgspec.msgpack.decode(checkpoint, type=Checkpoint), story.world)
        assert all(is_borne_out(delta, story.excerpt(*deltas)) for delta in deltas)
    amnesiac = story.amnesiac()
    assert story.round(live, amnesiac).repaired == 0
    story.round(amnesiac, live)
    assert gist(amnesiac.beliefs.seen) == gist(story.seen)


def test_an_edit_that_the_gate_refused_changes_no_belief():
    story = Story()
    story.errors(0.5)
    before, raised = story.memory().checkpoint(), parse_policy(policy_text("service_errors", above=0.6))
    story.refused_edits[1] = story.configure(raised, story.world.inventory, 1)
    story.retune(name="service_errors", share=0.1)
    assert story.memory(before).beliefs.seen.tracks.firing == story.seen.tracks.firing != set()


def test_an_entry_that_was_set_aside_is_passed_over():
    story = Story()
    memory = story.memory()
    memory.set_aside = story.say("burn_in", 1, host="h0")
    assert held(story.catch_up(memory), "fact") == []
    assert held(story.memory(), "fact") == [1]


def test_a_checkpoint_from_a_later_world_is_not_taken():
    story = Story()
    memory = Memory(story.world, 0, GROUPS)
    story.retune(above=0.6)
    memory.adopt(msgspec.msgpack.decode(story.memory().checkpoint(), type=Checkpoint))
    assert (memory.index, memory.missing.any()) == (0, True)


def test_a_fact_from_before_its_host_joined_is_believed_and_can_be_grafted():
    story = Story()
    story.say("burn_in", 1, host="h9")
    before = story.memory().checkpoint()
    story.place(["h0"], fleet=12)
    live, amnesiac = story.memory(before), story.amnesiac()
    story.round(amnesiac, live)
    assert held(live, "fact", target="h9") == held(amnesiac, "fact", target="h9") == [1]


def test_every_worker_is_dealt_the_facts_of_subjects_that_have_yet_to_join():
    story = Story()
    (early,) = story.say("burn_in", 1, host="h9")
    story.say("undeclared", 1, host="h9")
    world = World.unpack(story.world.packed)
    shares = [Share(world, "session", [group], 0) for group in GROUPS]
    dealt = [Samples.unpack(piece) for piece in Dealer(world, shares).deal(story.entries).values()]
    assert [(run.positions.tolist(), run.strays) for run in dealt] == [
        ([early], {early: ("burn_in", None, "h9", None)})
    ] * len(GROUPS)
