"""The decoders alone. `tests/stack` feeds the same routes from the real senders."""

import json
import math
from functools import partial

import cramjam
import msgspec
import pytest
from google.protobuf import json_format
from hypothesis import given, settings
from hypothesis import strategies as st
from opentelemetry.proto.collector.metrics.v1.metrics_service_pb2 import ExportMetricsServiceRequest
from opentelemetry.proto.logs.v1.logs_pb2 import LogsData
from opentelemetry.proto.metrics.v1.metrics_pb2 import MetricsData

from galewatch.errors import InvalidInput
from galewatch.evidence.event import Event
from galewatch.evidence.frames.variants import ENDED, GAP, MARKS, Origin, are_twins, origin_of
from galewatch.ingest import limits
from galewatch.ingest.limits import TooLarge
from galewatch.policy.schema import Labels
from tests.ingest.decoding import (
    POLICY,
    STALE,
    attributes,
    decode_alerts,
    decode_logs,
    decode_metrics,
    decode_remote_write,
    metrics,
    snappy,
    write_request,
)


def test_a_declared_signal_keeps_only_its_subject_and_any_other_keeps_everything():
    labels = {"host": "h", "service": "s", "tenant": "t", "job": "j"}
    names = ["error_rate", "hw_errors", "quota_used", "up"]
    body = write_request(*[(name, labels, [1]) for name in names], ("error_rate", {"service": "s"}, [1]))

    assert decode_remote_write(body, POLICY).events == [
        Event(1, "error_rate", service="s", host="h", value=1),
        Event(1, "hw_errors", host="h", value=1),
        Event(1, "quota_used", tenant="t", value=1),
        Event(1, "up", "s", "h", "t", 1, labels=labels),
        Event(1, "error_rate", service="s", value=1, labels={"service": "s"}),
    ]


def test_the_policy_renames_metrics_and_chooses_labels_in_order():
    names = Labels(host=["node", "instance"], signals={"node_edac_errors": "hw_errors"})
    body = write_request(
        ("node_edac_errors", {"instance": "a:9100", "node": "a"}, [1]),
        ("node_edac_errors", {"instance": "b", "node": ""}, [1]),
    )
    events = decode_remote_write(body, msgspec.structs.replace(POLICY, labels=names)).events
    assert [(event.signal, event.host) for event in events] == [("hw_errors", "a"), ("hw_errors", "b")]


def test_other_labels_and_metric_names_tell_a_subjects_series_apart_and_a_replica_label_makes_twins():
    policy = msgspec.structs.replace(POLICY, labels=Labels(signals={"host:errors:rate": "hw_errors"}))
    body = write_request(
        ("hw_errors", {"host": "h", "disk": "a", "job": "j", "__replica__": "1"}, [1]),
        ("hw_errors", {"job": "j", "disk": "a", "host": "h", "__replica__": "1", "unset": ""}, [1]),
        ("hw_errors", {"host": "h", "disk": "a", "job": "j", "__replica__": "2"}, [1]),
        ("hw_errors", {"host": "h", "disk": "b", "job": "j", "__replica__": "1"}, [1]),
        ("host:errors:rate", {"host": "h", "disk": "a", "job": "j", "__replica__": "1"}, [1]),
    )
    first, same, twin, other_disk, rule = decode_remote_write(body, policy).variants

    assert first == same != twin
    assert [are_twins(first, one) for one in (twin, other_disk, rule)] == [True, False, False]
    assert [origin_of(first), origin_of(rule)] == [Origin.SCRAPE, Origin.RULE]


