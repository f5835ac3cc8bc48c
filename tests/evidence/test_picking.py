"""A consumer that picks its rows out of opened frames gets what it would if every row had been routed."""

import random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from galewatch.errors import Malformed
from galewatch.evidence.event import NO_HOST, NO_INSTANCE, Event
from galewatch.evidence.frames import frame as frames
from galewatch.evidence.frames import listed_rows, provenance
from galewatch.evidence.frames.dealing import route_rows
from galewatch.evidence.frames.frame import Detail, Frame, Rows, pack_frame
from galewatch.evidence.frames.opened import OpenedRun, frames_in, gathered
from galewatch.evidence.frames.picking import RowPicker
from galewatch.evidence.frames.planning import RowPlanner
from galewatch.evidence.frames.samples import Samples
from galewatch.gate.dealer.transport import shares_of
from galewatch.log.entries import Entry, FrameBatch, Kind
from galewatch.native import pick
from galewatch.native.fold import IS_UP
from galewatch.native.planes import Packed
from galewatch.policy.inventory import Instance, Patch, Removed, Service
from galewatch.policy.slices.audience import ByGroup, ByPartition
from galewatch.policy.slices.cutter import Cutter
from tests.policy.test_naming import entry_of, index_of
from tests.policy.test_topology import founded

CONSUMERS = range(3)


def random_batch(world, rng, stated=None):
    """It has rows of any named series and of none, numbers that pack badly, and every optional column."""
    count, named = int(rng.integers(1, 400)), np.concatenate(list(world.catalog.named_series()))
    series = rng.choice(named, count) * (rng.random(count) < 0.95)
    value = np.where(
        rng.random(count) < rng.choice([0, 0.05, 1]), rng.random(count), rng.integers(0, 99, count)
    )

    def column(*numbers):
        return rng.choice([0, *numbers], count) if rng.random() < 0.4 else None

    is_of_instance = [world.catalog.block_of(one).of == "instance" and one > 0 for one in series.tolist()]
    pods = column(NO_INSTANCE, NO_HOST, 2**32 - 1)
    details = [
        Detail(row, "v2", {"disk": "a"}, (signal, f"s{row % 9}", f"h{row % 7}", None), instance=f"p{row % 3}")
        for row, signal in enumerate(rng.choice(["error_rate", "deploy", "burn_in", "other"], count).tolist())
        if rng.random() < 0.2
    ]
    return Rows(
        series,
        1e9 + rng.integers(0, 900, count) / 1e3,
        value,
        details,
        world.catalog.version,
        variants=column(5, 1 << 48),
        pods=None if pods is None else pods * is_of_instance,
        kinships=column(7, provenance.LABELLED | 7, provenance.COUNTED),
        targets=column(9, 9 | IS_UP),
        stated=stated,
    )


def entries_of(frames_batches, rng):
    """The log has skipped some batches, and there are gaps between frames."""
    first = 1
    for index, batches in enumerate(frames_batches, 1):
        skipped = [number for number in range(1, len(batches)) if rng.random() < 0.2]
        count = sum(len(rows.series) for number, rows in enumerate(batches) if number not in skipped)
        sizes = [FrameBatch(len(rows.series)) for rows in batches]
        yield Entry(index, 1, first, count, index, 0, Kind.EVENTS, sizes, skipped, pack_frame(batches))
        first += count + int(rng.integers(0, 3))


def contents(run):
    columns = [
        np.zeros_like(run.series) if one is None else one for one in (*run.columns, *run.optional_columns)
    ]
    words = run.versions, run.strays, run.stray_instances, run.labels
    return [column.tobytes() for column in columns], words, list(map(run.time_at, run.positions.tolist()))


@pytest.mark.parametrize("seed", range(24))
def test_picked_rows_are_the_routed_rows(seed, monkeypatch):
    """Most frames list their rows. With the first seeds no service ever changes its kind of instances."""
    monkeypatch.setattr(pick, "_CELL_BITS", [15, 4][seed % 2])
    monkeypatch.setattr(listed_rows, "LISTED_ANYWAY", 600)
    rng, draw, world = np.random.default_rng(seed), random.Random(seed), founded(30)
    by_group = ByGroup({consumer: world.groups[consumer::3] for consumer in CONSUMERS})
    cutter = Cutter(world, by_group if seed % 3 else ByPartition(dict(enumerate(shares_of(3)))))
    planner = RowPlanner(cutter, sends_frames=True)
    pickers = [RowPicker(planner.opening(consumer)) for consumer in CONSUMERS]
    hosts, tenant, met = list(world.targets["host"]), next(iter(world.targets["tenant"])), 0
    for _ in range(15):
        stated = listed_rows.StatedSeries(world.catalog, world.policy.signals)
        batches = [[random_batch(world, rng, stated) for _ in range(draw.randint(1, 3))] for _ in range(3)]
        for name in (f"s{number}" for number in draw.sample(range(9), draw.choice([0, 3]))):
            pods = tuple(
                Instance(f"p{number}", draw.choice(hosts[:7])) for number in range(draw.randint(1, 3))
            )
            places = tuple(dict.fromkeys(pod.host for pod in pods))
            moved = Service(name, draw.choice(world.groups), tenant, places, "v1")
            patch = Patch(
                services=[draw.choice([moved, replace(moved, instances=pods)]) if seed >= 12 else moved]
            )
            if name in world.topology and draw.random() < 0.2:
                patch = Patch(remove=Removed(services=[name]))
            cutter.cut(patch, world.apply(patch))
        entries = list(entries_of(batches, rng))
        routed = route_rows(Samples.read(entries), cutter)
        wanted = routed.run.deal(routed.readers, cutter.audience.everyone)
        planner.begin(OpenedRun.read(entries))
        bare = [Frame(entry).only_columns() for entry in entries]
        for consumer, plan in planner.finish().items():
            overlapping = [OpenedRun.read(bare[:2]).content, OpenedRun.read(bare[1:]).content]
            picked = pickers[consumer].pick(replace(plan, frames=overlapping))
            assert contents(picked) == contents(Samples.unpack(wanted[consumer]))
            met += bool(plan.withheld and plan.named)
    assert met or seed < 12


