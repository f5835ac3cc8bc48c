"""A read that fails in one of a gate's processes is answered with its error, and the process goes on."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest

from galewatch.errors import InvalidInput, Unavailable
from galewatch.gate.children.api import READY, ChildReply, ChildRequest
from galewatch.gate.children.child import _Child
from galewatch.gate.children.processes import ChildReplies


@pytest.mark.parametrize(
    ("error", "told"),
    [
        (InvalidInput, InvalidInput),
        (OSError, Unavailable),
        (KeyError, Unavailable),
        (MemoryError, Unavailable),
    ],
)
def test_a_read_that_fails_is_answered_with_its_error(error, told):
    async def read():
        part, reply = mock.Mock(_channels=SimpleNamespace(line=0)), asyncio.Future()
        part._parent.send = lambda sent: reply.set_result(msgspec.msgpack.decode(sent, type=ChildReply))
        handlers = {READY: mock.AsyncMock(side_effect=error("planted"))}
        async with asyncio.TaskGroup() as part._tasks:
            _Child._begin(part, ChildRequest(1, [0], READY.name, msgspec.msgpack.encode(None)), handlers)
        with pytest.raises(told, match="planted"):
            await ChildReplies([reply], READY.reply.decode).all()

    asyncio.run(read())
