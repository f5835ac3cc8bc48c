"""Prometheus remote write 1.0: a protobuf `WriteRequest` in snappy's block format."""

import contextlib
from collections.abc import Iterator
from itertools import islice
from typing import Any

import cramjam
from google.protobuf import descriptor_pb2, descriptor_pool, message, message_factory

from galewatch.errors import InvalidInput
from galewatch.evidence.variants import Origin
from galewatch.ingest.collector import Collected, Collector
from galewatch.ingest.limits import EVENTS_MAX, REMOTE_WRITE_BYTES_MAX, TooLarge, check_size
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


def _request_class(repeated: set[str]) -> Any:
    """`repeated` names the fields that are."""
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


WriteRequest = _request_class({"WriteRequest.timeseries", "TimeSeries.labels", "TimeSeries.samples"})

# Protobuf merges the repeats of a message that is not declared repeated. So these two read a request as if it
# were one series, and its labels as a list of names and a list of values, which saves an object for each.
_AsOneSeries = _request_class({"TimeSeries.labels", "TimeSeries.samples"})
_AsOneLabel = _request_class({"Label.name", "Label.value"})


def decode_remote_write(body: bytes, policy: Policy, *, snappy: bool = True) -> Collected:
    """`snappy` is false once the body has been decompressed as its Content-Encoding says."""
    try:
        if snappy:
            check_size(cramjam.snappy.decompress_raw_len(body), REMOTE_WRITE_BYTES_MAX)
            body = bytes(cramjam.snappy.decompress_raw(body))
        request, merged = parse_protobuf(WriteRequest, body), parse_protobuf(_AsOneSeries, body).timeseries
    except cramjam.DecompressionError as error:
        raise InvalidInput(f"the body is not in snappy's block format: {error}") from None
    except message.DecodeError as error:
        raise InvalidInput(f"the body is not a remote write 1.0 request: {error}") from None
    if max(len(request.timeseries), len(merged.samples)) > EVENTS_MAX:
        raise TooLarge(f"the request holds over {EVENTS_MAX:,} events: send smaller batches")

    collector, rule, scrape = Collector("prometheus", policy), Origin.RULE, Origin.SCRAPE
    pairs = _label_pairs(body, merged.labels)
    samples = iter([(sample.timestamp / 1000, sample.value) for sample in merged.samples])
    for series in request.timeseries:
        labels = dict(islice(pairs, len(series.labels)))
        name = labels.pop("__name__", "")
        # Prometheus reserves the colon for the names of recording rules.
        collector.add(name, labels, rule if ":" in name else scrape, islice(samples, len(series.samples)))
    return collector.collected


def _label_pairs(body: bytes, labels: Any) -> Iterator[tuple[str, str]]:
    with contextlib.suppress(message.DecodeError):
        lists = _AsOneLabel.FromString(body).timeseries.labels
        # An empty string is usually left out, which would shift the rest.
        if len(lists.name) == len(lists.value) == len(labels) and all(values := lists.value[:]):
            return zip(lists.name[:], values, strict=True)
    # To Prometheus, a label with no value is no label, and the collector drops one with no name.
    return ((pair.value and pair.name, pair.value) for pair in labels)
