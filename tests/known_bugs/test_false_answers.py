"""Answers that are partial, stale or guessed, and do not say so."""

import asyncio
import contextlib
from zoneinfo import ZoneInfo

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from galewatch.errors import InvalidInput
from galewatch.executor import probes
from galewatch.ingest.cells import Spelling, read_time
from tests.known_bugs.staging import with_control
from tests.known_bugs.test_disagreements import bug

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
