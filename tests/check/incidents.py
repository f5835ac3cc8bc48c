"""Racks fail in a rehearsal, and people retry steps and give orders for whole incidents."""

from collections import defaultdict
from functools import partial

from msgspec.structs import replace

from galewatch.gate import records
from galewatch_lab.fleet.random_events import Arrival
from galewatch_lab.fleet.random_policy import LEVELS
from tests.check import teams


def with_distinct_ids(inventory):
    """An incident lists its members by id alone."""
    services = [replace(service, id=service.id.replace("même", "s0")) for service in inventory.services]
    return replace(inventory, services=services)


def with_failing_racks(random, policy, inventory, arrivals):
    """For 90 s at a time, most hosts of a rack are all bad, all well, or left as they were."""
    racks = {host.id: host.rack for host in inventory.hosts}
    moods = defaultdict(lambda: random.choice(["bad", "bad", "well", None]))
    is_spared = defaultdict(lambda: random.random() < 0.15)
    is_rising = {one.signal: one.fires.above is not None for one in policy.conditions.values()}

    def changed(time, event):
        if event.service or not event.host or event.value is None or event.signal not in is_rising:
            return event
        mood = moods[racks[event.host], time // 90]
        if mood is None or (mood == "bad" and is_spared[event.host, time // 30]):
            return event
        return replace(event, value=float(LEVELS * ((mood == "bad") == is_rising[event.signal])))

    return [Arrival(time, changed(time, event)) for time, event in arrivals]


def _signed(random, is_scoped):
    return teams.signed(random) if is_scoped else {"author": random.choice(["ada", "bob"])}


def retry_a_step(cluster, random, is_scoped):
    """It may be no last step, and its sender may have looked long ago."""
    if acts := list(cluster.actions.values()):
        act = random.choice(acts[-8:])
        order = records.Retry(act.kind, act.target, cluster.position, **_signed(random, is_scoped))
        cluster._after(random.choice([0, 0, 10]), partial(cluster.order, order))


def order_for_an_incident(cluster, random, is_scoped):
    if not cluster.incidents:
        return
    incident, signature = random.choice(list(cluster.incidents)[-2:]), _signed(random, is_scoped)
    kinds = [act.kind for act in cluster.actions.values()][-8:] or list(cluster.policy.actions)
    kind = random.choice(kinds)
    match random.choice(["hold", "mode", "approve", "approve", "cancel", "retry", "retry"]):
        case "hold":
            release = records.Hold(
                "host", "", False, random.choice([None, kind]), incident=incident, **signature
            )
            cluster.give(replace(release, held=True, expires_s=random.choice([None, 15.0])))
            cluster._after(random.uniform(1, 30), partial(cluster.give, release))
        case "mode":
            cluster.give(records.SetMode(kind, "approve", random.choice([15, 60])))
            cluster._after(random.uniform(20, 60), partial(cluster.give, records.SetMode(kind, "live")))
        case verb:
            named = incident, verb, kind, cluster.position, random.choice([None, None, 1, 2])
            order = records.IncidentOrder(*named, key=f"at {cluster.position}", **signature)
            cluster._after(random.choice([0, 0, 5]), partial(cluster.order, order))
            if random.random() < 0.3:
                cluster._after(10, lambda: cluster.order(replace(order, prefix=cluster.position)))
