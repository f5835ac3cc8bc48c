"""Which item of a need is next. A target has one action at a time, so its items share a slot and its votes.

The choice is stored with the target, so that the replicas hear of it, and vote on that item's action.
"""

import math

from msgspec.structs import replace

from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.rules import Rules
from galewatch.gate.need_status import QUIET, NeedStatus
from galewatch.gate.state.page_keys import PageKey
from galewatch.gate.state.pages import PageRequest
from galewatch.gate.timers import NEVER
from galewatch.policy.items import OTHERS, UNNAMED, WHOLE, Item
from galewatch.policy.world import Need

LABELS_AWAITED_S = 120.0
"""After an edit, a firing series' labels may be unknown until its next bad sample."""


class ItemTurns(Component):
    def __init__(self, context: Context, rules: Rules) -> None:
        super().__init__(context)
        self._rules = rules

    def choose(self, need: Need, status: NeedStatus) -> Item:
        """`WHOLE` if no item needs the action now."""
        key, undoes = (self._summary.key_of(need), self._actions[need.kind].undoes)
        state = self._targets[key]
        items = (
            [effect.item for kind, effect in state.active_effects() if kind == undoes]
            if undoes
            else status.named
        )
        ranked = [(rank, item) for item in items if (rank := self._rank(need, item, status))]
        chosen = min(ranked)[1] if ranked else WHOLE
        if chosen != state.turns.get(need.kind, WHOLE):
            turns = {kind: item for kind, item in sorted((state.turns | {need.kind: chosen}).items()) if item}
            self._targets.put(key, replace(state, turns=turns))
        return chosen

    def _rank(self, need: Need, item: Item, status: NeedStatus) -> tuple[float, ...] | None:
        """One that is held back goes after the others. So does one that has had the action since it began
        to fire, or it could take every turn. Otherwise the longest firing goes first."""
        symptoms = status.of(item).symptoms
        planned = symptoms and self._plans.plan(need, self._targets.standing_for(need, item), ())
        if not (symptoms and planned):
            return None
        # Only a vote makes a shard read an undo's newer samples, so one that awaits those still needs a turn.
        awaits_samples = not planned.is_shown_by(symptoms)
        if awaits_samples and not self._actions[need.kind].undoes:
            return None
        served = planned.dated_from if planned.dated_from > status.of(item).failing_since else -math.inf
        return (
            self._rules.holds_back_s(need, planned.params, item),
            self._is_left_alone(need, item),
            awaits_samples,
            served,
            max(symptoms.since),
        )

    def _is_left_alone(self, need: Need, item: Item) -> bool:
        """By a person's wish, of which nobody needs to be told."""
        block = self._rules.objection(need, False, item)
        return block is not None and not block.page_key

    def passed_over(self, need: Need, status: NeedStatus) -> list[PageRequest]:
        """The pages for items that only a person can let through, whichever item has the turn."""
        return [
            block.page(need)
            for item in status.named
            if (block := self._rules.objection(need, False, item)) and block.page_key
            if not status.look_alike and self._rank(need, item, status)
        ]

    def unnamed(self, need: Need, status: NeedStatus, time: float) -> tuple[list[PageRequest], float]:
        """The page for a symptom that no action can name, and when to look again."""
        page_at = status.items.get(OTHERS, QUIET).failing_since + LABELS_AWAITED_S
        action = self._actions[need.kind]
        if action.undoes or status.look_alike:
            return [], NEVER
        if time < page_at and not status.items.get(UNNAMED, QUIET).symptoms:
            return [], page_at
        labels = " or ".join(sorted({param.label for param in action.params.values() if param.label}))
        summary = f"{need.target} needs {need.kind}, but a firing series has no label {labels}"
        return [PageRequest(PageKey("no label", need.kind), summary, {"target": need.target})], NEVER
