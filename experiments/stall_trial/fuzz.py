"""A small fleet under every sort of input at once: `python fuzz.py FIRST LAST` tries those seeds.

A gate and its replicas must not raise, and a second gate that is often restored must keep the same digest.
"""

import faulthandler
import sys
import traceback
from collections import Counter
from random import Random

import msgspec
from timed import Timed

from galewatch.errors import InvalidInput
from galewatch.evidence.event import Event
from galewatch.evidence.frames.variants import ENDED, GAP, Origin, variant
from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.policy.inventory import parse_patch
from galewatch.policy.parse import default_policy_text, parse_policy

HOSTS, SERVICES = [f"h{n}" for n in range(24)], [f"s{n}" for n in range(14)]
HANGS_S = 60
VERSIONS = ["v1", "v2", "v3", "v4"]
EDITS = [
    (b"above: 0.05}", b"above: 0.06}"),
    (b"reset_by_deploy: true", b"reset_by_deploy: true, samples: 7"),
    (b"reset_by_deploy: true", b"samples: 1"),
    (b"error_rate: {of: instance}", b"error_rate: {of: service}"),
    (b"hw_errors: {of: host}", b"hw_errors: {of: instance}"),
    (b"unknown_after_s: 120", b"unknown_after_s: 10"),
    (b"reverts_deploy_within_s: 900", b"reverts_deploy_within_s: 30"),
    (b"rollback_deploy", b"revert"),
    (b"service_errors", b"errors"),
    (b"{condition: service_errors, is: firing, on", b"{condition: service_slow, is: firing, on"),
    (b"  deploy: {of", b"  release: {of"),
    (b"seconds: 30", b"seconds: 1"),
]


