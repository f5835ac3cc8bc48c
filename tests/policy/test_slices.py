"""After any edits, a slice is the whole world restricted to its subjects, and gets exactly their rows."""

import copy
import random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from galewatch.errors import InvalidInput, Malformed
from galewatch.evidence.event import Event
from galewatch.evidence.facts.early import may_be_short_name
from galewatch.evidence.frames.dealing import resolver_for
from galewatch.evidence.frames.frame import Rows
from galewatch.evidence.frames.opened import OpenedRun
from galewatch.evidence.frames.picking import RowPicker
from galewatch.evidence.frames.planning import RowPlanner
from galewatch.evidence.frames.resolver import Resolver
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import MARKS
from galewatch.policy import slots
from galewatch.policy.catalog import BLANK, STRAY, SUBJECTS
from galewatch.policy.inventory import (
    Host,
    Instance,
    Patch,
    Removed,
    Rollout,
    Service,
    Tenant,
    Update,
    hosts_of,
)
from galewatch.policy.partitions import PARTITIONS, partition_of
from galewatch.policy.slices import opening
from galewatch.policy.slices.audience import ByGroup, ByPartition, reads_across
from galewatch.policy.slices.cut import Cut
from galewatch.policy.slices.cutter import SHARED, Cutter
from galewatch.policy.slices.slice import Slice
from galewatch.policy.topology import Touched
from galewatch.policy.world import World
from tests.policy.test_naming import entry_of, index_of
from tests.policy.test_topology import POLICY, founded

CONSUMERS = 0, 1, 63


def sent(message):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=type(message))


class Editor:
    """Draws from so few names that subjects keep returning, and aliases keep changing hands."""

    def __init__(self, seed):
        self.rng, self.turn = random.Random(seed), 0

    def name(self, letter, among=10):
        """The names in use drift, so that slots of every sort are freed."""
        return f"{letter}{self.turn // 25 + self.rng.randrange(among)}"

    def names(self, letter, most, among=10):
        return sorted({self.name(letter, among) for _ in range(self.rng.randint(0, most))})

    def flags(self, *names):
        flags = {name: self.rng.random() < 0.3 for name in ("protected", "unlisted", *names)}
        return flags | {"labels": dict.fromkeys(self.names("l", 1), "x")}

    def instances(self, hosts):
        rng = self.rng
        return tuple(
            Instance(
                id_,
                rng.choice(hosts),
                rng.choice([None, "v1", "v2"]),
                rng.random() < 0.7,
                tuple(self.names("a", 2)),
            )
            for id_ in self.names("p", 3 * bool(hosts), 3)
        )

    def service(self, name, hosts, tenants):
        rng = self.rng
        instances = self.instances(hosts) if rng.random() < 0.6 else None
        on = tuple(rng.sample(hosts, min(len(hosts), 3))) if instances is None else hosts_of(instances)
        return Service(
            name,
            self.name("g", 4 if self.turn > 8 else 1),
            rng.choice(tenants),
            on,
            self.name("v", 2),
            depends_on=tuple(self.names("s", 2)),
            aliases=dict(zip(self.names("a", 1, 30), on, strict=False)),
            gone=on[: rng.randrange(2)] if instances is None else (),
            instances=instances,
            rollout=rng.choice([None, Rollout(5.0)]),
            templates=dict.fromkeys(self.names("v", 1), "digest"),
            namespace=rng.choice([None, "space"]),
            pool=("pool", None)[len(on) % 2],
            **self.flags("version_by_label", "unconfirmed", "redundant"),
        )

    def patch(self, world):
        """Often a wrong one."""
        rng, live, wide = self.rng, world.targets, self.rng.random() < 0.4
        hosts = [
            Host(name, self.name("r", 2), tuple(self.names("ip", 1, 30)), **self.flags("ready"))
            for name in self.names("h", 2 * wide)
        ]
        tenants = [Tenant(name, **self.flags("by_label")) for name in self.names("t", wide, 3)]
        on = sorted({*live["host"], *(one.id for one in hosts)})
        under = sorted({*live["tenant"], *(one.id for one in tenants)})
        services, updates, removed = [], [], []
        for name in sorted(
            {*self.names("s", 3), *rng.sample(sorted(live["service"]), bool(live["service"]))}
        ):
            if (how := rng.random()) < 0.25 or not under:
                removed.append(name)
            elif how < 0.7 and live["service"].get(name) in world.topology.listed:
                put = self.instances(on)
                gone = {one.id for one in world.topology[name].instances[:1]} - {one.id for one in put}
                updates.append(
                    Update(name, put, tuple(gone), self.name("v", 2), rng.choice([None, Rollout(6.0)]))
                )
            else:
                services.append(self.service(name, on, under))
        idle = {
            of: [
                name
                for name in sorted(set(live[of]) - {one.id for one in given})
                if rng.random() < 0.15 * wide
            ]
            for of, given in (("host", hosts), ("tenant", tenants))
        }
        return Patch(hosts, tenants, services, Removed(idle["host"], idle["tenant"], removed), updates)

    def policy(self):
        """Signals come and go, and at times a host's action reads an instance's."""
        sample, fact = POLICY.signals["error_rate"], POLICY.signals["burn_in"]
        signals = POLICY.signals | {"noted": replace(fact, about=self.rng.choice(SUBJECTS))}
        signals |= dict.fromkeys(self.names("extra", 6, 30), sample)
        if self.rng.random() < 0.25:
            signals["hw_errors"] = sample
        return replace(POLICY, signals=signals)

    def events(self, world):
        """About subjects that are there, have left, or have yet to come."""
        rng, events, named = self.rng, [], np.flatnonzero(world.catalog.is_named("instance")).tolist()
        for _ in range(40):
            names = self.name("s"), self.name("h"), None, rng.choice([None, self.name("p", 3)])
            if named and rng.random() < 0.6:
                names = world.catalog.subject_names("instance", rng.choice(named))
            signal, subject = rng.choice([*POLICY.signals, "noted", "other"]), (*names[:2], self.name("t", 3))
            events.append(Event(rng.random(), signal, *subject, rng.random(), self.name("v"), None, names[3]))
        return events


