"""Prometheus remote write, 1.0 and 2.0: a protobuf message in snappy's block format.

A series is stored alike in both, so a sender can change from one to the other in mid-run.
"""

from collections.abc import Callable, Iterable, Iterator
from functools import cache, partial
from operator import itemgetter
from typing import Any

import cramjam
import numpy as np
from google.protobuf import descriptor_pb2, descriptor_pool, message, message_factory

from galewatch.errors import InvalidInput, Malformed
from galewatch.evidence.frames import provenance
from galewatch.evidence.frames.variants import ENDED, Origin
from galewatch.ingest.collector import Collected, Collector
from galewatch.ingest.limits import (
    EVENTS_MAX,
    LABELS_MAX,
    REMOTE_WRITE_BYTES_MAX,
    check_size,
    too_many_events,
)
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.series import Series, SeriesReader, wrong
from galewatch.ingest.unicode import parse_protobuf
from galewatch.native.library import Floats, Integers
from galewatch.native.protobuf import Message, OtherMessage, Points, labels_of, scan

SOURCE = "prometheus"
VERSION_1, VERSION_2 = "prometheus.WriteRequest", "io.prometheus.write.v2.Request"
MESSAGES = {VERSION_1: Message.WRITE_1, VERSION_2: Message.WRITE_2}
"""By the name that a Content-Type's `proto` gives."""

_Field = descriptor_pb2.FieldDescriptorProto
_SHAPES: dict[str, dict[str, tuple[int, Any]]] = {
    "WriteRequest": {"timeseries": (1, ["TimeSeries"])},
    "TimeSeries": {"labels": (1, ["Label"]), "samples": (2, ["Sample"])},
    "Label": {"name": (1, _Field.TYPE_STRING), "value": (2, _Field.TYPE_STRING)},
    "Sample": {"value": (1, _Field.TYPE_DOUBLE), "timestamp": (2, _Field.TYPE_INT64)},
    "Symbols": {"symbols": (4, [_Field.TYPE_BYTES])},
    "References": {"labels_refs": (1, [_Field.TYPE_UINT32])},
}
"""The fields that we read, each with its number and its type, which is in a list if it repeats. The last two
are parts of 2.0's `Request` and `TimeSeries`."""


def _message_classes() -> dict[str, Any]:
    file = descriptor_pb2.FileDescriptorProto(name="remote_write.proto", syntax="proto3")
    for name, fields in _SHAPES.items():
        declared = file.message_type.add(name=name)
        for field_name, (number, kind) in fields.items():
            field = declared.field.add(name=field_name, number=number)
            if isinstance(kind, list):
                field.label, (kind,) = _Field.LABEL_REPEATED, kind
            setattr(field, "type_name" if isinstance(kind, str) else "type", kind)
    return message_factory.GetMessages([file], descriptor_pool.DescriptorPool())


WriteRequest, _TimeSeries, _Symbols, _References = itemgetter(
    "WriteRequest", "TimeSeries", "Symbols", "References"
)(_message_classes())
_RULE_EVALUATORS = "Prometheus/", "vmalert"


class Unsupported(InvalidInput):
    """The request is not one of `MESSAGES`, or not the one that it was said to be."""


def decode_remote_write(
    body: bytes,
    reader: SeriesReader,
    rules: RuleDetector,
    *,
    snappy: bool = True,
    agent: str = "",
    proto: str = VERSION_1,
    site: str | None = None,
) -> Collected:
    """`snappy` is false once the body has been decompressed as its Content-Encoding says.

    `agent` is the request's User-Agent, and `site` the one that it names.
    """
    if proto not in MESSAGES:
        raise Unsupported(f"the message {proto[:100]!r} is unknown")
    collector = Collector(SOURCE, reader, site)
    try:
        if snappy:
            check_size(cramjam.snappy.decompress_raw_len(body), REMOTE_WRITE_BYTES_MAX)
            body = bytes(cramjam.snappy.decompress_raw(body))
        if (scanned := scan(body, EVENTS_MAX, MESSAGES[proto])) is None:
            raise too_many_events()
        # Unlike 1.0, version 2.0 forbids a success for a request of which anything was not stored.
        for count, what in (scanned.histograms, "a native histogram"), (scanned.exemplars, "an exemplar"):
            if count:
                collector.reject("", f"is {what}, and only plain samples are stored", count)
        labels = partial(_labels_in_1 if proto == VERSION_1 else _labels_in_2, body)
        detector = rules if agent.startswith(_RULE_EVALUATORS) else None
        return collect_samples(collector, reader, detector, scanned.points, labels, scanned.points["start"])
    except cramjam.DecompressionError as error:
        raise InvalidInput(f"the body is not in snappy's block format: {error}") from None
    except OtherMessage as error:
        raise Unsupported(f"the body is not a {proto}: {error}") from None
    except (Malformed, message.DecodeError) as error:
        raise InvalidInput(f"the body is not a remote write request ({proto}): {error}") from None


def collect_samples(
    collector: Collector,
    reader: SeriesReader,
    rules: RuleDetector | None,
    points: Points,
    labels_at: Callable[[Points], Iterable[dict[str, str] | str]],
    starts: Floats,
) -> Collected:
    """`rules` is for a sender that evaluates recording rules. It takes over what `labels_at` gives."""

    def read(rows: Integers) -> Iterator[Series]:
        for labels, ts in zip(labels_at(points[rows]), points["ts"][rows].tolist(), strict=True):
            if isinstance(labels, str):
                yield wrong("", labels)
                continue
            name = labels.pop("__name__", "")
            # The colon is reserved for recording rules.
            origin = Origin.RULE if ":" in name else Origin.SCRAPE
            yield collector.read(name, labels, origin, None, is_total(name), ts=ts)

    series, traits = reader.look_up(points["key"], points["ts"], points["value"], read, collector.addressed)
    variants = traits["variant"] | np.where(points["has_ended"], ENDED, 0)
    if rules:
        rules.mark(variants, traits, points["ts"])
        traits["kinship"] |= provenance.MAY_BE_RULE
    return collector.collect_with_starts(series, traits, points["ts"], points["value"], variants, starts)


def is_total(name: str) -> bool:
    return name.endswith("_total")


def _labels_in_1(body: bytes, points: Points) -> Iterator[dict[str, str] | str]:
    for at, labels in enumerate(labels_of(body, points, LABELS_MAX)):
        if labels is None:  # An empty value means no label.
            pairs = parse_protobuf(_TimeSeries, body[slice(*points["message"][at].tolist())]).labels
            labels = {pair.name: pair.value for pair in pairs if pair.value}
        yield labels


def _labels_in_2(body: bytes, points: Points) -> Iterator[dict[str, str] | str]:
    """Each point's labels, or why it is left out."""
    symbols = _Symbols.FromString(body).symbols
    text_at = cache(lambda place: symbols[place].decode(errors="replace"))
    for start, stop in points["message"].tolist():
        places = _References.FromString(body[start:stop]).labels_refs
        if len(places) > 2 * (LABELS_MAX + 1):  # One more is its name.
            yield f"has over {LABELS_MAX} labels"
        elif len(places) % 2 or max(places, default=-1) >= len(symbols):
            yield "has `labels_refs` that are not pairs of places in `symbols`"
        else:
            texts = map(text_at, places)
            yield {name: value for name, value in zip(texts, texts, strict=True) if value}
