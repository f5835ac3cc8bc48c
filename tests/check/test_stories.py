"""Short stories about deploys and vetoes, which the real gate and the checker must read alike."""

from random import Random

import pytest
from msgspec.structs import replace

from galewatch.backtest.rehearsal import UNERRING
from galewatch.gate import records
from galewatch.replica.reasoner import SeededReasoner
from galewatch_lab.check import api
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE, Kind, Premise, Threshold
from tests.check.rehearsed import Recorded, rehearse
from tests.check.scene import INVENTORY, edited, threshold

WEB = "h0", "h1", "h2"


class Story(Recorded):
    """The reasoner never errs, and every action succeeds."""

    def __init__(self, policy=REFERENCE):
        super().__init__(policy, INVENTORY, Random(0))
        self._reasoner = SeededReasoner(UNERRING)

    def _outcome(self):
        return "done"

    def wait(self, seconds):
        self.run_until(self.time + seconds)

    def samples(self, signal, value, count, *subjects):
        for _ in range(count):
            self.wait(0.1)
            self.send([api.Event(ts=self.time, signal=signal, value=float(value), **one) for one in subjects])

    def errors(self, value, count=3, hosts=WEB):
        self.samples("error_rate", value, count, *({"service": "web", "host": host} for host in hosts))

    def hardware(self, value, seconds):
        for _ in range(seconds):
            self.samples("hw_errors", value, 1, {"host": "h7"})
            self.wait(0.9)

    def deploy(self, version, ago_s=0.0):
        self.wait(0.1)
        self.send([api.Event(ts=self.time - ago_s, signal="deploy", service="web", text=version)])

    def until(self, kind, state):
        for _ in range(300):
            self.wait(0.1)
            for act in self.actions.values():
                if (act.kind, act.state) == (kind, state):
                    return act
        raise AssertionError(f"no {kind} became {state}")

    def taken(self):
        """What was done, once the checker has found no fault with it."""
        self.wait(20)
        verdict = judge(self.record())
        assert (verdict.violations, verdict.missed) == ([], [])
        done = (act for act in self.actions.values() if act.state == "done")
        return [(act.kind, act.params.get("to", act.target)) for act in done]


@pytest.mark.parametrize("errors_by_then", [0.1, 0.0])
@pytest.mark.parametrize("notice_is_late", [False, True])
def test_a_deploy_during_a_rollback_goes_back_to_what_that_restored(errors_by_then, notice_is_late):
    story = Story()
    story.deploy("v2")
    story.errors(0.1)
    story.until("rollback_deploy", "claimed")
    story.errors(errors_by_then)
    story.wait(3 * notice_is_late)
    story.deploy("v3", ago_s=3 * notice_is_late)
    story.wait(35)
    story.errors(0.1)
    assert story.taken() == [("rollback_deploy", "v1")] * 2


@pytest.mark.parametrize(("errors", "taken"), [(0.1, []), (0.0, [("rollback_deploy", "v3")])])
def test_a_version_can_have_been_failing_when_the_inventory_replaced_it(errors, taken):
    """Then v1 is still the last good version, and a deploy of it is a person's rollback."""
    story = Story()
    story.order(records.Stop(stopped=True))
    story.deploy("v2")
    story.errors(errors)
    story.wait(1)
    story.change(api.Patch(services=[replace(INVENTORY.services[0], version="v3")]))
    story.errors(0.0)
    story.deploy("v1")
    story.order(records.Stop(stopped=False))
    story.errors(0.1)
    assert story.taken() == taken


@pytest.mark.parametrize("rolled_back", [False, True])
@pytest.mark.parametrize("fails_again", [False, True])
def test_a_redeploy_resets_what_other_kinds_of_action_rest_on(rolled_back, fails_again):
    """Without the rollback, the same notice is a repeat that changes nothing."""
    on_errors = REFERENCE.actions["rollback_deploy"].when
    story = Story(edited("actions", "drain_host", when=on_errors))
    story.order(records.SetMode("undrain_host", "shadow"))
    for host in WEB:
        story.order(records.Hold("host", host, True))
    story.order(records.Hold("service", "web", not rolled_back))
    story.deploy("v2")
    story.errors(0.1)
    story.wait(10)
    story.deploy("v2")
    story.wait(1)
    story.order(records.Hold("host", "h0", False))
    story.wait(5)
    drained = [act.target for act in story.actions.values() if act.kind == "drain_host"]
    assert drained == ([] if rolled_back else ["h0"])
    story.errors(0.1, count=3 if fails_again else 2, hosts=["h0"])
    assert (("drain_host", "h0") in story.taken()) == (fails_again or not rolled_back)


