"""Rows that a patch has overtaken are read by their names, at no cost in Python for each."""

import cProfile
import pstats
import random

import msgspec
import pytest
from msgspec.structs import replace

from galewatch.errors import Malformed
from galewatch.evidence.event import Event
from galewatch.evidence.frames.dealing import route_rows
from galewatch.evidence.frames.frame import Detail
from galewatch.evidence.frames.resolver import resolved
from galewatch.evidence.frames.samples import Samples
from galewatch.native import forward
from galewatch.policy.inventory import Host, Instance, Patch
from galewatch.policy.partitions import PARTITIONS
from galewatch.policy.slices.audience import ByPartition
from galewatch.policy.slices.cutter import Cutter
from tests.policy.test_instances import bare_world, listing
from tests.policy.test_naming import counted, entry_of, index_of


def of_pod(name, signal="error_rate"):
    return Event(1.0, signal, "a", "h1", None, 1, None, None, name)


def with_pods(world, *names):
    world.apply(Patch(services=[listing("a", *(Instance(name, "h1") for name in names))]))
    return world


def test_the_same_rows_follow_each_patch_to_their_service():
    world = with_pods(bare_world(), "old")
    entry = entry_of(index_of(world).rows([of_pod("old"), of_pod("new"), of_pod("never")] * 500))
    with_pods(world, "new")
    assert counted(Samples.read([entry]), world) == [None, (("a", "h1", None, "new"), 0), None] * 500
    with_pods(world, "never")
    assert counted(Samples.read([entry]), world) == [None, None, (("a", "h1", None, "never"), 0)] * 500


def test_overtaken_rows_take_no_step_of_python_each():
    def calls_for(count):
        world, pods = with_pods(bare_world(), "old"), [f"p{number}" for number in range(count)]
        undeclared = [of_pod(pod, f"metric_{pod}") for pod in pods]
        samples = Samples.read([entry_of(index_of(world).rows([*map(of_pod, pods), *undeclared]))])
        with_pods(world, *pods)
        with cProfile.Profile() as profile:
            run = resolved(samples, world)
        assert run.series[:count].all() and not run.series[count:].any()
        return pstats.Stats(profile).total_calls

    assert calls_for(500) <= calls_for(5)


@pytest.mark.parametrize("width", [3, 40, 400])
@pytest.mark.parametrize("is_listed", [False, True])
def test_strays_get_the_series_of_their_names_however_wide_their_service_is(width, is_listed):
    world, rng = bare_world(), random.Random(width)
    hosts = [f"box{number}" for number in range(500)]
    world.apply(Patch([Host(host, "r") for host in hosts]))
    pods = [Instance(f"p{number}", rng.choice(hosts[: width + 5])) for number in range(width)]
    names = [
        (rng.choice([pod.host, pod.host, "box0", None]), rng.choice([pod.id, "p0", None])) for pod in pods * 9
    ]
    events = [Event(1.0, "error_rate", "a", host, None, 1, None, None, id_) for host, id_ in names]
    entry, service = entry_of(index_of(world).rows(events)), listing("a", *pods)
    crowd = [listing(f"b{number}", Instance("p0", "box1")) for number in range(60)]
    unlisted = replace(service, hosts=tuple(dict.fromkeys(pod.host for pod in pods)), instances=None)
    world.apply(Patch(services=[service if is_listed else unlisted, *crowd]))
    wanted = [world.series_named("error_rate", "a", host, None, id_) for host, id_ in names]
    assert any(wanted) and resolved(Samples.read([entry]), world).series.tolist() == wanted


def test_a_dropped_signals_rows_never_count_for_the_subjects_that_growth_gives_its_numbers():
    world = with_pods(bare_world(), "old")
    usual, trials = world.policy, {f"trial_{n}": world.policy.signals["error_rate"] for n in range(30)}
    world = world.with_policy(replace(usual, signals=usual.signals | trials))
    entry = entry_of(index_of(world).rows([of_pod("old", signal) for signal in trials]))
    world = world.with_policy(usual)
    assert world.free_dropped_signals(usual, 0)
    world = world.with_policy(usual)
    assert counted(Samples.read([entry]), world) == [None] * 30
    world.apply(Patch([Host(f"new-{n}", "r") for n in range(5000)]))
    assert world.present[Samples.read([entry]).series].any()
    assert not resolved(Samples.read([entry]), world).series.any()


def test_rows_keep_their_names_however_long_those_are():
    world = with_pods(bare_world(), "old")
    names = random.Random(0).choices([*(f"p{n}" for n in range(20)), "x" * 5000, "y" * 5000], k=400)
    entry = entry_of(index_of(world).rows(list(map(of_pod, names))))
    cutter = Cutter(with_pods(world, "p1", "p2"), ByPartition({0: range(PARTITIONS)}))
    for _ in range(2):
        routed = route_rows(Samples.read([entry]), cutter)
        run = Samples.unpack(routed.run.deal(routed.readers)[0])
        found = [
            world.names_at(series, 0, False)[3] if series else f"stray {run.stray_instances[position]}"
            for position, series in zip(run.positions.tolist(), run.series.tolist(), strict=True)
        ]
        assert found == [name if name in ("p1", "p2") else f"stray {name}" for name in names]


def test_only_its_readers_decode_the_names_of_an_instance_that_is_not_listed_yet(monkeypatch):
    world = with_pods(bare_world(), "old")
    entry = entry_of(index_of(world).rows(list(map(of_pod, ["new", "old", "newer"]))))
    cutter = Cutter(world, ByPartition({0: range(PARTITIONS), 1: range(0), 2: range(PARTITIONS)}))
    monkeypatch.delattr(Samples, "details_at")
    routed = route_rows(Samples.read([entry]), cutter)
    pieces = routed.run.deal(routed.readers)
    assert not routed.run.strays and pieces.keys() == {0, 2} and pieces[0] == pieces[2]
    run, event = Samples.unpack(pieces[0]), of_pod("new")
    assert run.stray_instances == {entry.first: "new", entry.first + 2: "newer"}
    assert run.strays[entry.first] == (event.signal, event.service, event.host, None)


def test_details_of_any_size_are_located_and_cut_ones_are_refused():
    sizes = 0, 15, 16, 31, 32, 255, 256, 70_000
    details = [
        Detail(size, "t" * size, {str(n): "" for n in range(size)}, ("s", None, "h", None), is_unread=True)
        for size in sizes
    ]
    encoded = msgspec.msgpack.encode([[Detail(1, "skipped")], details])
    places = memoryview(forward.locate_details(encoded, [-1, 0], 70_001)).cast("I")
    found = [encoded[start:end] for start, end in zip(places[::2], places[1::2], strict=True) if end]
    assert found == list(map(msgspec.msgpack.encode, details))
    for size in [*range(3000), len(encoded) - 1]:
        with pytest.raises(Malformed, match="details"):
            forward.locate_details(encoded[:size], [-1, 0], 300)
