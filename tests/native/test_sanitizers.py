"""Runs the tests that exercise the C most, on a build with the address and undefined-behaviour sanitizers."""

import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from galewatch.native import sources

ROOT = Path(__file__).parents[2]
FLAGS = [
    "-std=c11",
    "-O1",
    "-g",
    "-fPIC",
    "-ffp-contract=off",
    "-fsanitize=address,undefined",
    "-fno-sanitize-recover",
]
TESTS = [
    "tests/native",
    *(f"tests/policy/test_{name}.py" for name in ("mover", "retired", "overtaken_rows")),
    "tests/evidence/test_picking.py",
    *(f"tests/gate/commons/test_{name}.py" for name in ("rulings", "claims_in_one_round")),
]
RUN_ON_LIBRARY = """
import sys, pytest
from galewatch.native import sources
sources.LIBRARY = sys.argv[1]
sys.exit(pytest.main(["-q", "-x", "-s", "--quick", *sys.argv[2:]]))
"""


def gcc(*arguments):
    return subprocess.run(["gcc", *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


@pytest.mark.skipif(not shutil.which("gcc"), reason="the sanitizers' runtimes come with gcc")
def test_the_c_stays_within_its_memory_and_its_language(tmp_path):
    def compile_one(source):
        gcc(
            *FLAGS,
            f"-DSOURCES_CHECKSUM={sources.checksum()}u",
            "-c",
            source,
            "-o",
            tmp_path / f"{source.stem}.o",
        )

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(compile_one, sources.FOLDER.glob("*.c")))
    gcc(*FLAGS, "-shared", *tmp_path.glob("*.o"), "-lm", "-o", library := tmp_path / "libkernels.so")
    environment = os.environ | {
        "LD_PRELOAD": gcc("-print-file-name=libasan.so"),
        "ASAN_OPTIONS": "detect_leaks=0:allocator_may_return_null=1",  # Python frees little at its exit.
    }
    command = [sys.executable, "-c", RUN_ON_LIBRARY, library, "-o", f"cache_dir={tmp_path}", *TESTS]
    run = subprocess.run(command, cwd=ROOT, env=environment, capture_output=True, text=True, check=False)
    assert run.returncode == 0, run.stdout[-4000:] + run.stderr[-8000:]
