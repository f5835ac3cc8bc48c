"""Sends PromQL to a Prometheus server, in requests whose method and number go by length alone."""

import asyncio
import contextlib
import re
from collections import defaultdict
from collections.abc import Awaitable, Callable, Hashable, Mapping, Sequence
from dataclasses import replace
from typing import TypeVar

import msgspec
from aiohttp import FormData
from yarl import URL

from galewatch.actuators import url_headers
from galewatch.actuators.http import Caller, HttpResponse
from galewatch.errors import InvalidInput
from galewatch.policy.promql_text import union_of

T = TypeVar("T")

PATH = "api/v1/query"
CAUSE_MAX = 500
GET_BYTES_MAX = 8000
"""The usual proxies take a URL of this length."""
QUERY_BYTES_MAX = 16_000
"""By default, VictoriaMetrics takes a query of 16 KiB."""
ROUNDS_MAX = 5
_RESERVED_BYTES = 200
"""A URL needs this much for the API's path and for the parameters that go beside the query."""
_WHOLE_ANSWERS = {"partial_response": "false", "deny_partial_response": "1"}
"""Thanos and VictoriaMetrics then fail if a store does not answer. Other servers ignore these."""


_QUOTATION = re.compile(r'"(?:[^"\\]|\\.)*+"')
_QUOTATION_MAX = 80
_FAILURE_BYTES_MAX = 256 << 10


class _Failure(msgspec.Struct):
    error: str


async def request(caller: Caller, base: URL, path: str, parameters: Mapping[str, str]) -> HttpResponse:
    """Sends a GET, which is all that a read-only proxy takes, or a POST if the URL would be too long."""
    url = (base / path).with_query({**_WHOLE_ANSWERS, **base.query, **parameters})
    if _bytes_sent(url) <= GET_BYTES_MAX:
        return await caller.call("GET", url)
    answer = await caller.call("POST", url.without_query_params(*parameters), FormData(dict(parameters)))
    if answer.status in (403, 404, 405, 413, 501):
        raise InvalidInput(
            f"it is too long for a GET, and {base.origin()} answered {answer.status} to a POST."
            f" Let your proxy pass a POST to /{path}, or move part of the query into a recording rule"
        )
    return answer


def _bytes_sent(url: URL) -> int:
    return len(url.without_query_params(*url_headers.parameters_of(url)).raw_path_qs)


def in_pieces(parts: Sequence[str], base: URL, stamp: str = "", has_others: bool = False) -> list[str]:
    """Joins the operands of an `or` into as few GETs as hold them, or into POSTs if one is too long for that.

    If it takes several pieces, or `has_others` that go with these, each also asks for the `stamp`, which
    `ask_together` needs.
    """
    room, sizes = GET_BYTES_MAX - _RESERVED_BYTES - _bytes_sent(base), list(map(_bytes_in_url, parts))
    if not parts or (sum(sizes) <= room and not has_others):
        return [union_of(parts)] if parts else []
    if max(sizes) > (room := room - _bytes_in_url(stamp)):
        if sum(sizes := list(map(_bytes_in_form, parts))) <= QUERY_BYTES_MAX and not has_others:
            return [union_of(parts)]
        room = QUERY_BYTES_MAX - _bytes_in_form(stamp)
    pieces, left = list[list[str]](), 0
    for part, size in zip(parts, sizes, strict=True):
        if size > left:
            pieces.append([stamp] if stamp else [])
            left = room
        pieces[-1].append(part)
        left -= size
    return list(map(union_of, pieces))


def _bytes_in_url(part: str) -> int:
    return len(URL.build(query={"": f"( or {part})"}).raw_query_string)


def _bytes_in_form(part: str) -> int:
    return len(f"( or {part})".encode())


async def ask_together(
    pieces: Sequence[str],
    ask: Callable[[str], Awaitable[T]],
    stamp_of: Callable[[T], Hashable],
    follow_ups: Callable[[list[T]], list[str]] = lambda _: [],
) -> list[T]:
    """Returns an answer to each piece, all of which have the same stamp and so rest on the same scrapes.

    A scrape may be stored between two requests, and a balancer may spread them over an HA pair. Later rounds
    ask for each piece several times running, so that it reaches every server that takes turns.

    `follow_ups` takes the answers to `pieces`, and returns further pieces, which must have that stamp too.
    """
    by_stamp = defaultdict[Hashable, dict[str, T]](dict)
    wanted, needed_by_stamp = list(pieces), dict[Hashable, list[str]]()
    for repeats in range(1, ROUNDS_MAX + 1):
        for piece in wanted:  # It may grow meanwhile.
            for _ in range(repeats):
                answer = await ask(piece)
                (alike := by_stamp[stamp := stamp_of(answer)])[piece] = answer
                if stamp not in needed_by_stamp and all(map(alike.__contains__, pieces)):
                    further = follow_ups([alike[first] for first in pieces])
                    needed_by_stamp[stamp] = [*pieces, *further]
                    wanted += [new for new in further if new not in wanted]
                if (needed := needed_by_stamp.get(stamp)) and all(map(alike.__contains__, needed)):
                    return [alike[each] for each in needed]
    raise InvalidInput(
        "it is too long for one request, and its pieces' answers rest on different scrapes."
        " Send all of them to one server, or move part of the query into a recording rule"
    )


async def send_query(caller: Caller, base: URL, query: str, read: Callable[[bytes], T]) -> T:
    answer = await request(caller, base, PATH, {"query": query})
    return await asyncio.to_thread(read_answer, answer, base, read)


def _unless_long(quotation: re.Match[str]) -> str:
    """VictoriaMetrics quotes the query, and parts of it, before and after the cause of an error."""
    return quotation[0] if len(quotation[0]) <= _QUOTATION_MAX else '"..."'


def read_answer(answer: HttpResponse, base: URL, read: Callable[[bytes], T]) -> T:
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
