"""Which series and pod an event counts for, however old its gateway's names are, and how it reads back."""

import copy
import itertools
import struct

import numpy as np
import pytest

from galewatch.errors import Refusal
from galewatch.evidence.event import NO_INSTANCE, Event, pod_number
from galewatch.evidence.frames.frame import Frame, pack_frame
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.frames.resolver import resolved
from galewatch.evidence.frames.samples import Samples
from galewatch.gate.gate import Gate
from galewatch.gateway.intake.columns import Columns, numbers_of
from galewatch.log.entries import Entry, FrameBatch, Kind
from galewatch.policy import slots
from galewatch.policy.catalog import STRAY
from galewatch.policy.former import FORMER_NAMES_S
from galewatch.policy.inventory import Host, Instance, Patch, Removed, Service
from galewatch.policy.world import World
from tests.gate.rig import Rig
from tests.policy.test_instances import HOSTS, IDS, SERVICES, Fleet, bare_world, listing

EVENTS = [
    Event(1.0, "error_rate", service, host, None, 1, "worded" if host == "h1" else None, None, instance)
    for service, host, instance in itertools.product(SERVICES, [*HOSTS, None], [*IDS, None])
]


def index_of(world):
    index = SeriesIndex(copy.deepcopy(world.catalog), world.policy.signals)
    index.follow(world.catalog.version, [], world.present)
    return index


def entry_of(rows):
    count = len(rows.series)
    return Entry(1, 1, 1, count, 1.0, 1.0, Kind.EVENTS, [FrameBatch(count)], [], pack_frame([rows]))


def counted(samples, world):
    """For each row: the instance that it counts for and its pod, or None."""
    run = resolved(samples, world)
    pods = np.zeros_like(run.series) if run.pods is None else run.pods
    return [
        (world.catalog.subject_names("instance", world.instance_of(one)), pod) if world.present[one] else None
        for one, pod in zip(run.series.tolist(), pods.tolist(), strict=True)
    ]


def meant(event, services):
    if (service := services.get(event.service)) is None:
        return None
    if service.instances is None:
        pod = pod_number(event.instance) if event.instance else 0
        return ((service.id, event.host, None, None), pod) if event.host in service.hosts else None
    fitting = [
        one
        for one in service.instances
        if event.host in (None, one.host) and event.instance in (None, one.id)
    ]
    if len(fitting) != 1 or not (event.host or event.instance):
        return None
    return (service.id, fitting[0].host, None, fitting[0].id), 0 if event.instance else NO_INSTANCE


@pytest.mark.parametrize("seed", range(4))
def test_an_event_counts_by_its_names_whatever_has_overtaken_its_frame(seed, monkeypatch):
    monkeypatch.setattr(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 6))
    fleet, world, in_flight, epochs = Fleet(seed), bare_world(), [], 0
    index = index_of(world)
    for time in range(120):
        touched = world.apply(fleet.patch(), time)
        epochs += touched.closed is not None
        if touched.grew or touched.closed:
            index = index_of(world)
        elif seed % 2:
            index.follow(world.catalog.version, touched.named, world.present)
        else:
            index.follow_changes(world.catalog.version, touched.named, touched.joined, touched.left)
        for _ in range(2):  # The second time, the index has seen all these names.
            entry = entry_of(index.rows(EVENTS))
            assert Frame(entry).events(world.catalog, 0, len(EVENTS)) == EVENTS
        in_flight = [*in_flight[1 - int(FORMER_NAMES_S) :], entry]
        expected, restored = [meant(event, fleet.services) for event in EVENTS], World.unpack(world.pack())
        for entry in in_flight:
            assert counted(Samples.read([entry]), world) == expected
        fed = resolved(Samples.read(in_flight[:1]), restored)
        assert counted(Samples.unpack(fed.pack()), restored) == expected
    assert epochs > 1


@pytest.mark.parametrize("seed", range(4))
def test_events_that_are_spelt_out_count_by_their_names_however_old_their_index(seed, monkeypatch):
    monkeypatch.setattr(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 6))
    fleet, world, stored, epochs = Fleet(seed), bare_world(), [], 0
    for turn in range(120):
        epochs += world.apply(fleet.patch(), turn * 2 * FORMER_NAMES_S).closed is not None
        if turn % 10 == 0:
            (index := index_of(world)).rows(EVENTS)
            with index.spelling_out():
                stored.append(entry := entry_of(index.rows(EVENTS)))
            assert Frame(entry).events(world.catalog, 0, len(EVENTS)) == EVENTS
        world.topology.former.expire(float("inf"))
        expected = [meant(event, fleet.services) for event in EVENTS]
        for entry in stored:
            assert counted(Samples.read([entry]), world) == expected
    assert epochs > 1


def test_an_event_that_could_be_about_two_instances_is_reported():
    world = bare_world()
    world.apply(Patch(services=[listing("a", Instance("p", "h0"), Instance("q", "h0"), Instance("r", "h1"))]))
    index = index_of(world)
    rows = index.rows([Event(1, "error_rate", "a", host) for host in ("h0", "h1")])
    assert rows.unmatched == [("error_rate", "a", "h0", None)]
    assert index.are_absent(rows.unmatched * 2, [None, "q"]) == [True, False]


