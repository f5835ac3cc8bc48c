"""Workers with slices know of their own targets what the gate does, and survey as a whole worker would."""

import contextlib
import random

import numpy as np
import pytest
from msgspec.structs import replace

from galewatch.backtest.zone import fetch_witnesses
from galewatch.errors import InvalidInput
from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.variants import Origin, variant
from galewatch.evidence.stored import split
from galewatch.log.entries import Kind
from galewatch.policy import slots
from galewatch.policy.inventory import Inventory, Removed
from galewatch.policy.world import Need, World
from galewatch.replica.causes import peer_summaries
from galewatch.replica.causes.graph import Graph, Rewirer
from galewatch.replica.reasoner import Seat
from galewatch.replica.repair.divergence import Fingerprints
from tests.policy.test_slices import Editor
from tests.replica.mates import Mates
from tests.replica.outages import POLICY
from tests.replica.test_following import Followed, change, chatter


def everything_in(graph):
    services, hosts = range(len(graph.services)), range(len(graph.hosts))
    return (
        graph.store(),
        [
            (graph.by_service.of(one), graph.depends_on.targets(one), graph.depends_on.sources(one))
            for one in services
        ],
        [(graph.by_host.of(one), graph.racks.slots_of(graph.racks[one])) for one in hosts],
        [graph.services.slots_of(graph.services[one]) for one in services],
        graph.depends_on.count,
    )


@pytest.mark.parametrize("seed", range(4))
def test_a_graph_that_follows_rewirings_is_the_graph_of_the_inventory(seed, monkeypatch):
    monkeypatch.setattr(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 3))
    world, editor, edges = World.of(POLICY, Inventory([], [], [])), Editor(seed), 0
    rewirer = Rewirer(world.topology, graph := Graph.of(world.topology))
    for editor.turn in range(600):
        with contextlib.suppress(InvalidInput):
            world.vet(patch := editor.patch(world))
            rewirer.note(patch, world.apply(patch))
        if editor.rng.random() < 0.3:
            graph.follow(rewirer.take())
            assert everything_in(graph) == everything_in(Graph.of(world.topology))
            edges += graph.depends_on.count
    assert world.catalog.epoch_start and edges


def targets_of(part, groups):
    """Lists the targets whose samples a slice gets."""
    world = part.world
    shared = {
        of: list(world.named(of, np.flatnonzero(split.decided_by(groups, world.topology, of))))
        for of in ("host", "tenant")
    }
    return {"service": list(world.targets["service"]), **shared}


def known_of(observations, targets):
    chosen = np.zeros(observations.world.catalog.size, np.bool_)
    chosen[split.of_targets(observations.world, targets)] = True
    return observations.save(chosen & observations.world.present)


def assert_knows_the_same(ours, gates):
    """One field may differ. A trace keeps only the ends of a calm stretch, so a worker that judges after the
    stretch has grown past the version's end takes that end for `calm_to`."""
    assert (bytes(ours.records), repr(ours.facts)) == (bytes(gates.records), repr(gates.facts))
    assert ours.notices.keys() == gates.notices.keys()
    for series, history in gates.notices.items():
        for notice, right in zip(ours.notices[series], history, strict=True):
            if (verdict := notice.before) and right.before:
                late = {
                    name: right.before.calm_to[name]
                    for name, ts in verdict.calm_to.items()
                    if ts == verdict.end
                }
                assert all(verdict.start <= ts <= verdict.end for ts in late.values())
                notice = replace(notice, before=replace(verdict, calm_to=verdict.calm_to | late))
            assert notice == right


def shared_out(rig, draw):
    groups = draw.sample(rig.gate.world.groups, len(rig.gate.world.groups))
    return {"a": groups[::3], "b": groups[1::3], "c": groups[2::3]}


