"""A gate, a feeder and three workers that live for simulated weeks, beside a fleet that reuses no name."""

import random

from galewatch.backtest.zone import fetch_witnesses
from galewatch.cluster.config import ReasonerSettings
from galewatch.gate.dealer.opening import opening
from galewatch.gate.view.dispatch import Dispatcher
from galewatch.gate.view.feed import Feeds
from galewatch.log.entries import Kind
from galewatch.replica.reasoner import SeededReasoner
from galewatch.replica.repair.divergence import Fingerprints
from galewatch.replica.voting.stances import Stances
from tests.gate.rig import WORKERS, Rig
from tests.replica.mates import Mates

DAY_S = 86_400.0
HOSTS = [f"h{number}" for number in range(20)]
LASTING = {"web": "a", "api": "b"}
"""Services that stay, each with its group."""


def pods(version, hosts):
    return [
        {"id": f"{version}-{host}", "host": host, "version": version, "aliases": [f"{version}.{host}:80"]}
        for host in hosts
    ]


def service(name, group, tenant, version, hosts, **more):
    return {
        "id": name,
        "group": group,
        "tenant": tenant,
        "version": version,
        "instances": pods(version, hosts),
        **more,
    }


class Ageing(Rig):
    """The test votes, and the workers only reason."""

    def __init__(self, seed):
        self.feeds, self.workers, self.days, self._draw = None, {}, 0, random.Random(seed)
        self._reasoner = SeededReasoner(ReasonerSettings(seed=seed))
        inventory = {
            "hosts": [{"id": host, "rack": f"r{number % 4}"} for number, host in enumerate(HOSTS)],
            "tenants": [{"id": "t"}],
            "services": [service(name, group, "t", name, HOSTS[:3]) for name, group in LASTING.items()],
        }
        super().__init__(inventory=inventory)
        self.feeds, self.dispatcher = Feeds(self.gate.view), Dispatcher(self.gate.view)
        self._feed, whole = self.feeds.open("n2", "s"), Stances(1)
        whole.start_from(opening(self.gate, self._feed))
        self.zone = Mates(self.gate, self.feeds, "s", first=["a"], second=["b"])
        self.workers = {"whole": whole, **{name: self.zone.start(name) for name in ("first", "second")}}

    def append(self, kind, payload=b"", count=1):
        self.take(output := self.gate.apply([self.entry(kind, payload, count)]))
        if self.feeds:
            self.feeds.publish(output)
            self.dispatcher.publish(output)
        if self.gate.has_waiting:
            self.append(Kind.TICK)
        elif self.workers:
            self.workers["whole"].absorb(self._feed.take())
            self.zone.catch_up()
            for name, stances in self.workers.items():
                if name in self.zone.workers:
                    self.zone.give_past(name)
                    fetch_witnesses(stances, list(self.zone.workers.values()))
                calls, stances.calls = stances.calls, {}
                for question in filter(None, calls.values()):
                    stances.conclude(question, self._reasoner.think(question)[1])
                stances.report(name, "s", 0)

    def rest(self, *gaps_s):
        for gap_s in gaps_s:
            self.time, self.steady = self.time + gap_s, self.steady + gap_s
            for name in WORKERS:
                self.report(name)

    def live(self, days):
        for _ in range(days):
            self.days += 1
            name = f"{self.days:04}"
            for lasting in LASTING:
                self._deploy(lasting, f"{lasting}{name}", self._draw.sample(HOSTS, 3))
            self._visit(name)
            self.rest(1, 10, 400, 400, 4000, DAY_S, 1, 10)
            for stances in self.workers.values():
                Fingerprints(stances.beliefs).view(stances.prefix)

    def _sample(self, name, value):
        for pod in self.gate.world.topology[name].instances:
            self.send("error_rate", value, value, value, service=name, host=pod.host, instance=pod.id)

    def _roll_out(self, name, version, hosts):
        old = [pod.id for pod in self.gate.world.topology[name].instances]
        self.patch(
            updates=[{"service": name, "version": version, "instances": pods(version, hosts), "remove": old}]
        )
        self.rest(1)

    def _deploy(self, name, version, hosts):
        """A good version, and then a bad one that is rolled back."""
        for its, errors in (version, 0.0), (f"{version}-bad", 0.5):
            self.rest(20)
            self._sample(name, 0.0)
            self.send("deploy", None, service=name, text=its)
            self._roll_out(name, its, hosts)
            self._sample(name, errors)
        self.do("rollback_deploy", name, params={"from": f"{version}-bad", "to": version})
        self._roll_out(name, version, hosts)

    def _visit(self, name):
        """A rack, its hosts, a tenant, a group and a service come, are acted on, and leave."""
        hosts, tenant, app = [f"host{name}-{n}" for n in range(3)], f"tenant{name}", f"app{name}"
        labels = {"team": name, f"label{name}": "yes"}
        self.patch(
            hosts=[{"id": one, "rack": name, "aliases": [f"{one}.dc"], "labels": labels} for one in hosts],
            tenants=[{"id": tenant, "labels": labels}],
            services=[service(app, name, tenant, app, hosts, labels=labels, pool=name, depends_on=["web"])],
        )
        first, second = self._draw.sample([["a", name], ["b"]], 2)
        self.zone.seat(first=first, second=second)
        self._deploy(app, f"{app}-2", hosts)
        self.rest(40)
        self.send("burn_in", 1, host=hosts[2])
        self.fail(*hosts)
        self.do("drain_host", hosts[0])
        self.vote("drain_host", hosts[1], self._draw.choice(["yy", "nnnnn", "yn"]))
        self.send("launch", 0, tenant=tenant)
        self.send("quota_used", 2, 2, 2, tenant=tenant)
        self.do("throttle_tenant", tenant)
        self.rest(1, 20)
        self.patch(remove={"hosts": hosts, "tenants": [tenant], "services": [app]})
