"""The real gate, replicas and bounds of five machines before one model server, in virtual time."""

import asyncio
import random
from collections import Counter
from functools import partial
from types import SimpleNamespace

import msgspec

from galewatch.backtest.rehearsal import NAME, Rehearsal
from galewatch.cluster.config import ModelSettings, ReasonerSettings
from galewatch.evidence.event import Event
from galewatch.policy.inventory import Inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.replica.models.bounds import Abstention, BoundedReasoner
from galewatch.replica.models.budget import Meter
from galewatch.replica.reasoner import Conclusion
from galewatch.replica.server.worker import AFTER_FAILURE_S
from galewatch.replica.voting.options import Options
from tests.models.scene import NO_DISK

START, STEP_S = 1.8e9, 0.2


def now():
    return asyncio.get_running_loop().time()


class Server:
    """It works on `width` calls at a time, queues the rest, and drops a call whose caller has left."""

    def __init__(self, width, seed):
        self._slots, self._random, self.median_s = asyncio.Semaphore(width), random.Random(seed), 2.0
        self.asked, self.calls = [], []
        """Each call's question, and when it came."""

    async def answer(self, question, charge):
        self.asked.append(question)
        self.calls.append(now())
        async with self._slots:
            await asyncio.sleep(self.median_s * self._random.lognormvariate(0, 0.596))
        return Conclusion(True, question.params, "yes", [])


class Crowd(Rehearsal):
    """Its workers' calls go through each machine's bounds."""

    def __init__(self, server, down=(), calls="thrifty"):
        hosts = [{"id": f"h{number}", "rack": f"r{number}"} for number in range(4000)]
        services = [
            {"id": f"s{number}", "group": f"g{number}", "tenant": "t", "hosts": ["h3999"], "version": "v1"}
            for number in range(20)
        ]
        inventory = msgspec.convert(
            {"hosts": hosts, "tenants": [{"id": "t"}], "services": services}, Inventory
        )
        super().__init__(parse_policy(default_policy_text()), inventory, START, ReasonerSettings())
        for zone in down:
            del self._replicas[f"n{zone + 1}"]
        self.failed_at, self._calls, self._reasoners, self.outcomes = {}, {}, {}, Counter()
        for name, (_, stances) in self._replicas.items():
            stances.options, meter = Options(calls), Meter(NO_DISK / "spent", now)
            meter.outcomes, opened = self.outcomes, partial(asyncio.sleep, 0, server)
            self._reasoners[name] = BoundedReasoner(ModelSettings("python:x"), opened, meter)

    def reports(self, host, count):
        dates = (self.time - ago / 1000 for ago in reversed(range(count)))
        self.send([Event(date, "hw_errors", host=host, value=50) for date in dates])

    def fail(self, count):
        hosts = [f"h{len(self.failed_at) + number}" for number in range(count)]
        self.failed_at |= dict.fromkeys(hosts, now())
        for host in hosts:
            self.reports(host, 3)
        return hosts

    async def run(self, seconds):
        """One more host fails each second, and those that have failed go on saying so. Returns the former."""
        hosts = []
        for second in range(seconds):
            hosts += self.fail(1)
            for _ in range(round(1 / STEP_S)):
                await asyncio.sleep(STEP_S)
                self.time = START + now()
                self._step()
            if second % 10 == 0:
                self.send([Event(self.time, "hw_errors", host=host, value=50) for host in self.failed_at])
        return hosts

    def waits_s(self, hosts):
        """Returns how long each host waited for its drain, shortest first."""
        drained = {decision.subject: decision.time - START for decision in self.decisions if decision.action}
        return sorted(drained.get(host, float("inf")) - self.failed_at[host] for host in hosts)

    def _step(self):
        self._tick()
        self._apply()
        self._reports += 1
        self._catch_up()
        for name, (_, stances) in self._replicas.items():
            calls, stances.calls = stances.calls, {}
            for seat, question in calls.items():
                if earlier := self._calls.pop((name, seat), None):
                    earlier.cancel()
                if question:
                    self._calls[name, seat] = asyncio.create_task(self._reason(name, stances, question))
            self._record(stances.report(name, NAME, self._reports))
        self._apply()

    async def _reason(self, name, stances, question):
        try:
            conclusion = await self._reasoners[name].reason(question)
        except Abstention:
            conclusion = await asyncio.sleep(AFTER_FAILURE_S)
        stances.conclude(question, conclusion)


VIRTUAL_TIME = SimpleNamespace(monotonic=now, time=now)
"""It stands in for the `time` module."""
