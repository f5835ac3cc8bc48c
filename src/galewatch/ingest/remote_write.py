"""Prometheus remote write 1.0: a protobuf `WriteRequest` in snappy's block format."""

from operator import attrgetter
from typing import Any

import cramjam
from google.protobuf import descriptor_pb2, descriptor_pool, message, message_factory

from galewatch.errors import InvalidInput
from galewatch.evidence.variants import Origin
from galewatch.ingest.collector import Collected, Collector
from galewatch.ingest.limits import EVENTS_MAX, REMOTE_WRITE_BYTES_MAX, TooLarge, check_size
from galewatch.ingest.subjects import NOTHING_KNOWN, Directory
from galewatch.ingest.unicode import parse_protobuf
from galewatch.policy.schema import Policy

_Field = descriptor_pb2.FieldDescriptorProto
_MESSAGES: dict[str, dict[str, Any]] = {
    "WriteRequest": {"timeseries": "TimeSeries"},
    "TimeSeries": {"labels": "Label", "samples": "Sample"},
    "Label": {"name": _Field.TYPE_STRING, "value": _Field.TYPE_STRING},
    "Sample": {"value": _Field.TYPE_DOUBLE, "timestamp": _Field.TYPE_INT64},
}
"""The fields that we read. Metadata, exemplars and native histograms are skipped as unknown fields."""


def _request_class(*repeated: str) -> Any:
    file = descriptor_pb2.FileDescriptorProto(name="remote_write.proto", syntax="proto3")
    for name, fields in _MESSAGES.items():
        declared = file.message_type.add(name=name)
        for number, (field_name, kind) in enumerate(fields.items(), 1):
            label = _Field.LABEL_REPEATED if f"{name}.{field_name}" in repeated else _Field.LABEL_OPTIONAL
            of = {"type_name" if isinstance(kind, str) else "type": kind}
            declared.field.add(name=field_name, number=number, label=label, **of)
    pool = descriptor_pool.DescriptorPool()
    pool.Add(file)
    return message_factory.GetMessageClass(pool.FindMessageTypeByName("WriteRequest"))


WriteRequest = _request_class("WriteRequest.timeseries", "TimeSeries.samples", "TimeSeries.labels")
_Merged = _request_class("WriteRequest.timeseries", "TimeSeries.samples", "Label.name", "Label.value")
"""Protobuf merges the repeats of a message that is not declared repeated. So this reads a series' labels as
a list of names and a list of values, which saves making an object for each label."""
_time_and_value = attrgetter("timestamp", "value")
_ONE_TOO_MANY = slice(EVENTS_MAX + 1)
_RULE_EVALUATORS = "Prometheus/", "vmalert"


def decode_remote_write(
    body: bytes, policy: Policy, directory: Directory = NOTHING_KNOWN, *, snappy: bool = True, agent: str = ""
) -> Collected:
    """`snappy` is false once the body has been decompressed as its Content-Encoding says.

    `agent` is the request's User-Agent.
    """
    try:
        if snappy:
            check_size(cramjam.snappy.decompress_raw_len(body), REMOTE_WRITE_BYTES_MAX)
            body = bytes(cramjam.snappy.decompress_raw(body))
        request = parse_protobuf(_Merged, body)
    except cramjam.DecompressionError as error:
        raise InvalidInput(f"the body is not in snappy's block format: {error}") from None
    except message.DecodeError as error:
        raise InvalidInput(f"the body is not a remote write 1.0 request: {error}") from None
    if len(request.timeseries) > EVENTS_MAX:
        raise TooLarge(f"the request holds over {EVENTS_MAX:,} series: send smaller batches")

    collector, rule, scrape = (
        Collector("prometheus", policy, directory, ticks_per_s=1000),
        Origin.RULE,
        Origin.SCRAPE,
    )
    unmerged, names_targets = None, agent.startswith(_RULE_EVALUATORS)
    for number, series in enumerate(request.timeseries):
        lists = series.labels
        names, values = lists.name[:], lists.value[:]  # A slice is quicker to walk than a repeated field.
        if len(names) == len(values) and all(values):
            labels = dict(zip(names, values))  # noqa: B905
        else:  # An empty value means no label. It is usually left out, and so shifts the rest.
            unmerged = unmerged or parse_protobuf(WriteRequest, body)
            labels = {pair.name: pair.value for pair in unmerged.timeseries[number].labels if pair.value}
        samples = map(_time_and_value, series.samples[_ONE_TOO_MANY])
        name = labels.pop("__name__", "")
        # The colon is reserved for recording rules. So is the lack of a label that every scrape adds.
        is_rule = ":" in name or (names_targets and not ("job" in labels and "instance" in labels))
        if name.endswith("_total"):
            name = collector.as_total(name)
        collector.add(name, labels, rule if is_rule else scrape, samples)
    return collector.collected