@pytest.mark.parametrize(
    ("name", "labels", "cause"),
    [
        ("", {}, "a record has no name"),
        ("a", {f"l{n}": "v" for n in range(300)}, "'a' has over 256 labels"),
        ("a", {"big": "x" * limits.EVENT_BYTES_MAX}, "'a' has over 4 MiB"),
    ],
    ids=["nameless", "labels", "size"],
)
def test_a_wrong_series_is_left_out_and_its_neighbours_are_kept(name, labels, cause):
    good = "hw_errors", {"host": "h"}, [1]
    collected = decode_remote_write(write_request(good, (name, labels, [1, 2]), good), POLICY)

    assert collected.events == [Event(1, "hw_errors", host="h", value=1)] * 2
    assert collected.rejected == 2
    assert cause in collected.complaint


def test_a_label_that_is_not_unicode_is_mended():
    body = bytes(cramjam.snappy.decompress_raw(write_request(("up", {"site": "caf~"}, [1]))))
    (event,) = decode_remote_write(body.replace(b"caf~", b"caf\xe9"), POLICY, snappy=False).events
    assert event.labels == {"site": "caf\ufffd"}


def test_bulk_that_no_policy_reads_cannot_crowd_out_a_declared_signal():
    body = write_request(("a", {"big": "x" * (2**20 - 4)}, [0] * 50), ("hw_errors", {"host": "h"}, [7]))
    collected = decode_remote_write(body, POLICY)
    assert (collected.rejected, collected.events[-1].value) == (2, 7)


def test_a_stale_marker_ends_its_series_and_a_division_by_zero_only_has_no_value():
    body = write_request(("hw_errors", {"host": "h"}, [STALE, math.nan, math.inf, 0]))
    decoded = decode_remote_write(body, POLICY)
    assert [event.value for event in decoded.events] == [None, None, None, 0]
    assert [variant ^ decoded.variants[-1] for variant in decoded.variants] == [ENDED, 0, 0, 0]


@pytest.mark.parametrize("moved", ["instance", "pod", "exported_pod", "pod_template_hash", "node"])
def test_a_series_whose_exporter_moved_is_another_of_the_same_family(moved):
    labels = {"exported_node": "h", "disk": "a", moved: "old"}
    changes = {}, {moved: "new"}, {"disk": "b"}
    body = write_request(*(("hw_errors", labels | change, [1]) for change in changes))
    old, new, other_disk = decode_remote_write(body, POLICY).variants
    assert old != new and old >> 48 == new >> 48 != other_disk >> 48


def test_a_request_with_only_metadata_holds_no_events():
    assert decode_remote_write(snappy(b"\x1a\x06\x08\x01\x12\x02up"), POLICY).events == []


@pytest.mark.parametrize(
    ("body", "error", "cause"),
    [
        (lambda: bytes(cramjam.snappy.compress(b"framed")), InvalidInput, "block format"),
        (lambda: snappy(b"\x0a\xff"), InvalidInput, "not a remote write"),
        (lambda: snappy(bytes(limits.REMOTE_WRITE_BYTES_MAX + 1)), TooLarge, "8 MiB after decompression"),
        (lambda: write_request(("a", {}, [0] * (limits.EVENTS_MAX + 1))), TooLarge, "250,000 events"),
    ],
)
def test_a_bad_remote_write_is_refused_with_its_cause(body, error, cause):
    with pytest.raises(error, match=cause):
        decode_remote_write(body(), POLICY)


