"""OTLP/HTTP metrics and logs, as protobuf or JSON."""

import base64
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import lru_cache, partial
from typing import Any, TypeVar, cast

import msgspec
import numpy as np
import xxhash
from google.protobuf import message
from google.protobuf.unknown_fields import UnknownFieldSet
from opentelemetry.proto.common.v1.common_pb2 import AnyValue, InstrumentationScope, KeyValue
from opentelemetry.proto.logs.v1.logs_pb2 import LogRecord, LogsData
from opentelemetry.proto.metrics.v1 import metrics_pb2
from opentelemetry.proto.metrics.v1.metrics_pb2 import Metric, MetricsData
from opentelemetry.proto.resource.v1.resource_pb2 import Resource

from galewatch.errors import InvalidInput, Malformed
from galewatch.evidence.frames import provenance
from galewatch.evidence.frames.variants import ENDED, Origin
from galewatch.ingest.collector import Collected, Collector, no_version
from galewatch.ingest.limits import (
    EVENTS_MAX,
    LABELS_MAX,
    OTLP_BYTES_MAX,
    check_size,
    check_structure,
    too_many_events,
)
from galewatch.ingest.otlp_records import UNREADABLE, Data, check_empty_metrics, from_json, logs_in
from galewatch.ingest.series import Series, SeriesReader, wrong
from galewatch.ingest.unicode import parse_protobuf
from galewatch.native.library import Integers
from galewatch.native.protobuf import POINT, Message, Points, labels_of, scan

SEVERITY = "severity"
"""The label that keeps the severity of a log record that no signal reads, or only patterns."""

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
_WRONG_RECORD = InvalidInput, RecursionError
"""What reading a parsed value raises, if it has two types at once or is nested too deeply."""
_OF_A_SCRAPE_TARGET = frozenset(
    ("server.address", "server.port", "url.scheme", "net.host.name", "net.host.port", "http.scheme")
)
"""What a Collector's Prometheus receiver puts in a resource, under today's names and the earlier ones."""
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

T = TypeVar("T")
Attributes = dict[str, str]
Description = tuple[str, Attributes | None, bytes | None, Attributes | None]
"""A point's metric's name, its resource's attributes, its `_scope`, and its own. None if unreadable."""
Describe = Callable[[Integers], Iterator[Description]]
"""Describes the points that have these numbers."""


def decode_metrics(body: bytes, reader: SeriesReader, *, as_json: bool, site: str | None = None) -> Collected:
    """Gauges and sums keep their names. A histogram or summary becomes `NAME_count` and `NAME_sum`."""
    collector, scrape = Collector("otlp", reader, site), Origin.SCRAPE
    suffixed = lru_cache(len(_SUFFIXES))(lambda name, suffix: name + _SUFFIXES[suffix])  # It may be long.

    def read(rows: Integers) -> Iterator[Series]:
        columns = describe(numbers[rows]), suffixes[rows].tolist(), is_level[rows].tolist()
        knowns = np.where(points["is_delta"][rows], provenance.DELTA, 0).tolist()
        times = ts[rows].tolist()
        for (name, shared, scope, own), suffix, level, known, at in zip(*columns, knowns, times, strict=True):
            name = name and suffixed(name, suffix)
            if shared is None or scope is None or own is None:
                yield wrong(name, UNREADABLE)
            else:
                known |= 0 if _is_scraped(shared, own) else provenance.ONE_WRITER
                yield collector.read(
                    name, shared | own, scrape, None, not level, _news(shared, own), scope, known, ts=at
                )

    check_size(len(body), OTLP_BYTES_MAX)
    with _refusing(MetricsData):
        points, describe = (_points_in_json if as_json else _points_in_protobuf)(body, collector)
        numbers = np.repeat(np.arange(len(points)), 1 + points["has_sum"])
        if len(numbers) > EVENTS_MAX:
            raise too_many_events()
        points = points[numbers] if len(numbers) > len(points) else points
        kinds, is_sum = points["kind"], np.diff(numbers, prepend=-1) == 0
        suffixes = np.where((kinds == _GAUGE) | (kinds == _SUM), 0, 1 + is_sum)
        # A level says how things stand: a gauge, an up-down counter's sum, or one interval's count.
        only_rises = (kinds != _SUM) | points["is_monotonic"]
        is_level = (kinds == _GAUGE) | (only_rises == points["is_delta"])
        ts, value = points["ts"], np.where(is_sum, points["sum"], points["value"])
        keys = points["key"] ^ (8 * points["is_delta"] + 2 * suffixes + is_level)
        series, traits = reader.look_up(keys, ts, np.where(points["has_ended"], np.nan, value), read, site)

    variants = traits["variant"] | np.where(points["has_ended"], ENDED, 0)
    starts = np.where(points["is_delta"] | ~is_level, points["start"], 0)
    return collector.collect_with_starts(series, traits, ts, value, variants, starts)


