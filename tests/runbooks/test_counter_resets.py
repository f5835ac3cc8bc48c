"""A rate tells a counter's reset from two scrapers' crossed samples, and heeds its start time."""

import json
import random
import struct

import pytest
from google.protobuf import json_format
from google.protobuf.wrappers_pb2 import Int64Value
from opentelemetry.proto.metrics.v1.metrics_pb2 import MetricsData

from galewatch.evidence.conditions.silence import crowded
from galewatch.ingest import otlp
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import VERSION_2, decode_remote_write
from tests.ingest.decoding import attributes, field, metrics, write_request_2
from tests.runbooks.gateway import Gateway

POLICY = """
scrape_interval_s: 5
labels: {replica: [replica]}
signals: {errors: {of: host, metric: errors_count, rate_s: 60}}
conditions: {bad: {signal: errors, fires: {above: 5}, clears: {below: 1}}}
"""
WITH_STARTS = "otlp_json", "otlp_protobuf", "created_timestamp", "start_timestamp"


def milliseconds(number, seconds):
    """As a protobuf field."""
    varint = Int64Value(value=round(1000 * seconds)).SerializeToString()[1:]
    return varint and bytes([number << 3]) + varint


def send(gateway, route, ts, value, start=0, **labels):
    gateway.time = max(gateway.time, ts)
    if route.startswith("otlp"):
        point = {"timeUnixNano": round(ts * 1e9), "startTimeUnixNano": round(start * 1e9), "asDouble": value}
        point["attributes"] = attributes(**labels)
        data = {"isMonotonic": True, "aggregationTemporality": 2, "dataPoints": [point]}
        request, as_json = metrics({"name": "errors_count", "sum": data}, host="h0"), route == "otlp_json"
        body = json.dumps(request).encode()
        body = body if as_json else json_format.Parse(body, MetricsData()).SerializeToString()
        collected = otlp.decode_metrics(body, gateway.reader, as_json=as_json)
    else:
        sample = b"\x09" + struct.pack("<d", value) + milliseconds(2, ts)
        if route == "start_timestamp":
            more = field(2, sample + milliseconds(3, start))
        else:
            more = field(2, sample) + milliseconds(6, start)
        body = write_request_2(("errors_count", {"host": "h0", **labels}, []), more=more)
        collected = decode_remote_write(body, gateway.reader, RuleDetector(), proto=VERSION_2)
    assert (collected.count, collected.rejected) == (1, 0)
    gateway.take(collected)


def seen_by_two_scrapers(rng, began, per_s):
    """Of a steady counter that restarts: each sample's arrival, date, value and start, by arrival."""
    starts = [began - 10**6]
    while starts[-1] < began + 600:
        starts.append(max(starts[-1], began) + rng.uniform(100, 300))
    observations = []
    for phase_s in 0, rng.uniform(0.1, 1):
        for ts in (began + phase_s + 5 * turn for turn in range(120)):
            read = ts + rng.choice([0, rng.uniform(0, 2)])
            start = max(one for one in starts if one <= read)
            if start < ts:  # Otherwise the restart broke the scrape off.
                delays_s = [rng.uniform(0, 3), *[rng.uniform(3, 40)] * (rng.random() < 0.2)]
                observations += [(read + delay_s, ts, per_s * (read - start), start) for delay_s in delays_s]
    return sorted(observations)


@pytest.mark.parametrize("seed", range(24))
def test_a_rate_stays_near_the_truth_however_its_samples_are_delayed_repeated_and_crossed(seed):
    rng, gateway = random.Random(seed), Gateway(POLICY)
    route, has_starts, per_s = rng.choice(WITH_STARTS), seed % 2, rng.choice([0.5, 10])
    began = gateway.time
    for gateway.time, ts, value, start in seen_by_two_scrapers(rng, began, per_s):
        send(gateway, route, ts, value, start * has_starts, job="node")
        if gateway.time > began + 75:
            # What a counter gains between its last scrape and its end is never seen. With no start time,
            # a crossing in its first seconds looks just like a second reset.
            assert 0.75 < gateway.value() / per_s < (1.04 if has_starts else 1.3)
        if rng.random() < 0.02:
            gateway.restart()
    assert gateway.states() == {"bad": "firing" if per_s > 5 else "clear"}


