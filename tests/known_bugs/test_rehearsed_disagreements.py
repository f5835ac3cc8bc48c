"""The gate and the checker disagreed about these random rehearsals. Each test names the check that breaks.

A seed takes another course whenever timing changes, so each is cut down to a story, or kept as a record.
"""

import shutil
from pathlib import Path

from msgspec.structs import replace

from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.policy.world import World
from galewatch_lab.check import api
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE, Budget, Kind, Premise
from galewatch_lab.check.record import Record
from tests.check.rehearsed import encode, parse_inventory, parse_policy
from tests.check.scene import INVENTORY
from tests.check.test_stories import Story
from tests.known_bugs.staging import given, with_control
from tests.known_bugs.test_disagreements import bug

WEB, PAIR = INVENTORY.services
REBOOT = Kind("host", [Premise("service_errors", "firing")])


def assert_needs_were_met(story):
    """A need that is not met in time may also be one that is not decided in time. Nothing else may break."""
    broken = judge(story.record()).broken
    given(broken.keys() <= {"NEED_MET", "NEED_DECIDED"})
    assert "NEED_MET" not in broken


def outcomes(story, target):
    return [decision.outcome for decision in story.decisions if decision.subject == target]


@with_control("is_relabelled", False, True, "3360: any patch of a failing service counts as a departure")
def test_3360_an_undrain_follows_a_reset_though_the_service_was_relabelled(is_relabelled):
    """From seed 71076. No instance leaves, yet the undrain waits for a sample a minute after the reboot."""
    actions = {name: REFERENCE.actions[name] for name in ("drain_host", "undrain_host")}
    story = Story(replace(REFERENCE, actions=actions | {"reboot": REBOOT}, rules={}))
    story.samples("hw_errors", 20, 3, {"host": "h0"})
    story.wait(10)
    story.errors(0.1, hosts=["h0"])
    story.wait(10)
    given([action.state for action in story.actions.values()] == ["done", "done"])
    if is_relabelled:
        story.change(api.Patch(services=[replace(WEB, labels={"role": "web"})]))
    story.samples("hw_errors", 0, 3, {"host": "h0"})
    story.wait(5)
    story.deploy("v2")
    for _ in range(30):
        story.wait(0.8)
        story.samples("hw_errors", 0, 1, {"host": "h0"})
        story.errors(0.03, 1, ["h0"])  # These neither fire nor clear.
    assert_needs_were_met(story)


@with_control("interval_s", 1, 12, "3361: replicas await a slow neighbour's run for longer than 8 s")
def test_3361_replicas_vote_in_time_though_a_neighbour_is_seldom_sampled(interval_s):
    """From seed 72020. The service runs on one host, where its neighbour begins to fail with it."""
    story = Story()
    story.change(api.Patch(services=[replace(WEB, hosts=["h0"]), replace(PAIR, hosts=["h0", "h4", "h9"])]))

    def report(seconds, errors_on_h0):
        for second in range(1, seconds + 1):
            story.wait(1)
            values = {("web", "h0"): errors_on_h0, ("pair", "h4"): 0.0, ("pair", "h9"): 0.0}
            if second % interval_s == 0:
                values["pair", "h0"] = errors_on_h0
            story.send(
                [
                    api.Event(story.time, "error_rate", service=service, host=host, value=value)
                    for (service, host), value in values.items()
                ]
            )

    report(36, 0.0)
    story.deploy("v2")
    report(50, 0.1)
    given(outcomes(story, "web"))
    assert_needs_were_met(story)


@with_control("is_one_batch", False, True, "3362: the checker frees a place in the middle of a batch")
def test_3362_the_checker_lets_a_place_last_if_its_symptom_is_back_within_the_batch(is_one_batch):
    """From seed 73033. A notice resets h0's errors, and its next samples fire again. h4 awaits its place."""
    rules = {"one_at_a_time": Budget(action="reboot", per="fleet", share=0, at_least=1)}
    story = Story(replace(REFERENCE, actions={"reboot": REBOOT}, rules=rules))
    story.errors(0.1, hosts=["h0"])
    story.wait(10)
    story.order(records.Hold("host", "h0", True))
    story.samples("error_rate", 0.1, 3, {"service": "pair", "host": "h4"})
    story.wait(5)
    given(outcomes(story, "h4") == ["blocked"])
    notice = api.Event(story.time - 0.05, "deploy", service="web", text="v2")
    errors = [
        api.Event(story.time - ago_s, "error_rate", service="web", host="h0", value=0.1)
        for ago_s in (0.03, 0.02, 0.01)
    ]
    for batch in [[notice, *errors]] if is_one_batch else [[notice], errors]:
        story.send(batch)
        story.wait(1)
    for _ in range(30):
        story.wait(1)
        story.samples("error_rate", 0.1, 1, {"service": "pair", "host": "h4"})
    assert_needs_were_met(story)


