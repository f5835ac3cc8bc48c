"""Real executors against a real gate, with a target that the test plays."""

import random
from unittest.mock import Mock

import pytest

from galewatch.actuators.base import ActuatorReply, Outcome
from galewatch.cluster.config import Machine
from galewatch.executor.core import Executor
from galewatch.gate import records
from galewatch.gate.state.actions import ATTEMPTS_MAX
from galewatch.gate.work import ExecutorWork
from tests.gate.rig import Rig

OLD, NEW = "http://old", "http://new"


class Scene:
    """One drain, and an executor in each of three zones."""

    def __init__(self):
        self.rig = Rig()
        self.set_actuator(OLD)
        self.rig.request("drain_host", "h5")
        self.executors = {zone: self.executor(zone) for zone in range(3)}
        self.usable = {zone: {OLD, NEW} for zone in self.executors}
        self.made, self._waiting, self._seen, self._now = [], [], {}, 0

    @staticmethod
    def executor(zone):
        return Executor(Machine(f"n{zone}", "localhost", 1, zone, True), "x")

    @property
    def act(self):
        return self.rig.last_act()

    @property
    def claimant(self):
        return int(self.act.claimant[1])

    def set_actuator(self, value):
        self.setting = value
        self.rig.record(records.Setting("actuator", value))

    def calls(self, verb):
        return [(call.attempt.attempt, call.actuator) for _, call in self.made if call.verb == verb]

    def run(self, answer, seconds=120):
        """`answer(zone, call, now)` gives an outcome or a reply, or nothing to keep the call waiting."""
        for _ in range(int(seconds * 10)):
            self._now = now = self._now + 0.1
            for zone, executor in self.executors.items():
                self._step(zone, executor, now)
            for zone, call in list(self._waiting):
                if zone in self.executors and (reply := answer(zone, call, now)):
                    self._waiting.remove((zone, call))
                    self.executors[zone].learn(
                        call, reply if isinstance(reply, ActuatorReply) else ActuatorReply(reply), now
                    )
        return self

    def show(self, zone):
        if self._seen.get(zone) != (index := len(self.rig.entries)):
            self._seen[zone], settings = index, {"actuator": self.setting}
            work = ExecutorWork(
                index,
                index,
                False,
                [self.rig.acts[self.act.id]],
                settings,
                0,
                [0, 1, 2],
                3,
                time=self.rig.gate.clock.time,
            )
            self.executors[zone].see(work, self._now)

    def _step(self, zone, executor, now):
        self.show(zone)
        steps, calls = executor.step(now, self.usable[zone])
        for step in steps:
            self.rig.record(step)
        for call in calls:
            if executor.still_wants(call):
                self.made.append((zone, call))
                self._waiting.append((zone, call))
            else:
                executor.learn(call, ActuatorReply(Outcome.UNSENT), now)


def answers(execute, settle):
    return lambda _, call, __: execute if call.verb == "execute" else settle


def test_an_unknown_outcome_is_asked_about_rarely():
    scene = Scene().run(answers(Outcome.LOST, Outcome.CANNOT_SETTLE))
    assert (scene.act.state, scene.calls("execute")) == ("unknown", [(1, OLD)])
    assert 2 <= len(scene.calls("settle")) <= 18


def test_a_late_answer_from_a_target_that_cannot_settle_ends_the_action():
    scene = Scene().run(
        lambda _, call, now: Outcome.CANNOT_SETTLE if call.verb == "settle" else now > 40 and Outcome.DONE
    )
    assert (scene.act.state, scene.calls("execute")) == ("done", [(1, OLD)])
    assert scene.calls("settle")


@pytest.mark.parametrize("void_answered_at", [0, 30])
def test_a_hanging_call_is_voided_and_tried_again_even_if_it_is_refused_first(void_answered_at):
    def answer(_, call, now):
        if call.verb == "settle":
            return now > void_answered_at and Outcome.VOID
        return Outcome.DONE if call.attempt.attempt == 2 else now > 20 and Outcome.REFUSED

    scene = Scene().run(answer)
    assert (scene.act.state, scene.calls("execute")) == ("done", [(1, OLD), (2, OLD)])


@pytest.mark.parametrize("claimant_dies", [False, True])
def test_only_the_actuator_that_got_an_attempt_settles_it(claimant_dies):
    scene = Scene().run(answers(Outcome.LOST, Outcome.LOST), 1)
    scene.set_actuator(NEW)
    if claimant_dies:
        del scene.executors[scene.claimant]
    scene.run(lambda _, call, __: Outcome.DONE if call.actuator == OLD else Outcome.VOID)
    assert (scene.act.state, {call.actuator for _, call in scene.made}) == ("done", {OLD})


