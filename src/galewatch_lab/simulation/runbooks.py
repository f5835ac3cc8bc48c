"""One cluster's life under a random runbook: ladders, settling, label parameters, instances and windows.

Every action and outcome is judged against the samples that were sent, by code that shares nothing with the
gate's. The samples are regular, and nobody gives orders, so there is one right answer for each.

A *rough* life adds these constructs to the policies, orders, edits and patches of `restores.py`. There the
gate must only never fail, and be the same when it is restored.
"""

import math
from collections import defaultdict, deque
from datetime import datetime, timedelta
from random import Random
from typing import Any, NamedTuple
from zoneinfo import ZoneInfo

import msgspec

from galewatch.evidence.event import Event
from galewatch.gate import records
from galewatch.gate.state.actions import ActionRecord
from galewatch.log.entries import Entry
from galewatch.policy.inventory import Host, Instance, Inventory, Service, Tenant
from galewatch.policy.parse import parse_policy
from galewatch.policy.schema import Policy
from galewatch_lab.simulation.restores import DressedLife, Recorded, check_restores
from galewatch_lab.simulation.timeline import EPOCH, Broken, Timeline

STORMY_S, STEADY_S = 180, 150
JUDGED_WITHIN_S = 10.0
_HOSTS, _UNITS, _PODS = ("h0", "h1"), ("web", "db"), {"a": "h0", "b": "h1", "c": "h1"}


class _Series(NamedTuple):
    target: str
    params: dict[str, str]
    """Of an action that is for this series alone."""
    samples: list[tuple[float, int, bool]]
    """Each one's time and value, and whether the series fires once it has come."""


def _random_runbook(rng: Random) -> dict[str, Any]:
    actions: dict[str, Any] = {}
    rules: dict[str, Any] = {}
    for condition, whole in ("down", "host"), ("crashing", "service"):
        for step in range(rng.randint(1, 3)):
            kind = {
                "target": whole,
                "when": [{"condition": condition, "is": "firing"}],
                "settles_s": rng.choice([0, 6, 20]),
            }
            if rng.random() < 0.6:
                kind |= {"params": {"unit": {"label": "name"}}} if whole == "host" else {"target": "instance"}
            elif whole == "service":  # So that it fires with any one series, as a host does.
                kind["when"] = [{"condition": condition, "is": "firing", "on_more_than": 0}]
            actions[f"{whole}{step}"] = kind | ({"after": f"{whole}{step - 1}"} if step else {})
    if rng.random() < 0.4:
        zone = rng.choice(["UTC", "Asia/Kathmandu", "America/St_Johns"])
        opens = datetime.fromtimestamp(EPOCH + rng.choice([0, 60, 120]), ZoneInfo(zone))
        hours = {"from": f"{opens:%H:%M}", "to": f"{opens + timedelta(minutes=2):%H:%M}", "zone": zone}
        rules["hours"] = {"type": "window", "forbids": rng.random() < 0.5, **hours}
    if rng.random() < 0.4:
        rules["rest"] = {"type": "hold_down", "seconds": 15}
    if rng.random() < 0.3:
        rules["few"] = {"type": "rate", "times": 2, "per_s": 100}
    for rule in rules.values():
        rule["actions"] = rng.sample(sorted(actions), rng.randint(1, 2))
    thresholds = {"fires": {"above": 1}, "clears": {"below": 1}}
    return {
        "format": 1,
        "signals": {"down": {"of": "host"}, "crashing": {"of": "instance"}},
        "conditions": {name: {"signal": name, **thresholds} for name in ("down", "crashing")},
        "actions": actions,
        "rules": rules,
    }


def without_caps(policy: dict[str, Any]) -> Policy:
    """Parses a policy, and lifts its implied budgets. Those would keep one of two hosts waiting."""
    lifted = {
        f"any_{name}": {"type": "budget", "action": name, "per": "fleet", "share": 1, "at_least": 1000}
        for name, kind in policy["actions"].items()
        if not kind.get("undoes")
    }
    return parse_policy(msgspec.json.encode(policy | {"rules": policy.get("rules", {}) | lifted}))


