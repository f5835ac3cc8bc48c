"""A JSON Schema of the policy file, for editors. It checks shapes, and `parse.py` checks the rest."""

import ast
import inspect
from itertools import pairwise
from typing import Any

import msgspec

from galewatch.policy import schema

_NEVER_IN_A_FILE = "zone_data"


def json_schema() -> dict[str, Any]:
    made = msgspec.json.schema(schema.Policy)
    for name, shape in made["$defs"].items():
        declared, properties = getattr(schema, name), shape["properties"]
        properties.pop(_NEVER_IN_A_FILE, None)
        descriptions = _descriptions(declared)
        for field in msgspec.structs.fields(declared):
            if field.name in descriptions and field.encode_name in properties:
                properties[field.encode_name]["description"] = descriptions[field.name]
    return {"$schema": "https://json-schema.org/draft/2020-12/schema", **made}


def _descriptions(declared: type) -> dict[str, str]:
    """The docstring under each field that has one. Python does not keep those."""
    (definition,) = ast.parse(inspect.getsource(declared)).body
    found = {}
    for pair in pairwise(ast.iter_child_nodes(definition)):
        match pair:
            case ast.AnnAssign(target=ast.Name(id=name)), ast.Expr(value=ast.Constant(value=str(text))):
                found[name] = " ".join(text.split())
    return found