@with_control("is_retracted", False, True, "3363: after a doubt, the checker forgets a block among shadows")
def test_3363_the_checker_requires_no_shadow_action_that_a_budget_still_blocks(is_retracted):
    """From seed 73016. The retraction leaves the checker in doubt for a while, and the gate in none."""
    rules = {"seldom": Budget(action="drain_host", per="fleet", share=0, at_least=1, within_s=90)}
    story = Story(replace(REFERENCE, rules=rules))
    story.order(records.SetMode("drain_host", "shadow"))
    story.samples("hw_errors", 20, 3, {"host": "h17"})
    story.wait(5)
    story.hardware(20, 10)
    given(outcomes(story, "h7") == ["blocked"])
    story.samples("hw_errors", 20, 1, {"host": "h7"})
    position = story.position
    story.hardware(20, 1)
    if is_retracted:
        story.retract("hw_errors", {"host": "h7"}, position, position)
    story.hardware(20, 25)
    assert_needs_were_met(story)


@bug("3364: the checker refuses votes from before a lagging symptom's short lapse, and the gate counts them")
def test_3364_votes_outlast_a_lapse_that_the_next_late_sample_fills(tmp_path):
    """The record of seed 71006. It keeps the gate's decisions, so only a change to the checker can pass it.

    Two members of an `any` condition are sampled 22 s late, and unknown after 25 s. Both are unknown for
    0.3 s, between the start of the replicas' calls and the decision.
    """
    shutil.unpack_archive(Path(__file__).parents[1] / "check/records/71006-lapses.zip", tmp_path)
    broken = judge(Record.load(tmp_path)).broken
    given(broken.keys() <= {"VOTES_CURRENT"})
    assert "VOTES_CURRENT" not in broken


@with_control("unknown_after_s", 120, 25, "3564: the gate's wait for a lapsing sender is the shorter")
def test_3564_a_sender_that_has_gained_waits_twice_though_its_series_lapses(unknown_after_s):
    """From seed 19. The sender is 22 s late, and gains 2 s once."""
    story = Story(replace(REFERENCE, unknown_after_s=unknown_after_s))
    start = story.time
    for number, date in enumerate(
        [3.11, 8.27, 9.4, 12.25, 15.38, 18.49, 21.34, 24.2, 27.38, 30.31, 33.2, 36.3]
    ):
        story.run_until(start + 25.5 + 3 * number)
        story.send([api.Event(start + date, "hw_errors", host="h7", value=50.0 * (number >= 6))])
    story.wait(5)
    given(outcomes(story, "h7") == ["act"])
    assert judge(story.record()).violations == []


@with_control("deciders", 1, 3, "3720: a host's decider does not know of rollbacks that another decider has")
def test_3720_a_redeploy_voids_a_hosts_symptom_in_every_layout(deciders):
    """From seeds 100, 203 and 205 with `rivals`. Two bad samples precede the redeploy, and one follows it."""
    story = Story(replace(REFERENCE, actions=REFERENCE.actions | {"reboot": REBOOT}, rules={}))
    story.deploy("v2")
    story.errors(0.1)
    story.until("rollback_deploy", "done")
    story.errors(0.0)
    story.wait(120)
    story.errors(0.0)
    story.errors(0.1, 2)
    story.deploy("v2")
    story.errors(0.1, 1)
    story.wait(10)
    world = World.of(parse_policy(encode(story.run.policy)), parse_inventory(encode(story.run.inventory)))
    output = Gate(world=world, deciders=deciders).apply(story.entries)
    assert [decision for decision, _, _ in output.decisions] == story.decisions


@with_control("samples_between", 2, 5, "3721: a repeat's reset stays once five samples have followed it")
def test_3721_a_very_late_notice_shows_that_a_repeat_cleared_nothing(samples_between):
    """The symptom fires, and then stays between its thresholds. The first notice comes after its repeat."""
    actions = {name: REFERENCE.actions[name] for name in ("drain_host", "undrain_host")}
    unmet = Premise("service_slow", "clear")
    evict = Kind("host", [Premise("service_errors", "firing"), unmet])
    readmit = Kind("host", [Premise("service_errors", "clear")], undoes="evict")
    story = Story(replace(REFERENCE, actions=actions | {"evict": evict, "readmit": readmit}, rules={}))
    story.samples("latency_ms", 900, 3, {"service": "web", "host": "h0"})
    story.samples("hw_errors", 50, 3, {"host": "h0"})
    story.until("drain_host", "done")
    deployed_at = story.time
    story.wait(1)
    story.errors(0.1, 3, ["h0"])
    story.deploy("v2")
    story.errors(0.03, samples_between, ["h0"])
    story.deploy("v2", ago_s=story.time - deployed_at)
    story.samples("hw_errors", 0, 3, {"host": "h0"})
    story.wait(10)
    assert "OTHER_CAUSE" not in judge(story.record()).broken
