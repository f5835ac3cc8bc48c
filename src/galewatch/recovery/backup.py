"""Copies a running member's data as it was at one moment, however long the copying takes.

A member renames a segment when it seals it, and leaves only a marker when it archives it. So a plain copy can
miss a file that it has listed. Here the files that change are opened together, and the rest are looked for
until a listing shows nothing new.
"""

import contextlib
import io
import os
import shutil
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import BinaryIO

from galewatch.cluster import roster
from galewatch.cluster.folder import sync
from galewatch.errors import InvalidInput, Malformed
from galewatch.gate.history import files
from galewatch.log import records, segment
from galewatch.log.ledger.ledger import Ledger
from galewatch.log.messages import LogEnd
from galewatch.log.segment import Segment
from galewatch.log.settings import LogSettings
from galewatch.log.storage.disk import PARTIAL, identity_of, is_same_file
from galewatch.log.storage.expired import EXPIRED
from galewatch.log.storage.survey import IDENTITY, PROMISES, SNAPSHOT
from galewatch.log.storage.witness import witness_record_in
from galewatch.recovery.remains import Remains, holds_copies
from galewatch.recovery.salvage import has_survived, lost_chunks


def back_up(data: Path, backup: Path, folders: Sequence[Path] = (), accepts_gaps: bool = False) -> None:
    """`backup` appears only once it is whole and on disk. The machine's folder may be among `folders`.

    `accepts_gaps` is for a cluster that has lost part of its history on every member.
    """
    folders = [*folders, data.absolute().parent.parent, data.resolve().parent.parent]
    log, draft = data / "log", backup.with_name(backup.name + PARTIAL)
    if not (log / PROMISES).exists():
        raise InvalidInput(f"{data} is no log member's data folder: it has no log/{PROMISES}")
    if holds_copies(data):
        raise InvalidInput("this member has not yet replaced a damaged part of its log, so back up another")
    for path in backup, draft:
        if path.exists():
            raise InvalidInput(f"{path} exists: remove it, or name another folder")
    draft.mkdir(mode=0o700)
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, draft, ignore_errors=True)
        (log_copy := draft / "log").mkdir()
        (seals_copy := draft / files.FOLDER).mkdir()

        def copy_seals() -> None:
            _copy_all(data / files.FOLDER, seals_copy, lambda name: not name.endswith(PARTIAL))

        copy_seals()  # The bulk, so that the next pass is over before a seal that the log names is removed.
        before = _witnessed_end(log, folders)
        held = _hold_changing_files(log, stack)
        copy_seals()
        for name, file in held.items():
            _write(file, log_copy / name)
        reached = _unless_dropped(before, _witnessed_end(log, folders))
        end = _sealed_index(log_copy)
        _copy_all(
            log, log_copy, lambda name: (one := Segment.named(name)) is not None and one.last_index <= end
        )
        for file in _open(log, [EXPIRED], stack).values():  # Last, so that it covers all that has vanished.
            _write(file, log_copy / EXPIRED)
        _require_no_damage(draft, is_witnessed=reached is not None)
        _require_the_end(remains := Remains.read(draft), reached or 0)
        if not accepts_gaps and (gap := next(_gaps(remains), None)):
            raise InvalidInput(
                f"this member lacks {gap}, so back up another. If every member does, add --accept-gaps"
            )
        _require_a_seal(remains)
        _require_a_present_member(data, log, folders)
        for path in log_copy, seals_copy, draft:
            sync(path)
        draft.rename(backup)
    sync(backup.parent)


def _require_a_present_member(data: Path, log: Path, folders: Sequence[Path]) -> None:
    """A replaced member's log stopped growing when it left, so each backup of it is older than it seems."""
    listed, (name, _) = roster.in_data(data), _witness_of(log, folders)
    if listed and (name or data.name) in listed.retired_names:
        raise InvalidInput("this member has been replaced, so its log has stopped growing: back up another")


def _witnessed_end(log: Path, folders: Sequence[Path]) -> LogEnd | None:
    return _witness_of(log, folders)[1]


def _witness_of(log: Path, folders: Sequence[Path]) -> tuple[str | None, LogEnd | None]:
    """Its machine's name, and how far this very folder has been synced, if its witness is in one of those."""
    for path in (path for folder in folders for path in sorted(folder.glob("witness/*"))):
        with contextlib.suppress(OSError):
            said = witness_record_in(path.read_bytes())
            if said and is_same_file(identity_of((log / IDENTITY).stat()), said.proofs):
                return path.name, said.end
    return None, None


def _unless_dropped(before: LogEnd | None, after: LogEnd | None) -> int | None:
    """The index that the log had reached throughout. A new leader may have had some of it dropped."""
    return before.last_index if before and after and before.term == after.term and before <= after else None


def _require_the_end(copy: Remains, witnessed: int) -> None:
    """An open segment that has lost its end, or is gone, looks sound by itself."""
    last, reached = copy.latest().last.index, max([witnessed, *copy.unsealed])
    if last < reached:
        raise InvalidInput(
            f"this member's log ends at entry {last}, but had reached {reached}, so back up another"
        )


