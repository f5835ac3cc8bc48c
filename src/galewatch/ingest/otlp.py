"""OTLP/HTTP metrics and logs, as protobuf or JSON."""

import base64
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import lru_cache, partial
from typing import Any, TypeVar, cast

import msgspec
import numpy as np
from google.protobuf import message
from opentelemetry.proto.common.v1.common_pb2 import AnyValue, KeyValue
from opentelemetry.proto.logs.v1.logs_pb2 import LogsData
from opentelemetry.proto.metrics.v1 import metrics_pb2
from opentelemetry.proto.metrics.v1.metrics_pb2 import Metric, MetricsData
from opentelemetry.proto.resource.v1.resource_pb2 import Resource

from galewatch.errors import InvalidInput, Malformed
from galewatch.evidence.variants import ENDED, GAP, Origin
from galewatch.ingest import mirror
from galewatch.ingest.collector import Collected, Collector
from galewatch.ingest.limits import (
    EVENTS_MAX,
    LABELS_MAX,
    OTLP_BYTES_MAX,
    check_size,
    check_structure,
    too_many_events,
)
from galewatch.ingest.series import SAMPLED, Series, SeriesReader
from galewatch.ingest.subjects import EXPORTED, first
from galewatch.ingest.unicode import parse_json, parse_protobuf
from galewatch.native.library import Integers
from galewatch.native.protobuf import POINT, Points, labels_of, scan

Data = TypeVar("Data", MetricsData, LogsData)
"""These have the same wire form as the export requests, whose modules would bring in gRPC's."""
_JSON = {shape: mirror.decoder(shape) for shape in (MetricsData, LogsData)}
_ANY_JSON: msgspec.json.Decoder[Any] = msgspec.json.Decoder(float_hook=float)
_DELTA = metrics_pb2.AGGREGATION_TEMPORALITY_DELTA, "AGGREGATION_TEMPORALITY_DELTA"
_KINDS = {field.name: field.number for field in Metric.DESCRIPTOR.oneofs_by_name["data"].fields}
_GAUGE, _SUM = _KINDS["gauge"], _KINDS["sum"]
_POINT_CLASSES: dict[int, Any] = {
    _GAUGE: metrics_pb2.NumberDataPoint,
    _SUM: metrics_pb2.NumberDataPoint,
    _KINDS["histogram"]: metrics_pb2.HistogramDataPoint,
    _KINDS["exponential_histogram"]: metrics_pb2.ExponentialHistogramDataPoint,
    _KINDS["summary"]: metrics_pb2.SummaryDataPoint,
}
_SUFFIXES = "", "_count", "_sum"
_JSON_FIELDS = (
    "key",
    "ts",
    "start",
    "value",
    "sum",
    "has_sum",
    "has_ended",
    "kind",
    "is_delta",
    "is_monotonic",
)

Attributes = dict[str, str]
Description = tuple[str, Attributes, Attributes]
"""A point's metric's name, its resource's attributes, and its own."""
Describe = Callable[[Integers], Iterator[Description]]
"""Describes the points that have these numbers."""


def decode_metrics(body: bytes, reader: SeriesReader, *, as_json: bool) -> Collected:
    """Gauges and sums keep their names. A histogram or summary becomes `NAME_count` and `NAME_sum`."""
    collector, scrape = Collector("otlp", reader), Origin.SCRAPE

    def read(rows: Integers) -> Iterator[Series]:
        columns = describe(numbers[rows]), suffixes[rows].tolist(), is_level[rows].tolist()
        for (name, shared, own), suffix, level in zip(*columns, strict=True):
            name = name and name + _SUFFIXES[suffix]
            yield collector.read(name, _merged(name, shared, own, reader), scrape, None, not level)

    check_size(len(body), OTLP_BYTES_MAX)
    with _refusing(MetricsData):
        points, describe = _points_in_json(body, collector) if as_json else _points_in_protobuf(body)
        numbers = np.repeat(np.arange(len(points)), 1 + points["has_sum"])
        if len(numbers) > EVENTS_MAX:
            raise too_many_events()
        points = points[numbers] if len(numbers) > len(points) else points
        kinds, is_sum = points["kind"], np.diff(numbers, prepend=-1) == 0
        suffixes = np.where((kinds == _GAUGE) | (kinds == _SUM), 0, 1 + is_sum)
        # A level says how things stand: a gauge, an up-down counter's sum, or one interval's count.
        only_rises = (kinds != _SUM) | points["is_monotonic"]
        is_level = (kinds == _GAUGE) | (only_rises == points["is_delta"])
        series, traits = reader.look_up(points["key"] ^ (2 * suffixes + is_level), read)

    ts, value = points["ts"], np.where(is_sum, points["sum"], points["value"])
    variants = traits["variant"] | np.where(points["has_ended"], ENDED, 0)
    # An SDK sends no point for an interval in which nothing was counted. Only the fold, which sees every
    # gateway's requests, can tell whether the point before this one ended where this one starts.
    has_start = points["is_delta"] & (points["start"] > 0) & (points["start"] < ts) & ~points["has_ended"]
    if len(starts := np.flatnonzero(has_start & (traits["flags"] & SAMPLED != 0))):
        ts, value = np.insert(ts, starts, points["start"][starts]), np.insert(value, starts, np.nan)
        variants = np.insert(variants, starts, variants[starts] | GAP)
        rows = np.insert(np.arange(len(series)), starts, starts)
        series, traits = [series[row] for row in rows.tolist()], traits[rows]
    return collector.collect(series, traits, ts, value, variants)


