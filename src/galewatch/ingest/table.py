"""Events from CSV: one a row, or in a *wide* table one a cell, named by the headings above it."""

import csv
import itertools
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set

from galewatch.errors import InvalidInput
from galewatch.evidence.event import Event
from galewatch.ingest.cells import Spelling, Values, read_time

HEADER_WITHIN_LINES = 50
DELIMITERS = ",;\t|"
FIELDS = {name: name for name in Event.__struct_fields__ if name != "labels"} | {
    "time": "ts",
    "timestamp": "ts",
    "unix_timestamp": "ts",
    "datetime": "ts",
    "metric": "signal",
}
"""The field that each column heading means. Any other column is a label."""
IGNORED = "-"

_WIDE_HINT = (
    "If each host or signal has its own column, say what the headings name: --columns host,"
    " or for several header rows --columns host,signal"
)
_HAS_DIGIT = re.compile(r"\d").search
_LIKE_A_NUMBER = re.compile(r"[-+\u2212]?[.,]?\d").match

Row = list[str]
Cells = dict[str, str]
"""By field or label."""


class CsvTable:
    def __init__(self, spelling: Spelling, defaults: Mapping[str, str], headings: Sequence[str]) -> None:
        """`headings` makes the table wide. It says what each header row names: a field, a label or none."""
        self._spelling, self._defaults = spelling, defaults
        self._headings = [FIELDS.get(name.lower(), name) for name in headings]
        if wrong := {"", "ts", "value"} & set(self._headings):
            raise InvalidInput(f"--columns: a header row cannot name {wrong.pop()!r}")
        self._delimiter, self._line = ",", 0

    def read(self, lines: Iterator[str]) -> Iterator[Event]:
        head = list(itertools.islice(lines, HEADER_WITHIN_LINES))
        anchor, self._delimiter = _find_time_heading(head)
        self._values = Values(self._spelling.decimal, point_is_usual=self._delimiter != ";")
        # Titles are free text, so each is split alone, and a stray quote in one swallows nothing.
        above = [_split(line, self._delimiter) for line in head[:anchor]]
        rows = self._rows(itertools.chain(head[anchor:], lines), anchor)
        try:
            yield from self._wide(above, rows) if self._headings else self._long(rows)
        except (csv.Error, InvalidInput) as error:
            raise InvalidInput(f"line {self._line}: {error}") from None

    def _rows(self, lines: Iterable[str], skipped: int) -> Iterator[Row]:
        reader = csv.reader(lines, delimiter=self._delimiter, skipinitialspace=True, strict=True)
        while True:
            try:
                row = [cell.strip() for cell in next(reader)]
            except StopIteration:
                return
            finally:
                self._line = skipped + reader.line_num
            if any(row):
                yield row

    def _long(self, rows: Iterator[Row]) -> Iterator[Event]:
        header = next(rows)
        names = [FIELDS.get(cell.lower(), cell) for cell in header]
        columns = _distinct(dict(enumerate(names)))
        if len(columns) == 1:
            raise InvalidInput(f"only the time has a heading in this row. {_WIDE_HINT}")
        # A further header row, such as one of units, holds no digit, and so no time.
        data = itertools.dropwhile(lambda row: not any(map(_HAS_DIGIT, row)), rows)
        for row in _checked(data, [header], columns.keys()):
            cells = {name: row[at] for at, name in columns.items() if row[at]}
            if "value" not in names and "text" not in cells:
                for name, cell in cells.items():
                    if name not in FIELDS and _LIKE_A_NUMBER(cell):
                        raise InvalidInput(
                            f"no column is called value, but {name!r} holds {cell}. {_WIDE_HINT}"
                        )
            try:
                yield self._event(cells)
            except InvalidInput as error:
                raise error if "value" in names else InvalidInput(f"{error}. {_WIDE_HINT}") from None

    def _wide(self, above: list[Row], rows: Iterator[Row]) -> Iterator[Event]:
        anchor = next(rows)
        fields = {at: FIELDS.get(cell.lower(), "") for at, cell in enumerate(anchor)}
        shared = _distinct({at: name for at, name in fields.items() if name != "value"})
        time_at = next(at for at, name in shared.items() if name == "ts")
        header, first = [anchor], []
        for row in rows:
            if _HAS_DIGIT("".join(row[time_at : time_at + 1])) or len(header) > HEADER_WITHIN_LINES:
                first.append(row)
                break
            header.append(row)
        columns = self._value_columns(above, header, shared)
        for row in _checked(itertools.chain(first, rows), above + header, {*columns, *shared}):
            cells = {name: row[at] for at, name in shared.items() if row[at]}
            yield from (
                self._event(cells | named | {"value": row[at]}) for at, named in columns.items() if row[at]
            )

    def _value_columns(self, above: list[Row], header: list[Row], shared: dict[int, str]) -> dict[int, Cells]:
        """What the headings say of each column that holds values."""

        def headed(row: Row) -> list[int]:
            return [at for at, cell in enumerate(row) if cell and at not in shared]

        rows = [row for row in header if headed(row)]
        for row in reversed(above):  # A header row has several headings, where a title has one.
            if len(headed(row)) <= (len(rows) >= len(self._headings)):
                break
            rows.insert(0, row)
        if len(rows) != len(self._headings):
            raise InvalidInput(
                f"the header has {len(rows)} rows of headings, and --columns names {len(self._headings)}:"
                f" name each, with {IGNORED} for one to ignore"
            )
        columns: dict[int, Cells] = {at: {} for at in sorted({at for row in rows for at in headed(row)})}
        for name, row in zip(self._headings, rows, strict=True):
            heading = ""
            for at, named in columns.items() if name != IGNORED else ():
                # A spreadsheet writes a merged heading once, over the first of its columns.
                heading = "".join(row[at : at + 1]) or heading
                if not heading:
                    raise InvalidInput(f"column {at + 1} has no heading that names its {name}")
                named[name] = f"{named[name]}_{heading}" if name in named else heading
        if len({tuple(named.items()) for named in columns.values()}) < len(columns):
            raise InvalidInput("two columns have the same headings, so their values would be mixed")
        return columns

    def _event(self, cells: Cells) -> Event:
        cells = {**self._defaults, **cells}
        ts = read_time(cells.pop("ts", ""), self._spelling)
        if "signal" not in cells:
            raise InvalidInput("the signal is missing: add a signal column, or pass --signal")
        value = self._values.read(cells.pop("value", ""))
        service, host, tenant, text = (
            cells.pop(name, None) for name in ("service", "host", "tenant", "text")
        )
        # Without a service, `instance` is Prometheus's address of a target, and one more label.
        instance = cells.pop("instance", None) if service else None
        return Event(ts, cells.pop("signal"), service, host, tenant, value, text, cells or None, instance)


