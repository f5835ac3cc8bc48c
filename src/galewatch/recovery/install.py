"""Puts what `recover` left in the cluster's folder into a machine's data folder, at its first start after.

    recovered/GENERATION/data/          a whole data folder, the same for every log member
    recovered/GENERATION/pending/NAME   this machine has not started since

A machine takes it once. If it took it again after losing its disk, three lost disks would go unnoticed.
What the data folder held before is kept beside the new, in `before-GENERATION`. Every step can be repeated,
and the log moves last, so a crash anywhere is mended by the next start.
"""

import logging
import shutil
from pathlib import Path

import msgspec

from galewatch.cluster.config import Site
from galewatch.cluster.folder import copy_tree, sync
from galewatch.errors import InvalidInput, Malformed
from galewatch.log import records
from galewatch.log.storage.survey import PROMISES, Promises
from galewatch.recovery.lock import in_turn

log = logging.getLogger(__name__)

_BEFORE = "before-"
PARTS = ("roster.json", "replicas", "gate", "seals", "log")


def origin(data: Path) -> tuple[str, int] | None:
    """The cluster that wrote this data folder, and its last recovery. None if the folder does not say."""
    try:
        promises, _ = records.decode(
            msgspec.msgpack.Decoder(Promises), (data / "log" / PROMISES).read_bytes()
        )
    except (OSError, Malformed):
        return None
    cluster, _, generation = promises.cluster.partition("-")
    return cluster, int(generation or 0)


def parts(data: Path) -> list[Path]:
    """What a machine keeps in its data folder, with the log last."""
    return [data / name for name in PARTS if (data / name).exists()]


def prepare(site: Site) -> None:
    cluster, pending, found = site.cluster, site.pending_recovery, origin(site.data)
    if found and found[0] != cluster.id:
        raise InvalidInput(f"{site.data} belongs to cluster {found[0]}, not to {cluster.id}")
    if found and found[1] > cluster.generation:
        raise InvalidInput(
            f"{site.data} is from a later recovery than {site.folder}: use the folder that `recover` rewrote"
        )
    if found[1] < cluster.generation if found else pending.exists():
        _set_aside(site)
        if pending.exists() and site.machine.holds_log:
            _copy_in(site.recovered / "data", site.data)
    if pending.exists():
        _note_taken(site)


def _note_taken(site: Site) -> None:
    """The last of the machines that share this folder deletes what `recover` left in it."""
    pending = site.pending_recovery
    with in_turn(pending.parent):
        pending.unlink()
        sync(pending.parent)
        if not any(pending.parent.iterdir()):
            shutil.rmtree(site.recovered.parent, ignore_errors=True)


def _set_aside(site: Site) -> None:
    before = site.data / f"{_BEFORE}{site.cluster.generation}"
    ours = parts(site.data)
    for path in ours:
        before.mkdir(exist_ok=True)
        target = before / path.name
        while target.exists():
            target = target.with_name(f"{target.name}.again")
        path.rename(target)
    if ours:
        sync(before)
        sync(site.data)
        log.warning("the data from before the recovery is kept in %s, which may be deleted", before)


def _copy_in(source: Path, data: Path) -> None:
    for part in parts(source):
        draft = data / f"{part.name}.draft"
        shutil.rmtree(draft, ignore_errors=True)
        copy_tree(part, draft)
        draft.rename(data / part.name)
        sync(data)
