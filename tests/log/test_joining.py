"""Routine records share an entry, and each keeps its own position, index and answer."""

import asyncio
import contextlib
import itertools
import random
import signal

import msgspec
import pytest

from galewatch.cluster.config import LocalMachine, Port, parse_lineage
from galewatch.errors import InvalidInput, Unavailable
from galewatch.log import api, messages, records
from galewatch.log.entries import Appended, BatchStored, Entry, FrameBatch, Kind
from galewatch.log.joiner import RecordJoiner
from galewatch.log.ledger import joined
from galewatch.log.ledger.basis import Basis, Outdated
from galewatch.log.ledger.ledger import ORIGIN
from galewatch.log.requests import Declined
from galewatch.log.segment import Segment, Span, mend
from galewatch.log.server.zone_writes import ZoneWrites
from galewatch.log.settings import LogSettings
from galewatch.log.storage.survey import PROMISES, Promises
from galewatch.log.storage.tail import Tail
from galewatch.recovery.remains import Remains
from galewatch.wire.rpc import Link
from tests.log.processes import Processes, eventually
from tests.log.serving.test_routing import Loop
from tests.log.stage import Stage, matching_marks, record


def together(*payloads):
    return msgspec.msgpack.encode(joined.Records(0, list(payloads)))


def confirm(stage, rules=joined.FIRST_RULES):
    for mark in matching_marks(rules):
        stage.write(mark, kind=Kind.MARK)
    stage.run(0.5)


@pytest.fixture
def stage():
    confirm(stage := Stage.running())
    return stage


def in_one_round(stage, *writes):
    """Each write is a kind, a payload, and perhaps batches and a basis. Returns their requests' numbers."""
    requests = [next(stage.requests) for _ in writes]
    for request, write in zip(requests, writes, strict=True):
        stage.members[stage.leader].append(request, *write)
    stage.settle()
    return requests


def write_round(stage, *writes):
    """Returns the entries that the writes became, as members store them, and each write's answer."""
    tail = stage.members[stage.leader].store.tail
    before, requests = tail.last.index, in_one_round(stage, *writes)
    return tail.between(before, tail.last.index), [stage.answers[request] for request in requests]


def reports(count):
    return [(Kind.RECORD, record("report", number)) for number in range(count)]


def test_a_rounds_routine_records_share_an_entry_after_its_frames_with_patches_first(stage):
    payloads = [record("report", 0), record("change", 1), record("change", 2), record("steps", 3)]
    entries, answers = write_round(
        stage,
        (Kind.RECORD, payloads[0]),
        (Kind.EVENTS, b"frame", [FrameBatch(5)]),
        (Kind.RECORDS, together(*payloads[1:3])),
        (Kind.RECORD, payloads[3]),
    )
    assert [entry.kind for entry in entries] == [Kind.EVENTS, Kind.RECORDS, Kind.TICK]
    parts = joined.split(entries[1:2])
    assert [part.payload for part in parts] == [*payloads[1:3], payloads[0], payloads[3]]
    assert [answers[0], *answers[2:]] == [
        Appended(parts[2].index, [BatchStored(parts[2].first, 1)]),
        Appended(parts[1].index, [BatchStored(parts[0].first, 2)]),
        Appended(parts[3].index, [BatchStored(parts[3].first, 1)]),
    ]
    assert stage.members[stage.leader].store.ledger.latest.edit == parts[1].index


def test_an_order_is_neither_joined_nor_overtaken(stage):
    entries, _ = write_round(stage, *reports(2), (Kind.RECORD, record("hold", 0)), *reports(2))
    assert [entry.kind for entry in entries] == [Kind.RECORDS, Kind.RECORD, Kind.RECORDS, Kind.TICK]


def test_a_record_with_an_outdated_basis_is_declined_alone(stage):
    entries, answers = write_round(stage, *reports(2), (Kind.RECORD, record("change", 0), (), Basis(-1, 0)))
    assert entries[0].count == 2 and answers[2].outdated
    assert stage.members[stage.leader].store.ledger.latest.edit == 0


