"""Whenever a replica reads the log, and from whichever checkpoints, edits leave it believing the same.

A real gate takes random edits of every sort among random evidence, and is the reference.
"""

import random

import msgspec
import pytest
import yaml

from galewatch.evidence.observations import State
from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import Need
from galewatch.replica.deltas import Delta, Excerpt, is_borne_out
from galewatch.replica.divergence import settle
from galewatch.replica.memory import Checkpoint, Memory
from galewatch.replica.peers import spot_checks
from tests.cluster import small_inventory
from tests.gate.rig import Rig

HOSTS, GROUPS = ["h0", "h1", "h2", "h3"], ["g0", "g1", "g2", "g3"]
ROLLBACK = Need("rollback_deploy", "s0")


def policy_text(
    name="a", signal="error_rate", above=0.05, twin=None, share=0.5, within_s=900, fact="burn_in"
):
    policy = yaml.safe_load(default_policy_text())
    signals, conditions, actions = policy["signals"], policy["conditions"], policy["actions"]
    signals[signal], signals[fact] = signals.pop("error_rate"), signals.pop("burn_in")
    errors = conditions.pop("service_errors") | {"signal": signal}
    if twin:
        conditions[twin] = errors | {"fires": {"above": 0.6}}
    conditions[name] = errors | {"fires": {"above": above}}
    actions["drain_host"]["unless"][0]["fact"] = fact
    rollback = actions["rollback_deploy"]
    rollback["reverts_deploy_within_s"] = within_s
    rollback["when"][0] |= {"condition": name, "on_more_than": share}
    rollback["unless"][0]["failing_before_deploy"] = name
    return yaml.safe_dump(policy).encode()


CHOICES = {
    "name": "abc",
    "twin": [None, "b", "c"],
    "signal": ["error_rate", "error_rate", "errors"],
    "above": [0.05, 0.1, 0.6],
    "share": [0.1, 0.5, 0.9],
    "fact": ["burn_in", "burn_in", "under_test"],
}


class Story(Rig):
    def __init__(self, **terms):
        self.terms, self.was_failing = terms, False
        self.presumed = {}
        """By condition: the series that were failing when it was defined, and have not reported since."""
        super().__init__(policy_text(**terms), small_inventory(8))

    def edit(self, **terms):
        rested_on = self.terms.get("name", "a")
        self.terms |= terms
        failing, before = self.failing(), self.gate.world.policy.conditions
        self.configure(policy_text(**self.terms))
        now = self.gate.world.policy.conditions
        self.presumed = {name: series for name, series in self.presumed.items() if name in now}
        for name, condition in now.items():
            if before.get(name) != condition or (name == self.terms.get("name", "a") and name != rested_on):
                held = self.presumed.get(name, set()) if before.get(name) == condition else set()
                self.presumed[name] = held | {one for one in failing if self.gate.world.signal_of(one)}

    def failing(self):
        name = self.gate.world.policy.actions[ROLLBACK.kind].when[0].condition
        cells = [cell for cell in self.gate.seen.cells.values() if cell.condition == name]
        return {cell.series for cell in cells if cell.state is State.FIRING} | self.presumed.get(name, set())

    def move(self, rng):
        inventory = small_inventory(8)
        hosts, group = rng.sample(HOSTS, rng.randint(1, 4)), rng.choice(GROUPS)
        inventory["services"][0] |= {"hosts": hosts, "group": group, "version": f"v{self.head}"}
        self.configure(inventory=inventory | {"services": inventory["services"][rng.random() < 0.25 :]})

    def errors(self, value, hosts=HOSTS):
        for host in hosts:
            self.send(self.terms.get("signal", "error_rate"), value, value, value, service="s0", host=host)
        for series in self.presumed.values():
            series -= {one for one in series if self.gate.world.subject_name(one, "host") in hosts}

    def deploy(self):
        seen = self.gate.seen
        quiet = "s0" in seen.world.services and self.time - seen.releases("s0")[0].ts > 900
        premises = seen.world.brief(ROLLBACK).premises if quiet else []
        self.was_failing = any(len(self.failing() & {*series}) >= enough for _, series, enough in premises)
        self.presumed = {}
        self.send("deploy", None, service="s0", text=f"d{self.head}")

    def memory(self, *checkpoints, groups=GROUPS, zone=0):
        memory = Memory(self.gate.world, zone, groups, self.gate.memory.refused_edits)
        for checkpoint in checkpoints:
            memory.adopt(msgspec.msgpack.decode(checkpoint, type=Checkpoint))
        if memory.index < len(self.entries):
            memory.replay(self.entries[memory.index :])
        return memory

    def excerpt(self, deltas):
        excerpt = Excerpt(self.gate.world, self.head, [])
        for entry in self.entries:
            excerpt.add(entry, {position for delta in deltas for position in delta.cited})
        return excerpt

    def round(self, memory, peer):
        comparison = peer.compare(memory.view())
        ours = [Delta.of(memory.beliefs, delta.series) for delta in comparison.deltas]
        return settle(memory.beliefs, [comparison], self.excerpt(comparison.deltas + ours), self.head)

    def amnesiac(self):
        checkpoint = msgspec.msgpack.decode(self.memory().checkpoint(), type=Checkpoint)
        checkpoint.remembered.kept.clear()
        checkpoint.remembered.observed.deploys.clear()
        return self.memory(msgspec.msgpack.encode(checkpoint), zone=1)


