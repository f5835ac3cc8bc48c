"""Installed away from the checkout, the package has everything that it needs."""

import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def test_the_wheel_holds_every_source_and_data_file(tmp_path):
    shutil.copytree(
        ROOT / "src", tmp_path / "src", ignore=shutil.ignore_patterns("__pycache__", "*.egg-info", "*.so")
    )
    for name in "pyproject.toml", "setup.py", "README.md":
        shutil.copy(ROOT / name, tmp_path)
    sources = {
        str(path.relative_to(tmp_path / "src")) for path in (tmp_path / "src").rglob("*") if path.is_file()
    }
    subprocess.run(
        [sys.executable, "-m", "pip", "wheel", "--quiet", "--no-deps", "."], cwd=tmp_path, check=True
    )
    (wheel,) = tmp_path.glob("*.whl")
    libraries = {f"{package}/native/libkernels.so" for package in ("galewatch", "galewatch_0_5_0")}
    assert sources | libraries <= set(zipfile.ZipFile(wheel).namelist())
