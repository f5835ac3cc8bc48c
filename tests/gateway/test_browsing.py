"""What the console browses is whole, and as new as the request."""

import asyncio
import json
from unittest import mock

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.portrait import portray
from galewatch.gate import api
from galewatch.gate.dealer.members import racks
from galewatch.gateway.api.browse import samples, search
from galewatch.gateway.backend.names import Names
from galewatch.gateway.http import http
from galewatch.log.entries import Kind
from galewatch.log.ledger.tokens import Grant
from tests.cluster import small_inventory
from tests.gate.rig import Rig
from tests.gate.server.test_names import OneGate
from tests.gate.test_facts_set_aside import frame_of

POLICY = b"""format: 1
signals: {errors: {of: instance}}
conditions: {bad: {signal: errors, fires: {above: 10}, clears: {below: 1}}}
actions: {fix: {target: host, when: [{condition: bad, is: firing}]}}
"""


def backend_of(rig, gates):
    """A gateway's, with its real copy of the names. The rig is its gate and its log."""

    async def ask_any(method, asked):
        if method is not api.EXPLAIN:
            return racks(rig.gate.world.topology)
        of = "host" if asked.target in rig.gate.world.targets["host"] else "service"
        return [api.Explanation(portray(rig.gate.shards[0].observations, of, asked.target), {})]

    async def entries_at(first, count):
        return [entry for entry in rig.entries if entry.last >= first and entry.first < first + count]

    backend = mock.Mock(names=Names(gates), log_readers=asyncio.Lock())
    backend.gates.ask_any, backend.settings.policy = ask_any, rig.gate.world.policy
    backend.log = mock.AsyncMock(entries_at=entries_at)
    backend.log.status.return_value.expired.position = 0
    backend.tokens.find.return_value = Grant("reader", "digest", ["read"])
    return backend


async def get(route, backend, gates, query):
    request = make_mocked_request("GET", f"/?{query}", {"Authorization": "Bearer t"}, app=web.Application())
    request.app[http.BACKEND] = backend
    request[http._HEAD] = replace(gates.head(), position=gates.gate.clock.position)
    return json.loads((await route(request)).body)


@pytest.mark.parametrize("has_refreshed", [True, False])
def test_a_search_finds_a_host_whose_patch_was_answered(monkeypatch, has_refreshed):
    async def found():
        backend = backend_of(rig := Rig(), gates := OneGate(rig, monkeypatch))
        await get(search.get_search, backend, gates, "q=newcomer")
        rig.patch(hosts=[{"id": "newcomer", "rack": "newcomers"}])
        if has_refreshed:
            await backend.names.refresh(gates.head().index)
        return await get(search.get_search, backend, gates, "q=newcomer")

    assert [one["of"] for one in asyncio.run(found())["rows"]] == ["host", "rack"]


@pytest.mark.parametrize("instances", [60, 100])
def test_samples_has_all_of_a_services_instances(monkeypatch, instances):
    async def count():
        backend, before, found = backend_of(rig, gates), rig.head + 1, 0
        while before:
            page = await get(samples.get_samples, backend, gates, f"of=service&target=s1&before={before}")
            before, found = page["before"], found + sum(len(one["samples"]) for one in page["series"])
        return found

    rig = Rig(inventory=small_inventory(100))
    gates, hosts = OneGate(rig, monkeypatch), [f"h{n}" for n in range(instances)]
    rig.move("s1", *hosts)
    events = [Event(rig.time, "error_rate", "s1", host, value=0) for host in hosts]
    rig.append(Kind.EVENTS, *frame_of(rig, *events))
    assert asyncio.run(count()) == instances


@pytest.mark.parametrize("query", ["of=service&target=new", "of=host&target=h1"])
def test_samples_has_each_pod_that_reported_by_its_id_before_it_had_a_number(monkeypatch, query):
    async def lines():
        return (await get(samples.get_samples, backend_of(rig, gates), gates, query))["series"]

    rig = Rig(POLICY)
    gates, before = OneGate(rig, monkeypatch), rig.index().copy()
    pods = [{"id": name, "host": "h1"} for name in "ab"]
    rig.patch(services=[{"id": "new", "group": "retail", "tenant": "t0", "version": "v1", "instances": pods}])
    events = [Event(rig.time, "errors", "new", value=1, instance=name) for name in "aab"]
    rig.append(Kind.EVENTS, pack_frame([before.rows(events)]), 3)
    found = [(one["instance"], one["host"], len(one["samples"])) for one in asyncio.run(lines())]
    assert found == [("a", "h1", 2), ("b", "h1", 1)]
