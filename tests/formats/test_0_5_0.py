"""The folders of 0.5.0 open whole, with no old build installed."""

import shutil

import pytest

from galewatch.cluster.config import load_cluster
from tests.formats import checks
from tests.formats.fixtures import at_its_ports, expected, later_target, started, target_port
from tests.system.repairs import is_stopped, succeeds


@pytest.mark.parametrize("name", ["stopped", "early", "killed", "archive", "window"])
def test_it_opens_whole_and_no_action_runs_twice(name, tmp_path, monkeypatch):
    with at_its_ports(f"0.5.0-{name}", tmp_path) as folder:
        told = expected(folder)
        monkeypatch.chdir(folder)  # The archive's address leads there.
        shutil.rmtree(folder / "data/n2/seals")
        with later_target(told, target_port(folder)) as target, started(folder) as cluster:
            assert checks.includes(cluster.json("GET", "/v1/controls")["stop"], told["controls"]["stop"])
            checks.check_the_past(cluster, told)
            checks.check_what_stands(cluster, told)
            checks.check_tokens(cluster, told)
            checks.check_repeats(cluster, told)
            checks.check_series_numbers(cluster, told)
            if name == "stopped":
                cluster.json("POST", "/v1/resume")
            if name == "window":  # Its last rule allows one drain in half a minute.
                policy = cluster.json("GET", "/v1/policy")
                text = policy["text"].partition("  one_at_a_time")[0].encode()
                cluster.json("PUT", f"/v1/policy?replaces={policy['version']}", text)
            checks.check_that_it_goes_on(cluster, told, target)


def test_its_backup_is_recovered(tmp_path):
    with at_its_ports("0.5.0-backup", tmp_path) as folder:
        told = expected(folder)
        succeeds("recover", folder, "--data", folder / "backup", "--yes")
        with later_target(told, target_port(folder)) as target, started(folder) as cluster:
            assert is_stopped(cluster) and cluster.status()["generation"] == load_cluster(folder).generation
            checks.check_the_past(cluster, told)
            checks.check_what_stands(cluster, told, is_recovered=True)
            assert {cluster.ask("GET", "/v1/head", token=one)[0] for one in told["secrets"].values()} == {401}
            succeeds("resume", "-c", folder)
            checks.check_that_it_goes_on(cluster, told, target)
