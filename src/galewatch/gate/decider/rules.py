"""Compatibility: whether an action may commit beside everything already decided, in any group.

The rules about its own target are here, and come first. The commons rules on the others.
"""

import math

from galewatch.evidence.premises import AGENT
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.doubts import doubt_about
from galewatch.gate.decider.effects import Effects, hold_on_other_undo
from galewatch.gate.decider.proposing.proposer import STOP_QUEUE
from galewatch.gate.decider.target_state import PastAction
from galewatch.gate.exchange import PAGE_AFTER_S, Block
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.state.controls import is_unapproved
from galewatch.gate.state.coverage import Coverage
from galewatch.gate.state.page_keys import PageKey
from galewatch.matchers import compiled
from galewatch.policy import windows
from galewatch.policy.items import WHOLE, Item, overlap
from galewatch.policy.schema import HoldDown, Params, Rate, Target, Window
from galewatch.policy.world import Need

STOP_RULE, SITE_RULE = "stop", "site"


class Rules(Component):
    def __init__(self, context: Context, coverage: Coverage) -> None:
        super().__init__(context)
        self._coverage, self._effects = coverage, Effects(context)
        rules = self._summary.rules.items()
        self._of_target = [(name, rule) for name, rule in rules if isinstance(rule, HoldDown | Rate)]
        self._windows = [(name, rule) for name, rule in rules if isinstance(rule, Window)]

    def at_commit(
        self,
        need: Need,
        params: Params,
        item: Item,
        is_shadow: bool,
        *,
        by_person: bool = False,
        override_hold_down: bool = False,
    ) -> Block | None:
        """Returns what blocks a new action, of all but the rules that the commons must be asked about."""
        if block := self.objection(need, by_person, item):
            return block
        # A closed window goes first, since it pages nobody.
        if self._windows and not by_person and (block := self.closed_window(need)):
            return block
        if not is_shadow and (reason := self._controls.why_unserved(*need)):
            page_key = PageKey(SITE_RULE, detail=self._controls.site_of(need.target))
            return Block(SITE_RULE, reason, page_key=page_key, page_after_s=0)
        state = self._targets[self._summary.key_of(need)]
        if act := state.unfinished:
            reason = f"{act.kind} ({act.id}) is still {act.state}"
            return Block(
                "unfinished", reason, "", math.inf, PageKey("blocked by", detail=act.id), PAGE_AFTER_S, True
            )
        if not by_person and (block := self._for_the_agent(need, item, is_shadow)):
            return block
        if state.past:
            taken = [past for past in state.past if is_shadow or not past.shadow]
            block = self._on_target(need, params, taken, override_hold_down)
        return block

    def holds_back_s(self, need: Need, params: Params, item: Item) -> float:
        """For how long the rules that can tell a target's items apart block the agent's action on one."""
        is_shadow = self._targets.is_shadow(need, item)
        taken = [
            past for past in self._targets[self._summary.key_of(need)].past if is_shadow or not past.shadow
        ]
        block = self.objection(need, False, item) or self._on_target(need, params, taken, True)
        return block.wait_s if block else 0.0

    def at_claim(self, act: ActionRecord) -> Block | None:
        """An edit may have brought a rule since the commit. A person may have overridden the hold-down."""
        need, by_person = act.need, act.by != AGENT
        if not by_person and (
            block := self.closed_window(need) or self._for_the_agent(need, act.item, False)
        ):
            return block
        if earlier := self._targets[act.key].past[:-1]:
            taken = [past for past in earlier if not past.shadow]
            return self._on_target(need, act.params, taken, by_person)
        return None

    def windows_change_at(self, kind: str) -> float:
        time = self._clock.time
        left_s = (windows.unchanged_for_s(rule, time) for _, rule in self._windows if kind in rule.actions)
        return time + min(left_s, default=math.inf)

    def closed_window(self, need: Need) -> Block | None:
        time = self._clock.time
        for name, rule in self._windows:
            if need.kind in rule.actions and not windows.allows(rule, time):
                of = self._actions[need.kind].target
                if compiled(rule.select).match(self._summary.fleet.labels_of(of, need.target)):
                    reason = f"{need.kind} may start {windows.in_words(rule)}"
                    return Block(name, reason, wait_s=windows.unchanged_for_s(rule, time))
        return None

    def _for_the_agent(self, need: Need, item: Item, is_shadow: bool) -> Block | None:
        return self._effects.other_cause(need, item, is_shadow) or doubt_about(
            need, item, self._summary, self._controls
        )

    def _on_target(
        self, need: Need, params: Params, taken: list[PastAction], override_hold_down: bool
    ) -> Block | None:
        block = None
        for name, rule in self._of_target if taken else ():
            if rule.actions and need.kind not in rule.actions:
                continue
            if isinstance(rule, Rate):
                block = self._rate(name, rule, need, params, taken)
            elif not override_hold_down:
                block = self._hold_down(name, rule, taken)
            if block:
                return block
        return None

    def objection(self, need: Need, by_person: bool, item: Item = WHOLE) -> Block | None:
        """A person's own action overrules a hold on its kind alone, and protection."""
        controls, of = self._controls, self._actions[need.kind].target
        if controls.stops:
            return Block(STOP_RULE, controls.stops[-1].as_reason, STOP_QUEUE)
        if controls.holds and (block := self._hold(need, of, by_person, item)):
            return block
        if not by_person and need.target in self._summary.fleet.protected[of]:
            reason = f"{need.target} is protected, so only a person may act on it"
            return Block("protected", reason, page_key=PageKey("protected", need.kind), page_after_s=0)
        return None

    def is_held_back(self, need: Need, item: Item) -> bool:
        """Whether a person has vetoed this very kind on the target, or put it on hold."""
        block = self._hold(need, self._actions[need.kind].target, False, item)
        is_unapproved_veto = block and block.page_key and block.page_key.topic == "unapproved"
        return block is not None and block.rule == "operator" and not is_unapproved_veto

    def _hold(self, need: Need, of: Target, by_person: bool, item: Item) -> Block | None:
        if hold := self._coverage.hold_on_item(of, need.target, item):
            return Block("hold", f"{hold.author} put a hold on {hold.subject}")
        if by_person:
            return None
        hold = self._coverage.hold_on(of, need.target, need.kind, item)
        if not hold or is_unapproved(hold):
            other = hold_on_other_undo(self._summary, self._targets, self._coverage, need, item)
            twins = self._coverage.veto_among(of, need.target, self._summary.twins[need.kind], item)
            hold = min(filter(None, (hold, other, twins)), key=is_unapproved, default=None)
        if hold is None:
            return None
        reason = f"{hold.kind} is held back on {hold.subject} by {hold.author}: {hold.reason}"
        if is_of_a_twin := hold.kind in self._summary.twins[need.kind]:
            reason = f"it would do what {hold.kind} does, and {reason}"
        elif not (hold.kind == need.kind and overlap(hold.item, item)):
            reason = f"it would also do the work of another undo, and {reason}"
        if is_unapproved(hold):  # Nobody has decided to leave the target alone.
            return Block("operator", reason, page_key=PageKey("unapproved", hold.kind or ""), page_after_s=0)
        if hold.until == "person":
            doubt = (
                "Its target or a failing instance has left the inventory since, or it is from before an"
                " upgrade"
            )
        elif is_of_a_twin and hold.until == "recovery":
            doubt = f"{need.kind} has premises of its own"
        else:
            return Block("operator", reason)
        reason += (
            f". {doubt}, so this may be a new symptom. If it is, run"
            f" `galewatch release {hold.target} --kind {hold.kind}`"
        )
        page_key = PageKey("old_veto", hold.kind or "")
        return Block("operator", reason, page_key=page_key, page_after_s=PAGE_AFTER_S)

    def _hold_down(self, name: str, rule: HoldDown, taken: list[PastAction]) -> Block | None:
        """Replicas know when a hold-down of all kinds ends, and have votes ready only for that."""
        counted = [past for past in taken if past.kind in rule.actions] if rule.actions else taken
        if not counted:
            return None
        last = counted[-1]
        if last.finished is None or (left_s := self._clock.left_s(last.finished, rule.seconds)) <= 0:
            return None
        reason = f"{last.kind} finished less than {rule.seconds:g} s ago"
        return Block(name, reason, wait_s=left_s, is_brief=not rule.actions)

    def _rate(
        self, name: str, rule: Rate, need: Need, params: Params, taken: list[PastAction]
    ) -> Block | None:
        action, alike = (self._actions[need.kind], [past for past in taken if past.kind == need.kind])
        if action.reverts_deploy_within_s:  # A refusal says nothing against another deploy's rollback.
            alike = [past for past in alike if not past.refused or action.is_alike(past.params, params)]
        if rule.same_params:  # It binds a kind with no parameters only if it names it.
            alike = [
                past for past in alike if (params or rule.actions) and action.is_alike(past.params, params)
            ]
        if (
            len(alike) < rule.times
            or (left_s := self._clock.left_s(alike[-rule.times].dated, rule.per_s)) < 0
        ):
            return None
        reason = f"{need.target} has had {need.kind} {rule.times} times in {rule.per_s:g} s"
        return Block(name, reason, "", left_s, PageKey(name, *need), 0)
