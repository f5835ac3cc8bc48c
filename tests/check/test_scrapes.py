"""The real gate on remote write and alerts, as the checker judges it.

To plant a bug, the gate is given other settings than the checker, or hears what was never sent.
"""

from functools import cache
from random import Random
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from galewatch.backtest.rehearsal import UNERRING
from galewatch.policy.parse import parse_policy
from galewatch.replica.reasoner import SeededReasoner
from galewatch_lab.check.evidence.conditions import Fold, State
from galewatch_lab.check.evidence.stretch import Happened
from galewatch_lab.check.judge import judge
from galewatch_lab.check.record import Record, Telemetry
from tests.check.scraped import INTERVAL_S, POLICY, Scraped, rehearse_scrapes

SEEDS = range(8)
honest_record = cache(lambda seed: rehearse_scrapes(seed).record())


@pytest.mark.parametrize("seed", SEEDS)
def test_the_gate_and_the_checker_agree(seed):
    verdict = judge(honest_record(seed))
    assert verdict.violations == [], f"python -m tests.check.scraped {seed} {seed}"
    assert verdict.required


@pytest.mark.parametrize(
    ("setting", "check"),
    [
        ({"scrape_interval_s": 0.5}, "ADMISSIBLE"),
        ({"scrape_interval_s": 15}, "NEED_MET"),
        ({"resolved_for_s": 5}, "ADMISSIBLE"),
        ({"resolved_for_s": 60}, "NEED_MET"),
        ({"follow_exporters": "always"}, "ADMISSIBLE"),
        ({"follow_exporters": False}, "NEED_MET"),
    ],
    ids=str,
)
def test_a_gate_with_another_setting_is_caught(setting, check):
    def parse(text):
        return parse_policy(msgspec.json.encode(msgspec.json.decode(text) | setting))

    def is_caught(seed):
        with mock.patch("tests.check.rehearsed.parse_policy", parse):
            broken = judge(rehearse_scrapes(seed).record()).broken
        return check in broken and check not in judge(honest_record(seed)).broken

    assert any(map(is_caught, range(25)))


@pytest.mark.parametrize("undo", ["undrain_host", "speed_up"])
def test_an_undo_that_only_up_could_justify_is_caught_if_none_was_sent(undo):
    """The drain's exporter has moved, and the alert has resolved."""

    def is_caught(seed):
        honest = honest_record(seed)
        seen = [replace(each, ups=[]) if isinstance(each, Telemetry) else each for each in honest.seen]
        violations = judge(Record(honest.run, seen, honest.log)).violations
        return any(each.check == "ADMISSIBLE" and undo in each.evidence for each in violations)

    assert any(map(is_caught, SEEDS))


@pytest.mark.parametrize(("interval_s", "first_date"), [(INTERVAL_S, 300), (17, 296)])
def test_a_run_across_a_move_is_as_old_as_the_fewest_samples_that_make_it(interval_s, first_date):
    """So it is grounds for another action only if the last one had ended by then."""
    fold = Fold(POLICY.conditions["host_faulty"], [])
    fold.set_interval(interval_s)
    fold.may_fire_by([304, 300, 296, 292, 288, 332], position=1)
    assert fold.has_run_since(first_date, surely=False)
    assert not fold.has_run_since(first_date + 1, surely=False)
    assert not fold.has_run_since(first_date, surely=True)


def test_a_run_across_a_move_vouches_for_no_doubt_that_follows_a_recovery():
    happened = []
    fold = Fold(POLICY.conditions["host_faulty"], happened)
    fold.may_fire_by([304, 300, 332], position=1)
    happened += [Happened(date, date, "sample", 0) for date in (336, 340, 344)]
    fold.refold(0)
    happened.append(Happened(400, 400, "silence"))
    fold.refold(3)
    fold.doubt(State.FIRING, position=401)
    assert not fold.has_run_since(300, surely=False)


def reported_on_by(*clusters):
    """The last of these clusters says that h7 is faulty, and any other that it is well."""
    gate = Scraped(POLICY, Random(1))
    gate._reasoner = SeededReasoner(UNERRING)
    for _ in range(20):
        gate.run_until(gate.time + INTERVAL_S)
        for cluster in clusters:
            labels = {"job": "hardware", "instance": "10.0.0.7:9400", "host": "h7", "cluster": cluster}
            gate.write(("hw_errors", labels, 20 * (cluster == clusters[-1])))
    return gate


@pytest.mark.parametrize(("clusters", "drains"), [(["east"], 1), (["east", "west"], 0)])
def test_a_host_that_two_clusters_report_on_gets_a_page_and_no_action(clusters, drains):
    gate = reported_on_by(*clusters)
    verdict = judge(gate.record())
    assert (verdict.violations, len(verdict.required)) == ([], drains)
    assert verdict.judged.get("CLUSTER_PAGES", 0) == 1 - drains


def test_a_gate_that_tells_no_clusters_apart_is_caught():
    with mock.patch("galewatch.evidence.clusters.CLUSTER_LABELS", ()):
        gate = reported_on_by("east", "west")
    assert {"LOOK_ALIKE", "CLUSTER_PAGES"} <= judge(gate.record()).broken.keys()


@pytest.mark.parametrize("seed", [2, 4])
def test_a_discovered_interval_outranks_a_declared_or_an_assumed_one(seed):
    honest = rehearse_scrapes(seed, 150, discovers=True).record()
    assert judge(honest).violations == []
    seen = [replace(each, intervals_s={}) if isinstance(each, Telemetry) else each for each in honest.seen]
    assert "ADMISSIBLE" in judge(Record(honest.run, seen, honest.log)).broken
