"""The bytes on a connection: each frame is a four-byte length and then one msgpack message.

The side that dials opens with `Hello`, and says nothing more until it has read `Welcome`.
"""

import re
import struct
from collections.abc import Iterator
from typing import Generic, Literal, TypeVar

import msgspec

from galewatch.cluster.config import Machine, Port
from galewatch.errors import InvalidInput, Malformed

T = TypeVar("T")

VERSION = 8
PREVIOUS_VERSION = VERSION - 1
"""Of the only other release with which this one shares a log."""
TOO_OLD = "a release from before 0.10.0, which cannot share a log with this one"
LOG_VERSION = 5
"""What the log's processes speak, and the supervisors that vouch for their callers. The log knows none of the
gate's rules, so members of two releases keep one log, and one majority, in the middle of an upgrade.
Raising this splits the cluster in two until the upgrade is over: see `journal/two-releases-one-log.md`."""
FRAME_BYTES_MAX = 256 << 20
GREETING_BYTES_MAX = 1024
"""The limit until the greeting has been accepted, so that a stranger cannot make us buffer anything."""
_LENGTH = struct.Struct(">I")
_LENGTH_BYTES = _LENGTH.size


def version_at(port: Port) -> int:
    return LOG_VERSION if port in (Port.LOG, Port.SUPERVISOR) else VERSION


class Hello(msgspec.Struct, array_like=True, tag=0):
    version: int
    cluster: str
    secret: str
    generation: int = 0
    machine: Machine | None = None
    instance: str = ""


class Welcome(msgspec.Struct, array_like=True, tag=1):
    refusal: str | None = None
    generation: int = 0
    """The newest that the sender knows of, if the two belong to one cluster."""
    name: str = ""
    instance: str = ""
    twin: bool = False
    """The refusal is because another instance answers at the caller's address."""
    version: int = 0
    """The sender's `VERSION`, whatever this port speaks. Up to 0.9.0 it was not sent."""


def wrong_version(spoken: int, offered: int) -> Welcome:
    """Every release refuses in these words, which is how `version_in` knows an earlier one."""
    return Welcome(f"it speaks wire version {spoken}, not {offered}")


def version_in(welcome: Welcome | None) -> int:
    """The `VERSION` of the sender, or 0 if this does not show it. It must not be from the log's ports."""
    if welcome and (said := re.match(r"it speaks wire version (\d+),", welcome.refusal or "")):
        return int(said[1])
    return welcome.version if welcome else 0


class Call(msgspec.Struct, Generic[T], array_like=True, tag=2):
    id: int
    method: str
    body: T


class ReplyFrame(msgspec.Struct, Generic[T], array_like=True, tag=3):
    id: int
    body: T


class FailureFrame(msgspec.Struct, array_like=True, tag=4):
    id: int
    error: Literal["unavailable", "invalid", "expired"]
    message: str


class NoticeFrame(msgspec.Struct, Generic[T], array_like=True, tag=5):
    """A message that expects no answer."""

    topic: str
    body: T


class PulseFrame(msgspec.Struct, array_like=True, tag=6):
    """Says only that the sender is there."""


Frame = Hello | Welcome | Call[T] | ReplyFrame[T] | FailureFrame | NoticeFrame[T] | PulseFrame
Received = Frame[msgspec.Raw]
"""Its body is left undecoded until the method or topic, and so its type, is known."""

_encoder = msgspec.msgpack.Encoder()
_decoder: msgspec.msgpack.Decoder[Received] = msgspec.msgpack.Decoder(Received)


def unpack(decoder: "msgspec.msgpack.Decoder[T]", data: bytes | bytearray | memoryview | msgspec.Raw) -> T:
    try:
        return decoder.decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Malformed(str(error)) from None


class SharedReply:
    """A handler may return this for a reply that several callers get. It is encoded only once."""

    def __init__(self, reply: object) -> None:
        self.body = _encoder.encode(reply)

    def heading(self, call_id: int) -> bytearray:
        """Returns the bytes that go before `body` in the reply to one call."""
        data = encode(ReplyFrame(call_id, None))[:-1]
        return _with_length(data, len(data) - _LENGTH_BYTES + len(self.body))


def encode(frame: Frame[T]) -> bytearray:
    data = bytearray(_LENGTH_BYTES)
    _encoder.encode_into(frame, data, _LENGTH_BYTES)
    return _with_length(data, len(data) - _LENGTH_BYTES)


def _with_length(data: bytearray, length: int) -> bytearray:
    if length > FRAME_BYTES_MAX:
        raise InvalidInput(f"a message of {length:,} bytes is over the limit of {FRAME_BYTES_MAX:,}")
    _LENGTH.pack_into(data, 0, length)
    return data


class FrameReader:
    """Turns a stream of bytes into frames, however the stream is cut up."""

    def __init__(self) -> None:
        self.limit = GREETING_BYTES_MAX
        self._partial = bytearray()

    def feed(self, chunk: bytes) -> Iterator[Received]:
        """Frames are views of what they came in. Only one that is cut in two is copied."""
        data: bytes | bytearray = chunk
        if self._partial:
            self._partial += data
            data, self._partial = self._partial, bytearray()
        start, size, view = 0, len(data), memoryview(data)
        while (body := start + _LENGTH_BYTES) <= size:
            (length,) = _LENGTH.unpack_from(data, start)
            if length > self.limit:
                raise Malformed(f"a frame of {length:,} bytes is over the limit of {self.limit:,}")
            if body + length > size:
                break
            start = body + length
            yield unpack(_decoder, view[body:start])
        if start < size:
            self._partial = data if isinstance(data, bytearray) and not start else bytearray(view[start:])
        view.release()  # A buffer cannot grow while it has a view.
