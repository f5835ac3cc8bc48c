"""Real Prometheus, node exporter and Alertmanager processes, on loopback."""

import os
import subprocess
import urllib.request
from contextlib import contextmanager

import pytest
import yaml

from tests.programs import debian, free_port, running

_direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch(url, body=None):
    with _direct.open(url, body, timeout=10) as response:
        return response.read()


@contextmanager
def _serving(folder, command, ready_path):
    """Yields the address that the program listens on."""
    address = f"127.0.0.1:{free_port()}"
    command = [*command, f"--web.listen-address={address}"]
    with running(command, folder / "output.log", lambda: fetch(f"http://{address}{ready_path}")):
        yield address


def backfill(folder, lines):
    """Gives the Prometheus of `folder` a history. Each line is `SERIES VALUE UNIX_TIME`."""
    with (folder / "samples").open("w") as file:
        file.writelines(f"{line}\n" for line in lines)
        file.write("# EOF\n")
    command = "tsdb create-blocks-from --max-block-duration=1000h openmetrics samples data"
    subprocess.run([debian("prometheus") / "usr/bin/promtool", *command.split()], cwd=folder, check=True)


def prometheus(folder, config, *options, program=None):
    folder.mkdir(exist_ok=True)
    (folder / "config.yml").write_text(yaml.safe_dump(config))
    program = program or debian("prometheus") / "usr/bin/prometheus"
    return _serving(
        folder, [program, "--config.file=config.yml", "--storage.tsdb.path=data", *options], "/-/ready"
    )


@contextmanager
def victoria_metrics(folder, *options):
    """Yields its address. `VICTORIA_METRICS` may name another release than Debian's."""
    folder.mkdir(exist_ok=True)
    program = os.environ.get("VICTORIA_METRICS") or debian("victoria-metrics") / "usr/bin/victoria-metrics"
    address = f"127.0.0.1:{free_port()}"
    command = [program, "-storageDataPath=data", f"-httpListenAddr={address}", *options]
    with running(command, folder / "output.log", lambda: fetch(f"http://{address}/health")):
        yield address


def node_exporter(folder, *more, under=()):
    """Exports only what `report` writes, unless `more` options add collectors. `under` is a launcher."""
    folder.mkdir(exist_ok=True)
    program = debian("prometheus-node-exporter") / "usr/bin/prometheus-node-exporter"
    options = ["--collector.disable-defaults", "--collector.textfile", "--web.disable-exporter-metrics"]
    options += [f"--collector.textfile.directory={folder}", *more]
    return _serving(folder, [*under, program, *options], "/metrics")


def report(folder, text):
    (folder / "next").write_text(text + "\n")
    (folder / "next").replace(folder / "host.prom")


def alertmanager(folder, config):
    folder.mkdir(exist_ok=True)
    (folder / "config.yml").write_text(yaml.safe_dump(config))
    root = debian("prometheus-alertmanager")
    # Debian's build reads its templates from /usr/share, so it gets a private view of that folder.
    view = ["unshare", "--map-root-user", "--mount", "sh", "-c", 'mount --bind "$0" /usr/share && exec "$@"']
    view.append(root / "usr/share")
    if subprocess.run([*view, "true"], capture_output=True).returncode:
        pytest.skip("running Alertmanager without installing it needs user namespaces")
    options = ["--config.file=config.yml", "--storage.path=data", "--cluster.listen-address="]
    return _serving(folder, [*view, root / "usr/bin/prometheus-alertmanager", *options], "/-/ready")