def subjects(world, of, slots):
    return [world.catalog.subject_names(of, slot) for slot in slots]


def state_of(world, is_own):
    """All that a world knows of some services, and of every host and tenant, by name."""
    topology, catalog, inventory = world.topology, world.catalog, world.topology.inventory()
    known = {}
    for of in SUBJECTS:
        for slot in np.flatnonzero(catalog.is_named(of)).tolist():
            names = catalog.subject_names(of, slot)
            if names[0] is None or is_own(names[0]):
                known[of, names] = [
                    world.present[its[slot]]
                    for name, its in world.series.items()
                    if world.policy.signals[name].of == of
                ]
                if of == "instance":
                    shares_host = topology.are_live(of)[slot] and topology.shares_host[slot]
                    known[of, names] += topology.instance_version(slot), topology.is_ready(slot), shares_host
                else:
                    known[of, names] += (its[slot] for its in topology.deciders(of))
                    running = subjects(world, "instance", topology.instances_of(of, slot))
                    known[of, names].append({one for one in running if is_own(one[0])})
                    known[of, names].append(
                        (topology.census(slot), topology.serving_hosts[slot]) if of == "service" else slot
                    )
    services = {one.id: one for one in inventory.services if is_own(one.id)}
    return (
        known | services | {None: (inventory.hosts, inventory.tenants, world.groups, topology.ready_in_rack)}
    )


def news_of(touched, world, is_own):
    """What a patch did to some services, and to hosts and tenants, by name."""

    def own(of, slots):
        return [names for names in subjects(world, of, slots) if names[0] is None or is_own(names[0])]

    return (
        [own(of, its[of]) for of in SUBJECTS for its in (touched.joined, touched.left)],
        [
            (name, own("instance", left), own("instance", joined))
            for name, left, joined in touched.moves
            if is_own(name)
        ],
        [pair for pair in touched.old_versions.items() if is_own(pair[0])],
        [(names, old) for slot, old in touched.reversioned.items() for names in own("instance", [slot])],
        [(names, old) for slot, old in touched.old_census.items() for names in own("service", [slot])],
        (own("instance", touched.readiness), own("service", touched.rollouts)),
        [pair for pair in touched.renamed if is_own(pair[0])],
        [name for of, name in touched.targets if of == "service" and is_own(name)],
        [pair for pair in touched.relabelled.items() if pair[0][0] != "service" or is_own(pair[0][1])],
        (touched.given, touched.host_readiness, touched.realiased, touched.racks),
        (touched.new_groups, touched.dropped_groups),
    )


