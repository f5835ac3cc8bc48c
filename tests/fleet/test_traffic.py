"""The fleet's events, folded naively one by one, must tell the story that its script claims."""

import json
from collections import Counter, defaultdict
from functools import cache

import msgspec
import numpy as np
import pytest

from galewatch.errors import InvalidInput
from galewatch_lab.fleet.feed import Feed
from galewatch_lab.fleet.inventory import Fleet
from galewatch_lab.fleet.script import Script
from galewatch_lab.fleet.workload import Burst, Workload

START = 1_799_100_000
WORKLOAD = Workload(seed=3, scale=0.03, duration_s=90, incidents_per_s=4, bursts=(Burst(30),))
LIMITS = {
    "error_rate": (0.05, 0.02),
    "latency_ms": (500, 300),
    "hw_errors": (10, 1),
    "quota_used": (1.5, 1.0),
}


def render(script, step_s, until_s, churn=None):
    feed = Feed(script, np.ones(len(script.fleet.names), bool), seed=0, churn=churn)
    pace, body = script.series.pace, []
    for time_s in np.arange(step_s, until_s + step_s / 2, step_s):
        rows, endings, beats = feed.take(float(pace.beats(time_s)))
        body.append(feed.render(rows, endings, START + pace.seconds(beats)))
    return b"".join(body)


@cache
def run():
    script = Script(WORKLOAD)
    return script, [json.loads(line) for line in render(script, 0.5, 130).splitlines()]


def moments_of_admissibility():
    """For each subject, every time at which its action became admissible, and whether it was a look-alike."""
    script, events = run()
    hosts = {service.id: service.hosts for service in script.fleet.inventory().services}
    runs, firing, planned, deployed, admissible = defaultdict(list), set(), set(), set(), set()
    moments = defaultdict(list)

    def majority(service):
        return 2 * sum((service, host, "error_rate") in firing for host in hosts[service]) > len(
            hosts[service]
        )

    for event in events:
        subject, signal = event.get("service") or event.get("host") or event["tenant"], event["signal"]
        if signal == "deploy":
            (planned.add if majority(subject) and subject not in deployed else planned.discard)(subject)
            deployed.add(subject)
            for host in hosts[subject]:
                firing.discard((subject, host, "error_rate"))
                runs[subject, host, "error_rate"] = []
        elif signal in ("burn_in", "launch"):
            (planned.add if event["value"] else planned.discard)(subject)
        else:
            key, (high, low) = (subject, event.get("host"), signal), LIMITS[signal]
            runs[key] = last = [*runs[key][-2:], event["value"]]
            if len(last) == 3 and min(last) > high:
                firing.add(key)
            elif len(last) == 3 and max(last) < low:
                firing.discard(key)
        if subject in hosts:
            now = subject in deployed and majority(subject)
        else:
            now = (subject, subject, "hw_errors") in firing or (subject, None, "quota_used") in firing
        if now and subject not in admissible:
            moments[subject].append((event["ts"] - START, subject in planned))
        (admissible.add if now else admissible.discard)(subject)
    return moments


def test_actions_become_admissible_exactly_when_the_script_says():
    script, _ = run()
    moments = moments_of_admissibility()
    unsure = {incident.subject for incident in script.incidents if incident.answer == "either"}
    expected = defaultdict(list)
    for incident in script.incidents:
        if incident.answer != "nothing" and incident.due_s < 130:
            expected[incident.subject].append(
                (pytest.approx(incident.due_s, abs=0.002), incident.answer != "act")
            )
    for subject, name in enumerate(script.fleet.names):
        if subject not in unsure:
            assert moments[name] == expected[subject], name
    answers = Counter(incident.answer for incident in script.incidents)
    assert min(answers[answer] for answer in ("act", "hold", "hold_then_act", "nothing", "either")) >= 5


def test_a_burst_is_ten_times_the_rate_and_events_come_in_the_order_of_time():
    times = np.array([event["ts"] for event in run()[1]]) - START
    assert (np.maximum.accumulate(times) - times).max() < 0.1  # The coarse clocks of busy series.
    per_10_s = np.histogram(times, np.arange(0, 61, 10))[0] / 10 / WORKLOAD.event_rate
    assert per_10_s == pytest.approx([1, 1, 1, 10, 1, 1], rel=0.02)


