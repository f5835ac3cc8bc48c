"""OTLP/HTTP metrics and logs, as protobuf or JSON."""

import base64
from collections.abc import Iterator, Sequence
from typing import TypeVar, cast

import msgspec
from google.protobuf import message
from opentelemetry.proto.common.v1.common_pb2 import AnyValue, KeyValue
from opentelemetry.proto.logs.v1.logs_pb2 import LogsData
from opentelemetry.proto.metrics.v1.metrics_pb2 import (
    DATA_POINT_FLAGS_NO_RECORDED_VALUE_MASK,
    Metric,
    MetricsData,
)

from galewatch.errors import InvalidInput
from galewatch.ingest import mirror
from galewatch.ingest.collector import Collected, Collector, check_label_count
from galewatch.ingest.limits import JSON_BYTES_MAX, PROTOBUF_BYTES_MAX, check_size
from galewatch.policy.schema import Policy

Data = TypeVar("Data", MetricsData, LogsData)
"""These have the same wire form as the export requests, whose modules would bring in gRPC's."""
_JSON = {shape: mirror.decoder(shape) for shape in (MetricsData, LogsData)}


def decode_metrics(body: bytes, policy: Policy, *, as_json: bool) -> Collected:
    """Gauges and sums keep their names. A histogram or summary becomes `NAME_count` and `NAME_sum`."""
    collector = Collector("otlp", policy)
    for resource in _parse(MetricsData, body, as_json).resource_metrics:
        shared = _labels({}, resource.resource.attributes)
        for scope in resource.scope_metrics:
            for metric in scope.metrics:
                for name, attributes, nanoseconds, value in _points(metric):
                    if not nanoseconds:
                        raise InvalidInput(f"a point of the metric {name[:100]!r} has no time")
                    collector.add(name, _labels(shared, attributes), nanoseconds / 1e9, value)
    return collector.finish()


def decode_logs(body: bytes, policy: Policy, *, as_json: bool, now: float) -> Collected:
    """A record's signal is its event name, or `log`. A numeric body is its value, and any other its text."""
    collector = Collector("otlp", policy)
    for resource in _parse(LogsData, body, as_json).resource_logs:
        shared = _labels({}, resource.resource.attributes)
        for scope in resource.scope_logs:
            for record in scope.log_records:
                labels = _labels(shared, record.attributes)
                if record.severity_text:
                    labels.setdefault("severity", record.severity_text)
                name = record.event_name or labels.get("event.name") or "log"
                ts = (record.time_unix_nano or record.observed_time_unix_nano) / 1e9 or now
                content = _plain(record.body)
                if isinstance(content, int | float):
                    collector.add(name, labels, ts, float(content))
                else:
                    collector.add(name, labels, ts, None, _text(record.body) or None)
    return collector.finish()


def _parse(shape: type[Data], body: bytes, as_json: bool) -> Data:
    check_size(len(body), JSON_BYTES_MAX if as_json else PROTOBUF_BYTES_MAX)
    try:
        if as_json:
            return cast(Data, _JSON[shape].decode(body))
        return shape.FromString(body)
    except (message.DecodeError, ValueError, RecursionError) as error:
        raise InvalidInput(f"the body is not OTLP {shape.__name__}: {str(error)[:500]}") from None


def _points(metric: Metric) -> Iterator[tuple[str, Sequence[KeyValue], int, float | None]]:
    name, kind = metric.name, metric.WhichOneof("data")
    if not name:
        raise InvalidInput("a metric has no name")
    for point in getattr(metric, kind).data_points if kind else ():
        if point.flags & DATA_POINT_FLAGS_NO_RECORDED_VALUE_MASK:
            continue
        if kind in ("gauge", "sum"):
            number = point.WhichOneof("value")
            yield name, point.attributes, point.time_unix_nano, getattr(point, number) if number else None
        else:
            yield f"{name}_count", point.attributes, point.time_unix_nano, point.count
            if kind == "summary" or point.HasField("sum"):
                yield f"{name}_sum", point.attributes, point.time_unix_nano, point.sum


def _labels(shared: dict[str, str], attributes: Sequence[KeyValue]) -> dict[str, str]:
    check_label_count(len(shared) + len(attributes))
    labels = shared.copy()
    for attribute in attributes[:]:
        labels[attribute.key] = attribute.value.string_value or _text(attribute.value)
    return labels


def _text(value: AnyValue) -> str:
    plain = _plain(value)
    if plain is None:
        return ""
    return plain if isinstance(plain, str) else msgspec.json.encode(plain).decode()


def _plain(value: AnyValue) -> object:
    match value.WhichOneof("value"):
        case None:
            return None
        case "array_value":
            return [_plain(item) for item in value.array_value.values]
        case "kvlist_value":
            return {item.key: _plain(item.value) for item in value.kvlist_value.values}
        case "bytes_value":
            return base64.b64encode(value.bytes_value).decode()
        case scalar:
            return getattr(value, scalar)
