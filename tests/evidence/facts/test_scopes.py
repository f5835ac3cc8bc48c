"""OTLP's scopes tell series apart."""

import pytest
from google.protobuf.json_format import ParseDict
from msgspec.json import encode
from opentelemetry.proto.metrics.v1.metrics_pb2 import MetricsData

from galewatch.evidence.event import Event
from galewatch.evidence.frames.variants import Origin, variant
from galewatch.evidence.unlabelled import await_labels
from tests.evidence.facts.test_facts import state
from tests.evidence.stage import Stage
from tests.evidence.test_debts import scrape
from tests.ingest.decoding import POLICY, attributes, decode_metrics


def variants_of(*scopes, as_json=True):
    metric = {"name": "hw_errors", "gauge": {"dataPoints": [{"timeUnixNano": 1, "asInt": 1}]}}
    groups = [{"scope": scope, "metrics": [metric]} for scope in scopes]
    data = {"resourceMetrics": [{"resource": {"attributes": attributes(host="h0")}, "scopeMetrics": groups}]}
    body = encode(data) if as_json else ParseDict(data, MetricsData()).SerializeToString()
    return decode_metrics(body, POLICY, as_json=as_json).variants


UNSCOPED, MEMORY, DISK = variants_of({}, {"name": "memory"}, {"name": "disk"})


@pytest.mark.parametrize("as_json", [False, True])
def test_a_scopes_name_and_attributes_count_and_its_version_does_not(as_json):
    scopes = (
        {"name": "memory", "version": "2"},
        {},
        {"name": "disk"},
        {"name": "disk", "attributes": attributes(a="b")},
    )
    *same, other = variants_of(*scopes, as_json=as_json)
    assert same == [MEMORY, variant(Origin.SCRAPE, {}), DISK]
    assert len({*same, other}) == 4


def test_a_healthy_scope_never_pays_for_another():
    stage = Stage()
    assert scrape(stage, {MEMORY: 50, DISK: 0}, times=4) == "firing"
    stage.expire(after_s=1000)
    assert "clear" not in [scrape(stage, {DISK: 0}) for _ in range(10)]


@pytest.mark.parametrize("is_silent", [False, True])
@pytest.mark.parametrize("stored", [UNSCOPED, UNSCOPED & (1 << 48) - 1], ids=["0.6.0", "0.5.0"])
def test_a_series_that_fired_before_scopes_counted_recovers(stored, is_silent):
    stage = Stage()
    assert scrape(stage, {stored: 50}, times=4) == "firing"
    await_labels(stage.observations, stage.time)
    stage.restart()
    stage.expire(after_s=5000 * is_silent)
    assert "clear" not in [scrape(stage, {variant(Origin.SCRAPE, {"other": "one"}): 0}) for _ in range(4)]
    assert "clear" not in [scrape(stage, {DISK: 0, MEMORY: 5}) for _ in range(5)]
    assert scrape(stage, {DISK: 0, MEMORY: 0}, times=3) == "clear"


def test_a_pod_that_fired_before_scopes_counted_recovers():
    stage = Stage()

    def send(value, which):
        for _ in range(4):
            stage.time += 1
            stage.append(
                [Event(stage.time, "error_rate", "cart", "h0", value=value, instance="pod")], [which]
            )
        return stage.state(condition=next(iter(stage.observations.tables.by_signal["error_rate"])))

    assert send(1, UNSCOPED) == "firing"
    await_labels(stage.observations, stage.time)
    assert send(0, MEMORY) == "clear"


def test_a_fact_from_before_scopes_counted_goes_to_one_scope():
    stage = Stage()
    state(stage, 1, UNSCOPED)
    await_labels(stage.observations, stage.time)
    stage.restart()
    assert [state(stage, *one) for one in [(1, MEMORY), (0, DISK), (0, MEMORY)]] == [True, True, False]


def test_a_scope_that_never_said_what_such_a_fact_holds_does_not_end_it():
    stage = Stage()
    state(stage, 1, UNSCOPED)
    await_labels(stage.observations, stage.time)
    assert all(state(stage, 0, DISK, after_s=100) for _ in range(2))
    assert stage.observations.outlived_facts(stage.time) == [stage.series("burn_in")]
    assert [state(stage, value, MEMORY) for value in (1, 0)] == [True, False]
