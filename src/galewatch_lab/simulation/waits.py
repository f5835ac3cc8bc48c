"""Two sites whose hosts are drained, and then power-cycled, under a `wait_for` rule.

Each site's health comes from two series, which fail, waver and fall silent. People act and cancel, hosts
leave and return, and the rule is renamed. Whenever the agent commits or starts an action, the samples that
were sent must show that it could. In the end all is well, and every host that still fails must have been
drained. Gates are then restored at random entries.
"""

from collections import defaultdict
from random import Random
from typing import Any, NamedTuple

from galewatch.backtest.rehearsal import NAME
from galewatch.evidence.event import Event
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.premises import AGENT
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.state.actions import ActionRecord
from galewatch.log.entries import Entry
from galewatch.policy.inventory import Host, Patch, Removed, Service, Tenant
from galewatch.policy.schema import Policy
from galewatch.policy.sites.names import prefix_of, site_of
from galewatch.policy.sites.patches import with_site_labels
from galewatch.policy.sites.replacing import as_inventory
from galewatch.policy.sites.stand_ins import stand_in_for, with_stand_ins
from galewatch_lab.simulation.restores import Recorded, check_restores
from galewatch_lab.simulation.runbooks import without_caps
from galewatch_lab.simulation.timeline import EPOCH, Broken, Timeline

STORMY_S, STEADY_S, UNKNOWN_AFTER_S, RUN = 200, 150, 10, 3
_SITES, _NAMED, _MONITORS = ("", "east"), {"east"}, ("a", "b")
_WAITING, _COUNTED = ("drain", "cycle"), ("drain", "cycle", "undrain")


class _Sample(NamedTuple):
    position: int
    ts: float
    value: int


def _policy(rule: str) -> Policy:
    """Of each condition, 0 clears, 2 fires, and 1 does neither."""
    thresholds = {"fires": {"above": 1}, "clears": {"below": 1}, "samples": RUN}
    firing: dict[str, Any] = {
        "target": "host",
        "when": [{"condition": "down", "is": "firing"}],
        "settles_s": 4,
    }
    undrain = {"target": "host", "undoes": "drain", "when": [{"condition": "down", "is": "clear"}]}
    return without_caps(
        {
            "format": 1,
            "unknown_after_s": UNKNOWN_AFTER_S,
            "signals": {"down": {"of": "host"}, "ceph": {"of": "site"}},
            "conditions": {name: {"signal": name, **thresholds} for name in ("down", "ceph")},
            "actions": {"drain": firing, "cycle": firing | {"after": "drain"}, "undrain": undrain},
            "rules": {rule: {"type": "wait_for", "actions": _WAITING, "condition": "ceph"}},
        }
    )


class _Life(Recorded):
    def __init__(self, rng: Random) -> None:
        self._rng, self._is_stormy = rng, True
        hosts = [
            Host(f"{prefix}h{number}", f"{prefix}r")
            for prefix in map(prefix_of, _SITES)
            for number in range(4)
        ]
        fleet = with_site_labels(Patch(hosts, [Tenant("t")], [Service("s", "g", "t", (), "v1")]), _NAMED)
        self._hosts, self.down = fleet.hosts, {host.id: 0 for host in hosts}
        self._ceph: dict[tuple[str, str], int | None] = {
            (site, name): None for site in _SITES for name in _MONITORS
        }
        self.sent = defaultdict[tuple[str, str], list[_Sample]](list)
        super().__init__(_policy("ceph_ok"), with_stand_ins(as_inventory(fleet), _SITES))

    def live(self) -> None:
        for second in range(1, STORMY_S + STEADY_S):
            self.run_until(EPOCH + second)
            self._is_stormy = second < STORMY_S
            self._report()
            if self._is_stormy and self._rng.random() < 0.12:
                self._rng.choice([self._act, self._act, self._cancel, self._replace_a_host, self._rename])()

    def _report(self) -> None:
        rng, events = self._rng, []
        for host in self.down:
            if self._is_stormy and rng.random() < 0.03:
                self.down[host] = 2 - self.down[host]
            events.append(Event(self.time, "down", host=host, value=self.down[host]))
        for (site, monitor), value in self._ceph.items():
            if not self._is_stormy or rng.random() < (0.05 if value == 0 else 0.25):
                value = self._ceph[site, monitor] = (
                    rng.choice([0, 0, 0, 1, 2, None]) if self._is_stormy else 0
                )
            if value is not None:
                events.append(
                    Event(self.time, "ceph", tenant=stand_in_for(site), value=value, labels={"m": monitor})
                )
                self.sent[site, monitor].append(_Sample(self.position + len(events), self.time, value))
        self.send(events)

    def result_of(self, action: ActionRecord) -> records.Learnt:
        return "failed" if self._is_stormy and action.kind == "cycle" and self._rng.random() < 0.3 else "done"

    def _claim(self, act: ActionRecord) -> None:
        """An executor may be slow, so that much can change between a commit and its claim."""
        claim = super()._claim
        self._after(self._rng.choice([0, 0, 2.5]) * self._is_stormy, lambda: claim(act))

    def _act(self) -> None:
        self.order(records.Request("cycle", self._rng.choice(self._hosts).id, self.position, author="ada"))

    def _cancel(self) -> None:
        for action in self._gate.view.live.values():
            if action.kind == "cycle":
                self._record(records.Approve(action.id, False, author="ada"))

    def _replace_a_host(self) -> None:
        """It is one with an unfinished action, if there is any."""
        busy = {action.target for action in self._gate.view.live.values()}
        host = self._rng.choice([host for host in self._hosts if host.id in busy] or self._hosts)
        self._edit(records.Change(records.pack_patch(Patch(remove=Removed([host.id])))))
        self._after(3, lambda: self._edit(records.Change(records.pack_patch(Patch([host])))))

    def _rename(self) -> None:
        rule = self._rng.choice(["ceph_ok", "ceph_well"])
        self._edit(records.Configure(self._gate.world.version, NAME, _policy(rule)))

    def _edit(self, record: records.Record) -> None:
        self._record(record)
        self._apply()
        self.series = SeriesIndex(self._gate.world.catalog, self._gate.world.policy.signals)