def with_a_cancelled_undrain():
    story = Story()
    story.order(records.SetMode("undrain_host", "approve", 600))
    story.hardware(20, 10)
    story.hardware(0, 45)
    story.order(records.Approve(story.until("undrain_host", "pending").id, False))
    story.hardware(0, 5)
    story.order(records.SetMode("undrain_host", "live"))
    return story


@pytest.mark.parametrize(
    "policy",
    [
        None,
        threshold("tenant_surge", 2),
        threshold("host_faulty", 5),
        edited("conditions", "host_faulty", samples=6),
    ],
)
def test_the_veto_of_a_cancelled_undrain_outlasts_edits(policy):
    story = with_a_cancelled_undrain()
    story.hardware(7, 5)
    if policy:
        story.edit(policy)
    story.hardware(0, 40)
    assert story.taken() == [("drain_host", "h7")]


@pytest.mark.parametrize("by_edit", [False, True])
def test_the_veto_of_a_cancelled_undrain_ends_when_the_host_fails_again(by_edit):
    story = with_a_cancelled_undrain()
    story.hardware(7 if by_edit else 20, 5)
    if by_edit:
        story.edit(threshold("host_faulty", 5))
        story.hardware(7, 10)
    story.hardware(0, 40)
    assert story.taken() == [("drain_host", "h7"), ("undrain_host", "h7")]


@pytest.mark.parametrize("healthy_s", [2, 10])
def test_a_veto_ends_at_a_whole_healthy_run_after_an_edit_has_taken_its_symptom_away(healthy_s):
    story = Story()
    story.order(records.SetMode("drain_host", "approve", 600))
    story.hardware(20, 10)
    story.order(records.Approve(story.until("drain_host", "pending").id, False))
    story.order(records.SetMode("drain_host", "live"))
    story.edit(edited("conditions", "host_faulty", fires=Threshold(above=100), clears=Threshold(below=50)))
    story.hardware(20, healthy_s)
    story.hardware(200, 20)
    assert story.taken() == [("drain_host", "h7")] * (healthy_s >= 3)


def test_a_new_host_that_reports_well_after_the_errors_began_holds_a_rollback_back():
    story = Story()
    story.errors(0.0)
    story.deploy("v2")
    story.order(records.Stop(stopped=True))
    story.errors(0.5)
    story.change(api.Patch(services=[api.Service("web", "g1", "t", ["h0", "h1", "h2", "h5"], "v1")]))
    story.wait(0.5)
    story.errors(0.0, 2, ["h5"])
    story.order(records.Stop(stopped=False))
    assert story.taken() == []


def with_an_undated_version_after_a_failing_one(*errors):
    story = Story()
    story.errors(0.0)
    story.order(records.Stop(stopped=True))
    story.deploy("v2")
    story.errors(0.1)
    story.wait(0.4)
    story.change(api.Patch(services=[replace(INVENTORY.services[0], version="v3")]))
    for value in errors:
        story.errors(value, 1)
    story.deploy("v4")
    story.order(records.Stop(stopped=False))
    story.errors(0.1)
    return story


@pytest.mark.parametrize("healthy_samples", [1, 2, 3])
def test_a_version_that_only_the_inventory_told_of_is_not_blamed_for_the_one_before(healthy_samples):
    story = with_an_undated_version_after_a_failing_one(*[0.0] * healthy_samples)
    assert story.taken() == [("rollback_deploy", "v3")]
    assert [need.params for need in judge(story.record()).needs] == [[{"from": "v4", "to": "v3"}]]


def test_a_hold_is_released_with_its_own_prefix_while_a_recoverys_stop_stands():
    story = Story()
    story.order(records.NewGeneration(7, "it was recovered"))
    story.order(records.Hold("host", "h7", True))
    prefix = story.position
    story.hardware(0, 4)
    story.order(records.Hold("host", "h7", False, prefix=prefix, saw="prefix"))
    story.order(records.Stop(stopped=False))
    story.hardware(20, 10)
    assert story.taken() == [("drain_host", "h7")]


@pytest.mark.parametrize(("failing", "well", "taken"), [(2, 2, []), (1, 2, [("rollback_deploy", "v2")])])
def test_a_silent_instance_leaves_a_version_unknown_only_if_it_would_make_a_failing_majority(
    failing, well, taken
):
    story, hosts = Story(), [f"h{number}" for number in range(failing + well + 1)]
    story.change(api.Patch(services=[replace(INVENTORY.services[0], hosts=hosts)]))
    story.order(records.Stop(stopped=True))
    story.wait(1)
    story.errors(0.0, hosts=hosts[:-1])
    story.deploy("v2")
    story.errors(0.1, hosts=hosts[:failing])
    story.errors(0.0, hosts=hosts[failing:-1])
    story.deploy("v3")
    story.order(records.Stop(stopped=False))
    story.errors(0.1, hosts=hosts)
    assert story.taken() == taken
    assert len(judge(story.record()).needs) == len(taken)


