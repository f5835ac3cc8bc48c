"""msgspec types that mirror protobuf messages, so that one walk reads OTLP in both of its encodings.

protobuf's own JSON reader is written in Python, and takes ten times as long. A mirror has its message's
attributes, `WhichOneof` and `HasField`. As OTLP asks, unknown fields are ignored, null is a field left out,
and a number may be quoted.
"""

import contextlib
import functools
from collections.abc import Callable
from decimal import Decimal
from typing import Annotated, Any, ClassVar, ForwardRef

import msgspec
from google.protobuf.descriptor import FieldDescriptor as Field
from google.protobuf.message import Message
from msgspec.structs import astuple

from galewatch.errors import InvalidInput

_ABSENT = ()
_DESCRIPTIONS = "Resource", "InstrumentationScope", "KeyValue"
"""These hold no records. One is never left out alone, or its records would go on under other labels."""
_WHOLE = Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)]
_NATURAL = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
_SCALARS: dict[int, tuple[Any, object]] = {
    Field.CPPTYPE_BOOL: (bool, False),
    Field.CPPTYPE_DOUBLE: (float, 0.0),
    Field.CPPTYPE_ENUM: (int | str, 0),
    Field.CPPTYPE_INT32: (_WHOLE, 0),
    Field.CPPTYPE_INT64: (_WHOLE, 0),
    Field.CPPTYPE_STRING: (str, ""),
    Field.CPPTYPE_UINT32: (_NATURAL, 0),
    Field.CPPTYPE_UINT64: (_NATURAL, 0),
}


class _Mirror(msgspec.Struct, frozen=True, gc=False):
    oneofs: ClassVar[dict[str, list[str]]]

    def __post_init__(self) -> None:
        if None in astuple(self):
            for name in self.__struct_fields__:
                if getattr(self, name) is None:
                    msgspec.structs.force_setattr(self, name, getattr(_empty(type(self).__name__), name))

    def HasField(self, name: str) -> bool:
        return getattr(self, name) is not _ABSENT

    def WhichOneof(self, oneof: str) -> str | None:
        given = [name for name in self.oneofs[oneof] if getattr(self, name) is not _ABSENT]
        if len(given) > 1:
            raise InvalidInput(f"OTLP allows only one of {' and '.join(given)}")
        return given[0] if given else None


class _SnakeCase:
    """A field under its protobuf name. OTLP forbids that, and ignoring it would lose data in silence."""


def _refuse(_: type, __: object) -> None:
    raise ValueError("Expected the field's name in lowerCamelCase")


# Messages contain one another, so mirrors refer to each other by name, and msgspec looks those up in here.
_mirrors = globals()


def decoder(message: type[Message]) -> msgspec.json.Decoder[Any]:
    return msgspec.json.Decoder(_mirrors[_mirror(message.DESCRIPTOR)], strict=False, dec_hook=_refuse)


def convert(message: Any, node: Any) -> Any:
    """The mirror of plain JSON."""
    return msgspec.convert(node, _mirrors[_mirror(message)], strict=False, dec_hook=_refuse)


def spell_out_integers(message: Any, node: Any) -> None:
    """Protobuf's JSON allows an integer to be written as `1.8e+18`, which msgspec takes only up to 2^53."""
    for field in message.fields if isinstance(node, dict) else ():
        inner = node.get(field.json_name)
        if field.message_type and inner:
            for item in inner if isinstance(inner, list) else [inner]:
                spell_out_integers(field.message_type, item)
        elif field.cpp_type in (Field.CPPTYPE_INT64, Field.CPPTYPE_UINT64) and isinstance(inner, float | str):
            with contextlib.suppress(ArithmeticError, ValueError):
                if abs(number := Decimal(str(inner))) < 2**64 and number == int(number):
                    node[field.json_name] = int(number)


def sift(message: Any, node: Any, reject: Callable[[str, int], None]) -> int:
    """Removes from plain JSON whatever has a wrong field, and returns how many records stay.

    It works upwards, so that a fault costs only what contains it. `reject` gets each cause and its records.
    """
    if message.name.endswith(("DataPoint", "LogRecord")) or not isinstance(node, dict):
        return 1
    records = 0
    for field in message.fields:
        inner = node.get(field.json_name)
        if not (inner and field.message_type) or field.message_type.name in _DESCRIPTIONS:
            continue
        if not (field.is_repeated and isinstance(inner, list)):
            records += sift(field.message_type, inner, reject)
            continue
        node[field.json_name] = sound = []
        for item in inner:
            count = sift(field.message_type, item, reject)
            try:
                convert(field.message_type, item)
            except msgspec.ValidationError as error:
                reject(f"is wrong: {str(error)[:500]}", count)
            else:
                sound.append(item)
                records += count
    return records


@functools.cache
def _empty(name: str) -> object:
    return _mirrors[name]()


def _mirror(message: Any) -> str:
    name: str = message.full_name.replace(".", "_")
    if name not in _mirrors:
        _mirrors[name] = None
        fields = [(field.name, *_describe(field)) for field in message.fields]
        spelling = {field.name: field.json_name for field in message.fields}
        wrong = {f"{snake}_": snake for snake, camel in spelling.items() if snake != camel}
        _mirrors[name] = msgspec.defstruct(
            name,
            [*fields, *((field, _SnakeCase, _ABSENT) for field in wrong)],
            bases=(_Mirror,),
            module=__name__,
            namespace={"oneofs": {oneof.name: [f.name for f in oneof.fields] for oneof in message.oneofs}},
            rename=spelling | wrong,
        )
    return name


def _describe(field: Any) -> tuple[object, object]:
    """A field's type, and what it is when left out."""
    kind: Any
    default: object
    if field.message_type:
        name = _mirror(field.message_type)
        kind, default = ForwardRef(name), msgspec.field(default_factory=functools.partial(_empty, name))
    elif field.name == "bytes_value":  # OTLP's other bytes are ids, which it writes in hex, not base64.
        kind, default = bytes, b""
    else:
        kind, default = _SCALARS[field.cpp_type]
    if field.is_repeated:
        return list[kind] | None, ()
    return kind | None, _ABSENT if field.containing_oneof else default