def _gaps(copy: Remains) -> Iterator[str]:
    for first, last in _missing_positions(copy):
        yield f"positions {first} to {last}"
    for _, chunk in lost_chunks(copy.latest().attested.seals, [copy]):
        yield f"{files.FOLDER}/{chunk.name}"


def _missing_positions(copy: Remains) -> Iterator[tuple[int, int]]:
    """Each position up to the snapshot should be in a segment, be archived, or have expired."""
    reached = max(copy.expired(), copy.latest().retention.horizon).position
    spans = sorted((sealed.first_position, sealed.last_position) for sealed in copy.sealed)
    for first, last in *spans, (copy.ledger().last.last + 1, 0):
        if first > reached + 1:
            yield reached + 1, first - 1
        reached = max(reached, last)


def _require_no_damage(copy: Path, is_witnessed: bool) -> None:
    """A member finds rot only when it next reads the file, and a recovery would find it too late."""
    for path in sorted(copy.glob("*/*")):
        try:
            if path.suffix == ".open":
                _check_open_segment(path.read_bytes(), is_witnessed)
            elif (sealed := Segment.named(path.name)) and not sealed.archived:
                segment.verify_is(sealed, path.read_bytes())
            elif path.parent.name == files.FOLDER and path.suffix == ".zst":
                files.check(path.name, path.read_bytes())
        except Malformed as error:
            name = path.relative_to(copy)
            raise InvalidInput(f"this member's {name} is damaged, so back up another: {error}") from None


def _check_open_segment(contents: bytes, is_witnessed: bool) -> None:
    """It may end in the middle of a write, or have been sealed since it was opened.

    Zeros are left by a power cut and by rot alike. Only the witness knows whether they had been synced.
    """
    offset = 0
    try:
        while offset < len(contents):
            _, offset = records.decode(segment.ENTRY, contents, offset)
    except records.CutShort:
        return
    except records.Torn:
        if not is_witnessed:
            raise
    except Malformed:
        segment.verify(contents)


def _require_a_seal(copy: Remains) -> None:
    """No gate can fold a log across entries that are missing or have expired, or a change of the rules."""
    expired, attested = copy.expired().index, copy.latest().attested
    missing = max((last for _, last in _missing_positions(copy)), default=0)
    if (missing or expired or attested.needs_a_seal) and not any(
        seal.index >= expired and seal.position >= missing and has_survived(seal, [copy])
        for seal in reversed(attested.seals)
    ):
        since = "the entries that retention_s has deleted" if expired else "the upgrade's hand-over"
        raise InvalidInput(
            f"the copy has no seal from after {f'position {missing}, which it lacks' if missing else since}, "
            "so it could not be recovered: back up a member that is ready"
        )


def _hold_changing_files(log: Path, stack: contextlib.ExitStack) -> dict[str, BinaryIO]:
    """A seal replaces or extends the snapshot before it renames its segment. So while the snapshot stays the
    same, every open segment after it keeps its name."""
    while True:
        with contextlib.ExitStack() as attempt:
            held = _open(log, [SNAPSHOT], attempt)
            before = os.fstat(held[SNAPSHOT].fileno()) if held else None
            held |= _open(log, [path.name for path in log.glob("*.open")] + [PROMISES, IDENTITY], attempt)
            after = (log / SNAPSHOT).stat() if (log / SNAPSHOT).exists() else None
            if (before and (before.st_ino, before.st_size)) == (after and (after.st_ino, after.st_size)):
                if before:
                    held[SNAPSHOT] = io.BytesIO(held[SNAPSHOT].read(before.st_size))
                stack.enter_context(attempt.pop_all())
                return held


def _open(folder: Path, names: list[str], stack: contextlib.ExitStack) -> dict[str, BinaryIO]:
    opened: dict[str, BinaryIO] = {}
    for name in names:
        with contextlib.suppress(FileNotFoundError):
            opened[name] = stack.enter_context((folder / name).open("rb"))
    return opened


def _copy_all(source: Path, target: Path, is_wanted: Callable[[str], bool]) -> None:
    """For files that never change. One that vanishes is obsolete, or is next listed by another name."""
    tried = set(os.listdir(target))
    while source.exists() and (names := sorted(filter(is_wanted, set(os.listdir(source)) - tried))):
        tried.update(names)
        for name in names:
            with contextlib.ExitStack() as stack:
                for file in _open(source, [name], stack).values():
                    _write(file, target / name)


def _write(file: BinaryIO, path: Path) -> None:
    with path.open("wb") as copy:
        shutil.copyfileobj(file, copy)
    sync(path)


def _sealed_index(log: Path) -> int:
    try:
        return Ledger.restore((log / SNAPSHOT).read_bytes(), LogSettings().producers_max).last.index
    except FileNotFoundError:
        return 0
    except Malformed as error:
        raise InvalidInput(f"this member's {SNAPSHOT} is damaged, so back up another: {error}") from None
