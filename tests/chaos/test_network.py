"""A partition that let bytes through would make every chaos run pass for nothing."""

import asyncio
import contextlib

import pytest

from galewatch_lab.chaos.network import Network


@contextlib.asynccontextmanager
async def connected():
    """A network, and both ends of a connection that `a` opened to `b` through it."""
    accepted = asyncio.Queue()
    async with Network() as network:
        await network.attach("a")
        proxy, hosts, port = await network.attach("b"), network.hosts, network.port
        async with await asyncio.start_server(lambda *end: accepted.put_nowait(end), hosts["b"], port):
            a = await asyncio.open_connection(proxy, port, local_addr=(hosts["a"], 0))
            b = await accepted.get()
            with contextlib.closing(a[1]), contextlib.closing(b[1]):
                yield network, a, b


def test_a_one_way_cut_holds_one_direction_until_the_last_cut_ends():
    async def scenario():
        async with connected() as (network, (a_reads, a_writes), (b_reads, b_writes)):
            with network.cut([("b", "a")]):
                with network.cut([("b", "a")]):
                    b_writes.write(b"held\n")
                a_writes.write(b"passes\n")
                assert await b_reads.readline() == b"passes\n"
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(a_reads.readline(), 0.3)
            assert await a_reads.readline() == b"held\n"

    asyncio.run(scenario())


def test_a_reset_loses_what_was_held():
    async def scenario():
        async with connected() as (network, (_, a_writes), (b_reads, _)):
            with network.cut([("a", "b")]):
                a_writes.write(b"lost\n")
                network.reset([("a", "b")])
            assert await b_reads.read() == b""

    asyncio.run(scenario())
