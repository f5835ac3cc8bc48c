"""Recoveries, retractions, and the upgrade from 0.8.0."""

import shutil
from contextlib import suppress
from pathlib import Path

import pytest

from galewatch.recovery.remains import Remains
from tests.cluster import running_cluster
from tests.operations.stage import ok
from tests.programs import eventually

ROOT = Path(__file__).parents[2]


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"bug {reason}")


@known("2220: the members found an empty log, and then discard the recovered one")
def test_2220_members_that_started_without_the_recovered_log_take_it_later(tmp_path):
    with running_cluster(tmp_path) as cluster:
        names, folder = list(cluster.running), cluster.folder

        def kill_all():
            for name in names:
                cluster.kill(name)

        def run_briefly():
            for name in names:
                cluster.start(name)
            with suppress(AssertionError):  # With no log, they may rightly wait.
                eventually(lambda: all(cluster.status(name)["head"] for name in names), "a log", 20)
            kill_all()

        kill_all()
        ok(None, "recover", folder, "--data", folder / "data/n1", "--yes")
        shutil.rmtree(folder / "data")
        (folder / "recovered").rename(tmp_path / "late")
        run_briefly()
        (tmp_path / "late").rename(folder / "recovered")
        run_briefly()
        members = Remains.read(folder / "data/n1").latest().members
        assert members and members.generation


@known("2225: the manual sends the whole log through a volume of 1 GiB")
def test_2225_the_charts_recovery_has_room_for_the_log():
    goes_by_witness = "on its witness volume" in (ROOT / "docs/deploy.md").read_text()
    is_small = '$own.storage "1Gi"' in (ROOT / "deploy/chart/templates/machines.yaml").read_text()
    assert not (goes_by_witness and is_small)
