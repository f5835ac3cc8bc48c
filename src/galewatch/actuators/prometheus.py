"""An instant query to the `prometheus` setting's server."""

import asyncio
from collections.abc import Callable
from dataclasses import replace
from typing import TypeVar

from yarl import URL

from galewatch.actuators.http import Answer, Caller
from galewatch.errors import InvalidInput

T = TypeVar("T")

PATH = "api/v1/query"
CAUSE_MAX = 500


async def send_query(caller: Caller, base: URL, query: str, read: Callable[[bytes], T]) -> T:
    answer = await caller.call("GET", (base / PATH).with_query({**base.query, "query": query}))
    return await asyncio.to_thread(read_answer, answer, base, read)


def read_answer(answer: Answer, base: URL, read: Callable[[bytes], T]) -> T:
    """What `read` makes of the body. Raises `InvalidInput`, whose text has none of the secrets of `base`."""
    answer = replace(answer, url=base)  # The query's own words must stay readable.
    if answer.status != 200:
        raise InvalidInput(f"{base.origin()} answered {answer.quoted}")
    try:
        return read(answer.body)
    except (InvalidInput, ValueError) as error:
        # Cutting comes last, so that it cannot leave half a password.
        raise InvalidInput(answer.redact(str(error)[: 64 << 10])[:CAUSE_MAX]) from None
