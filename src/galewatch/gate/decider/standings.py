"""What the targets' states mean for a replica, a plan or a ladder. Nothing here changes a state."""

from functools import lru_cache

import msgspec

from galewatch.evidence.causes import Excuse
from galewatch.evidence.deploys.releases import Rollback, Standard
from galewatch.evidence.deploys.storage.histories import rollback_standards
from galewatch.evidence.premises import AGENT, Standing, Turn
from galewatch.gate.decider.target_state import UNTOUCHED, OutcomeCheck, TargetState
from galewatch.gate.state.controls import Controls
from galewatch.policy.items import WHOLE, Item, overlap, params_of
from galewatch.policy.world import Need, Needs, split_key, target_key

_NO_STANDING = Standing()


@lru_cache(256)
def _unheeded(
    kind: str, standards: tuple[tuple[str, str, float], ...], in_shadow: frozenset[str]
) -> tuple[Standard, ...]:
    own = {name for owner, name, _ in standards if owner == kind}
    heeded = {
        (name, value)
        for owner, name, share in standards
        if owner == kind or (name not in own and (kind in in_shadow or owner not in in_shadow))
        for value in (share, None)
    }
    every = dict.fromkeys((name, value) for _, name, share in standards for value in (share, None))
    return tuple(standard for standard in every if standard not in heeded)


