"""Parses OTLP so that a record which cannot be read costs no other.

A request is parsed whole, which is quickest. Only if that fails is each record parsed alone.
"""

from collections.abc import Callable, Iterator
from typing import Any, TypeVar, cast

import msgspec
from google.protobuf.message import DecodeError
from opentelemetry.proto.logs.v1.logs_pb2 import LogRecord, LogsData
from opentelemetry.proto.metrics.v1.metrics_pb2 import MetricsData
from opentelemetry.proto.resource.v1.resource_pb2 import Resource

from galewatch.ingest import mirror
from galewatch.ingest.limits import EVENTS_MAX, too_many_events
from galewatch.ingest.nesting import prune
from galewatch.ingest.unicode import parse_json, parse_protobuf, with_bytes_for

Data = TypeVar("Data", MetricsData, LogsData)
"""These have the same wire form as the export requests, whose modules would bring in gRPC's."""
Reject = Callable[[str, int], None]
"""Takes a cause, and how many records are left out for it."""

UNREADABLE = "is not valid protobuf, or is nested too deeply"

_JSON = {shape: mirror.decoder(shape) for shape in (MetricsData, LogsData)}
_ANY_JSON: msgspec.json.Decoder[Any] = msgspec.json.Decoder(float_hook=float)
_PACKED_LOGS = with_bytes_for(LogsData.DESCRIPTOR, ("resource", "scope", "log_records"))


def from_json(shape: type[Data], body: bytes, reject: Reject) -> Data:
    try:
        data, rejections = _sifted(shape, body)
    except RecursionError:
        data, rejections = _sifted(shape, prune(body))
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
        if not mirror.sift(shape.DESCRIPTOR, tree, reject):
            raise  # With no sound record, the first error names its place in the whole body.
        return mirror.convert(shape.DESCRIPTOR, tree), rejections


def logs_in(body: bytes, as_json: bool, reject: Reject) -> Iterator[tuple[Resource, list[LogRecord]]]:
    try:
        logs = from_json(LogsData, body, reject) if as_json else parse_protobuf(LogsData, body)
    except DecodeError:
        yield from _logs_one_by_one(body, reject)
    else:
        for one in logs.resource_logs:
            yield one.resource, [record for scope in one.scope_logs for record in scope.log_records]


def _logs_one_by_one(body: bytes, reject: Reject) -> Iterator[tuple[Resource, list[LogRecord]]]:
    for one in _PACKED_LOGS.FromString(body).resource_logs:
        packed, records = [record for scope in one.scope_logs for record in scope.log_records], []
        try:
            resource = parse_protobuf(Resource, one.resource)
        except DecodeError:
            reject(f"has a resource that {UNREADABLE}", len(packed))
            continue
        for record in packed:
            try:
                records.append(parse_protobuf(LogRecord, record))
            except DecodeError:
                reject(UNREADABLE, 1)
        yield resource, records
