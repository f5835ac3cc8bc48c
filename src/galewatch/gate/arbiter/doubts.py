"""Holds the agent back where a label that is in doubt would decide whether it may act.

A list of scrape targets does not say whether a missing target is late or gone. Discovery reads a subject both
ways, and gives the inventory both values of each label that differs. No action is taken that either forbids.
"""

from collections.abc import Iterator

from galewatch.gate.arbiter.commons.asks import Block
from galewatch.gate.arbiter.commons.brakes import Brakes
from galewatch.gate.arbiter.inventory_summary import InventorySummary
from galewatch.gate.state.controls import Controls
from galewatch.matchers import compiled
from galewatch.policy.items import HOST, Item, labels_in
from galewatch.policy.schema import Brake, Policy, Target, Window
from galewatch.policy.source_labels import may_match, other_values
from galewatch.policy.world import Need

LOOK_AGAIN_S = 15.0
"""The hold that made a doubt matter may be released, which wakes only the targets that it covered."""

Selector = tuple[str, ...]


def doubt_about(
    need: Need, item: Item, inventory_summary: InventorySummary, controls: Controls, brakes: Brakes
) -> Block | None:
    policy = inventory_summary.policy
    subjects = [(policy.actions[need.kind].target, need.target)]
    if item and (host := labels_in(item).get(HOST)):
        subjects.append(("host", host))
    for of, name in subjects:
        if name not in inventory_summary.fleet.labels_in_doubt[of]:
            continue
        labels = inventory_summary.fleet.labels_of(of, name)
        selectors = _selectors(policy, controls, need.kind, of)
        deciding = {label for selector in selectors for label in _deciding(selector, labels)}
        is_by_rack = any(getattr(rule, "per", None) == "rack" for rule in inventory_summary.rules.values())
        if is_by_rack and "rack" in other_values(labels):
            deciding.add("rack")
        if deciding:
            return _block(need, labels, min(deciding))
    return _doubt_about_brakes(need, inventory_summary, brakes)


def _doubt_about_brakes(need: Need, inventory_summary: InventorySummary, brakes: Brakes) -> Block | None:
    """Blocks if the subjects that a brake may or may not count are enough to put it on."""
    policy, fleet = inventory_summary.policy, inventory_summary.fleet
    for name, rule in inventory_summary.rules.items():
        if not (isinstance(rule, Brake) and rule.select and need.kind in rule.actions):
            continue
        subject = policy.signals[policy.conditions[rule.condition].signal].of
        of: Target = "service" if subject == "instance" else subject
        pool = rule.pool_of(fleet.labels_of(policy.actions[need.kind].target, need.target))
        every = (fleet.labels_of(of, target) for target in sorted(fleet.labels_in_doubt[of]))
        doubted = [
            labels for labels in every if rule.pool_of(labels) == pool and _deciding(rule.select, labels)
        ]
        counted = sum(map(compiled(rule.select).match, doubted))
        # The inventory summary does not say how many instances a service has.
        if doubted and (
            subject == "instance" or brakes.could_come_on(name, pool, counted, len(doubted) - counted)
        ):
            return _block(need, doubted[0], min(_deciding(rule.select, doubted[0])))
    return None


def _block(need: Need, labels: dict[str, str], label: str) -> Block:
    values = f"{labels.get(label, '')!r} or {other_values(labels)[label]!r}"
    reason = (
        f"the label {label} of {labels['id']} is {values}, depending on targets that Prometheus may have yet"
        " to list. It is settled when they are listed, or after ten minutes"
    )
    return Block("in_doubt", reason, "", LOOK_AGAIN_S, f"in_doubt {need.kind}", 0)


def _selectors(policy: Policy, controls: Controls, kind: str, of: Target) -> Iterator[Selector]:
    """Yields each selector that bears on an action of this kind, and reads the labels of such a subject."""
    yield from (
        hold.select or () for hold in controls.all_holds if hold.of == of and hold.kind in (None, kind)
    )
    action = policy.actions[kind]
    if action.target != of:
        return
    yield action.select
    for rule in policy.rules.values():
        if isinstance(rule, Window) and kind in rule.actions:
            yield rule.select
    for premise in action.when:
        for name in policy.members(premise.condition):
            yield from (override.select for override in policy.conditions[name].overrides)


def _deciding(selector: Selector, labels: dict[str, str]) -> set[str]:
    """Returns the labels in doubt on which it depends whether the selector matches."""
    if not may_match(matchers := compiled(selector), labels):
        return set()
    other = labels | other_values(labels)
    return {matcher.label for matcher in matchers.each if matcher.match(labels) != matcher.match(other)}
