"""Real executors and a real gate, in front of actuators that limit their rates."""

import itertools
import random
from collections import Counter

import pytest
from msgspec import structs

from galewatch.actuators.base import ActuatorReply, Outcome
from galewatch.errors import InvalidInput
from galewatch.executor.actuator_queue import ActuatorQueue, QueuedCall, QueueRequest
from galewatch.executor.queue_service import keepers_of
from galewatch.gate import records
from galewatch.gate.records import pack_record
from galewatch.gate.work import ExecutorWork
from galewatch.gateway.backend import settings
from galewatch.log.entries import Kind
from galewatch.policy.schema import Policy
from tests.cluster import running_cluster, samples, small_inventory
from tests.executor.receiver import running_receiver
from tests.executor.test_core import Scene
from tests.gate.rig import ACTUATOR, Rig

ZONES = [0, 1, 2]


class LimitedWebhook:
    """A correct webhook behind a gateway that takes so many calls in each second, and saves none up."""

    def __init__(self, rate, retry_after_s=0, runs_for_s=0):
        self.rate, self.retry_after_s, self.runs_for_s = rate, retry_after_s, runs_for_s
        self.ran, self.void, self.calls, self.throttled_at = {}, set(), [], []
        self._taken = Counter()

    def _is_refused(self, now):
        self._taken[int(now)] += 1
        return self._taken[int(now)] > self.rate

    def answer(self, call, now):
        action, attempt = call.attempt.id, (call.attempt.id, call.attempt.attempt)
        self.calls.append((now, call.verb))
        if self._is_refused(now):
            self.throttled_at.append(now)
            outcome = Outcome.DEFERRED if call.verb == "execute" else Outcome.LOST
            return ActuatorReply(outcome, "429", self.retry_after_s, is_throttled=True)
        if call.verb == "execute" and attempt not in self.void:
            assert action not in self.ran
            self.ran[action] = now
        if action not in self.ran:
            self.void.add(attempt)
            return ActuatorReply(Outcome.VOID if call.verb != "execute" else Outcome.REFUSED)
        return ActuatorReply(Outcome.DONE if now >= self.ran[action] + self.runs_for_s else Outcome.RUNNING)


class FickleWebhook(LimitedWebhook):
    """It has no limit, and answers 429 to one call in twenty however slowly they come."""

    def __init__(self, seed):
        super().__init__(rate=None)
        self._rng = random.Random(seed)

    def _is_refused(self, now):
        return self._rng.random() < 0.05


class Storm:
    def __init__(self, drains, webhook, rate=None):
        self.rig, self.webhook, self.now = Rig(inventory=small_inventory(10 * drains)), webhook, 0.0
        for number in range(drains):
            assert self.rig.request("drain_host", f"h{10 * number + 5}").outcome == "act"
        self.rate, self.queue, self._shown = rate, None, {zone: {} for zone in ZONES}
        self.executors = {}
        for zone in ZONES:
            self.restart(zone)

    def restart(self, zone):
        self.executors[zone], self._shown[zone] = Scene.executor(zone), {}
        self.executors[zone]._incarnation = str(self.now)
        self.executors[zone].limits.set_rates({ACTUATOR: self.rate} if self.rate else {})

    def run(self, seconds):
        rig = self.rig
        for _ in range(round(10 * seconds)):
            self.now = round(self.now + 0.1, 1)
            for zone, executor in self.executors.items():
                for step in self._step(zone, executor):
                    rig.take(rig.gate.apply([rig.entry(Kind.RECORD, pack_record(step))]))
            rig.take(rig.gate.apply([rig.entry(Kind.TICK)]))
        return self

    def _step(self, zone, executor):
        now, index, shown = self.now, len(self.rig.entries), self._shown[zone]
        changed = [act for act in self.rig.acts.values() if shown.get(act.id) is not act]
        shown.update((act.id, act) for act in changed)
        executor.see(ExecutorWork(index, index, False, changed, {"actuator": ACTUATOR}, 0, ZONES, 3), now)
        steps, calls = executor.step(now, {ACTUATOR})
        unsent = ActuatorReply(Outcome.UNSENT)
        replies = [self.webhook.answer(call, now) if executor.still_wants(call) else unsent for call in calls]
        for call, reply in zip(calls, replies, strict=True):
            executor.learn(call, reply, now)
        if executor.limits.asking:
            request = executor.limits.request(ACTUATOR, now, {ACTUATOR})
            self.queue = self.queue or ActuatorQueue(now, request.rate_max)
            executor.hear_grants(ACTUATOR, self.queue.ask(request, now), now)
            for other in self.executors.values() if self.queue.is_needed(now) else ():
                other.limits.hear_of_queue(ACTUATOR, self.queue.pause_s(now), now)
        return steps


