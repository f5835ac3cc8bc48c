"""The gate and the checker disagreed about these random rehearsals. Each test names the check that breaks.

A seed takes another course whenever timing changes, so each is cut down to a story, or kept as a record.
"""

import shutil
from pathlib import Path

from msgspec.structs import replace

from galewatch.gate import records
from galewatch_lab.check import api
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE, Budget, Kind, Premise
from galewatch_lab.check.record import Record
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


@with_control("is_relabelled", False, True, "3360: any patch of a failing service counts as a departure")
def test_3360_a_reset_frees_a_reboots_place_though_the_service_was_relabelled(is_relabelled):
    """From seed 119. The rebooted host is also drained, and h4 awaits its place."""
    actions = {name: REFERENCE.actions[name] for name in ("drain_host", "undrain_host")}
    reboot = Kind("host", [Premise("service_errors", "firing", 0.3)])
    rules = {"one_at_a_time": Budget(action="reboot", per="fleet", share=0, at_least=1)}
    story = Story(replace(REFERENCE, actions=actions | {"reboot": reboot}, rules=rules))
    story.change(api.Patch(services=[replace(PAIR, hosts=["h0", "h4"])]))

    def report(seconds):
        for _ in range(seconds):
            story.wait(0.8)
            story.samples("error_rate", 0.1, 1, {"service": "pair", "host": "h4"})
            story.samples("error_rate", 0, 1, {"service": "pair", "host": "h0"})

    story.samples("hw_errors", 20, 3, {"host": "h0"})
    story.wait(6)
    story.errors(0.1, hosts=["h0"])
    story.wait(10)
    story.order(records.Hold("host", "h0", True))
    report(5)
    given(outcomes(story, "h4") == ["blocked"])
    if is_relabelled:
        story.change(api.Patch(services=[replace(WEB, labels={"role": "web"})]))
    story.deploy("v2")
    report(20)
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


@with_control("later_samples", 1, 6, "3843: the gate forgets a version's only sample, and passes over it")
def test_3843_a_version_whose_only_sample_is_a_latency_is_judged_alike_later(later_samples):
    """From seed 115. v2 runs for 1.6 s. The rollback of v3 goes to v2, or to v1 once h2 has sent more."""
    slow = [(at_s, "latency_ms", "h2", 900.0) for at_s in (80, 83, 86, 89)]
    slow += [(at_s, "latency_ms", "h2", 900.0) for at_s in (95, 104, 107, 110, 113, 122)[:later_samples]]
    errors = [(1, "error_rate", "h0", 0.1), (88, "error_rate", "h1", 0.0)]
    errors += [(at_s, "error_rate", "h1", 0.1) for at_s in (96, 103, 111)]
    errors += [(at_s, "error_rate", "h2", 0.1) for at_s in (104.5, 112, 120)]
    story = Story()
    start = story.time
    events = [
        api.Event(start + at_s, signal, "web", host, value=value)
        for at_s, signal, host, value in slow + errors
    ]
    events += [
        api.Event(start + at_s, "deploy", "web", text=text) for at_s, text in ((88.9, "v2"), (90.5, "v3"))
    ]
    for event in sorted(events, key=lambda event: event.ts):
        story.run_until(event.ts + 0.3)
        story.send([event])
    story.run_until(start + 140)
    given(outcomes(story, "web") == ["act"])
    assert judge(story.record()).violations == []


@with_control("was_restored", False, True, "3844: a silent newcomer makes a restored version unknown")
def test_3844_a_restored_version_is_good_though_one_host_of_four_is_new_and_silent(was_restored):
    """From a long run on real processes."""
    story = Story()

    def report(times, errors):
        for _ in range(times):
            story.wait(5)
            story.errors(errors, 1)

    story.errors(0.0)
    if was_restored:
        story.deploy("v2")
        story.errors(0.1)
        story.until("rollback_deploy", "done")
    report(10, 0.0)
    story.change(api.Patch(services=[replace(WEB, hosts=[*WEB.hosts, "h3"])]))
    report(4, 0.0)
    story.deploy("v3")
    report(8, 0.1)
    assert_needs_were_met(story)