class Standings:
    def __init__(self, states: dict[str, TargetState], kinds: Needs, controls: Controls) -> None:
        self.states, self._kinds, self._controls = states, kinds, controls
        """By `target_key`."""
        self._rollback_kinds = {
            kind for kind, action in kinds.policy.actions.items() if action.reverts_deploy_within_s
        }
        self._standards = tuple(rollback_standards(kinds.policy))

    def __getitem__(self, key: str) -> TargetState:
        return self.states.get(key, UNTOUCHED)

    def is_shadow(self, need: Need, item: Item = WHOLE) -> bool:
        """Whether it would only be pretended. So is the undo of an action that was.

        With no item, this and the next are about the one whose turn it is.
        """
        undone = None
        if undoes := self._kinds.policy.actions[need.kind].undoes:
            state = self[self._kinds.key_of(need)]
            undone = state.in_force.get(undoes + (item or state.turns.get(need.kind, WHOLE)))
        return (undone is not None and undone.shadow) or self._controls.mode(*need) == "shadow"

    def is_pretended(self, excuse: Excuse, key: str) -> bool:
        return self._controls.mode(excuse.kind, split_key(key)[1]) == "shadow"

    def real_rollbacks(self, service: str) -> list[Rollback]:
        """Returns a service's rollbacks, without those that were only pretended."""
        rollbacks = self[target_key("service", service)].rollbacks
        return [rollback for rollback, pretended in rollbacks if not pretended]

    def standing_for(self, need: Need, item: Item = WHOLE) -> Standing:
        standing = self.standing_of(need.kind, self._kinds.key_of(need), self.is_shadow(need, item))
        return self.with_turn(standing, need, item) if item else standing

    def standing_of(self, kind: str, key: str, is_shadow: bool) -> Standing:
        """Returns a target's standing as an action of this kind must heed it."""
        standing = self.standing(key, is_shadow)
        unheeded = self.unheeded(kind) if len(self._rollback_kinds) > 1 else ()
        return msgspec.structs.replace(standing, unheeded=unheeded) if unheeded else standing

    def with_turn(self, standing: Standing, need: Need, item: Item) -> Standing:
        """As if it were this item's turn. Only a step that was about the same item admits it."""
        after, state = self._kinds.policy.actions[need.kind].after, self[self._kinds.key_of(need)]
        before = (
            check for check in state.outcome_checks if check.kind == after and overlap(check.item, item)
        )
        admits = any(self.admits_a_step(state, check) for check in before)
        turns = self._turns({need.kind: item})
        return msgspec.structs.replace(standing, turns=turns, admitted=(need.kind,) * admits)

    def admits_a_step(self, state: TargetState, outcome_check: OutcomeCheck) -> bool:
        if state.is_retried(outcome_check.kind, outcome_check.item):
            return False
        return outcome_check.calls_for_more and not self.halt(state, outcome_check)

    def halt(self, state: TargetState, outcome_check: OutcomeCheck) -> str:
        """Why its ladder may not go on after it, if so. A step rests on all that came before it, in its
        episode or in today's policy. One that followed several items needs only one of those to stand."""
        before = {
            *self._kinds.policy.steps_before(outcome_check.kind),
            outcome_check.step and outcome_check.step.after,
        }
        faults = {outcome_check.kind: [self._fault(state, outcome_check)]}
        for check in reversed(state.outcome_checks):
            if (
                check.step
                and not check.shadow
                and check.kind in before
                and overlap(outcome_check.item, check.item)
            ):
                before.add(check.step.after)
                faults.setdefault(check.kind, []).append(self._fault(state, check))
        fault = next((f"{kind} {found[0]}" for kind, found in faults.items() if all(found)), "")
        return fault or self._skipped(state, outcome_check)

    def _skipped(self, state: TargetState, outcome_check: OutcomeCheck) -> str:
        """An edit may have put a step before those that were taken. The rest then wait until it has not
        helped either, unless the agent has no such step to take because its effect is there already."""
        followed = {
            check.step.after
            for check in state.outcome_checks
            if check.step and overlap(outcome_check.item, check.item)
        }
        for kind in self._kinds.policy.steps_before(outcome_check.kind):
            if kind in followed:
                continue
            outcomes = [
                check.outcome
                for check in state.outcome_checks
                if check.step
                and check.kind == kind
                and not check.shadow
                and overlap(outcome_check.item, check.item)
            ]
            if outcomes and "did_not_help" not in outcomes:
                return f"{kind} comes first, and may have been enough"
            is_there = kind in self._kinds.lasting and any(
                other_kind == kind
                and effect.is_whole
                and not effect.shadow
                and overlap(outcome_check.item, effect.item)
                for other_kind, effect in state.active_effects()
            )
            if not (outcomes or is_there):
                return f"{kind} comes first, and has not been taken"
        return ""

    def _fault(self, state: TargetState, outcome_check: OutcomeCheck) -> str:
        """The steps after a drain count on the host being drained, and likewise for any lasting kind."""
        if outcome_check.step and outcome_check.step.halt:
            return outcome_check.step.halt
        if outcome_check.kind not in self._kinds.lasting:
            return ""
        effect = state.in_force.get(outcome_check.kind + outcome_check.item)
        return "" if effect and effect.is_whole else "is not wholly in force"

    def _turns(self, items: dict[str, Item]) -> dict[str, Turn]:
        return {kind: Turn(item, params_of(self._kinds.sources[kind], item)) for kind, item in items.items()}

    def unheeded(self, kind: str) -> tuple[Standard, ...]:
        """As in `Standing`. The evidence knows no modes, and judges versions by every kind's standards."""
        if len(self._rollback_kinds) < 2 or kind not in self._rollback_kinds:
            return ()
        in_shadow = frozenset(
            other for other in self._rollback_kinds if self._controls.mode(other) == "shadow"
        )
        return _unheeded(kind, self._standards, in_shadow)

    def standing(self, key: str, with_shadows: bool = False) -> Standing:
        """Without shadows, it is as if none had ever been decided."""
        state, undos = self.states.get(key), self._kinds.undos
        if state is None:
            return _NO_STANDING
        unfinished = state.unfinished.kind if state.unfinished else None
        settled_at = max(state.settled_at, state.pretended_at) if with_shadows else state.settled_at
        if not (state.has_aftermath or state.excuse or state.turns):
            return Standing(unfinished=unfinished, settled_at=settled_at)
        active_effects = {
            kind: effect for kind, effect in state.in_force.items() if with_shadows or not effect.shadow
        }
        finished = {kind: effect.finished for kind, effect in active_effects.items()}
        finished |= {
            past.kind + past.item: past.finished.time
            for past in state.past
            if past.finished and (with_shadows or not past.shadow)
        }
        excuse = state.excuse
        tried, admitted = self._steps(state, with_shadows) if self._kinds.patient else ((), ())
        return Standing(
            {
                name: effect.by == AGENT and not effect.undo_pretended
                for name, effect in active_effects.items()
                if effect.kind(name) in undos
            },
            unfinished,
            settled_at,
            max(finished.values()) + self._kinds.hold_down_s if finished else 0,
            finished,
            tuple(rollback for rollback, pretended in state.rollbacks if with_shadows or not pretended),
            excuse if excuse and (with_shadows or not self.is_pretended(excuse, key)) else None,
            # A shadow cannot make it whole, and so would be decided again and again. A person's stays theirs.
            half_undone=tuple(
                name
                for name, effect in active_effects.items()
                if effect.half_undone or (state.retried and state.is_retried(effect.kind(name), effect.item))
                if effect.by == AGENT and not with_shadows
            ),
            tried=tried,
            admitted=admitted,
            turns=self._turns(state.turns) if state.turns else _NO_STANDING.turns,
        )

    def _steps(self, state: TargetState, with_shadows: bool) -> tuple[tuple[str, ...], tuple[str, ...]]:
        """A standing's `tried` and `admitted`."""
        patient, next_steps = self._kinds.patient, self._kinds.next_steps
        heeded = (check for check in state.outcome_checks if with_shadows or not check.shadow)
        outcome_checks = [check for check in heeded if check.step or check.kind in patient]
        admitted = (
            next_steps[check.kind]
            for check in outcome_checks
            if check.kind in next_steps and self.admits_a_step(state, check)
        )
        tried = (
            check.kind + check.item
            for check in outcome_checks
            if check.outcome is None or check.step
            if check.shadow or not state.is_retried(check.kind, check.item)
        )
        return tuple(tried), tuple(admitted)

    def shadow_standings(self, key: str) -> dict[str, Standing]:
        """For each kind that would be pretended on a target that has shadows."""
        if not self[key].may_have_shadows:
            return {}
        standing = self.standing(key, with_shadows=True)
        return {
            need.kind: standing for need in self._kinds.needs_on_all([split_key(key)]) if self.is_shadow(need)
        }