@pytest.mark.parametrize("route", WITH_STARTS)
@pytest.mark.parametrize("age_s", [-3, 1, 15, 16, 50])
@pytest.mark.parametrize("growth", [0, 1, -1])
def test_a_total_that_is_seen_once_under_each_start_has_a_rate_only_if_it_falls(route, age_s, growth):
    """Else it may be another's. An exporter's clock dates the start, and may differ from its scraper's."""
    gateway = Gateway(POLICY)
    for turn in range(10):
        send(gateway, route, ts := gateway.time + 15, 300 + growth * turn, ts - age_s)
        send(gateway, route, ts, 300 + growth * turn, ts - age_s)
        gateway.restart()
    if growth < 0:
        assert (gateway.value(), gateway.states()) == (pytest.approx(20, abs=1), {"bad": "firing"})
    else:
        assert gateway.value() is None
    assert crowded(gateway.observations.tables, gateway.time) == [gateway.series("errors")] * (growth >= 0)


@pytest.mark.parametrize("route", WITH_STARTS)
@pytest.mark.parametrize("growth", [0, 1, -1])
def test_a_new_start_of_a_total_that_was_seen_to_be_counted_is_a_reset_though_it_does_not_fall(route, growth):
    gateway = Gateway(POLICY)
    for turn in range(10):
        start, total = gateway.time + 1, 1000 + growth * turn
        for value in (100, total) if turn % 2 else (total,):
            send(gateway, route, gateway.time + 15, value, start)
        gateway.restart()
        if turn == 8:  # The window has the whole of this life and the last, and the one before.
            assert gateway.value() == pytest.approx(50, abs=1)
    assert gateway.states() == {"bad": "firing"}


@pytest.mark.parametrize("every", [1, 7])
def test_a_start_at_the_points_own_time_says_that_the_real_one_is_unknown(every):
    gateway, start = Gateway(POLICY), 0
    for turn in range(30):
        ts = gateway.time + 15
        start = start if turn % every else ts
        send(gateway, "otlp_json", ts, 10**6 + 3 * turn, start)
        assert gateway.value() == (pytest.approx(0.2) if turn >= 4 else None)


def test_an_old_total_that_goes_on_under_a_new_start_has_no_rate_across_it():
    """So it is when an agent that reports the kernel's counters restarts."""
    gateway, rates = Gateway(POLICY), []
    began = gateway.time
    for turn in range(35):
        send(gateway, "otlp_json", began + 15 * turn, 10**6 + 3 * turn, began - 1 + 15 * 30 * (turn >= 30))
        rates.append(gateway.value())
    assert rates[29:] == [pytest.approx(0.2), *[None] * 4, pytest.approx(0.2)]


def test_the_last_report_of_a_process_may_follow_the_first_of_its_successor():
    gateway = Gateway(POLICY)
    old = gateway.time - 10**6
    for _ in range(6):
        send(gateway, "otlp_json", gateway.time + 15, 10**6, old)
    new = gateway.time + 1
    for after_s, value, start in (1, 0, new), (2, 10**6, old), (16, 0, new):
        send(gateway, "otlp_json", new + after_s, value, start)
        assert gateway.value() == 0


@pytest.mark.parametrize(
    ("values", "labels", "increase"),
    [
        ([900, 900, 900, 900, 890], {}, 890),
        ([200, 400, 600, 800, 250], {}, 850),
        ([900, 300, 290, 280, 270], {}, 1140),
        ([700, 800, 900, 1000, 950], {"replica": "a"}, 1250),
    ],
)
def test_a_fall_that_crossing_does_not_explain_is_a_reset(values, labels, increase):
    gateway = Gateway(POLICY)
    for value in values:
        send(gateway, "start_timestamp", gateway.time + 15, value, **labels)
    assert gateway.value() == pytest.approx(increase / 60)


@pytest.mark.parametrize("is_level_first", [False, True])
def test_a_counters_start_is_no_reading_for_a_signal_that_takes_it_as_a_level(is_level_first):
    signals = [
        "errors: {of: host, metric: errors_count, rate_s: 60}",
        "all: {of: host, metric: errors_count}",
    ]
    limits = "fires: {above: 5}, clears: {below: 1}"
    gateway = Gateway(
        "scrape_interval_s: 15\n"
        f"signals: {{{', '.join(signals[:: -1 if is_level_first else 1])}}}\n"
        f"conditions: {{bad: {{signal: errors, {limits}}}, high: {{signal: all, {limits}}}}}\n"
    )
    for turn in range(8):
        send(gateway, "created_timestamp", gateway.time + 15, 300 - turn, gateway.time + 5)
    assert gateway.states() == {"bad": "firing", "high": "firing"}


def test_an_old_start_takes_no_room_in_the_log():
    gateway = Gateway(POLICY)
    head = gateway.head
    send(gateway, "otlp_json", gateway.time, 7, gateway.time - 3600)
    assert gateway.head == head + 1
