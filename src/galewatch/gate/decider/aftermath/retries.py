"""Retries: a person asks the agent to take once more the last step that it really took, which has failed.

A retry starts nothing. It only makes the step admissible again, in place of the one after it, so the new
action is the agent's own and passes all that any other must. When that ends, it takes the old one's place in
the episode (`Endings`). Until then the retry is kept with the target, and it lapses when the symptom goes.

The agent repeats most kinds by itself, as far as the rules allow. A retry of one of those changes nothing.
"""

from msgspec.structs import replace

from galewatch.errors import Refusal
from galewatch.evidence.premises import AGENT
from galewatch.gate.decider.aftermath.ladders import Ladders
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.target_state import OutcomeCheck, Retried, TargetState
from galewatch.gate.state.actions import number_of
from galewatch.packed_dict import items_in_use
from galewatch.policy.items import overlap
from galewatch.policy.world import Need, split_key


class Retries(Component):
    def __init__(self, context: Context, ladders: Ladders) -> None:
        super().__init__(context)
        self._ladders = ladders

    def check(self, need: Need, prefix: int) -> None:
        """Raises unless the need's action is the last that the agent took, and had failed by the prefix."""
        state, (kind, target) = self._targets[self._summary.key_of(need)], need
        if act := state.unfinished:
            raise Refusal("conflict", f"{act.kind} of {target} ({act.id}) is still {act.state}")
        if not (self._failed(need, state) or self._repeats_by_itself(need, state)):
            raise Refusal("conflict", self._why_not(need, state))
        if self._judged_at(kind, state) > prefix:
            raise Refusal("conflict", f"an action on {target} ended or was judged after position {prefix}")

    def halted(self, kind: str, prefix: int) -> list[tuple[int, str]]:
        """Lists the targets on which the agent had given up after this kind by the prefix, and still has.
        Each comes after the number of that action."""
        found, of = [], self._actions[kind].target
        for key, state in items_in_use(self._targets.states):
            if (
                state.unfinished
                or not (state.outcome_checks or state.in_force)
                or not key.startswith(f"{of}:")
            ):
                continue
            need = Need(kind, split_key(key)[1])
            numbers = [
                failure.number
                for failure in self._failed(need, state)
                if self._has_halted(need, state, failure)
            ]
            if numbers and self._judged_at(kind, state) <= prefix:
                found.append((min(numbers), need.target))
        return found

    def ask_for(self, need: Need) -> None:
        state = self._targets[key := self._summary.key_of(need)]
        if new := [failure for failure in self._failed(need, state) if failure not in state.retried]:
            self._targets.put(key, replace(state, retried=(*state.retried, *new)))

    def review(self, key: str) -> None:
        """Lets each retry lapse whose episode is over."""
        state, target = self._targets[key], split_key(key)[1]
        kept = tuple(retried for retried in state.retried if self._lasts(retried, state, target))
        if kept != state.retried:
            self._targets.put(key, replace(state, retried=kept))

    def _lasts(self, retried: Retried, state: TargetState, target: str) -> bool:
        kind, item, number = retried
        status = self._cases.status(kind, target)
        if kind in self._summary.steps:
            checks = (check for check in state.outcome_checks if check.number == number and check.step)
            return any(status.lasts_after(item, check.began) for check in checks)
        effect = state.in_force.get(kind + item)
        return effect is not None and number_of(effect.action) == number and not status.of(item).has_gone

    def _failed(self, need: Need, state: TargetState) -> list[Retried]:
        """Returns the need's failed actions that the agent would not take again unless it were asked to."""
        kind, target = need
        if kind in self._summary.steps:
            found = [
                Retried(kind, check.item, check.number)
                for check in state.outcome_checks
                if check.kind == kind and _is_last_step(check, state) and _has_failed(check, state)
                if not self._bar_to(check, state)
            ]
        else:
            found = [
                Retried(kind, effect.item, number_of(effect.action))
                for other, effect in state.active_effects()
                if other == kind and kind in self._summary.undos and effect.half_done and effect.by == AGENT
            ]
        return [failure for failure in found if self._lasts(failure, state, target)]

    def _bar_to(self, check: OutcomeCheck, state: TargetState) -> str:
        """Says why the agent could not take a step again, whatever the rules allow."""
        effect = state.in_force.get(check.kind + check.item)
        if effect and effect.by != AGENT and check.kind in self._summary.undos:
            return f"{effect.by} has made it their own"
        after = self._actions[check.kind].after
        before = [
            other for other in state.outcome_checks if other.kind == after and overlap(other.item, check.item)
        ]
        if not after or any(self._targets.admits_a_step(state, other) for other in before):
            return ""
        return (before and self._targets.halt(state, before[-1])) or f"{after} comes first"

    def _has_halted(self, need: Need, state: TargetState, failure: Retried) -> bool:
        checks = [check for check in state.outcome_checks if check.number == failure.number and check.step]
        return failure not in state.retried and all(
            self._ladders.why_it_ends(check, need.target) for check in checks
        )

    def _repeats_by_itself(self, need: Need, state: TargetState) -> bool:
        """Tells whether the need's last action was the agent's, has failed or not helped, and is no step."""
        real = [past for past in state.past if past.kind == need.kind and not past.shadow]
        if need.kind in self._summary.steps or not real or real[-1].by_person or not real[-1].finished:
            return False
        if not self._cases[need].status.symptoms:
            return False
        has_settled = self._clock.left_s(real[-1].finished, self._actions[need.kind].settling_s) <= 0
        if need.kind in self._summary.undos:
            return bool(real[-1].failure) and need.kind + real[-1].item not in state.in_force
        return bool(real[-1].failure) or has_settled

    def _judged_at(self, kind: str, state: TargetState) -> int:
        return max(
            [state.settled_at, *(check.judged_at for check in state.outcome_checks if check.kind == kind)]
        )

    def _why_not(self, need: Need, state: TargetState) -> str:
        kind, target = need
        last = [check for check in state.outcome_checks if _is_last_step(check, state)]
        for check in (check for check in last if check.kind == kind):
            if check.outcome is None:
                return f"{kind} of {target} is still settling, so it may yet help"
            if _has_failed(check, state) and (bar := self._bar_to(check, state)):
                return f"the agent cannot take {kind} of {target} again, because {bar}"
        if kind in self._summary.steps and last and all(check.kind != kind for check in last):
            return f"the last step that the agent took on {target} was {last[-1].kind}, and not {kind}"
        return (
            f"the agent has taken no {kind} of {target} that failed or did not help, and whose symptom lasts."
            f" To take it yourself, run `galewatch act {kind} {target}`"
        )


def _is_last_step(check: OutcomeCheck, state: TargetState) -> bool:
    """Tells whether the agent really took it as a step, and has really taken none since in its episode."""
    if not check.step or check.shadow or check.by_person:
        return False
    return not any(
        later.step and later.step.first == check.step.first and not later.shadow
        for later in state.outcome_checks
        if later.number > check.number and overlap(later.item, check.item)
        if later.kind != check.kind
    )


def _has_failed(check: OutcomeCheck, state: TargetState) -> bool:
    """A step that a stop cut short has failed too, though nobody knows if it would have helped."""
    effect = state.in_force.get(check.kind + check.item)
    is_half_done = effect is not None and effect.half_done and number_of(effect.action) == check.number
    return check.outcome == "did_not_help" or is_half_done
