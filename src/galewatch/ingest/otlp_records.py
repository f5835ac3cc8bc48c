"""Parses OTLP so that a record which cannot be read costs no other.

A request is parsed whole, which is quickest. Only if that fails is each record parsed alone.
"""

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
_PACKED_LOGS = with_bytes_for(LogsData.DESCRIPTOR, ("resource", "scope", "log_records"))


def from_json(shape: type[Data], body: bytes, reject: Reject) -> Data:
    try:
        data, rejections = _sifted(shape, body)
    except RecursionError:
        data, rejections = _sifted(shape, prune(body))
    resources, scopes = _nesting_of(shape)
    if not (rejections or any(getattr(one, scopes.name) for one in getattr(data, resources.name) or ())):
        _check_keys(shape, parse_json(_ANY_JSON, body))
    for cause, count in rejections:
        reject(cause, count)
    return cast(Data, data)


def _nesting_of(shape: type[Data]) -> tuple[Any, Any]:
    """The field that holds a request's resources, and the one that holds a resource's scopes."""
    resources: Any = shape.DESCRIPTOR.fields_by_number[1]
    return resources, resources.message_type.fields_by_number[2]


def _check_keys(shape: type[Data], request: dict[str, Any]) -> None:
    """Of a request with no records. Unknown keys are ignored, so any other object would pass for one."""

    def check(part: dict[str, Any], own: Any) -> None:
        for key, value in part.items():
            may_be_content = value and (own.json_name not in part or isinstance(value, list))
            if may_be_content and key not in own.containing_type.fields_by_camelcase_name:
                raise ValueError(f"it holds {key[:100]}, which this route does not take")

    resources, scopes = _nesting_of(shape)
    check(request, resources)
    for one in request.get(resources.json_name) or ():
        check(one, scopes)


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
    parts = logs, *logs.resource_logs, *groups
    if not any(group.log_records for group in groups) and any(map(UnknownFieldSet, parts)):
        raise ValueError("it has another message's fields, and no log record")


def check_empty_metrics(body: bytes) -> None:
    """The same for a request in which no point was found."""
    metrics = parse_protobuf(MetricsData, body)
    if any(map(UnknownFieldSet, [metrics, *metrics.resource_metrics])):
        raise ValueError("it has another message's fields, and no metric")


def _logs_one_by_one(body: bytes, reject: Reject) -> Iterator[Logs]:
    def parsed(shape: type[M], packed: bytes, cause: str, count: int) -> M | None:
        try:
            return parse_protobuf(shape, packed)
        except DecodeError:
            reject(cause, count)
            return None

    _check_message(packed := _PACKED_LOGS.FromString(body))
    for one in packed.resource_logs:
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