def test_the_attempt_after_a_void_goes_to_the_new_actuator():
    scene = Scene().run(answers(Outcome.LOST, Outcome.LOST), 1)
    scene.set_actuator(NEW)
    scene.run(answers(Outcome.DONE, Outcome.VOID))
    assert (scene.act.state, scene.calls("execute")) == ("done", [(1, OLD), (2, NEW)])


@pytest.mark.parametrize("claimant_dies", [False, True])
def test_a_void_after_the_target_said_it_started_allows_no_other_attempt(claimant_dies):
    scene = Scene().run(answers(Outcome.RUNNING, None), 0.5)
    if claimant_dies:
        del scene.executors[scene.claimant]
    scene.run(answers(Outcome.RUNNING, Outcome.VOID))
    assert (scene.act.state, scene.calls("execute")) == ("unknown", [(1, OLD)])
    assert scene.run(answers(None, Outcome.DONE)).act.state == "done"


@pytest.mark.parametrize("reaches", range(3))
def test_the_one_machine_that_reaches_the_target_gets_the_work(reaches):
    def answer(zone, *_):
        if zone != reaches:
            scene.usable[zone] = set()
        return Outcome.DONE if zone == reaches else Outcome.UNSENT

    scene = Scene()
    assert scene.run(answer, 10).act.state == "done"
    assert len(scene.made) <= 3


@pytest.mark.parametrize("bad", range(3))
def test_a_machine_whose_calls_are_all_lost_does_not_keep_the_action(bad):
    good = answers(Outcome.DONE, Outcome.VOID)
    scene = Scene().run(lambda zone, call, now: Outcome.LOST if zone == bad else good(zone, call, now), 30)
    assert scene.act.state == "done"


def test_a_claimant_that_loses_the_target_lets_another_settle():
    scene = Scene().run(answers(Outcome.RUNNING, Outcome.RUNNING), 20)
    assert {zone for zone, _ in scene.made} == {scene.claimant}
    scene.usable[scene.claimant] = set()
    assert scene.run(answers(None, Outcome.DONE), 15).act.state == "done"


def test_a_busy_target_gets_a_new_attempt_after_the_wait_that_it_asked_for():
    def answer(_, call, __):
        if call.verb == "settle":
            return Outcome.VOID
        return Outcome.DONE if call.attempt.attempt > 1 else ActuatorReply(Outcome.DEFERRED, "429", wait_s=20)

    scene = Scene().run(answer, 19)
    assert len(scene.made) == 1
    assert (scene.run(answer).act.state, scene.calls("execute")) == ("done", [(1, OLD), (2, OLD)])


def test_a_busy_target_that_cannot_settle_is_not_tried_again():
    scene = Scene().run(answers(Outcome.DEFERRED, Outcome.CANNOT_SETTLE))
    assert (scene.act.state, scene.calls("execute")) == ("failed", [(1, OLD)])


def test_a_refusal_of_what_has_started_leaves_it_to_be_settled():
    def answer(_, call, now):
        if call.verb == "execute":
            return now > 20 and Outcome.REFUSED
        return Outcome.DONE if now > 25 else Outcome.RUNNING

    assert Scene().run(answer).act.state == "done"


def test_a_stop_between_the_claim_and_the_call_keeps_the_call_back():
    scene = Scene()
    executor = scene.executors[0]
    scene.show(0)
    scene.rig.record(executor.step(2, {OLD})[0][0])
    scene.show(0)
    (call,) = executor.step(2, {OLD})[1]
    scene.rig.record(records.Stop(True, author="ann"))
    scene.show(0)
    assert not executor.still_wants(call)
    executor.learn(call, ActuatorReply(Outcome.UNSENT), 2)
    scene._now = 2
    assert (scene.run(answers(Outcome.DONE, Outcome.DONE), 5).act.state, scene.made) == ("cancelled", [])


