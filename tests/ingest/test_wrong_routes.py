"""Protobuf skips fields that it does not expect, so another route's request could pass for an empty one."""

import pytest
from opentelemetry.proto.logs.v1.logs_pb2 import LogsData
from opentelemetry.proto.metrics.v1.metrics_pb2 import MetricsData
from opentelemetry.proto.trace.v1.trace_pb2 import TracesData

from galewatch.errors import InvalidInput
from galewatch.ingest.remote_write import WriteRequest
from tests.ingest.decoding import POLICY, decode_logs, decode_metrics, field


def logs(**record):
    return LogsData(resource_logs=[{"scope_logs": [{"log_records": [record]}]}]).SerializeToString()


def gauge(*points):
    metric = {"name": "hw_errors", "gauge": {"data_points": points}}
    return MetricsData(resource_metrics=[{"scope_metrics": [{"metrics": [metric]}]}]).SerializeToString()


POINT = {"time_unix_nano": 1, "as_int": 1}
SPAN = {"trace_id": b"t" * 16, "span_id": b"s" * 8, "start_time_unix_nano": 1}
NEITHER = [
    TracesData(resource_spans=[{"scope_spans": [{"spans": [SPAN]}]}]).SerializeToString(),
    WriteRequest(timeseries=[{"samples": [{"value": 1, "timestamp": 1}]}]).SerializeToString(),
    field(4, b"symbol"),
]
RECORDS = [
    logs(time_unix_nano=1, event_name="burn_in", body={"int_value": 1}),
    logs(observed_time_unix_nano=1, body={"double_value": 1}),
    logs(event_name="burn_in", body={"bool_value": True}),
    logs(time_unix_nano=1, body={"string_value": "a line"}),
]


@pytest.mark.parametrize("body", RECORDS + NEITHER, ids=range(7))
def test_the_route_for_metrics_refuses_other_messages(body):
    with pytest.raises(InvalidInput, match=r"is no metric|not OTLP"):
        decode_metrics(body, POLICY, as_json=False)


@pytest.mark.parametrize("body", [gauge(POINT), *NEITHER], ids=range(4))
def test_the_route_for_logs_refuses_other_messages(body):
    with pytest.raises(InvalidInput, match=r"is no log record|not OTLP"):
        decode_logs(body, POLICY, as_json=False, now=1)


def test_a_record_that_is_no_metric_costs_no_other():
    decoded = decode_metrics(gauge(POINT) + RECORDS[0], POLICY, as_json=False)
    assert (len(decoded.events), decoded.rejected) == (1, 1)


@pytest.mark.parametrize("body", [b"", field(1, b""), gauge()], ids=range(3))
def test_a_request_with_no_points_is_sound(body):
    assert not decode_metrics(body, POLICY, as_json=False).complaint
