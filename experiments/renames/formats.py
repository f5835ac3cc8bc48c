"""Prints, as JSON, the names that other programs and stored data can see. `apply.py` runs it twice."""

import importlib
import json
import sys
from pathlib import Path

import msgspec

from galewatch.gateway.api.openapi import describe
from galewatch.policy.json_schema import json_schema


def structs():
    """Each struct's tag, and its fields' names in Python and when encoded. An array's fields have none."""
    for path in sorted(Path("src").rglob("*.py")):
        if path.stem == "__main__" or "0_5_0" in str(path):
            continue
        module = importlib.import_module(".".join(path.with_suffix("").parts[1:]).removesuffix(".__init__"))
        for name, value in vars(module).items():
            is_struct = isinstance(value, type) and issubclass(value, msgspec.Struct)
            if is_struct and (value.__module__, value.__name__) == (module.__name__, name):
                config = value.__struct_config__
                fields = zip(value.__struct_fields__, value.__struct_encode_fields__, strict=True)
                shape = {"tag": config.tag, "fields": {} if config.array_like else dict(fields)}
                yield f"{module.__name__}.{name}", shape


def without_descriptions(value):
    if isinstance(value, dict):
        return {key: without_descriptions(item) for key, item in value.items() if key != "description"}
    return [without_descriptions(item) for item in value] if isinstance(value, list) else value


if __name__ == "__main__":
    schemas = without_descriptions({"openapi": describe(), "policy": json_schema()})
    json.dump({"structs": dict(structs()), "schemas": schemas}, sys.stdout)