@pytest.mark.parametrize("claimant_dies", [False, True])
def test_a_running_action_is_aborted_and_never_settled_again(claimant_dies):
    scene = Scene().run(answers(Outcome.RUNNING, ActuatorReply(Outcome.RUNNING, "a budget holds web-1")), 10)
    assert scene.act.note == "a budget holds web-1"
    scene.rig.record(records.Hold("host", "h5", True, author="ann"))
    if claimant_dies:
        del scene.executors[scene.claimant]
    before = len(scene.made)
    scene.run(
        lambda _, call, __: call.verb == "abort" and ActuatorReply(Outcome.FAILED, "2 pods are left"), 15
    )
    assert {(call.verb, call.reason) for _, call in scene.made[before:]} == {("abort", scene.act.abort)}
    assert (scene.act.state, "2 pods are left" in scene.act.note) == ("failed", True)


def test_an_abort_reaches_the_target_though_the_claimant_never_hears_of_it():
    scene = Scene().run(answers(None, Outcome.RUNNING), 5)
    deaf, show = scene.claimant, scene.show
    scene.show = lambda zone: zone == deaf or show(zone)
    scene.rig.record(records.Hold("host", "h5", True, author="ann"))
    scene.run(lambda _, call, __: {"abort": Outcome.FAILED, "settle": Outcome.RUNNING}.get(call.verb), 12)
    assert scene.act.state == "failed"


def test_only_the_claimant_repeats_an_abort_that_the_target_ignores():
    scene = Scene().run(answers(Outcome.RUNNING, Outcome.RUNNING), 5)
    scene.rig.record(records.Hold("host", "h5", True, author="ann"))
    scene.run(answers(None, Outcome.RUNNING), 60)
    others = [zone for zone, call in scene.made if call.verb == "abort" and zone != scene.claimant]
    assert sorted(others) == sorted(scene.executors.keys() - {scene.claimant})


def test_a_machine_whose_calls_all_hang_does_not_keep_the_action():
    def answer(zone, call, now):
        if zone != sick:
            return Outcome.DONE if call.verb == "execute" else Outcome.VOID
        return call.verb == "settle" and now - asked.setdefault(id(call), now) > 13 and Outcome.LOST

    scene, asked = Scene().run(answers(None, None), 1), {}
    sick = scene.claimant
    assert scene.run(answer, 44).act.state == "done"


@pytest.mark.parametrize("claimant_dies", [False, True])
def test_only_a_renewal_is_a_sign_of_life_when_the_gate_keeps_listing_everything(claimant_dies):
    scene = Scene().run(answers(Outcome.RUNNING, Outcome.RUNNING), 3)
    if claimant_dies:
        del scene.executors[scene.claimant]
    for _ in range(6):
        scene._seen.clear()
        scene.run(answers(None, Outcome.RUNNING), 2)
    assert any(zone != scene.claimant for zone, _ in scene.made) == claimant_dies


def test_a_machine_whose_errors_all_differ_does_not_keep_the_action():
    def answer(zone, call, now):
        if zone == sick:
            return ActuatorReply(Outcome.LOST, f"the target answered 503: request {now}")
        return Outcome.DONE if call.verb == "execute" else Outcome.VOID

    scene = Scene().run(answers(None, None), 1)
    sick = scene.claimant
    assert scene.run(answer, 20).act.state == "done"


def restored(began):
    scene = Scene().run(answers(Outcome.RUNNING, Outcome.RUNNING), 3 * began)
    scene.rig.record(records.NewGeneration(7, "it is a copy"))
    scene.executors, scene.made = {zone: scene.executor(zone) for zone in scene.executors}, []
    scene._waiting.clear()
    return scene


@pytest.mark.parametrize("began", [False, True])
def test_a_restored_cluster_calls_no_target_until_it_is_resumed(began):
    scene = restored(began)
    scene.rig.record(records.Stop(True, author="ann"))
    assert scene.run(answers(None, Outcome.DONE)).made == []
    assert scene.act.state == ("unknown" if began else "claimed")
    scene.set_actuator(renewed := f"{OLD}#credentials=new")
    scene.usable = {zone: {OLD, renewed} for zone in scene.executors}
    scene.rig.record(records.Stop(False))
    assert (scene.run(answers(None, Outcome.DONE), 15).act.state, scene.calls("execute")) == ("done", [])
    assert {call.actuator for _, call in scene.made} == {renewed}