def failures(memory):
    return [
        belief.name for belief in memory.beliefs.lasting(ROLLBACK) if belief.about == "failing_before_deploy"
    ]


def conditions(seen):
    """As the gate has them. It presumes nothing."""
    cells = {key: msgspec.structs.astuple(cell)[:8] for key, cell in seen.cells.items()}
    return {
        key: cell
        for key, cell in cells.items()
        if seen.cells[key].state is not State.CLEAR or seen.cells[key].runs
    }


def declared(world, table):
    return {series: value for series, value in table.items() if world.signal_of(series)}


def tell(story, rng):
    chance = rng.random()
    if chance < 0.25:
        story.edit(
            **{name: rng.choice(CHOICES[name]) for name in rng.sample(list(CHOICES), rng.randint(1, 3))}
        )
    elif chance < 0.4:
        story.move(rng)
    elif chance < 0.5:
        story.send(rng.choice(CHOICES["fact"]), rng.randint(0, 1), host="h0")
    elif chance < 0.55:
        story.deploy()
    elif chance < 0.58:
        story.record(
            records.Configure(rng.randrange(-1, story.gate.world.catalog.version), "c", records.RULES)
        )
    else:
        story.errors(rng.choice([0, 0.07, 0.5, 0.9, 0.9]), rng.sample(HOSTS, rng.randint(2, 4)))


@pytest.mark.parametrize("seed", range(25))
def test_every_way_of_reading_the_log_ends_in_the_gates_view(seed):
    story, rng = Story(), random.Random(seed)
    live, saved = story.memory(), []
    for step in range(16):
        saved.append([story.memory(groups=groups).checkpoint() for groups in (GROUPS[:1], GROUPS[1:])])
        story.deploy() if step == 8 else tell(story, rng)
        live = story.memory(live.checkpoint())
    pieced = [
        story.memory(*(rng.choice(saved)[half] for half in rng.sample([0, 1], n))) for n in (1, 2, 2, 2)
    ]
    gate, world = story.gate.seen, story.gate.world
    (deploys,) = world.series["deploy"][:1].tolist()
    for memory in live, story.memory(), *pieced, *(story.memory(*halves) for halves in saved):
        seen = memory.beliefs.seen
        assert (conditions(seen), seen.deploys) == (conditions(gate), gate.deploys)
        assert seen.cells == live.beliefs.seen.cells
        assert declared(world, seen.facts) == declared(world, gate.facts)
        assert (deploys in memory.beliefs.kept) == story.was_failing
        assert memory.compare(live.view()).distance == 0
    for checkpoint in live.checkpoint(), *rng.choice(saved):
        deltas = spot_checks(msgspec.msgpack.decode(checkpoint, type=Checkpoint), world)
        assert all(is_borne_out(delta, story.excerpt(deltas), live.beliefs) for delta in deltas)
    amnesiac = story.amnesiac()
    assert story.round(live, amnesiac).repaired == 0
    story.round(amnesiac, live)
    assert (amnesiac.compare(live.view()).distance, amnesiac.beliefs.seen.deploys) == (0, gate.deploys)
    assert failures(amnesiac) == failures(live)


@pytest.mark.parametrize(
    "edits",
    [
        [{"above": 0.6}, {"name": "b"}],
        [{"name": "b"}, {"above": 0.6}],
        [{"twin": "b"}, {"name": "b", "above": 0.6, "twin": None}],
        [{"twin": "b"}, {"name": "b", "above": 0.6, "twin": "a"}],
        [{"signal": "errors"}],
        [{"signal": "errors", "name": "b"}],
        [{"signal": "errors"}, {"name": "b"}],
        [{"name": "b"}, {"signal": "errors"}],
        [{"share": 0.9}],
    ],
)
def test_a_failure_before_a_deploy_outlasts_edits_and_a_wiped_peer(edits):
    story = Story()
    story.errors(0.5, HOSTS[:2])
    story.deploy()
    live = story.memory()
    for edit in edits:
        story.edit(**edit)
        live = story.memory(live.checkpoint())
    memories = live, story.memory(zone=2), story.amnesiac()
    for memory in memories:
        for peer in memories:
            story.round(memory, peer)
    assert [failures(memory) for memory in memories] == [[story.terms.get("name", "a")]] * 3