@pytest.mark.parametrize("seed", range(8))
def test_each_knows_what_the_gate_does_while_services_and_groups_move(seed, monkeypatch):
    """Gateways lag, and workers too. Tables are small, so that they grow and reuse slots."""
    monkeypatch.setattr(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 12))
    monkeypatch.setattr("galewatch.replica.server.feeding.shares.CONSUMERS_MAX", [2, 64][seed % 2])
    rig, draw, moves = Followed(), random.Random(seed), 0
    zone, index = Mates(rig.gate, rig.feeds, "s", **shared_out(rig, draw)), rig.index()
    whole_feed, whole = rig.worker("n2")
    for name in "abc":
        zone.start(name)
    for number in range(60):
        change(rig, draw, number)
        world, roll = rig.gate.world, draw.random()
        if roll < 0.3:
            service = world.topology[draw.choice(sorted(world.topology))]
            rig.patch(services=[replace(service, group=draw.choice(world.groups))])
        elif roll < 0.4:
            zone.seat(**shared_out(rig, draw))
        index = rig.index() if draw.random() < 0.5 else index
        chatter(rig, draw, index)
        rig.wait(0.01)
        zone.read()
        if draw.random() < 0.5:
            continue
        whole.absorb(whole_feed.take())
        for name, stances in zone.workers.items():
            zone.deliver(name)
            moves += bool(stances.beliefs.unseen)
            (zone.start if draw.random() < 0.05 else zone.give_past)(name)
            targets = targets_of(stances.beliefs.part, stances.groups)
            assert_knows_the_same(
                known_of(stances.beliefs.observations, targets), known_of(rig.gate.observations, targets)
            )
            assert {name for name, one in world.topology.items() if one.group in stances.groups} == {
                *targets["service"]
            }
            asked = {
                need: its
                for need, (its, _) in whole._gate_updates.asked.items()
                if its.need.target in set().union(*targets.values())
            }
            assert (
                asked.items() <= {need: its for need, (its, _) in stances._gate_updates.asked.items()}.items()
            )
            ours, theirs = Fingerprints(stances.beliefs), Fingerprints(whole.beliefs)
            assert ours.compare(theirs.view(rig.head), rig.head).distance == 0
    assert moves > 3 and world.catalog.epoch_start


def test_a_service_that_returns_to_another_slice_costs_a_worker_nothing_that_peers_have_told_it():
    rig = Followed()
    world, service = rig.gate.world, rig.gate.world.topology["s1"]
    rig.patch(services=[replace(service, id="grows-the-catalog")])
    zone = Mates(rig.gate, rig.feeds, "s", a=[service.group], b=sorted({*world.groups} - {service.group}))
    zone.start("a")
    surroundings, slots = zone.start("b").beliefs.surroundings, np.array(world.instances_of("s1"))
    sources = surroundings.sources["error_rate"]
    rig.patch(remove=Removed(services=["s1"]))
    zone.catch_up()
    surroundings.seat(zone.workers["b"].groups, set())  # It now reads the retired instances as its own.
    told, editions = sources.peer_summaries, surroundings._editions
    assert (sources.own_slots(slots) >= 0).all()
    rig.patch(services=[replace(service, hosts=service.hosts[:1])])
    zone.catch_up()
    assert sources.peer_summaries is told and surroundings._editions is editions
    assert (sources.own_slots(slots) < 0).all()


def test_a_calm_move_takes_the_short_way_and_leaves_what_the_gate_has(monkeypatch):
    rig = Followed()
    world, service = rig.gate.world, rig.gate.world.topology["s1"]
    rig.patch(services=[replace(service, id="grows-the-catalog")])
    zone = Mates(rig.gate, rig.feeds, "s", a=world.groups, b=[])
    beliefs = zone.start("a").beliefs
    rig.errors("s1", 0, instances=3)
    rig.patch(services=[replace(service, hosts=(*service.hosts[1:], "h6"))])  # The feeder learns its fields.
    rig.wait(0.1)
    zone.catch_up()
    series = np.array([beliefs.world.series_named("error_rate", "s1", service.hosts[1], None)])
    assert beliefs.surroundings.summaries.of(series)["heard"] > 0
    monkeypatch.setattr(beliefs.observations, "follow", None)
    rig.patch(services=[replace(service, hosts=(*service.hosts[2:], "h6", "h7"))])
    rig.wait(0.1)
    zone.catch_up()
    assert beliefs.surroundings.summaries.of(series)["heard"] == -np.inf
    targets = {"service": ["s1"]}
    assert_knows_the_same(known_of(beliefs.observations, targets), known_of(rig.gate.observations, targets))


