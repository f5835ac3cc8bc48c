"""A machine whose disk has no room for seals."""

import os

import pytest

PLANTED = """
import errno, os
from galewatch.gate.history import files

class Full(files.Folder):
    def write(self, *given):
        if os.path.exists(__file__):
            raise OSError(errno.ENOSPC, "No space left on device")
        return super().write(*given)

files.Folder = Full
"""


def start_with_no_room_for_seals(cluster, name):
    planted = cluster.folder.with_name("full")
    planted.mkdir(exist_ok=True)
    if not (planted / "sitecustomize.py").exists():
        (planted / "sitecustomize.py").write_text(PLANTED)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(planted), prepend=os.pathsep)
        cluster.start(name)


def make_room(cluster):
    (cluster.folder.with_name("full") / "sitecustomize.py").unlink()