@pytest.mark.parametrize(
    "payload",
    [together(), together(record("hold", 0)), together(record("report", 0), record("change", 0)), b"x"],
)
def test_only_routine_records_of_one_type_may_be_sent_joined(stage, payload):
    with pytest.raises(InvalidInput):
        stage.submit(payload, kind=Kind.RECORDS)


def joins(stage):
    entries, (*_, answer) = write_round(stage, *reports(2), (Kind.RECORDS, together(record("report", 0))))
    assert isinstance(answer, Appended) == (entries[0].kind is Kind.RECORDS)
    return isinstance(answer, Appended)


def test_nothing_is_joined_before_the_hand_over():
    confirm(stage := Stage.running(), joined.FIRST_RULES - 1)
    assert not joins(stage)


def test_nothing_is_joined_while_a_member_runs_the_release_before():
    stage = Stage(5)

    def as_the_release_before(to, message):
        if isinstance(message, messages.HeartbeatReply) and message.sender == "e":
            stage.members[to].receive(msgspec.structs.replace(message, is_after_0_9=False))
            return True
        return False

    stage.hold = as_the_release_before
    stage.start(*"abcde")
    stage.until(lambda: stage.leader)
    while stage.leader == "e":
        stage.members["e"].hand_over()
        stage.run(1)
    confirm(stage)
    assert not joins(stage)
    stage.hold = lambda *_: False
    stage.run(0.5)
    assert joins(stage)


def test_a_new_leader_goes_on_joining_though_a_member_is_down(stage):
    for _ in range(60):  # The permission is then only in the snapshot.
        stage.write()
    stage.lose_power(*stage.names)
    stage.start(*stage.names[:4])
    stage.write()
    assert joins(stage)


def stored_promises(stage, name):
    synced = stage.disks[name].synced_files[PROMISES].synced
    return records.decode(msgspec.msgpack.Decoder(Promises), synced)[0]


def is_barred(stage, name):
    """Earlier releases exit if the promises name another cluster than theirs."""
    promises = stored_promises(stage, name)
    return promises.cluster != promises.lineage


def test_earlier_releases_are_barred_from_a_disk_only_once_the_log_may_join():
    confirm(stage := Stage.running(), joined.FIRST_RULES - 1)
    assert not any(is_barred(stage, name) for name in stage.names)
    confirm(stage := Stage.running())
    assert all(is_barred(stage, name) for name in stage.names)


@pytest.mark.parametrize("writes", [0, 60], ids=["from entries", "from a snapshot"])
@pytest.mark.parametrize("loses_all", [False, True])
def test_a_disk_that_lost_its_promises_bars_earlier_releases_again(stage, writes, loses_all):
    for _ in range(writes):
        stage.write()
    stage.lose_power(name := stage.cast[-1])
    disk = stage.disks[name]
    for file in disk.names() if loses_all else [PROMISES]:
        disk.remove(file)
    stage.start(name)
    stage.converge()
    assert is_barred(stage, name)


@pytest.mark.parametrize("lineage", ["c0ffee", "c0ffee-77"])
def test_earlier_releases_read_the_bar_as_part_of_the_clusters_id(lineage):
    barred = Promises(lineage).barring_earlier_releases()
    cluster_id, generation = parse_lineage(barred.cluster)
    assert "upgrade this machine" in cluster_id and generation == parse_lineage(lineage)[1]
    assert barred.lineage == lineage and barred.barring_earlier_releases() is barred


def test_an_uncommitted_joined_entry_gives_way_to_entries_that_end_inside_it(stage):
    old, *others = stage.cast
    write_round(stage, *reports(5))
    stage.partition([old], others)
    lost = in_one_round(stage, *reports(30))
    stage.until(lambda: stage.leader != old and stage.leader)
    write_round(stage, *reports(3))
    stage.heal()
    log = stage.converge()
    assert sum(entry.payload.startswith(record("report", 0)[:-1]) for entry in log) == 5 + 3
    assert all(isinstance(stage.answers[request], Declined) for request in lost)
    stage.lose_power(old)
    stage.start(old)
    assert stage.members[old].store.promises.doubt is None


