"""A real gate and two real replicas in one thread, with the CPU time that each spends."""

import cProfile
import resource
import time
from contextlib import contextmanager

import msgspec
from galewatch.lab.replay.rehearsal import Rehearsal

from galewatch.cluster.config import ReasonerSettings
from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.log.entries import Batch, Kind
from galewatch.policy.inventory import parse_inventory, parse_patch
from galewatch.policy.parse import default_policy_text, parse_policy

START = 1.8e9
GOOD, BAD = 0.001, 0.5
CANARY = "canary"
REPLICAS = 2
PROFILE = None


def fleet(hosts, services=(), rack_size=40):
    """With a host that nothing runs on, in a rack of its own."""
    machines = [{"id": f"h{n}", "rack": f"r{n // rack_size}"} for n in range(hosts)]
    return {
        "hosts": [*machines, {"id": CANARY, "rack": CANARY}],
        "tenants": [{"id": "t"}],
        "services": list(services),
    }


def service(name, group="g", **fields):
    return {"id": name, "group": group, "tenant": "t", "version": "v1", **fields}


def narrow(count, hosts, **fields):
    """Services s0.., each on three hosts, in groups of 33."""
    return [
        service(f"s{n}", f"g{n // 33}", hosts=[f"h{(n + k * 41) % hosts}" for k in range(3)], **fields)
        for n in range(count)
    ]


def profile():
    global PROFILE
    PROFILE = cProfile.Profile()
    return PROFILE


class Meter:
    def __init__(self):
        self.total = self.worst = 0.0

    @contextmanager
    def running(self):
        began = time.process_time()
        if PROFILE:
            PROFILE.enable()
        yield
        if PROFILE:
            PROFILE.disable()
        spent = time.process_time() - began
        self.total, self.worst = self.total + spent, max(self.worst, spent)

    def wrap(self, call):
        def metered(*given):
            with self.running():
                return call(*given)

        return metered


class Timed(Rehearsal):
    def __init__(self, inventory, policy=None):
        self.gate_cpu, self.replica_cpu = Meter(), Meter()
        parsed = parse_inventory(msgspec.json.encode(inventory))
        reasoner = ReasonerSettings(median_s=2, p99_s=8, error=0)
        super().__init__(parse_policy(policy or default_policy_text()), parsed, START, reasoner)
        self._replicas = dict(list(self._replicas.items())[:REPLICAS])
        for owner, name in (self._gate, "apply"), (self._feeds, "publish"):
            setattr(owner, name, self.gate_cpu.wrap(getattr(owner, name)))
        feed, stances = self._replicas["n1"]
        feed.take = self.gate_cpu.wrap(feed.take)
        for name in "absorb", "conclude", "report":
            setattr(stances, name, self.replica_cpu.wrap(getattr(stances, name)))
        self.reindex()
        self._began = self.time

    @property
    def gate(self):
        return self._gate

    def reindex(self):
        world = self._gate.world
        self._series = SeriesIndex(world.catalog, world.policy.signals)
        self._series.follow(world.catalog.version, [], world.present)

    def patch(self, reindex=True, **parts):
        answer = self.order(records.Change(records.pack_patch(parse_patch(msgspec.json.encode(parts)))))
        assert answer.error is None, answer.message
        if reindex:
            self.reindex()

    def emit(self, events, variants=()):
        for at in range(0, len(events), 20_000):
            some = events[at : at + 20_000]
            rows = self._series.rows(some, None, variants[at : at + 20_000])
            self._append(Kind.EVENTS, pack_frame([rows]), len(some), [Batch(len(some))], [])

    def errors(self, places, value, age_s=0.0):
        """Each place is a service, a host and an instance."""
        ts = self.time - age_s
        self.emit([Event(ts, "error_rate", s, h, value=value, instance=i) for s, h, i in places])

    def hardware(self, hosts, value):
        self.emit([Event(self.time, "hw_errors", host=host, value=value) for host in hosts])

    def deploy(self, services, version, age_s=0.0):
        self.emit([Event(self.time - age_s, "deploy", name, text=version) for name in services])

    def wait(self, seconds):
        """A busy cluster takes a step at least ten times a second."""
        end = self.time + seconds
        while self.time < end - 1e-6:
            self._step_at = min(self._step_at, self.time + max(0.1, seconds / 20))
            self.run_until(min(end, self.time + max(0.1, seconds / 20)))

    def scrape(self, good=(), bad=(), times=3, gap_s=1.0, age_s=0.0):
        for _ in range(times):
            self.errors(good, GOOD, age_s)
            self.errors(bad, BAD, age_s)
            self.wait(gap_s)

    def note(self, what):
        """Prints the cost since the last note."""
        gate, replica, seconds = self.gate_cpu, self.replica_cpu, self.time - self._began
        memory = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
        print(
            f"  {what:34} {seconds:5.0f} s | gate {gate.total:6.2f} worst {gate.worst:5.2f} |"
            f" replica {replica.total:6.2f} worst {replica.worst:5.2f} |"
            f" {len(self.decisions)} decisions {len(self.pages)} pages {memory} MB",
            flush=True,
        )
        gate.total = gate.worst = replica.total = replica.worst = 0.0
        self._began = self.time

    def finish(self):
        """The gate must restore to itself, and an unrelated host must still be drained."""
        began = time.process_time()
        saved = self._gate.checkpoint()
        is_same = Gate(saved).checkpoint() == saved
        cost = time.process_time() - began
        for _ in range(3):
            self.hardware([CANARY], 50)
            self.wait(0.1)
        for _ in range(15):
            if found := [one.rule or one.outcome for one in self.decisions if one.subject == CANARY]:
                break
            self.wait(1)
        self.note(f"canary {found}")
        print(f"  checkpoint {len(saved) >> 10} kB, saved and restored in {cost:.1f} s, same: {is_same}")
