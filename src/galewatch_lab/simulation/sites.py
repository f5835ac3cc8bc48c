"""Three sites use the same names. One is calm, and the others have storms, are cut off, and are unset.

Every decision needs a fault of its own target. Every fault at the calm site gets its action in good time.
"""

import math
from functools import partial
from random import Random

from galewatch.evidence.event import Event
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gate import records
from galewatch.log.entries import Entry
from galewatch.policy.inventory import Host, Inventory, Patch
from galewatch.policy.parse import parse_policy
from galewatch.policy.sites.names import prefix_of
from galewatch.policy.sites.patches import with_whole_ids
from galewatch_lab.simulation.restores import Recorded, check_restores
from galewatch_lab.simulation.timeline import Broken, Timeline

SITES = "", "east", "west"
HOSTS = [Host(f"h{number}", "r0") for number in range(6)]
STEPS, STEP_S = 60, 5.0
PATIENCE_S = {"drain_host": 30.0, "reboot": 70.0}
POLICY = b"""
format: 1
unknown_after_s: 30
signals:
  errors: {of: host}
  beat: {of: host}
conditions:
  faulty: {signal: errors, samples: 2, fires: {above: 10}, clears: {below: 1}}
  dead: {signal: beat, silent_for_s: 25}
actions:
  drain_host: {target: host, when: [{condition: faulty, is: firing}]}
  undrain_host: {target: host, undoes: drain_host, when: [{condition: faulty, is: clear}]}
  reboot: {target: host, when: [{condition: dead, is: firing}], settles_s: 600}
rules:
  drained: {type: budget, action: drain_host, per: site, share: 0.5}
  rebooted: {type: budget, action: reboot, per: site, share: 0.5}
  alive: {type: brake, actions: [reboot], condition: dead, min_healthy: 0.5, per: site}
"""


class _Life(Recorded):
    def __init__(self, rng: Random) -> None:
        super().__init__(parse_policy(POLICY), Inventory(HOSTS, [], []))
        self._rng, self.calm = rng, rng.choice(SITES)
        self.faults: dict[tuple[str, str], float] = {}
        """When each fault began, by the kind that mends it and its target. None ever ends."""
        self._cut_until, self._unset = dict.fromkeys(SITES, 0.0), set[str]()
        for site in SITES:
            self._set(site)
        for site in SITES[1:]:
            self._record(records.Change(records.pack_patch(with_whole_ids(Patch(HOSTS), site))))
        self._apply()
        self.series = SeriesIndex(self._gate.world.catalog, self._gate.world.policy.signals)

    def _set(self, site: str) -> None:
        source = f"/{site}/inventory.json"
        setting = (f"site.{site}", f'{{"inventory": "{source}"}}') if site else ("inventory", source)
        self._record(records.Setting(*setting))
        self._record(records.Follow("n1", source, source, None, site))
        self._unset.discard(site)

    def live(self) -> None:
        for step in range(STEPS):
            self.run_until(self.time + STEP_S)
            for site in SITES:
                if step >= 3:
                    self._break_something(site)
                if self._cut_until[site] <= self.time:
                    self._report(site)

    def _break_something(self, site: str) -> None:
        """The first three hosts may be faulty, and the last may die. A storm makes all of them faulty."""
        rng, prefix = self._rng, prefix_of(site)
        broken = [("drain_host", host) for host in HOSTS[:3] if rng.random() < 0.02]
        broken += [("reboot", HOSTS[-1])] * (rng.random() < 0.02)
        if site != self.calm:
            broken += [("drain_host", host) for host in HOSTS] * (rng.random() < 0.02)
            if rng.random() < 0.03:
                self._cut_until[site] = self.time + rng.uniform(40, 150)
            if site and site not in self._unset and rng.random() < 0.02:
                self._record(records.Setting(f"site.{site}", None))
                self._unset.add(site)
                self._after(rng.uniform(10, 80), partial(self._set, site))
        for kind, host in broken:
            self.faults.setdefault((kind, prefix + host.id), self.time)

    def _report(self, site: str) -> None:
        events = []
        for host in (prefix_of(site) + host.id for host in HOSTS):
            events.append(
                Event(self.time, "errors", host=host, value=50 * (("drain_host", host) in self.faults))
            )
            if ("reboot", host) not in self.faults:
                events.append(Event(self.time, "beat", host=host, value=1))
        self.send(events)
        self._record(records.SourcesRead([records.SourceRead(f"/{site}/inventory.json")]))


def run_with_sites(timeline: Timeline) -> list[Entry]:
    """Raises `Broken`. Returns the log."""
    life, acted = _Life(timeline.rng), dict[tuple[str, str], float]()
    life.live()
    for decision in life.decisions:
        need = decision.kind, decision.subject
        if decision.time < life.faults.get(need, math.inf):
            raise Broken(f"a decision had no fault of its own: {decision.outcome} for {need}")
        if decision.outcome == "blocked":
            timeline.marks[f"blocked by {decision.rule}"] += 1
        elif decision.outcome == "act":
            acted.setdefault(need, decision.time)
    calm_hosts = {prefix_of(life.calm) + host.id for host in HOSTS}
    for (kind, target), began in life.faults.items():
        if target in calm_hosts and began + PATIENCE_S[kind] < acted.get((kind, target), life.time):
            raise Broken(f"the calm site was held up: {kind} of {target}")
    return check_restores(timeline, life, 20)