def test_sealed_joined_entries_are_read_from_any_record_mended_and_salvaged(stage, tmp_path):
    for count in range(2, 62):
        write_round(stage, *reports(count % 7 + 2))
    log, name = stage.converge(), stage.leader
    assert [entry.index for entry in log] == list(range(1, len(log) + 1))
    for entry in log:
        assert stage.read(name, Span(entry.index, None, 1))[0] == entry
        assert not entry.count or [e for e in stage.read(name, Span(entry.first, 1, 1)) if e.count] == [entry]
    disk = stage.disks[name]
    sealed = disk.ending(".segment")[0]
    whole = disk.read(sealed, 0, disk.size(sealed))
    assert (
        mend(Segment.named(sealed), [bytes(600) + whole[600:], whole[:1500] + bytes(len(whole) - 1500)])
        == whole
    )
    stage.run(1)
    (tmp_path / "log").mkdir()
    for file in disk.names():
        (tmp_path / "log" / file).write_bytes(disk.read(file, 0, disk.size(file)))
    assert Remains.read(tmp_path).latest().last == stage.members[name].store.tail.last


def test_a_follower_that_is_always_one_large_round_behind_is_keeping_up(stage):
    slow, late = stage.cast[-1], []
    stage.hold = lambda to, message: to == slow and isinstance(message, messages.Append)
    for _ in range(40):
        write_round(stage, (Kind.RECORDS, together(*[record("report", 0)] * 600)))
        stage.run(0.06)
        for to, message in late:
            stage.members[to].receive(message)
        late, stage.held = stage.held, []
    assert stage.members[slow].ready


@pytest.mark.parametrize("seed", range(20))
def test_the_tail_gives_any_record_that_an_unjoined_one_would(seed):
    rng, tail = random.Random(seed), Tail(ORIGIN, LogSettings())
    for _ in range(30):
        last, count = tail.last, rng.choice([0, 1, 2, 9])
        kind = {0: Kind.MARK, 1: Kind.RECORD}.get(count, Kind.RECORDS)
        payload = together(*[rng.randbytes(4) for _ in range(count)])
        tail.append(Entry(last.index + max(count, 1), 1, last.last + 1, count, 0, 0, kind, [], [], payload))
    plain = Tail(ORIGIN, LogSettings())
    for entry in joined.split(tail.between(0, end := tail.last.index)):
        plain.append(entry)
    for _ in range(100):
        span = Span(rng.randint(1, end + 2), rng.choice([None, 1, 5]), 1 << 20)
        assert span.select(joined.split(tail.read(span, end))) == span.select(plain.read(span, end))


def test_a_client_joins_only_like_records_and_answers_each():
    sent, bases = [], [Basis(1, 1), Basis(1, 1), Basis(0, 1), Basis(1, 1), Basis(0, 1)]

    async def send(write, resend):
        sent.append(count := len(joined.unpack(write.payload).payloads))
        if write.basis.generation == 0:
            raise Outdated("behind")
        return Appended(50, [BatchStored(100, count)])

    async def scene():
        joiner = RecordJoiner(send)
        answers = [joiner.add(api.Write(Kind.RECORD, b"x", [], basis), b"change", True) for basis in bases]
        answers[1].cancel()
        return await asyncio.gather(*answers, return_exceptions=True)

    answers = asyncio.run(scene())
    assert sent == [3, 2]
    assert answers[::3] == [Appended(48, [BatchStored(100, 1)]), Appended(50, [BatchStored(102, 1)])]
    assert isinstance(answers[2], Outdated) and isinstance(answers[4], Outdated)