@pytest.mark.parametrize("as_json", [False, True])
def test_otlp_metrics_of_every_type(as_json):
    time = {"timeUnixNano": "2000000000"}
    request = metrics(
        {"name": "hw_errors", "gauge": {"dataPoints": [{**time, "asInt": "12"}, {**time, "flags": 1}]}},
        {
            "name": "hw_errors",
            "sum": {"dataPoints": [{**time, "asDouble": 0, "attributes": attributes(host="b")}]},
        },
        {"name": "wait", "histogram": {"dataPoints": [{"timeUnixNano": 2 * 10**9, "count": 2, "sum": 0.5}]}},
        {"name": "size", "exponentialHistogram": {"dataPoints": [{**time, "count": "3"}]}},
        {"name": "gc", "summary": {"dataPoints": [{**time, "count": "4", "sum": 8}]}},
        {"name": "empty"},
        host="a",
    )
    protobuf = json_format.ParseDict(request, ExportMetricsServiceRequest()).SerializeToString()
    body = json.dumps({**request, "newField": 1}).encode() if as_json else protobuf

    events = decode_metrics(body, POLICY, as_json=as_json).events
    assert {event.ts for event in events} == {2}
    assert [(event.signal, event.host, event.value) for event in events] == [
        ("hw_errors", "a", 12),
        ("hw_errors", "a", None),
        ("hw_errors", "b", 0),
        ("wait_count", "a", 2),
        ("wait_sum", "a", 0.5),
        ("size_count", "a", 3),
        ("gc_count", "a", 4),
        ("gc_sum", "a", 8),
    ]


def otlp(request, as_json):
    body = (
        json.dumps(request).encode()
        if as_json
        else json_format.ParseDict(request, MetricsData()).SerializeToString()
    )
    return decode_metrics(body, POLICY, as_json=as_json)


@pytest.mark.parametrize("as_json", [False, True])
def test_a_delta_counter_says_where_its_interval_starts_and_no_recorded_value_ends_it(as_json):
    def delta(name, *points):
        return {
            "name": name,
            "sum": {"isMonotonic": True, "aggregationTemporality": 1, "dataPoints": list(points)},
        }

    counted = {"startTimeUnixNano": 10**9, "timeUnixNano": 2 * 10**9, "asInt": 11}
    errors = delta("hw_errors", counted, {"timeUnixNano": 3 * 10**9, "asInt": 5}, counted | {"flags": 1})
    gauge = {"name": "hw_errors", "gauge": {"dataPoints": [counted]}}
    decoded = otlp(
        metrics(errors, delta("undeclared", counted), delta("burn_in", counted), gauge, host="h"), as_json
    )

    rows = [
        (e.ts, e.value, variant & MARKS) for e, variant in zip(decoded.events, decoded.variants, strict=True)
    ]
    assert rows == [(1, None, GAP), (2, 11, 0), (3, 5, 0), (2, None, ENDED), *[(2, 11, 0)] * 3]
    assert len({variant & ~MARKS for variant in decoded.variants[:4]}) == 1


@pytest.mark.parametrize("as_json", [False, True])
def test_a_point_about_another_node_does_not_blame_the_host_that_sent_it(as_json):
    points = [
        {"timeUnixNano": 1, "asInt": 50, "attributes": attributes(**own)} for own in ({"node": "far"}, {})
    ]
    request = metrics({"name": "hw_errors", "gauge": {"dataPoints": points}}, **{"host.name": "sender"})
    assert [event.host for event in otlp(request, as_json).events] == ["far", "sender"]


def test_a_collectors_default_batch_of_histograms_is_taken_with_its_gauge():
    data = json_format.ParseDict(
        metrics({"name": "hw_errors", "gauge": {"dataPoints": [{"timeUnixNano": 1, "asInt": 50}]}}, host="h"),
        MetricsData(),
    )
    points = data.resource_metrics[0].scope_metrics[0].metrics.add(name="wait").histogram.data_points
    for _ in range(8191):
        points.add(time_unix_nano=1, count=160, sum=1, bucket_counts=[1] * 160, explicit_bounds=range(159))
    events = decode_metrics(data.SerializeToString(), POLICY, as_json=False).events
    assert (len(events), events[0].value) == (1 + 2 * 8191, 50)


