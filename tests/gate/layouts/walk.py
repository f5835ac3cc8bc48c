"""Seeded logs with everything that could let one partition affect another."""

import random
from collections import Counter

import msgspec

from galewatch.evidence import rations
from galewatch.evidence.causes import Culprit
from galewatch.evidence.deploys.storage.histories import Histories
from galewatch.evidence.deploys.storage.unlisted import Unlisted
from galewatch.evidence.event import Event
from galewatch.evidence.facts.absent import Absentees
from galewatch.evidence.facts.early import WaitingRoom
from galewatch.evidence.frames import listed_rows
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.variants import ENDED, Origin, variant
from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.gate.commons import incidents
from galewatch.gate.dealer import summarize_inventory
from galewatch.log.entries import Kind
from galewatch.native.table import ConditionTable
from galewatch.policy import slots
from galewatch.policy.inventory import Instance, Patch, Update
from tests.evidence.rationing import neighbours
from tests.gate.orders.test_random_orders import EDITS, Walk
from tests.gate.rig import WORKERS, Rig, policy_with
from tests.policy.test_slices import Editor

HOSTS, TENANTS = [f"h{number}" for number in range(10)], ["t0", "t1", "t2"]
CROWDS = [neighbours(name, 12) for name in ("db", "s1", "s0")]
"""Each is of one partition. At first the inventory has only some of them."""
SERVICES = [*(name for crowd in CROWDS for name in crowd[:6]), *(f"s{number}" for number in range(5))]
POLICY = policy_with(
    signals=["freeze: {of: service, role: fact}"],
    conditions=["spare: {signal: hw_errors, fires: {above: 10}, clears: {below: 2}}"],
    rules=["storm: {type: brake, actions: [drain_host], condition: host_faulty, min_healthy: 0.3}"],
    actions=[
        "scale_up: {target: service, when: [{condition: service_slow, is: firing, on_more_than: 0.3}],",
        "  unless: [{fact: freeze, equals: 1, because: it is frozen}]}",
        "scale_down: {target: service, undoes: scale_up, when: [{condition: service_slow, is: clear}]}",
    ],
).replace(b"format: 1", b"format: 1\nresolved_for_s: 40")
MORE_EDITS = [
    (b"latency_ms: {of: instance}", b"latency_ms: {of: instance, rate_s: 30}"),
    (b"fires: {above: 500}", b"samples: 2, out_of: 5, fires: {above: 500}"),
    (b"fires: {above: 1.5}", b"for_s: 20, fires: {above: 1.5}"),
    (
        b"  service_slow: {",
        b"  service_slow: {any: [stuck, laggy]}\n"
        b"  stuck: {signal: latency_ms, fires: {above: 800}, clears: {below: 9}}\n  laggy: {",
    ),
    (b"  host_faulty: {", b"  host_faulty: {signal: hw_errors, silent_for_s: 30}\n  unused: {"),
    *[(b"spare: {signal: hw_errors", b"spare: {signal: latency_ms")] * 4,
    (b"freeze", b"frozen"),
    (b"burn_in", b"under_test"),
    (b"below: 1}}", b"below: 1}, overrides: [{select: [rack=r1], fires: {above: 99}}]}"),
    (b"below: 300}}", b"below: 300}, overrides: [{select: [tenant=t1], fires: {above: 999}}]}"),
    (b"resolved_for_s: 40", b"resolved_for_s: 0"),
]
BAD = {"error_rate": 0.5, "latency_ms": 900, "hw_errors": 50, "quota_used": 2}
ALERT = variant(Origin.ALERT, {"alertname": "Any"})


def scraped(address):
    return variant(Origin.SCRAPE, {"disk": "sda"}, None, {"instance": address})


