"""An instant query to the `prometheus` setting's server."""

import asyncio
import contextlib
import re
from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace
from typing import TypeVar

import msgspec
from aiohttp import FormData
from yarl import URL

from galewatch.actuators.http import Answer, Caller
from galewatch.errors import InvalidInput
from galewatch.policy.promql_text import union_of

T = TypeVar("T")

PATH = "api/v1/query"
CAUSE_MAX = 500
GET_BYTES_MAX = 8000
"""The usual proxies take a URL of this length."""
QUERY_BYTES_MAX = 16_000
"""By default, VictoriaMetrics takes a query of 16 KiB."""
_WHOLE_ANSWERS = {"partial_response": "false", "deny_partial_response": "1"}
"""Thanos and VictoriaMetrics then fail if a store does not answer. Other servers ignore these."""


_QUOTATION = re.compile(r'"(?:[^"\\]|\\.)*+"')
_QUOTATION_MAX = 80
_FAILURE_BYTES_MAX = 256 << 10


class _Failure(msgspec.Struct):
    error: str


async def request(caller: Caller, base: URL, path: str, parameters: Mapping[str, str]) -> Answer:
    """Sends a GET, which is all that a read-only proxy takes, or a POST if the URL would be too long."""
    url = (base / path).with_query({**_WHOLE_ANSWERS, **base.query, **parameters})
    if len(url.raw_path_qs) <= GET_BYTES_MAX:
        return await caller.call("GET", url)
    answer = await caller.call("POST", url.without_query_params(*parameters), FormData(dict(parameters)))
    if answer.status in (403, 404, 405, 413, 501):
        raise InvalidInput(
            f"it is too long for a GET, and {base.origin()} answered {answer.status} to a POST."
            f" Let your proxy pass a POST to /{path}, or move part of the query into a recording rule"
        )
    return answer


def in_pieces(parts: Iterable[str]) -> list[str]:
    """Joins the operands of an `or` into as few queries as `QUERY_BYTES_MAX` allows."""
    pieces, room = list[list[str]](), 0
    for part in parts:
        if (size := len(f"( or {part})".encode())) > room:
            pieces.append([])
            room = QUERY_BYTES_MAX
        pieces[-1].append(part)
        room -= size
    return list(map(union_of, pieces))


async def send_query(caller: Caller, base: URL, query: str, read: Callable[[bytes], T]) -> T:
    answer = await request(caller, base, PATH, {"query": query})
    return await asyncio.to_thread(read_answer, answer, base, read)


def _unless_long(quotation: re.Match[str]) -> str:
    """VictoriaMetrics quotes the query, and parts of it, before and after the cause of an error."""
    return quotation[0] if len(quotation[0]) <= _QUOTATION_MAX else '"..."'


def read_answer(answer: Answer, base: URL, read: Callable[[bytes], T]) -> T:
    """What `read` makes of the body. Raises `InvalidInput`, whose text has none of the secrets of `base`."""
    answer = replace(answer, url=base)  # The query's own words must stay readable.
    if answer.status != 200:
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            cause = msgspec.json.decode(answer.body[:_FAILURE_BYTES_MAX], type=_Failure).error
            answer = replace(answer, body=_QUOTATION.sub(_unless_long, cause).encode())
        raise InvalidInput(f"{base.origin()} answered {answer.quoted}")
    try:
        return read(answer.body)
    except (InvalidInput, ValueError) as error:
        raise InvalidInput(answer.excerpt(str(error), CAUSE_MAX)) from None
