"""Prometheus remote write 1.0: a protobuf `WriteRequest` in snappy's block format."""

from typing import Any

import cramjam
import numpy as np
from google.protobuf import descriptor_pb2, descriptor_pool, message, message_factory

from galewatch.errors import InvalidInput, Malformed
from galewatch.evidence.variants import ENDED, Origin
from galewatch.ingest.collector import Collected, Collector
from galewatch.ingest.limits import EVENTS_MAX, REMOTE_WRITE_BYTES_MAX, check_size, too_many_events
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.series import Series, SeriesReader
from galewatch.ingest.unicode import parse_protobuf
from galewatch.native.protobuf import scan

_Field = descriptor_pb2.FieldDescriptorProto
_MESSAGES: dict[str, dict[str, Any]] = {
    "WriteRequest": {"timeseries": "TimeSeries"},
    "TimeSeries": {"labels": "Label", "samples": "Sample"},
    "Label": {"name": _Field.TYPE_STRING, "value": _Field.TYPE_STRING},
    "Sample": {"value": _Field.TYPE_DOUBLE, "timestamp": _Field.TYPE_INT64},
}
"""The fields that we read. Metadata, exemplars and native histograms are skipped as unknown fields."""


def _message_class(wanted: str, *repeated: str) -> Any:
    file = descriptor_pb2.FileDescriptorProto(name="remote_write.proto", syntax="proto3")
    for name, fields in _MESSAGES.items():
        declared = file.message_type.add(name=name)
        for number, (field_name, kind) in enumerate(fields.items(), 1):
            label = _Field.LABEL_REPEATED if f"{name}.{field_name}" in repeated else _Field.LABEL_OPTIONAL
            of = {"type_name" if isinstance(kind, str) else "type": kind}
            declared.field.add(name=field_name, number=number, label=label, **of)
    pool = descriptor_pool.DescriptorPool()
    pool.Add(file)
    return message_factory.GetMessageClass(pool.FindMessageTypeByName(wanted))


_REPEATED = "WriteRequest.timeseries", "TimeSeries.samples", "TimeSeries.labels"
WriteRequest, _TimeSeries = (_message_class(name, *_REPEATED) for name in ("WriteRequest", "TimeSeries"))
_Merged = _message_class("TimeSeries", "Label.name", "Label.value")
"""Protobuf merges the repeats of a message that is not declared repeated. So this reads a series' labels as
a list of names and a list of values, which saves making an object for each label."""
_RULE_EVALUATORS = "Prometheus/", "vmalert"


def decode_remote_write(
    body: bytes, reader: SeriesReader, rules: RuleDetector, *, snappy: bool = True, agent: str = ""
) -> Collected:
    """`snappy` is false once the body has been decompressed as its Content-Encoding says.

    `agent` is the request's User-Agent.
    """
    collector = Collector("prometheus", reader)

    def read(row: int) -> Series:
        start, stop = spans[row].tolist()
        labels = _labels(body[start:stop])
        name = labels.pop("__name__", "")
        origin = Origin.RULE if ":" in name else Origin.SCRAPE  # The colon is reserved for recording rules.
        return collector.read(name, labels, origin, is_total=name.endswith("_total"))

    try:
        if snappy:
            check_size(cramjam.snappy.decompress_raw_len(body), REMOTE_WRITE_BYTES_MAX)
            body = bytes(cramjam.snappy.decompress_raw(body))
        if (points := scan(body, EVENTS_MAX, is_otlp=False)) is None:
            raise too_many_events()
        spans = points["message"]
        series, traits = reader.look_up(points["key"], read)
    except cramjam.DecompressionError as error:
        raise InvalidInput(f"the body is not in snappy's block format: {error}") from None
    except (Malformed, message.DecodeError) as error:
        raise InvalidInput(f"the body is not a remote write 1.0 request: {error}") from None
    variants = traits["variant"] | np.where(points["has_ended"], ENDED, 0)
    if agent.startswith(_RULE_EVALUATORS):
        are_rules = rules.are_rules(traits, points["ts"])
        variants[are_rules] = variants[are_rules] & ~Origin.SCRAPE | Origin.RULE
    return collector.collect(series, traits, points["ts"], points["value"], variants)


def _labels(time_series: bytes) -> dict[str, str]:
    lists = parse_protobuf(_Merged, time_series).labels
    names, values = lists.name[:], lists.value[:]  # A slice is quicker to walk than a repeated field.
    if len(names) == len(values) and all(values):
        return dict(zip(names, values))  # noqa: B905
    # An empty value means no label. It is usually left out, and so shifts the rest.
    return {pair.name: pair.value for pair in parse_protobuf(_TimeSeries, time_series).labels if pair.value}