def shrink_limits(monkeypatch):
    """So that a small fleet exhausts each ration and frees slots. Returns how often each has been short."""
    bursts = {"keeping": 4, "noting": 2, "reading": 2, "newcomers": 2, "variants": 12}
    for name, ration in rations.RATIONS.items():
        small = ration._replace(burst=bursts.get(name, 3), per_s=ration.per_s and 2.0)
        monkeypatch.setitem(rations.RATIONS, name, small)
    monkeypatch.setattr(rations, "SERVICES_PER_LIMIT", 20)
    monkeypatch.setattr(listed_rows, "LISTED_SERIES_MIN", 0)
    monkeypatch.setattr(summarize_inventory, "TARGETS_PER_PIECE", 5)
    monkeypatch.setattr(incidents, "OPENS_AT_HOSTS", 2)
    for of in slots.SPARE_MIN:
        monkeypatch.setitem(slots.SPARE_MIN, of, 3)
    short = Counter()

    def watch(owner, method, short_of):
        def watched(*arguments, original=getattr(owner, method), **named):  # noqa: B008
            result = original(*arguments, **named)
            short.update(filter(None, [short_of(result, *arguments)]))
            return result

        monkeypatch.setattr(owner, method, watched)

    watch(rations.Rations, "take", lambda granted, _, __, name, wanted, *___: granted < wanted and name)
    watch(rations.Rations, "book", lambda wait_s, _, __, name, *___: wait_s and name)
    watch(Histories, "take_due", lambda _, histories, *__: histories._overdue and "reviews")
    watch(WaitingRoom, "_put", lambda gone, *_: gone and gone.key[1] and "awaited")
    watch(Absentees, "trim", lambda gone, *_: gone and gone[0].key[1] and "absent")
    watch(Unlisted, "_push_out", lambda *_: "newcomers")
    watch(
        ConditionTable,
        "follow_fleet",
        lambda _, its, is_full: is_full and len(its.recorded_at_least("overflowed", 0)) and "variants",
    )
    return short


class Recorder(Rig):
    """Its rounds hold several records, and it notes which entries it has set aside."""

    def __init__(self, rng, *arguments):
        self.rng, self.skipped, self.has_halted = rng, set(), False
        super().__init__(*arguments)

    def append(self, kind, payload=b"", count=1):
        self.take(self.gate.apply([self.entry(kind, payload, count)]))
        if self.gate.has_waiting and self.rng.random() < 0.6:
            self.take(self.gate.apply([self.entry(Kind.TICK)]))

    def skip(self, kind, payload, count):
        self.wait(0.01)
        self.skipped.add((entry := self.entry(kind, payload, count)).index)
        self.take(self.gate.set_aside(entry))
        self.has_halted |= self.gate.memory.controls.is_halted


