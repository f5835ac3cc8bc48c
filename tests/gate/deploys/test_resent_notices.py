"""A deploy notice with no time is dated at its arrival, so a copy of it seems to be a new deploy."""

import json
import random

import pytest

from galewatch.evidence.frames.frame import pack_frame
from galewatch.ingest.directory import Directory
from galewatch.ingest.otlp import decode_logs
from galewatch.ingest.series import SeriesReader
from galewatch.log.entries import Kind
from tests.gate.pods import Web, pods
from tests.ingest.decoding import attributes

RESENT_WITHIN_S = 900.0
HOSTS = 0, 1, 2


def notice(web, version):
    web.wait(0.5)
    record = {
        "eventName": "deploy",
        "body": {"stringValue": version},
        "attributes": attributes(service="web"),
    }
    body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]}).encode()
    reader = SeriesReader(web.gate.world.policy, directory := Directory())
    rows = decode_logs(body, reader, as_json=True, now=web.time).rows(web.index(), directory)
    web.append(Kind.EVENTS, pack_frame([rows]))


def after(*versions):
    web = Web()
    web.scrape(HOSTS)
    for version in versions:
        notice(web, version)
        web.scrape(HOSTS)
    return web


@pytest.mark.parametrize(
    ("versions", "expected"),
    [
        ("v2 v3 v4", ("v4", "v3")),
        ("v2 v3 v3 v4 v4", ("v4", "v3")),
        ("v2 v3 v4 v2", None),
        ("v2 v3 v2", None),
        ("v2 v3 v4 v2 v5", None),
        ("v2 v3 v4 v2 v5 v6", ("v6", "v5")),
    ],
)
def test_a_version_whose_notice_may_be_a_copy_is_neither_blamed_nor_trusted(versions, expected):
    web = after(*versions.split())
    web.scrape(bad=HOSTS)
    assert web.proposed == expected
    if not expected:
        web.scrape(bad=HOSTS, times=35)
        assert "deploy cannot tell" in web.pages


def test_a_notice_is_a_deploy_once_no_sender_can_still_be_retrying():
    web = after("v2", "v3", "v4")
    for _ in range(10):
        web.wait(RESENT_WITHIN_S / 10)
        web.scrape(HOSTS)
    notice(web, "v2")
    web.scrape(bad=HOSTS)
    assert web.proposed == ("v2", "v4")


def test_a_return_from_a_failing_version_is_gone_back_to():
    web = after("v2", "v3")
    web.scrape(bad=HOSTS)
    notice(web, "v2")
    web.scrape(HOSTS, times=6)
    notice(web, "v4")
    web.scrape(bad=HOSTS)
    assert web.proposed == ("v4", "v2")


def test_a_copy_that_follows_a_rollback_does_not_clear_the_version_that_was_rolled_back():
    web = after("v2")
    web.scrape(bad=HOSTS)
    web.roll_back(("v2", "v1"))
    notice(web, "v2")
    web.scrape(HOSTS, times=40)
    notice(web, "v3")
    web.scrape(bad=HOSTS)
    assert web.proposed is None


@pytest.mark.parametrize("seed", range(15))
@pytest.mark.parametrize("is_listed", [False, True])
def test_copies_misdirect_no_rollback_and_cost_none_where_instances_are_listed(is_listed, seed):
    r, versions = random.Random(seed), ["v1"]
    running = pods("v1", HOSTS) if is_listed else HOSTS
    web, is_clean = Web(3, running if is_listed else None), True
    web.scrape(running)
    for _ in range(r.randint(2, 5)):
        version = r.choice([f"v{n}" for n in range(2, 7) if f"v{n}" not in versions[-2:]])
        is_clean &= version not in versions
        versions.append(version)
        if not (is_patch_first := is_listed and r.random() < 0.3):
            notice(web, version)
        if is_listed:
            web.update(new := pods(version, HOSTS), running, version=version)
            running = new
        if is_patch_first:
            notice(web, version)
        web.scrape(running, times=4)
        while r.random() < 0.4:
            notice(web, r.choice(versions[1:]))
            web.scrape(running)
            is_clean = False
    web.scrape(bad=running)
    assert web.proposed in [(versions[-1], versions[-2]), *[None] * (not is_listed and not is_clean)]
