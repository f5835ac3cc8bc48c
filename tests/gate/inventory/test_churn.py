"""The rules hold as the fleet moves, and a change disturbs only what it touches."""

import msgspec

from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.log.entries import Kind
from galewatch.policy.inventory import parse_patch
from galewatch.policy.parse import default_policy_text

V2_TO_V1 = {"from": "v2", "to": "v1"}


def host(name, rack="r9"):
    return {"id": name, "rack": rack}


def vacate(rig, name):
    for service in [service for service in rig.gate.world.topology.values() if name in service.hosts]:
        rig.move(service.id, *(other for other in service.hosts if other != name))


def test_a_change_takes_back_no_vote(rig):
    rig.fail("h5")
    rig.vote("drain_host", "h5", "y")
    rig.move("s4", "h5", "h20")
    rig.patch(
        hosts=[host("new")],
        services=[{"id": "x", "group": "gx", "tenant": "t0", "hosts": ["new"], "version": "v1"}],
    )
    assert rig.vote("drain_host", "h5", ".y") == ["act"]


def test_a_new_policy_takes_back_only_the_votes_on_what_it_changes(rig):
    rig.fail("h5")
    rig.send("quota_used", 2, 2, 2, tenant="t1")
    rig.vote("drain_host", "h5", "y")
    rig.vote("throttle_tenant", "t1", "y")
    before = rig.head
    rig.configure(default_policy_text().replace(b"the surge is planned", b"it is a launch"))
    assert rig.vote("drain_host", "h5", ".y") == ["act"]
    assert rig.vote("throttle_tenant", "t1", " y", prefix=before) == []
    assert rig.vote("throttle_tenant", "t1", "..y") == []
    assert rig.vote("throttle_tenant", "t1", "y..") == ["act"]


def test_a_host_that_joins_and_fails_at_once_is_drained(rig):
    stale = rig.index()
    rig.patch(hosts=[host("new")])
    rig.send("hw_errors", 50, 50, 50, host="new", index=stale)
    assert rig.vote("drain_host", "new") == ["act"]


def test_a_new_groups_replicas_vote_in_their_workers_sessions(rig):
    rig.patch(services=[{"id": "x", "group": "gx", "tenant": "t0", "hosts": ["h1"], "version": "v1"}])
    rig.bad_deploy("x", "v2")
    assert rig.vote("rollback_deploy", "x", params=V2_TO_V1) == ["act"]
    assert rig.decisions[-1].slot.startswith("gx/")


def test_a_service_that_moves_onto_a_drained_host_keeps_its_other_one(rig):
    rig.fail("h0")
    rig.do("drain_host", "h0")
    rig.move("s30", "h0", "h20")
    rig.fail("h20")
    assert rig.vote("drain_host", "h20") == ["last_host"]
    rig.move("s30", "h1", "h20")
    assert rig.vote("drain_host", "h20", "..") == ["last_host", "act"]


def test_a_host_that_a_service_is_gone_from_is_not_its_last_one(rig):
    def place(hosts, gone):
        rig.patch(services=[msgspec.structs.replace(rig.gate.world.topology["s30"], hosts=hosts, gone=gone)])

    place(("h1", "h20"), gone=("h1",))
    rig.gate = Gate(rig.gate.checkpoint())
    rig.fail("h20")
    assert rig.vote("drain_host", "h20") == ["last_host"]
    place(("h1", "h20"), gone=())
    assert rig.vote("drain_host", "h20", "..") == ["last_host", "act"]
    place(("h1", "h20"), gone=("h1",))
    rig.claim(act := rig.last_act())
    assert act.state == "cancelled"


def test_a_host_that_is_gone_and_drained_is_missed_once(rig):
    service = msgspec.structs.replace(rig.gate.world.topology["s30"], hosts=("h0", "h1", "h20"))
    rig.patch(services=[service])
    rig.fail("h0", "h20")
    rig.do("drain_host", "h0")
    rig.patch(services=[msgspec.structs.replace(service, gone=("h0",))])
    assert rig.vote("drain_host", "h20") == ["act"]


def test_a_move_between_commit_and_claim_cancels_what_would_now_break_a_rule(rig):
    rig.fail("h20")
    rig.vote("drain_host", "h20")
    rig.move("s30", "h20")
    rig.claim(act := rig.last_act())
    assert act.state == "cancelled"


def test_a_service_that_moves_onto_a_host_being_drained_waits_for_that_drain(rig):
    rig.fail("h20")
    rig.vote("drain_host", "h20")
    rig.claim(drain := rig.last_act())
    rig.move("s4", "h4", "h5", "h20")
    rig.bad_deploy("s4", "v2")
    rig.errors("s4", instances=3)
    assert rig.vote("rollback_deploy", "s4", params=V2_TO_V1) == ["rollback_or_drain"]
    rig.move("s4", "h4", "h5", "h6")
    assert (rig.vote("rollback_deploy", "s4", "..")[-1], drain.state) == ("act", "claimed")


def test_a_racks_budget_follows_its_size(rig):
    rig.fail("h0", "h4")
    rig.do("drain_host", "h0")
    rig.patch(hosts=[host("h9")])
    assert rig.vote("drain_host", "h4") == ["rack_budget"]
    rig.patch(hosts=[host("new", "r0")])
    assert rig.vote("drain_host", "h4", "..") == ["rack_budget", "act"]


