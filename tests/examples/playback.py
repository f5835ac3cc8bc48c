"""Plays hours of a fleet's metrics to an example that is told only their interval, in a fraction of a second.

Every story's samples are backfilled into one real Prometheus, which answers the example's own PromQL. Its
history is played by the code of `policy test --prometheus`, beside what discovery and people would do.
Every action succeeds, and a story says whether it cures.
"""

import asyncio
from contextlib import contextmanager
from dataclasses import dataclass, field
from datetime import datetime

from msgspec.structs import replace
from yarl import URL

from galewatch.backtest.backtest import Backtest
from galewatch.backtest.prometheus import FetchedSamples, read_history
from galewatch.discovery.node_conditions import NodeConditions
from galewatch.evidence.event import Event
from galewatch.gate import records
from galewatch.policy.inventory import Host, Instance, Inventory, Patch, Service, Tenant, Update
from galewatch.policy.parse import parse_policy
from tests.examples.files import policy_text
from tests.monitoring import backfill, prometheus

SCRAPE_S = 15
STORED_FROM, STORED_APART_S = 1_700_006_400, 4 * 3600
"""In Prometheus, each story has a stretch of time to itself."""
HOSTS = [Host(f"h{n}", "r1", labels={"role": "db" if n == 0 else "worker"}) for n in range(7)]
PODS = [Instance(f"shop/web-{n}", f"h{n % 7}", "v1") for n in range(10)]
FLEET = Inventory(
    HOSTS, [Tenant("shop")], [Service("shop/web", "g", "shop", version="v1", instances=tuple(PODS))]
)


@dataclass
class Story:
    """Times are minutes from its start."""

    runbook: str
    name: str
    minutes: int
    metrics: dict = field(default_factory=dict)
    """For each series, its value, or its values by the time from which each holds. See also `Rising`."""
    nodes: dict = field(default_factory=dict)
    """The same for a Kubernetes node's condition, such as `h1 Ready`. Other nodes are healthy."""
    steps: dict = field(default_factory=dict)
    """By time: what a person does, as a function of the `Playback`."""
    acts: list = field(default_factory=list)
    """Every action, as `MINUTE KIND TARGET PARAMETER=VALUE...`."""
    pages: list = field(default_factory=list)
    """The key of every page."""
    withheld: list = field(default_factory=list)
    """What each decision not to act names: its rule, or else its outcome."""
    starts: str = "2027-01-06T12:00Z"


class Rising(dict):
    """A counter's increases per second, by the time from which each holds."""


def _at(values, second):
    if not isinstance(values, dict):
        return values
    if isinstance(values, Rising):
        starts = [minute * 60 for minute in values if minute * 60 < second]
        return sum(
            rate * (end - start)
            for rate, start, end in zip(values.values(), starts, [*starts[1:], second], strict=False)
        )
    return values[max(minute for minute in values if minute * 60 <= second)]


def _seconds(story):
    return range(0, story.minutes * 60 + 1, SCRAPE_S)


@contextmanager
def prometheus_with(stories, folder):
    """Yields a function that plays one of the stories, and returns the `Playback`."""
    lines = [
        f"{series} {value} {STORED_FROM + number * STORED_APART_S + second}"
        for number, story in enumerate(stories)
        for second in _seconds(story)
        for series, values in story.metrics.items()
        if (value := _at(values, second)) is not None
    ]
    backfill(folder, lines)
    with prometheus(folder, {}) as address:
        yield lambda story: Playback(story, address, STORED_FROM + stories.index(story) * STORED_APART_S)


class Playback(Backtest):
    def __init__(self, story, address, stored_from):
        self.policy = replace(parse_policy(policy_text(story.runbook)), scrape_interval_s=SCRAPE_S)
        self.began = datetime.fromisoformat(story.starts).timestamp()
        super().__init__(self.policy, FLEET, self.began)
        self.heard = 0
        """How many samples of the story reached a signal."""
        self._discovery = NodeConditions()
        history = asyncio.run(self._fetch(address, stored_from, story.minutes * 60))
        for second in _seconds(story):
            self.run_until(self.began + second)
            if step := story.steps.get(second / 60):
                step(self)
            self._discover(story.nodes, second)
            while history and history[0].time <= self.time:
                self.heard += self.play(history.pop(0)).sum()

    async def _fetch(self, address, start, length_s):
        """The story's history, moved to the time at which it is set."""
        history, shift = [], self.began - start
        async for one in read_history(URL(f"http://{address}"), [self.policy], start, start + length_s):
            if isinstance(one, FetchedSamples):
                one.points["ts"] += shift
            else:
                for measurement in one.measured:
                    measurement.ts += shift
            history.append(one._replace(time=one.time + shift))
        return history

    def _discover(self, nodes, second):
        if not nodes:
            return
        statuses = {host.id: {"Ready": "True", "KernelDeadlock": "False"} for host in HOSTS}
        for key, values in nodes.items():
            host, condition = key.split()
            statuses[host][condition] = str(_at(values, second))
        self.send(self._discovery.due(statuses, self.time, self.time))

    def store(self, time, collected):
        rows = super().store(time, collected)
        assert not rows.unmatched and not collected.notices
        return rows

    # What a person or Kubernetes does

    def deploy(self, pods):
        """So many of the service's pods go to v2."""
        self.send([Event(self.time, "deploy", service="shop/web", text="v2")])
        self.replace_pods(pods, "v2")

    def replace_pods(self, pods, version):
        moved = tuple(Instance(pod.id, pod.host, version) for pod in PODS[:pods])
        self.order(
            records.Change(records.pack_patch(Patch(updates=[Update("shop/web", moved, version=version)])))
        )

    def announce_launch(self):
        self.send([Event(self.time, "launch", tenant="shop", value=1)])

    def ask_first(self):
        self.order(records.SetMode("reboot_thrashing", "approve"))

    def answer(self, approved):
        (action,) = self.actions
        self.order(records.Approve(action, approved))
