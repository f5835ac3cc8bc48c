"""The folders of 0.7.0 open whole, with no old build installed."""

import shutil

import pytest

from galewatch.cluster.config import load_cluster
from tests.cluster import samples
from tests.formats import checks
from tests.formats.fixtures import at_its_ports, expected, later_target, started, target_port
from tests.formats.freeze_0_7_0 import WORKERS, burn_in, disk_errors
from tests.formats.test_0_6_0 import check_rollouts, check_that_a_resent_release_lifts_nothing
from tests.programs import eventually
from tests.system.repairs import drain, is_stopped, succeeds


def check_labelled_series(cluster):
    """Each of h27's two tests explains its errors, and h97 stays drained until both disks have recovered."""
    cluster.send(burn_in("h27", "memory", 0) + samples("hw_errors", 50, host="h27"))
    assert cluster.decided("drain_host", "h27", "no_action")["reason"] == "the host is under test"
    cluster.send(disk_errors("h97", "sda", 0))
    drain(cluster, "h35")
    assert ("undrain_host", "h97") not in {(one["kind"], one["subject"]) for one in cluster.decisions()}
    cluster.send(disk_errors("h97", "sdb", 0))
    assert cluster.ended(cluster.decided("undrain_host", "h97")) == "done"


def check_that_fences_rise(told, target):
    highest = max(call["fence"] for call in told["executed"])
    assert all(body["fence"] > highest for path, body in target.calls if path == "/execute")


@pytest.mark.parametrize("name", ["stopped", "early", "killed", "archive", "workers"])
def test_it_opens_whole_and_no_action_runs_twice(name, tmp_path, monkeypatch):
    with at_its_ports(f"0.7.0-{name}", tmp_path) as folder:
        told, machines = expected(folder), [machine.name for machine in load_cluster(folder).machines]
        monkeypatch.chdir(folder)  # The archive's address leads there.
        shutil.rmtree(folder / "data/n2/seals")
        with (
            later_target(told, target_port(folder)) as target,
            started(folder, dict.fromkeys(machines)) as cluster,
        ):
            assert checks.includes(cluster.json("GET", "/v1/controls")["stop"], told["controls"]["stop"])
            checks.check_the_past(cluster, told)
            checks.check_what_stands(cluster, told)
            checks.check_tokens(cluster, told)
            checks.check_repeats(cluster, told)
            checks.check_series_numbers(cluster, told)
            if name == "stopped":
                succeeds("resume", "-c", folder)
            if name == "workers":
                eventually(lambda: voting(cluster) >= set(WORKERS), "the workers to vote")
            checks.check_that_it_goes_on(cluster, told, target)
            check_rollouts(cluster, told, target)
            check_labelled_series(cluster)
            check_that_a_resent_release_lifts_nothing(cluster, told)
            check_that_fences_rise(told, target)


def voting(cluster):
    return {one["machine"]["name"] for one in cluster.json("GET", "/v1/machines") if one["voting"]}


def test_its_backup_is_recovered(tmp_path):
    with at_its_ports("0.7.0-backup", tmp_path) as folder:
        told = expected(folder)
        succeeds("recover", folder, "--data", folder / "backup", "--yes")
        with later_target(told, target_port(folder)) as target, started(folder) as cluster:
            assert is_stopped(cluster) and cluster.status()["generation"] == load_cluster(folder).generation
            checks.check_the_past(cluster, told)
            checks.check_what_stands(cluster, told, is_recovered=True)
            succeeds("resume", "-c", folder)
            checks.check_that_it_goes_on(cluster, told, target)
            check_rollouts(cluster, told, target)
            check_labelled_series(cluster)
            check_that_fences_rise(told, target)