def test_a_drained_host_that_moves_counts_in_both_racks_until_it_leaves(rig):
    rig.patch(hosts=[host("a", "small"), host("b", "small"), host("c", "other"), host("d", "other")])
    rig.fail("a", "b", "c", "d")
    rig.do("drain_host", "a")
    assert rig.vote("drain_host", "b") == ["rack_budget"]
    rig.patch(hosts=[host("a", "other")])
    assert rig.vote("drain_host", "b", "..") == rig.vote("drain_host", "c") == ["rack_budget"]
    rig.patch(remove={"hosts": ["a"]})
    assert rig.vote("drain_host", "b", "..")[-1] == "act"
    assert rig.vote("drain_host", "c", "..")[-1] == "act"


def test_a_name_that_is_reused_inherits_only_a_persons_hold(rig):
    for name in "h5", "h25":
        vacate(rig, name)
        rig.fail(name)
        rig.vote("drain_host", name)
    rig.claim(running := rig.last_act())
    rig.record(records.Hold("host", "h5", True))
    rig.patch(remove={"hosts": ["h5", "h25"]})
    rig.patch(hosts=[host("h5"), host("h25", "r8")])
    rig.result(running, "done")
    assert rig.vote("drain_host", "h25") == ["act"]
    rig.fail("h5", "h25")
    assert [rig.vote("drain_host", name)[-1] for name in ("h5", "h25")] == ["hold", "act"]
    assert rig.outcomes("drain_host", "h25") == ["act", "act"]


def test_a_failing_deploy_is_rolled_back_while_its_instances_are_replaced(rig):
    rig.bad_deploy("s4", "v2")
    rig.vote("rollback_deploy", "s4", "y", params=V2_TO_V1)
    rig.move("s4", "h20", "h5", "h6")
    rig.move("s4", "h20", "h21", "h6")
    assert rig.vote("rollback_deploy", "s4", ".y", params=V2_TO_V1) == ["act"]


def test_premises_that_a_change_made_true_need_a_prefix_that_includes_it(rig):
    rig.send("deploy", None, service="s4", text="v2")
    rig.errors("s4", instances=1)
    rig.vote("rollback_deploy", "s4", params=V2_TO_V1)
    before = rig.head
    rig.move("s4", "h4")
    assert rig.vote("rollback_deploy", "s4", "..", prefix=before) == []
    assert rig.vote("rollback_deploy", "s4", "..") == ["act"]


def test_a_producers_change_takes_effect_once_and_a_refused_one_uses_no_number(rig):
    first = rig.patch("p", 1, hosts=[host("new")])
    assert rig.patch("p", 2, remove={"hosts": ["h1"]}).error == "conflict"
    assert rig.patch("p", 2, remove={"hosts": ["new"]}).error is None
    rig.gate = Gate(rig.gate.checkpoint())
    assert rig.patch("p", 1, hosts=[host("new")]) == first
    assert "new" not in rig.gate.world.targets["host"]
    assert [rig.patch("p", seq, hosts=[host("other")]).error for seq in (1, 4)] == ["conflict", "gap"]


def test_a_service_that_changes_group_loses_the_old_groups_votes(rig):
    rig.bad_deploy("s4", "v2")
    rig.vote("rollback_deploy", "s4", "y", params=V2_TO_V1)
    rig.patch(services=[msgspec.structs.replace(rig.gate.world.topology["s4"], group="g3")])
    assert rig.vote("rollback_deploy", "s4", ".y", params=V2_TO_V1) == []
    assert rig.vote("rollback_deploy", "s4", "y", params=V2_TO_V1) == ["act"]


def test_a_dismissal_outlasts_a_move_that_breaks_its_premises_for_a_moment(rig):
    rig.bad_deploy("s4", "v2")
    rig.vote("rollback_deploy", "s4", ".....")
    assert rig.vote("rollback_deploy", "s4", "nnnn", params=V2_TO_V1) == ["no_action"]
    rig.move("s4", "h4", "h5", "h6", "h7")
    rig.move("s4", "h4", "h5", "h6")
    assert "act" not in rig.vote("rollback_deploy", "s4", "yyynn", params=V2_TO_V1)


def test_a_rollback_that_outlives_its_service_still_excludes_drains_under_that_name(rig):
    rig.bad_deploy("s4", "v2")
    rig.vote("rollback_deploy", "s4", params=V2_TO_V1)
    rig.claim(rig.last_act())
    service = rig.gate.world.topology["s4"]
    rig.patch(remove={"services": ["s4"]})
    rig.patch(services=[service])
    rig.fail("h5")
    assert rig.vote("drain_host", "h5") == ["rollback_or_drain"]


def test_replicas_hear_where_a_hosts_action_ended_if_it_ended_while_the_host_was_away(rig):
    """Their votes must echo that position, or none of them ever counts."""
    host = {"id": "extra", "rack": "r0"}
    rig.patch(hosts=[host])
    rig.fail("extra")
    rig.vote("drain_host", "extra")
    rig.claim(act := rig.last_act())
    rig.patch(remove={"hosts": ["extra"]})
    rig.result(act, "done")
    assert rig.gate.decider.targets.standing("host:extra").settled_at
    patch = records.pack_patch(parse_patch(msgspec.json.encode({"hosts": [host]})))
    rig.gate.apply([rig.entry(Kind.RECORD, records.pack_record(records.Change(patch, None, 0)))])
    output = rig.gate.apply([rig.entry(Kind.TICK)])
    assert "host:extra" in output.standings