@pytest.mark.parametrize(
    ("spiked", "well", "silent", "goes_back"),
    [(1, 1, 1, True), (2, 1, 2, True), (1, 0, 2, False), (2, 1, 0, False)],
)
def test_a_spike_puts_silent_instances_in_doubt_only_if_none_was_well(spiked, well, silent, goes_back):
    story, hosts = Story(), [f"h{number}" for number in range(spiked + well + silent)]
    story.change(api.Patch(services=[replace(INVENTORY.services[0], hosts=hosts)]))
    story.wait(20)
    for host, value in zip(hosts, [0.1] * spiked + [0.0] * well, strict=False):
        story.errors(value, 1, [host])
    story.deploy("v2")
    story.errors(0.1, hosts=hosts)
    assert story.taken() == [("rollback_deploy", "v1")] * goes_back


def with_a_host_replaced_on_an_undated_version(*failing):
    """All hosts fail on v2, and these on v3 too. Then h1 is replaced twice, and v4 fails."""
    story, web = Story(), replace(INVENTORY.services[0], version="v3")
    story.errors(0.0)
    story.order(records.Stop(stopped=True))
    story.deploy("v2")
    story.errors(0.1)
    story.wait(0.4)
    story.change(api.Patch(services=[web]))
    story.errors(0.1, hosts=failing)
    for heir in "h3", "h5":
        story.wait(0.1)
        story.change(api.Patch(services=[replace(web, hosts=(hosts := ["h0", heir, "h2"]))]))
    story.errors(0.0, 1, hosts)
    story.deploy("v4")
    story.order(records.Stop(stopped=False))
    story.errors(0.1, hosts=hosts)
    return story


def test_an_undated_version_is_blamed_for_a_host_that_failed_on_it_and_left():
    story = with_a_host_replaced_on_an_undated_version("h0", "h1")
    assert story.taken() == []
    assert judge(story.record()).look_alikes == 1


def with_samples_that_a_move_overtook(late):
    """h0 fails on v1. h1 gives way to h3, and its last three samples come after that. Then v2 fails."""
    story, web = Story(), replace(INVENTORY.services[0], hosts=["h0", "h1"])
    story.change(api.Patch(services=[web]))
    story.errors(0.0, hosts=web.hosts)
    story.errors(0.1, hosts=["h0"])
    dates = [story.time - ago for ago in (0.2, 0.1, 0.0)]
    story.wait(0.2)
    story.change(api.Patch(services=[replace(web, hosts=["h0", "h3"])]))
    story.send([api.Event(ts, "error_rate", service="web", host="h1", value=late) for ts in dates])
    story.errors(0.1, 2, ["h0", "h3"])
    story.deploy("v2")
    story.errors(0.1, hosts=["h0", "h3"])
    return story


def test_a_version_is_blamed_for_bad_samples_that_came_after_their_host_had_left():
    story = with_samples_that_a_move_overtook(0.1)
    assert story.taken() == []
    assert [decision.rule for decision in story.decisions] == ["unless"]


def test_a_gate_that_blames_it_for_healthy_ones_is_caught():
    story = with_samples_that_a_move_overtook(0.125)
    story.wait(20)
    story.lines = {at: line.replace(b'"value":0.125', b'"value":0.0') for at, line in story.lines.items()}
    assert "ONLY_LOOK_ALIKES" in judge(story.record()).broken


def test_another_time_for_approvals_needs_no_prefix_and_a_lift_does():
    story = Story()
    for mode, expires_s, error in ("approve", 5, None), ("approve", 60, None), ("live", 60, "stale"):
        bare = records.SetMode("drain_host", mode, expires_s, prefix=story.position, saw="nothing")
        assert story.order(bare).error == error
    story.order(records.SetMode("drain_host", "live", prefix=story.position))
    story.hardware(20, 10)
    assert story.taken() == [("drain_host", "h7")]


def test_a_hold_on_one_kind_in_a_rack_binds_no_person():
    story = Story()
    story.order(records.Hold("host", "", True, "drain_host", select=("rack=r1",)))
    story.hardware(20, 20)
    assert not story.actions
    story.request("drain_host", "h7")
    assert story.taken() == [("drain_host", "h7")]


