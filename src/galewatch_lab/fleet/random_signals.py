"""Dresses a random policy in metrics, rates, patterns, durations, overrides, `any`, silences and brakes.

It also changes the policy's random events to suit, so that they are as often bad as before.
"""

from random import Random
from typing import Any

import msgspec

from galewatch_lab.check.policy import Policy
from galewatch_lab.fleet.random_policy import LEVELS

Plain = dict[str, Any]

SELECTS = ["role=db"], ["role!=db"], ["id=~.*[02468]"], ["id!~.*1", "role!=web"]


def random_labels(random: Random) -> dict[str, str]:
    return random.choice([{}, {"role": "db"}, {"role": "web"}])


class Dress:
    """Each name gets the same dress every time, so an edit of the policy changes only what it did before."""

    def __init__(self, random: Random) -> None:
        self._random, self._seed = random, random.getrandbits(32)
        self._signals: dict[str, Plain] = {}
        self._counters: dict[object, tuple[float, float]] = {}
        """Each one's newest `ts` and value."""

    def policy(self, policy: Policy) -> bytes:
        plain: Plain = msgspec.to_builtins(policy)
        signals, conditions = plain["signals"], plain["conditions"]
        for name, signal in signals.items():
            if "role" not in signal:
                signal |= self._for(name).choice(
                    [
                        {},
                        {"metric": f"sent_{name}", "where": ["disk!=spare"]},
                        {"metric": f"{name}_total", "rate_s": 6},
                        {"pattern": "bad", "within_s": 40},
                    ]
                )
        self._signals = signals
        for name, condition in conditions.items():
            _dress_condition(self._for(name), condition)
        for name, action in plain["actions"].items():
            random, first = self._for(action.get("undoes", name)), action["when"][0]
            of = signals[conditions[first["condition"]]["signal"]]["of"]
            if "reverts_deploy_within_s" not in action and random.random() < 0.5:
                alike = [one for one in policy.conditions if signals[conditions[one]["signal"]]["of"] == of]
                if random.random() < 0.5:
                    signal, silent_for_s = conditions[first["condition"]]["signal"], random.choice([20, 45])
                    conditions[f"silent_{name}"], alike = (
                        {"signal": signal, "silent_for_s": silent_for_s},
                        [f"silent_{name}"],
                    )
                    plain.setdefault("rules", {})[f"brake_{name}"] = _brake(random, name, f"for_{name}")
                conditions[f"for_{name}"] = {"any": [random.choice(alike), first["condition"]]}
                first["condition"] = f"for_{name}"
            if "undoes" not in action and random.random() < 0.3:
                action["select"] = random.choice(SELECTS)
        return msgspec.json.encode(plain)

    def _for(self, name: str) -> Random:
        return Random(f"{self._seed} {name}")

    def event(self, event: Plain) -> Plain:
        signal, random, ts, value = self._signals[event["signal"]], self._random, event["ts"], event["value"]
        changes = {"signal": signal.get("metric", event["signal"])}
        if "where" in signal:
            changes["labels"] = {"disk": random.choice(["a", "a", "a", "b", "spare"])}
        elif "pattern" in signal and value is not None:
            changes |= {"text": "bad" if value > LEVELS / 2 else "well", "value": None}
        elif "rate_s" in signal and value is not None:
            key = tuple(event[name] for name in ("signal", "service", "host", "tenant", "instance"))
            before, total = self._counters.get(key, (ts, 0))
            total = total * (random.random() > 0.02) + value * min(max(ts - before, 0), 30)
            self._counters[key] = ts, total
            changes |= {"value": total, "labels": {"port": "1"}}
        return event | changes


def _brake(random: Random, kind: str, condition: str) -> Plain:
    rule: Plain = {"type": "brake", "actions": [kind], "condition": condition, "lifts_after_s": 10}
    return rule | {"min_healthy": random.choice([0.2, 0.5]), "select": random.choice([[], [], *SELECTS])}


def _dress_condition(random: Random, condition: Plain) -> None:
    condition |= random.choice([{}, {"for_s": random.choice([4, 25])}, {"out_of": random.choice([6, 12])}])
    usual_clears = dict(condition["clears"])
    condition["clears"] |= random.choice([{}, {}, {"samples": 2}, {"for_s": 8}])
    if random.random() < 0.4:
        laxer = {way: limit + (1 if way == "above" else -0.5) for way, limit in condition["fires"].items()}
        changes = random.sample([{"fires": laxer}, {"clears": usual_clears | {"samples": 7}}], 2)
        condition["overrides"] = [
            {"select": select} | one for select, one in zip(random.sample(SELECTS, 2), changes, strict=True)
        ]
