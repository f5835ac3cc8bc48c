"""What each way of naming an instance costs a gateway, from JSON Lines to a frame, in CPU time.

python benchmarks/naming.py [--services 40000]
"""

import argparse
import random
import time

import msgspec

from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.policy.inventory import Host, Instance, Inventory, Service, Tenant, hosts_of
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World

BATCH, EVENTS, ROUNDS = 2000, 100_000, 5


def cost_us(services, hosts, are_listed, fields):
    items, events = [], []
    for name, pods in services.items():
        items.append(Service(name, "g", "t", hosts_of(pods), "v1", instances=pods if are_listed else None))
        events += [{"service": name, "host": pod.host, "instance": pod.id} for pod in pods]
    world = World.of(parse_policy(default_policy_text()), Inventory(hosts, [Tenant("t")], items))
    index, encode = SeriesIndex(world.catalog, world.policy.signals), msgspec.json.Encoder().encode_lines
    events = [
        {"ts": 1.8e9, "signal": "error_rate", "value": 0.002, **{field: one[field] for field in fields}}
        for one in random.Random(1).choices(events, k=EVENTS)
    ]
    bodies, costs = [encode(events[at : at + BATCH]) for at in range(0, EVENTS, BATCH)], []
    for _ in range(ROUNDS):
        start = time.process_time()
        size = sum(len(pack_frame([index.rows_of_lines(body)])) for body in bodies)
        costs.append((time.process_time() - start) / EVENTS * 1e6)
    return f"{costs[0]:5.2f} µs at first, then {min(costs):5.2f} µs and {size / EVENTS:5.1f} bytes an event"


def main(count):
    hosts, draw = [Host(f"h-{number:05}", "r") for number in range(count // 4)], random.Random(1)
    services = {
        (name := f"s-{number:05}"): tuple(
            Instance(f"shop/{name}-7d9f8-{draw.getrandbits(20):05x}", host.id)
            for host in draw.sample(hosts, 3)
        )
        for number in range(count)
    }
    for are_listed, *fields in (
        (False, "service", "host"),
        (False, "service", "host", "instance"),
        (True, "service", "host", "instance"),
        (True, "service", "host"),
        (True, "service", "instance"),
    ):
        what = f"{'instances' if are_listed else 'hosts':9}  {', '.join(fields):24}"
        print(what, cost_us(services, hosts, are_listed, fields), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--services", type=int, default=40_000)
    main(parser.parse_args().services)
