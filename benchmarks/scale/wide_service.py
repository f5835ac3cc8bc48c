"""What one very wide service costs the gate: it fails pod by pod, gets a fix, and is replaced pod by pod.

    python benchmarks/scale/wide_service.py 10000 [--recount]

`--recount` counts its instances afresh at each reading, as a narrow service's are.
"""

import sys
import time
from contextlib import contextmanager

import msgspec

from galewatch.evidence.deploys import census
from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.log.entries import Entry, FrameBatch, Kind
from galewatch.policy.inventory import parse_inventory, parse_patch
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World

STEPS = 100
PATCHES = 500


def pod(version, number):
    return {"id": f"{version}-{number}", "host": f"h{number}", "version": version}


class Wide:
    def __init__(self, width):
        service = {"id": "agent", "group": "g", "tenant": "t", "version": "v1"}
        inventory = {
            "hosts": [{"id": f"h{number}", "rack": "r"} for number in range(width)],
            "tenants": [{"id": "t"}],
            "services": [service | {"instances": [pod("v1", number) for number in range(width)]}],
        }
        world = World.of(parse_policy(default_policy_text()), parse_inventory(msgspec.json.encode(inventory)))
        self.gate, self.index, self.spent_s = (
            Gate(world=world),
            SeriesIndex(world.catalog, world.policy.signals),
            0,
        )

    def append(self, kind, payload=b"", count=1):
        clock = self.gate.clock
        place = clock.index + 1, 1, clock.position + 1, count, self.now, self.now
        entry = Entry(*place, kind, [FrameBatch(count)] * (kind is Kind.EVENTS), [], payload)
        began = time.thread_time()
        self.gate.apply([entry])
        self.spent_s += time.thread_time() - began

    @property
    def now(self):
        return 1e9 + self.gate.clock.index / 100

    def send(self, events):
        self.append(Kind.EVENTS, pack_frame([self.index.rows(events)]), len(events))
        self.append(Kind.TICK)

    def replace(self, number):
        update = {"service": "agent", "instances": [pod("v2", number)], "remove": [f"v1-{number}"]}
        patch = records.pack_patch(parse_patch(msgspec.json.encode({"updates": [update]})))
        self.append(Kind.RECORD, records.pack_record(records.Change(patch, None, 0)))

    @contextmanager
    def timed(self, what):
        self.spent_s = 0
        yield
        print(f"{what}: {self.spent_s:.2f} CPU-s")


if __name__ == "__main__":
    width = int(sys.argv[1])
    if "--recount" in sys.argv:
        census.NARROW_SERIES_MAX = width
    wide = Wide(width)
    with wide.timed(f"{width:,} pods fail, over {STEPS} steps"):
        for step in range(STEPS):
            names = [f"v1-{number}" for number in range(step, width, STEPS)]
            dates = [wide.now - ago_s for ago_s in (2, 1, 0)]
            wide.send(
                [Event(ts, "error_rate", "agent", value=1, instance=one) for ts in dates for one in names]
            )
    with wide.timed("a fix is deployed"):
        wide.send([Event(wide.now, "deploy", "agent", text="v2")])
    with wide.timed(f"{PATCHES} pods are replaced, each by a patch"):
        for number in range(PATCHES):
            wide.replace(number)
