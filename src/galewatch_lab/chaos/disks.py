"""A file system for each machine's data, so that it can be filled. Mounting one takes root."""

import contextlib
import errno
import shutil
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from galewatch.errors import InvalidInput

ROOMY = "16g"
_SLACK_BYTES = 32 << 20
"""A file system cannot shrink below what it holds, which is growing."""


class Disks:
    """Each is a tmpfs, so what a machine stores counts as memory, and is gone once the run is."""

    def __init__(self) -> None:
        self._mounted: dict[str, Path] = {}

    def mount(self, name: str, path: Path) -> None:
        path.mkdir(exist_ok=True)
        _run("mount", "-t", "tmpfs", "-o", f"size={ROOMY}", "tmpfs", path)
        self._mounted[name] = path

    def unmount(self, name: str) -> None:
        if path := self._mounted.pop(name, None):
            _run("umount", "--lazy", path)

    def close(self) -> None:
        for name in list(self._mounted):
            self.unmount(name)

    @contextlib.contextmanager
    def full(self, names: Sequence[str]) -> Iterator[None]:
        paths = [self._mounted[name] for name in names]
        for path in paths:
            _run("mount", "-o", f"remount,size={shutil.disk_usage(path).used + _SLACK_BYTES}", path)
            _fill(path / "filler")
        try:
            yield
        finally:
            for path in paths:
                (path / "filler").unlink()
                _run("mount", "-o", f"remount,size={ROOMY}", path)


def _fill(path: Path) -> None:
    with path.open("wb", buffering=0) as file:
        try:
            while True:
                file.write(bytes(1 << 20))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise


def _run(*command: str | Path) -> None:
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode:
        raise InvalidInput(f"full disks need the right to mount a tmpfs: {done.stderr.strip()}")
