"""Events from the lines of a JSON Lines or CSV file."""

import csv
import itertools
from collections.abc import Iterable, Iterator, Mapping

from galewatch.errors import InvalidInput
from galewatch.evidence.event import Event, parse_lines
from galewatch.ingest.cells import Spelling, read_number, read_time

HEADER_WITHIN_LINES = 50
DELIMITERS = ",;\t|"
FIELDS = {name: name for name in Event.__struct_fields__ if name != "labels"} | {
    "time": "ts",
    "timestamp": "ts",
    "datetime": "ts",
    "metric": "signal",
}
"""The field that each column heading means. Any other column is a label."""

_LINES_AT_ONCE = 2000


def read_events(lines: Iterable[str], spelling: Spelling, defaults: Mapping[str, str]) -> Iterator[Event]:
    """The lines keep their endings. `defaults` fills the fields that a CSV row leaves empty."""
    rest = iter(lines)
    head = list(itertools.islice(rest, HEADER_WITHIN_LINES))
    start = "".join(head).lstrip()[:1]
    if start == "[":
        raise InvalidInput("this is a JSON array, not one event a line: convert it with jq -c '.[]'")
    if head and head[0].strip() == "{":
        raise InvalidInput("this JSON is spread over lines, not one event a line: convert it with jq -c .")
    if start == "{":
        if defaults:
            raise InvalidInput(f"--{next(iter(defaults))} is only for CSV, and this is JSON")
        return _read_json_lines(itertools.chain(head, rest))
    if not start:
        raise InvalidInput("the file is empty")
    skipped, delimiter = _find_header(head)
    return _Table(delimiter, spelling, defaults).read(itertools.chain(head[skipped:], rest), skipped)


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


def _find_header(head: list[str]) -> tuple[int, str]:
    """The header is the first line that names a time column and another of ours. Titles may come before."""
    for number, line in enumerate(head):
        for delimiter in DELIMITERS:
            cells = next(csv.reader([line[:10_000]], delimiter=delimiter, skipinitialspace=True), [])
            fields = {FIELDS.get(cell.strip().lower()) for cell in cells} - {None}
            if "ts" in fields and len(fields) > 1:
                return number, delimiter
    raise InvalidInput(
        f"no header in the first {HEADER_WITHIN_LINES} lines: CSV needs one such as ts,signal,host,value"
    )


class _Table:
    def __init__(self, delimiter: str, spelling: Spelling, defaults: Mapping[str, str]) -> None:
        self._delimiter = delimiter
        self._spelling = spelling
        self._defaults = defaults

    def read(self, lines: Iterable[str], skipped: int) -> Iterator[Event]:
        reader = csv.reader(lines, delimiter=self._delimiter, skipinitialspace=True, strict=True)
        rows = ([cell.strip() for cell in row] for row in reader)
        try:
            header = next(rows)
            columns = [FIELDS.get(cell.lower(), cell) for cell in header]
            if twice := next((name for name in columns if name and columns.count(name) > 1), None):
                raise InvalidInput(f"two columns both mean {twice!r}")
            width = max(number for number, name in enumerate(columns, 1) if name)
            for row in rows:
                if not any(row) or row == header:  # Files that were joined repeat their header.
                    continue
                if len(row) < width or any(row[width:]):
                    raise InvalidInput(f"the row has {len(row)} cells, but the header names {width}")
                yield self._event(
                    {name: cell for name, cell in zip(columns, row, strict=False) if name and cell}
                )
        except (csv.Error, InvalidInput) as error:
            raise InvalidInput(f"line {skipped + reader.line_num}: {error}") from None

    def _event(self, cells: dict[str, str]) -> Event:
        cells = {**self._defaults, **cells}
        ts = read_time(cells.pop("ts", ""), self._spelling)
        if "signal" not in cells:
            raise InvalidInput("the signal is missing: add a signal column, or pass --signal")
        value = read_number(
            cells.pop("value", ""), self._spelling.decimal, point_is_usual=self._delimiter != ";"
        )
        service, host, tenant, text = (
            cells.pop(name, None) for name in ("service", "host", "tenant", "text")
        )
        return Event(ts, cells.pop("signal"), service, host, tenant, value, text, cells or None)
