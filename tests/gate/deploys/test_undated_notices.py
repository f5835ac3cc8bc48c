"""A deploy notice with no time may be late, or a copy. So it leaves a hole, and no rollback crosses that."""

import json

import pytest

from galewatch.evidence.frames.frame import pack_frame
from galewatch.gateway.api.doctor import checks
from galewatch.ingest.directory import Directory
from galewatch.ingest.otlp import decode_logs
from galewatch.ingest.series import SeriesReader
from galewatch.log.entries import Kind
from tests.gate.pods import Web
from tests.ingest.decoding import attributes

HOSTS = 0, 1, 2


def undated_notice(web, version, service="web"):
    web.wait(0.5)
    record = {
        "eventName": "deploy",
        "body": {"stringValue": version},
        "attributes": attributes(service=service),
    }
    body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]}).encode()
    reader = SeriesReader(web.gate.world.policy, directory := Directory())
    rows = decode_logs(body, reader, as_json=True, now=web.time).rows(web.index(), directory)
    web.append(Kind.EVENTS, pack_frame([rows]))


def after(versions):
    """The notice of a version that ends in `?` has no time."""
    web = Web()
    web.scrape(HOSTS)
    for version in versions.split():
        undated_notice(web, version[:-1]) if version.endswith("?") else web.deploy(version)
        web.scrape(HOSTS)
    return web


@pytest.mark.parametrize(
    ("versions", "expected"),
    [
        ("v2?", None),
        ("?", None),
        ("v2 v3? v4", None),
        ("v2 v3 v3?", None),
        ("v2 v3 v4 v2?", None),
        ("v2 v3 v4 v2? v5", None),
        ("v2 v3 v4 v2? v5 v6", ("v6", "v5")),
    ],
)
def test_no_rollback_touches_its_hole_and_both_doctor_and_the_page_ask_for_a_time(versions, expected):
    web = after(versions)
    problems = checks.undated_notices(web.gate.shard.observations.histories.undated())
    web.scrape(bad=HOSTS)
    assert (web.proposed, not problems) == (expected, bool(expected))
    if not expected:
        web.scrape(bad=HOSTS, times=7)
        assert "`timeUnixNano`" in web.pages["deploy cannot tell"].summary
        assert "`timeUnixNano`" in problems[0] and "web had such a notice" in problems[1]


@pytest.mark.parametrize(
    ("versions", "expected"),
    [("v1? v2 v1", None), ("v9? v2 v1", None), ("v9? v2 v9", None), ("v9? v2 v3 v1", ("v1", "v3"))],
)
def test_a_deploy_that_may_be_a_persons_return_across_its_hole_is_not_rolled_back(versions, expected):
    web = after(versions)
    web.scrape(bad=HOSTS)
    assert web.proposed == expected
    web.scrape(bad=HOSTS, times=7)
    assert ("deploy cannot tell" in web.pages) == (not expected)


@pytest.mark.parametrize("minutes", [0, 13, 16])
def test_a_copy_sends_no_rollback_to_the_failing_version_however_late_it_is(minutes):
    web = after("v2? v3")
    for _ in range(minutes):
        web.wait(60)
        web.scrape(HOSTS)
    web.deploy("v4")
    web.scrape(HOSTS)
    undated_notice(web, "v2")
    web.scrape(bad=HOSTS)
    assert web.proposed is None


def test_its_version_may_have_run_although_no_sample_follows_its_arrival():
    web = after("v2")
    web.scrape(HOSTS, times=10)  # These are v3's, whose notice is late.
    undated_notice(web, "v3")
    web.deploy("v4")
    for _ in range(80):
        web.scrape(bad=HOSTS, times=1)
        assert web.proposed is None


def test_a_copy_that_follows_a_rollback_does_not_clear_the_version_that_was_rolled_back():
    web = after("v2")
    web.scrape(bad=HOSTS)
    web.roll_back(("v2", "v1"))
    undated_notice(web, "v2")
    web.scrape(HOSTS, times=40)
    web.deploy("v3")
    web.scrape(bad=HOSTS)
    assert web.proposed is None


def test_it_is_kept_among_dated_repeats_for_a_service_that_has_yet_to_join():
    web = Web()
    web.send("deploy", None, service="new", text="v2")
    undated_notice(web, "v2", "new")
    web.wait(1)
    web.send("deploy", None, service="new", text="v2")
    web.patch(services=[{"id": "new", "group": "g", "tenant": "t", "version": "v1", "hosts": ["h0"]}])
    assert list(web.gate.shard.observations.histories.undated()) == ["new"]