@pytest.mark.parametrize(("rate", "retry_after_s", "runs_for_s"), [(3, 0, 0), (3, 1, 0), (3, 0, 2)])
def test_four_fifths_of_an_unknown_limit_start_actions(rate, retry_after_s, runs_for_s):
    seconds = 55 if runs_for_s else 120
    storm = Storm(rate * seconds, webhook := LimitedWebhook(rate, retry_after_s, runs_for_s)).run(15)
    before = len(webhook.ran)
    storm.run(seconds - 15)
    assert len(webhook.ran) - before >= 0.8 * rate * (seconds - 15)
    assert len(webhook.calls) < 1.2 * rate * seconds


@pytest.mark.parametrize("seed", range(4))
def test_a_few_429s_that_no_rate_explains_hold_up_no_storm(seed):
    Storm(400, webhook := FickleWebhook(seed)).run(25)
    assert webhook.throttled_at and len(webhook.ran) == 400


def test_a_set_rate_is_never_exceeded_and_serves_the_oldest_first():
    storm = Storm(60, webhook := LimitedWebhook(5), rate=4).run(17)
    assert not webhook.throttled_at
    assert [webhook.ran[act.id] for act in storm.rig.acts.values()] == sorted(webhook.ran.values())


def test_one_machines_retry_after_silences_all():
    Storm(60, webhook := LimitedWebhook(2, retry_after_s=10), rate=8).run(30)
    first = webhook.throttled_at[0]
    assert not [at for at, _ in webhook.calls if first + 0.1 < at < first + 10]
    assert max(webhook.ran.values()) > first + 10


def test_a_stop_cancels_what_waits_and_costs_the_actuator_no_call():
    storm = Storm(60, webhook := LimitedWebhook(5), rate=2).run(5)
    storm.rig.record(records.Stop(True, author="ada"))
    calls = len(webhook.calls)
    storm.run(40)
    assert Counter(act.state for act in storm.rig.acts.values()) == {"done": calls, "cancelled": 60 - calls}
    assert len(webhook.calls) <= calls + 1


def test_an_abort_does_not_wait_in_the_queue():
    storm = Storm(1, webhook := LimitedWebhook(5, runs_for_s=1000), rate=0.01).run(5)
    storm.rig.record(records.Stop(True, author="ada"))
    storm.run(0.5)
    assert [verb for _, verb in webhook.calls] == ["execute", "abort"]


@pytest.mark.parametrize("seed", range(8))
def test_every_action_runs_once_though_executors_and_the_queue_are_lost(seed):
    rng = random.Random(seed)
    webhook = LimitedWebhook(rng.choice([2, 5]), rng.choice([0, 2]), rng.choice([0, 3]))
    storm = Storm(40, webhook, rng.choice([None, 3, 20]))
    for _ in range(8):
        storm.run(rng.uniform(0.1, 3))
        if rng.random() < 0.5:
            storm.queue = None
        else:
            storm.restart(rng.choice(ZONES))
    storm.run(120)
    assert {act.state for act in storm.rig.acts.values()} == {"done"}


def test_a_dead_executors_older_calls_hold_up_no_others():
    queue, older, newer = (
        ActuatorQueue(0, 1),
        QueuedCall(False, 1, "a", "n1"),
        QueuedCall(False, 2, "b", "n2"),
    )
    queue.ask(QueueRequest(ACTUATOR, "n1", [QueuedCall(False, 0, "z", "n1"), older], 1), 0)
    queue.ask(QueueRequest(ACTUATOR, "n1", [older], 1), 0.9)
    assert not queue.ask(QueueRequest(ACTUATOR, "n2", [newer], 1), 1.1).calls
    assert queue.ask(QueueRequest(ACTUATOR, "n2", [newer], 1), 1.5).calls == [newer]


