"""Builds `galewatch.native` with the C compiler in the `ziglang` package, so the machine needs none."""

import runpy
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

FOLDER = Path("src/galewatch/native")
SOURCES = runpy.run_path(str(FOLDER / "sources.py"))
# Every machine must compute the same bits: no fused arithmetic, and nothing particular to this processor.
FLAGS = [
    "-std=c11",
    "-O3",
    "-ffp-contract=off",
    "-fno-math-errno",
    "-mcpu=baseline",
    "-Wall",
    "-Wextra",
    "-shared",
    "-fPIC",
    "-s",
]


class BuildLibrary(build_ext):
    def get_ext_filename(self, fullname: str) -> str:
        return str(Path(*fullname.split(".")).with_name(SOURCES["LIBRARY"]))

    def build_extension(self, extension: Extension) -> None:
        target = Path(self.get_ext_fullpath(extension.name))
        target.parent.mkdir(parents=True, exist_ok=True)
        compiler = [sys.executable, "-m", "ziglang", "cc", f"-DSOURCES_CHECKSUM={SOURCES['checksum']()}u"]
        subprocess.run([*compiler, *FLAGS, *extension.sources, "-o", target], check=True)


setup(
    ext_modules=[Extension("galewatch.native.libkernels", sorted(map(str, FOLDER.glob("*.c"))))],
    cmdclass={"build_ext": BuildLibrary},
    options={"build_ext": {"force": True}},
)
