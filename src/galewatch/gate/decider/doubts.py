"""Holds the agent back where a label that is in doubt would decide whether it may act.

A list of scrape targets does not say whether a missing target is late or gone. Discovery reads a subject both
ways, and gives the inventory both values of each label that differs. No action is taken that either forbids.
Nor is one taken on the silence of a subject that its source lacks, since nobody may be scraping it.
"""

from collections.abc import Iterator

from galewatch.gate.exchange import Block
from galewatch.gate.rulebook.inventory_summary import InventorySummary
from galewatch.gate.rulebook.label_doubts import deciding_labels, doubt_reason
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.page_keys import PageKey
from galewatch.policy.items import HOST, Item, labels_in
from galewatch.policy.pools import pool_label
from galewatch.policy.schema import Brake, Budget, Policy, Target, Window
from galewatch.policy.source_labels import other_values
from galewatch.policy.world import Need

LOOK_AGAIN_S = 15.0
"""The hold that made a doubt matter may be released, which wakes only the targets that it covered."""

Selector = tuple[str, ...]


def doubt_about(need: Need, item: Item, summary: InventorySummary, controls: Controls) -> Block | None:
    policy = summary.policy
    if need.target in summary.fleet.missing[policy.actions[need.kind].target] and _rests_on_silence(
        policy, need
    ):
        reason = (
            f"the inventory's source no longer lists {need.target}, so it may be silent only because it was"
            " renamed or is not scraped. If it has failed, `act` yourself"
        )
        return _block(need, reason)
    subjects = [(policy.actions[need.kind].target, need.target)]
    if item and (host := labels_in(item).get(HOST)):
        subjects.append(("host", host))
    for of, name in subjects:
        if name not in summary.fleet.labels_in_doubt[of]:
            continue
        labels = summary.fleet.labels_of(of, name)
        selectors = _selectors(policy, controls, need.kind, of)
        deciding = {label for selector in selectors for label in deciding_labels(selector, labels)}
        rules = summary.rules.values()
        deciding |= other_values(labels).keys() & {
            pool_label(r) for r in rules if isinstance(r, Budget | Brake)
        }
        if deciding:
            return _block(need, doubt_reason(labels, min(deciding)))
    return None


def _block(need: Need, reason: str) -> Block:
    return Block("in_doubt", reason, "", LOOK_AGAIN_S, PageKey("in_doubt", need.kind), 0)


def _rests_on_silence(policy: Policy, need: Need) -> bool:
    return any(
        policy.conditions[name].silent_for_s
        for premise in policy.actions[need.kind].when
        if premise.state == "firing"
        for name in policy.members(premise.condition)
    )


def _selectors(policy: Policy, controls: Controls, kind: str, of: Target) -> Iterator[Selector]:
    """Yields each selector that bears on an action of this kind, and reads the labels of such a subject."""
    for hold in controls.all_holds:
        if (hold.incident or (hold.select and hold.of == of)) and hold.kind in (None, kind):
            yield from ((hold.select or ()) + within for within in hold.scope or [()])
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