@pytest.mark.parametrize(
    "decode", [partial(decode_remote_write, snappy=False), partial(decode_metrics, as_json=False)]
)
def test_the_scanner_survives_every_cut_and_every_changed_byte(decode):
    gauge = {"name": "a", "gauge": {"dataPoints": [{"timeUnixNano": 1, "attributes": attributes(b="c")}]}}
    sound = [
        json_format.ParseDict(metrics(gauge, host="h"), MetricsData()).SerializeToString(),
        bytes(cramjam.snappy.decompress_raw(write_request(("hw_errors", {"host": "h"}, [1, 2])))),
    ]
    outcomes = set()
    for body in sound:
        for at in range(len(body)):
            for ending in b"", *(bytes([byte]) + body[at + 1 :] for byte in (0, 1, 11, 127, 128, 255)):
                try:
                    outcomes.add(bool(decode(body[:at] + ending, POLICY).events))
                except InvalidInput:
                    outcomes.add("refused")
    assert outcomes == {True, False, "refused"}


def test_otlp_logs_become_deploys_facts_and_plain_lines():
    nested = {
        "kvlistValue": {"values": [{"key": "ok", "value": {"arrayValue": {"values": [{"boolValue": True}]}}}]}
    }
    records = [
        {"timeUnixNano": "1000000000", "eventName": "deploy", "body": {"stringValue": "v42"}},
        {"observedTimeUnixNano": "2000000000", "eventName": "burn_in", "body": {"intValue": "1"}},
        {"severityText": "WARN", "body": nested, "traceId": "0AF7651916cd43dd8448eb211c80319c"},
    ]
    resource = {"attributes": attributes(service="s", host="h")}
    body = json.dumps({"resourceLogs": [{"resource": resource, "scopeLogs": [{"logRecords": records}]}]})

    assert decode_logs(body.encode(), POLICY, as_json=True, now=3).events == [
        Event(1, "deploy", service="s", text="v42"),
        Event(2, "burn_in", host="h", value=1),
        Event(
            3, "log", "s", "h", text='{"ok":[true]}', labels={"service": "s", "host": "h", "severity": "WARN"}
        ),
    ]


def or_null(values):
    return st.none() | values


def message(**fields):
    return st.fixed_dictionaries({}, optional={name: or_null(values) for name, values in fields.items()})


def one_of(**fields):
    return st.one_of(message(**{name: values}) for name, values in fields.items())


def some(items):
    return st.lists(items, min_size=1, max_size=2)


def test_otlp_json_is_read_as_protobufs_own_reader_reads_it():
    words, whole = st.sampled_from(["", "host", "null", "1", "é"]), st.integers(0, 2**63 - 1)
    whole |= whole.map(str)
    real = st.floats(-1e300, 1e300) | st.sampled_from([3, "2.5", "NaN", "Infinity", "-Infinity"])
    scalar = {"stringValue": words, "intValue": whole, "doubleValue": real, "boolValue": st.booleans()}
    inner = one_of(**scalar, bytesValue=st.just("AAEC"))
    pairs = message(values=some(message(key=words, value=inner)))
    value = one_of(**scalar, arrayValue=message(values=some(inner)), kvlistValue=pairs)
    labels = some(message(key=words, value=value))

    def points(values):
        common = message(attributes=labels, flags=st.integers(0, 1), novel=words)
        point = st.builds(lambda a, b: {"timeUnixNano": "5"} | a | b, common, values)
        return message(
            dataPoints=some(point), aggregationTemporality=st.integers(1, 2), isMonotonic=st.booleans()
        )

    numbers, totals = points(one_of(asInt=whole, asDouble=real)), points(message(count=whole, sum=real))
    metric = one_of(gauge=numbers, sum=numbers, histogram=totals, exponentialHistogram=totals, summary=totals)
    record = message(timeUnixNano=whole, body=value, attributes=labels, severityText=words, eventName=words)

    @settings(max_examples=300)
    @given(some(metric), some(record), message(resource=message(attributes=labels)))
    def compare(metrics, records, resource):
        metrics = [{"name": "m", **metric} for metric in metrics]
        for decode, shape, request in (
            (
                decode_metrics,
                MetricsData,
                {"resourceMetrics": [resource | {"scopeMetrics": [{"metrics": metrics}]}]},
            ),
            (
                partial(decode_logs, now=1),
                LogsData,
                {"resourceLogs": [resource | {"scopeLogs": [{"logRecords": records}]}]},
            ),
        ):
            protobuf = json_format.ParseDict(request, shape(), ignore_unknown_fields=True).SerializeToString()
            assert decode(json.dumps(request).encode(), POLICY, as_json=True) == decode(
                protobuf, POLICY, as_json=False
            )

    compare()