def test_a_longer_window_does_not_reopen_a_deploy_whose_past_is_forgotten():
    story = Story()
    story.errors(0.5)
    story.deploy()
    story.wait(1000)
    live = story.memory()
    live.view()
    assert failures(live) == []
    story.edit(within_s=3600)
    assert failures(story.memory(story.memory(live.checkpoint()).checkpoint())) == ["a"]
    story.deploy()
    assert failures(story.memory(live.checkpoint())) == []


def test_an_edit_that_the_gate_refused_changes_no_belief():
    story = Story()
    story.fail("h5")
    story.do("drain_host", "h5")
    story.errors(0.5)
    before, policy = story.memory().checkpoint(), parse_policy(policy_text(above=0.6))
    actions = policy.actions | {"drain_host": policy.actions["throttle_tenant"]}
    refused = records.Configure(1, "c", records.RULES, msgspec.structs.replace(policy, actions=actions))
    assert [story.record(refused).error for _ in range(2)] == ["invalid"] * 2
    story.edit(share=0.1)
    story.edit(share=0.5)
    assert {cell.state for cell in story.memory(before).beliefs.seen.cells.values()} == {State.FIRING}


def running_s0_on(*hosts):
    inventory = small_inventory(8)
    inventory["services"][0]["hosts"] = hosts
    return inventory


def test_a_deploy_resets_an_instance_that_is_newer_than_one_of_the_checkpoints():
    story = Story()
    others = story.memory(groups=GROUPS[1:]).checkpoint()
    story.configure(inventory=running_s0_on("h3"))
    story.errors(0.5, ["h3"])
    story.deploy()
    assert story.memory(others, story.memory(groups=GROUPS[:1]).checkpoint()).beliefs.seen.cells == {}


def test_a_checkpoint_from_a_later_world_is_not_taken():
    story = Story()
    memory = Memory(story.gate.world, 0, GROUPS)
    story.edit(above=0.6)
    memory.adopt(msgspec.msgpack.decode(story.memory().checkpoint(), type=Checkpoint))
    assert (memory.index, memory.missing.any()) == (0, True)


def test_an_edit_in_mid_replay_keeps_what_a_dropped_signal_had_shown():
    story = Story()
    story.errors(0.5)
    halfway = len(story.entries)
    story.deploy()
    story.edit(signal="errors")
    memory = Memory(story.gate.world, 0, GROUPS)
    memory.replay(story.entries[:halfway])
    story.edit(above=0.1)
    assert failures(story.memory(memory.checkpoint())) == ["a"]


def test_samples_that_a_lagging_gateway_could_not_number_still_count_once_their_instance_has_left():
    story = Story()
    lagging = story.index()
    story.configure(inventory=running_s0_on("h3"))
    story.send("error_rate", 0.5, 0.5, 0.5, service="s0", host="h3", index=lagging)
    story.deploy()
    story.configure(inventory=running_s0_on("h0"))
    live, amnesiac = story.memory(), story.amnesiac()
    story.round(live, amnesiac)
    story.round(amnesiac, live)
    assert failures(live) == failures(amnesiac) == ["a"]


def test_another_services_errors_are_no_failure_before_a_deploy():
    story = Story()
    story.errors(0.5)
    for host in "h1", "h2":
        story.send("error_rate", 0.5, 0.5, 0.5, service="s1", host=host)
    for service in "s0", "s1":
        story.send("deploy", None, service=service, text="v2")
    beliefs = story.memory().beliefs
    ours, theirs = (Delta.of(beliefs, series) for series in sorted(beliefs.kept))
    mixed = msgspec.structs.replace(ours, beliefs=theirs.beliefs)
    assert [is_borne_out(delta, story.excerpt([delta]), beliefs) for delta in (ours, mixed)] == [True, False]


@pytest.mark.parametrize(
    "edits",
    [
        [{"name": "b"}],
        [{"above": 0.1}],
        [{"above": 0.6}, {"above": 0.1}],
        [{"name": "b", "above": 0.1}],
        [{"above": 0.03}],
        [{"twin": "b"}, {"name": "b", "above": 0.6, "twin": None}],
    ],
)
@pytest.mark.parametrize("then", ["nothing", "one fires anew", "one is well", "silence", "a retraction"])
def test_a_service_is_still_known_to_be_failing_just_after_an_edit(edits, then):
    story = Story()
    story.errors(0.5, HOSTS[:2])
    last = story.head
    for edit in edits:
        story.edit(**edit)
    if then in ("one fires anew", "one is well"):
        story.errors(0.9 if then == "one fires anew" else 0, ["h0"])
    elif then == "silence":
        story.wait(121)
    elif then == "a retraction":
        series = story.gate.world.brief(ROLLBACK).premises[0][1]
        story.record(records.Retract("error_rate", {"service": "s0"}, Retraction(series, last, last)))
    story.deploy()
    live, amnesiac = story.memory(), story.amnesiac()
    story.round(live, amnesiac)
    story.round(amnesiac, live)
    expected = [story.terms.get("name", "a")] * (then in ("nothing", "one fires anew"))
    assert failures(live) == failures(amnesiac) == expected


