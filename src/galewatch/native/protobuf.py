"""Finds the points in a remote-write or OTLP metrics request.

A point's `key` is a 64-bit hash of all that names its series, keyed afresh in each process and never stored.
It is not cryptographic, and need not be: whoever may send a sample may name any series.
"""

import enum
import secrets
from collections.abc import Iterator
from ctypes import c_char_p, c_int64, c_uint32, c_void_p
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from galewatch.errors import Malformed
from galewatch.native.library import kernel

_SPAN = np.uint32, 2
POINT = np.dtype(
    [
        ("key", np.int64),
        ("ts", np.float64),
        ("value", np.float64),  # NaN if it has none. For a histogram or a summary, its count.
        ("start", np.float64),  # The time from which it counts, or 0.
        ("sum", np.float64),
        ("message", *_SPAN),  # Where in the body its `TimeSeries` or data point starts and stops.
        ("name", *_SPAN),  # The same, for its OTLP metric's name.
        ("resource", *_SPAN),
        ("scope", *_SPAN),
        ("kind", np.uint8),  # The number of the field of OTLP's `Metric` that holds it.
        ("is_delta", np.bool_),
        ("is_monotonic", np.bool_),
        ("has_sum", np.bool_),
        ("has_ended", np.bool_),  # A stale marker, or OTLP's flag for no recorded value.
    ],
    align=True,
)
Points = NDArray[np.void]

_MALFORMED, _TOO_MANY, _OTHER_MESSAGE, _NO_MEMORY = -1, -2, -3, -4
_END_OF_TEXT, _END_OF_SERIES, _NOT_PLAIN = "\0\1\2"
_USUAL_POINT_BYTES_MIN = 16
_SEED = secrets.token_bytes(16)
_scan = kernel("protobuf_scan", c_char_p, c_uint32, c_int64, c_char_p, c_void_p, c_int64, c_void_p)
_labels = kernel("protobuf_labels", c_char_p, c_void_p, c_int64, c_int64, c_void_p)


class Message(enum.IntEnum):
    WRITE_1 = 0
    WRITE_2 = 1
    OTLP_METRICS = 2


class OtherMessage(Malformed):
    """The body is protobuf, and has nothing of the message that it was said to be."""


class Scanned(NamedTuple):
    points: Points
    histograms: int
    """Remote write 2.0's native ones, which are skipped as its exemplars are."""
    exemplars: int
    no_metrics: int
    """OTLP's records that are something else, such as log records or spans."""


def scan(body: bytes, most: int, message: Message) -> Scanned | None:
    """None if there are more than `most` points."""
    if len(body) >= 2**32:
        raise OverflowError("a span has 32 bits")
    for room in min(len(body) // _USUAL_POINT_BYTES_MIN, most), most:
        points, skipped = np.empty(room, POINT), np.zeros(3, np.int64)
        count = _scan(body, len(body), message, _SEED, points.ctypes.data, room, skipped.ctypes.data)
        if count == _MALFORMED:
            raise Malformed("its protobuf is cut short or damaged")
        if count == _OTHER_MESSAGE:
            raise OtherMessage("it has none of that message's fields")
        if count == _NO_MEMORY:
            raise MemoryError("no room for a request's symbols")
        if count != _TOO_MANY:
            return Scanned(points[:count], *skipped.tolist())
    return None


def labels_of(body: bytes, points: Points, most: int) -> Iterator[dict[str, str] | None]:
    """Each point's own labels, or None unless they are at most so many plain strings.

    The points must come from `scan` of this body, as any message but `WRITE_2`.
    Bytes that are not UTF-8 become U+FFFD.
    """
    starts, stops = points["message"].T
    if stops.max(initial=0) > len(body):
        raise IndexError("these points were found in another body")
    text, points = (
        np.empty(int((stops - starts).sum()) + 2 * len(points), np.uint8),
        np.ascontiguousarray(points),
    )
    size = _labels(body, points.ctypes.data, len(points), most, text.ctypes.data)
    for labels in text[:size].tobytes().decode(errors="replace").split(_END_OF_SERIES)[:-1]:
        parts = iter(labels.split(_END_OF_TEXT))
        yield None if labels == _NOT_PLAIN else dict(zip(parts, parts))  # noqa: B905
