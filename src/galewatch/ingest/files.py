"""Events from the lines of a JSON Lines or CSV file."""

import codecs
import itertools
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence

from galewatch.errors import InvalidInput
from galewatch.evidence.event import Event, parse_lines
from galewatch.ingest.cells import Spelling
from galewatch.ingest.table import HEADER_WITHIN_LINES, CsvTable, has_header

_LINES_AT_ONCE = 2000
_JSON_SUFFIXES = ".jsonl", ".ndjson", ".json"
_JSON_ARRAY = re.compile(r"\[\s*([{\]]|$)").match


def read_events(
    lines: Iterable[str],
    spelling: Spelling,
    defaults: Mapping[str, str],
    headings: Sequence[str] = (),
    suffix: str = "",
) -> Iterator[Event]:
    """The lines keep their endings. `defaults` fills the fields that a CSV row leaves empty.

    The content says which format it is. The `suffix` only decides which error it gets if it is neither.
    """
    rest = (line.removeprefix("\ufeff") for line in lines)  # Files that were joined have several marks.
    head = []
    for line in rest:  # However long a comment at the top is.
        head.append(line)
        if _has_content(line):
            break
    first = head[-1].strip() if head and _has_content(head[-1]) else ""
    head += itertools.islice(rest, HEADER_WITHIN_LINES)
    if head and head[0].startswith(codecs.BOM_UTF8.decode("latin-1")):
        raise InvalidInput("this file is UTF-8: leave out --encoding")
    if _JSON_ARRAY(first):
        raise InvalidInput("this is a JSON array, not one event a line: convert it with jq -c '.[]'")
    if first == "{":
        raise InvalidInput("this JSON is spread over lines, not one event a line: convert it with jq -c .")
    is_named_json = suffix.lower() in _JSON_SUFFIXES and not has_header(head)
    if first.startswith("{") or (first and is_named_json) or _mostly_objects(head):
        if defaults or headings:
            raise InvalidInput(f"--{next(iter(defaults), 'columns')} is only for CSV, and this is JSON")
        return _read_json_lines(itertools.chain(head, rest))
    if not first:
        raise InvalidInput("the file is empty, or has only comments")
    return CsvTable(spelling, defaults, headings).read(itertools.chain(head, rest))


def _has_content(line: str) -> bool:
    """Whether it is neither blank nor a comment."""
    return bool(text := line.strip()) and not text.startswith(("#", "//"))


def _mostly_objects(head: list[str]) -> bool:
    """JSON Lines whose first line is wrong, or is a title."""
    lines = [line.strip() for line in head if _has_content(line)]
    return 2 * sum(line.startswith('{"') and line.endswith("}") for line in lines) >= len(lines) > 0


def _read_json_lines(lines: Iterator[str]) -> Iterator[Event]:
    before = 0
    while chunk := list(itertools.islice(lines, _LINES_AT_ONCE)):
        body = "\n".join(line.rstrip("\r\n") * _has_content(line) for line in chunk).encode()
        try:
            yield from parse_lines(body)
        except InvalidInput:
            parse_lines(b"\n" * before + body)  # Fails again, naming the line's place in the whole file.
            raise
        before += len(chunk)
