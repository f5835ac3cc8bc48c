"""What a gate's processes tell each other, beside the messages of the parts that run in them."""

import msgspec

from galewatch.cluster.config import Machine
from galewatch.gate.pipeline.api import Epoch, Refused, Run
from galewatch.gate.transport import Address, Layout
from galewatch.idleness import Reading
from galewatch.wire.methods import Method


class Greeting(msgspec.Struct, frozen=True):
    """The first message on a channel, from the process that dialled."""

    secret: str
    sender: Address
    successions: int = 0
    """How many processes have run this part before the sender."""
    messages_before: int = 0
    """How many of the part's messages to this receiver come before the first that the sender will send."""
    sealed_at: int | None = None
    """As in `ResumePoint`."""


class ResumePoint(msgspec.Struct, frozen=True):
    """The seal from which a shard starts, and how far each shard had come there."""

    manifest: str | None
    """None before the log's first entry."""
    sealed_at: int | None = None
    """The seal's index. It is None for the seal from which the whole gate started."""
    sent: dict[int, list[tuple[Address, int]]] = {}
    """Each shard's `SealShare.sent`, by its number."""


class Peer(msgspec.Struct, frozen=True):
    address: Address
    machine: Machine
    token: str


class Start(msgspec.Struct, frozen=True):
    """The history's first message to a process."""

    address: Address
    successions: int
    layout: Layout
    epoch: Epoch
    resume_point: ResumePoint
    member: Machine
    to_dial: list[Peer]
    callers: list[Address]
    """The parts that will dial it."""


class Request(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """It goes by way of the dealer, so that all who get it stand after the same pass."""

    number: int
    parts: list[Address]
    method: str
    request: msgspec.Raw


class Sealed(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """No shard will be started from a seal before this index."""

    log_index: int


class Reply(msgspec.Struct, frozen=True, array_like=True, tag=True):
    number: int
    answer: bytes
    refused: Refused | None = None


class Heartbeat(msgspec.Struct, frozen=True, array_like=True, tag=True):
    place: tuple[int, float] | None
    """Its position and the log time there. It is None until the part has heard from the dealer."""
    idle: Reading


class LastWords(msgspec.Struct, frozen=True, array_like=True, tag=True):
    cause: str
    is_unavailable: bool
    """It lacked a file or a peer, so no entry and no seal is to blame."""


decode_greeting = msgspec.msgpack.Decoder(Greeting).decode
decode_start = msgspec.msgpack.Decoder(Start).decode
decode_command = msgspec.msgpack.Decoder(Run | Request | Sealed).decode
decode_request = msgspec.msgpack.Decoder(Request).decode
decode_report = msgspec.msgpack.Decoder(Reply | Heartbeat | LastWords).decode

STORE_FILE: Method[tuple[str, bytes], None] = Method("store_file", tuple[str, bytes], None)
"""A part on another machine gives the member a file of a seal, by name. The answer says that it is
durable."""
