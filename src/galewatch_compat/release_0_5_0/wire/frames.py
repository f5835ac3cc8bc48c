"""The bytes on a connection: each frame is a four-byte length and then one msgpack message.

The side that dials opens with `Hello`, and says nothing more until it has read `Welcome`.
"""

from collections.abc import Iterator
from typing import Generic, Literal, TypeVar

import msgspec

from galewatch_compat.release_0_5_0.cluster.config import Machine
from galewatch_compat.release_0_5_0.errors import InvalidInput, Malformed

T = TypeVar("T")

VERSION = 2
FRAME_BYTES_MAX = 256 << 20
GREETING_BYTES_MAX = 1024
"""The limit until the greeting has been accepted, so that a stranger cannot make us buffer anything."""
_LENGTH_BYTES = 4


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


class Call(msgspec.Struct, Generic[T], array_like=True, tag=2):
    id: int
    method: str
    body: T


class Reply(msgspec.Struct, Generic[T], array_like=True, tag=3):
    id: int
    body: T


class Failure(msgspec.Struct, array_like=True, tag=4):
    id: int
    error: Literal["unavailable", "invalid"]
    message: str


class Notice(msgspec.Struct, Generic[T], array_like=True, tag=5):
    """A message that expects no answer."""

    topic: str
    body: T


class Pulse(msgspec.Struct, array_like=True, tag=6):
    """Says only that the sender is there."""


Frame = Hello | Welcome | Call[T] | Reply[T] | Failure | Notice[T] | Pulse
Received = Frame[msgspec.Raw]
"""Its body is left undecoded until the method or topic, and so its type, is known."""

_encoder = msgspec.msgpack.Encoder()
_decoder: msgspec.msgpack.Decoder[Received] = msgspec.msgpack.Decoder(Received)


def unpack(decoder: "msgspec.msgpack.Decoder[T]", data: bytes | bytearray | memoryview | msgspec.Raw) -> T:
    try:
        return decoder.decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Malformed(str(error)) from None


def encode(frame: Frame[T]) -> bytearray:
    data = bytearray(_LENGTH_BYTES)
    _encoder.encode_into(frame, data, _LENGTH_BYTES)
    length = len(data) - _LENGTH_BYTES
    if length > FRAME_BYTES_MAX:
        raise InvalidInput(f"a message of {length:,} bytes is over the limit of {FRAME_BYTES_MAX:,}")
    data[:_LENGTH_BYTES] = length.to_bytes(_LENGTH_BYTES, "big")
    return data


class FrameReader:
    """Turns a stream of bytes into frames, however the stream is cut up."""

    def __init__(self) -> None:
        self.limit = GREETING_BYTES_MAX
        self._buffer = bytearray()

    def feed(self, data: bytes) -> Iterator[Received]:
        self._buffer += data
        while len(buffer := self._buffer) >= _LENGTH_BYTES:
            length = int.from_bytes(buffer[:_LENGTH_BYTES], "big")
            if length > self.limit:
                raise Malformed(f"a frame of {length:,} bytes is over the limit of {self.limit:,}")
            end = _LENGTH_BYTES + length
            if len(buffer) < end:
                return
            if 2 * end >= len(buffer):  # Copy whichever is smaller: the frame, or what follows it.
                self._buffer = buffer[end:]
                yield unpack(_decoder, memoryview(buffer)[_LENGTH_BYTES:end])
            else:
                body = buffer[_LENGTH_BYTES:end]
                del buffer[:end]
                yield unpack(_decoder, body)
