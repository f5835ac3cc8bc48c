"""The manual's way back from an upgrade of 0.4.0, which has no `recover`: whole copies of the folders."""

import asyncio
import shutil
from pathlib import Path

from tests.cluster import running_cluster, webhook
from tests.programs import released
from tests.system.repairs import drain, is_stopped, kill_all, succeeds

COMMIT = "74e8a05"


def test_the_manual_gives_the_steps_that_are_tried_here():
    manual = (Path(__file__).parents[2] / "docs" / "upgrading.md").read_text()
    assert "For 0.4.0, run `galewatch stop`, stop every machine, and copy each one's whole folder" in manual
    assert "Put back the copy of every machine's folder" in manual


def test_0_4_0_starts_stopped_from_the_copies_and_acts_once_resumed(tmp_path):
    with webhook() as target:
        with released(COMMIT), running_cluster(tmp_path, actuator=target.url) as cluster:
            first = drain(cluster, "h1")
            succeeds("stop", "-c", cluster.folder)
        shutil.copytree(cluster.folder, tmp_path / "copy")
        try:
            asyncio.run(cluster.start_all())
            kill_all(cluster)

            shutil.rmtree(cluster.folder)
            shutil.copytree(tmp_path / "copy", cluster.folder)
            with released(COMMIT):
                asyncio.run(cluster.start_all())
                assert is_stopped(cluster) and cluster.decisions()[0] == first
                succeeds("resume", "-c", cluster.folder)
            drain(cluster, "h11")
        finally:
            kill_all(cluster)
