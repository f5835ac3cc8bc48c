"""Reads the checkpoints of 0.4.0: MessagePack in one zstd frame, with a checksum."""

import logging
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
import zstandard

RULES = 4
"""The only version of 0.4.0's rules that can be converted."""

log = logging.getLogger(__name__)

T = TypeVar("T")


class _Clock(msgspec.Struct):
    index: int


class _Memory(msgspec.Struct):
    cluster: str
    rules: int
    clock: _Clock


class _Heading(msgspec.Struct):
    memory: _Memory


def read(data: Path, part: Literal["gate", "replicas"], shape: type[T]) -> T | None:
    """None if there is none, or it is damaged."""
    stream = zstandard.ZstdDecompressor().decompressobj()
    try:
        content = stream.decompress((data / part / "checkpoint").read_bytes())
        if not stream.eof:
            raise zstandard.ZstdError("it is cut short")
        return msgspec.msgpack.decode(content, type=shape)
    except FileNotFoundError:
        return None
    except (OSError, zstandard.ZstdError, msgspec.DecodeError) as error:
        log.warning("ignoring the checkpoint of 0.4.0's %s: %s", part, error)
        return None


def index(data: Path) -> int:
    """Of the last entry in the gate's checkpoint. 0 if it has no sound one."""
    heading = read(data, "gate", _Heading)
    return heading.memory.clock.index if heading else 0


def earlier_rules(data: Path) -> int | None:
    """The checkpoint's version of the rules, if it is too old. One from before the first policy has none."""
    heading = read(data, "gate", _Heading)
    return (
        heading.memory.rules if heading and heading.memory.cluster and heading.memory.rules < RULES else None
    )
