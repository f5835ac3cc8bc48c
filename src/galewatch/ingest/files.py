"""Events from the lines of a JSON Lines or CSV file."""

import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence

from galewatch.errors import InvalidInput
from galewatch.evidence.event import Event, parse_lines
from galewatch.ingest.cells import Spelling
from galewatch.ingest.table import HEADER_WITHIN_LINES, Table

_LINES_AT_ONCE = 2000


def read_events(
    lines: Iterable[str], spelling: Spelling, defaults: Mapping[str, str], headings: Sequence[str] = ()
) -> Iterator[Event]:
    """The lines keep their endings. `defaults` fills the fields that a CSV row leaves empty."""
    rest = iter(lines)
    head = list(itertools.islice(rest, HEADER_WITHIN_LINES))
    start = "".join(head).lstrip()[:1]
    if start == "[":
        raise InvalidInput("this is a JSON array, not one event a line: convert it with jq -c '.[]'")
    if head and head[0].strip() == "{":
        raise InvalidInput("this JSON is spread over lines, not one event a line: convert it with jq -c .")
    if start == "{":
        if defaults or headings:
            raise InvalidInput(f"--{next(iter(defaults), 'columns')} is only for CSV, and this is JSON")
        return _read_json_lines(itertools.chain(head, rest))
    if not start:
        raise InvalidInput("the file is empty")
    return Table(spelling, defaults, headings).read(itertools.chain(head, rest))


def _read_json_lines(lines: Iterator[str]) -> Iterator[Event]:
    before = 0
    while chunk := list(itertools.islice(lines, _LINES_AT_ONCE)):
        body = "\n".join(line.rstrip("\r\n") for line in chunk).encode()
        try:
            yield from parse_lines(body)
        except InvalidInput:
            parse_lines(b"\n" * before + body)  # Fails again, naming the line's place in the whole file.
            raise
        before += len(chunk)
