"""A read that fails in one of a gate's processes is answered with its error, and the process goes on."""

import asyncio
from unittest import mock

import pytest

from galewatch.errors import InvalidInput, Unavailable
from galewatch.gate.pipeline import requests
from galewatch.gate.pipeline.api import READY, Replies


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
        replies, handlers = Replies(1), {READY: mock.AsyncMock(side_effect=error("planted"))}
        replies.futures[0].set_result(await requests.answer(handlers, READY, None))
        with pytest.raises(told, match="planted"):
            await replies.all()

    asyncio.run(read())
