"""What the agent does on a query that looks back, or that fails."""

import random

import pytest
from msgspec.structs import replace

from galewatch.evidence.deploys.storage import unlisted
from galewatch.evidence.event import Event
from galewatch.ingest.directory import Directory
from galewatch.ingest.queries import decode_answer
from galewatch.ingest.scrape_dates import Measurement
from galewatch.ingest.series import SeriesReader
from tests.runbooks.gateway import Gateway
from tests.runbooks.site import DRAINS, START, Site

ROLLBACKS = """
signals: {errors: {of: instance, query: "rate(errors_total[5m])"}, deploy: {of: service, role: deploy}}
conditions: {failing: {signal: errors, fires: {above: 0.5}, clears: {below: 0.1}, reset_by_deploy: true}}
actions:
  revert: {target: service, reverts_deploy_within_s: 900, when: [{condition: failing, is: firing}]}
"""
EITHER = """
signals: {raid: {of: host, query: raid}, kernel: {of: host, query: kernel}}
conditions:
  degraded: {signal: raid, fires: {above: 0.5}, clears: {below: 0.5}}
  broken: {signal: kernel, fires: {above: 0.5}, clears: {below: 0.5}}
  bad: {any: [degraded, broken]}
"""


class Asking(Site):
    def __init__(self, policy):
        super().__init__(policy)
        self.reader = SeriesReader(self.policy_in_force, Directory())

    def answer(self, signal, *elements, failure=""):
        measured = [Measurement(labels, value, self.time, 0) for labels, value in elements]
        collected = decode_answer(signal, measured, self.reader, self.time, failure)
        self.send_rows(collected.rows(self.series, Directory()))


def play(story, has_new_pods=False):
    """Each part of the story is a version, its errors a second, and how many seconds it runs."""
    site, errors = Asking(ROLLBACKS), []
    for version, rate, seconds in story:
        if not errors or errors[-1][0] != version:
            site.send([Event(site.time + 0.5, "deploy", "cart", text=version)])
        for _ in range(seconds):
            errors.append((version, rate))
            site.wait(1)
            if len(errors) % 15 == 0 and not site.actions:
                value = sum(its for of, its in errors[-300:] if of == version or not has_new_pods) / 300
                each = [{"service": "cart", "host": host} for host in ("h0", "h2", "h4")]
                each = [its | {"pod": its["host"] + version} for its in each] if has_new_pods else each
                site.answer("errors", *((labels, value) for labels in each))
    return site, [(one.params["from"], one.params["to"]) for one in site.actions.values()]


@pytest.mark.parametrize("seed", range(6))
def test_a_hotfix_is_never_blamed_for_errors_from_before_it(seed):
    rng = random.Random(seed)
    story = [("v1", 0, rng.randint(100, 115)), ("v1", 100, rng.randint(2, 10 + 15 * seed)), ("v2", 0, 400)]
    assert play(story)[1] == []


def test_a_deploy_in_place_that_fails_at_once_pages_and_is_rolled_back_when_the_range_is_all_its_own():
    site, rollbacks = play([("v1", 0, 100), ("v2", 100, 360)])
    assert rollbacks == [("v2", "v1")] and site.acted()["revert cart"] > 400
    assert "deploy too soon" in {page.key for page in site.pages}


@pytest.mark.parametrize(("well_s", "has_new_pods"), [(20, False), (0, True)])
def test_errors_after_a_healthy_reading_or_in_a_new_pods_series_are_the_deploys_at_once(well_s, has_new_pods):
    assert play([("v1", 0, 100), ("v2", 0, well_s), ("v2", 100, 75)], has_new_pods)[1] == [("v2", "v1")]


def test_no_rollback_passes_over_a_hotfix_for_errors_from_before_it():
    site, rollbacks = play([("v1", 0, 106), ("v1", 100, 8), ("v2", 0, 120), ("v3", 100, 400)])
    assert rollbacks == [] and "deploy cannot tell" in {page.key for page in site.pages}


def test_no_undo_while_a_members_query_fails_and_one_as_soon_as_it_says_that_the_host_has_no_such_series():
    site = Asking(EITHER + DRAINS)
    for second in range(90):
        site.wait(1)
        site.answer("kernel", ({"host": "h0"}, float(second < 10)))
        site.answer("raid", failure="many-to-many" * (second < 60))
    assert list(site.acted()) == ["drain h0", "undrain h0"] and site.acted()["undrain h0"] > 60


def test_that_a_query_is_failing_outlives_a_restart():
    gateway = Gateway(EITHER)
    gateway.take(decode_answer("raid", [], gateway.reader, START, "no answer"))
    gateway.restart()
    assert gateway.states()["bad"] == "unknown"


@pytest.mark.parametrize("has_left", [True, False])
def test_one_scrape_is_one_sample_also_of_an_instance_that_has_left_or_is_not_listed_yet(has_left):
    """A rate's value drifts from one answer to the next, as its range moves on."""
    gateway = Gateway(ROLLBACKS)
    observations, samples = gateway.observations, [(4, gateway.time, 9.0 + n, 100 + n) for n in range(4)]
    table = observations.tables.by_condition["failing"]
    if has_left:
        stay = replace(observations.deploys.pasts.of_instances([0])[0], rows={"failing": b""})
        for one in samples:
            stay = observations.deploys.pasts.with_late_sample(stay, (stay.series["failing"], *one))
        traces = observations.deploys.pasts.opened(stay).traces
    else:
        packed = b"".join(unlisted._SAMPLE.pack(*one) for one in samples)
        new = unlisted.Newcomer(("errors", "cart", "cart-0"), "h0", gateway.time, packed)
        observations.histories.unlisted._add(new.partition, new)
        traces = observations.histories.unlisted.traces(
            new.name, 0, {"failing": table}, gateway.time, is_query=True
        )
    assert [stretch.count for trace in traces["failing"] for stretch in trace.stretches] == [1]