@pytest.mark.parametrize(
    ("point", "cause"),
    [
        ({"as_int": 1}, r"lowerCamelCase - at .*dataPoints\[0\].as_int"),
        ({"asInt": "many"}, r"at .*dataPoints\[0\].asInt"),
        ({"asInt": 10**400}, r"at .*dataPoints\[0\].asInt"),
        ({"asInt": 1, "asDouble": 1}, "only one of as_double and as_int"),
    ],
)
def test_bad_otlp_json_is_refused_with_its_cause(point, cause):
    request = metrics({"name": "a", "gauge": {"dataPoints": [{"timeUnixNano": 1, **point}]}})
    with pytest.raises(InvalidInput, match=cause):
        decode_metrics(json.dumps(request).encode(), POLICY, as_json=True)


def test_otlp_json_of_any_depth_is_decoded_or_refused():
    outcomes = set()
    for depth in range(1, 1200, 7):
        value = '{"arrayValue":{"values":[' * depth + "]}}" * depth
        body = '{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":' + value + "}]}]}]}"
        try:
            outcomes.add(len(decode_logs(body.encode(), POLICY, as_json=True, now=1).events))
        except InvalidInput:
            outcomes.add("refused")
    assert outcomes == {1, "refused"}


def test_an_otlp_point_with_no_time_is_left_out_alone():
    points = [{"asInt": 1}, {"asInt": 2, "timeUnixNano": 10**9}]
    body = json.dumps(metrics({"name": "a", "gauge": {"dataPoints": points}})).encode()
    collected = decode_metrics(body, POLICY, as_json=True)

    assert (collected.events, collected.rejected) == ([Event(1, "a", value=2)], 1)
    assert "'a' has no time" in collected.complaint


@pytest.mark.parametrize(
    ("monotonic", "temporality", "is_level"),
    [
        (True, 2, False),
        (True, 0, False),
        (False, 1, False),
        (False, 2, True),
        (True, 1, True),
        (True, "AGGREGATION_TEMPORALITY_DELTA", True),
    ],
)
def test_no_condition_reads_a_running_total(monotonic, temporality, is_level):
    points = [{"timeUnixNano": 10**9, "asInt": 11}]
    data = {"isMonotonic": monotonic, "aggregationTemporality": temporality, "dataPoints": points}
    body = json.dumps(metrics({"name": "hw_errors", "sum": data}, host="h")).encode()
    collected = decode_metrics(body, POLICY, as_json=True)

    assert [(e.signal, e.value) for e in collected.events] == [
        ("hw_errors" if is_level else "hw_errors:total", 11)
    ]
    assert bool(collected.notices) != is_level


def test_no_condition_reads_a_prometheus_counter():
    policy = msgspec.structs.replace(POLICY, labels=Labels(signals={"edac_errors_total": "hw_errors"}))
    body = write_request(("edac_errors_total", {"host": "h"}, [11]), ("other_total", {}, [5]))
    collected = decode_remote_write(body, policy)

    assert [event.signal for event in collected.events] == ["edac_errors_total:total", "other_total"]
    assert "'edac_errors_total' is a running total" in collected.notices["prometheus_totals"]


