"""A child's stream never waits to send, and keeps its messages whole and in order."""

import asyncio
import random
import socket

import pytest
import uvloop

from galewatch.gate.children.streams import ChildStream


@pytest.fixture
def ends():
    streams = [ChildStream(end.detach()) for end in socket.socketpair()]
    yield streams
    for stream in streams:
        stream._socket.close()


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
def test_far_more_than_a_socket_holds_is_sent_before_any_is_read(ends, run):
    rng, (near, far) = random.Random(0), ends
    sent = [rng.randbytes(rng.choice([0, 1, 7, 9, 1000, 1 << 20])) for _ in range(150)]
    for message in sent[:100]:
        near.send(message)

    async def read():
        received, rest = [], sent[100:]
        async for message in far.messages():
            received.append(message)
            if rest:
                near.send(rest.pop(0))
            if len(received) == len(sent):
                break
        return received

    assert run(read()) == sent


def test_both_directions_end_when_the_other_end_goes(ends):
    near, far = ends
    far._socket.close()
    with pytest.raises(EOFError):
        near.send(b"lost")
    with pytest.raises(EOFError):
        near.receive()