def _points_in_protobuf(body: bytes) -> tuple[Points, Describe]:
    if (points := scan(body, EVENTS_MAX, is_otlp=True)) is None:
        raise too_many_events()

    def attributes(shape: Any, start: int, stop: int) -> Attributes:
        check_structure(part := body[start:stop], as_json=False)
        return _attributes(parse_protobuf(shape, part).attributes)

    # Neighbours share these two.
    name_at = lru_cache(1)(lambda start, stop: body[start:stop].decode(errors="replace"))
    resource_at = lru_cache(1)(partial(attributes, Resource))

    def describe(numbers: Integers) -> Iterator[Description]:
        wanted = points[numbers]
        names, resources = (
            map(name_at, *wanted["name"].T.tolist()),
            map(resource_at, *wanted["resource"].T.tolist()),
        )
        for at, own in enumerate(labels_of(body, wanted, LABELS_MAX)):
            if own is None:
                own = attributes(_POINT_CLASSES[wanted["kind"].item(at)], *wanted["message"][at].tolist())
            yield next(names), next(resources), own

    return points, describe


def _points_in_json(body: bytes, collector: Collector) -> tuple[Points, Describe]:
    found, described = list[object](), []
    for resource in _parse(MetricsData, body, True, collector).resource_metrics:
        shared = _attributes(resource.resource.attributes)
        shared_key = hash(tuple(shared.items()))
        for metric in (metric for scope in resource.scope_metrics for metric in scope.metrics):
            if not (kind := metric.WhichOneof("data")):
                continue
            data, is_number = getattr(metric, kind), kind in ("gauge", "sum")
            is_delta = getattr(data, "aggregation_temporality", None) in _DELTA
            sort = _KINDS[kind], is_delta, getattr(data, "is_monotonic", False)
            for point in data.data_points:
                own = _attributes(point.attributes)
                if is_number:
                    field, has_sum = point.WhichOneof("value"), False
                    value = getattr(point, field) if field else np.nan
                else:
                    value, has_sum = point.count, kind == "summary" or point.HasField("sum")
                key = hash((shared_key, metric.name, *own.items()))
                ts, start = point.time_unix_nano / 1e9, point.start_time_unix_nano / 1e9
                has_ended = point.flags & metrics_pb2.DATA_POINT_FLAGS_NO_RECORDED_VALUE_MASK
                found += key, ts, start, value, has_sum and point.sum, has_sum, has_ended
                found += sort
                described.append((metric.name, shared, own))
    points = np.zeros(len(described), POINT)
    for at, field in enumerate(_JSON_FIELDS):
        points[field] = found[at :: len(_JSON_FIELDS)]
    return points, lambda numbers: map(described.__getitem__, numbers.tolist())


def decode_logs(body: bytes, reader: SeriesReader, *, as_json: bool, now: float) -> Collected:
    """A record's signal is its event name, or `log`. A numeric body is its value, and any other its text."""
    collector = Collector("otlp", reader)
    check_size(len(body), OTLP_BYTES_MAX)
    with _refusing(LogsData):
        for resource in _parse(LogsData, body, as_json, collector).resource_logs:
            shared = _attributes(resource.resource.attributes)
            for record in (record for scope in resource.scope_logs for record in scope.log_records):
                own = _attributes(record.attributes)
                name = record.event_name or own.get("event.name") or shared.get("event.name") or "log"
                signal, labels = reader.declared(name), _merged(name, shared, own, reader)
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
                collector.add(collector.read(name, labels, Origin.PLAIN, text), ts, value)
    return collector.collect_added()


@contextmanager
def _refusing(shape: type[Data]) -> Iterator[None]:
    try:
        yield
    except (Malformed, message.DecodeError, ValueError, RecursionError) as error:
        raise InvalidInput(f"the body is not OTLP {shape.__name__}: {str(error)[:500]}") from None


def _parse(shape: type[Data], body: bytes, as_json: bool, collector: Collector) -> Data:
    check_structure(body, as_json)
    return cast(Data, _parse_json(shape, body, collector)) if as_json else parse_protobuf(shape, body)


def _parse_json(shape: type[Data], body: bytes, collector: Collector) -> object:
    try:
        return parse_json(_JSON[shape], body)
    except msgspec.ValidationError:
        tree = parse_json(_ANY_JSON, body)
        if not mirror.sift(shape.DESCRIPTOR, tree, partial(collector.reject, "")):
            raise  # A success in which nothing was stored is too easily overlooked.
        return mirror.convert(shape.DESCRIPTOR, tree)


def _attributes(pairs: Sequence[KeyValue]) -> Attributes:
    """One past the limit is enough to have the record left out, and keeps the copies small."""
    return {pair.key: pair.value.string_value or _text(pair.value) for pair in pairs[: LABELS_MAX + 1]}


def _merged(name: str, shared: Attributes, own: Attributes, reader: SeriesReader) -> dict[str, str]:
    """A point that names a node is about that node, though its resource names the host that sent it."""
    labels, places, signal = shared | own, reader.places, reader.declared(name)
    if signal and signal.of == "host" and first(places, shared):
        key = next((key for key in places if own.get(key)), None)
        if key and own[key] != first(places, labels):
            labels.setdefault(EXPORTED + key, own[key])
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