@pytest.mark.parametrize("ran", [1, 2, 7, ATTEMPTS_MAX, None])
@pytest.mark.parametrize("known", ["pending", "turned away", "voided"])
def test_a_restored_cluster_finds_the_attempt_that_ran_in_the_lost_history(known, ran):
    scene = Scene().run(answers(Outcome.DEFERRED, None), 0 if known == "pending" else 2)
    if known == "voided":
        scene.rig.result(scene.act, "void")
        ran = ran and max(ran, 2)
    first = scene.act.attempt
    scene.rig.record(records.NewGeneration(7, "it was recovered"))
    scene.rig.record(records.Stop(False))
    sent = scene.calls("execute")

    def answer(_, call, now):
        if round(now * 10) % 7 == 0:
            return Outcome.LOST
        if call.attempt.attempt != ran:
            return Outcome.VOID
        return Outcome.DONE if now > 30 else Outcome.RUNNING

    scene.run(answer, 60)
    in_force = scene.rig.gate.decider.targets[scene.act.key].in_force
    assert scene.calls("execute") == sent
    if ran:
        assert (scene.act.state, scene.act.attempt, list(in_force)) == ("done", ran, ["drain_host"])
    else:
        assert (scene.act.state, in_force) == ("cancelled", {})
        assert {call.attempt.attempt for _, call in scene.made} >= set(range(first, ATTEMPTS_MAX + 1))


def test_a_deferral_from_before_a_generation_says_nothing_of_a_later_attempt():
    scene = Scene().run(answers(Outcome.DEFERRED, None), 2)
    scene.executors = {scene.claimant: scene.executors[scene.claimant]}
    scene.rig.record(records.NewGeneration(7, "it was recovered"))
    scene.rig.record(records.Stop(False))
    scene.run(lambda _, call, __: Outcome.FAILED if call.attempt.attempt == 2 else Outcome.VOID)
    assert scene.rig.gate.decider.targets[scene.act.key].in_force["drain_host"].half_done


@pytest.mark.parametrize(
    ("settled", "state", "is_in_force"),
    [
        (Outcome.DONE, "done", True),
        (Outcome.FAILED, "failed", True),
        (Outcome.VOID, "failed", False),
        (Outcome.CANNOT_SETTLE, "failed", False),
    ],
)
def test_a_409_may_answer_a_proxys_second_copy_so_the_target_is_asked_about_the_first(
    settled, state, is_in_force
):
    scene = Scene().run(answers(ActuatorReply(Outcome.REFUSED, "it answered 409", is_fenced=True), settled))
    in_force = scene.rig.gate.decider.targets[scene.act.key].in_force
    assert (scene.act.state, bool(in_force), scene.calls("execute")) == (state, is_in_force, [(1, OLD)])


def test_a_call_that_is_still_open_after_its_start_allows_no_other_attempt():
    scene = Scene().run(answers(None, None), 1)
    ((zone, call),) = scene.made
    scene.executors[zone].hear_start(call.attempt)
    assert scene.run(answers(None, None), 0.2).act.started
    del scene.executors[zone]
    scene.run(answers(None, Outcome.VOID))
    assert (scene.act.state, scene.calls("execute")) == ("unknown", [(1, OLD)])


def test_a_stop_voids_the_call_of_a_paused_claimant_within_two_seconds():
    scene = Scene().run(answers(None, None), 1)
    paused = scene.executors.pop(zone := scene.claimant)
    scene.rig.record(records.Stop(True, author="ann"))
    assert scene.run(answers(None, Outcome.VOID), 2).calls("abort")
    scene.executors[zone] = paused
    scene.run(answers(ActuatorReply(Outcome.REFUSED, is_fenced=True), Outcome.VOID))
    assert scene.act.state == "cancelled"


@pytest.mark.parametrize("actuator", [NEW, None])
def test_a_copy_that_is_resumed_with_another_actuator_never_calls_the_originals(actuator):
    scene = restored(began=True)
    scene.set_actuator(actuator)
    scene.rig.record(records.Stop(False))
    assert (scene.run(answers(None, Outcome.DONE)).made, scene.act.state) == ([], "unknown")
    assert f"unknown {scene.act.id}" in scene.rig.pages


def test_an_abort_does_not_wait_for_a_settle_that_hangs():
    scene = Scene().run(answers(Outcome.RUNNING, None), 5)
    scene.rig.record(records.Approve(scene.act.id, False, author="ann"))
    scene.run(lambda _, call, __: call.verb == "abort" and Outcome.FAILED, 1)
    assert scene.act.state == "failed"


def test_an_action_that_was_blocked_is_not_once_its_target_gives_no_note():
    scene = Scene().run(
        lambda zone, call, now: ActuatorReply(Outcome.RUNNING, "blocked: a lock" * (now < 5)), 10
    )
    assert (scene.act.started, scene.act.blocked_since) == (True, None)