@pytest.mark.parametrize(
    ("agent", "labels", "origin"),
    [
        ("Prometheus/3.5.0", {"job": "j", "instance": "i"}, Origin.SCRAPE),
        ("Prometheus/3.5.0", {"instance": "i"}, Origin.RULE),
        ("Prometheus/3.5.0", {}, Origin.RULE),
        ("my-script", {}, Origin.SCRAPE),
    ],
)
def test_a_series_that_prometheus_did_not_scrape_is_a_rule_under_any_name(agent, labels, origin):
    body = write_request(("hw_errors", {"host": "h", **labels}, [50]))
    assert [origin_of(one) for one in decode_remote_write(body, POLICY, agent=agent).variants] == [origin]


@pytest.mark.parametrize(
    "wrong",
    [{"asInt": "many"}, {"timeUnixNano": -1}, {"attributes": [{"key": "host", "value": {"stringValue": 7}}]}],
)
def test_a_wrongly_typed_otlp_json_field_costs_only_the_records_that_it_describes(wrong):
    good = {"timeUnixNano": 10**9, "asDouble": 2}
    request = metrics({"name": "a", "gauge": {"dataPoints": [{"timeUnixNano": 1} | wrong, good]}})
    request["resourceMetrics"] += metrics({"name": "b", "gauge": {"dataPoints": [good] * 2}}, host=7)[
        "resourceMetrics"
    ]
    collected = decode_metrics(json.dumps(request).encode(), POLICY, as_json=True)

    assert (collected.events, collected.rejected) == ([Event(1, "a", value=2)], 3)
    assert next(iter(wrong)) in collected.complaint


def test_a_wrongly_typed_log_record_does_not_cost_a_deploy():
    request = logs({"severityText": 3}, "line", {"eventName": "deploy", "body": {"stringValue": "v2"}})
    collected = decode_logs(json.dumps(request).encode(), POLICY, as_json=True, now=1)

    assert (collected.events, collected.rejected) == ([Event(1, "deploy", service="s", text="v2")], 2)


@pytest.mark.parametrize(("as_json", "empty"), [(False, b"\x0a\x00"), (True, b"{},")])
def test_millions_of_empty_records_are_refused_before_they_are_parsed(as_json, empty):
    with pytest.raises(TooLarge, match="millions of fields"):
        decode_logs(empty * (3 << 20), POLICY, as_json=as_json, now=1)


def logs(*records):
    resource = {"attributes": attributes(service="s")}
    return {"resourceLogs": [{"resource": resource, "scopeLogs": [{"logRecords": list(records)}]}]}


@pytest.mark.parametrize(("as_json", "wrong"), [(False, b"\xe9"), (True, b"\xe9"), (True, rb"\ud83d")])
def test_a_line_that_is_not_unicode_costs_neither_itself_nor_a_deploy(as_json, wrong):
    lines = [{"body": {"stringValue": text}} for text in ("caf~", "\U0001f600 \\ud83d")]
    request = logs(*lines, {"eventName": "deploy", "body": {"stringValue": "v2"}})
    body = (
        json.dumps(request).encode()
        if as_json
        else json_format.ParseDict(request, LogsData()).SerializeToString()
    )
    events = decode_logs(body.replace(b"caf~", b"caf" + wrong), POLICY, as_json=as_json, now=1).events

    assert [event.text for event in events] == ["caf\ufffd", "\U0001f600 \\ud83d", "v2"]


@pytest.mark.parametrize("version", [{"intValue": "420"}, {"doubleValue": 420}])
def test_a_build_number_is_a_version(version):
    body = json.dumps(logs({"eventName": "deploy", "body": version})).encode()
    assert decode_logs(body, POLICY, as_json=True, now=1).events == [Event(1, "deploy", "s", text="420")]


def alert(status="firing", name="hw_errors", **more):
    labels = {"alertname": name, "host": "h", "service": "s"}
    return {"status": status, "labels": labels, "startsAt": "1970-01-01T01:00:05.5+01:00", **more}


def notify(*alerts, **more):
    return decode_alerts(json.dumps({"version": "4", "alerts": alerts, **more}).encode(), POLICY)