@pytest.fixture
def moved():
    """A service with a bad deploy, and a failing host, have just moved to `b`, which lacks their pasts."""
    rig = Followed()
    zone = Mates(rig.gate, rig.feeds, "s", a=rig.gate.world.groups, b=[])
    for name in "ab":
        zone.start(name)
    rig.errors("s1", 0, instances=3)
    rig.bad_deploy("s1", "v2")
    rig.fail("h1")
    rig.wait(0.1)
    zone.catch_up()
    zone.seat(a=[], b=rig.gate.world.groups)
    rig.wait(0.1)
    zone.catch_up()
    return rig, zone, zone.workers["b"]


def test_it_takes_no_stance_on_what_has_moved_to_it_until_it_has_the_past(moved):
    rig, zone, stances = moved
    rig.fail("h1")
    rig.wait(9)
    zone.catch_up()
    assert not stances.calls and stances.report("b", "s", 1).is_loading
    zone.give_past("b")
    assert {Seat(Need("drain_host", "h1")), Seat(Need("rollback_deploy", "s1"))} <= stances.calls.keys()
    assert not stances.report("b", "s", 2).is_loading and not zone.workers["a"]._stances


def test_it_gets_the_past_of_a_signal_that_a_new_policy_reads_and_votes_on_the_rest_meanwhile(moved):
    rig, zone, stances = moved
    zone.give_past("b")
    rig.send("latency_ms", 900, 900, 900, service="s2", host="h2")
    rig.wait(9)
    zone.catch_up()
    held, slow = set(stances._stances), stances.beliefs.world.series_named("latency_ms", "s2", "h2", None)
    assert held and not stances.beliefs.observations.tables.any_of("latency_ms").first.any()
    restart = b"  restart:\n    target: service\n    when: [{condition: service_slow, is: firing}]\n"
    rig.retune(b"\nactions:\n", b"\nactions:\n" + restart)
    zone.catch_up()
    assert stances.beliefs.unseen and set(stances._stances) == held
    zone.give_past("b")
    assert (
        stances.beliefs.observations.fires(slow)
        and set(stances._stances) == held
        and not stances.beliefs.unseen
    )


def test_it_backs_an_undo_though_the_host_s_signs_of_life_are_all_in_other_slices():
    rig, need = Followed(), Need("undrain_host", "h1")
    rig.retune(
        b"fires: {above: 10}, clears: {below: 1}", b"fires: {above: 0.5}, clears: {below: 0.5}, samples: 1"
    )
    world = rig.gate.world
    service = next(
        one for one in world.topology.values() if "h1" in one.hosts and one.group != world.owner(need)
    )
    zone = Mates(rig.gate, rig.feeds, "s", a=[world.owner(need)])
    stances = zone.start("a")

    def alert(value):
        rows = rig.index().rows([Event(rig.time, "hw_errors", host="h1", value=value)])
        rows = replace(rows, variants=np.array([variant(Origin.ALERT, {})]))
        rig.append(Kind.EVENTS, pack_frame([rows]), 1)
        rig.wait(1)

    alert(1)
    rig.do("drain_host", "h1")
    alert(0)
    while not (need in rig.gate.view.questions and rig.gate.view.questions[need].open):
        assert rig.steady < 3000
        rig.send("error_rate", 0, service=service.id, host="h1")
        rig.wait(10)
        zone.catch_up()
    rig.wait(8)
    zone.catch_up()
    assert stances.calls.get(Seat(need))