class Fuzz(Timed):
    twin = None

    def __init__(self, seed):
        self.draw, self.pods, self.failing, self.refused = Random(seed), 0, set(), Counter()
        hosts = [self.host(name) for name in HOSTS]
        services = [self.service(name, HOSTS) for name in SERVICES]
        super().__init__({"hosts": hosts, "tenants": [{"id": "t"}, {"id": "u"}], "services": services})
        self.twin = Gate(self.gate.checkpoint())

    def _apply(self):
        entries = list(self._unapplied)
        super()._apply()
        if self.twin:
            for entry in entries:
                self.twin.apply([entry])
            assert self.twin.digest == self.gate.digest, "a restored gate has another digest"

    def host(self, name):
        return {"id": name, "rack": f"r{self.draw.randrange(4)}", "ready": self.draw.random() < 0.9}

    def pod(self, hosts, version=None):
        draw, self.pods = self.draw, self.pods + 1
        version = version or draw.choice([*VERSIONS, None])
        return {
            "id": f"p{self.pods}",
            "host": draw.choice(hosts),
            "version": version,
            "ready": draw.random() < 0.9,
        }

    def service(self, name, hosts):
        draw = self.draw
        width = min(len(hosts), draw.choice([0, 1, 3, 3, 5, 20]))
        runs = {"hosts": draw.sample(hosts, width)}
        if draw.random() < 0.5:
            runs = {"instances": [self.pod(hosts, "v1") for _ in range(width)]}
        fields = {"id": name, "group": f"g{draw.randrange(5)}", "tenant": draw.choice("tu"), "version": "v1"}
        return fields | runs | {"depends_on": draw.sample(SERVICES, draw.choice([0, 1, 2]))}

    def change(self):
        draw, inventory = self.draw, self.gate.world.topology.inventory()
        hosts, what = [one.id for one in inventory.hosts], draw.random()
        listing = [one for one in inventory.services if one.instances is not None]
        if what < 0.5 and listing:
            one, version = draw.choice(listing), draw.choice(VERSIONS)
            old = draw.sample(list(one.instances), draw.randint(0, len(one.instances)))
            update = {
                "instances": [self.pod(hosts, version) for _ in old or [0]],
                "remove": [p.id for p in old],
            }
            if draw.random() < 0.3:
                update = {"instances": [{"id": p.id, "host": p.host, "version": version} for p in old]}
            if draw.random() < 0.5:
                self.deploy([one.id], version)
                update |= {"version": version, "rollout": {"progress": self.time, "stalled": what < 0.1}}
            return {"updates": [{"service": one.id, **update}]}
        if what < 0.65:
            return {"services": [self.service(name, hosts) for name in draw.sample(SERVICES, 2)]}
        if what < 0.8:
            return {"hosts": [self.host(name) for name in draw.sample(HOSTS, 4)]}
        if what < 0.83:
            passing = [{"id": f"x{self.pods}-{n}", "rack": "x"} for n in range(300)]
            self.pods += 1
            return {
                "hosts": passing,
                "remove": {
                    "hosts": [
                        name
                        for name in hosts
                        if name[0] == "x" and not any(name in s.hosts for s in inventory.services)
                    ]
                },
            }
        if what < 0.9 or len(hosts) < 8:
            return {"remove": {"services": draw.sample(SERVICES, 2)}}
        gone = draw.choice(HOSTS)
        rest = [name for name in hosts if name != gone]
        moved = [self.service(one.id, rest) for one in inventory.services if gone in one.hosts]
        return {"services": moved, "remove": {"hosts": [gone]}}

    def telemetry(self):
        draw, inventory, events, variants = self.draw, self.gate.world.topology.inventory(), [], []

        def add(signal, value, **subject):
            ts, which = self.time, 0
            if draw.random() < 0.05:
                ts += draw.choice([-500, -100, -5, -1, 3, 1e6])
                value = draw.choice([value, value, None, 1e308, -1])
            if draw.random() < 0.03:
                which = variant(draw.choice(list(Origin)), {"a": str(draw.randrange(3))})
            if draw.random() < 0.01:
                which, value = which | draw.choice([ENDED, GAP]), None
            events.append(Event(ts, signal, value=value, **subject))
            variants.append(which)

        for one in inventory.services:
            if ("mute", one.id) in self.failing:
                continue
            places = [(p.host, p.id) for p in one.instances or ()]
            if one.instances is None:
                pods = [None] if int(one.id[1:]) % 2 else ["a", f"b{int(self.time) // 40}"]
                places = [(host, pod) for host in one.hosts for pod in pods]
            for host, pod in places:
                is_bad = not self.failing.isdisjoint([one.id, "all", ("place", host), *one.depends_on])
                add("error_rate", 0.5 * is_bad, service=one.id, host=host, instance=pod)
                add("latency_ms", 900 * is_bad, service=one.id, host=host, instance=pod)
        for host in HOSTS:
            if ("mute", host) not in self.failing:
                add("hw_errors", 50 * (host in self.failing), host=host)
        if draw.random() < 0.2:
            add("burn_in", draw.randrange(2), host=draw.choice(HOSTS))
        if draw.random() < 0.4:
            add("deploy", None, service=(name := draw.choice(SERVICES)), text=draw.choice(VERSIONS))
            self.failing |= {name} if draw.random() < 0.4 else set()
        self.emit(events, variants)

    def meddle(self):
        draw, what = self.draw, self.draw.random()
        if what < 0.3:
            text = default_policy_text()
            for old, new in draw.sample(EDITS, draw.randrange(3)):
                text = text.replace(old, new)
            return records.Configure(self.gate.world.version, "replay", parse_policy(text), "", b"")
        if what < 0.5:
            signal = draw.choice(["error_rate", "deploy", "burn_in", "hw_errors"])
            subject = (
                {"host": draw.choice(HOSTS)}
                if signal in ("burn_in", "hw_errors")
                else {"service": draw.choice(SERVICES)}
            )
            retraction = Retraction([], draw.randint(1, self.position), self.position, self.time)
            return records.Retract(signal, subject, retraction, author="ann")
        if what < 0.7:
            return records.Request(
                draw.choice(["drain_host", "undrain_host"]), draw.choice(HOSTS), self.position, author="ann"
            )
        if what < 0.9:
            return records.SetMode(draw.choice(list(self.gate.world.policy.actions)), "live", author="ann")
        return records.Hold("service", draw.choice(SERVICES), draw.random() < 0.3, author="ann")

    def turn(self):
        draw = self.draw
        self.telemetry()
        if draw.random() < 0.3:
            host, name = draw.choice(HOSTS), draw.choice(SERVICES)
            self.failing ^= {
                draw.choice([host, name, ("place", host), ("mute", host), ("mute", name), "all"])
            }
        if draw.random() < 0.05:
            self.failing = set()
        try:
            if draw.random() < 0.3:
                patch = parse_patch(msgspec.json.encode(self.change()))
                self.refused[self.order(records.Change(records.pack_patch(patch))).error] += 1
            order = self.meddle() if draw.random() < 0.08 else None
        except InvalidInput:
            order = None
        if order:
            self.order(order)
        self.reindex()
        self.run_until(self.time + draw.choices([0.3, 2, 15, 130, 1000], [10, 85, 4, 0.8, 0.2])[0])
        if draw.random() < 0.2:
            self.twin = Gate(self.twin.checkpoint())


if __name__ == "__main__":
    outcomes, failures = Counter(), Counter()
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        faulthandler.dump_traceback_later(HANGS_S, exit=True)
        try:
            run = Fuzz(seed)
            for _ in range(150):
                run.turn()
            outcomes.update(one.rule or one.outcome for one in run.decisions)
        except Exception as error:
            last = traceback.extract_tb(error.__traceback__)[-1]
            failures[place := f"{last.filename}:{last.lineno}"] += 1
            print(
                "seed",
                seed,
                place,
                repr(error)[:100],
                traceback.format_exc(-7) * (failures[place] == 1),
                flush=True,
            )
    print(dict(outcomes), dict(failures))
