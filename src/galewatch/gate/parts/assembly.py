"""Which parts a gate has, and what each may send to whom. Every carrier is built from this module."""

from collections.abc import Callable
from typing import Any

import msgspec

from galewatch.capture import Sections
from galewatch.gate import lockstep, messages
from galewatch.gate.news import SentNews
from galewatch.gate.output import PassOutcome
from galewatch.gate.parts.arbiter import ArbiterPart
from galewatch.gate.parts.commons import CommonsPart
from galewatch.gate.parts.decider import DeciderPart
from galewatch.gate.parts.shard import ShardPart
from galewatch.gate.transport import COMMONS, Address, Layout, Part, Role, Send

ROUTES: dict[tuple[Role, Role], Any] = {
    ("dealer", "shard"): messages.ToShard,
    ("shard", "dealer"): messages.ShardReply,
    ("dealer", "commons"): messages.ToArbiter,
    ("commons", "dealer"): messages.ArbiterReply,
    ("shard", "commons"): SentNews | None,
    ("dealer", "decider"): messages.ToArbiter,
    ("shard", "decider"): SentNews | None,
    ("decider", "commons"): lockstep.ToCommons,
    ("commons", "decider"): lockstep.FromCommons,
    ("commons", "history"): PassOutcome,
}
"""The type of the messages from each role to each other. Only these pairs are connected."""

encode = msgspec.msgpack.Encoder().encode
_DECODERS = {roles: msgspec.msgpack.Decoder(message_type) for roles, message_type in ROUTES.items()}


def addresses(layout: Layout) -> list[Address]:
    """Returns the parts that follow the dealer, in the order in which a pass reaches them."""
    return [*layout.shard_addresses, *layout.separate_deciders, COMMONS]


def open_part(
    address: Address, layout: Layout, saved: Sections | None, send: Send, origin: Callable[[], bytes]
) -> Part:
    """`saved` is None before the log's first entry. `origin` returns the checkpoint of a blank gate."""
    if address.role == "shard":
        return ShardPart(layout, saved, send)
    if address.role == "decider":
        return DeciderPart(address.number, layout, saved, send)
    return (CommonsPart if layout.separate_deciders else ArbiterPart)(layout, saved, send, origin)


def decode(sender: Address, receiver: Address, content: bytes) -> Any:
    return _DECODERS[sender.role, receiver.role].decode(content)


def copy_as_sent(sender: Address, receiver: Address, message: Any) -> Any:
    """Returns the message as it would arrive in another process."""
    return decode(sender, receiver, encode(message))