@pytest.mark.parametrize("version", ["4", "1"], ids=["Alertmanager", "Grafana"])
def test_each_alert_has_its_own_status_and_time(version):
    collected = notify(alert("resolved", endsAt="1970-01-01T00:00:09Z"), alert(), version=version)

    assert collected.events == [
        Event(9, "hw_errors", host="h", value=0),
        Event(5.5, "hw_errors", host="h", value=1),
    ]
    assert [origin_of(variant) for variant in set(collected.variants)] == [Origin.ALERT]


@pytest.mark.parametrize("status", ["firing", "resolved"])
@pytest.mark.parametrize(
    "reason", ["NoData", "Error", "Paused", "RuleDeleted", "Updated", "MissingSeries", "NoData, KeepLast"]
)
def test_a_grafana_rule_that_was_not_evaluated_is_no_symptom_and_no_recovery(status, reason):
    sent = alert(status, endsAt="1970-01-01T00:00:09Z", annotations={"grafana_state_reason": reason})
    (event,) = notify(sent, version="1").events
    assert event.value is None


def test_grafanas_stand_in_for_a_rule_that_fails_makes_that_rule_unknown_and_pages():
    stand_in = alert(name="DatasourceError")
    stand_in["labels"] |= {"rulename": "hw_errors", "datasource_uid": "x", "ref_id": "A"}
    decoded = notify(alert(), stand_in, version="1")
    assert [(event.signal, event.value) for event in decoded.events] == [
        ("hw_errors", 1),
        ("hw_errors", None),
    ]
    assert len(set(decoded.variants)) == 1
    assert "'hw_errors'" in decoded.notices["unevaluated_alerts"]


@pytest.mark.parametrize("inner", ["[", '{"a":'])
@pytest.mark.parametrize(
    "start",
    [
        "",
        '{"novel":',
        '{"version":"4","alerts":[{"labels":',
        '{"resourceMetrics":[{"scopeMetrics":7,"novel":',
        '{"resourceLogs":[{"resource":{"attributes":[{"value":',
    ],
)
def test_deep_json_is_refused(start, inner):
    body = (start + inner * 200_000).encode()
    for decode in (
        decode_alerts,
        partial(decode_metrics, as_json=True),
        partial(decode_logs, as_json=True, now=1),
    ):
        with pytest.raises(InvalidInput):
            decode(body, POLICY)


def test_a_wrong_alert_is_left_out_alone_and_truncation_is_noticed():
    collected = notify(alert("pending"), alert(), truncatedAlerts=3)

    assert (len(collected.events), collected.rejected) == (1, 1)
    assert "alert 1" in collected.complaint
    assert "left out 3 alerts" in collected.notices["truncated_alerts"]


KEYS = "resourceMetrics resourceLogs scopeMetrics metrics gauge dataPoints asInt name version alerts"
JSON = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats(allow_nan=False) | st.text(max_size=3),
    lambda inner: (
        st.lists(inner, max_size=2) | st.dictionaries(st.sampled_from(KEYS.split()), inner, max_size=2)
    ),
)


@given(st.binary(max_size=40) | JSON.map(msgspec.json.encode))
def test_any_body_is_decoded_or_refused_but_never_crashes_a_decoder(body):
    for decode in [
        lambda: decode_remote_write(body, POLICY),
        lambda: decode_remote_write(snappy(body), POLICY),
        lambda: decode_metrics(body, POLICY, as_json=False),
        lambda: decode_metrics(body, POLICY, as_json=True),
        lambda: decode_logs(body, POLICY, as_json=False, now=1),
        lambda: decode_logs(body, POLICY, as_json=True, now=1),
        lambda: decode_alerts(body, POLICY),
    ]:
        try:
            collected = decode()
            assert len(collected.events) == len(collected.variants)
        except InvalidInput as error:
            assert str(error)