def test_one_actuators_queue_holds_up_no_other():
    scene = Scene()
    for executor in scene.executors.values():
        executor.limits.note_throttled("http://another", 0, 60, 0)
    assert scene.run(lambda *_: Outcome.DONE, 1).act.state == "done"


@pytest.mark.parametrize("text", ["0", "-1", "nan", "inf", "ten"])
def test_a_bad_rate_is_refused(text):
    with pytest.raises(InvalidInput, match="calls_per_s must be a number"):
        settings.check("calls_per_s.site.east", text, Policy(1, {}, {}, {}), "tag")


def test_real_machines_share_a_queue_whose_keeper_dies_and_a_stop_empties_it(tmp_path):
    def answer(body):
        if "fence" not in body:
            return 200, {"state": "done" if (body["id"], body["attempt"]) in ran else "void"}
        if next(executes) < 2:
            return 429, {}
        ran.append((body["id"], body["attempt"]))
        return 200, {}

    def drain(*hosts):
        cluster.send([sample for host in hosts for sample in samples("hw_errors", 100, host=host)])
        return [cluster.decided("drain_host", host) for host in hosts]

    ran, executes = [], itertools.count()
    with (
        running_receiver() as target,
        running_cluster(tmp_path, inventory=small_inventory(400), actuator=target.url) as cluster,
    ):
        target.answer = answer
        assert {cluster.ended(decision) for decision in drain("h5", "h15", "h25")} == {"done"}

        cluster.json("POST", "/v1/settings", {"name": "calls_per_s.actuator", "value": "1"})
        waiting = drain("h35", "h45", "h55")
        cluster.kill(keepers_of(target.url, cluster.running)[0])
        assert {cluster.ended(decision) for decision in waiting} == {"done"}
        assert len(ran) == len(dict(ran)) == 6

        cluster.json("POST", "/v1/settings", {"name": "calls_per_s.actuator", "value": "0.001"})
        waiting = drain(*(f"h{rack}5" for rack in range(6, 14)))
        cluster.json("POST", "/v1/stop", {})
        assert [cluster.ended(decision) for decision in waiting].count("cancelled") >= 3


def test_5083_a_rate_that_is_unset_limits_no_more():
    storm = Storm(20, webhook := LimitedWebhook(1000), rate=0.016).run(5)
    for executor in storm.executors.values():
        executor.limits.set_rates({})
    storm.run(10)
    assert len(webhook.ran) == 20


def test_5084_a_minute_after_its_last_429_an_actuator_is_soon_at_full_speed():
    storm = Storm(400, webhook := LimitedWebhook(0, retry_after_s=20)).run(25)
    webhook.rate = 1000
    storm.run(90)
    assert len(webhook.ran) == 400


def test_5084_overdue_questions_and_new_actions_take_turns():
    storm = Storm(8, webhook := LimitedWebhook(5, runs_for_s=10_000), rate=0.5).run(20)
    for zone in ZONES:
        storm.restart(zone)
    storm.run(10)
    assert storm.rig.request("throttle_tenant", "t1").outcome == "act"
    storm.run(6)
    assert len(webhook.ran) == 9


def test_5084_an_attempt_under_former_credentials_counts_against_the_present_rate():
    former, present = (f"{ACTUATOR}#credentials={name}" for name in ("a", "b"))
    executor, act = (
        Scene.executor(0),
        structs.replace(Scene().rig.acts.popitem()[1], state="claimed", started=True, actuator=former),
    )
    executor.limits.set_rates({present: 1})
    for now in 0, 30:
        executor.see(
            ExecutorWork(1, 1, False, [structs.replace(act, settling=1)], {"actuator": present}, 0, ZONES, 3),
            now,
        )
        assert executor.step(now, {former, present})[1] == []
    assert executor.limits.asking == [present]


def test_5204_an_abort_that_was_turned_down_is_repeated_only_through_the_queue():
    class Strict(LimitedWebhook):
        def answer(self, call, now):
            reply = super().answer(call, now)
            return (
                ActuatorReply(Outcome.LOST, is_throttled=True, refused_abort=True) if call.reason else reply
            )

    storm = Storm(1, webhook := Strict(5, runs_for_s=1000), rate=0.01).run(5)
    storm.rig.record(records.Stop(True, author="ada"))
    storm.run(40)
    assert len(webhook.calls) <= 1 + len(ZONES)