def _split(line: str, delimiter: str) -> Row:
    try:
        return [
            cell.strip() for cell in next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])
        ]
    except csv.Error:
        return []


def has_header(head: list[str]) -> bool:
    try:
        return bool(_find_time_heading(head))
    except InvalidInput:
        return False


def _find_time_heading(head: list[str]) -> tuple[int, str]:
    """The first line that names a time column and another of ours, or else the widest that names a time."""
    found = []
    for number, line in enumerate(head):
        for delimiter in DELIMITERS:
            cells = _split(line, delimiter)
            fields = {FIELDS.get(cell.lower()) for cell in cells} - {None}
            if "ts" in fields and len(fields) > 1:
                return number, delimiter
            if "ts" in fields and len(cells) > 1:
                found.append((-len(cells), number, delimiter))
    if not found:
        raise InvalidInput(
            f"no header in the first {HEADER_WITHIN_LINES} lines: CSV needs one such as ts,signal,host,value"
        )
    return min(found)[1:]


def _distinct(columns: dict[int, str]) -> dict[int, str]:
    """Those that have a name."""
    seen: dict[str, int] = {}
    for at, name in columns.items():
        if name and seen.setdefault(name, at) != at:
            raise InvalidInput(f"two columns both mean {name!r}. {_WIDE_HINT}")
    return {at: name for name, at in seen.items()}


def _checked(rows: Iterable[Row], header: list[Row], headed: Set[int]) -> Iterator[Row]:
    """The first column may have no heading, as where pandas has numbered the rows."""
    width = max(headed) + 1
    unheaded = [at for at in range(1, width) if at not in headed]
    for row in rows:
        if row not in header:  # Files that were joined repeat their header.
            if len(row) < width or any(row[width:]):
                raise InvalidInput(f"the row has {len(row)} cells, but the header names {width}")
            for at in unheaded:
                if row[at]:
                    raise InvalidInput(
                        f"column {at + 1} has no heading, but holds {row[at][:40]!r}. {_WIDE_HINT}"
                    )
            yield row