def test_an_unknown_action_is_running_again_once_its_target_answers():
    scene = Scene().run(lambda zone, call, now: Outcome.CANNOT_SETTLE if now > 3 else Outcome.RUNNING, 6)
    assert scene.act.state == "unknown"
    assert scene.run(lambda zone, call, now: Outcome.RUNNING, 40).act.state == "claimed"


def test_an_abort_does_not_wait_for_a_call_that_blocks():
    scene = Scene().run(answers(None, None), 0.5)
    assert scene.calls("execute")
    scene.rig.record(records.Stop(True, author="ann"))
    assert scene.run(answers(None, Outcome.FAILED), 0.5).act.state == "failed"


@pytest.mark.parametrize(
    ("outcome", "state"),
    [(Outcome.DONE, "done"), (Outcome.REFUSED, "failed"), (Outcome.UNSENT, "cancelled")],
)
def test_an_early_abort_that_the_target_cannot_take_leaves_the_call_to_answer(outcome, state):
    scene = Scene().run(answers(None, None), 0.5)
    scene.rig.record(records.Stop(True, author="ann"))
    scene.run(answers(None, Outcome.CANNOT_SETTLE), 5)
    assert (bool(scene.calls("abort")), scene.act.state) == (True, "claimed")
    assert scene.run(answers(outcome, Outcome.CANNOT_SETTLE), 5).act.state == state


def test_a_note_whose_append_was_lost_is_sent_again():
    scene = Scene().run(answers(Outcome.RUNNING, Outcome.RUNNING), 3)
    blocked, record = answers(None, ActuatorReply(Outcome.RUNNING, "blocked: a lock")), scene.rig.record
    scene.rig.record = lambda _: None
    scene.run(blocked, 3)
    scene.rig.record = record
    assert scene.run(blocked, 5).act.note == "blocked: a lock"


@pytest.mark.parametrize("answers_after_the_stop", [False, True])
def test_a_stop_on_full_disks_aborts_a_call_though_nothing_else_can_be_logged(
    monkeypatch, answers_after_the_stop
):
    def answer(_, call, __):
        return (call.verb != "execute" or (answers_after_the_stop and is_full)) and Outcome.RUNNING

    is_full = False
    scene = Scene().run(answer, 2)
    scene.rig.record(records.Stop(True))
    monkeypatch.setattr(scene.rig, "record", lambda _: None)
    is_full = True
    assert scene.run(answer, 4).calls("abort")
    assert len(scene.run(answer, 60).calls("abort")) <= 5, "one from each machine is enough"


@pytest.mark.parametrize("seed", range(12))
def test_resting_jobs_are_skipped_and_no_call_or_record_differs_for_it(seed, monkeypatch):
    def story():
        rng, scene, looks = random.Random(seed), Scene(), Mock(wraps=look)
        outcomes = [
            Outcome.RUNNING,
            Outcome.LOST,
            ActuatorReply(Outcome.RUNNING, "half way"),
            *[None] * 30 * seed,
        ]
        monkeypatch.setattr(Executor, "_next", lambda *given: looks(*given))
        asked = []
        for fault in lambda: 0, lambda: scene.executors.pop(scene.claimant), lambda: scene.rig.record(stop):
            fault()
            scene.run(lambda *given: asked.append(given) or rng.choice(outcomes), 20)
        return asked, len(scene.rig.entries), looks.call_count

    look, stop = Executor._next, records.Stop(True)
    *rested, fewer = story()
    monkeypatch.setattr(Executor, "_end_of_rest", lambda *_: 0)
    *restless, more = story()
    assert rested == restless and fewer < more


@pytest.mark.parametrize("claimant_dies", [False, True])
@pytest.mark.parametrize(("remembers_s", "attempts", "state"), [(1, 1, "unknown"), (3600, 2, "done")])
def test_only_a_record_that_is_older_than_an_attempt_can_void_it(claimant_dies, remembers_s, attempts, state):
    def answer(zone, call, _):
        if call.verb != "execute":
            return ActuatorReply(Outcome.VOID, remembers_s=remembers_s)
        if call.attempt.attempt == 1 and claimant_dies:
            scene.usable[zone] = set()
        return Outcome.LOST if call.attempt.attempt == 1 else Outcome.DONE

    scene = Scene()
    scene.run(answer, 30)
    assert (len(scene.calls("execute")), scene.act.state) == (attempts, state)
