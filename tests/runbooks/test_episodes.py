"""An episode owns its steps, and a ladder that halts pages."""

import pytest

from galewatch.gate import records
from galewatch_compat import steps
from galewatch_lab.simulation.run import Scope, simulate
from tests.gate.rig import WORKERS
from tests.gate.upgrade.test_labels_after_an_upgrade import reopened
from tests.runbooks.test_ladders import REBOOT, RESTART
from tests.runbooks.test_outcomes import FAULTY, WHEN, go_on, no_better, rig_with

WELL = "target: host, when: [{condition: bad, is: clear}]"
UNDRAIN = f"undrain: {{{WELL}, undoes: drain}}"


def ladder(*kinds):
    afters = ["null", *kinds]
    lines = [f"{kind}: {{{WHEN}, settles_s: 2, after: {afters[at]}}}" for at, kind in enumerate(kinds)]
    return lines + [UNDRAIN] * ("drain" in kinds)


def edit(rig, *kinds):
    return rig.configure((FAULTY + "".join(f"  {kind}\n" for kind in kinds)).encode())


def climb(rig, rounds=3):
    """Lets the agent take whatever it will while h1 stays bad. Returns all that has been taken."""
    for _ in range(rounds):
        for kind, declared in rig.gate.world.policy.actions.items():
            if not declared.undoes and rig.vote(kind, "h1") and rig.live:
                rig.finish()
        go_on(rig, 8)
    return [act.kind for act in rig.acts.values() if act.state in ("done", "failed")]


def running(rig, kind):
    rig.vote(kind, "h1")
    rig.claim(act := rig.last_act())
    return act


@pytest.mark.parametrize(
    ("first", "result"),
    [("drain", "refused"), ("drain", "failed"), ("drain", "overruled"), ("kick", "refused")],
)
def test_a_refused_step_or_half_a_drain_halts_the_ladder_and_pages_until_the_recovery(first, result):
    rig = rig_with(*ladder(first, "reboot"))
    rig.result(running(rig, first), result)
    assert (climb(rig), no_better(rig)) == ([first], [f"no better {first}"])
    rig.heal("h1")
    rig.wait(0)
    assert no_better(rig) == []


def test_the_ladder_goes_on_once_a_person_has_finished_half_a_drain():
    rig = rig_with(*ladder("drain", "reboot"))
    rig.result(act := running(rig, "drain"), "failed")
    rig.record(records.Resolve(act.id, "done"))
    assert climb(rig) == ["drain", "reboot"]


@pytest.mark.parametrize("rounds", [0, 2])
def test_a_persons_undo_of_any_earlier_step_halts_the_ladder(rounds):
    rig = rig_with(*ladder("drain", "kick", "reboot"))
    rig.do("drain", "h1")
    before = climb(rig, rounds)
    rig.request("undrain", "h1")
    rig.finish()
    assert climb(rig) == [*before, "undrain"]
    assert "drain was undone by ann" in rig.pages[f"no better {before[-1]}"].summary


def test_a_step_that_awaits_approval_is_cancelled_when_someone_reopens_the_host():
    rig = rig_with(*ladder("drain", "reboot"))
    rig.record(records.SetMode("reboot", "approve"))
    climb(rig, 1)
    drain = rig.last_act()
    assert rig.vote("reboot", "h1") == ["act"]
    rig.record(records.Reverted(drain.id, "drain", "h1", "someone reopened the node"))
    assert (rig.last_act().state, no_better(rig)) == ("cancelled", ["no better drain"])


def test_a_vetoed_next_step_pages():
    rig = rig_with(*ladder("kick", "reboot"))
    climb(rig, 1)
    rig.vote("reboot", "h1")
    rig.record(records.Approve(rig.last_act().id, False, author="ann"))
    assert no_better(rig) == ["no better kick"]


@pytest.mark.parametrize(
    "edited",
    [
        ladder("save", "kick", "reboot"),
        ladder("kick", "save", "reboot"),
        ladder("reboot", "kick", "save"),
        ladder("kick", "save") + ladder("reboot"),
    ],
)
def test_neither_an_edit_nor_its_reversal_repeats_a_step_or_ends_the_paging(edited):
    rig = rig_with(*ladder("kick", "reboot"))
    climb(rig)
    edit(rig, *edited)
    assert no_better(rig)
    rig.record(records.SetMode("save", "live", prefix=rig.head))
    assert climb(rig) == ["kick", "reboot", "save"]
    edit(rig, *ladder("kick", "reboot", "save"))
    assert climb(rig) == ["kick", "reboot", "save"] and no_better(rig)


