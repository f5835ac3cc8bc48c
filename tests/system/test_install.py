"""Installed away from the checkout, the package has everything that it needs, and its tutorial works."""

import os
import re
import shutil
import subprocess
import sys
import zipfile
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import psutil
import pytest

from galewatch.cluster.config import PORTS_PER_MACHINE
from galewatch_lab.bench.ports import free_ports
from tests.cluster import Cluster
from tests.monitoring import fetch, node_exporter, prometheus
from tests.programs import eventually, free_port, running

ROOT = Path(__file__).resolve().parents[2]


@pytest.fixture(scope="module")
def built(tmp_path_factory):
    """The wheel, and the names of the files that it was built from."""
    tmp_path = tmp_path_factory.mktemp("build")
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
    return wheel, sources


def test_the_wheel_holds_every_source_and_data_file(built):
    wheel, sources = built
    libraries = {
        f"{package}/native/libkernels.so" for package in ("galewatch", "galewatch_compat/release_0_5_0")
    }
    assert sources | libraries <= set(zipfile.ZipFile(wheel).namelist())


@contextmanager
def private_mounts(folder):
    """Yields a launcher whose programs run as root in `folder`, with an empty /srv that only they see."""
    unshare = [
        "unshare",
        "--map-root-user",
        "--mount",
        "sh",
        "-c",
        'mount -t tmpfs srv /srv && exec "$@"',
        "sh",
    ]
    if subprocess.run([*unshare, "true"], capture_output=True).returncode:
        pytest.skip("mounting a disk without being root needs user namespaces")
    log = folder / "mounts.log"
    with running([*unshare, "sh", "-c", "echo ready; exec sleep infinity"], log, log.read_text) as holder:
        yield ["nsenter", f"--target={holder.pid}", "--user", "--mount", "--preserve-credentials", "--wd"]


@contextmanager
def terminal(launcher, screen, environment):
    """Yields a function that types into a shell, which writes to the file `screen`."""
    with screen.open("wb") as output:
        shell = psutil.Popen(
            [*launcher, "bash", "-e"],
            stdin=subprocess.PIPE,
            stdout=output,
            stderr=output,
            env=environment,
            start_new_session=True,
            bufsize=0,
        )
    shell.stdin.write(
        b"trap 'echo THE SHELL FAILED; sleep infinity' EXIT\n"
    )  # Its children must stay its own.
    try:
        yield lambda text: shell.stdin.write(text.encode())
    finally:
        for process in [shell, *shell.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        shell.communicate()


def test_the_tutorial_leads_from_a_running_prometheus_to_a_shadow_and_then_a_real_action(built, tmp_path):
    """Its commands are typed as they are written, but for the ports."""

    def shown(pattern):
        def found():
            text = screen.read_text()
            assert "THE SHELL FAILED" not in text, text
            return re.search(pattern, text)

        return eventually(found, f"{pattern} in {screen}")

    screen, site = tmp_path / "screen", tmp_path / "site"
    subprocess.run(
        [sys.executable, "-m", "pip", "install", "--no-deps", "--target", site, built[0]], check=True
    )
    environment = os.environ | {"PYTHONPATH": str(site), "PATH": f"{site}/bin:{os.environ['PATH']}"}
    with ExitStack() as stack:
        host = stack.enter_context(private_mounts(tmp_path))
        # The exporter lists the mounts of process 1. It is given its own instead, and of those only /srv.
        (tmp_path / "proc").mkdir()
        (tmp_path / "proc/1").symlink_to("/proc/self")
        options = ["--collector.filesystem", f"--path.procfs={tmp_path}/proc"]
        options.append("--collector.filesystem.mount-points-exclude=^/($|[^s]|s[^r])")
        exporter = stack.enter_context(node_exporter(tmp_path / "exporter", *options, under=host))
        job = {"job_name": "node", "scrape_interval": "1s", "static_configs": [{"targets": [exporter]}]}
        server = stack.enter_context(prometheus(tmp_path / "prometheus", {"scrape_configs": [job]}))
        eventually(lambda: b'"health":"up"' in fetch(f"http://{server}/api/v1/targets"), "a first scrape")
        page = (
            (ROOT / "docs/tutorial.md")
            .read_text()
            .replace("localhost:9090", server)
            .replace("127.0.0.1:9000", f"127.0.0.1:{free_port()}")
            .replace("--nodes 5", f"--nodes 5 --base-port {free_ports(5 * PORTS_PER_MACHINE)}")
        )
        start, ask, runner, live, end = re.findall(r"```sh\n(.*?)```", page, re.S)
        type_in = stack.enter_context(terminal(host, screen, environment))
        cluster = Cluster(tmp_path / "cluster")
        cluster.usual = "n1"

        assert len(start.splitlines()) == 5
        # The last of them runs until Ctrl-C, so here it goes to the background.
        type_in('sudo() { "$@"; }\n' + start.rstrip() + " &\n")
        shown(r"clean_disk.*127\.0\.0\.1.*shadow")
        type_in("kill $!\n" + ask + runner + "ls /srv/drill; echo THE RUNNER IS SET\n")
        shown(r"old.log.gz\nTHE RUNNER IS SET")
        assert {one["mode"] for one in cluster.json("GET", "/v1/controls")["modes"].values()} == {"shadow"}

        type_in(live)
        real = eventually(
            lambda: [one for one in cluster.decisions()[1:] if one["outcome"] == "act"], "an action"
        )
        assert cluster.ended(real[0]) == "done"
        assert subprocess.check_output([*host, "ls", "/srv/drill"]) == b""
        type_in(end + "wait; echo ALL HAS ENDED\n")
        shown("ALL HAS ENDED")
