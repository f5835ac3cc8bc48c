"""The stored files. Each bundle has some logs in `logs/`, and their transcripts as text in `transcripts/`.

A log holds only what a cluster's own log does. It has no checkpoint, so it starts from a blank gate.
"""

import lzma
from itertools import accumulate
from pathlib import Path

import msgspec
from msgspec.structs import replace

from galewatch.log.entries import Entry

FOLDER = Path(__file__).parent
BYTES_MAX = 4_000_000
"""For all the files together."""
_LOGS, _TRANSCRIPTS = ".msgpack.xz", ".txt.xz"
_HEADING = "=== "


class StoredLog(msgspec.Struct, frozen=True, omit_defaults=True):
    name: str
    """It says where the log came from."""
    entries: list[Entry]
    set_aside: list[int] = []
    """The indexes of the entries that gates had agreed to pass over."""
    stepwise: list[tuple[int, int]] = []
    """The spans of indexes in which every record ends a round."""
    limits: dict[str, int | float] = {}
    """The limits that were lowered so that a small fleet reaches them, by their names in `driver.py`."""


_COLUMNS = "term", "count", "time", "steady", "kind", "batches", "skipped", "payload"


def pack(logs: list[StoredLog]) -> bytes:
    """Stores entries as columns, with no indexes or positions, which saves a quarter."""
    packed = [
        (
            replace(log, entries=[]),
            {name: [getattr(entry, name) for entry in log.entries] for name in _COLUMNS},
        )
        for log in logs
    ]
    return lzma.compress(msgspec.msgpack.encode(packed))


def unpack(packed: bytes) -> list[StoredLog]:
    logs = []
    for log, columns in msgspec.msgpack.decode(lzma.decompress(packed), type=list[tuple[StoredLog, dict]]):
        terms, counts, *rest = (columns[name] for name in _COLUMNS)
        firsts = accumulate(counts[:-1], initial=1)
        rows = zip(range(1, len(counts) + 1), terms, firsts, counts, *rest, strict=True)
        logs.append(replace(log, entries=msgspec.convert(list(rows), list[Entry])))
    return logs


def bundles(folder: Path = FOLDER) -> list[str]:
    return sorted(path.name.removesuffix(_LOGS) for path in (folder / "logs").glob(f"*{_LOGS}"))


def logs_path(bundle: str, folder: Path = FOLDER) -> Path:
    return folder / "logs" / f"{bundle}{_LOGS}"


def transcripts_path(bundle: str) -> Path:
    return FOLDER / "transcripts" / f"{bundle}{_TRANSCRIPTS}"


def read_logs(bundle: str, folder: Path = FOLDER) -> list[StoredLog]:
    return unpack(logs_path(bundle, folder).read_bytes())


def write_logs(bundle: str, logs: list[StoredLog], folder: Path = FOLDER) -> None:
    _write(logs_path(bundle, folder), pack(logs))


def read_transcripts(bundle: str) -> dict[str, list[str]]:
    """Returns the lines of each log's transcript, by the log's name."""
    transcripts = {}
    for line in lzma.decompress(transcripts_path(bundle).read_bytes()).decode().splitlines():
        if line.startswith(_HEADING):
            lines = transcripts[line.removeprefix(_HEADING)] = []
        else:
            lines.append(line)
    return transcripts


def write_transcripts(bundle: str, transcripts: dict[str, list[str]]) -> None:
    text = "".join(f"{line}\n" for name, lines in transcripts.items() for line in (_HEADING + name, *lines))
    _write(transcripts_path(bundle), lzma.compress(text.encode()))


def stored_bytes() -> int:
    return sum(path.stat().st_size for path in FOLDER.glob("*/*.xz"))


def _write(path: Path, content: bytes) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)