def _is_scraped(shared: Attributes, own: Attributes) -> bool:
    """Whether a point was scraped from a target. OTLP gives every other stream a single writer."""
    return "job" in shared or "job" in own or not _OF_A_SCRAPE_TARGET.isdisjoint(shared)


def _points_in_protobuf(body: bytes, collector: Collector) -> tuple[Points, Describe]:
    if (scanned := scan(body, EVENTS_MAX, Message.OTLP_METRICS)) is None:
        raise too_many_events()
    points = scanned.points
    if scanned.no_metrics:
        collector.reject("", "is no metric. Send logs to /v1/logs, and no traces", scanned.no_metrics)
        collector.check_readable(len(points))
    elif not len(points):
        check_structure(body, as_json=False)
        check_empty_metrics(body)

    def parsed(read: Callable[[Any], T], shape: Any, start: int, stop: int) -> T | None:
        check_structure(part := body[start:stop], as_json=False)
        try:
            return read(parse_protobuf(shape, part))
        except message.DecodeError:
            return None

    attributes = partial(parsed, lambda one: _attributes(one.attributes))
    # Neighbours share these.
    scope_at = lru_cache(1)(partial(parsed, _scope, InstrumentationScope))
    name_at = lru_cache(1)(lambda start, stop: body[start:stop].decode(errors="replace"))
    resource_at = lru_cache(1)(partial(attributes, Resource))

    def describe(numbers: Integers) -> Iterator[Description]:
        wanted = points[numbers]
        names, resources, scopes = (
            map(name_at, *wanted["name"].T.tolist()),
            map(resource_at, *wanted["resource"].T.tolist()),
            map(scope_at, *wanted["scope"].T.tolist()),
        )
        for at, own in enumerate(labels_of(body, wanted, LABELS_MAX)):
            if own is None:
                own = attributes(_POINT_CLASSES[wanted["kind"].item(at)], *wanted["message"][at].tolist())
            yield next(names), next(resources), next(scopes), own

    return points, describe


def _points_in_json(body: bytes, collector: Collector) -> tuple[Points, Describe]:
    check_structure(body, as_json=True)
    found, described = list[object](), list[Description]()
    for resource in from_json(MetricsData, body, partial(collector.reject, "")).resource_metrics:
        shared = _attributes_or_cause(resource.resource.attributes)
        shared_key = 0 if isinstance(shared, str) else hash(tuple(shared.items()))
        for scope, metric in _metrics_in(resource):
            try:
                kind = metric.WhichOneof("data")
            except InvalidInput as error:
                count = sum(
                    len(getattr(metric, its).data_points) for its in _KINDS if metric.HasField(cast(Any, its))
                )
                collector.reject(metric.name, _cause(error), count)
                continue
            if not kind:
                continue
            data, is_number = getattr(metric, kind), kind in ("gauge", "sum")
            if isinstance(shared, str):
                collector.reject(metric.name, shared, len(data.data_points))
                continue
            is_delta = getattr(data, "aggregation_temporality", None) in _DELTA
            sort = _KINDS[kind], is_delta, getattr(data, "is_monotonic", False)
            for point in data.data_points:
                try:
                    own, field = _attributes(point.attributes), is_number and point.WhichOneof("value")
                except _WRONG_RECORD as error:
                    collector.reject(metric.name, _cause(error))
                    continue
                if is_number:
                    value, has_sum = getattr(point, field) if field else np.nan, False
                else:
                    value, has_sum = point.count, kind == "summary" or point.HasField("sum")
                key = hash((shared_key, scope, metric.name, *own.items()))
                ts, start = point.time_unix_nano / 1e9, point.start_time_unix_nano / 1e9
                has_ended = point.flags & metrics_pb2.DATA_POINT_FLAGS_NO_RECORDED_VALUE_MASK
                found += key, ts, start, value, has_sum and point.sum, has_sum, has_ended
                found += sort
                described.append((metric.name, shared, scope, own))
    collector.check_readable(len(described))
    points = np.zeros(len(described), POINT)
    for at, field in enumerate(_JSON_FIELDS):
        points[field] = found[at :: len(_JSON_FIELDS)]
    return points, lambda numbers: map(described.__getitem__, numbers.tolist())


def _metrics_in(resource: metrics_pb2.ResourceMetrics) -> Iterator[tuple[bytes | None, Metric]]:
    for group in resource.scope_metrics:
        try:
            scope = _scope(group.scope)
        except _WRONG_RECORD:
            scope = None
        yield from ((scope, metric) for metric in group.metrics)


