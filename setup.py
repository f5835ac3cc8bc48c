"""Builds the C libraries with the compiler in the `ziglang` package, so the machine needs none."""

import runpy
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

PACKAGES = "galewatch", "galewatch_compat.release_0_5_0"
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


def library(package: str) -> Extension:
    folder = Path("src", *package.split("."), "native")
    checksum = runpy.run_path(str(folder / "sources.py"))["checksum"]()
    sources = sorted(map(str, folder.glob("*.c")))
    return Extension(
        f"{package}.native.libkernels", sources, extra_compile_args=[f"-DSOURCES_CHECKSUM={checksum}u"]
    )


class BuildLibrary(build_ext):
    def get_ext_filename(self, fullname: str) -> str:
        return str(Path(*fullname.split(".")).with_suffix(".so"))

    def build_extension(self, extension: Extension) -> None:
        target = Path(self.get_ext_fullpath(extension.name))
        target.parent.mkdir(parents=True, exist_ok=True)
        compiler = [sys.executable, "-m", "ziglang", "cc", *extension.extra_compile_args]
        subprocess.run([*compiler, *FLAGS, *extension.sources, "-o", target], check=True)


setup(
    ext_modules=[library(package) for package in PACKAGES],
    cmdclass={"build_ext": BuildLibrary},
    options={"build_ext": {"force": True}},
)
