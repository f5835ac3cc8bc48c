"""Senders pass on text that is not UTF-8, such as a Latin-1 log line, and strict parsers refuse all for it.

Such a body is parsed again, with U+FFFD in place of whatever is not a character.
"""

import functools
import re
from typing import Any, TypeVar

import msgspec
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from google.protobuf.message import DecodeError, Message

M = TypeVar("M", bound=Message)
T = TypeVar("T")

_Field = descriptor_pb2.FieldDescriptorProto
_ESCAPE = re.compile(r"(?i)\\(?:ud[89ab]..\\ud[c-f]..|(ud[89a-f]..)|.)")
"""One JSON escape, or a surrogate pair. The group is half a pair, left where a string was cut."""


def parse_json(decoder: msgspec.json.Decoder[T], body: bytes) -> T:
    try:
        return decoder.decode(body)
    except msgspec.ValidationError:
        raise
    except ValueError:
        text = body.decode(errors="replace")
        return decoder.decode(_ESCAPE.sub(lambda escape: "\ufffd" if escape[1] else escape[0], text))


def parse_protobuf(shape: type[M], body: bytes) -> M:
    try:
        return shape.FromString(body)
    except DecodeError:
        loose = with_bytes_for(shape.DESCRIPTOR).FromString(body)
        _mend(loose, shape.DESCRIPTOR)
        return shape.FromString(loose.SerializeToString())


@functools.cache
def with_bytes_for(strict: Any, unparsed: tuple[str, ...] = ()) -> Any:
    """A message of the same wire form, with bytes for its strings and for the messages in these fields."""
    pool, added = descriptor_pool.DescriptorPool(), set()

    def add(file: Any) -> None:
        if file.name not in added:
            added.add(file.name)
            for dependency in file.dependencies:
                add(dependency)
            copy = descriptor_pb2.FileDescriptorProto.FromString(file.serialized_pb)
            for message in copy.message_type:
                for field in message.field:
                    if field.type == _Field.TYPE_STRING or field.name in unparsed:
                        field.ClearField("type_name")
                        field.type = _Field.TYPE_BYTES
            pool.Add(copy)

    add(strict.file)
    return message_factory.GetMessageClass(pool.FindMessageTypeByName(strict.full_name))


def _mend(loose: Any, strict: Any) -> None:
    for field, value in loose.ListFields():
        declared = strict.fields_by_number[field.number]
        if declared.message_type:
            for inner in value if field.is_repeated else [value]:
                _mend(inner, declared.message_type)
        elif declared.type != field.type and field.is_repeated:
            value[:] = map(_mended, value[:])
        elif declared.type != field.type:
            setattr(loose, field.name, _mended(value))


def _mended(text: bytes) -> bytes:
    return text.decode(errors="replace").encode()