def test_a_member_passes_a_lone_record_on_at_once_and_joins_those_that_follow_closely():
    sent = []

    async def send(write, _):
        count = len(joined.unpack(write.payload).payloads) if write.kind is Kind.RECORDS else 1
        sent.append((round(asyncio.get_running_loop().time(), 4), count))
        return Appended(count, [BatchStored(1, count)])

    async def scene():
        joiner = RecordJoiner(send, gap_s=0.005)
        for gap_s in 0.001, 0.001, 0.001, 0.1, 0.1:
            joiner.add(api.Write(Kind.RECORD, b"x", []), b"report", True)
            await asyncio.sleep(gap_s)

    with asyncio.Runner(loop_factory=Loop) as runner:
        runner.run(scene())
    assert sent == [(0, 1), (0.005, 3), (0.103, 1)]


def test_records_that_are_given_up_before_they_leave_are_answered():
    async def scene():
        joiner = RecordJoiner(None)
        answer = joiner.add(api.Write(Kind.RECORD, b"x", []), b"report", True)
        joiner.give_up()
        with pytest.raises(Unavailable):
            await answer

    asyncio.run(scene())


def test_a_member_takes_its_zones_records_only_while_it_follows_a_leader(stage):
    async def scene():
        leader, follower, *others = stage.cast
        report, unanswered = api.Write(Kind.RECORD, record("report", 0), []), asyncio.Event()
        with pytest.raises(Unavailable):
            ZoneWrites(stage.members[leader], None).on_write(report)
        zone_writes = ZoneWrites(stage.members[follower], lambda _: unanswered.wait())
        answer = zone_writes.on_write(report)
        zone_writes.tick()
        await asyncio.sleep(0.01)
        assert not answer.done()
        stage.cut = {(follower, name) for name in (leader, *others)}  # It still hears them.
        stage.run(0.5)
        zone_writes.tick()
        with pytest.raises(Unavailable):
            await asyncio.wait_for(answer, 60)
        with pytest.raises(Unavailable):
            zone_writes.on_write(report)

    asyncio.run(scene())


def test_real_members_join_and_relay_records_whichever_of_them_fails(tmp_path):
    async def scene():
        async with Processes(tmp_path, relay_bytes_per_s=0) as cluster:
            client, numbers = cluster.client(), itertools.count()
            if await cluster.settled() == "n1":  # That is the member of the client's zone.
                await eventually(lambda: gives_way(client))
            await cluster.allow_joining()
            basis = await cluster.basis()

            async def write_and_read_back(record_type, basis):
                payloads = [record(record_type, next(numbers)) for _ in range(50)]
                writes = [
                    client.append(Kind.RECORD, payload, resend=True, basis=basis) for payload in payloads
                ]
                for payload, answer in zip(payloads, await asyncio.gather(*writes), strict=True):
                    entry = (await client.entries(answer.index, wait_s=30))[0]
                    assert (entry.index, entry.kind, entry.payload) == (answer.index, Kind.RECORD, payload)
                    assert entry in await client.entries_at(answer.verdicts[0].first, 1)
                return True

            async def write_both_ways():
                await eventually(lambda: write_and_read_back("change", basis))
                await eventually(lambda: write_and_read_back("report", None))

            await write_both_ways()
            link = Link(LocalMachine.load(tmp_path, "outside"), cluster.cluster.machines[0], Port.LOG)
            with contextlib.closing(link):
                report = api.Write(Kind.RECORD, record("report", -1), [])
                answer = await eventually(lambda: link.call(api.THROUGH_ZONE, report, 30))
                assert (await client.entries(answer.index, wait_s=30))[0].payload == report.payload
                with pytest.raises(InvalidInput):
                    await link.call(api.THROUGH_ZONE, api.Write(Kind.RECORD, record("hold", 0), []), 30)
            leader = await cluster.settled()
            cluster.running["n1"].send_signal(signal.SIGSTOP)
            await write_both_ways()
            cluster.stop(leader)
            await write_both_ways()
            folders = [Remains.read(cluster.data(name).parent) for name in cluster.running]
            assert any(entry.count == 50 for folder in folders for entry in folder.unsealed.values())

    async def gives_way(client):
        await client.hand_over("n1")
        return True

    asyncio.run(scene())