class _Life(Recorded):
    def __init__(self, rng: Random) -> None:
        self._rng, self.runbook = rng, _random_runbook(rng)
        self.sent = [_Series(host, {"unit": unit}, []) for host in _HOSTS for unit in _UNITS]
        self.sent += [_Series("shop", {"instance": pod, "host": host}, []) for pod, host in _PODS.items()]
        self.judged_at: dict[int, float] = {}
        shop = Service(
            "shop", "g", "t", version="v1", instances=tuple(Instance(*one) for one in _PODS.items())
        )
        inventory = Inventory([Host(host, "r") for host in _HOSTS], [Tenant("t")], [shop])
        super().__init__(without_caps(self.runbook), inventory)

    def live(self) -> None:
        for second in range(1, STORMY_S + STEADY_S):
            self.run_until(EPOCH + second)
            self.send([self._sample(series, second < STORMY_S) for series in self.sent])

    def _sample(self, series: _Series, may_change: bool) -> Event:
        """0 clears, 2 fires, and 1 does neither."""
        _, value, fires = series.samples[-1] if series.samples else (0, 0, False)
        if may_change and self._rng.random() < 0.04:
            value = self._rng.choice([0, 0, 1, 2, 2])
        value = 2 if value == 1 and not may_change else value
        if value != 1 and [one[1] for one in series.samples[-2:]] == [value] * 2:
            fires = value == 2
        series.samples.append((self.time, value, fires))
        params = series.params
        if "unit" in params:
            return Event(self.time, "down", host=series.target, value=value, labels={"name": params["unit"]})
        return Event(
            self.time,
            "crashing",
            service="shop",
            host=params["host"],
            instance=params["instance"],
            value=value,
        )

    def _record(self, record: records.Record) -> None:
        if isinstance(record, records.Result) and self._rng.random() < 0.15:
            record = msgspec.structs.replace(record, outcome="failed")
        super()._record(record)

    def _apply(self) -> None:
        super()._apply()
        for number in self.outcomes.keys() - self.judged_at.keys():
            self.judged_at[number] = self.time


class _Judge:
    def __init__(self, life: _Life) -> None:
        self._life, self._kinds, self._rules = life, life.runbook["actions"], life.runbook["rules"]
        self._acts = [act for act in life.actions.values() if act.state != "cancelled"]

    def check(self) -> None:
        for act in self._acts:
            time = self._life.decisions[act.number - 1].time
            earlier = [one for one in self._acts if one.number < act.number and one.target == act.target]
            fault = (
                self._as_step(act, time, earlier) or self._by_rules(act, time, earlier) or self._outcome(act)
            )
            if fault:
                raise Broken(f"{fault}: {act.kind} of {act.target} {act.params}, at {time - EPOCH:.1f} s")
        for series in self._life.sent:
            self._check_served(series)

    def _own(self, act: ActionRecord) -> list[_Series]:
        return [one for one in self._life.sent if one.target == act.target and act.params in ({}, one.params)]

    def _fires(self, act: ActionRecord, time: float) -> set[bool]:
        """Both answers, if a sample of that very moment changes it."""
        return {
            any([False, *(fires for at, _, fires in one.samples if at < end)][-1] for one in self._own(act))
            for end in (time - 1e-3, time + 1e-3)
        }

    def _as_step(self, act: ActionRecord, time: float, earlier: list[ActionRecord]) -> str | None:
        life, after = self._life, self._kinds[act.kind].get("after")
        if True not in self._fires(act, time):
            return "an action had no symptom"
        related = [one for one in earlier if not (one.params and act.params) or one.params == act.params]
        judged = [one for one in related if life.judged_at.get(one.number, math.inf) <= time]
        if after and not any(
            one.kind == after and life.outcomes[one.number] == "did_not_help" for one in judged
        ):
            return "a step was skipped"
        last = next((one for one in reversed(related) if one.kind == act.kind), None)
        if last and last not in judged:
            return "an action was repeated before it was judged"
        if last and (after or any(one.get("after") == act.kind for one in self._kinds.values())):
            firsts = [
                one for one in earlier if "after" not in self._kinds[one.kind] and one.number <= last.number
            ]
            seconds = range(int(life.judged_at[last.number]), int(time) + 1)
            if not any(
                False in self._fires(one, at) for one in (firsts if after else [last]) for at in seconds
            ):
                return "a step was repeated in its episode"
        return None

    def _by_rules(self, act: ActionRecord, time: float, earlier: list[ActionRecord]) -> str | None:
        for name, rule in self._rules.items():
            if act.kind not in rule["actions"]:
                continue
            ages = [(one.kind, time - (one.finished or time)) for one in earlier]
            if name == "hours":
                clock = f"{datetime.fromtimestamp(act.claimed_at or time, ZoneInfo(rule['zone'])):%H:%M}"
                edges = [clock >= rule["from"], clock < rule["to"]]
                is_broken = (all if rule["from"] < rule["to"] else any)(edges) == rule["forbids"]
            elif name == "rest":
                is_broken = any(kind in rule["actions"] and age < rule["seconds"] for kind, age in ages)
            else:
                is_broken = (
                    sum(kind == act.kind and age < rule["per_s"] for kind, age in ages) >= rule["times"]
                )
            if is_broken:
                return f"a {rule['type']} was broken"
        return None

    def _outcome(self, act: ActionRecord) -> str | None:
        if act.finished is None:
            return None
        outcome, at = (
            self._life.outcomes.get(act.number),
            self._life.judged_at.get(act.number, self._life.time),
        )
        settled = act.finished + self._kinds[act.kind]["settles_s"] * (act.state == "done")
        if at > settled + JUDGED_WITHIN_S or (outcome and at < settled):
            return "an outcome came at the wrong time"
        ails = any(settled < ts <= at and value for one in self._own(act) for ts, value, _ in one.samples)
        right = {"did_not_help" if fires else "helped" for fires in self._fires(act, at) if ails or not fires}
        is_right = outcome == "did_not_help" if act.state == "failed" else outcome in (None, *right)
        return None if is_right else "an outcome was wrong"

    def _check_served(self, series: _Series) -> None:
        """One that fired all through the steady time has had every step that no rule holds back."""
        if not all(fires for _, _, fires in series.samples[STORMY_S + 3 :]):
            return
        for kind in (one for one in self._kinds if one.startswith("host") == (series.target in _HOSTS)):
            if any(kind in rule["actions"] for rule in self._rules.values()):
                return
            if not any(act.kind == kind and series in self._own(act) for act in self._acts):
                raise Broken(f"a step was never taken: {kind} of {series.target} {series.params}")


