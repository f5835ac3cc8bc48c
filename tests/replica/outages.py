"""One worker's summaries and surveys, on a small fleet whose errors a test scripts."""

import numpy as np

from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import Origin, variant
from galewatch.evidence.observations import Observations
from galewatch.policy.inventory import Host, Inventory, Service, Tenant
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.slices.slice import Slice
from galewatch.policy.world import Need, World
from galewatch.replica.causes.graph import Graph
from galewatch.replica.causes.sources import Sources
from galewatch.replica.causes.summaries import Summaries
from galewatch.replica.causes.surveyor import Surveyor
from galewatch.replica.causes.weighing import weigh

POLICY = parse_policy(default_policy_text())
STEP_S, BAD, WEAK = 0.1, 0.3, 0.035


def alerts(series, after, time, is_firing=True, age_s=0):
    """A notification for each series, at the positions after this one."""
    count = len(series)
    columns = (
        after + 1 + np.arange(count),
        series,
        np.full(count, time - age_s),
        np.full(count, float(is_firing)),
    )
    return Samples(*columns, [(after + 1, time)], {}, variants=np.full(count, variant(Origin.ALERT, {})))


class Scene:
    """Services s0.. have three instances each, on hosts h0.. in racks of five. Healthy errors are noisy."""

    def __init__(
        self,
        depends_on=None,
        *,
        services=40,
        hosts=20,
        periods=1.0,
        noise=0.01,
        seed=0,
        on=None,
        policy=POLICY,
        is_sampled=True,
    ):
        self.random = random = np.random.default_rng(seed)
        placed = {n: random.choice(hosts, 3, replace=False) for n in range(services)} | (on or {})
        items = [
            Service(
                f"s{n}", "g", "t", tuple(f"h{host}" for host in its), "v1",
                tuple(f"s{one}" for one in (depends_on or {}).get(n, ())),
            )
            for n, its in placed.items()
        ]  # fmt: skip
        fleet = Inventory([Host(f"h{n}", f"r{n // 5}") for n in range(hosts)], [Tenant("t")], items)
        self.world = world = World.of(policy, fleet)
        self.observations, self.summaries = Observations(world, self), Summaries(world, seed)
        self.new_surveyor(seed)
        self.time, self._position, self._noise = 1e9, 0, noise
        slots = world.topology.live("instance")
        self._series = world.series["error_rate"][slots]
        self.service, self.host = (world.catalog.instances[of][slots] for of in ("service", "host"))
        self._period = np.broadcast_to(periods, services)[self.service]
        self._due = self.time + random.random(len(slots)) * self._period
        self._due[:] = self._due if is_sampled else np.inf
        self._spiked = np.zeros(len(slots), np.bool_)
        self.errors = np.zeros(len(slots))
        """By instance. 0 is healthy."""
        self.run(8 * (longest := float(self._period.max())), step_s=longest / 4)

    def new_surveyor(self, seed):
        graph, part = Graph.of(self.world.topology), Slice.whole(self.world)
        self.sources = {
            one: Sources(self.observations, self.summaries, part, graph, one)
            for one in self.summaries.symptoms
        }
        self.surveyor = Surveyor(self.observations, graph, self.sources, seed)

    def moved(self, series, position):
        """Nobody here watches the fold."""

    def _fold(self, series, ts, value, versions=None):
        positions = self._position + 1 + np.arange(len(series))
        texts = dict(zip(positions.tolist(), versions or (), strict=False))
        run = Samples(positions, series, ts, value, [(self._position + 1, self.time)], texts)
        self._position += len(series)
        self.observations.fold(run)
        self.summaries.absorb(run)
        self.observations.expire(self.time, self._position)

    def run(self, seconds, step_s=STEP_S):
        for _ in range(round(seconds / step_s)):
            self.time += step_s
            rows = np.flatnonzero(self._due <= self.time)
            self._due[rows] = np.maximum(self._due[rows] + self._period[rows], self.time)
            drawn, healthy = self.random.random(len(rows)), self.random.uniform(0, 0.015, len(rows))
            self._spiked[rows] = spikes = (drawn < self._noise) & ~self._spiked[rows]
            healthy = np.where(spikes, BAD, np.where(drawn > 1 - self._noise, WEAK, healthy))
            value = np.where(self.errors[rows] > 0, self.errors[rows], healthy)
            self._fold(self._series[rows], np.full(len(rows), self.time), value)

    def deploy(self, *services):
        series, count = self.world.series["deploy"][list(services)], len(services)
        self._fold(series, np.full(count, self.time), np.full(count, np.nan), ["v2"] * count)

    def fail(self, *services, errors=BAD):
        self.errors[np.isin(self.service, services)] = errors

    def alert(self, *services, **options):
        run = alerts(self._series[np.isin(self.service, services)], self._position, self.time, **options)
        self._position += len(run.series)
        self.observations.fold(run)
        self.observations.expire(self.time, self._position)

    def fail_hosts(self, *hosts):
        self.errors[np.isin(self.host, hosts)] = BAD

    def survey(self, service):
        return self.surveyor.inquiry(Need("rollback_deploy", f"s{service}"), self.time).survey(self.time)

    def is_due(self, service):
        """Whether most of its instances fire, and nothing more is worth waiting for."""
        series = self._series[self.service == service].tolist()
        return 2 * len(self.observations.firing(series)) > len(series) and not self.survey(service).awaits_s

    def verdict(self, service):
        """What the stand-in blames as soon as it may vote, in words."""
        start = self.time
        while not self.is_due(service):
            assert self.time < start + 60
            self.run(STEP_S)
        self.waited_s = self.time - start
        return str(weigh(self.survey(service).suspects) or "the deploy")
