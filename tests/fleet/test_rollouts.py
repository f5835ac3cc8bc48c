"""The fleet's rollouts: the checker must find a rollback right in just the stories that call for one."""

import json
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from galewatch_lab.check.api import Event
from galewatch_lab.check.fleet import Fleet
from galewatch_lab.fleet.churn import Churn
from galewatch_lab.fleet.feed import Feed
from galewatch_lab.fleet.script import Script
from galewatch_lab.fleet.workload import Workload
from tests.check.scene import Scene

WORKLOAD = Workload(seed=4, scale=0.01, duration_s=40, incidents_per_s=5, rollouts=1, changes_per_s=5)
STEP_S = 0.1


def unfold(script, until_s, start):
    """The patches and then the events of each step."""
    churn = Churn(script)
    feed, pace = Feed(script, np.ones(len(script.fleet.names), bool), 0, churn), script.series.pace
    changes = sorted((change for lane in churn.lanes for change in lane), key=lambda change: -change.time_s)
    for time_s in np.arange(STEP_S, until_s, STEP_S).tolist():
        rows, endings, beats = feed.take(float(pace.beats(time_s)))
        events = list(map(json.loads, feed.render(rows, endings, start + pace.seconds(beats)).splitlines()))
        patches = []
        while changes and changes[-1].time_s < time_s:
            patches.append(changes.pop().patch)
        yield time_s, events, patches


def stories_with_a_rollback(workload):
    """How many of each story had one found right, and how many there were."""
    script, scene = Script(workload), Scene()
    scene.run, start = replace(scene.run, inventory=script.fleet.inventory()), scene.time
    for time_s, events, patches in unfold(script, 130, start):
        scene.time = max(scene.time, start + time_s)
        if events:
            scene.send(*events)
        for patch in patches:
            scene.patch(
                hosts=patch.hosts, tenants=patch.tenants, services=patch.services, remove=patch.remove
            )
    scene.run = replace(scene.run, policy=replace(scene.run.policy, rules={}))
    needed = {need.target for need in scene.judge(page_entries=5000).needs if need.kind == "rollback_deploy"}
    told = {script.fleet.names[each.subject]: each.story for each in script.incidents}
    return Counter(told.get(service) for service in needed), Counter(told.values())


@pytest.fixture
def long_run(monkeypatch):
    monkeypatch.setattr("galewatch_lab.fleet.workload.TAIL_S", 90)


def test_only_bad_rollouts_call_for_a_rollback(long_run):
    needed, told = stories_with_a_rollback(WORKLOAD)
    bad = "bad rollout", "stuck rollout, then a bad one", "paused rollout, then bad"
    assert needed == {story: told[story] for story in bad}
    assert (
        min(told[s] for s in (*bad, "hotfix", "undone rollout", "failing canary", "errors, then a rollout"))
        > 1
    )


def test_hosts_alone_call_for_no_rollback_once_a_hotfix_has_a_healthy_host(long_run):
    needed, told = stories_with_a_rollback(replace(WORKLOAD, named=False))
    assert needed["bad rollout"] == told["bad rollout"] > 1
    # One fires in the moment before its first host is replaced.
    assert (needed["hotfix"], told["hotfix"]) == (1, 17)


def test_a_rollback_replaces_every_instance_and_ends_the_rollout():
    script = Script(WORKLOAD)
    service, churn = next(iter(script.rollouts)), Churn(script)
    feed = Feed(script, np.arange(len(script.fleet.names)) == service, 0, churn)
    feed.take(5)
    feed.roll_back(service, 5, 5.2)
    fleet = Fleet(script.fleet.inventory())
    fleet.apply(churn.rollback(service, "good")[1])
    rows, endings, beats = feed.take(60)
    events = [Event(**json.loads(line)) for line in feed.render(rows, endings, 1e9 + beats).splitlines()]
    restored = fleet.services[script.fleet.names[service]].instances
    assert {each.version for each in restored} == {"good"}
    heard = {fleet.instance_named(event) for event in events if event.service in fleet.services}
    assert {name.id for name in heard} == {each.id for each in restored}