def _scope(scope: InstrumentationScope) -> bytes:
    """A hash of what tells it from others. Its version changes with each upgrade of the sender."""
    if not scope.name and not scope.attributes:
        return b""
    return xxhash.xxh64_digest(
        msgspec.msgpack.encode((scope.name, sorted(_attributes(scope.attributes).items())))
    )


def decode_logs(
    body: bytes, reader: SeriesReader, *, as_json: bool, now: float, site: str | None = None
) -> Collected:
    """A record's signal is its event name, or `log`. A numeric body is its value, and any other its text."""
    collector = Collector("otlp", reader, site)
    check_size(len(body), OTLP_BYTES_MAX)
    check_structure(body, as_json)
    with _refusing(LogsData):
        for resource, groups in logs_in(body, as_json, partial(collector.reject, "")):
            if isinstance(shared := _attributes_or_cause(resource.attributes), str):
                collector.reject("", shared, sum(len(records) for _, records in groups))
                continue
            for its_scope, records in groups:
                try:
                    scope = _scope(its_scope)
                except _WRONG_RECORD as error:
                    collector.reject("", f"has a scope that {_cause(error)}", len(records))
                    continue
                for record in records:
                    if as_json or _is_log_record(record):
                        _add_record(record, shared, scope, collector, reader, now)
                    else:
                        collector.reject("", "is no log record. Send metrics to /v1/metrics, and no traces")
    collector.check_readable()
    return collector.collect_added()


def _is_log_record(record: LogRecord) -> bool:
    """Where a log record has its time, a metric has its name and a span its trace. The parser skips those."""
    if record.time_unix_nano:
        return True
    skipped = UnknownFieldSet(record)
    return all(
        skipped[at].field_number != LogRecord.TIME_UNIX_NANO_FIELD_NUMBER for at in range(len(skipped))
    )


def _add_record(
    record: LogRecord,
    shared: Attributes,
    scope: bytes,
    collector: Collector,
    reader: SeriesReader,
    now: float,
) -> None:
    try:
        own, content = _attributes(record.attributes), _plain(record.body)
        text = None if isinstance(content, int | float) else _text(content) or None
    except _WRONG_RECORD as error:
        collector.reject(record.event_name, _cause(error))
        return
    name = record.event_name or own.get("event.name") or shared.get("event.name") or "log"
    declared, labels = reader.declared(name), shared | own
    site = reader.site_for(labels, collector.addressed)
    roles = {declared[one].role for one in reader.matching(name, labels, None, site)} if declared else ()
    # A series' severity changes with its value, and must not make it another series.
    if record.severity_text and not roles:
        labels.setdefault(SEVERITY, record.severity_text)
    ts = (record.time_unix_nano or record.observed_time_unix_nano) / 1e9
    value = float(content) if isinstance(content, int | float) else None
    if not ts and collector.refuses_undated(name, value):
        return
    if value is not None and "deploy" in roles:
        value, text = None, str(content).removesuffix(".0")  # A build number.
    # A record is no copy of a scrape, and comes when it likes.
    known = 0 if ts else provenance.UNDATED
    series = collector.read(
        name, labels, Origin.PLAIN, text, False, _news(shared, own), scope, known, site=site
    )
    if "deploy" in roles and not text:
        collector.notices.setdefault(*no_version(series.service or ""))
    collector.add(series, ts or now, value)


@contextmanager
def _refusing(shape: type[Data]) -> Iterator[None]:
    try:
        yield
    except (Malformed, message.DecodeError, ValueError, RecursionError) as error:
        raise InvalidInput(f"the body is not OTLP {shape.__name__}: {str(error)[:500]}") from None


def _attributes(pairs: Sequence[KeyValue]) -> Attributes:
    """One past the limit is enough to have the record left out, and keeps the copies small."""
    return {
        pair.key: pair.value.string_value or _text(_plain(pair.value)) for pair in pairs[: LABELS_MAX + 1]
    }


def _attributes_or_cause(pairs: Sequence[KeyValue]) -> Attributes | str:
    """A resource's attributes, or why its records are left out."""
    try:
        return _attributes(pairs)
    except _WRONG_RECORD as error:
        return f"has a resource that {_cause(error)}"


def _cause(error: Exception) -> str:
    return "is nested too deeply" if isinstance(error, RecursionError) else f"is wrong: {error}"


def _news(shared: Attributes, own: Attributes) -> tuple[str, ...]:
    """The attributes in which a point says something that its resource does not."""
    return tuple([key for key, value in own.items() if shared.get(key) != value]) if shared else ()


def _text(plain: object) -> str:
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
