"""What 0.4.0 and 0.5.0 left in a data folder. This imports little, since it runs at every start."""

import asyncio
import contextlib
from pathlib import Path

import msgspec
import zstandard

from galewatch.cluster.config import LocalMachine
from galewatch.errors import InvalidInput, Unavailable
from galewatch.log.client import LogClient
from galewatch.log.storage.disk import Folder

RULES = 4
"""The only version of 0.4.0's rules that can be converted."""
EARLIER_RULES = (
    "Start the cluster on 0.4.0, run `galewatch policy apply` with the policy that it has, "
    "let it run for two minutes, and then upgrade."
)
POLL_S = 0.2
LOCK = "lock"
"""The file that 0.4.0 and 0.5.0 open, to lock it, before they touch anything else."""
_FILES = "gate/checkpoint*", "gate/*.sqlite*", "replicas/checkpoint*"


class _Clock(msgspec.Struct):
    index: int


class _Memory(msgspec.Struct):
    cluster: str
    rules: int
    clock: _Clock


class _Checkpoint(msgspec.Struct):
    memory: _Memory


def _read(data: Path) -> _Memory | None:
    """The gate's checkpoint is MessagePack in one zstd frame. None if it is absent or damaged."""
    stream = zstandard.ZstdDecompressor().decompressobj()
    try:
        content = stream.decompress((data / "gate" / "checkpoint").read_bytes())
        return msgspec.msgpack.decode(content, type=_Checkpoint).memory if stream.eof else None
    except (OSError, zstandard.ZstdError, msgspec.DecodeError):
        return None


def checkpoint_index(data: Path) -> int:
    """Of the last entry in the gate's checkpoint. 0 if there is no sound one."""
    memory = _read(data)
    return memory.clock.index if memory else 0


def check(local_machine: LocalMachine) -> None:
    """Refuses a folder that is too old. Call it before the log starts, while 0.4.0 can still open it."""
    memory = _read(local_machine.data)
    if memory and memory.cluster and memory.rules < RULES:  # Before its first policy, it names no cluster.
        raise InvalidInput(
            f"{local_machine.data} is under version {memory.rules} of the gate's rules, which "
            "this release cannot "
            f"open. {EARLIER_RULES} If the other members have been upgraded, delete "
            f"{local_machine.data / 'gate'} "
            "instead."
        )


def shut_out_earlier_releases(data: Path) -> None:
    """It blocks, and raises `OSError` if the folder is not durably marked.

    0.5.0 would take no notice of a hand-over, and act on state that is out of date. It cannot start once
    a folder has taken the place of its lock file.
    """
    with contextlib.closing(Folder(data)) as folder:
        if not (lock := data / LOCK).is_dir():
            lock.unlink(missing_ok=True)
            lock.mkdir()
        folder.sync_folder()


async def clear_once_converted(local_machine: LocalMachine) -> None:
    """0.4.0 made no seals, so the first one shows that three members hold the converted state."""
    if not _old_files(local_machine.data):
        return
    with contextlib.closing(LogClient(local_machine)) as log:
        while True:
            with contextlib.suppress(Unavailable):
                if (await log.attested(0)).seals:
                    break
            await asyncio.sleep(POLL_S)
    for path in _old_files(local_machine.data):
        with contextlib.suppress(OSError):  # The next start tries again.
            path.unlink()


def _old_files(data: Path) -> list[Path]:
    return [path for pattern in _FILES for path in data.glob(pattern)]
