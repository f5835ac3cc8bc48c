"""A brake with `per: rack` judges each rack by itself (bug 3021)."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch.gate.gate import Gate
from galewatch.policy.parse import parse_policy, starter_policy_text
from tests.gate.layouts.test_layouts import sections_of
from tests.gate.rig import Rig

POLICY = """format: 1
signals: {ready: {of: host}, load: {of: tenant}}
conditions:
  down: {signal: ready, fires: {below: 0.5}, clears: {above: 0.5}}
  busy: {signal: load, fires: {above: 0.5}, clears: {below: 0.5}}
actions:
  cycle: {target: host, when: [{condition: down, is: firing}]}
  limit: {target: tenant, when: [{condition: busy, is: firing}]}
rules:
  storm: {type: brake, actions: [cycle], condition: down, min_healthy: 0.51, lifts_after_s: 20, per: rack}
  uncapped: {type: budget, action: cycle, per: fleet, share: 1}
unknown_after_s: 86400
"""


class Racks(Rig):
    def __init__(self, policy=POLICY, **sizes):
        hosts = [{"id": f"{rack}{n}", "rack": rack} for rack, size in sizes.items() for n in range(size)]
        super().__init__(policy.encode(), {"hosts": hosts, "tenants": [], "services": []})
        self.read(1, *(host["id"] for host in hosts))

    def read(self, value, *hosts):
        for host in hosts:
            self.send("ready", value, value, value, host=host)
        self.wait(0.01)

    def verdict(self, host):
        return self.vote("cycle", host)[-1]


def test_a_dead_rack_pages_and_waits_while_other_racks_and_small_ones_go_on():
    rig = Racks(a=5, b=5, c=4)
    rig.read(0, "a0", "a1", "a2", "b0", "b1", "c0", "c1", "c2", "c3")
    assert [rig.verdict(host) for host in ("a0", "b0", "c0")] == ["storm", "act", "act"]
    assert "clear on 2 of 5 in rack a" in rig.pages["storm cycle"].summary
    rig.read(1, "a1", "a2")
    rig.wait(19)
    rig.gate = Gate(rig.gate.checkpoint())
    assert rig.verdict("a0") == "storm"
    rig.wait(2)
    assert rig.verdict("a0") == "act"
    assert "storm cycle" not in rig.pages


@pytest.mark.parametrize("seed", range(12))
def test_just_the_racks_with_too_few_healthy_hosts_are_braked_as_hosts_come_go_and_move(seed):
    rng, policy = random.Random(seed), POLICY.replace("lifts_after_s: 20", "lifts_after_s: 0")
    selects = seed % 2
    rig = Racks(
        policy.replace("per: rack", "per: rack, select: [role!=spare]") if selects else policy, a=6, b=6
    )
    placed = {f"{rack}{n}": (rack, "work") for rack in "ab" for n in range(6)}
    names, healthy = sorted(placed), set(placed)
    for _ in range(50):
        host, step = rng.choice(names), rng.choice(["fail", "fail", "heal", "place", "remove", "restart"])
        if step == "place" or host not in placed:
            placed[host] = rack, role = rng.choice("ab"), rng.choice(["work", "work", "spare"])
            rig.patch(
                hosts=[{"id": host, "rack": rack, "labels": {"role": role}, "ready": rng.random() < 0.7}]
            )
        elif step == "remove":
            rig.patch(remove={"hosts": [host]})
            del placed[host]
            healthy.discard(host)
        elif step == "restart":
            rig.gate = Gate(rig.gate.checkpoint())
        else:
            rig.read(int(step == "heal"), host)
            (healthy.add if step == "heal" else healthy.discard)(host)
        rig.wait(1)
        counted = {host: rack for host, (rack, role) in placed.items() if not selects or role == "work"}
        sizes, well = Counter(counted.values()), Counter(counted[host] for host in healthy & counted.keys())
        states = rig.gate.coordinator.state.brakes
        assert {key[-1]: (state.healthy, state.total) for key, state in states.items()} == {
            rack: (well[rack], size) for rack, size in sizes.items() if size >= 5
        }
        for host, (rack, _) in placed.items():
            is_braked = sizes[rack] >= 5 and well[rack] < 0.51 * sizes[rack]
            assert (getattr(rig.block_on("cycle", host), "rule", None) == "storm") == is_braked
    whole, sliced = Gate(), Gate(shards=3)
    for gate in whole, sliced:
        gate.apply(rig.entries)
    assert (sliced.digest, sections_of(sliced)) == (whole.digest, sections_of(whole))


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("condition: down, min", "condition: busy, min", "only hosts have racks, and busy is about a tenant"),
        ("[cycle]", "[cycle, limit]", "only hosts have racks, and limit does not target one"),
        ("fires: {below: 0.5}, clears: {above: 0.5}", "silent_for_s: 60", "for the whole fleet"),
    ],
)
def test_a_racks_brake_is_refused_where_it_could_not_work(old, new, cause):
    with pytest.raises(InvalidInput, match=cause):
        parse_policy(POLICY.replace(old, new).encode())


def test_the_starter_brakes_both_the_fleet_and_each_rack():
    rules = parse_policy(starter_policy_text()).rules
    assert replace(rules["storm"], per="rack") == rules["rack_storm"] != rules["storm"]