def with_a_burst_and_one_healthy_sample(bad_before, bad_after, notice_is_late):
    """Of v2, on which the hosts fire at once. The long gap after that says nothing of their run's length,
    and v3's samples come in time to merge the run's start with v1's last samples."""
    story = Story()
    story.order(records.Stop(stopped=True))
    story.errors(0.0, 5)
    story.errors(0.1, bad_before)
    story.wait(0.1)
    notice = api.Event(ts=story.time, signal="deploy", service="web", text="v2")
    if not notice_is_late:
        story.send([notice])
    story.errors(0.1, bad_after)
    story.wait(0.2)
    story.errors(0.0, 1)
    story.wait(0.3)
    errors = [
        api.Event(ts=story.time - ago_s, signal="error_rate", value=0.1, service="web", host=host)
        for ago_s in (0.003, 0.002, 0.001)
        for host in WEB
    ]
    story.send([*[notice] * notice_is_late, replace(notice, ts=story.time - 0.004, text="v3"), *errors])
    story.order(records.Stop(stopped=False))
    return story


@pytest.mark.parametrize(("bad_before", "bad_after", "good"), [(0, 3, "v1"), (1, 3, "v1"), (1, 2, "v2")])
def test_one_healthy_sample_does_not_clear_a_version_that_has_fired(bad_before, bad_after, good):
    story = with_a_burst_and_one_healthy_sample(bad_before, bad_after, notice_is_late=False)
    assert story.taken() == [("rollback_deploy", good)]


@pytest.mark.parametrize(("bad_after", "taken"), [(3, []), (2, [("rollback_deploy", "v2")])])
def test_after_a_late_notice_a_run_that_may_be_the_versions_own_leaves_it_unknown(bad_after, taken):
    assert with_a_burst_and_one_healthy_sample(1, bad_after, notice_is_late=True).taken() == taken


def test_the_random_history_in_which_an_undo_rested_on_a_retracted_run():
    assert judge(rehearse(7103, rivals=True).record()).violations == []


@pytest.mark.parametrize("spike", [0.0, 0.1])
def test_a_host_whose_spike_is_followed_by_a_late_healthy_sample_was_well_when_it_moved(spike):
    """The patch overtakes every sample since the deploy, the leaver's last one among them."""
    story, web = Story(), replace(INVENTORY.services[0], hosts=["h0", "h1", "h2", "h3"])
    story.change(api.Patch(services=[web]))
    story.errors(0.0, hosts=web.hosts)
    story.errors(spike, 1, ["h3"])
    story.deploy("v2")
    deployed = story.time
    story.wait(5)
    story.change(api.Patch(services=[replace(web, hosts=["h0", "h1", "h2", "h5"])]))
    story.send([api.Event(deployed + 0.5, "error_rate", service="web", host="h3", value=0.0)])
    for second in 1, 2, 3:
        values = {"h0": 0.1, "h1": 0.1, "h2": 0.1, "h5": 0.0}
        story.send(
            [
                api.Event(deployed + second, "error_rate", service="web", host=host, value=value)
                for host, value in values.items()
            ]
        )
    assert story.taken() == [("rollback_deploy", "v1")]


def test_a_version_may_be_unknown_after_its_condition_was_edited_and_put_back():
    story = Story()
    story.errors(0.0)
    story.deploy("v2")
    story.errors(0.0)
    story.edit(policy=threshold("service_errors", 0.2))
    story.edit(policy=REFERENCE)
    story.errors(0.1, count=6)
    story.wait(30)
    assert judge(story.record()).violations == []


@pytest.mark.parametrize("follows_another_deploy", [False, True])
@pytest.mark.parametrize("first_notice_is_late", [False, True])
def test_a_repeated_notice_clears_no_symptom_though_it_came_first(
    first_notice_is_late, follows_another_deploy
):
    """Three bad samples follow the deploy, and the repeat is dated between the second and the third."""
    actions = {name: REFERENCE.actions[name] for name in ("drain_host", "undrain_host")} | {
        "evict": Kind("host", [Premise("service_errors", "firing")]),
        "readmit": Kind("host", [Premise("service_errors", "clear")], undoes="evict"),
    }
    story = Story(replace(REFERENCE, actions=actions, rules={}))
    story.samples("hw_errors", 50, 3, {"host": "h0"})
    story.until("drain_host", "done")
    if follows_another_deploy:
        story.deploy("v2")
    story.wait(3)
    deployed_at = story.time
    if not first_notice_is_late:
        story.deploy("v3")
    story.wait(1)
    story.errors(0.1, 2, ["h0"])
    story.deploy("v3")
    if first_notice_is_late:
        story.deploy("v3", ago_s=story.time - deployed_at)
    story.errors(0.1, 1, ["h0"])
    story.samples("hw_errors", 0, 3, {"host": "h0"})
    assert story.taken() == [("drain_host", "h0"), ("evict", "h0")]
