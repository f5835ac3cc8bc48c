"""A shadow climbs its ladder, and every step after it is a shadow."""

from galewatch.gate.view.feed import Feeds
from tests.gate.deploys.test_causes import DB, Shop
from tests.gate.incidents.racks import POLICY, RACKS
from tests.gate.rig import policy_with
from tests.gate.trust.scene import TrustRig

LADDER = POLICY.replace(
    b"rules:",
    b"  fence: {target: host, after: reboot, when: [{condition: down, is: firing}], settles_s: 3}\n"
    b"  unfence: {target: host, undoes: fence, when: [{condition: down, is: clear}]}\n"
    b"rules:",
)
SHADOWS = ["restart shadow", "reboot shadow", "fence shadow"]


def shadowed(kind, *select):
    rig = TrustRig(LADDER)
    rig.mode(kind, "shadow", *select)
    rig.ail("unit_failed", "a5")
    rig.climb(4)
    return rig


def test_every_step_after_a_shadow_is_a_shadow_and_nobody_is_paged():
    rig = shadowed("restart", "rack=a")
    assert (rig.steps("a5"), rig.pages, rig.judged) == (SHADOWS, {}, [])
    told = Feeds(rig.gate.view).open("n1", "s").take()
    assert "reboot" in told.shadow_standings["host:a5"] and not told.standings["host:a5"].admitted
    rig.cure()
    rig.climb(1)
    assert rig.steps("a5") == [*SHADOWS, "unfence shadow"]
    rig.ail("unit_failed", "a5")
    rig.climb(1)
    assert rig.steps("a5")[4:] == ["restart shadow"]


def test_a_shadow_whose_symptom_goes_is_followed_by_nothing():
    rig = TrustRig(LADDER)
    rig.mode("restart", "shadow")
    rig.ail("unit_failed", "a5")
    rig.vote_for_all()
    rig.cure()
    rig.climb()
    assert rig.steps("a5") == SHADOWS[:1]


def test_the_ladder_starts_for_real_at_the_step_that_goes_live():
    rig = shadowed("restart")
    rig.mode("reboot", "live")  # It still follows a shadow.
    rig.mode("restart", "live", "rack=b")
    rig.climb()
    assert rig.steps("a5") == SHADOWS
    rig.mode("restart", "live", "rack=a")
    rig.climb()
    assert rig.steps("a5") == [*SHADOWS, "restart done", "reboot done", "fence done"]


def test_a_real_step_that_did_not_help_pages_though_a_shadow_follows():
    rig = shadowed("reboot")
    assert rig.steps("a5") == ["restart done", *SHADOWS[1:]]
    assert list(rig.pages) == ["no better restart"]
    rig.mode("reboot", "live")
    rig.climb()
    assert rig.steps("a5")[3:] == ["reboot done", "fence done"]
    assert list(rig.pages) == ["no better fence"]


def test_a_step_that_was_really_taken_is_followed_for_real_though_its_kind_is_now_in_shadow():
    rig = TrustRig(LADDER)
    rig.ail("unit_failed", "a5")
    rig.run_all()
    rig.mode("restart", "shadow")
    rig.climb()
    assert rig.steps("a5") == ["restart done", "reboot done", "fence done"]


def test_a_persons_own_action_is_real_though_the_agent_has_shadowed_it():
    rig = shadowed("restart")
    assert rig.request("fence", "a5").outcome == "act"
    assert rig.last_act().state == "pending"


def test_steps_after_a_shadow_count_for_no_incident():
    rig = TrustRig(LADDER)
    rig.mode("restart", "shadow", "rack=a")
    rig.ail("unit_failed", *RACKS["a"])
    rig.climb(1)
    assert not rig.incidents()
    rig.mode("restart", "live")
    assert [found.failing for found in rig.incidents()] == [8]


def test_an_outage_pages_nobody_for_a_rollback_that_follows_a_shadow():
    shop = Shop()
    bounce = "bounce: {target: service, when: [{condition: service_errors, is: firing}], settles_s: 3}"
    after = b"    after: bounce\n    reverts_deploy_within_s"
    assert not shop.configure(
        policy_with(actions=[bounce]).replace(b"    reverts_deploy_within_s", after)
    ).error
    shop.bad_deploy("a0", "v2")
    assert shop.vote("bounce", "a0") == ["act"]
    shop.fail_for(40, "a0")
    assert shop.answer("a0", "nnn", DB) == ["cause"]
    shop.fail_for(100, "a0")
    assert not shop.pages
