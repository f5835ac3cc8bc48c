"""Which of a recovered cluster and its former members yields to the other, and what a drill leaves alone."""

import asyncio
import contextlib
import random
from types import SimpleNamespace
from unittest import mock

import pytest

from galewatch.cluster.config import Cluster, Site
from galewatch.errors import Expired
from galewatch.executor import former_members
from galewatch.gate import api, records
from galewatch.gate.gate import Gate
from galewatch.gate.view.dispatch import Dispatcher
from galewatch.gate.work import PagesWanted
from galewatch.log import api as log_api
from tests.executor.test_former_members import OLD
from tests.gate.rig import ACTUATOR, Rig
from tests.gate.test_receivers import put, rig_with, take
from tests.known_bugs.staging import run_in_virtual_time

RECOVERED_AT = 1000


class OldMembers:
    """Their log, as each of them shows it to a visitor. It has entries at these times."""

    def __init__(self, up, times, unreadable=0):
        """So many of the oldest are `unreadable`."""
        self.up, self._times, self._unreadable, self.was_written = up, times, unreadable, False

    async def greet(self):
        return self.up and SimpleNamespace(name="n", generation=0)

    async def call(self, method, request, _):
        if method is log_api.FEWEST_COPIES:
            return self.up
        if method is log_api.STATUS:  # It counts members for some seconds after they have gone.
            return SimpleNamespace(fewest_copies=5, expired=SimpleNamespace(index=0))
        if method is log_api.READ:
            if request.span.start <= self._unreadable:
                raise Expired("that part of the log was deleted")
            return [SimpleNamespace(time=self._times[request.span.start - 1])]
        if self.up < 3:
            return log_api.FromLeader()
        self.was_written |= isinstance(request.request, log_api.Write)
        return SimpleNamespace(head=SimpleNamespace(index=len(self._times)), appended=True)

    def close(self):
        pass


def who_yields(old, mode="live", setting=None):
    """Once the recovered cluster is resumed, with kinds in that mode on their actuator."""
    (rig := Rig()).record(records.NewGeneration(RECOVERED_AT, "it was recovered", former_members=list(OLD)))
    if setting:
        assert not rig.record(records.Setting("actuator", setting)).error
    rig.record(records.Stop(False))
    for kind in rig.gate.arbiter.outline.policy.actions:
        rig.record(records.SetMode(kind, mode))
    controls, own_log, gates = Gate(rig.gate.checkpoint()).memory.controls, mock.AsyncMock(), mock.AsyncMock()
    gates.ask.return_value = api.Settings(0, controls, [], 0, rig.gate.arbiter.outline.policy, "")
    cluster = Cluster(1, "c", [], "token", "secret", False, generation=RECOVERED_AT)
    watcher = former_members.FormerMembers(Site(None, cluster, OLD[0], None), own_log, gates)
    (actuator,) = controls.actuators
    assert watcher.is_originals(actuator)  # Until it has looked.
    with mock.patch.object(former_members, "Link", return_value=old), contextlib.suppress(TimeoutError):
        run_in_virtual_time(asyncio.wait_for(watcher.watch(), 10))
    assert watcher.is_originals(actuator) == (old.up >= 3 and not old.was_written)
    assert not watcher.is_originals("http://drill")
    return ["old"] * old.was_written + ["new"] * own_log.append.called


@pytest.mark.parametrize("seed", range(30))
def test_one_yields_if_both_could_act_and_never_an_original_that_lost_nothing(seed):
    draw = random.Random(seed)
    up, ran_on = draw.choice([0, 2, 3, 4, 5]), draw.random() < 0.5
    times = range(draw.randrange(900), RECOVERED_AT + draw.randrange(100, 500))
    outage = range(920, 980) if ran_on else range(draw.randrange(950, 1001), draw.randrange(1010, 1050))
    old = OldMembers(up, [time for time in times if time not in outage])
    assert who_yields(old) == ([] if up < 3 else ["new"] if up > 3 and ran_on else ["old"])


@pytest.mark.parametrize("mode", ["shadow", "approve"])
@pytest.mark.parametrize("up", [0, 3, 5])
def test_a_drill_that_would_not_act_stops_nobody_and_leaves_a_running_clusters_actuator_alone(up, mode):
    assert who_yields(OldMembers(up, range(2000)), mode) == []


@pytest.mark.parametrize(("up", "yields"), [(5, "new"), (3, "old")])
def test_credentials_that_are_set_again_make_no_other_actuator(up, yields):
    setting = f"{ACTUATOR}#credentials=actuator-again"
    assert who_yields(OldMembers(up, range(2000)), setting=setting) == [yields]


def test_the_recovered_cluster_yields_if_their_log_does_not_tell():
    assert who_yields(OldMembers(5, range(2000), unreadable=2000)) == ["new"]


@pytest.mark.parametrize("seed", range(30))
def test_members_that_return_are_stopped_whenever_the_entries_around_their_outage_can_be_read(seed):
    draw = random.Random(seed)
    times = [*range(900), *range(1100, 1101 + draw.choice([0, 1, 30, 700, 5000]))]
    unreadable = draw.choice([draw.randrange(900), 899, 900, len(times)])
    assert who_yields(OldMembers(5, times, unreadable)) == ["old" if unreadable < 900 else "new"]


@pytest.mark.parametrize("is_receiver_edited", [False, True])
def test_an_inherited_incident_is_resolved_only_after_a_resume_and_with_no_original(is_receiver_edited):
    def to_resolve(has_original):
        listing = Dispatcher(rig.gate.view).pages(PagesWanted("n1", 0, keys, has_original))
        left = [one.key for one in listing.leftovers.values() if one.due is not None]
        return {key.split()[0] for key in (*left, *(page.key for page in listing.own if page.resolved))}

    put(rig := rig_with(), "duty", type="pagerduty")
    rig.record(records.SetMode("drain_host", "approve", 600))
    rig.fail("h5")
    rig.vote("drain_host", "h5")
    take(rig, "duty", [page.number for page in rig.gate.memory.pages.listed.values()])
    rig.record(records.NewGeneration(int(rig.time), "it was recovered"))
    keys = [page.key for page in rig.gate.memory.pages.listed.values()]
    if is_receiver_edited:
        put(rig, "duty", type="pagerduty", url="http://drill")
    assert not to_resolve(has_original=False)
    rig.record(records.Stop(False))
    assert to_resolve(has_original=True) == {"generation"}
    assert to_resolve(has_original=False) == {"generation", "approve"}


def test_an_inherited_action_is_taken_over_only_once_its_kind_has_left_shadow():
    (rig := Rig()).request("drain_host", "h5")
    rig.record(records.NewGeneration(7, "it was recovered"))
    rig.record(records.SetMode("drain_host", "shadow"))
    rig.record(records.Stop(False))
    assert [act.off_limits for act in rig.gate.view.live.values()] == [True]
    rig.record(records.SetMode("drain_host", "live"))
    assert [act.off_limits for act in rig.gate.view.live.values()] == [False]
