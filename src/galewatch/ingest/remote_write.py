"""Prometheus remote write 1.0: a protobuf `WriteRequest` in snappy's block format."""

from collections.abc import Iterator
from operator import itemgetter
from typing import Any

import cramjam
import numpy as np
from google.protobuf import descriptor_pb2, descriptor_pool, message, message_factory

from galewatch.errors import InvalidInput, Malformed
from galewatch.evidence.variants import ENDED, Origin
from galewatch.ingest.collector import Collected, Collector
from galewatch.ingest.limits import (
    EVENTS_MAX,
    LABELS_MAX,
    REMOTE_WRITE_BYTES_MAX,
    check_size,
    too_many_events,
)
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.series import Series, SeriesReader
from galewatch.ingest.unicode import parse_protobuf
from galewatch.native.library import Integers
from galewatch.native.protobuf import labels_of, scan

_Field = descriptor_pb2.FieldDescriptorProto
_MESSAGES: dict[str, dict[str, Any]] = {
    "WriteRequest": {"timeseries": "TimeSeries"},
    "TimeSeries": {"labels": "Label", "samples": "Sample"},
    "Label": {"name": _Field.TYPE_STRING, "value": _Field.TYPE_STRING},
    "Sample": {"value": _Field.TYPE_DOUBLE, "timestamp": _Field.TYPE_INT64},
}
"""The fields that we read. Metadata, exemplars and native histograms are skipped as unknown fields."""


def _message_classes() -> dict[str, Any]:
    file = descriptor_pb2.FileDescriptorProto(name="remote_write.proto", syntax="proto3")
    for name, fields in _MESSAGES.items():
        declared = file.message_type.add(name=name)
        for number, (field_name, kind) in enumerate(fields.items(), 1):
            of = (
                {"type_name": kind, "label": _Field.LABEL_REPEATED}
                if isinstance(kind, str)
                else {"type": kind}
            )
            declared.field.add(name=field_name, number=number, **of)
    return message_factory.GetMessages([file], descriptor_pool.DescriptorPool())


WriteRequest, _TimeSeries = itemgetter("WriteRequest", "TimeSeries")(_message_classes())
_RULE_EVALUATORS = "Prometheus/", "vmalert"


def decode_remote_write(
    body: bytes, reader: SeriesReader, rules: RuleDetector, *, snappy: bool = True, agent: str = ""
) -> Collected:
    """`snappy` is false once the body has been decompressed as its Content-Encoding says.

    `agent` is the request's User-Agent.
    """
    collector, rule, scrape = Collector("prometheus", reader), Origin.RULE, Origin.SCRAPE

    def read(rows: Integers) -> Iterator[Series]:
        assert points is not None
        for row, labels in zip(rows.tolist(), labels_of(body, points[rows], LABELS_MAX), strict=True):
            if labels is None:  # An empty value means no label.
                pairs = parse_protobuf(_TimeSeries, body[slice(*points["message"][row].tolist())]).labels
                labels = {pair.name: pair.value for pair in pairs if pair.value}
            name = labels.pop("__name__", "")
            # The colon is reserved for recording rules.
            yield collector.read(name, labels, rule if ":" in name else scrape, None, name.endswith("_total"))

    try:
        if snappy:
            check_size(cramjam.snappy.decompress_raw_len(body), REMOTE_WRITE_BYTES_MAX)
            body = bytes(cramjam.snappy.decompress_raw(body))
        if (points := scan(body, EVENTS_MAX, is_otlp=False)) is None:
            raise too_many_events()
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