class WideWalk(Walk):
    def __init__(self, seed):
        self.rng, self.editor, self.pods = random.Random(seed), Editor(seed), 0
        inventory = {
            "hosts": [{"id": name, "rack": f"r{number % 2}"} for number, name in enumerate(HOSTS)],
            "tenants": [{"id": name} for name in TENANTS],
            "services": [self.service(name, HOSTS, TENANTS) for name in SERVICES],
        }
        self.rig = Recorder(self.rng, POLICY, inventory)
        self.ailing, self.mute, self.exporters = set(), set(HOSTS[:3]), {"h9": "ab"}
        self.stale_index, self.departed = self.rig.index(), []

    @property
    def world(self):
        return self.rig.gate.world

    def step(self):
        weights = {
            **{self.scrapes: 8, self.turn: 5, self.alert: 2, self.facts: 2, self.new_labels: 0.5},
            **{self.follow_through: 3, self.order_an_incident: 2},
            **{self.deploy: 3, self.roll_out: 3, self.strangers: 1},
            **{self.vote: 8, self.blame: 1, self.execute: 5, self.order: 3, self.veto: 1, self.resume: 2},
            **{self.wait: 2, self.retract: 1, self.fail: 0.4, self.new_policy: 0.5},
            **{self.change: 2, self.leave: 1.5, self.come_back: 2, self.rename: 0.4, self.odd_patch: 1.5},
        }
        self.rng.choices(list(weights), list(weights.values()))[0]()

    def live(self, of):
        return sorted(self.world.targets[of])

    def some(self, names, most):
        return self.rng.sample(names, min(len(names), self.rng.randint(1, most)))

    def some_services(self):
        names = self.rng.choice([*CROWDS, self.live("service"), self.some(self.live("service"), 3)])
        return [name for name in names if name in self.world.topology]

    def fact_of(self, of):
        return next(
            name for name, one in self.world.policy.signals.items() if (one.of, one.role) == (of, "fact")
        )

    def need(self):
        actions = self.world.policy.actions
        if (
            cases := sorted(filter(self.world.knows, self.rig.gate.decider.state.cases))
        ) and self.rng.random() < 0.8:
            kind, target = self.rng.choice(cases)
        else:
            target = self.rng.choice(
                [*self.live(actions[kind := self.rng.choice(list(actions))].target), "none"]
            )
        return kind, actions[kind].target, target

    # Evidence

    def frame(self, pairs):
        """Of events and their variants. At times its gateway has not heard of the last few patches."""
        if self.rng.random() < 0.8 or self.stale_index.catalog.version < self.world.catalog.epoch_start:
            self.stale_index = self.rig.index()
        events, variants = map(list, zip(*pairs, strict=True))
        return Kind.EVENTS, pack_frame([self.stale_index.rows(events, None, variants)]), len(events)

    def send(self, pairs):
        if pairs := list(pairs):
            self.rig.append(*self.frame(pairs))

    def reading(self, signal, target, **names):
        return Event(self.rig.time, signal, value=BAD[signal] * ((signal, target) in self.ailing), **names)

    def places(self, service):
        listed = self.world.topology[service]
        pairs = (
            [(host, None) for host in listed.hosts]
            if listed.instances is None
            else [(one.host, one.id) for one in listed.instances]
        )
        return [{"service": service, "host": host, "instance": id_} for host, id_ in pairs]

    def scrape(self):
        places = [
            place for name in self.live("service") if name not in self.mute for place in self.places(name)
        ]
        for place in places + self.departed[-3:]:
            yield from (
                (self.reading(signal, place["service"], **place), 0)
                for signal in ("error_rate", "latency_ms")
            )
        for host in sorted(self.world.targets["host"].keys() - self.mute):
            yield from (
                (self.reading("hw_errors", host, host=host), scraped(one))
                for one in self.exporters.get(host, "a")
            )
        for tenant in sorted(self.world.targets["tenant"].keys() - self.mute):
            yield self.reading("quota_used", tenant, tenant=tenant), 0

    def scrapes(self):
        every_s = self.rng.choice([0.2, 1, 15, 15, 40])
        for _ in range(self.rng.choice([1, 3, 4])):
            self.rig.wait(every_s)
            self.send(self.scrape())
        self.rig.wait(0.02)

    def turn(self):
        """Some targets fall ill, recover, fall silent or speak again, or a host's exporter moves."""
        rng, hosts = self.rng, self.some(self.live("host"), 3)
        self.ailing ^= {("hw_errors", one) for one in hosts} | {("quota_used", rng.choice(TENANTS))}
        self.ailing ^= {(rng.choice(["error_rate", "latency_ms"]), one) for one in self.some(SERVICES, 4)}
        if rng.random() < 0.3:
            self.mute ^= set(rng.choice([hosts, self.some_services(), TENANTS[:1]]))
        self.scrapes()
        for host in hosts[: rng.randrange(3)]:
            ended = Event(self.rig.time, "hw_errors", host=host)
            self.send((ended, scraped(one) | ENDED) for one in self.exporters.get(host, "a"))
            self.exporters[host] = rng.choice(["a", "c", "d", "ab"])
            self.ailing.discard(("hw_errors", host))

    def alert(self):
        """It fires and resolves. Only samples of the subject's instances may show that it is alive."""
        rng, host = self.rng, {"host": self.rng.choice(HOSTS)}
        choices = [
            ("hw_errors", host),
            (self.fact_of("host"), host),
            ("launch", {"tenant": rng.choice(TENANTS)}),
        ]
        choices += [
            ("latency_ms", place) for name in self.some_services()[:1] for place in self.places(name)[:1]
        ]
        for signal, names in self.some(choices, 4):
            for value in BAD.get(signal, 1), rng.choice([0, 0, 0, None]):
                self.send(
                    [(Event(self.rig.time, signal, value=value, **({} if value is None else names)), ALERT)]
                )
                self.rig.wait(0.5)
                self.vote()
                self.execute()

    def stated(self):
        now, pick = self.rig.time, self.rng.choice
        for name in self.some_services():
            yield Event(now, self.fact_of("service"), name, value=pick([0, 1, 1, 1])), 0
        yield Event(now, self.fact_of("host"), host=pick(HOSTS), value=pick([0, 1])), 0
        yield Event(now, "launch", tenant=pick(TENANTS), value=pick([0, 0, 1])), 0

    def facts(self):
        self.send(self.stated())

    def new_labels(self):
        places = [place for name in self.some_services() for place in self.places(name)]
        for _ in range(2):
            labelled = variant(Origin.SCRAPE, {"request": str(self.rig.head)})
            self.send((self.reading("latency_ms", one["service"], **one), labelled) for one in places)
            self.rig.wait(3)

    def notices(self, services):
        version = f"v{self.rng.randrange(5)}"
        return [(Event(self.rig.time, self.world.deploy_signal, name, text=version), 0) for name in services]

    def deploy(self):
        self.send(notices := self.notices(services := self.some_services()))
        errors = {("error_rate", name) for name in services}
        self.ailing = self.ailing | errors if self.rng.random() < 0.5 else self.ailing - errors
        self.scrapes()
        for _ in range(6 if errors <= self.ailing else 0):  # A scraper repeats the versions.
            self.rig.wait(0.02)
            self.send((msgspec.structs.replace(one, ts=self.rig.time), 0) for one, _ in notices)

    def strangers(self):
        """Notices and facts of subjects that may join later."""
        names = [name for crowd in self.some(CROWDS, 3) for name in crowd if name not in self.world.topology]
        self.send(self.notices(names))
        self.send((Event(self.rig.time, self.fact_of("service"), name, value=1), 0) for name in names)

    # The inventory

    def pod(self, hosts, version):
        self.pods += 1
        return {"id": f"pod{self.pods}", "host": self.rng.choice(hosts), "version": version}

    def service(self, name, hosts, tenants):
        rng = self.rng
        service = {
            "id": name,
            "group": f"g{rng.randrange(3)}",
            "tenant": rng.choice(tenants),
            "version": "v0",
        }
        if rng.random() < 0.5:
            return service | {"hosts": self.some(hosts, 3)}
        return service | {
            "instances": [self.pod(hosts, rng.choice([None, "v0"])) for _ in range(rng.choice([2, 2, 3, 18]))]
        }

    def roll_out(self):
        """New pods report before they are listed, and old ones after they have left."""
        version, updates = f"v{self.rng.randrange(5)}", []
        for name in self.some_services()[:6]:
            if old := self.some([one for one in self.places(name) if one["instance"]], 4):
                new = tuple(Instance(**self.pod(self.live("host"), version)) for _ in old)
                updates.append(Update(name, new, tuple(one["instance"] for one in old), version))
                self.departed += old
        early = [(its.service, one) for its in updates for one in its.instances][: self.rng.choice([1, 99])]
        for _ in range(3):
            self.rig.wait(0.3)
            self.send(
                (self.reading("error_rate", name, service=name, host=one.host, instance=one.id), 0)
                for name, one in early
            )
        self.rig.record(records.Change(records.pack_patch(Patch(updates=updates))))

    def change(self):
        for name in self.some_services()[:3]:
            if (one := self.world.topology[name]).instances is None and not (one.aliases or one.gone):
                self.rig.move(name, *self.some(self.live("host"), 3))

    def leave(self):
        if self.rng.random() < 0.5:
            self.facts()
            self.rig.patch(remove={"services": self.some_services()[:8]})
        for host in self.some(self.live("host")[1:], 1):
            self.replace_host(host, None)

    def rename(self):
        for host in self.some(self.live("host"), 1):
            self.send([(Event(self.rig.time, self.fact_of("host"), host=host, value=1), 0)])
            self.replace_host(host, new := f"new{self.rig.head}")
            self.ailing.add(("hw_errors", new))

    def replace_host(self, old, new):
        services = []
        for one in (one for one in self.world.topology.values() if old in one.hosts):
            service = {name: getattr(one, name) for name in ("id", "group", "tenant", "version")}
            if one.instances is None:
                services.append(
                    service
                    | {"hosts": list(filter(None, (new if host == old else host for host in one.hosts)))}
                )
            else:
                moved = (
                    msgspec.structs.replace(its, host=new) if its.host == old else its
                    for its in one.instances
                )
                services.append(service | {"instances": [its for its in moved if its.host]})
        hosts = [{"id": new, "rack": "r1", "aliases": [old]}] if new else []
        self.rig.patch(hosts=hosts, services=services, remove={"hosts": [old]})

    def come_back(self):
        away = [name for name in self.rng.choice([*CROWDS, SERVICES]) if name not in self.world.topology]
        self.rig.patch(
            hosts=[
                {"id": name, "rack": f"r{self.rng.randrange(2)}"}
                for name in HOSTS
                if name not in self.live("host")
            ],
            tenants=[{"id": name} for name in TENANTS if name not in self.live("tenant")],
            services=[self.service(name, HOSTS, TENANTS) for name in self.some(away, 8)],
        )

    def odd_patch(self):
        self.editor.turn += 5
        self.rig.record(records.Change(records.pack_patch(self.editor.patch(self.world))))

    # Votes, orders and mishaps

    def blame(self):
        actions = self.world.policy.actions
        for need in sorted(self.rig.gate.decider.cases.open):
            if actions[need.kind].reverts_deploy_within_s:
                self.rig.vote(
                    *need, "nnnnn", cause=Culprit("dependency", self.rng.choice([*SERVICES, "none"]))
                )

    def follow_through(self):
        """Every open need is acted on. At times that cures all, or a person goes against it."""
        self.resume()
        for _ in range(2):
            for _ in range(len(self.rig.gate.decider.cases.open)):
                self.vote()
                self.execute()
            self.rng.choice([self.ailing.clear, self.ailing.clear, self.veto])()
            self.scrapes()

    def veto(self):
        """A person undoes an action. Its target may then recover, and that may be retracted."""
        done = [one for one in self.rig.acts.values() if one.state == "done" and one.kind in self.world.undos]
        for act in done[-2:]:
            undo = self.world.undos[act.kind]
            self.rig.record(
                records.Request(undo, act.need.target, self.rig.head, {}, True, key=str(self.rig.head))
            )

    def order_an_incident(self):
        rig, pick, (kind, _, target) = self.rig, self.rng.choice, self.need()
        incident = pick(sorted(rig.gate.memory.incidents.by_id)[-2:] or [1])
        orders = [
            records.IncidentOrder(
                incident, pick(["approve", "cancel", "retry"]), kind, rig.head, pick([None, 1])
            ),
            records.Hold("host", "", True, pick([None, kind]), incident=incident, expires_s=pick([20, 100])),
            records.Hold("host", "", False, incident=incident),
            records.Retry(kind, target, rig.head),
        ]
        rig.record(pick(orders))

    def wait(self):
        self.rig.wait(self.rng.choice([0.02, 0.3, 0.3, 4, 4, 31, 130, 1000]))

    def retract(self):
        rig, pick = self.rig, self.rng.choice
        host, service = {"host": pick(HOSTS)}, {"service": pick(SERVICES)}
        about = [
            ("hw_errors", host),
            ("error_rate", host),
            ("latency_ms", service),
            (self.fact_of("host"), host),
        ]
        about += [
            (pick(list(BAD)), {one.veto.of: one.veto.target})
            for one, *_ in rig.gate.memory.controls.ended_vetoes.values()
        ] * 8
        rig.record(
            records.Retract(
                *pick(about), Retraction([], max(1, rig.head - pick([300, 9000])), rig.head, rig.time)
            )
        )

    def fail(self):
        """Three failures halt the gate."""
        for _ in range(self.rng.choice([1, 3])):
            readable = self.frame([*self.stated(), *self.notices(self.rng.choice(CROWDS))])
            self.rig.skip(*self.rng.choice([readable, readable, (Kind.EVENTS, b"not a frame", 3)]))

    def resume(self):
        if self.rig.gate.memory.controls.stop:
            self.rig.record(records.Stop(False))
        for worker in WORKERS:
            self.rig.record(records.Join(worker, "s"))

    def new_policy(self):
        text = POLICY
        for old, new in self.rng.sample(EDITS[:-1] + MORE_EDITS, self.rng.randrange(4)):
            text = text.replace(old, new)
        self.rig.configure(text)
