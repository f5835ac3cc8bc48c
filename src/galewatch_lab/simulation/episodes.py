"""Hosts that stay sick for long, while people reorder their ladder, give orders, and drain for other reasons.

The judge sees only samples, orders, actions and pages. It holds the gate to four rules:
- While none of a host's units recovers, no step is taken on it twice.
- No step follows one that was refused, or that a person undid or made theirs.
- A ladder that has come to rest on a sick host pages.
- The agent returns no host that another drain should keep out.
"""

from collections import defaultdict
from functools import partial
from random import Random
from typing import Any, NamedTuple

import msgspec

from galewatch.evidence.event import Event
from galewatch.evidence.premises import AGENT
from galewatch.gate import records
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.state.page_keys import Source
from galewatch.log.entries import Entry
from galewatch.policy.inventory import Host, Inventory, Service, Tenant
from galewatch.policy.schema import Policy
from galewatch_lab.simulation.restores import Recorded, check_restores
from galewatch_lab.simulation.runbooks import without_caps
from galewatch_lab.simulation.timeline import EPOCH, Broken, Timeline

LIFE_S = 150
AT_REST_S = 20
"""Time enough for a step to run, settle and be judged, and for the next to be decided."""
_HOSTS, _UNITS, _STEPS = ("h0", "h1"), ("web", "db"), ("step0", "step1", "step2", "step3")
_SYMPTOMS = dict.fromkeys(_STEPS, "down") | {"cool": "hot", "evacuate": "worn"}
_SERIES = (("down", "web"), ("down", "db"), ("hot", ""), ("worn", ""), ("backup", ""))
_CHANCES = {
    ("h0", True): (0.2, 0.003),
    ("h0", False): (0.003, 0.05),
    ("h1", True): (0.01, 0.06),
    ("h1", False): (0.04, 0.06),
}
"""That a unit, or another series, turns bad in a second, and that it recovers. h0 stays sick; h1 flaps."""


class _Remedy(NamedTuple):
    host: str
    kind: str
    unit: str

    @classmethod
    def of(cls, act: ActionRecord) -> "_Remedy":
        """An undo has that of its action."""
        return cls(act.target, act.kind.removeprefix("un"), str(act.params.get("unit", "")))


def _random_kinds(rng: Random) -> dict[str, Any]:
    kinds: dict[str, Any] = {}
    for name, symptom in _SYMPTOMS.items():
        guards = [{"condition": "backup", "is": "clear"}] * (rng.random() < 0.3)
        when = [{"condition": symptom, "is": "firing"}, *guards]
        kind = kinds[name] = {"target": "host", "when": when, "settles_s": rng.choice([0, 4])}
        if name in _STEPS and rng.random() < 0.4:
            kind["params"] = {"unit": {"label": "name"}}
        if name in _STEPS and rng.random() < 0.6:
            continue
        kind["verb"] = "drain_host"
        if name != "evacuate":
            kinds[f"un{name}"] = {"target": "host", "undoes": name, "when": [when[0] | {"is": "clear"}]}
    return kinds


