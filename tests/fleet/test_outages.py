"""The fleet's outages must look as the script claims, and the score must tell who was wronged."""

import json
from collections import defaultdict

import pytest

from galewatch_lab.bench.causes import score
from galewatch_lab.check.record import Excuse
from galewatch_lab.fleet.blame import Blame
from galewatch_lab.fleet.script import Script
from galewatch_lab.fleet.workload import Workload
from tests.check.scene import Scene
from tests.fleet.test_traffic import START, render

WORKLOAD = Workload(3, 0.02, 100, incidents_per_s=0.5, spikes=0, dependencies=True, outages=12)


def test_innocent_deploys_fail_during_their_outage_and_only_then():
    script = Script(WORKLOAD)
    bad = defaultdict(list)
    for event in map(json.loads, render(script, 1, 190).splitlines()):
        if event["signal"] == "error_rate" and event["value"] > 0.05:
            bad[event["service"]].append(event["ts"] - START)
    innocent = Blame(script).innocent
    assert len({shape.split()[0] for shape in innocent.values()}) == 3
    for service in innocent:
        own = [outage for outage in script.outages.all if service in outage.exposed]
        times = bad[script.fleet.names[service]]
        during = [time for time in times if any(each.start_s - 3.1 <= time < each.end_s for each in own)]
        assert len(during) >= 3
        assert len(times) - len(during) <= 2  # A blip.


def test_the_score_counts_wronged_innocents_missed_culprits_and_pages():
    script = Script(WORKLOAD)
    blame, names = Blame(script), script.fleet.names
    right = {names[each.service]: each.due_s + 1 for each in blame.guilty}
    outage = next(each for each in script.outages.all if each.kind == "rack")
    perfect = score(script, right, [(outage.start_s + 30, f"outage rack {outage.names[-1]}.")], 190)
    assert (perfect.wronged.total(), perfect.missed.total(), perfect.wrong_rollbacks) == (0, 0, 0)
    assert perfect.times_s == pytest.approx([1] * len(perfect.times_s))
    assert max(perfect.knowable_times_s) <= 1.001 and 1 in perfect.pages

    perverse = score(script, {names[each]: 60.0 for each in blame.innocent}, [], 190)
    assert perverse.wronged == perverse.innocent and perverse.wrong_rollbacks == len(blame.innocent)
    assert perverse.missed == perverse.guilty and len(perverse.guilty) == 2


def test_a_deploy_that_shares_an_outage_is_required_once_it_has_fired_afresh():
    scene = Scene()
    scene.seen.append(Excuse(scene.time, scene.time + 30, ["web"]))
    scene.deploy("v2")
    scene.errors("h0", "h1")
    scene.wait(50)
    scene.errors("h0", "h1")
    afresh = scene.head
    scene.wait(1)
    assert [need.position for need in scene.judge().needs] == [afresh]
