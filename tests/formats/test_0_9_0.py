"""The folders of 0.8.0 and 0.9.0 open whole, and their runbooks go on.

Both lived through one story. `freeze_0_8_0.py` tells it, and `freeze_0_9_0.py` what that release added.
"""

import shutil

import pytest

from galewatch.cluster.config import load_cluster
from tests.formats import checks
from tests.formats.fixtures import at_its_ports, expected, later_target, started, target_port, unpack
from tests.formats.freeze_0_7_0 import WORKERS
from tests.formats.freeze_0_8_0 import climb, counter, is_paged, mount, taken, unit
from tests.formats.test_0_6_0 import check_rollouts, check_that_a_resent_release_lifts_nothing
from tests.formats.test_0_7_0 import check_labelled_series, voting
from tests.programs import eventually
from tests.runner.rig import runner_in
from tests.system.repairs import is_stopped, succeeds

RELEASES = "0.8.0", "0.9.0"

RESTART = "restart_unit web.service"
LEFT_ALONE = {"h42": [RESTART, "reboot", "reimage"], "h53": [RESTART], "h55": [], "h61": [], "h62": []}
"""At the top of its ladder, vetoed or held. With each, all that may ever have been decided for it."""


def outcome(cluster, kind, host):
    action = cluster.decided(kind, host)["action"]["id"]
    return eventually(lambda: cluster.json("GET", f"/v1/actions/{action}").get("outcome"), "an outcome")


def has_taken(cluster, host, *actions):
    eventually(lambda: len(taken(cluster, host)) >= len(actions), f"{actions[-1]} on {host}")
    assert taken(cluster, host) == list(actions)
    assert cluster.ended(cluster.lines(f"/v1/decisions?target={host}&outcome=act")[-1]) == "done"


def check_that_ladders_go_on(cluster, told):
    if any(call["target"] == "h71" for call in told["executed"]):
        assert cluster.ended(cluster.decided("reboot", "h71")) == "done"
        climb(cluster, "h71", "reimage")
        has_taken(cluster, "h71", RESTART, "reboot", "reimage")
    cluster.send(unit("h32", 1))
    climb(cluster, "h20", "reboot")
    has_taken(cluster, "h20", RESTART, "reboot")
    assert outcome(cluster, "restart_unit", "h20") == "did_not_help"

    assert taken(cluster, "h32") == [RESTART], "h31's reboot has the rack's budget"
    cluster.send(unit("h31", 0) + unit("h41", 0))
    assert outcome(cluster, "reboot", "h31") == outcome(cluster, "restart_unit", "h41") == "helped"
    has_taken(cluster, "h32", RESTART, "reboot")
    cluster.send(unit("h41", 1))
    has_taken(cluster, "h41", RESTART, RESTART)


def check_that_only_a_person_ends_a_veto(cluster):
    so_far = ["stop_writes /a", "stop_writes /b", "allow_writes /a"]
    cluster.send(mount("h52", "/a", 0))
    for path, value, then in ("/c", 1, "stop_writes /c"), ("/b", 0, "allow_writes /b"):
        cluster.send(mount("h51", "/a", 1) + mount("h51", path, value) + mount("h52", "/a", 1))
        has_taken(cluster, "h51", *(so_far := [*so_far, then]))
    assert taken(cluster, "h52") == ["stop_writes /a", "allow_writes /a"]

    def holds_of(host):
        return [one for one in cluster.json("GET", "/v1/controls")["holds"] if one["target"] == host]

    cluster.send(mount("h51", "/a", 0) + mount("h52", "/a", 0) + mount("h51", "/c", 0))
    has_taken(cluster, "h51", *so_far, "allow_writes /c")
    assert [hold["until"] for hold in holds_of("h51")] == ["person"]
    assert {hold.get("until") or hold["reason"] for hold in holds_of("h52")} == {"for a while", "person"}
    succeeds("release", "h51", "--kind", "stop_writes", "-c", cluster.folder)
    assert not holds_of("h51")


def check_rates_and_queries(cluster, target):
    assert taken(cluster, "h85") == ["cap_power"]
    target.hot = "h86"
    cluster.send(counter("h81", 1400, 0) + counter("h82", 1000, 100))
    has_taken(cluster, "h81", "disable_nic", "enable_nic")
    has_taken(cluster, "h82", "disable_nic")
    has_taken(cluster, "h85", "cap_power", "uncap_power")
    has_taken(cluster, "h86", "cap_power")


def check_that_it_goes_on(cluster, told, target):
    checks.check_that_it_goes_on(cluster, told, target)
    check_rollouts(cluster, told, target)
    check_labelled_series(cluster)
    assert is_paged(cluster, "h42")
    cluster.send([event for host in LEFT_ALONE for event in unit(host, 1)])
    check_that_ladders_go_on(cluster, told)
    check_that_only_a_person_ends_a_veto(cluster)
    check_rates_and_queries(cluster, target)
    check_what_was_left_alone(cluster, told, target)


def check_what_was_left_alone(cluster, told, target):
    """Nor was any call made again, or with a lower fence."""
    assert {host: taken(cluster, host) for host in LEFT_ALONE} == LEFT_ALONE and is_paged(cluster, "h42")
    for call in (body for path, body in target.calls if path == "/execute"):
        earlier = [one for one in told["executed"] if one["target"] == call["target"]]
        assert all(one["id"] != call["id"] and one["fence"] < call["fence"] for one in earlier)


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("name", ["stopped", "killed", "workers"])
def test_it_opens_whole_and_goes_on(release, name, tmp_path, monkeypatch):
    with at_its_ports(f"{release}-{name}", tmp_path) as folder:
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
                assert cluster.ask("GET", "/v1/log?from=1")[0] == 410
                succeeds("resume", "-c", folder)
            if name == "workers":
                assert sum("shard" in part for part in told["parts"]) == 2
                eventually(lambda: voting(cluster) >= set(WORKERS), "the workers to vote")
            check_that_it_goes_on(cluster, told, target)
            check_that_a_resent_release_lifts_nothing(cluster, told)


@pytest.mark.parametrize("release", RELEASES)
def test_its_backup_is_recovered(release, tmp_path):
    with at_its_ports(f"{release}-backup", tmp_path) as folder:
        told = expected(folder)
        succeeds("recover", folder, "--data", folder / "backup", "--yes")
        with later_target(told, target_port(folder)) as target, started(folder) as cluster:
            assert is_stopped(cluster)
            checks.check_the_past(cluster, told)
            checks.check_what_stands(cluster, told, is_recovered=True)
            succeeds("resume", "-c", folder)
            check_that_it_goes_on(cluster, told, target)


@pytest.mark.parametrize("release", [*RELEASES, "0.10.0"])
def test_its_runner_remembers_every_attempt_and_fence(release, tmp_path):
    with runner_in(unpack(f"{release}-runner", tmp_path)) as runner:
        runner.start()
        states = {name: runner.settle(name)["state"] for name in ("done", "failed", "void", "running")}
        assert states == {"done": "done", "failed": "failed", "void": "void", "running": "unknown"}
        assert [runner.execute(name, fence=7) for name in states] == [202, 202, 409, 202]
        assert (runner.execute("late", fence=6), runner.execute("next", fence=8)) == (409, 202)
        assert runner.ended("next")["state"] == "done"
        assert [run["request"]["id"] for run in runner.runs()] == ["next"]