@pytest.mark.parametrize(
    ("signals", "good"),
    [({"v1": ["error_rate"], "v2": ["latency_ms"]}, "v2"), ({"v1": ["latency_ms"], "v2": []}, "v1")],
)
def test_it_backs_the_gates_rollback_when_only_an_unread_signal_shows_which_version_ran(signals, good):
    rig, need = Followed(), Need("rollback_deploy", "s1")
    zone = Mates(rig.gate, rig.feeds, "s", a=rig.gate.world.groups)
    stances = zone.start("a")
    for version, following in ("v1", "v2"), ("v2", "v3"):
        for _ in range(12):
            for signal in signals[version]:
                rig.send_all(signal, {"s1": 0})
            rig.wait(10)
            zone.catch_up()
        rig.send("deploy", None, service="s1", text=following)
    for _ in range(12):
        rig.wait(1)
        rig.send_all("error_rate", {"s1": 0.5})
        zone.catch_up()
    assert rig.gate.view.questions[need].open
    assert stances.calls[Seat(need)].params == {"from": "v3", "to": good}


def test_a_belief_that_a_slice_has_lost_is_found_by_a_worker_with_other_numbers(moved):
    rig, zone, stances = moved
    zone.give_past("b")
    stances.beliefs.observations.histories.by_series.clear()
    _, whole = rig.worker("n2")
    (delta,) = (
        Fingerprints(whole.beliefs).compare(Fingerprints(stances.beliefs).view(rig.head), rig.head).deltas
    )
    assert stances.beliefs.part.own_number(delta.series) == stances.beliefs.observations.histories.series_of(
        "s1"
    )


def test_a_zone_s_workers_are_asked_about_each_lasting_belief_once():
    rig = Followed(40)
    numbers, prints = np.arange(len(rig.gate.world.groups)), Fingerprints(rig.worker()[1].beliefs)
    whole, *parts = (
        list(zip(np.frombuffer(view.series, "<u4"), np.frombuffer(view.fingerprints, "<u4"), strict=True))
        for view in prints.views(rig.head, [None, numbers[::2], numbers[1::2], numbers[:0]])
    )
    assert parts[0] and parts[1] and sorted(parts[0] + parts[1] + parts[2]) == sorted(whole)


@pytest.mark.parametrize("seed", range(6))
def test_a_survey_from_a_slice_finds_what_a_whole_worker_s_does(seed, monkeypatch):
    """Failures run along chains of dependencies, through services that no survey reads."""
    monkeypatch.setattr(peer_summaries, "GUESTS_MIN", 4)
    monkeypatch.setattr("galewatch.replica.causes.witnesses.SERVICES_MAX", 3)
    monkeypatch.setattr("galewatch.replica.causes.summaries.BUSY_GAPS_S", (0, 0))
    rig, draw = Followed(40), random.Random(seed)
    topology, groups = rig.gate.world.topology, rig.gate.world.groups
    names = sorted(topology)
    rig.patch(services=[replace(one, depends_on=tuple(draw.sample(names, 2))) for one in topology.values()])
    zone = Mates(rig.gate, rig.feeds, "s", a=groups[::3], b=groups[1::3], c=groups[2::3])
    mates, (whole_feed, whole) = [zone.start(name) for name in "abc"], rig.worker()
    failing, deployed, compared = draw.sample(names, 14), draw.sample(names, 20), 0
    for second in range(12):
        for name in deployed if second == 6 else ():
            rig.send("deploy", None, service=name, text="v2")
        rig.send_all("error_rate", {name: 0.5 * (second > 7 and name in failing) for name in names})
        rig.wait(1)
        zone.catch_up()
        whole.absorb(whole_feed.take())
    for stances in mates:
        for name in sorted(set(failing).intersection(deployed, stances.beliefs.world.topology)):
            need, surroundings = Need("rollback_deploy", name), stances.beliefs.surroundings
            for _ in range(8):
                surroundings.survey(need)
                fetch_witnesses(stances, mates)
            assert surroundings.survey(need)[:3] == whole.beliefs.surroundings.survey(need)[:3]
            compared += 1
    assert compared > 3
