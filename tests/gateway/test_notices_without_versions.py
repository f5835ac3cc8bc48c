"""A deploy notice that names no version leaves a hole in the history, so a person must hear of it."""

import asyncio
import json

import pytest

from galewatch.errors import Unavailable
from galewatch.evidence.event import Event
from galewatch.evidence.frames.variants import ENDED
from galewatch.gateway.intake.intake import Intake
from galewatch.log.entries import FrameBatch
from tests.gate.pods import Web
from tests.gateway.intake.test_shares import MODEST, StuckGates
from tests.ingest.decoding import POLICY, attributes, decode_logs


def take(backend, event, variant=0):
    async def run():
        running = asyncio.create_task((intake := Intake(backend)).run())
        rows = (
            Web().index().rows([event], "prometheus", [variant]) if variant else Web().index().rows([event])
        )
        try:
            await intake.store_rows(MODEST, rows, FrameBatch(1), 100)
        finally:
            running.cancel()

    asyncio.run(asyncio.wait_for(run(), 60))


def warnings_of(event, variant=0):
    async def warn(key, summary):
        found.append((key, summary))

    found, backend = [], StuckGates()
    backend.warn = warn
    take(backend, event, variant)
    return found


@pytest.mark.parametrize("service", ["web", "not listed yet"])
@pytest.mark.parametrize("fields", [{}, {"text": ""}, {"value": 1.5}, {"labels": {"version": "v2"}}])
def test_it_pages_and_names_the_service(service, fields):
    ((key, summary),) = warnings_of(Event(1.0, "deploy", service, **fields))
    assert key == "no version"
    assert repr(service) in summary


@pytest.mark.parametrize("fields", [{"text": "v2"}, {"value": 0}, {"value": 42.0}, {"value": 2**60}])
def test_a_text_or_a_build_number_is_a_version(fields):
    assert not warnings_of(Event(1.0, "deploy", "web", **fields))


@pytest.mark.parametrize("service", ["web", "removed"])
def test_a_scraped_versions_stale_marker_is_no_notice(service):
    assert not warnings_of(Event(1.0, "deploy", service), ENDED)


def test_it_is_not_acknowledged_before_the_page_is_logged():
    async def warn(*_):
        raise Unavailable("no leader")

    (backend := StuckGates()).warn = warn
    with pytest.raises(Unavailable, match="no leader"):
        take(backend, Event(1.0, "deploy", "web"))


@pytest.mark.parametrize("body", [{}, {"stringValue": ""}, {"stringValue": "v2"}, {"intValue": "0"}])
def test_an_otlp_sender_is_told(body):
    record = {"eventName": "deploy", "attributes": attributes(service="s", version="v2"), "body": body}
    logs = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]}).encode()
    complaint = decode_logs(logs, POLICY, as_json=True, now=1).complaint
    assert ("'s' names no version" in complaint) != any(body.values())
