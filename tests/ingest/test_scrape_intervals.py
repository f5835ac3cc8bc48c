"""Prometheus says how often it scrapes, so copies of a reading that look like a faster scrape make no run."""

import json

import pytest

from galewatch.discovery import prometheus
from galewatch.discovery.source import UNLISTED_S
from galewatch.discovery.table import InventoryTable
from galewatch.evidence.frames.frame import pack_frame
from galewatch.gate import records
from galewatch.ingest.directory import Directory
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import decode_remote_write
from galewatch.ingest.series import SeriesReader
from galewatch.log.entries import Kind
from galewatch.policy.schema import Labels
from tests.gate.rig import Rig, policy_with
from tests.ingest.decoding import write_request

SOURCE = "http://prometheus/api/v1/targets"


def intervals(memory, *jobs, now=0):
    targets = [
        {"labels": {"job": job, "instance": f"h{at}:9100"}, "scrapeInterval": interval}
        for at, (job, interval) in enumerate(jobs)
    ]
    prometheus.inventory_of(
        json.dumps({"data": {"activeTargets": targets}}).encode(), InventoryTable(), Labels(), memory, now
    )
    return memory.intervals_s


def test_a_job_has_the_interval_of_most_of_its_targets_and_keeps_it_while_the_list_lacks_it():
    memory, jobs = (
        prometheus.ListMemory(),
        [("a", "1m30s"), ("b", "1m"), ("b", "500ms"), ("c", ""), ("d", "soon")],
    )
    assert intervals(memory, *jobs) == intervals(memory, jobs[0]) == {"a": 90, "b": 60, "b\nh2:9100": 0.5}
    assert intervals(memory, jobs[0], now=UNLISTED_S) == {"a": 90}


def test_a_target_that_is_given_its_jobs_interval_loses_its_own_at_once():
    memory = prometheus.ListMemory()
    intervals(memory, ("a", "1m"), ("a", "5s"))
    assert intervals(memory, ("a", "1m"), ("a", "1m")) == {"a": 60}


def states(interval, readings, job="node", policy=None, others=()):
    """The state of h5 after each reading, which is a value and the seconds since the one before. `others` has
    the intervals of its job's other targets."""
    rig, jobs = Rig(policy), [("node", each) for each in [*(others or [interval] * 5), interval]]
    rig.record(records.Setting("inventory", SOURCE))
    rig.record(records.Follow("n1", "s", SOURCE, None))
    rig.record(records.SourceRead("s", b"", intervals(prometheus.ListMemory(), *jobs)))
    world, found = rig.gate.world, []
    reader = SeriesReader(world.policy, Directory(), rig.gate.memory.controls.sources[""].scrape_intervals_s)
    for value, gap_s in readings:
        rig.wait(gap_s)
        body = write_request(("hw_errors", {"job": job, "instance": "h5:9100"}, [value]), start=rig.time)
        rows = decode_remote_write(body, reader, RuleDetector()).rows(rig.index(), Directory())
        rig.append(Kind.EVENTS, pack_frame([rows]))
        series = world.series_named("hw_errors", None, "h5", None)
        found.append(rig.gate.shard.observations.reading(series, "host_faulty", rig.time).state)
    return found


@pytest.mark.parametrize(("interval", "copies", "gap_s"), [("30s", 2, 15), ("15s", 3, 5), ("15s", 1, 15)])
def test_evenly_spaced_copies_fire_and_clear_only_at_the_third_scrape(interval, copies, gap_s):
    values = [0] * 4 * copies + [50] * 3 * copies + [0] * 3 * copies
    expected = ["clear"] * 6 * copies + ["firing"] * 3 * copies + ["clear"] * copies
    assert states(interval, [(value, gap_s) for value in values]) == expected


def test_servers_off_the_whole_second_make_no_run_of_their_first_two_scrapes():
    readings = [(50.1, 1), (50.7, 0.4), (50.3, 5.9), (50.9, 0.4), (50.2, 5.9)]
    assert states("6s300ms", readings) == ["clear"] * 4 + ["firing"]


def test_a_healthy_copy_still_breaks_a_run():
    assert "firing" not in states("30s", [(value, 15) for value in [50, 0] * 5])


@pytest.mark.parametrize(
    ("job", "declared", "interval_s"),
    [("node", 5, 30), ("node", 50, 30), ("other", 5, 5), ("other", "null", 60)],
)
def test_a_jobs_own_interval_comes_before_the_policys_and_that_before_a_minute(job, declared, interval_s):
    policy = policy_with() + f"\nscrape_interval_s: {declared}\n".encode()
    assert states("30s", [(50, 5)] * 30, job, policy).index("firing") == 2 * interval_s / 5


@pytest.mark.parametrize("others", [["5s"] * 5, ["1m"] * 5, ["5s", "30s", "30s", "1m", "1m"]])
def test_a_target_goes_by_its_own_interval_where_those_of_its_job_differ(others):
    assert states("30s", [(50, 5)] * 30, others=others).index("firing") == 2 * 30 / 5


def test_a_late_scrape_costs_a_busy_server_no_sample():
    assert states("1s", [(0, 1), (50, 1.08), (50, 0.92), (50, 1)])[-1] == "firing"
