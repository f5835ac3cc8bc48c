"""Prints, as JSON, the names that other programs and stored data can see. `apply.py` runs it twice."""

import dataclasses
import enum
import importlib
import json
import sys
from pathlib import Path

import msgspec

from galewatch.gateway.api.openapi import describe
from galewatch.policy.json_schema import json_schema


def structs():
    """The tag of each struct, dataclass and enum, and its fields' names in Python and when encoded."""
    for path in sorted(Path("src").rglob("*.py")):
        if path.stem == "__main__" or "0_5_0" in str(path):
            continue
        module = importlib.import_module(".".join(path.with_suffix("").parts[1:]).removesuffix(".__init__"))
        for name, value in vars(module).items():
            if not (
                isinstance(value, type) and (value.__module__, value.__name__) == (module.__name__, name)
            ):
                continue
            is_struct, tag, fields = issubclass(value, msgspec.Struct), None, {}
            if is_struct:
                tag = value.__struct_config__.tag
                if not value.__struct_config__.array_like:
                    fields = dict(zip(value.__struct_fields__, value.__struct_encode_fields__, strict=True))
            elif dataclasses.is_dataclass(value):
                fields = {field.name: field.name for field in dataclasses.fields(value)}
            elif issubclass(value, enum.Enum):
                fields = {member.name: str(member.value) for member in value}
            else:
                continue
            yield f"{module.__name__}.{name}", {"is_struct": is_struct, "tag": tag, "fields": fields}


def without_descriptions(value):
    if isinstance(value, dict):
        return {key: without_descriptions(item) for key, item in value.items() if key != "description"}
    return [without_descriptions(item) for item in value] if isinstance(value, list) else value


if __name__ == "__main__":
    schemas = without_descriptions({"openapi": describe(), "policy": json_schema()})
    json.dump({"structs": dict(structs()), "schemas": schemas}, sys.stdout)
