"""The folders of 0.6.0 open whole, with no old build installed."""

import shutil

import pytest

from galewatch.cluster.config import load_cluster
from tests.formats import checks
from tests.formats.fixtures import at_its_ports, expected, later_target, started, target_port
from tests.formats.freeze_0_6_0 import pod_errors
from tests.system.repairs import drain, is_stopped, succeeds


def check_rollouts(cluster, told, target):
    """The rollback that was under way is settled, and each version's health is remembered."""
    if any(call["target"] == "s75" for call in told["executed"]):
        assert cluster.ended(cluster.decided("rollback_deploy", "s75")) == "done"
    cluster.send(pod_errors("hotfixed", "v3", 1) + pod_errors("steady", "v3", 1))
    for service, well in ("hotfixed", "v1"), ("steady", "v2"):
        rollback = cluster.decided("rollback_deploy", service)
        assert (rollback["action"]["params"], cluster.ended(rollback)) == ({"from": "v3", "to": well}, "done")
    assert "s75" not in {body["target"] for path, body in target.calls if path == "/execute"}


def check_that_a_resent_release_lifts_nothing(cluster, told):
    def held():
        return "hotfixed" in {hold["target"] for hold in cluster.json("GET", "/v1/controls")["holds"]}

    cluster.json("POST", "/v1/hold", {"target": "hotfixed"})
    cluster.json("POST", "/v1/release", told["release"])
    assert held()


@pytest.mark.parametrize("name", ["stopped", "early", "killed", "archive"])
def test_it_opens_whole_and_no_action_runs_twice(name, tmp_path, monkeypatch):
    with at_its_ports(f"0.6.0-{name}", tmp_path) as folder:
        told = expected(folder)
        monkeypatch.chdir(folder)  # The archive's address leads there.
        shutil.rmtree(folder / "data/n2/seals")
        with later_target(told, target_port(folder)) as target, started(folder) as cluster:
            assert checks.includes(cluster.json("GET", "/v1/controls")["stop"], told["controls"]["stop"])
            checks.check_the_past(cluster, told)
            checks.check_what_stands(cluster, told)
            in_force = cluster.json("GET", "/v1/overview")["in_force"]
            assert {one["actuator"] for one in in_force} == {told["settings"]["actuator"]["value"]}
            checks.check_tokens(cluster, told)
            checks.check_repeats(cluster, told)
            checks.check_series_numbers(cluster, told)
            if name == "stopped":
                cluster.json("POST", "/v1/resume")
            checks.check_that_it_goes_on(cluster, told, target)
            check_rollouts(cluster, told, target)
            check_that_a_resent_release_lifts_nothing(cluster, told)


def test_its_backup_is_recovered(tmp_path):
    with at_its_ports("0.6.0-backup", tmp_path) as folder:
        told = expected(folder)
        succeeds("recover", folder, "--data", folder / "backup", "--yes")
        with later_target(told, target_port(folder)) as target, started(folder) as cluster:
            assert is_stopped(cluster) and cluster.status()["generation"] == load_cluster(folder).generation
            checks.check_the_past(cluster, told)
            checks.check_what_stands(cluster, told, is_recovered=True)
            assert {cluster.ask("GET", "/v1/head", token=one)[0] for one in told["secrets"].values()} == {401}
            succeeds("resume", "-c", folder)
            checks.check_that_it_goes_on(cluster, told, target)
            check_rollouts(cluster, told, target)


def test_a_cluster_whose_gates_were_crashing_on_every_record_opens_and_acts(tmp_path):
    with at_its_ports("0.6.0-crashing", tmp_path) as folder:
        told = expected(folder)
        with later_target(told, target_port(folder)) as target, started(folder) as cluster:
            checks.check_the_past(cluster, told)
            cluster.json("POST", "/v1/resume")
            drain(cluster, "h73")
            assert "h63" not in {body["target"] for _, body in target.calls}, "it has passed no self-test"
