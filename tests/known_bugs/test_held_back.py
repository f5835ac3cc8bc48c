"""Actions that come late or not at all, though nothing forbids them."""

import random

from galewatch.cluster.config import Chart, Cluster, LocalMachine
from galewatch.gate import records
from galewatch.node.role import can_be_promoted
from tests.executor.test_actuator_queue import LimitedWebhook, Storm
from tests.gate.commons.test_waits import POLICY, WaitRig
from tests.gate.rig import Rig
from tests.gateway.test_healing import SPARE
from tests.known_bugs.staging import given, with_control
from tests.known_bugs.test_disagreements import bug
from tests.sites.rig import SitesRig
from tests.sites.test_short_names import WITH_A_FACT, join, rolls_back_to


@with_control("waiting", 1, 2, "3703: at its claim an action counts another that only awaits approval")
def test_3703_an_approved_action_runs_after_an_edit_adds_a_wait(waiting):
    rig = WaitRig(POLICY[: POLICY.index(b"rules:")])
    rig.record(records.SetMode("drain", "approve"))
    for host in ("h1", "h12")[:waiting]:
        rig.fail(host)
        rig.vote("drain", host)
    given(len(rig.live) == waiting)
    action = rig.last_act()
    rig.configure(POLICY)
    rig.ceph(0, 0, 0)
    given(not rig.record(records.Approve(action.id, True, author="ada")).error)
    rig.claim(action)
    assert action.state == "claimed", action.note


@with_control("share", 0.05, 0.3, "3304: over a tenth of 429s are taken for a limit on the rate")
def test_3304_429s_that_no_rate_explains_hold_up_no_storm(share):
    class Fickle(LimitedWebhook):
        def _is_refused(self, now):
            return rng.random() < share

    rng = random.Random(0)
    Storm(80, webhook := Fickle(rate=None)).run(8)
    given(webhook.throttled_at)
    assert len(webhook.ran) > 70


@with_control("is_the_charts", False, True, "3305: a worker of the chart cannot become a member")
def test_3305_healing_can_choose_a_worker(is_the_charts, tmp_path):
    chart = Chart("ops", "gw", 7100)
    cluster = Cluster(1, "id", [*chart.members, SPARE], "token", "secret", False, chart=chart)
    worker = chart.worker("gw-worker-0") if is_the_charts else SPARE
    assert can_be_promoted(LocalMachine(tmp_path, cluster, worker, tmp_path))


@bug("3339: the page gives only the look-alike's reason")
def test_3339_a_page_says_that_a_fact_named_only_the_short_name():
    rig = SitesRig(WITH_A_FACT)
    rig.send("canary", 1, service="cart")
    service = join(rig, "")
    given(rolls_back_to(rig, service) is None)
    assert "cart" in rig.pages["deploy look-alike"].summary.replace(service, "")


@with_control("has_entry_between", True, False, "3306: a sample finds its series as of the entry before")
def test_3306_a_series_that_had_caught_up_clear_does_not_wait_again(has_entry_between):
    rig = Rig()
    rig.fail("h1")
    rig.do("drain_host", "h1")
    rig.wait(70)
    rig.send("hw_errors", 0, 0, 0, host="h1", age_s=20)
    rig.time, rig.steady = rig.time + 60, rig.steady + 60
    if has_entry_between:
        rig.wait(0.01)
    rig.send("hw_errors", 0, host="h1", age_s=78)
    rig.wait(1)
    assert "act" in rig.vote("undrain_host", "h1")
