"""Prometheus remote write 1.0: a protobuf `WriteRequest` in snappy's block format."""

from typing import Any

import cramjam
from google.protobuf import descriptor_pb2, descriptor_pool, message, message_factory

from galewatch.errors import InvalidInput
from galewatch.ingest.collector import Collected, Collector, check_label_count
from galewatch.ingest.limits import PROTOBUF_BYTES_MAX, check_size
from galewatch.policy.schema import Policy


def _write_request_class() -> Any:
    """The fields that we read. Metadata, exemplars and native histograms are skipped as unknown fields."""
    field = descriptor_pb2.FieldDescriptorProto
    messages: dict[str, dict[str, Any]] = {
        "WriteRequest": {"timeseries": "TimeSeries"},
        "TimeSeries": {"labels": "Label", "samples": "Sample"},
        "Label": {"name": field.TYPE_STRING, "value": field.TYPE_STRING},
        "Sample": {"value": field.TYPE_DOUBLE, "timestamp": field.TYPE_INT64},
    }
    file = descriptor_pb2.FileDescriptorProto(name="remote_write.proto", syntax="proto3")
    for name, fields in messages.items():
        declared = file.message_type.add(name=name)
        for number, (field_name, kind) in enumerate(fields.items(), 1):
            if isinstance(kind, str):
                declared.field.add(name=field_name, number=number, type_name=kind, label=field.LABEL_REPEATED)
            else:
                declared.field.add(name=field_name, number=number, type=kind)
    pool = descriptor_pool.DescriptorPool()
    pool.Add(file)
    return message_factory.GetMessageClass(pool.FindMessageTypeByName("WriteRequest"))


WriteRequest = _write_request_class()


def decode_remote_write(body: bytes, policy: Policy) -> Collected:
    try:
        check_size(cramjam.snappy.decompress_raw_len(body), PROTOBUF_BYTES_MAX)
        request = WriteRequest.FromString(bytes(cramjam.snappy.decompress_raw(body)))
    except cramjam.DecompressionError as error:
        raise InvalidInput(f"the body is not in snappy's block format: {error}") from None
    except message.DecodeError as error:
        raise InvalidInput(f"the body is not a remote write 1.0 request: {error}") from None

    collector = Collector("prometheus", policy)
    for number, series in enumerate(request.timeseries, 1):
        pairs = series.labels
        check_label_count(len(pairs))
        labels = {pair.name: pair.value for pair in pairs[:]}
        name = labels.pop("__name__", "")
        if not name:
            raise InvalidInput(f"series {number} has no __name__ label")
        for sample in series.samples:
            collector.add(name, labels, sample.timestamp / 1000, sample.value)
    return collector.finish()
