"""What goes wrong while machines of 0.8.0 and of this release share one log."""

import asyncio
import math
import time
from contextlib import ExitStack
from unittest import mock

import pytest

from galewatch.errors import InvalidInput
from galewatch.recovery.remains import Remains
from galewatch.recovery.salvage import has_survived
from tests.cluster import running_cluster, samples
from tests.formats.full_disk import start_with_no_room_for_seals
from tests.formats.test_beside_a_release import said
from tests.programs import eventually, released
from tests.runbooks.site import DRAINS
from tests.runbooks.test_query_evidence import Asking

COMMIT = "39ed4a0"
QUERIED = """
signals: {faults: {of: host, query: faults}}
conditions: {bad: {signal: faults, fires: {above: 0.5}, clears: {below: 0.5}}}
"""


@pytest.fixture
def cluster(tmp_path):
    with ExitStack() as stack:
        with released(COMMIT):
            started = stack.enter_context(running_cluster(tmp_path))
        yield started


def upgrade_three(cluster):
    for name in (names := ("n1", "n2", "n3")):
        asyncio.run(cluster.stop(name))
        cluster.start(name)
    eventually(lambda: all(cluster.status(name)["ready"] for name in names), "the hand-over")
    cluster.usual = "n1"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2290")
def test_2290_a_scrape_that_both_releases_ask_for_counts_once():
    site = Asking(QUERIED + DRAINS)
    for value in 0, 1, 1, 0:
        site.answer("faults", ({"host": "h0"}, value))
        site.wait(7)
        with mock.patch("galewatch.ingest.queries.ANSWERED", math.nan):  # So 0.8.0 ends its answers.
            site.answer("faults", ({"host": "h0"}, value))
        site.wait(8)
    assert not site.acted()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2291")
def test_2291_a_backup_of_an_old_member_is_refused_or_has_a_seal_to_start_from(cluster, tmp_path):
    upgrade_three(cluster)
    head = cluster.status()["head"]
    eventually(lambda: cluster.status("n5")["head"] > head, "n5 to have the hand-over")
    try:
        asyncio.run(cluster.command("backup", cluster.folder / "data" / "n5", tmp_path / "backup"))
    except InvalidInput:
        return
    copy = Remains.read(tmp_path / "backup")
    assert has_survived(copy.latest().attested.seals[0], [copy])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2292")
def test_2292_an_old_machine_reads_a_sample_with_its_labels_or_not_at_all(cluster):
    upgrade_three(cluster)
    read = f"/v1/log?from={cluster.status()['head'] + 1}"
    labels = [{"key": key, "value": {"stringValue": its}} for key, its in (("host", "h7"), ("disk", "sda"))]
    point = {"asDouble": 0, "attributes": labels, "timeUnixNano": str(time.time_ns())}
    metric = {"name": "hw_errors", "gauge": {"dataPoints": [point]}}
    body = {"resourceMetrics": [{"scopeMetrics": [{"metrics": [metric]}]}]}
    cluster.json("POST", "/v1/metrics", body, headers={"Content-Type": "application/json"})
    assert b'"sda"' in cluster.ask("GET", read)[1]
    status, text = cluster.http("GET", read, on="n4")
    assert status == 503 or b'"sda"' in text


@pytest.mark.xfail(strict=True, raises=InvalidInput, reason="bug 2293")
def test_2293_this_releases_command_lifts_a_hold_while_0_8_0_serves(cluster):
    cluster.json("POST", "/v1/hold", {"target": "h4"})
    asyncio.run(cluster.command("release", "h4", "--cluster", cluster.client))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2294")
def test_2294_0_8_0_goes_on_deciding_while_an_upgraded_member_has_no_room(cluster):
    for name in "n1", "n2":
        asyncio.run(cluster.stop(name))
        cluster.start(name)
    cluster.kill("n3")
    start_with_no_room_for_seals(cluster, "n3")
    said(cluster, ["n3"], "No space left")
    cluster.send(samples("hw_errors", 50, host="h0"), on="n4")
    eventually(lambda: b"drain_host" in cluster.http("GET", "/v1/decisions", on="n4")[1], "a drain", 20)
