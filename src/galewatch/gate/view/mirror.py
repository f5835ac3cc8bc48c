"""Keeps a typed copy of some of the lasting state, from the rows that each step changed."""

from collections.abc import Mapping
from typing import Any, TypedDict, get_args

import msgspec
from msgspec.msgpack import Decoder

from galewatch.gate.state.actions import ActionRecord


class StepRows(msgspec.Struct, gc=False):
    """`lasting.Rows`, with each table still encoded, so that one which is not copied costs nothing."""

    removed: dict[str, msgspec.Raw] = {}
    put: dict[str, msgspec.Raw] = {}
    decisions: list[bytes] = []
    ended: list[ActionRecord] = []
    judged: list[tuple[int, str]] = []


decode_rows = Decoder(StepRows).decode


class Mirror:
    def __init__(self, structs: Mapping[str, msgspec.Struct]) -> None:
        """By path, as for `lasting.Watch`. Each may have only some of the watched struct's fields."""
        self._tables: dict[str, tuple[dict[Any, Any], Decoder[Any], Decoder[Any]]] = {}
        self._scalars: dict[str, tuple[msgspec.Struct, Decoder[Any]]] = {}
        for path, struct in structs.items():
            self._add(path, struct)

    def _add(self, path: str, struct: msgspec.Struct) -> None:
        scalars = {}
        for field in msgspec.structs.fields(struct):
            value, inner = getattr(struct, field.name), f"{path}.{field.name}"
            if isinstance(value, dict):
                keys = dict[get_args(field.type)[0], None]  # type: ignore[misc, valid-type]
                self._tables[inner] = value, Decoder(keys), Decoder(field.type)
            elif isinstance(value, msgspec.Struct) and not value.__struct_config__.frozen:
                self._add(inner, value)
            else:
                scalars[field.name] = field.type
        self._scalars[path] = struct, Decoder(TypedDict(path, scalars, total=False))  # type: ignore[operator]

    def follow(self, rows: StepRows) -> tuple[dict[str, dict[Any, None]], dict[str, dict[Any, Any]]]:
        """Returns the keys that it has removed from its tables and the rows that it has put, both by path."""
        removed, put = {}, {}
        for path, encoded in rows.removed.items():
            if path in self._tables:
                table, keys, _ = self._tables[path]
                removed[path] = keys.decode(encoded)
                for key in removed[path]:
                    del table[key]
        for path, encoded in rows.put.items():
            if path in self._tables:
                table, _, items = self._tables[path]
                put[path] = items.decode(encoded)
                table.update(put[path])
            elif path in self._scalars:
                struct, fields = self._scalars[path]
                for name, value in fields.decode(encoded).items():
                    setattr(struct, name, value)
        return removed, put
