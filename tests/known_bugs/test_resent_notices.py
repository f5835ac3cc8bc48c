"""A deploy notice with no time is dated at its arrival, so a copy of it seems to be a new deploy."""

import asyncio
from types import SimpleNamespace

import pytest

from galewatch.gateway.api import telemetry
from tests.gate.pods import Web
from tests.gateway.test_telemetry_routes import gateway
from tests.ingest.decoding import attributes
from tests.known_bugs.test_one_wrong_clock import HOSTS, known, store_in


@pytest.mark.parametrize("resent", [[], known("bug 2073: the copy is taken for a deploy", ["v2"])])
def test_2073_a_resent_notice_does_not_send_a_rollback_to_the_failing_version(resent, monkeypatch):
    async def deploy(version):
        notice = {
            "eventName": "deploy",
            "body": {"stringValue": version},
            "attributes": attributes(service="web"),
        }
        async with gateway() as client:
            store_in(web, client.app)
            body = {"resourceLogs": [{"scopeLogs": [{"logRecords": [notice]}]}]}
            (await client.post("/v1/logs", json=body)).raise_for_status()

    web = Web()
    monkeypatch.setattr(telemetry, "time", SimpleNamespace(time=lambda: web.time), False)
    web.scrape(good=HOSTS)
    for version in "v2", "v3", "v4", *resent:
        asyncio.run(deploy(version))
        web.scrape(good=HOSTS)
    web.scrape(bad=HOSTS)
    assert web.proposed == ("v4", "v3") or (resent and not web.proposed)
