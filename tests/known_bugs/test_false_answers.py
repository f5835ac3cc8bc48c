"""Answers that are partial, stale or guessed, and do not say so."""

import asyncio
import contextlib
import json
from unittest import mock
from zoneinfo import ZoneInfo

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer, make_mocked_request
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.portrait import portray
from galewatch.executor import probes
from galewatch.gate import api, records
from galewatch.gateway.api.browse import samples, search
from galewatch.gateway.backend.names import Names
from galewatch.gateway.http import http
from galewatch.ingest.cells import Spelling, read_time
from galewatch.ingest.directory import Directory
from galewatch.ingest.queries import decode_answer, elements_of
from galewatch.ingest.scrape_dates import Query
from galewatch.ingest.series import SeriesReader
from galewatch.lab.replay.trial import Trial, Window
from galewatch.log.entries import Kind
from galewatch.policy.parse import parse_policy
from tests.cluster import small_inventory
from tests.gate.rig import Rig
from tests.gate.server.test_names import OneGate
from tests.gate.test_facts_set_aside import frame_of
from tests.known_bugs.staging import given, with_control
from tests.known_bugs.test_disagreements import bug
from tests.replay.test_rereading import policy
from tests.runbooks.test_prospects import why

NOON = 1_799_236_800  # 2027-01-06T12:00:00Z


@bug("2104: only a padded date with separators is doubted")
@pytest.mark.parametrize("text", ["27/1/6 12:00", "270106 12:00"])
def test_2104_a_short_date_is_refused_or_read_in_its_own_year(text):
    with contextlib.suppress(InvalidInput):
        assert read_time(text, Spelling(zone=ZoneInfo("UTC"))) == NOON


@with_control("status", 401, 403, "2103: a probe takes a 403 for a webhook that does not know OPTIONS")
def test_2103_doctor_reports_a_password_that_is_refused(tmp_path, status):
    async def refuse(_):
        return web.Response(status=status)

    async def probe():
        async with RawTestServer(refuse) as server:
            return await probes.probe_all(tmp_path, {"actuator": f"http://:wrong@127.0.0.1:{server.port}/"})

    assert asyncio.run(probe())["actuator"]


@with_control("first_query", "used", "100 * used", "2102: a stored answer does not say which query it is of")
def test_2102_policy_test_does_not_take_an_old_querys_answers_for_the_new_ones(first_query):
    rig, edited = Rig(policy("memory", {"query": first_query})), policy("memory", {"query": "used"})
    first, reader = len(rig.entries), SeriesReader(rig.gate.world.policy, Directory())
    result = [{"metric": {"host": "h1"}, "value": [1, "0.5" if first_query == "used" else "50"]}]
    body = json.dumps({"status": "success", "data": {"resultType": "vector", "result": result}}).encode()
    for _ in range(5):
        rig.wait(15)
        measured = Query(first_query, 15, 120, 15).measurements(elements_of(body), rig.time)
        collected = decode_answer("memory", measured, reader, rig.time, "")
        rows = collected.rows(rig.index(), Directory())
        collected.labelling.confirm(rig.head + 1)
        rig.append(Kind.EVENTS, pack_frame([rows]), len(rows.series))
    given(not rig.configure(edited).error)
    trial = Trial(rig.gate.world, parse_policy(edited), Window(1, rig.head))
    for entry in rig.entries[first:]:
        trial.replay(entry)
    found = trial.findings()
    assert found.doubts or not found.decisions


def backend_of(rig, gates):
    """A gateway's, with its real copy of the names. The rig is its gate and its log."""

    async def ask_any(method, asked):
        if method is not api.EXPLAIN:
            return []
        return [api.Explanation(portray(rig.gate.shards[0].seen, "service", asked.target), {})]

    async def entries_at(first, count):
        return [entry for entry in rig.entries if entry.last >= first and entry.first < first + count]

    backend = mock.Mock(names=Names(gates), log_readers=asyncio.Lock())
    backend.gates.ask_any, backend.settings.policy = ask_any, rig.gate.world.policy
    backend.log = mock.AsyncMock(entries_at=entries_at)
    backend.log.status.return_value.expired.position = 0
    backend.tokens.find.return_value.expires = None
    return backend


async def get(route, backend, gates, query):
    request = make_mocked_request("GET", f"/?{query}", {"Authorization": "Bearer t"}, app=web.Application())
    request.app[http.BACKEND] = backend
    request[http._HEAD] = replace(gates.head(), position=gates.gate.clock.position)
    return json.loads((await route(request)).body)


@with_control("has_refreshed", True, False, "2101: a search does not wait for the head of the log")
def test_2101_a_search_finds_a_host_whose_patch_was_answered(monkeypatch, has_refreshed):
    async def found():
        backend = backend_of(rig := Rig(), gates := OneGate(rig, monkeypatch))
        await get(search.get_search, backend, gates, "q=newcomer")
        rig.patch(hosts=[{"id": "newcomer", "rack": "r0"}])
        if has_refreshed:
            await backend.names.refresh(gates.head().index)
        return await get(search.get_search, backend, gates, "q=newcomer")

    assert asyncio.run(found())["rows"]


@with_control("instances", 60, 100, "2101: only the series that `why` shows are sought")
def test_2101_samples_has_all_of_a_services_instances(monkeypatch, instances):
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


@bug("2105: unknown evidence gets the same words as health")
def test_2105_a_host_that_fell_silent_while_failing_does_not_read_like_a_healthy_one():
    """A host's page in the console begins with this answer."""
    rig = Rig()
    rig.record(records.Hold("host", "h1", True))
    rig.fail("h1")
    rig.wait(400)
    rig.heal("h2")
    rig.wait(1)
    assert why(rig, "drain_host", "h1") != why(rig, "drain_host", "h2")
