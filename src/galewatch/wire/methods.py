"""Names and types that the two ends of a connection agree on."""

from typing import Any, Generic, TypeVar

import msgspec

Req = TypeVar("Req")
Rep = TypeVar("Rep")


class Method(Generic[Req, Rep]):
    """A request with one reply. The types are any that msgspec decodes, including unions and None."""

    def __init__(self, name: str, request: Any, reply: Any) -> None:
        self.name = name
        self.request: msgspec.msgpack.Decoder[Req] = msgspec.msgpack.Decoder(request)
        self.reply: msgspec.msgpack.Decoder[Rep] = msgspec.msgpack.Decoder(reply)


class Topic(Generic[Req]):
    """A one-way message, which may be lost."""

    def __init__(self, name: str, message: Any) -> None:
        self.name = name
        self.message: msgspec.msgpack.Decoder[Req] = msgspec.msgpack.Decoder(message)
