"""Reads the runner's file, and turns a request into a command's arguments."""

import re
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
from msgspec import Meta
from ruamel.yaml.error import YAMLError

from galewatch.errors import InvalidInput
from galewatch.matchers import Matchers, as_typed
from galewatch.policy.parse import load_yaml

ARGUMENT_BYTES_MAX = 100_000
"""Linux starts no program that has an argument of 128 KiB."""

_FIELD = re.compile(r"target|site|kind|id|attempt|fence|params\.[^\s{}]+")
_FIELDS = "target, site, params.NAME, kind, id, attempt or fence"
_PLACEHOLDER = re.compile(rf"\{{({_FIELD.pattern})\}}")
_LOOSE_PLACEHOLDER = re.compile(rf"\{{\s*({_FIELD.pattern})\s*\}}")
_MISSPELT_PLACEHOLDER = re.compile(r"(\S*=)?\{[A-Za-z][\w.]*\}")
"""Other braces are text, such as `find`'s `{}` or a shell's `${HOME}`."""

T = TypeVar("T")
Name = Annotated[str, Meta(min_length=1, max_length=1024)]
Whole = Annotated[int, Meta(ge=0, le=(1 << 63) - 1)]


class ExecuteRequest(msgspec.Struct, frozen=True):
    """The body of `POST /execute`."""

    id: Name
    attempt: Whole
    fence: Whole
    kind: Name
    target: Name
    params: dict[str, object] = {}
    site: str = ""

    def fields(self) -> dict[str, str]:
        """What placeholders and `allow` can name, as text."""
        named = msgspec.structs.asdict(self) | {f"params.{name}": one for name, one in self.params.items()}
        return {name: _as_text(one) for name, one in named.items() if isinstance(one, str | int | float)}


def _as_text(value: str | float) -> str:
    """A policy's numbers are all floats, and a command that wants a count would choke on `3.0`."""
    return value if isinstance(value, str) else msgspec.json.encode(value).decode().removesuffix(".0")


@dataclass(frozen=True)
class Command:
    argv: list[str]
    allow: Matchers

    def arguments(self, request: ExecuteRequest) -> list[str]:
        """Raises `InvalidInput` if the request may not run this command."""
        fields = request.fields()
        if failing := self.allow.first_failing(fields):
            value = fields.get(failing.label, "")
            raise InvalidInput(f"{request.kind} allows only {failing}, and this has {value[:100]!r}")
        return [
            _argument(found[1], request) if (found := _PLACEHOLDER.fullmatch(element)) else element
            for element in self.argv
        ]


def _argument(name: str, request: ExecuteRequest) -> str:
    """Only a policy or a person gives a number. A label's value is text, even if it reads `-9`."""
    value = request.fields().get(name, "")
    is_number = name.startswith("params.") and not isinstance(
        request.params.get(name.removeprefix("params.")), str
    )
    if not value:
        raise InvalidInput(f"the command needs {name}, which is missing or empty")
    if value.startswith("-") and not is_number:
        raise InvalidInput(f"{name} begins with -, so the command could take it for an option")
    if "\0" in value or len(value.encode()) > ARGUMENT_BYTES_MAX:
        raise InvalidInput(f"{name} cannot be an argument: it has a NUL, or over {ARGUMENT_BYTES_MAX} bytes")
    return value


class _File(msgspec.Struct, forbid_unknown_fields=True):
    commands: Annotated[dict[Name, object], Meta(min_length=1)]


class _Entry(msgspec.Struct, forbid_unknown_fields=True):
    argv: Annotated[list[object], Meta(min_length=1)]
    allow: list[str] = []


def read_commands(path: Path) -> dict[str, Command]:
    """By kind. Every scalar is read as it was written, so `0644`, `1.10` and `null` stay those words."""
    try:
        document = load_yaml(path.read_bytes(), as_text=True)
    except YAMLError as error:
        raise InvalidInput(f"{path}: {error}") from None
    if document is None:
        raise InvalidInput(f"{path}: the file is empty")
    entries = _convert(document, _File, str(path)).commands
    return {kind: _command(entry, f"{path}: commands.{kind}") for kind, entry in entries.items()}


def _convert(part: object, shape: type[T], place: str) -> T:
    try:
        msgspec.msgpack.encode(part)  # YAML can spell text that is not Unicode, and a list that holds itself.
        return msgspec.convert(part, shape)
    except (msgspec.ValidationError, UnicodeError, RecursionError) as error:
        raise InvalidInput(f"{place}: {error}") from None


def _command(part: object, place: str) -> Command:
    entry = _convert(part, _Entry, place)
    for number, element in enumerate(entry.argv):
        if cause := _fault_in(element, is_program=number == 0):
            raise InvalidInput(f"{place}.argv[{number}]: {cause}")
    allow = as_typed(entry.allow, f"{place}.allow")
    for number, matcher in enumerate(allow.each):
        if not _FIELD.fullmatch(matcher.label):
            raise InvalidInput(f"{place}.allow[{number}]: a request has no {matcher.label}. Name {_FIELDS}")
    return Command(list(map(str, entry.argv)), allow)


def _fault_in(element: object, *, is_program: bool) -> str | None:
    if not isinstance(element, str):
        return 'this is not text. A placeholder needs quotes, as in "{target}"'
    if "\0" in element:
        return "an argument cannot have a NUL"
    if is_program and (not element.startswith("/") or _LOOSE_PLACEHOLDER.search(element)):
        return f"the program must be a literal absolute path, and {element!r} is not"
    if _PLACEHOLDER.fullmatch(element):
        return None
    if found := _LOOSE_PLACEHOLDER.search(element):
        return f'a placeholder must be a whole element, as in "{{{found[1]}}}", and this is {element!r}'
    if _MISSPELT_PLACEHOLDER.fullmatch(element):
        return f"{element!r} has no known placeholder. Name {_FIELDS}"
    return None
