"""The folders of 0.10.0 open whole, and their runbooks, sites, incidents, waits and logins go on.

`freeze_0_10_0.py` tells their story.
"""

import shutil

import pytest

from tests.formats import checks
from tests.formats import test_0_9_0 as earlier
from tests.formats.fixtures import at_its_ports, expected, later_target, started, target_port
from tests.formats.freeze_0_7_0 import WORKERS
from tests.formats.freeze_0_8_0 import mount, taken, unit
from tests.formats.freeze_0_10_0 import FAILING, PIA, incidents, members, send_east
from tests.formats.test_0_6_0 import check_rollouts
from tests.formats.test_0_7_0 import check_labelled_series, voting
from tests.programs import eventually
from tests.system.repairs import is_stopped, succeeds

RELEASE = "0.10.0"


def check_that_a_recovery_ends_a_veto(cluster):
    """Writes to h51's /a were vetoed. Its /c shows that the samples before it have been judged."""
    so_far = ["stop_writes /a", "stop_writes /b", "allow_writes /a", "stop_writes /c"]
    cluster.send(mount("h51", "/a", 1) + mount("h51", "/c", 1))
    earlier.has_taken(cluster, "h51", *so_far)
    cluster.send(mount("h51", "/a", 0))
    eventually(lambda: "h51" not in held(cluster), "the veto to end")


def held(cluster):
    return [hold["target"] for hold in cluster.json("GET", "/v1/controls")["holds"]]


def check_the_incident(cluster, told):
    """An undrain frees its rack's budget for the member that has waited longest."""
    (now,), (was,) = incidents(cluster), told["incidents"]
    as_shown_today = {"prefix": now["prefix"], "held": False, "held_in_part": ["for swap_disk"]}
    assert now == was | as_shown_today
    send_east(cluster, "hw_errors", 50, *FAILING[2:])
    send_east(cluster, "hw_errors", 0, FAILING[0])
    earlier.has_taken(cluster, FAILING[0], "drain_host", "undrain_host")
    eventually(lambda: any(taken(cluster, host) for host in FAILING[2:]), "the next drain")
    assert sorted(len(taken(cluster, host)) for host in FAILING[2:]) == [0, 0, 0, 1]
    send_east(cluster, "bad_blocks", 50, FAILING[1])
    assert cluster.decided("swap_disk", FAILING[1], "blocked")["rule"] == "operator"


def check_the_wait(cluster):
    send_east(cluster, "bad_blocks", 50, "e11")
    assert not taken(cluster, "east/e11")
    send_east(cluster, "ceph", 0)
    earlier.has_taken(cluster, "east/e11", "swap_disk")


def check_peoples_rights(cluster, told):
    def status_of_a_hold(token, host):
        return cluster.ask("POST", "/v1/hold", {"target": host}, token=told[token])[0]

    assert cluster.json("GET", "/v1/whoami", token=told["login"])["name"] == PIA
    assert [status_of_a_hold("login", host) for host in ("east/e15", "east/e25")] == [200, 403]
    assert [status_of_a_hold("team", host) for host in ("east/e16", "east/e26")] == [403, 200]
    assert "east/e20" in held(cluster)


def check_that_it_goes_on(cluster, told, target):
    checks.check_that_it_goes_on(cluster, told, target)
    check_rollouts(cluster, told, target)
    check_labelled_series(cluster)
    cluster.send([event for host in earlier.LEFT_ALONE for event in unit(host, 1)])
    earlier.check_that_ladders_go_on(cluster, told)
    check_that_a_recovery_ends_a_veto(cluster)
    earlier.check_rates_and_queries(cluster, target)
    check_the_incident(cluster, told)
    check_the_wait(cluster)
    earlier.check_what_was_left_alone(cluster, told, target)


@pytest.mark.parametrize("name", ["stopped", "killed", "workers", "healed"])
def test_it_opens_whole_and_goes_on(name, tmp_path, monkeypatch):
    with at_its_ports(f"{RELEASE}-{name}", tmp_path) as folder:
        told = expected(folder)
        machines = [machine["name"] for machine in told["machines"]]
        monkeypatch.chdir(folder)  # The archive's address leads there.
        shutil.rmtree(folder / "data/n2/seals")
        with (
            later_target(told, target_port(folder)) as target,
            started(folder, dict.fromkeys(machines)) as cluster,
        ):
            assert checks.includes(cluster.json("GET", "/v1/controls")["stop"], told["controls"]["stop"])
            listed = [one["machine"] for one in cluster.json("GET", "/v1/machines")]
            assert checks.includes(listed, told["machines"])
            assert checks.includes(cluster.lines("/v1/orders"), told["orders"])
            checks.check_the_past(cluster, told)
            checks.check_what_stands(cluster, told, RELEASE)
            checks.check_tokens(cluster, told, RELEASE)
            checks.check_repeats(cluster, told)
            checks.check_series_numbers(cluster, told)
            if name == "stopped":
                assert cluster.ask("GET", "/v1/log?from=1")[0] == 410
                succeeds("resume", "-c", folder)
            if name == "workers":
                assert [sum(kind in part for part in told["parts"]) for kind in ("shard", "decider")] == [
                    2,
                    2,
                ]
                eventually(lambda: voting(cluster) >= set(WORKERS), "the workers to vote")
            if name == "healed":
                assert members(cluster) == {"n1", "n2", "n3", "n4", "n6"} == set(machines)
            check_that_it_goes_on(cluster, told, target)
            check_peoples_rights(cluster, told)


def test_its_backup_is_recovered(tmp_path):
    with at_its_ports(f"{RELEASE}-backup", tmp_path) as folder:
        told = expected(folder)
        succeeds("recover", folder, "--data", folder / "backup", "--yes")
        with later_target(told, target_port(folder)) as target, started(folder) as cluster:
            assert is_stopped(cluster)
            checks.check_the_past(cluster, told)
            checks.check_what_stands(cluster, told, RELEASE, is_recovered=True)
            succeeds("resume", "-c", folder)
            check_that_it_goes_on(cluster, told, target)
