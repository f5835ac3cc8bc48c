"""The churn's patches must fit the inventory, and the events must come from where it says things are."""

import json
from collections import Counter

import pytest
from msgspec.structs import replace

from galewatch_lab.check.fleet import Fleet, Subject
from galewatch_lab.fleet.churn import Churn
from galewatch_lab.fleet.script import Script
from galewatch_lab.fleet.workload import Burst, Workload
from tests.fleet.test_traffic import START, render

STILL = Workload(seed=2, scale=0.02, duration_s=80, incidents_per_s=2, bursts=(Burst(20),), spikes=0)


@pytest.mark.parametrize("per_patch", [1, 5])
def test_every_patch_fits_and_every_event_is_about_what_is_there(per_patch):
    script = Script(replace(STILL, changes_per_s=40, changes_per_patch=per_patch))
    churn, fleet = Churn(script), Fleet(script.fleet.inventory())
    changes = sorted((change for lane in churn.lanes for change in lane), key=lambda change: -change.time_s)
    assert len(changes) == pytest.approx(40 / per_patch * STILL.end_s, rel=0.1)
    joined, left, bad = Counter(), Counter(), Counter()
    for event in map(json.loads, render(script, 0.5, STILL.end_s, churn).splitlines()):
        while changes and changes[-1].time_s < event["ts"] - START:
            patch = changes.pop().patch
            assert fleet.fits(patch)
            touched = fleet.apply(patch)
            joined.update((of, name) for of, names in touched.joined.items() for name in names)
            left.update(of for of, names in touched.left.items() for _ in names)
        of = next(of for of in ("service", "host", "tenant") if of in event)
        assert fleet.knows(Subject(of, event[of]))
        if of == "service" and "host" in event:
            assert event["host"] in fleet.hosts_of(event["service"])
        bad[event.get("host")] += event["signal"] == "hw_errors" and event["value"] > 10
    assert min(left[of] for of in ("service", "host", "tenant")) >= 3
    assert left["instance"] > 0.8 * 40 * STILL.end_s
    assert any(count > 1 for (of, _), count in joined.items() if of == "host")
    failing = {host for host, count in bad.items() if count and host.startswith("new-")}
    assert failing and failing == churn.failing_hosts


def test_churn_leaves_the_incidents_as_they_were():
    assert Script(replace(STILL, changes_per_s=40)).incidents == Script(STILL).incidents