def rows_of(run, world, start, end):
    """What a fold would make of each row between two positions."""
    for row in range(*run.positions.searchsorted([start, end])):
        position, series = run.positions.item(row), run.series.item(row)
        run.annotate([row], world.policy.signals)
        optional = [0 if its is None else its.item(row) for its in run.optional_columns]
        if series == STRAY:
            signal, *names = *run.strays.get(position, [None] * 4), run.stray_instances.get(position)
        else:
            signal, names = world.signal_of(series), world.names_at(series, 0, False)
        if signal in world.policy.signals:
            text = run.version_at(row) if signal == world.deploy_signal else None
            yield signal, tuple(names), series == STRAY, optional, position, run.ts[row], run.value[row], text


class Stage:
    def __init__(self, seed):
        self.editor, self.by_group, self.world = Editor(seed), bool(seed % 2), World.empty()
        self.rng, self.time, self.met = self.editor.rng, 0, set()
        self.cutter = Cutter(self.world, self.new_audience())
        self.slices = {one: Slice.open(self.cutter.opening(one)) for one in CONSUMERS}
        self.planner = RowPlanner(self.cutter, sends_frames=True)
        self.pickers = {one: RowPicker(self.planner.opening(one)) for one in CONSUMERS}

    def new_audience(self):
        rng = self.rng
        if self.by_group:
            self.shares = {one: {g for g in self.world.groups if rng.random() < 0.4} for one in CONSUMERS}
        else:
            owners = rng.choices(CONSUMERS, k=PARTITIONS)
            self.shares = {one: {n for n in range(PARTITIONS) if owners[n] == one} for one in CONSUMERS}
        return self.audience()

    def audience(self):
        return (ByGroup if self.by_group else ByPartition)(self.shares)

    def reads(self, consumer, of, name):
        world, share = self.world, self.shares[consumer]
        if of == "service" and world.policy.signals["hw_errors"].of == "instance":
            return True
        if not self.by_group:
            return partition_of(of, name) in share
        slot = world.targets[of].get(name)
        return slot is None or any(world.groups[its[slot]] in share for its in world.topology.deciders(of))

    def own_services(self, consumer):
        return {
            name for name in self.world.catalog.services if name and self.reads(consumer, "service", name)
        }

    def wants(self, consumer, signal, names, is_stray, optional, *_):
        (service, host, tenant, instance), declared = names, self.world.policy.signals[signal]
        if is_stray and optional[0] & MARKS != MARKS:
            topology = self.world.topology
            if not (declared.of == "instance" and instance and service in topology and topology.listed):
                return False
        if not is_stray and signal in self.cutter.audience.unread(self.world.policy):
            return False
        if is_stray and declared.role != "sample" and may_be_short_name(service or ""):
            return True  # It may be of a service in any namespace, and so in any slice.
        if declared.of in ("service", "instance"):
            return self.reads(consumer, "service", service)
        return declared.role != "sample" or self.reads(consumer, declared.of, host or tenant)

    def edit(self):
        """Returns each consumer's step: a function that makes its slice follow, and checks the result."""
        how, policy_cut, touched = self.rng.random(), None, None
        before = {one: self.own_services(one) for one in CONSUMERS}
        if how < 0.06 or not self.world.policy.signals:
            if self.world.free_dropped_signals(policy := self.editor.policy(), self.time):
                self.met.add("freed signals")
            self.world = self.world.with_policy(policy)
            policy_cut, cuts = self.cutter.follow_policy(self.world)
            self.met.add(f"across {reads_across(policy)}")
        elif how < 0.12:
            cuts = self.cutter.reseat(self.new_audience())
        else:
            while touched is None:
                try:
                    self.world.vet(patch := self.editor.patch(self.world))
                    touched = self.world.apply(patch, self.time)
                except InvalidInput:
                    continue
            cuts = self.cutter.cut(patch, touched)
            self.met.update(f"freed {of}" for of, slots in touched.numbering.freed.items() for _ in slots)
            self.met.update(
                name for name in ("dropped_groups", "lost_aliases", "grew") if getattr(touched, name)
            )
            for share in self.shares.values() if self.by_group else ():
                share.update(touched.new_groups)
        return {one: self.step(one, before[one], policy_cut, cuts.get(one), touched) for one in CONSUMERS}

    def step(self, consumer, before, policy_cut, cut, touched):
        own, part, world = self.own_services(consumer), self.slices[consumer], self.world
        kept = own & (
            before | {name for of, _, name in (touched.named if touched else ()) if of == "service"}
        )
        state = copy.deepcopy(state_of(world, own.__contains__))
        news = news_of(touched or Touched(), world, kept.__contains__)
        policy_cut, cut = policy_cut and sent(policy_cut), cut and sent(cut)
        size, meanings = world.catalog.size, series_of(world, own.__contains__)

        def follow():
            if policy_cut:
                part.follow_policy(policy_cut, self.time)
            its = part.follow(cut, self.time) if cut else Touched()
            assert news_of(its, part.world, kept.__contains__) == news
            assert state_of(part.world, own.__contains__) == state
            assert set(part.world.topology) <= own
            numbers, its_meanings = part.own_numbers(np.arange(size)), series_of(part.world, own.__contains__)
            assert {one: its_meanings[numbers[one]] for one in np.flatnonzero(numbers)} == meanings
            assert list(map(part.own_number, range(size))) == numbers.tolist()
            held = numbers[list(meanings)]
            assert (
                part.fleet_numbers(held).tolist()
                == list(map(part.fleet_number, held.tolist()))
                == list(meanings)
            )

        return follow

    def play_round(self, frames):
        """The dealer finishes a run with several edits in it before any consumer begins."""
        entries = [replace(frame, first=1 + 100 * number) for number, frame in enumerate(frames)]
        reference, stages = Resolver(Samples.read(entries)), []
        self.planner.begin(OpenedRun.read(entries))
        for end in range(100, 100 * len(entries) + 1, 100):
            self.planner.route_before(end)
            reference.resolve_before(end, self.world)
            rows = list(rows_of(reference.samples, self.world, end - 100, end))
            wanted = {one: [row for row in rows if self.wants(one, *row)] for one in CONSUMERS}
            stages.append((end, wanted, self.edit()))
        plans = self.planner.finish()
        for one, part in self.slices.items():
            resolver = resolver_for(self.pickers[one].pick(sent(plans[one])) or Samples.read([]), part)
            for end, wanted, steps in stages:
                resolver.resolve_before(end, part.world)
                assert list(rows_of(resolver.samples, part.world, end - 100, end)) == wanted[one]
                steps[one]()

    def restore_something(self):
        if self.rng.random() < 0.5:
            self.world = World.unpack(self.world.pack())
            self.cutter = Cutter(self.world, self.audience())
            self.planner = RowPlanner(self.cutter, sends_frames=True)
        else:
            one = self.rng.choice(CONSUMERS[1:])  # The first has followed everything since the empty world.
            self.slices[one] = Slice.open(self.cutter.opening(one))
            self.pickers[one] = RowPicker(sent(self.planner.opening(one)))


