"""Other ways to decode remote write, timed on two rounds of every series of the full fleet.

PYTHONPATH=src:. python experiments/remote-write/rivals.py
"""

import struct
import time
import tracemalloc

import cramjam
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

from benchmarks.telemetry import BATCH, as_remote_write, fleet, samples
from galewatch.evidence.event import Event
from galewatch.ingest.collector import Collector
from galewatch.ingest.remote_write import WriteRequest, decode_remote_write
from galewatch.policy.parse import default_policy_text, parse_policy

POLICY = parse_policy(default_policy_text())


def fields(data):
    at = 0
    while at < len(data):
        tag = data[at]
        if tag & 7 == 1:
            yield tag >> 3, struct.unpack_from("<d", data, at + 1)[0]
            at += 9
            continue
        number = shift = 0
        while True:
            at += 1
            number |= (data[at] & 127) << shift
            shift += 7
            if data[at] < 128:
                break
        at += 1
        if tag & 7 == 2:
            yield tag >> 3, data[at : at + number]
            at += number
        else:
            yield tag >> 3, number


def by_hand(body):
    """No protobuf library."""
    collector = Collector("prometheus", POLICY)
    for _, series in fields(bytes(cramjam.snappy.decompress_raw(body))):
        labels = {}
        for number, part in fields(series):
            inner = dict(fields(part))
            if number == 1:
                labels[inner[1].decode()] = inner[2].decode()
            else:
                collector.add(labels["__name__"], labels, inner[2] / 1000, inner.get(1, 0.0))
    return collector.finish().by_source


def with_raw_labels():
    file = descriptor_pb2.FileDescriptorProto.FromString(WriteRequest.DESCRIPTOR.file.serialized_pb)
    labels = file.message_type[1].field[0]
    labels.ClearField("type_name")
    labels.type = labels.TYPE_BYTES
    pool = descriptor_pool.DescriptorPool()
    pool.Add(file)
    return message_factory.GetMessageClass(pool.FindMessageTypeByName("WriteRequest"))


RawRequest = with_raw_labels()
known = {}


def remembered(body):
    """Look each series up by its labels' bytes. It checks no limits, and its memory has no bound."""
    events = []
    for series in RawRequest.FromString(bytes(cramjam.snappy.decompress_raw(body))).timeseries:
        key = b"".join(series.labels[:])
        if (names := known.get(key)) is None:
            pairs = [dict(fields(label)) for label in series.labels]
            labels = {pair[1].decode(): pair[2].decode() for pair in pairs}
            names = known[key] = tuple(map(labels.get, ("__name__", "service", "host", "tenant")))
        for sample in series.samples:
            events.append(Event(sample.timestamp / 1000, *names, sample.value))
    return {"prometheus/a": events}


def product(body):
    return decode_remote_write(body, POLICY).by_source


if __name__ == "__main__":
    bodies = [as_remote_write(samples(number, 1.8e9, 60_000)) for number in range(len(fleet()[1]) // BATCH)]
    tracemalloc.start()
    for body in bodies:
        remembered(body)
    print(f"{len(known):,} remembered series take {tracemalloc.get_traced_memory()[0] / 1e6:.0f} MB")
    tracemalloc.stop()
    for decode in (product, by_hand, remembered):
        assert decode(bodies[0]) == product(bodies[0])
        before = time.process_time()
        for body in bodies * 2:
            decode(body)
        each_s = (time.process_time() - before) / (2 * len(bodies) * BATCH)
        print(f"{decode.__name__:11} {each_s * 1e6:5.2f} us an event")