def test_an_action_that_an_edit_makes_a_later_step_keeps_its_page():
    rig = rig_with(f"reboot: {{{WHEN}}}")
    rig.do("reboot", "h1")
    go_on(rig, 80)
    edit(rig, *ladder("kick", "reboot"))
    assert no_better(rig) == ["no better reboot"]


def test_a_halted_step_cannot_be_renamed_but_can_be_dropped():
    rig = rig_with(*ladder("kick", "reboot"))
    rig.result(running(rig, "kick"), "refused")
    assert "still has the symptom that it had kick for" in edit(rig, *ladder("nudge", "reboot")).message
    assert edit(rig, *ladder("reboot")).error is None


def test_a_kind_that_someone_reverted_cannot_be_renamed_until_its_symptom_has_gone():
    rig = rig_with(*ladder("drain"))
    rig.do("drain", "h1")
    rig.record(records.Reverted(rig.last_act().id, "drain", "h1", "someone reopened the node"))
    rig.record(records.Hold("host", "h1", True))
    assert "still has the symptom" in edit(rig, *ladder("evacuate")).message
    rig.heal("h1")
    assert edit(rig, *ladder("evacuate")).error is None


def test_the_later_steps_are_remembered_when_the_first_is_dropped():
    rig = rig_with(*ladder("kick", "reboot", "fence"))
    climb(rig)
    rig.record(records.Resolve(next(iter(rig.acts)), "done"))
    assert edit(rig, *ladder("reboot", "fence")).error is None
    assert (climb(rig), no_better(rig)) == (["kick", "reboot", "fence"], ["no better fence"])


def test_a_step_that_a_person_asks_for_while_it_runs_is_not_taken_again():
    rig = rig_with(*ladder("kick", "reboot"))
    climb(rig, 1)
    act = running(rig, "reboot")
    assert rig.request("reboot", "h1").outcome == "merged"
    rig.result(act, "done")
    assert (climb(rig), no_better(rig)) == (["kick", "reboot"], ["no better reboot"])


def interrupted(result):
    rig = rig_with(RESTART, REBOOT)
    act = running(rig, "restart")
    rig.record(records.Stop(stopped=True))
    rig.result(act, result)
    rig.record(records.Stop(stopped=False, prefix=rig.head))
    return rig, act


def test_a_step_that_outran_a_stop_is_judged_and_followed_as_usual():
    rig, act = interrupted("done")
    assert climb(rig) == ["restart", "reboot"] and (act.number, "did_not_help") in rig.judged


def test_a_step_that_a_stop_cut_short_pages_and_is_taken_again_once_it_is_known_to_have_left_nothing():
    rig, act = interrupted("failed")
    assert (climb(rig, 1), no_better(rig)) == (["restart"], ["no better restart"])
    rig.record(records.Resolve(act.id, "failed"))
    assert climb(rig) == ["restart", "restart", "reboot"]


def test_a_last_step_pages_though_it_has_an_undo():
    rig = rig_with(*ladder("kick", "drain"))
    assert (climb(rig), no_better(rig)) == (["kick", "drain"], ["no better drain"])


def test_a_first_step_pages_if_its_symptom_returns_before_it_has_been_undone():
    rig = rig_with(*ladder("drain", "reboot"))
    climb(rig, 1)
    rig.heal("h1")
    rig.wait(0)
    assert (climb(rig), no_better(rig)) == (["drain"], ["no better drain"])


def test_a_step_pages_if_a_person_has_the_next_in_force_already():
    rig = rig_with(*ladder("kick", "drain"))
    rig.request("drain", "h1")
    rig.finish()
    assert (climb(rig), no_better(rig)) == (["drain", "kick"], ["no better kick"])


@pytest.mark.parametrize(("result", "taken"), [("done", ["kick", "reboot"]), ("refused", ["kick"])])
def test_an_episode_of_0_8_0_goes_on_or_halts_by_todays_rules(monkeypatch, result, taken):
    def as_0_8_0_stored_it(state):
        for outcome_check in state["arbiter"]["targets"]["host:h1"]["trials"]:
            del outcome_check[9:]
        steps.drop_working_state(state)

    rig = rig_with(*ladder("kick", "reboot"))
    rig.result(running(rig, "kick"), result)
    monkeypatch.setattr(steps, "upgrade", as_0_8_0_stored_it)
    reopened(rig)
    for name in WORKERS:
        rig.record(records.Join(name, "s"))
    assert (climb(rig), no_better(rig)) == (taken, [f"no better {taken[-1]}"])


@pytest.mark.parametrize("seed", [0, 17])
def test_ladders_and_drains_keep_their_rules_under_random_edits_and_orders(seed):
    outcome = simulate(Scope.EPISODES, seed)
    assert outcome.failure is None
    assert outcome.marks["checked whether a step was repeated"]
