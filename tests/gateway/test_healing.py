"""A member that is lost for good is replaced by a worker of its zone."""

import asyncio

import pytest

from galewatch.cluster.config import Chart, Cluster, LocalMachine, Machine, load_cluster
from galewatch.errors import InvalidInput
from galewatch.gateway.backend import settings
from galewatch.gateway.backend.healing import Turns, ZoneWatch, lost_members, to_replace, unlisted_successions
from galewatch.log.ledger.ledger import Members
from galewatch.node.role import can_be_promoted
from galewatch.policy.schema import Policy
from tests import cluster as real
from tests.programs import eventually

VOTERS = [Machine(f"n{zone + 1}", "a", 20 * zone + 20, zone, True) for zone in range(5)]
SPARE = Machine("n6", "b", 20, 0, False)
JOINING = Members(VOTERS, SPARE.as_member(), "n1")


def test_only_a_majority_of_the_voters_can_call_a_member_lost():
    missed = {"n1": 300}
    assert lost_members(JOINING, {"n2": missed, "n3": missed, "n6": missed, "n4": {"n1": 299}}, 300) == []
    assert lost_members(JOINING, {"n2": missed, "n3": missed, "n4": missed}, 300) == ["n1"]


def test_a_replacement_gives_way_only_if_its_learner_is_lost():
    assert to_replace(JOINING, ["n1", "n2"]) == []
    assert to_replace(Members(JOINING.machines, None, "n1"), ["n1", "n2", "n6"]) == []
    assert to_replace(JOINING, ["n2", "n6"]) == [VOTERS[1]]


def test_workers_that_get_nowhere_keep_no_other_from_its_turn():
    spares = [SPARE, Machine("n11", "b", 40, 0, False), Machine("n7", "b", 60, 1, False)]
    turns, learner, tried = Turns(), None, []
    for _ in range(4):
        turns.note(learner)
        member, learner = turns.choose(VOTERS[:2], [one for one in spares if one != learner])
        tried.append((member.name, learner.name))
    assert tried == [("n1", "n6"), ("n1", "n11"), ("n2", "n7"), ("n1", "n6")]


@pytest.mark.parametrize(
    ("looks", "has_waited"),
    [("++++++", True), ("++-+++", True), ("------+++++", False), ("+++--+++", False), ("---++++++", True)],
)
def test_a_member_has_the_whole_delay_from_when_its_zone_answers(looks, has_waited):
    watch = ZoneWatch()
    for number, look in enumerate(looks):
        watch.note({"n1": look == "+"}, now := 2.0 * number)
    assert watch.has_waited("n1", 10, now) == has_waited


def test_the_gates_list_a_successor_only_once_its_forerunner_has_no_vote():
    listed = [*VOTERS, SPARE]
    assert unlisted_successions(Members(JOINING.machines, None, "n1"), listed) == []
    assert unlisted_successions(Members(JOINING.machines[1:]), listed) == [(VOTERS[0], SPARE.as_member())]
    assert unlisted_successions(Members(JOINING.machines[1:]), VOTERS, retired=[SPARE])


def test_a_worker_of_the_chart_is_never_promoted(tmp_path):
    chart = Chart("ops", "gw", 7100)
    cluster = Cluster(1, "id", [*chart.members, SPARE], "token", "secret", False, chart=chart)
    assert can_be_promoted(LocalMachine(tmp_path, cluster, SPARE, tmp_path))
    assert not can_be_promoted(LocalMachine(tmp_path, cluster, chart.worker("gw-worker-0"), tmp_path))


@pytest.mark.parametrize("text", ["0", "9", "nan", "inf", "never"])
def test_a_bad_delay_is_refused(text):
    with pytest.raises(InvalidInput, match="heal_after_s must be off, or from 10"):
        settings.check("heal_after_s", text, Policy(1, {}, {}, {}), "tag")


def test_a_worker_takes_a_dead_members_place_and_keeps_it(tmp_path):
    def members():
        listed = cluster.json("GET", "/v1/machines", on="n2")
        return sorted(entry["machine"]["name"] for entry in listed if entry["machine"]["holds_log"])

    cluster = real.Cluster(tmp_path / "cluster", nodes=6)
    try:
        asyncio.run(cluster.init(real.small_inventory(), None, real.QUICK))
        asyncio.run(cluster.start_all())
        cluster.send(real.samples("hw_errors", 100, host="h5"))
        before = cluster.decided("drain_host", "h5")
        cluster.json("POST", "/v1/settings", {"name": "heal_after_s", "value": "10"})
        cluster.kill("n1")
        eventually(lambda: members() == ["n2", "n3", "n4", "n5", "n6"], "n6 to take over", 180)
        cluster.wait_ready()

        # With two more members down, nothing commits without the successor, which restarts in its new role.
        for name in "n4", "n5", "n6":
            cluster.kill(name)
        cluster.start("n6")
        cluster.wait_ready()
        cluster.start("n1")
        cluster.usual = "n6"
        cluster.send(real.samples("hw_errors", 100, host="h15"))
        cluster.decided("drain_host", "h15")
        assert cluster.decided("drain_host", "h5") == before

        cluster.kill("n1")
        asyncio.run(cluster.command("machine", "refresh", "-c", cluster.folder))
        assert sorted(member.name for member in load_cluster(cluster.folder).log_machines) == members()
    finally:
        for name in cluster.running:
            cluster.kill(name)
