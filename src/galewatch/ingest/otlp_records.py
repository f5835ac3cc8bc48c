"""Parses OTLP so that a record which cannot be read costs no other.

A request is parsed whole, which is quickest. Only if that fails is each record parsed alone.
"""

import re
from collections.abc import Callable, Iterator, Sequence
from typing import Any, TypeVar, cast

import msgspec
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet
from opentelemetry.proto.common.v1.common_pb2 import InstrumentationScope
from opentelemetry.proto.logs.v1.logs_pb2 import LogRecord, LogsData
from opentelemetry.proto.metrics.v1.metrics_pb2 import MetricsData
from opentelemetry.proto.resource.v1.resource_pb2 import Resource

from galewatch.ingest import mirror
from galewatch.ingest.limits import EVENTS_MAX, too_many_events
from galewatch.ingest.nesting import prune
from galewatch.ingest.unicode import M, parse_json, parse_protobuf, with_bytes_for

Data = TypeVar("Data", MetricsData, LogsData)
"""These have the same wire form as the export requests, whose modules would bring in gRPC's."""
Reject = Callable[[str, int], None]
"""Takes a cause, and how many records are left out for it."""
Logs = tuple[Resource, list[tuple[InstrumentationScope, Sequence[LogRecord]]]]
"""A resource's records, by scope."""

UNREADABLE = "is not valid protobuf, or is nested too deeply"

_JSON = {shape: mirror.decoder(shape) for shape in (MetricsData, LogsData)}
_ANY_JSON: msgspec.json.Decoder[Any] = msgspec.json.Decoder(float_hook=float)
_RESOURCES = re.compile(rb'"(resource(?:Metrics|Logs|Spans|Profiles))"\s*:\s*\[\s*{')
_PACKED_LOGS = with_bytes_for(LogsData.DESCRIPTOR, ("resource", "scope", "log_records"))


def from_json(shape: type[Data], body: bytes, reject: Reject) -> Data:
    try:
        data, rejections = _sifted(shape, body)
    except RecursionError:
        data, rejections = _sifted(shape, prune(body))
    # Unknown fields are ignored, so a request for another route would pass for an empty one.
    if not (rejections or getattr(data, shape.DESCRIPTOR.fields[0].name)) and (
        other := _RESOURCES.search(body)
    ):
        raise ValueError(f"it holds {other[1].decode()}, which this route does not take")
    for cause, count in rejections:
        reject(cause, count)
    return cast(Data, data)


def _sifted(shape: type[Data], body: bytes) -> tuple[object, list[tuple[str, int]]]:
    """The sound records, and the causes and counts of the others."""
    rejections: list[tuple[str, int]] = []

    def reject(cause: str, count: int) -> None:
        rejections.append((cause, count))
        if len(rejections) > EVENTS_MAX:
            raise too_many_events()

    try:
        return parse_json(_JSON[shape], body), rejections
    except msgspec.ValidationError:
        tree = parse_json(_ANY_JSON, body)
        mirror.spell_out_integers(shape.DESCRIPTOR, tree)
        if not mirror.sift(shape.DESCRIPTOR, tree, reject):
            raise  # With no sound record, the first error names its place in the whole body.
        return mirror.convert(shape.DESCRIPTOR, tree), rejections


def logs_in(body: bytes, as_json: bool, reject: Reject) -> Iterator[Logs]:
    try:
        logs = from_json(LogsData, body, reject) if as_json else parse_protobuf(LogsData, body)
    except DecodeError:
        yield from _logs_one_by_one(body, reject)
    else:
        if not as_json:
            _check_message(logs)
        for one in logs.resource_logs:
            yield one.resource, [(group.scope, group.log_records) for group in one.scope_logs]


def _check_message(logs: LogsData) -> None:
    """Protobuf skips unknown fields, so any other message would pass for a request with no records."""
    groups = [group for one in logs.resource_logs for group in one.scope_logs]
    if not any(group.log_records for group in groups) and any(map(UnknownFieldSet, [logs, *groups])):
        raise ValueError("it has another message's fields, and no log record")


def _logs_one_by_one(body: bytes, reject: Reject) -> Iterator[Logs]:
    def parsed(shape: type[M], packed: bytes, cause: str, count: int) -> M | None:
        try:
            return parse_protobuf(shape, packed)
        except DecodeError:
            reject(cause, count)
            return None

    for one in _PACKED_LOGS.FromString(body).resource_logs:
        count = sum(len(group.log_records) for group in one.scope_logs)
        if (resource := parsed(Resource, one.resource, f"has a resource that {UNREADABLE}", count)) is None:
            continue
        groups: list[tuple[InstrumentationScope, Sequence[LogRecord]]] = []
        for group in one.scope_logs:
            cause, count = f"has a scope that {UNREADABLE}", len(group.log_records)
            if (scope := parsed(InstrumentationScope, group.scope, cause, count)) is not None:
                records = (parsed(LogRecord, record, UNREADABLE, 1) for record in group.log_records)
                groups.append((scope, [record for record in records if record is not None]))
        yield resource, groups