@pytest.mark.parametrize("share", [0, 0.01, 0.2])
def test_healthy_series_are_as_noisy_as_asked_and_never_fire(share):
    script = Script(Workload(scale=0.05, incidents_per_s=0, spikes=share))
    events = [json.loads(line) for line in render(script, 1, 40).splitlines()]
    by_series = defaultdict(list)
    for event in events:
        by_series[event.get("service"), event.get("host"), event.get("tenant"), event["signal"]].append(event)
    levels, repeated = Counter(), 0
    for (*_, signal), own in by_series.items():
        high, low = LIMITS[signal]
        marks = "".join("!" if each["value"] > high else "." if each["value"] < low else "~" for each in own)
        assert "!!!" not in marks
        levels.update(marks)
        repeated += len(own) - len({each["ts"] for each in own})
    assert levels["!"] / len(events) == pytest.approx(share, rel=0.1)
    assert levels["~"] / len(events) == pytest.approx(share, rel=0.1)
    assert sum("text" in event for event in events) / len(events) == pytest.approx(0.01, rel=0.1)
    assert repeated > 100


def test_where_batches_are_cut_does_not_change_the_events():
    assert render(Script(WORKLOAD), 0.03, 6) == render(Script(WORKLOAD), 2, 6)


def test_another_seed_gives_other_events():
    assert render(Script(Workload(1, 0.01)), 1, 2) != render(Script(Workload(2, 0.01)), 1, 2)


def test_the_full_fleet_has_the_stated_shape():
    script = Script(Workload())
    inventory, series = script.fleet.inventory(), script.series
    groups = Counter(service.group for service in inventory.services)
    assert (len(inventory.services), len(groups)) == (40_000, 1_200)
    assert (len(inventory.hosts), len(inventory.tenants)) == (10_000, 2_000)
    assert max(groups.values()) > 50 * min(groups.values())
    assert all(len(set(service.hosts)) == len(service.hosts) > 0 for service in inventory.services)
    assert series.subject_rate.sum() == pytest.approx(60_000)
    assert 2_000 < series.subject_rate.max() < 10_000
    assert 1 < np.median(series.period[script.fleet.hosts]) < 2
    assert series.period.max() == pytest.approx(10)
    answers = Counter(incident.answer for incident in script.incidents if incident.due_s < 120)
    assert answers["act"] > 600
    assert answers["hold"] + answers["hold_then_act"] > 200


def test_a_storm_strikes_every_group_within_its_burst():
    script = Script(Workload(incidents_per_s=0, bursts=(Burst(40),)))
    struck = {script.fleet.names[incident.subject] for incident in script.incidents}
    services = script.fleet.inventory().services
    assert len({s.group for s in services if struck & {s.id, s.tenant, *s.hosts}}) == 1_200
    assert len(struck) == 1_200
    assert sum(40 <= incident.due_s <= 50 for incident in script.incidents) == 1_200


@pytest.mark.parametrize("seed", [1, 2])
def test_a_hard_storm_adds_lasting_incidents_in_a_few_groups(seed):
    script = Script(Workload(seed, incidents_per_s=0, bursts=(Burst(40, hard=True),)))
    assert len({incident.subject for incident in script.incidents}) == 2_460
    assert all(40 <= incident.due_s <= 50 for incident in script.incidents)
    assert min(script.lasts_s.values()) > 15
    fleet = script.fleet
    deploys = Counter(fleet.group_of[service - fleet.services.start] for service in script.lasts_s)
    assert max(deploys.values()) >= 8


@pytest.mark.parametrize(
    ("make", "cause"),
    [
        (lambda: Fleet(0, 1), "scale 0 is outside"),
        (lambda: Script(Workload(scale=0.1, events_per_s=100)), "too few"),
        (lambda: Workload(duration_s=12, bursts=(Burst(4),)), "does not fit"),
        (lambda: Workload(bursts=(Burst(4), Burst(9))), "overlaps"),
    ],
)
def test_impossible_workloads_are_refused(make, cause):
    with pytest.raises(InvalidInput, match=cause):
        make()


def test_with_bad_text_exactly_the_bad_samples_carry_messages_and_these_vary():
    script = Script(msgspec.structs.replace(WORKLOAD, bad_text=True))
    messages = set()
    for event in map(json.loads, render(script, 0.5, 35).splitlines()):
        if event["signal"] in LIMITS:
            has_message = event.get("text", "retrying") != "retrying"
            assert has_message == (event["value"] > LIMITS[event["signal"]][0])
            messages.add(event.get("text"))
    assert len(messages) > 1_000