def series_of(world, is_own):
    """The meaning of each series of a declared signal that a slice shares with the fleet."""
    return {
        world.series[signal].item(slot): (signal, names)
        for signal, declared in world.policy.signals.items()
        for slot in np.flatnonzero(world.catalog.is_named(declared.of) | (declared.of in SHARED)).tolist()
        if (names := world.catalog.subject_names(declared.of, slot))[0] is None or is_own(names[0])
    }


@pytest.mark.parametrize("seed", range(8))
def test_each_slice_is_the_whole_world_restricted_to_its_subjects(seed, monkeypatch):
    monkeypatch.setattr(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 3))
    monkeypatch.setattr(opening, "PIECE_BYTES", 500)
    monkeypatch.setattr("galewatch.evidence.frames.planning.SHARED_CHANGES_MAX", [2, 4096][seed // 2 % 2])
    stage, frames = Stage(seed), []
    for follow in stage.edit().values():
        follow()
    for turn in range(100):
        stage.time, stage.editor.turn = turn, 3 * turn
        frames = [*frames[-2:], entry_of(index_of(stage.world).rows(stage.editor.events(stage.world)))]
        stage.play_round(frames[::-1])
        if stage.rng.random() < 0.2:
            stage.restore_something()
    assert stage.met >= {
        "freed instance",
        "freed service",
        "freed host",
        "lost_aliases",
        "grew",
        "dropped_groups",
    }


def eighths():
    return ByPartition({one: range(8 * one, 8 * one + 8) for one in range(8)})


@pytest.mark.parametrize("seed", range(4))
def test_consumers_that_come_and_go_leave_the_tables_of_a_fresh_cutter(seed):
    stage, rng, shares = Stage(seed), random.Random(seed), {}
    for turn in range(60):
        stage.time, stage.editor.turn = turn, 3 * turn
        stage.edit()
    cutter = Cutter(world := stage.world, ByGroup({}))
    for consumer in rng.choices([0, 1, 7, 8, 20, 40, 63], k=40):
        if shares.pop(consumer, None) is None:
            shares[consumer] = rng.sample(world.groups, rng.randint(0, len(world.groups)))
            cutter.add_consumer(consumer, shares[consumer])
        else:
            cutter.remove_consumer(consumer)
        for of, fresh in Cutter(world, ByGroup(shares)).tables.items():
            assert cutter.tables[of].tolist() == fresh.tolist()


def test_a_slice_is_dense_and_hears_nothing_of_other_slices_services():
    world = founded(400)
    cutter, service = Cutter(world, eighths()), world.topology["s0"]
    parts = [Slice.open(cutter.opening(one)) for one in range(8)]
    assert sum(part.world.catalog.subjects("instance") for part in parts) == len(
        world.topology.live("instance")
    )
    patch = Patch(services=[replace(service, version="next")])
    (owner,) = cutter.cut(patch, world.apply(patch))
    assert [owner] == cutter.readers("service", "s0")
    slot = np.array([world.targets["service"]["s0"]])
    assert [part.own_slots("service", slot)[0] != BLANK for part in parts] == [
        one == owner for one in range(8)
    ]


def test_a_share_that_keeps_changing_does_not_grow_its_slice():
    world = founded(400)
    halves = [ByPartition({0: range(first, PARTITIONS, 2)}) for first in range(2)]
    cutter = Cutter(world, halves[1])
    part, sizes = Slice.open(cutter.opening(0)), []
    for turn in range(30):
        part.follow(cutter.reseat(halves[turn % 2])[0], 0)
        sizes.append(part.world.catalog.size)
    assert sizes[-1] == sizes[3]
    part.follow(Cut(), 0)
    assert not part.world.topology.store().retired


def test_an_opening_is_of_the_moment_at_which_it_was_asked_for_and_must_be_whole(monkeypatch):
    monkeypatch.setattr(opening, "PIECE_BYTES", 500)
    world = founded()
    pieces, before = Cutter(world, ByPartition({0: range(PARTITIONS)})).opening(0), world.topology.inventory()
    world.apply(Patch([Host("later", "r")], remove=Removed(services=["s0"])))
    pieces = list(pieces)
    assert Slice.open(pieces).world.topology.inventory() == before
    with pytest.raises(Malformed, match="opening"):
        Slice.open(pieces[:-1])


def planned(series, cutter):
    """Returns each consumer's rows of one frame with these series."""
    rows = Rows(
        np.array(series), np.ones(len(series)), np.array(series) / 4, [], cutter.world.catalog.version
    )
    planner = RowPlanner(cutter, sends_frames=True)
    pickers = [RowPicker(planner.opening(consumer)) for consumer in range(8)]
    planner.begin(OpenedRun.read([replace(entry_of(rows), first=1)]))
    return {consumer: pickers[consumer].pick(plan) for consumer, plan in planner.finish().items()}


def test_a_long_run_is_dealt_whole():
    world = founded(400)
    series = np.random.default_rng(0).choice(world.series["error_rate"], 20_000)
    dealt = planned(series, Cutter(world, eighths()))
    assert sorted(np.concatenate([its.positions for its in dealt.values()])) == list(range(1, 20_001))
    for one, its in dealt.items():
        assert np.array_equal(its.series, series[its.positions - 1]) and np.array_equal(
            its.value, its.series / 4
        )
        assert {partition_of("service", world.subject_name(s, "service")) // 8 for s in its.series} == {one}


@pytest.mark.parametrize("series", [-1, 10**6, 2**62])
def test_a_series_beyond_the_catalog_is_refused(series):
    cutter = Cutter(founded(), eighths())
    with pytest.raises(Malformed, match="beyond the catalog"):
        planned([series], cutter)
    with pytest.raises(Malformed, match="beyond the catalog"):
        Slice.open(cutter.opening(0)).own_numbers(np.array([series]))
