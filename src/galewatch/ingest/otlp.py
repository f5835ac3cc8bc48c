"""OTLP/HTTP metrics and logs, as protobuf or JSON."""

import base64
from collections.abc import Iterator, Sequence
from functools import partial
from typing import Any, TypeVar, cast

import msgspec
from google.protobuf import message
from opentelemetry.proto.common.v1.common_pb2 import AnyValue, KeyValue
from opentelemetry.proto.logs.v1.logs_pb2 import LogsData
from opentelemetry.proto.metrics.v1.metrics_pb2 import (
    AGGREGATION_TEMPORALITY_DELTA,
    DATA_POINT_FLAGS_NO_RECORDED_VALUE_MASK,
    Metric,
    MetricsData,
)

from galewatch.errors import InvalidInput
from galewatch.evidence.variants import Origin
from galewatch.ingest import mirror
from galewatch.ingest.collector import Collected, Collector
from galewatch.ingest.limits import LABELS_MAX, OTLP_BYTES_MAX, check_size, check_structure
from galewatch.ingest.subjects import NOTHING_KNOWN, Directory
from galewatch.ingest.unicode import parse_json, parse_protobuf
from galewatch.policy.schema import Policy

Data = TypeVar("Data", MetricsData, LogsData)
"""These have the same wire form as the export requests, whose modules would bring in gRPC's."""
_JSON = {shape: mirror.decoder(shape) for shape in (MetricsData, LogsData)}
_ANY_JSON: msgspec.json.Decoder[Any] = msgspec.json.Decoder(float_hook=float)
_DELTA = AGGREGATION_TEMPORALITY_DELTA, "AGGREGATION_TEMPORALITY_DELTA"


def decode_metrics(
    body: bytes, policy: Policy, directory: Directory = NOTHING_KNOWN, *, as_json: bool
) -> Collected:
    """Gauges and sums keep their names. A histogram or summary becomes `NAME_count` and `NAME_sum`."""
    collector = Collector("otlp", policy, directory)
    for resource in _parse(MetricsData, body, as_json, collector).resource_metrics:
        shared = _labels({}, resource.resource.attributes)
        for scope in resource.scope_metrics:
            for metric in scope.metrics:
                if kind := metric.WhichOneof("data"):
                    _add_metric(collector, metric, kind, shared)
    return collector.collected


def _add_metric(collector: Collector, metric: Metric, kind: str, shared: dict[str, str]) -> None:
    data = getattr(metric, kind)
    if not metric.name:
        return collector.reject("", "has no name", len(data.data_points))
    is_level, origin = _is_level(kind, data), Origin.SCRAPE
    for name, point, value in _values(metric.name, kind, data):
        name = name if is_level else collector.as_total(name)
        collector.add(name, _labels(shared, point.attributes), origin, [(point.time_unix_nano / 1e9, value)])
    return None


def _is_level(kind: str, data: Any) -> bool:
    """Whether a point says how things stand: a gauge, an up-down counter's sum, or one interval's count."""
    if kind in ("gauge", "summary"):
        return kind == "gauge"
    only_rises: bool = kind != "sum" or data.is_monotonic
    return only_rises == (data.aggregation_temporality in _DELTA)


def _values(name: str, kind: str, data: Any) -> Iterator[tuple[str, Any, float | None]]:
    for point in data.data_points:
        if point.flags & DATA_POINT_FLAGS_NO_RECORDED_VALUE_MASK:
            continue
        if kind in ("gauge", "sum"):
            number = point.WhichOneof("value")
            yield name, point, getattr(point, number) if number else None
        else:
            yield f"{name}_count", point, point.count
            if kind == "summary" or point.HasField("sum"):
                yield f"{name}_sum", point, point.sum


def decode_logs(
    body: bytes, policy: Policy, directory: Directory = NOTHING_KNOWN, *, as_json: bool, now: float
) -> Collected:
    """A record's signal is its event name, or `log`. A numeric body is its value, and any other its text."""
    collector = Collector("otlp", policy, directory)
    for resource in _parse(LogsData, body, as_json, collector).resource_logs:
        shared = _labels({}, resource.resource.attributes)
        for scope in resource.scope_logs:
            for record in scope.log_records:
                labels = _labels(shared, record.attributes)
                name = record.event_name or labels.get("event.name") or "log"
                signal = collector.declared(name)
                # A series' severity changes with its value, and must not make it another series.
                if record.severity_text and not signal:
                    labels.setdefault("severity", record.severity_text)
                ts = (record.time_unix_nano or record.observed_time_unix_nano) / 1e9 or now
                content, value, text = _plain(record.body), None, None
                if not isinstance(content, int | float):
                    text = _text(record.body) or None
                elif signal and signal.role == "deploy":
                    text = str(content).removesuffix(".0")  # A build number.
                else:
                    value = float(content)
                # A record is no copy of a scrape, and comes when it likes.
                collector.add(name, labels, Origin.PLAIN, [(ts, value)], text)
    return collector.collected


def _parse(shape: type[Data], body: bytes, as_json: bool, collector: Collector) -> Data:
    check_size(len(body), OTLP_BYTES_MAX)
    check_structure(body, as_json)
    try:
        return cast(Data, _parse_json(shape, body, collector)) if as_json else parse_protobuf(shape, body)
    except (message.DecodeError, ValueError, RecursionError) as error:
        raise InvalidInput(f"the body is not OTLP {shape.__name__}: {str(error)[:500]}") from None


def _parse_json(shape: type[Data], body: bytes, collector: Collector) -> object:
    try:
        return parse_json(_JSON[shape], body)
    except msgspec.ValidationError:
        tree = parse_json(_ANY_JSON, body)
        if not mirror.sift(shape.DESCRIPTOR, tree, partial(collector.reject, "")):
            raise  # A success in which nothing was stored is too easily overlooked.
        return mirror.convert(shape.DESCRIPTOR, tree)


def _labels(shared: dict[str, str], attributes: Sequence[KeyValue]) -> dict[str, str]:
    """One past the limit is enough to have the record left out, and keeps the copies small."""
    labels = shared.copy()
    for attribute in attributes[: LABELS_MAX + 1]:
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
