"""Real programs for tests: installed on first use under `.tools/`, and run on loopback only.

Debian's packages are unpacked, not installed, because installing one starts a service on every interface.
`GALEWATCH_TOOLS` names another folder, so that several checkouts can share one.
"""

import fcntl
import os
import random
import shutil
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from unittest import mock

import pytest

TOOLS = Path(os.environ.get("GALEWATCH_TOOLS") or Path(__file__).resolve().parent.parent / ".tools")
PATIENCE_S = 120
_claims = ExitStack()


def conda(name, *packages):
    """The `bin` folder of an environment called `name`, which holds these conda-forge packages."""

    def install(folder):
        options = ["--yes", "--quiet", "--override-channels", "--channel", "conda-forge"]
        _run(_installer("micromamba"), "create", *options, "--prefix", folder, *packages)

    return _install_once(name, install) / "bin"


def debian(package):
    """The folder into which a Debian package is unpacked, without its dependencies."""

    def install(folder):
        (folder / "apt/lists/partial").mkdir(parents=True)
        apt = [_installer("apt-get"), f"-oDir::State::Lists={folder}/apt/lists", f"-oDir::Cache={folder}/apt"]
        _run(*apt, "update")
        _run(*apt, "download", package, cwd=folder / "apt")
        _run("dpkg-deb", "--extract", *(folder / "apt").glob("*.deb"), folder)
        shutil.rmtree(folder / "apt")

    return _install_once(package, install)


def python_package(requirement):
    """A folder for `PYTHONPATH` that holds one version of a package, without its dependencies."""

    def install(folder):
        _run(sys.executable, "-m", "pip", "install", "--no-deps", "--target", folder, requirement)

    return _install_once(requirement, install)


def released(commit):
    """A context in which `python -m galewatch` starts the release at that commit, built from git."""
    root = Path(__file__).resolve().parent.parent
    if subprocess.run(["git", "cat-file", "-e", commit], cwd=root, capture_output=True).returncode:
        pytest.skip(f"this test needs commit {commit} in the checkout's history")

    def install(folder):
        folder.mkdir()
        _run("git", "archive", "--output", folder / "source.tar", commit, cwd=root)
        _run(sys.executable, "-m", "pip", "install", "--no-deps", "--target", folder, folder / "source.tar")

    return mock.patch.dict(os.environ, PYTHONPATH=str(_install_once(f"galewatch-{commit}", install)))


def free_port():
    """A free loopback port, below those that outgoing connections use.

    A program may bind it only seconds later. So this process keeps the UDP port of the same number, and no
    test is given it again.
    """
    while True:
        address = ("127.0.0.1", random.SystemRandom().randrange(30_000, 32_768))
        with suppress(OSError), ExitStack() as claim:
            claim.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(address)
            with socket.socket() as probe:
                probe.bind(address)
            _claims.push(claim.pop_all())
            return address[1]


def eventually(check, what, timeout_s=PATIENCE_S, gap_s=0.1):
    """Poll until `check()` returns something true, and return that."""
    deadline = time.monotonic() + timeout_s
    while not (result := check()):
        assert time.monotonic() < deadline, f"waited {timeout_s} s for {what}"
        time.sleep(gap_s)
    return result


@contextmanager
def running(command, log, ready=lambda: True, env=None):
    """Run a program for the length of a `with` block, which begins once `ready()` is true.

    An `OSError` from `ready` means "not yet". Output goes to the file `log`, whose folder it runs in.
    """

    def is_up():
        assert process.poll() is None, f"{command[0]} ended early:\n{log.read_text()[-3000:]}"
        try:
            return ready()
        except OSError:
            return False

    with log.open("ab") as output:
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, cwd=log.parent, env=env
        )
    try:
        eventually(is_up, f"{command[0]} to start; see {log}")
        yield process
    finally:
        process.kill()
        process.wait()


def _install_once(name, install):
    folder = TOOLS / name
    TOOLS.mkdir(parents=True, exist_ok=True)
    with (TOOLS / f"{name}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "installed").exists():
            shutil.rmtree(folder, ignore_errors=True)
            install(folder)
            (folder / "installed").touch()
    return folder


def _installer(name):
    return shutil.which(name) or pytest.skip(f"this test needs {name} to install a program")


def _run(*command, cwd=None):
    result = subprocess.run(command, cwd=cwd, capture_output=True, text=True)
    assert result.returncode == 0, f"{command} failed:\n{result.stdout[-2000:]}{result.stderr[-2000:]}"
