"""Puts what `recover` left in the cluster's folder into a machine's data folder, at its first start after.

    recovered/GENERATION/data/          a whole data folder, the same for every log member
    recovered/GENERATION/pending/NAME   this machine has not started since; it lists the files in `data/`

`recovered/` may also be put into the data folder itself, as under the chart, where only that has room. It may
come after the machine's first start, since no log is founded meanwhile. A copy is taken only if it is whole.

A machine takes it once. If it took it again after losing its disk, three lost disks would go unnoticed.
What the data folder held before is kept beside the new, in `before-GENERATION`. Every step can be repeated,
and the log moves last, so a crash anywhere is mended by the next start.
"""

import contextlib
import logging
import shutil
from pathlib import Path

import msgspec

from galewatch.cluster.config import LocalMachine
from galewatch.cluster.folder import copy_tree, sync
from galewatch.errors import InvalidInput
from galewatch.recovery.lock import in_turn
from galewatch.recovery.remains import PARTS, Remains, holds_entries, origin

log = logging.getLogger(__name__)

_BEFORE = "before-"
_PAGING_FILES = "pager", "receivers", "troubles"
"""An executor pages by these when it has no quorum. In a drill's copied folder they are the original's."""


def parts(data: Path) -> list[Path]:
    """What a machine keeps in its data folder, with the log last."""
    return [data / name for name in PARTS if (data / name).exists()]


def listing(data: Path) -> bytes:
    """What a file in `pending/` holds: the size of each file that goes with it."""
    files = filter(Path.is_file, data.rglob("*"))
    return msgspec.json.encode({str(path.relative_to(data)): path.stat().st_size for path in files})


def prepare(local_machine: LocalMachine) -> None:
    cluster, found = local_machine.cluster, origin(local_machine.data)
    if found and found[0] != cluster.id:
        raise InvalidInput(f"{local_machine.data} belongs to cluster {found[0]}, not to {cluster.id}")
    if found and found[1] > cluster.generation:
        raise InvalidInput(
            f"{local_machine.data} is from a later recovery than {local_machine.folder}: use the "
            "folder that `recover` rewrote"
        )
    in_data = cluster.recovered_in(local_machine.data)
    copies = [
        one for one in dict.fromkeys((in_data, local_machine.recovered)) if _has_arrived(local_machine, one)
    ]
    is_outdated = found and found[1] < cluster.generation
    if is_outdated or (copies and not (found and holds_entries(local_machine.data))):
        _set_aside(local_machine)
        if copies and local_machine.machine.holds_log:
            _take(copies[0] / "data", local_machine.data, may_move=copies[0] == in_data)
    if local_machine.recovered in copies:
        _note_taken(local_machine)
    if in_data in copies:
        shutil.rmtree(in_data.parent, ignore_errors=True)


def _has_arrived(local_machine: LocalMachine, recovered: Path) -> bool:
    """A copy may be under way, or have run out of room. Its log could then lack the recovery's own stop."""
    pending, data = recovered / "pending" / local_machine.machine.name, recovered / "data"
    if not pending.exists() or not local_machine.machine.holds_log:
        return pending.exists()
    with contextlib.suppress(OSError, InvalidInput, msgspec.DecodeError):
        unlisted = b"{}" * (recovered == local_machine.recovered)  # Earlier releases' bundles list nothing.
        sizes = msgspec.json.decode(pending.read_bytes() or unlisted, type=dict[str, int])
        if origin(data) and all((data / name).stat().st_size == size for name, size in sizes.items()):
            members = Remains.read(data).latest().members
            if members and members.generation == local_machine.cluster.generation:
                return True
    log.warning("%s is not whole, so it is not used: copy it again, and restart this machine", recovered)
    return False


def _note_taken(local_machine: LocalMachine) -> None:
    """The last of the machines that share this folder deletes what `recover` left in it."""
    pending = local_machine.pending_recovery
    with in_turn(pending.parent):
        pending.unlink()
        sync(pending.parent)
        if not any(pending.parent.iterdir()):
            shutil.rmtree(local_machine.recovered.parent, ignore_errors=True)


def set_log_aside(data: Path) -> None:
    """For a worker that becomes a learner. What it held as a member may be of a history that was given up."""
    if holds_entries(data):
        _move([data / name for name in ("gate", "seals", "log") if (data / name).exists()], data, "promotion")


def _set_aside(local_machine: LocalMachine) -> None:
    ours = parts(local_machine.data)
    if local_machine.cluster.drill:
        ours = [
            local_machine.data / name for name in _PAGING_FILES if (local_machine.data / name).exists()
        ] + ours
    _move(ours, local_machine.data, str(local_machine.cluster.generation))


def _move(ours: list[Path], data: Path, occasion: str) -> None:
    before = data / f"{_BEFORE}{occasion}"
    for path in ours:
        before.mkdir(exist_ok=True)
        target = before / path.name
        while target.exists():
            target = target.with_name(f"{target.name}.again")
        path.rename(target)
    if ours:
        sync(before)
        sync(data)
        log.warning("the earlier data is kept in %s, which may be deleted", before)


def _take(source: Path, data: Path, may_move: bool) -> None:
    """Only the log is ever moved. It goes last, so until then the source stays whole."""
    for part in parts(source):
        if may_move and part.name == "log":
            for path in *part.iterdir(), (draft := part):
                sync(path)
        else:
            shutil.rmtree(draft := data / f"{part.name}.draft", ignore_errors=True)
            copy_tree(part, draft)
        draft.rename(data / part.name)
        sync(data)
