"""Figures from small records whose right values can be worked out by eye."""

import math

import msgspec
import pytest

from galewatch_lab.bench import report
from galewatch_lab.bench.figures import compute, ingestion, spread
from galewatch_lab.bench.run import Timing
from galewatch_lab.bench.scenarios import Plan, Scenario
from galewatch_lab.bench.usage import Usage
from galewatch_lab.check.api import Action, Decision, Inventory, Status
from galewatch_lab.check.record import Answer, Batch, DecisionsRead, Record, Run, StatusRead
from galewatch_lab.check.verdict import Need, Verdict
from galewatch_lab.fleet.intent import scripted
from galewatch_lab.fleet.script import Script
from galewatch_lab.fleet.workload import Burst, Workload

START = 1_000.0
WORKLOAD = Workload(scale=0.001, duration_s=20, incidents_per_s=0, bursts=(Burst(5),))


def figures(seen=(), needs=(), usage=None, **verdict):
    empty = {
        field.name: 0 if field.type is int else {} if "dict" in str(field.type) else []
        for field in msgspec.structs.fields(Verdict)
    }
    return compute(
        Timing(1, Plan(Scenario.STORM, WORKLOAD, None), START, usage),
        Record(Run(1, Inventory([], [], []), "settles", []), [*seen, scripted(Script.of(WORKLOAD))], []),
        Verdict(**empty | {"needs": list(needs)} | verdict),
        ingestion([each for each in seen if isinstance(each, Batch)], START, START + WORKLOAD.duration_s),
    )


def need(since_s, took_s, **fields):
    seen = None if took_s is None else START + since_s + took_s
    return Need("drain_host", "h", 1, "event", START + since_s, **{"required": True, "seen": seen} | fields)


def batch(seq, scheduled_s, sent_s, acked_s):
    answer = Answer("n1", START + sent_s, START + (acked_s or sent_s), 200 if acked_s else 0)
    return Batch("fleet-0", seq, START + scheduled_s, 100, 0, [answer])


def test_a_percentile_is_an_observed_value():
    assert msgspec.structs.astuple(spread(range(1, 201))) == (200, 100, 198, 200)
    assert spread([]) is None


def test_missed_and_escalated_actions_are_infinitely_slow():
    result = figures(needs=[*[need(1, 2)] * 97, need(1, 16), need(1, None), need(1, 3, escalated=True)])
    assert (result.decided.time.p50, result.decided.time.p99) == (2, math.inf)
    assert (result.decided.missed, result.decided.late_share) == (2, 0.03)
    assert result.decided.first_missed[1] == "drain_host h, right from position 1, escalated"
    assert "ttd_p99_s=inf" in report.summary_line(result)


def test_only_required_actions_of_the_run_proper_are_timed():
    decided = figures(needs=[need(1, 1), need(6, 4), need(2, 9, required=False), need(21, 9)]).decided
    assert (decided.required, decided.time.max) == (2, 4)
    assert (decided.time_at_peak.count, decided.time_at_peak.p50) == (1, 4)


def test_a_stall_counts_for_every_tick_that_it_delayed():
    before = [batch(tick + 1, tick / 20, tick / 20, tick / 20 + 0.01) for tick in range(100)]
    stall = [batch(101, 5.0, 5.0, 7.01), batch(102, 5.05, 7.01, 7.02)]
    after = [batch(tick - 38, tick / 20, tick / 20, tick / 20 + 0.01) for tick in range(141, 400)]
    ingested = figures(before + stall + after).ingested
    assert ingested.ack.count == 400
    assert ingested.ack.p99 == pytest.approx(1.82)
    assert ingested.longest_gap_s == pytest.approx(2.05)
    assert ingested.generator_lateness.max == pytest.approx(0)


def test_a_batch_never_acknowledged_makes_the_rest_of_the_run_infinite():
    ingested = figures([batch(1, 0, 0, 0.01), batch(2, 0.05, 0.25, None)]).ingested
    assert (ingested.events, ingested.ack.count, ingested.ack.p50) == (100, 400, math.inf)
    assert ingested.longest_gap_s == pytest.approx(19.99)
    assert ingested.generator_lateness.max == pytest.approx(0.2)


def test_reasoner_calls_survive_a_restart_and_leaders_are_counted_by_term():
    views = [(10, 1, "n1"), (50, 1, "n1"), (5, 2, "n2"), (25, 3, "n1")]
    seen = [
        StatusRead("n3", START + at, START + at, 200, Status(True, leader, reasoner_calls=calls, term=term))
        for at, (calls, term, leader) in enumerate(views)
    ]
    result = figures(seen, needs=[need(1, 1)] * 5)
    assert (result.reasoner_calls_per_required, result.leader_changes) == (13, 2)


def test_an_action_that_the_fleet_gave_no_cause_for_fails_the_run():
    decision = Decision(1, 9, START, "g/1", START, "act", 8, 8, Action("a", "drain_host", "h-99999"))
    result = figures([DecisionsRead("n1", START, START, 200, 0, 10, [decision])])
    assert (result.decided.unscripted, result.passed) == (1, False)


def test_cost_is_summed_over_processes():
    usage = Usage({"log": 0.5, "gate": 1.5}, rss_bytes={"n1": 1}, disk_bytes=1_200)
    cost = figures([batch(1, 0, 0, 0.01)], usage=usage, events=100).cost
    assert (cost.events_per_cpu_s, cost.disk_bytes_per_event) == (50, 12)
