import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import galewatch


@pytest.mark.parametrize(
    "harm",
    [lambda native: (native / "libkernels.so").unlink(), lambda native: (native / "new.c").write_text("//")],
)
def test_a_missing_or_stale_library_says_what_to_do(tmp_path, harm):
    shutil.copytree(Path(galewatch.__file__).parent / "native", tmp_path / "galewatch" / "native")
    (tmp_path / "galewatch" / "__init__.py").touch()
    command = [sys.executable, "-c", "import galewatch.native.library"]
    assert subprocess.run(command, cwd=tmp_path).returncode == 0
    harm(tmp_path / "galewatch" / "native")
    assert "run `pip install`" in subprocess.run(command, cwd=tmp_path, capture_output=True, text=True).stderr
