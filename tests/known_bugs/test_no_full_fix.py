"""Bugs for which no full fix may exist, mostly because two histories give the agent the same input."""

import asyncio
import contextlib

import msgspec
from yarl import URL

from galewatch.actuators.base import Withheld
from galewatch.actuators.kubernetes.api import ApiError
from galewatch.actuators.webhook import Webhook
from galewatch.backtest.rehearsal import Rehearsal
from galewatch.evidence.event import Event
from galewatch.gate import records
from galewatch.log.entries import Kind
from galewatch.policy.inventory import Inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from tests.actuators.kubernetes.fake import FakeServer
from tests.actuators.kubernetes.scene import action
from tests.actuators.test_webhook import respond, serving
from tests.cluster import small_inventory
from tests.executor.test_permits import ATTEMPT
from tests.gate.actions.test_fences import be_away, snapshot
from tests.gate.rig import Rig
from tests.gate.test_facts_set_aside import frame_of, is_drained, resume, set_aside
from tests.known_bugs.staging import given, with_control
from tests.known_bugs.test_disagreements import bug


def cluster_of(inventory):
    return Rehearsal(parse_policy(default_policy_text()), msgspec.convert(inventory, Inventory), 1.8e9)


def scrape(cluster, seconds, failing=(), services=range(40)):
    """Services go by their numbers in `small_inventory`."""
    for _ in range(seconds):
        cluster.run_until(cluster.time + 1)
        cluster.send(
            [
                Event(cluster.time, "error_rate", f"s{n}", f"h{(n + step) % 40}", value=0.4 * (n in failing))
                for n in services
                for step in range(3)
            ]
        )


def deploy(cluster):
    cluster.run_until(cluster.time + 0.5)
    cluster.send([Event(cluster.time, "deploy", "s1", text="v2")])


@with_control(
    "lead_s", 6, 12, "231: until an outage shows elsewhere, its first victim looks like a bad deploy"
)
def test_231_a_harmless_deploy_stays_when_it_shows_an_outage_first(lead_s):
    inventory = small_inventory()
    inventory["services"][1]["depends_on"] = ["s11"]
    scrape(cluster := cluster_of(inventory), 6)
    deploy(cluster)
    scrape(cluster, 10)
    scrape(cluster, lead_s, failing=[1])
    scrape(cluster, 10, failing=[1, 11])
    assert not cluster.actions


@with_control("lists_instances", True, False, "229: with only hosts listed, a notice dates the new version")
def test_229_a_hotfix_is_not_blamed_before_it_runs(lists_instances):
    inventory = small_inventory()
    if lists_instances:
        service = inventory["services"][1]
        service["instances"] = [
            {"id": f"on-{one}", "host": one, "version": "v1"} for one in service.pop("hosts")
        ]
    scrape(cluster := cluster_of(inventory), 4)
    deploy(cluster)
    scrape(cluster, 1)
    scrape(cluster, 18, failing=[1])
    assert not cluster.actions


@with_control("scraped_often", [1, 11], [1], "232: the votes wait for the dependency's next scrape")
def test_232_a_bad_deploy_is_rolled_back_within_15_s(scraped_often):
    inventory = small_inventory()
    inventory["services"][1]["depends_on"] = ["s11"]
    cluster = cluster_of(inventory)
    for _ in range(4):
        scrape(cluster, 29, services=scraped_often)
        scrape(cluster, 1, services=[1, 11])
    deploy(cluster)
    scrape(cluster, 3 + 15, failing=[1], services=scraped_often)
    assert cluster.actions


@with_control("is_put_back", False, True, "109: snapshots of all five members pass for a restart")
def test_109_a_stop_outlasts_an_absence_of_the_whole_cluster(is_put_back):
    put_back = snapshot(rig := Rig())
    rig.record(records.Stop(True))
    put_back() if is_put_back else be_away(rig)
    assert not is_drained(rig, "h5")


@bug("2131: old members that no new one can reach cannot learn of the recovery")
def test_2131_only_one_cluster_acts_after_a_recovery_across_a_partition():
    old, recovered = Rig(), Rig()
    recovered.record(records.NewGeneration(int(recovered.time), "it was recovered"))
    resume(recovered)
    given(is_drained(recovered, "h5"))
    be_away(old, 600)
    assert not is_drained(old, "h5")


@with_control("stop_comes", "before", "after", "134: a stop may come between the permit and the write")
def test_134_no_call_leaves_after_a_stop(stop_comes):
    async def permit():
        """To return is to have found no stop. One that comes in a pause just then is seen by a later look."""
        looks.append(None)
        if stop_comes == "before" or len(looks) > 1:
            raise Withheld("stopped")

    async def calls():
        async with serving(respond(200)) as (url, received):
            actuator = Webhook(lambda: URL(url))
            with contextlib.suppress(Withheld):
                await actuator.execute(ATTEMPT, permit)
            await actuator.close()
            return received

    looks = []
    assert not asyncio.run(calls())


@with_control("is_set_aside", False, True, "227: only the facts and notices of such a batch count")
def test_227_sound_samples_count_although_their_batch_is_set_aside(is_set_aside):
    rig = Rig()
    rig.wait(5)
    frame = frame_of(rig, *(Event(rig.time - ago_s, "hw_errors", host="h5", value=50) for ago_s in (2, 1, 0)))
    if is_set_aside:
        set_aside(rig, frame)
        resume(rig)
    else:
        rig.append(Kind.EVENTS, *frame)
    assert "act" in rig.vote("drain_host", "h5")


@with_control("heeded", "taints", "unschedulable", "2065: a drain never sets `spec.unschedulable`")
def test_2065_a_drain_makes_an_operator_move_its_primary(heeded):
    async def guard_the_primary(method, path, deliver):
        """A disruption budget refuses, until the operator sees this field on the node and switches over."""
        if path.endswith("/eviction"):
            tried.append(path)
            if not server.objects["nodes", "a"]["spec"].get(heeded):
                raise ApiError(429, b"")
        return deliver()

    server, drain, tried = FakeServer("a", "b"), action("drain_host", "a"), []
    server.add_set("db", "a", "b")
    server.carry = guard_the_primary
    for verb in "execute", "settle", "settle":
        server.ask(verb, drain)
    given(tried)
    assert server.evicted == ["db-0"]