class RoughLife(DressedLife):
    def __init__(self, rng: Random) -> None:
        self._seed = rng.getrandbits(32)
        self._values = defaultdict[object, deque[Event]](lambda: deque(maxlen=8))
        super().__init__(rng)

    def _policy_text(self) -> bytes:
        """An edit keeps the kinds as they were drawn."""
        policy, rng, last = msgspec.json.decode(super()._policy_text()), Random(self._seed), dict[str, str]()
        for name, kind in policy["actions"].items():
            if undone := kind.get("undoes"):
                kind["target"] = policy["actions"][undone]["target"]
            else:
                kind["after"] = last.get(kind["target"]) if rng.random() < 0.5 else None
                kind["settles_s"], last[kind["target"]] = rng.choice([None, 0, 8, 30]), name
                first = self._policy.conditions[self._policy.actions[name].when[0].condition]
                has_instances = (kind["target"], self._policy.signals[first.signal].of) == (
                    "service",
                    "instance",
                )
                if has_instances and rng.random() < 0.7:
                    kind |= {"reverts_deploy_within_s": None, "unless": []}
                if not kind.get("reverts_deploy_within_s"):
                    kind["target"] = "instance" if has_instances else kind["target"]
                    kind["params"] = {"unit": {"label": "unit"}} if rng.random() < 0.6 else {}
            for premise in kind["when"] if kind["target"] == "instance" else ():
                premise.pop("on_more_than", None)
        return msgspec.json.encode(policy)

    def send(self, events: list[Event]) -> None:
        """Each sample is of one unit. Another unit has the same values, a few samples later."""
        super().send([copy for event in events for copy in self._of_units(event)])

    def _of_units(self, event: Event) -> list[Event]:
        if (signal := self._policy.signals.get(event.signal)) is None or signal.role != "sample":
            return [event]
        (recent := self._values[event.signal, event.service, event.host, event.tenant]).append(event)
        values = {"web": event.value, "" if event.host == "h2" else "db": recent[0].value}
        return [
            msgspec.structs.replace(event, value=one, labels={"unit": unit}) for unit, one in values.items()
        ]

    def _record(self, record: records.Record) -> None:
        if isinstance(record, records.Request) and (sources := self._gate.world.sources.get(record.kind)):
            used = (act.params for act in self.actions.values() if act.target == record.target)
            known = {name: value for params in used for name, value in params.items() if name in sources}
            record = msgspec.structs.replace(record, params=known)
        super()._record(record)


def run_a_rough_runbook(timeline: Timeline) -> list[Entry]:
    life = RoughLife(timeline.rng)
    life.live()
    timeline.marks.update(f"outcome: {outcome}" for outcome in life.outcomes.values())
    for act in life.actions.values():
        timeline.marks.update(
            f"an action named its {name}" for name in ("unit", "instance") if name in act.params
        )
    return check_restores(timeline, life, 60)


def run_a_runbook(timeline: Timeline) -> list[Entry]:
    """Raises `Broken`. Returns the log."""
    life = _Life(timeline.rng)
    life.live()
    _Judge(life).check()
    timeline.marks.update(f"outcome: {outcome}" for outcome in life.outcomes.values())
    timeline.marks.update(f"blocked by {one.rule}" for one in life.decisions if one.outcome == "blocked")
    for act in life.actions.values():
        timeline.marks[f"step {act.kind[-1]}, for {' and '.join(act.params) or 'a whole target'}"] += 1
    return check_restores(timeline, life, 30)
