"""The server and the client, as real processes with real sockets and files."""

import asyncio
import shutil
import signal

import msgspec
import pytest

from galewatch.cluster.config import LocalMachine
from galewatch.errors import InvalidInput, Unavailable
from galewatch.log.client import LogClient
from galewatch.log.entries import BatchStored, FrameBatch, Kind
from tests.log.processes import Processes, Producer, eventually, free_machine


async def replace(client, old, new):
    async def attempt():
        await client.replace_member(old, new)
        return await client.members()

    return await eventually(attempt)


def test_acknowledged_batches_keep_their_positions_while_leaders_die_freeze_and_lose_their_disks(tmp_path):
    async def scene():
        async with Processes(tmp_path, segment_entries=40) as cluster:
            producers = [Producer(cluster.client(name), name) for name in ("n1", "outside")]
            for how in (signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM):
                leader = await cluster.settled()
                sending = asyncio.gather(*(producer.send(60) for producer in producers))
                await asyncio.sleep(0.03)
                cluster.running[leader].send_signal(how)
                await sending
                if how == signal.SIGTERM:
                    assert cluster.running[leader].wait() == 0
                cluster.stop(leader)
                if how == signal.SIGSTOP:
                    shutil.rmtree(cluster.data(leader))
                cluster.start(leader)
            await cluster.settled()
            for name in cluster.names:
                cluster.stop(name)
            for name in cluster.names[2:]:
                cluster.start(name)
            await cluster.settled()
            for producer in producers:
                await producer.check()

    asyncio.run(scene())


def test_a_minority_refuses_and_says_why(tmp_path):
    async def scene():
        async with Processes(tmp_path, size=3) as cluster:
            leader = await cluster.settled()
            client = cluster.client(leader)
            head = await eventually(client.barrier)
            for name in set(cluster.names) - {leader}:
                cluster.stop(name)
            requests = client.append(Kind.RECORD, b"x", resend=True), client.barrier(), client.barrier()
            for error in await asyncio.gather(*requests, return_exceptions=True):
                assert isinstance(error, Unavailable) and "no working quorum" in str(error)
            status = await client.status()
            assert not status.ready and "majority" in status.waiting_for
            assert len(await client.entries(1)) >= head.index
            assert await client.entries(head.index + 1000, wait_s=0.2) == []

    asyncio.run(scene())


def test_a_client_that_cannot_reach_the_leader_goes_through_a_member_that_can(tmp_path):
    async def scene():
        async with Processes(tmp_path, size=3) as cluster:
            leader = await cluster.settled()
            machines = [
                free_machine(m.name, m.zone) if m.name == leader else m for m in cluster.cluster.machines
            ]
            misled = msgspec.structs.replace(cluster.cluster, machines=machines)
            client = cluster.clients["misled"] = LogClient(
                LocalMachine(tmp_path, misled, machines[-1], tmp_path)
            )
            producer = Producer(client, "p")
            await producer.send(20)
            await producer.check()

    asyncio.run(scene())


def test_one_machine_keeps_order_takes_large_records_and_refuses_nonsense(tmp_path):
    async def scene():
        async with Processes(tmp_path, size=1) as cluster:
            await cluster.settled()
            client = cluster.client("n1")
            sends = [
                client.append(Kind.EVENTS, b"x", [FrameBatch(1, "p", seq)], resend=False)
                for seq in range(1, 201)
            ]
            answers = await asyncio.gather(*sends)
            assert all(isinstance(answer.verdicts[0], BatchStored) for answer in answers)
            large = await eventually(lambda: client.append(Kind.RECORD, bytes(10 << 20), resend=True))
            assert (await client.barrier()).index >= large.index
            assert len((await client.entries(large.index))[0].payload) == 10 << 20
            with pytest.raises(InvalidInput, match="only the leader itself"):
                await client.append(Kind.TICK, b"", resend=False)
            with pytest.raises(InvalidInput, match="start at 1"):
                await client.entries(0)

    asyncio.run(scene())


def test_a_reader_gets_a_damaged_segments_entries_from_a_peer_and_the_file_is_repaired(tmp_path):
    async def scene():
        async with Processes(tmp_path, size=3, segment_entries=20) as cluster:
            await cluster.settled()
            producer = Producer(cluster.client("n1"), "p")
            await producer.send(100)
            await cluster.settled()
            file = min(cluster.data("n1").glob("*.segment"))
            good = file.read_bytes()
            file.write_bytes(good[:200] + b"rot" + good[203:])
            await producer.check()
            await eventually(lambda: asyncio.to_thread(lambda: file.read_bytes() == good))

    asyncio.run(scene())


def test_a_member_that_slept_through_two_replacements_makes_a_majority_with_a_stranger(tmp_path):
    async def scene():
        async with Processes(tmp_path, size=3) as cluster:
            await cluster.settled()
            original, producer = cluster.cluster, Producer(cluster.client(), "p")
            successors = {"n2": free_machine("new2", 1), "n3": free_machine("new3", 2)}
            cluster.configure(
                msgspec.structs.replace(original, machines=[*original.machines, *successors.values()])
            )
            for new in successors.values():
                cluster.start(new.name)
                await eventually(cluster.client(new.name).status)
            cluster.stop("n1")
            for old, new in successors.items():
                await replace(producer.client, old, new)
                cluster.stop(old)
            cluster.stop("new2")
            cluster.configure(original)
            cluster.start("n1")
            await producer.send(1)

    asyncio.run(scene())


def test_the_leader_is_replaced_by_a_machine_that_the_others_were_never_told_of(tmp_path):
    async def scene():
        async with Processes(tmp_path, size=3, segment_entries=20) as cluster:
            old = await cluster.settled()
            producer = Producer(cluster.client(), "p")
            await producer.send(50)
            new = free_machine("new", 0)
            kept = [machine for machine in cluster.cluster.machines if machine.name != old]
            cluster.configure(msgspec.structs.replace(cluster.cluster, machines=[*kept, new]))
            cluster.start("new")

            members, _ = await asyncio.gather(replace(producer.client, old, new), producer.send(50))
            assert members == [*kept[:2], new]
            cluster.stop(old)
            cluster.stop(kept[0].name)
            await producer.send(10)
            await producer.check()

    asyncio.run(scene())


def test_a_reader_stops_going_first_to_a_member_that_was_replaced(tmp_path):
    async def scene():
        async with Processes(tmp_path, size=3) as cluster:
            await cluster.settled()
            client, new = cluster.client(), free_machine("new", 0)
            kept = [machine for machine in cluster.cluster.machines if machine.name != "n1"]
            cluster.configure(msgspec.structs.replace(cluster.cluster, machines=[*kept, new]))
            cluster.start("new")
            await replace(client, "n1", new)
            cluster.running["n1"].send_signal(signal.SIGSTOP)

            async def forgotten():
                await client.status()
                client._shunned_until.clear()
                return client._nearest_first() == ["new", "n2", "n3"]

            await eventually(forgotten)

    asyncio.run(scene())