class _Life(Recorded):
    def __init__(self, timeline: Timeline) -> None:
        self._rng, self._marks, self._kinds = timeline.rng, timeline.marks, _random_kinds(timeline.rng)
        self._values = {(host, *one): [0, 0, 0] for host in _HOSTS for one in _SERIES}
        self._firing: set[tuple[str, str, str]] = set()
        self._recovered_at, self._stirred_at = defaultdict[str, float](float), defaultdict[str, float](float)
        self._taken: set[_Remedy] = set()
        """The steps whose episodes surely last."""
        self._standing: dict[_Remedy, int] = {}
        """The decision of each step that nobody has gone against."""
        self._drains: dict[_Remedy, str] = {}
        """Those that are surely in force, each with its author."""
        hosts = [Host(host, "r") for host in _HOSTS]
        super().__init__(
            self._reordered(), Inventory(hosts, [Tenant("t")], [Service("shop", "g", "t", _HOSTS, "v1")])
        )

    def _reordered(self) -> Policy:
        """As one ladder, or two."""
        order, length = self._rng.sample(_STEPS, len(_STEPS)), self._rng.choice([2, 4, 4])
        for at, step in enumerate(order):
            self._kinds[step]["after"] = order[at - 1] if at % length else None
        thresholds = {"fires": {"above": 1}, "clears": {"below": 1}}
        policy = {
            "format": 1,
            "signals": {signal: {"of": "host"} for signal, _ in _SERIES},
            "conditions": {signal: {"signal": signal, **thresholds} for signal, _ in _SERIES},
            "actions": self._kinds,
        }
        return without_caps(policy)

    def live(self) -> None:
        for second in range(1, LIFE_S):
            self.run_until(EPOCH + second)
            self._check_pages()
            if self.actions and self._rng.random() < (0.15 if second < LIFE_S / 2 else 0.02):
                self._meddle(self._rng.choice(list(self.actions.values())[-3:]))
            self.send([self._sample(*series) for series in self._values])

    def _sample(self, host: str, signal: str, unit: str) -> Event:
        values = self._values[series := (host, signal, unit)]
        chance = _CHANCES[host, bool(unit)][bool(values[-1])]
        values.append(2 - values[-1] if self._rng.random() < chance else values[-1])
        if len(set(values[-3:])) == 1 and bool(values[-1]) != (series in self._firing):
            self._firing ^= {series}
            self._stirred_at[host] = self.time
            if unit and not values[-1]:
                self._recovered_at[host] = self.time
                self._taken = {one for one in self._taken if one.host != host}
        return Event(self.time, signal, host=host, value=values[-1], labels={"name": unit} if unit else None)

    def _record(self, record: records.Record) -> None:
        if isinstance(record, records.Result) and self._rng.random() < 0.2:
            record = msgspec.structs.replace(record, outcome=self._rng.choice(["failed", "refused"]))
        super()._record(record)

    def _meddle(self, act: ActionRecord) -> None:
        remedy = _Remedy.of(act)
        self._stirred_at[act.target] = self.time
        match self._rng.choice(["edit", "stop", "act", "undo", "undo", "cancel", "release", "resolve"]):
            case "edit":
                version, cluster = self._gate.world.version, self._gate.memory.cluster
                self.order(records.Configure(version, cluster, self._reordered(), "", b"")).raise_if_refused()
                self._stirred_at.update(dict.fromkeys(_HOSTS, self.time))
            case "stop":
                self.order(records.Stop(True))
                self._after(3, lambda: self._record(records.Stop(False, prefix=self.position)))
                self._stirred_at.update(dict.fromkeys(_HOSTS, self.time))
            case "act":
                self._ask(act.kind, act)
            case "undo" if f"un{act.kind}" in self._kinds:
                self._ask(f"un{act.kind}", act)
            case "cancel":
                self.order(records.Approve(act.id, False, author="ada"))
            case "release":
                self.order(records.Hold("host", act.target, False, act.kind, prefix=self.position))
            case "resolve" if not self.order(records.Resolve(act.id, "failed", author="ada")).error:
                self._taken.discard(remedy)
                self._drains.pop(remedy, None)

    def _ask(self, kind: str, like: ActionRecord) -> None:
        request = partial(records.Request, kind, like.target, self.position, key=str(self.position))
        number = self.order(request(params=like.params, author="ada")).decision
        if number and self.decisions[number - 1].outcome == "merged":
            self._marks["a request was merged"] += 1
            if (remedy := _Remedy.of(like)).kind != kind:
                self._standing.pop(remedy, None)
            elif remedy in self._drains:
                self._drains[remedy] = "ada"

    # The judge

    def _apply(self) -> None:
        before = dict(self.actions)
        super()._apply()
        for act in (act for act in self.actions.values() if before.get(act.id) is not act):
            self._stirred_at[act.target] = self.time
            if act.id not in before:
                self._began(act, _Remedy.of(act))
            if act.finished is not None:
                self._ended(act, _Remedy.of(act))

    def _began(self, act: ActionRecord, remedy: _Remedy) -> None:
        if act.by != AGENT:
            if act.kind != remedy.kind and self._standing.pop(remedy, None) is not None:
                self._marks["a person undid a step"] += 1
        elif act.kind != remedy.kind:
            others = (
                (one, by) for one, by in self._drains.items() if one.host == remedy.host and one != remedy
            )
            self._expect(
                not any(by != AGENT or self._ails(one) for one, by in others),
                "an undo lifted another's drain",
                remedy,
            )
        elif act.kind in _STEPS:
            self._expect(remedy not in self._taken, "a step was repeated", remedy)
            after = self._kinds[act.kind]["after"]
            outcomes = (
                self.outcomes.get(number)
                for (host, kind, unit), number in self._standing.items()
                if (host, kind) == (remedy.host, after)
                and (unit == remedy.unit or not (unit and remedy.unit))
            )
            self._expect(not after or "did_not_help" in outcomes, "a step followed a halt", remedy)
            self._standing[remedy] = act.number
            if self.time > self._recovered_at[remedy.host] + AT_REST_S:
                self._taken.add(remedy)

    def _ended(self, act: ActionRecord, remedy: _Remedy) -> None:
        has_run = act.state != "cancelled" and "refused" not in act.note
        if not has_run and self._standing.get(remedy) == act.number:
            del self._standing[remedy]
            if act.state == "cancelled":
                self._taken.discard(remedy)
        if has_run and act.kind != remedy.kind:
            self._drains = {one: by for one, by in self._drains.items() if one.host != remedy.host}
        elif act.state == "done" and "verb" in self._kinds[act.kind]:
            self._drains[remedy] = "ada" if "ada" in (act.by, self._drains.get(remedy)) else AGENT

    def _ails(self, remedy: _Remedy) -> bool:
        units = [remedy.unit] if remedy.unit else ["", *_UNITS]
        return any((remedy.host, _SYMPTOMS[remedy.kind], unit) in self._firing for unit in units)

    def _check_pages(self) -> None:
        for remedy in sorted(self._taken):
            if self.time > self._stirred_at[remedy.host] + AT_REST_S:
                keys = self._gate.memory.pages.sources.get(Source("target", "host", remedy.host), ())
                is_paged = any(f"no better {step}" in keys for step in _STEPS)
                self._expect(is_paged, "a ladder came to rest with no page", remedy)

    def _expect(self, holds: bool, fault: str, remedy: _Remedy) -> None:
        self._marks[f"checked whether {fault}"] += 1
        if not holds:
            raise Broken(f"{fault}: {' '.join(remedy)}, at {self.time - EPOCH:.1f} s")


def run_episodes(timeline: Timeline) -> list[Entry]:
    """Raises `Broken`. Returns the log."""
    life = _Life(timeline)
    life.live()
    return check_restores(timeline, life, 6)
