"""Brings a world within today's bounds. 0.4.0 took a text of any length, and a number of any size."""

import hashlib
from dataclasses import dataclass
from typing import Any

import msgspec

from galewatch_compat.release_0_5_0.evidence.releases import bounded
from galewatch_compat.release_0_5_0.migrate.old_gate.world import World as OldWorld
from galewatch_compat.release_0_5_0.policy import schema
from galewatch_compat.release_0_5_0.policy.catalog import Catalog
from galewatch_compat.release_0_5_0.policy.inventory import Inventory
from galewatch_compat.release_0_5_0.policy.parse import default_policy_text, parse_policy
from galewatch_compat.release_0_5_0.policy.schema import COUNT_MAX, SECONDS_MAX, Policy
from galewatch_compat.release_0_5_0.policy.world import World

OLD_DEFAULT_SHA256 = "cdf9f1bb4c233eb2f20225c18772e5aa9911cc66f9bfdcd417303569d7ade758"
_NAME_MAX, _TEXT_MAX = 256, 1024
_LIMITS = {
    **dict.fromkeys(("seconds", "per_s", "unknown_after_s", "reverts_deploy_within_s"), SECONDS_MAX),
    **dict.fromkeys(("above", "below", "equals", "value", "tolerance"), 1e300),
    "at_least": 10**9,
}
"""No clock, sample or fleet reaches these, so lowering a number to its limit changes no decision."""

Fields = dict[str, Any]


@dataclass
class Bounded:
    world: World
    policy_text: str
    lowered: list[str]
    """The places that were cut down to their limit."""
    dropped: list[str]
    """The parts of the policy that could not be kept."""


def within_bounds(old: OldWorld, policy_text: str) -> Bounded:
    lowered: list[str] = []
    dropped: list[str] = []
    if hashlib.sha256(policy_text.encode()).hexdigest() == OLD_DEFAULT_SHA256:
        policy, policy_text = parse_policy(default_policy_text()), default_policy_text().decode()
    else:
        fields = _lower(msgspec.to_builtins(old.policy), "", lowered)
        _drop_misfits(fields, dropped)
        policy = msgspec.convert(fields, Policy)
        if lowered or dropped:
            policy_text = msgspec.json.format(msgspec.json.encode(policy)).decode()
    fleet = msgspec.to_builtins(old.inventory)
    for service in fleet["services"]:
        if (version := bounded(service["version"])) != service["version"]:
            service["version"] = version
            lowered.append(f"the version of {service['id']}")
    return Bounded(
        _todays_world(policy, msgspec.convert(fleet, Inventory), old), policy_text, lowered, dropped
    )


def _todays_world(policy: Policy, inventory: Inventory, old: OldWorld) -> World:
    """Every series keeps its number, by which the log's frames know it."""
    world = World.of(policy, inventory, msgspec.convert(msgspec.to_builtins(old.catalog), Catalog))
    world.version = old.catalog.version
    return world


def _lower(part: Any, place: str, lowered: list[str]) -> Any:
    if isinstance(part, dict):
        return {name: _lower(its, f"{place}.{name}", lowered) for name, its in part.items()}
    if isinstance(part, list):
        return [_lower(its, place, lowered) for its in part]
    name, kept = place.rpartition(".")[2], part
    if name == "because" and isinstance(part, str):
        kept = part[:_TEXT_MAX]
    elif name in _LIMITS and isinstance(part, int | float) and not abs(part) <= _LIMITS[name]:
        kept = -_LIMITS[name] if part < 0 else _LIMITS[name]
    if kept != part:
        lowered.append(place[1:])
    return kept


def _drop_misfits(policy: Fields, dropped: list[str]) -> None:
    """A shorter name would be another signal or action. So it goes, with all that depends on it."""

    def keep(section: str, shape: object, needs: Any) -> None:
        kept: Fields = {}
        for name, part in policy[section].items():
            if 0 < len(name) <= _NAME_MAX and len(kept) < COUNT_MAX and _fits(part, shape) and needs(part):
                kept[name] = part
            else:
                dropped.append(f"{section}.{name[:_NAME_MAX]}")
        policy[section] = kept

    def has_evidence(action: Fields) -> bool:
        facts = {caution["fact"] for caution in action["unless"]} - {None}
        has_deploys = any(signal["role"] == "deploy" for signal in policy["signals"].values())
        return (
            {premise["condition"] for premise in action["when"]} <= policy["conditions"].keys()
            and facts <= policy["signals"].keys()
            and (has_deploys or action["reverts_deploy_within_s"] is None)
        )

    def has_actions(rule: Fields) -> bool:
        return all(
            kind in policy["actions"]
            for kind in rule.get("actions", [rule["action"]] if "action" in rule else [])
        )

    keep("signals", schema.Signal, lambda _: True)
    keep("conditions", schema.Condition, lambda condition: condition["signal"] in policy["signals"])
    keep("actions", schema.Action, has_evidence)
    keep("actions", schema.Action, lambda action: action["undoes"] in (None, *policy["actions"]))
    policy["rules"] = {_rule_name(name): rule for name, rule in policy["rules"].items()}
    keep("rules", schema.Rule, has_actions)


def _rule_name(name: str) -> str:
    """Nothing refers to a rule by its name, so any other will do."""
    is_fine = 0 < len(name) <= _NAME_MAX
    return name if is_fine else f"{name[:100]}_{hashlib.sha256(name.encode()).hexdigest()[:8]}"


def _fits(part: object, shape: object) -> bool:
    try:
        msgspec.convert(part, shape)
    except msgspec.ValidationError:
        return False
    return True