def test_an_instance_says_nothing_of_which_host_a_hosts_signal_is_about():
    world, event = bare_world(), Event(1.0, "hw_errors", host="h1", value=0, instance="10.0.0.5:9100")
    rows = index_of(world).rows([event])
    assert (rows.series.tolist(), rows.pods) == (world.series_about("hw_errors", "host", "h1"), None)
    assert Frame(entry_of(rows)).events(world.catalog, 0, 1) == [event]


@pytest.mark.parametrize("joins", ["before", "after"])
def test_a_fact_whose_number_was_given_to_another_host_still_protects_its_own(joins):
    def hosts(letter):
        return [{"id": f"{letter}{number}", "rack": "new"} for number in range(250)]

    def replace(old, new):
        rig.patch(remove={"hosts": [host["id"] for host in hosts(old)]})
        assert rig.patch(hosts=hosts(new)).error is None

    rig = Rig()
    rig.patch(hosts=hosts("a"))
    stale = rig.index()
    replace("a", "b")
    replace("b", "c")
    assert "a7" not in rig.gate.world.catalog.hosts
    rig.gate = Gate(rig.gate.checkpoint())
    if joins == "before":
        rig.patch(hosts=hosts("a"))
    rig.send("burn_in", 1, host="a7", index=stale)
    if joins == "after":
        rig.patch(hosts=hosts("a"))
    rig.fail("a7", "a8")
    assert [rig.vote("drain_host", host)[-1] for host in ("a7", "a8")] == ["unless", "act"]


def column_of(number, bits):
    return Columns(struct.pack("<ddQ" if bits == 64 else "<ddI", 1.0, 1.0, number), bits)


@pytest.mark.parametrize("bits", [32, 64])
@pytest.mark.parametrize("earlier", [0, 1_800_000_000])
def test_a_number_of_an_earlier_generation_is_refused_and_a_new_one_works(bits, earlier):
    index, key, later = index_of(bare_world()), ("hw_errors", None, "h1", None), 1_800_000_001
    (old,), (new,) = (numbers_of([key], index, bits, generation).tolist() for generation in (earlier, later))
    with pytest.raises(Refusal, match="the cluster has been recovered"):
        column_of(old, bits).rows(index, later)
    assert index.catalog.keys_of(column_of(new, bits).rows(index, later).series) == [key]
    assert new < 2**53


def test_a_number_for_a_service_on_a_host_follows_it_into_a_list_of_instances():
    world, key = bare_world(), ("error_rate", "a", "h0", None)
    world.apply(Patch(services=[Service("a", "g", "t", ("h0",), "v1")]))
    (held,) = numbers_of([key], index_of(world), 64).tolist()
    world.apply(Patch(services=[listing("a", Instance("p", "h0"))]))
    entry = entry_of(column_of(held, 64).rows(index_of(world)))
    assert counted(Samples.read([entry]), world) == [(("a", "h0", None, "p"), NO_INSTANCE)]
    assert Frame(entry).events(world.catalog, 0, 1) == [Event(1.0, *key, 1)]


def test_a_service_on_a_host_has_the_number_of_its_only_instance_there():
    world = bare_world()
    world.apply(Patch(services=[listing("a", Instance("p", "h0"), Instance("q", "h0"), Instance("r", "h1"))]))
    keys = [("error_rate", "a", host, None) for host in ("h0", "h1", "h1")]
    shared, alone, named = numbers_of(keys, index_of(world), 64, 0, [None, None, "r"]).tolist()
    assert (shared, alone) == (STRAY, named) != (STRAY, STRAY)


def test_a_gate_drops_former_names_without_waiting_for_a_patch():
    rig = Rig()
    for turn in range(3):
        coming, going = ([f"x{its}-{number}" for number in range(250)] for its in (turn, turn - 1))
        rig.patch(hosts=[{"id": host, "rack": "new"} for host in coming], remove={"hosts": going})
    assert rig.gate.world.topology.former.epochs
    rig.wait(FORMER_NAMES_S + 1)
    assert not rig.gate.world.topology.former.epochs


def test_former_names_take_no_room_once_no_frame_can_need_them(monkeypatch):
    monkeypatch.setattr(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 6))
    world = bare_world()
    for turn in range(30):
        coming, going = [Host(f"x{turn}-{n}", "r") for n in range(6)], [f"x{turn - 1}-{n}" for n in range(6)]
        world.apply(Patch(coming, remove=Removed(going)), 0)
    assert world.topology.former.epochs
    world.apply(Patch(), FORMER_NAMES_S + 1)
    assert not world.topology.former.epochs


@pytest.mark.parametrize("step", [1, -1])
def test_one_detail_is_found_in_whatever_order_they_were_stored(step):
    world = bare_world()
    world.apply(Patch(services=[listing("a", Instance("p1", "h1"))]))
    rows = index_of(world).rows(EVENTS)
    rows.details.sort(key=lambda detail: (bool(detail.key), step * detail.row))
    entry, numbers = entry_of(rows), range(len(EVENTS))
    assert [Frame(entry).detail(row) for row in numbers] == list(map(Frame(entry).details.get, numbers))


def test_only_a_service_that_lists_instances_has_the_whole_fleets_found_by_their_hosts():
    world = bare_world()
    world.apply(Patch(services=[listing("a", Instance("p", "h0")), Service("b", "g", "t", ("h0",), "v1")]))
    index = index_of(world).copy()
    assert index.rows([Event(1, "error_rate", "b", "h1")]).unmatched and not index._tables.chains
    assert not index.rows([Event(1, "error_rate", "a", "h0")]).unmatched and index._tables.chains
