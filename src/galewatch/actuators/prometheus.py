"""An instant query to the `prometheus` setting's server."""

import asyncio
from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace
from typing import TypeVar
from urllib.parse import quote_plus

from aiohttp import FormData
from yarl import URL

from galewatch.actuators.http import Answer, Caller
from galewatch.errors import InvalidInput

T = TypeVar("T")

PATH = "api/v1/query"
CAUSE_MAX = 500
SHORT_BYTES = 2000
"""Every proxy takes a URL of this length."""


class TooLong(InvalidInput):
    """A proxy has refused a long request, both as a GET and as a POST."""


async def request(caller: Caller, base: URL, path: str, parameters: Mapping[str, str]) -> Answer:
    """By GET, which is all that a read-only proxy takes. By POST if a proxy refuses so long a URL."""
    url = (base / path).with_query({**base.query, **parameters})
    answer = await caller.call("GET", url)
    if len(url.raw_path_qs) <= SHORT_BYTES or _is_from_prometheus(answer):
        return answer
    posted = await caller.call("POST", url.without_query_params(*parameters), FormData(dict(parameters)))
    if not _is_from_prometheus(posted):
        raise TooLong(f"{base.origin()} answered {answer.status} to a GET, and {posted.status} to a POST")
    return posted


def _is_from_prometheus(answer: Answer) -> bool:
    """Proxies refuse a long URL with many a status: 400, 403, 404, 414, 431, 502."""
    return answer.status == 200 or b'"errorType"' in answer.body


def in_pieces(parts: Iterable[str]) -> list[str]:
    """Joins the operands of an `or` into few queries, each short if its operands are."""
    pieces = list[str]()
    for part in parts:
        if pieces and len(quote_plus(joined := f"{pieces[-1]} or {part}")) <= 0.9 * SHORT_BYTES:
            pieces[-1] = joined
        else:
            pieces.append(part)
    return pieces


async def send_query(caller: Caller, base: URL, query: str, read: Callable[[bytes], T]) -> T:
    answer = await request(caller, base, PATH, {"query": query})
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