@pytest.mark.parametrize(
    ("steps", "failing"),
    [
        ([0.5, {"above": 0.1}, 0.5], False),
        ([0.5, {"above": 0.1}, 0.5, 0.5], True),
        ([0.5, 0.5, {"above": 0.1}, 0.07, 0.5], False),
        ([0.07, {"above": 0.03}, 0.04, {"above": 0.6, "name": "b"}, 0.9], True),
        ([0.9, {"twin": "b"}, 0.9, 0.9, {"name": "b", "above": 0.6, "twin": None}], True),
        ([{"twin": "b"}, 0.5, 0.5, 0.5, {"name": "b", "above": 0.6, "twin": None}], True),
        ([{"twin": "b", "above": 0.95}, 0.9, 0.9, 0.9, {"name": "b", "above": 0.1, "twin": None}], True),
        ([{"twin": "b"}, 0.9, 0.9, {"name": "b", "above": 0.6, "twin": None}], False),
    ],
)
def test_bad_samples_on_both_sides_of_an_edit_make_one_run(steps, failing):
    story = Story()
    for step in steps:
        if isinstance(step, dict):
            story.edit(**step)
        else:
            for host in HOSTS[:2]:
                story.send("error_rate", step, service="s0", host=host)
    story.deploy()
    live, amnesiac = story.memory(), story.amnesiac()
    story.round(live, amnesiac)
    story.round(amnesiac, live)
    assert bool(failures(live)) == bool(failures(amnesiac)) == failing


@pytest.mark.parametrize(("before", "after"), [(6, 3), (3, 6)])
def test_the_shorter_run_will_do_across_an_edit_of_its_length(before, after):
    def policy(samples):
        return default_policy_text().replace(b"reset_by_deploy:", b"samples: %d, reset_by_deploy:" % samples)

    story = Story()
    story.configure(policy(before))
    story.errors(0.5)
    story.configure(policy(after))
    story.deploy()
    assert failures(story.memory()) == ["service_errors"]


def test_a_precedent_outlasts_a_retraction_if_later_samples_make_a_run():
    story = Story()
    story.errors(0.5, ["h0"])
    story.errors(0.5, ["h1"] * 2)
    series, first = story.gate.world.brief(ROLLBACK).premises[0][1][1], story.head - 5
    story.edit(above=0.1)
    retraction = Retraction([series], first, first, {series: [(first + n, 0.5) for n in (1, 2, 3)]})
    story.record(records.Retract("error_rate", {"service": "s0", "host": "h1"}, retraction))
    story.deploy()
    assert failures(story.memory()) == ["a"]


def test_a_condition_that_is_retuned_as_the_rollback_moves_to_it_has_a_precedent():
    story = Story()
    for host in HOSTS[:2]:
        story.send("latency_ms", 900, 900, 900, service="s0", host=host)
    text = default_policy_text().replace(b"condition: service_errors", b"condition: service_slow")
    story.configure(text.replace(b"deploy: service_errors", b"deploy: service_slow").replace(b"500", b"600"))
    story.deploy()
    assert failures(story.memory()) == ["service_slow"]


def test_a_checkpoint_does_not_claim_a_dropped_signal_that_nobody_supplied():
    story = Story()
    story.edit(signal="errors")
    lacking = Memory(story.gate.world, 0, GROUPS)
    lacking.replay(story.entries)
    lacking._held = lacking._wanted
    saved = story.memory(lacking.checkpoint()).checkpoint()
    story.edit(signal="error_rate")
    memory = Memory(story.gate.world, 0, GROUPS)
    memory.adopt(msgspec.msgpack.decode(saved, type=Checkpoint))
    assert memory.missing[story.gate.world.series["error_rate"]].all()


def test_a_renamed_condition_has_the_state_of_the_name_that_is_gone():
    story = Story(name="b", above=0.05)
    story.errors(0.9)
    story.edit(twin="a")
    story.edit(above=0.6)
    story.edit(name="c")
    for seen in story.gate.seen, story.memory().beliefs.seen:
        assert {(key[1], seen.cells[key].state) for key in conditions(seen)} == {("c", State.UNKNOWN)}
