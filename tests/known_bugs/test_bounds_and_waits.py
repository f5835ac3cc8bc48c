"""Bounds and waits that fixes left. Each varies the test of its fix."""

from galewatch.gate import records
from tests.formats.state.test_series_identity import decoded
from tests.gate.actions.test_budgets import stopped_with
from tests.gate.deploys.test_samples_by_host import HOSTS, RULE
from tests.gate.orders.test_shadow_echoes import INTERVAL
from tests.gate.pods import Web
from tests.gate.rig import policy_with
from tests.known_bugs.test_what_fixes_left import still_open


@still_open("bug 477: a need whose votes have lapsed keeps its place for a second slot")
def test_477_older_needs_that_had_votes_and_get_no_more_delay_another_by_one_slot_at_most():
    rig = stopped_with(hosts := ["h0", "h1", "h39"])
    for host in hosts[:2]:
        rig.vote("drain_host", host)
    for _ in range(7):
        rig.fail(*hosts)
        rig.wait(10)
    rig.record(records.Stop(False))
    for _ in range(15):
        rig.wait(1)
        rig.vote("drain_host", "h39")
    assert [act.target for act in rig.live.values()] == ["h39"]


@still_open("bug 472: the wait for a rule's old errors is by condition, and the lowest share sets it off")
def test_472_a_shadow_with_a_lower_share_delays_no_real_rollback_of_entries_of_hosts():
    shadow = (
        "rollback_early: {target: service, reverts_deploy_within_s: 900,"
        " when: [{condition: service_errors, is: firing, on_more_than: 0.1}]}"
    )
    web = Web(policy=policy_with(actions=[shadow]) + INTERVAL)
    web.scrape(good=HOSTS[1:], bad=HOSTS[:1], times=10, variant=RULE)
    web.deploy("v2")
    web.scrape(bad=HOSTS, times=10, variant=RULE)
    assert web.proposed == ("v2", "v1")


@still_open("bug 458: some label sets are hashed otherwise than 0.6.0 did, and start afresh at the upgrade")
def test_458_a_series_with_an_exported_label_beside_a_points_own_is_the_same_as_under_0_6_0():
    own, under_0_6_0 = {"exported_node": "h1", "host.name": "h0"}, 1798831279169863681
    assert decoded("hw_errors", {"host.name": "h0"}, own).variants == [under_0_6_0]
