"""Joins a folder of runbooks into the text of one policy."""

import io
from pathlib import Path
from typing import Any

from ruamel.yaml import YAML
from ruamel.yaml.nodes import ScalarNode
from ruamel.yaml.representer import SafeRepresenter

from galewatch.errors import InvalidInput
from galewatch.policy.parse import POLICY_BYTES_MAX, load_document, load_with_numbers_as_written
from galewatch.policy.parse import parse_accepted_policy as parse

SUFFIXES = ".yaml", ".yml"
_SECTIONS = "signals", "conditions", "actions", "rules"
"""Files share these, name by name. Any other top-level field is defined as a whole."""

Place = tuple[str, ...]


class _NumbersAsRead(SafeRepresenter):
    """Writes each number as it was read, so that a version such as 1.10 is still refused as ambiguous."""

    def ignore_aliases(self, data: object) -> bool:
        return True


_NumbersAsRead.add_representer(ScalarNode, lambda _, node: ScalarNode(node.tag, node.value))


def is_yaml(path: Path) -> bool:
    """Hidden files are left out, as a shell's `*.yaml` leaves them out. Editors and archivers make them."""
    return path.suffix.lower() in SUFFIXES and not path.name.startswith(".") and not path.is_dir()


def is_test(path: Path) -> bool:
    return is_yaml(path) and Path(path.stem).suffix.lower() == ".test"


def read_policy_text(path: Path) -> bytes:
    """Returns a file's text, or the joined text of the policy files in a folder, but not its subfolders."""
    if not path.is_dir():
        return path.read_bytes()
    files = sorted(file for file in path.iterdir() if is_yaml(file) and not is_test(file))
    if sum(file.stat().st_size for file in files) > POLICY_BYTES_MAX:
        raise InvalidInput(
            f"policy: the files in {path} are larger than the limit of {POLICY_BYTES_MAX} bytes"
        )
    joined, values, origins = dict[str, Any](), dict[Place, object](), dict[Place, Path]()
    for file in files:
        text = file.read_bytes()
        definitions = _definitions(file, text)
        as_written = load_with_numbers_as_written(text)
        for place, value in definitions.items():
            if place in values and values[place] != value:
                raise InvalidInput(f"policy: {_dotted(place)} differs between {origins[place]} and {file}")
            values[place], origins[place] = value, origins.get(place, file)
            if len(place) == 1:
                joined.setdefault(place[0], as_written[place[0]])
            else:
                joined.setdefault(place[0], {}).setdefault(place[1], as_written[place[0]][place[1]])
    if not joined:
        raise InvalidInput(f"policy: {path} has no policy: it needs a file named *.yaml or *.yml")
    text = files[0].read_bytes() if len(files) == 1 else _written(joined, files)
    _check(text, origins)
    return text


def _definitions(file: Path, text: bytes) -> dict[Place, object]:
    try:
        document = load_document(text)
    except InvalidInput as error:
        raise InvalidInput(f"{file}: {error}") from None
    if document is not None and not isinstance(document, dict):
        raise InvalidInput(f"{file}: policy: it must be a mapping, with fields such as `signals`")
    definitions = dict[Place, object]()
    for field, value in (document or {}).items():
        if field not in _SECTIONS:
            definitions[field,] = value
        elif isinstance(value, dict):
            definitions |= {(field, name): part for name, part in value.items()}
        else:
            raise InvalidInput(f"{file}: policy: {field}: it must be a mapping of names")
    return definitions


def _written(joined: dict[str, Any], files: list[Path]) -> bytes:
    yaml, text = YAML(typ="safe", pure=True), io.BytesIO()
    yaml.Representer, yaml.sort_base_mapping_type_on_output = _NumbersAsRead, False  # type: ignore[assignment]
    yaml.width = 1 << 20
    text.write(f"# Joined from {len(files)} files.\n".encode())
    yaml.dump(joined | {section: joined.get(section, {}) for section in _SECTIONS}, text)
    return text.getvalue()


def _check(text: bytes, origins: dict[Place, Path]) -> None:
    """Refuses a wrong policy, and names the file that defines the wrong part."""
    try:
        parse(text)
    except InvalidInput as error:
        message = str(error)
        for place, file in origins.items():
            starts = tuple(f"policy: {_dotted(place)}{end}" for end in ":.[")
            if message.startswith(starts) or f"unknown field `{_dotted(place)}`" in message:
                raise InvalidInput(f"{file}: {message}") from None
        raise


def _dotted(place: Place) -> str:
    return ".".join(map(str, place))