def plain_frame(world, count=1000, first=1):
    series = np.resize(world.series["error_rate"][world.topology.live("instance")], count)
    payload = pack_frame([Rows(series, np.ones(count), np.arange(count) / 4, [], world.catalog.version - 1)])
    return Entry(first, 1, first, count, 1.0, 0, Kind.EVENTS, [FrameBatch(count)], [], payload)


def plans_for(entries, world):
    planner = RowPlanner(Cutter(world, ByPartition(dict(enumerate(shares_of(3))))), sends_frames=False)
    planner.begin(OpenedRun.read(entries))
    return planner.finish(), RowPicker(planner.opening(0))


def test_a_plan_does_not_grow_with_the_plain_rows_that_it_is_for():
    world = founded(30)
    few, many = (plans_for([plain_frame(world, count)], world)[0] for count in (70_000, 700_000))
    assert len(msgspec.msgpack.encode(few)) == len(msgspec.msgpack.encode(many)) < 200


def test_a_frame_that_lists_its_rows_is_opened_only_after_a_change_that_its_gateway_could_not_foresee(
    monkeypatch,
):
    monkeypatch.setattr(listed_rows, "LISTED_SERIES_MIN", 0)
    world = founded(30)
    service, policy = world.topology["s0"], world.policy
    events = [
        Event(1.0, signal, "s0", service.hosts[0], None, 1, "v2") for signal in ("error_rate", "deploy")
    ]
    entry, cutter = entry_of(index_of(world).rows(events)), Cutter(world, ByPartition({0: range(64)}))
    planner = RowPlanner(cutter, sends_frames=False)

    def named_after(patch):
        """Returns the positions of the rows that came by name, and whether the frame was opened."""
        cutter.cut(patch, cutter.world.apply(patch))
        planner.begin(run := OpenedRun.read([entry]))
        (piece,) = planner.finish()[0].named
        assert piece.versions == {2: "v2"}
        return Samples.unpack(piece).positions.tolist(), bool(run.frames[0].opening)

    assert named_after(Patch(services=[replace(service, hosts=service.hosts[1:])])) == ([2], False)
    fact = replace(policy.signals["error_rate"], role="fact")
    cutter.follow_policy(
        cutter.world.with_policy(replace(policy, signals=policy.signals | {"error_rate": fact}))
    )
    assert named_after(Patch()) == ([1, 2], True)
    cutter.follow_policy(cutter.world.with_policy(policy))
    assert named_after(Patch()) == ([2], False)
    listing = replace(service, hosts=service.hosts[:1], instances=(Instance("pod", service.hosts[0]),))
    assert named_after(Patch(services=[listing])) == ([1, 2], True)


def test_a_plan_with_other_frames_than_its_own_is_refused():
    world = founded(30)
    entries = [plain_frame(world, 10, first) for first in (1, 11, 21)]
    plans, picker = plans_for(entries, world)
    for given in entries[:2], entries[::2], entries[1:]:
        with pytest.raises(Malformed, match="not the planned ones"):
            picker.pick(replace(plans[0], frames=[OpenedRun.read(given).content]))


def with_values(entry, packed):
    stored = frames._stored.decode(entry.payload)
    columns = msgspec.msgpack.decode(frames.zstd.decompressor.decompress(stored.columns))
    content = frames.zstd.compressor.compress(msgspec.msgpack.encode([*columns[:2], packed]))
    return replace(entry, payload=msgspec.msgpack.encode(replace(stored, columns=content)))


def test_patches_of_values_may_come_in_any_order():
    rows, values = np.array([7, 2, 9, 2, 0], "<u4"), np.array([0.7, 0.1, 0.9, 0.2, 0.01])
    entry = with_values(plain_frame(founded(30), 10), Packed(5, b"", 1e3, rows.tobytes(), values.tobytes()))
    positions = np.array([1, 3, 4, 8])
    (*_, picked), _ = gathered([frames_in(OpenedRun.read([entry]).content)], positions)
    assert picked.tolist() == Samples.read([entry]).value[positions - 1].tolist() == [0.01, 0.2, 0.005, 0.7]


@pytest.mark.parametrize(
    "packed",
    [
        Packed(0, b"123"),
        Packed(0, b"", 1e3, (10).to_bytes(4, "little"), bytes(8)),
        Packed(0, b"", 1e3, bytes(4)),
    ],
)
def test_a_frame_that_one_process_cannot_read_cannot_be_opened(packed):
    entry = with_values(plain_frame(founded(30), 10), packed)
    for read in Samples.read, lambda entries: OpenedRun.read(entries).content:
        with pytest.raises(Malformed, match="does not fit its rows"):
            read([entry])
