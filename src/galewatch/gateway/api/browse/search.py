"""Finds hosts, racks, tenants and services by a part of their ids.

It reads the names that the gateway already has for numbering events, so it keeps no index. Only the racks'
names come from the gate, once after each change of the inventory.
"""

import asyncio
import functools
from collections.abc import Mapping, Sequence
from itertools import filterfalse
from typing import Literal

import msgspec
from aiohttp import web

from galewatch.errors import InvalidInput
from galewatch.gate.view.listings import RACKS
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.http.http import (
    BACKEND,
    authorize,
    current_names,
    head_of,
    json_response,
    query_limit,
    query_number,
)
from galewatch.ingest.directory import Directory
from galewatch.log.entries import Head
from galewatch.policy.sites.names import prefix_of
from galewatch.policy.sites.stand_ins import is_stand_in

LIMIT_MAX = 500
QUERY_MAX = 1024
WORDS_MAX = 8
NAMES_AT_ONCE = 16_384
"""About a millisecond's work. Evidence goes on arriving between such steps."""

Sort = Literal["host", "rack", "tenant", "service"]

routes = web.RouteTableDef()


class Match(msgspec.Struct, frozen=True):
    of: Sort
    target: str
    note: str = ""


class Matches(msgspec.Struct):
    rows: list[Match]
    """Whole ids and aliases come first."""
    more: bool


@routes.get("/v1/search")
async def get_search(request: web.Request) -> web.Response:
    authorize(request, "read")
    backend, query = request.app[BACKEND], request.query.get("q", "").strip()
    if not 0 < len(query) <= QUERY_MAX or len(query.split()) > WORDS_MAX:
        raise InvalidInput(f"give q: up to {WORDS_MAX} parts of an id, in 1 to {QUERY_MAX} characters")
    offset = query_number(request, "offset", 0, 0, 2**32)
    end = offset + query_limit(request, 50, LIMIT_MAX)
    racks = await _racks(backend).names(head_of(request))
    await backend.names.load_directory()
    await current_names(request, numbers=True)
    catalog, directory = backend.names.index.catalog, backend.names.directory
    names: dict[Sort, Sequence[str]] = {
        "host": catalog.hosts,
        "rack": racks,
        "tenant": catalog.tenants,
        "service": catalog.services,
    }
    found = await find(names, query, _called(directory, query), range(offset, end + 1))
    rows = [_noted(one, directory) for one in found[: end - offset]]
    return json_response(Matches(rows, len(found) > len(rows)))


async def find(
    names: Mapping[Sort, Sequence[str]], query: str, by_alias: list[Match], wanted: range
) -> list[Match]:
    """The wanted places among the names that have every word of the query, in either case."""
    query = query.lower()
    words, whole, partial, count = query.split(), list[Match](), list[tuple[Sort, list[str]]](), 0
    for of, its in names.items():
        aliased = {one.target for one in by_alias if one.of == of}
        for start in range(0, len(its), NAMES_AT_ONCE):
            some = list(its[start : start + NAMES_AT_ONCE])
            # One long text is searched many times faster than its names are one by one.
            text = "\n".join(["", *some, ""]).lower()
            has_whole = f"\n{query}\n" in text
            if has_whole or (count < wanted.stop and all(word in text for word in words)):
                for word in words:
                    some = [name for name in some if word in name.lower()]
                if of == "tenant":
                    some = list(filterfalse(is_stand_in, some))
                if has_whole or aliased:
                    some = [name for name in some if name not in aliased]
                    whole += [Match(of, name) for name in some if name.lower() == query]
                    some = [name for name in some if name.lower() != query]
                partial.append((of, some))
                count += len(some)
            await asyncio.sleep(0)
    first = whole + by_alias
    found, passed = first[wanted.start : wanted.stop], len(first)
    for of, some in partial:
        found += [
            Match(of, name) for name in some[max(0, wanted.start - passed) : max(0, wanted.stop - passed)]
        ]
        passed += len(some)
    return found


def _called(directory: Directory, name: str) -> list[Match]:
    """An alert may name a host by its address, or a service by one of its pods, after its site's prefix."""
    directory, own_name = directory.locate(name)
    prefix, owners = prefix_of(directory.site), directory.owners.get(own_name, ())
    host, services = (
        directory.host_called.get(own_name),
        [owners] if isinstance(owners, str) else sorted(owners),
    )
    found = [Match("host", prefix + host, f"also called {name}")] if host and host != own_name else []
    return found + [
        Match("service", prefix + service, f"has the instance {own_name}") for service in services
    ]


def _noted(match: Match, directory: Directory) -> Match:
    """A name is kept for a while after its subject has left, and its decisions can still be looked up."""
    directory, name = directory.locate(match.target)
    present = {"host": directory.hosts.keys(), "service": directory.services.keys()}.get(match.of)
    has_left = present is not None and name not in present
    return Match(match.of, match.target, "has left the inventory") if has_left else match


class _Racks:
    def __init__(self, backend: Backend) -> None:
        self._gates, self._known, self._as_of = backend.gates, list[str](), (-1, -1)

    async def names(self, head: Head) -> list[str]:
        if self._as_of != (as_of := (head.latest.generation, head.latest.edit)):
            self._known, self._as_of = await self._gates.ask_any(RACKS, head.index), as_of
        return self._known


_racks = functools.cache(_Racks)