class _Judge:
    def __init__(self, timeline: Timeline, life: _Life) -> None:
        self._marks, self._life, self._gate = timeline.marks, life, Gate(life.founded)
        self._actions: dict[str, ActionRecord] = {}

    def follow(self, entry: Entry) -> None:
        changed = self._gate.apply([entry]).acts
        before, self._actions = self._actions, self._actions | changed
        for action in changed.values():
            was = before.get(action.id)
            is_starting = was is None or (was.state, action.state) == ("pending", "claimed")
            if action.by == AGENT and action.kind in _WAITING and is_starting:
                self._check(action, entry, is_commit=was is None)
            elif action.state == "cancelled" and "ceph" in action.note:
                self._marks["a claim had to wait"] += 1

    def _check(self, action: ActionRecord, entry: Entry, is_commit: bool) -> None:
        site = site_of(action.target, _NAMED)
        others = [
            other
            for other in self._actions.values()
            if other.id != action.id and other.kind in _COUNTED and site_of(other.target, _NAMED) == site
            # An undo or a person's action may come later in the same round, since neither waits.
            if other.position < entry.last or (is_commit and other.number < action.number)
        ]
        if unfinished := [other.id for other in others if other.finished is None]:
            raise Broken(f"an action did not wait: {action.id} went beside {unfinished}")
        last_ending = max((other.finished or 0 for other in others), default=0)
        sent = (self._life.sent[site, monitor] for monitor in _MONITORS)
        runs = [[sample for sample in samples if sample.position <= entry.last][-RUN:] for samples in sent]
        live = [run for run in runs if run and run[-1].ts + UNKNOWN_AFTER_S >= entry.time]
        if not live or any(len(run) < RUN or run[0].ts <= last_ending for run in live):
            raise Broken(f"an action did not wait: {action.id} has no run since {last_ending} in {runs}")
        if any(sample.value for run in live for sample in run):
            raise Broken(f"an action did not wait: {action.id} went on unhealthy samples, {runs}")
        self._marks[f"a {action.kind} waited its turn"] += bool(others)

    def check_the_end(self) -> None:
        """A person's cancelling may have vetoed a step, but no drain."""
        for host, value in self._life.down.items():
            state = self._gate.view.targets.get(f"host:{host}")
            if value and not (state and state.is_under("drain")):
                raise Broken(f"an action waited for ever: {host} is not drained")


def live_with_waits(timeline: Timeline) -> Recorded:
    """Raises `Broken`."""
    life = _Life(timeline.rng)
    life.live()
    judge = _Judge(timeline, life)
    for entry in life.entries:
        judge.follow(entry)
    judge.check_the_end()
    return life


def run_with_waits(timeline: Timeline) -> list[Entry]:
    """Raises `Broken`. Returns the log."""
    life = live_with_waits(timeline)
    return check_restores(timeline, life, 60)
