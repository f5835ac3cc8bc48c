"""Judges each action that has ended: whether it helped.

    settling ──its settling time has passed, and the evidence speaks──▶ helped | did_not_help | unknown

Invariant: an action is judged once. Its outcome check is then kept only for a ladder's episode, or for its
page.
"""

from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import CLEAR, UNKNOWN
from galewatch.gate.decider.aftermath.ladders import Ladders
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.target_state import OutcomeCheck
from galewatch.gate.need_status import NeedStatus
from galewatch.gate.state.actions import Judgement
from galewatch.gate.state.page_keys import PageKey
from galewatch.gate.state.pages import PageRequest
from galewatch.gate.timers import NEVER
from galewatch.policy.world import Need, split_key


class OutcomeChecks(Component):
    def __init__(self, context: Context, ladders: Ladders) -> None:
        super().__init__(context)
        self._ladders = ladders

    def review(self, key: str) -> tuple[list[PageRequest], float]:
        """Returns what a person should hear of the target, and when to look again."""
        state = self._targets[key]
        if not state.outcome_checks:
            return [], NEVER
        target, wake_at, outcome_checks, has_outcomes = split_key(key)[1], NEVER, [], False
        for outcome_check in state.outcome_checks:
            if outcome_check.outcome is None:
                action = self._actions.get(outcome_check.kind)
                if action and (left_s := self._waits_s(outcome_check, target, action.settling_s)) > 0:
                    wake_at = min(wake_at, self._clock.time + left_s)
                elif (
                    outcome := self._outcome(outcome_check, target, action.settling_s)
                    if action
                    else "unknown"
                ):
                    outcome_check = self._targets.judge(outcome_check, outcome)
                    if outcome_check.step:
                        outcome_check = replace(outcome_check, judged_at=self._clock.position)
            outcome_checks.append(outcome_check)
            has_outcomes |= outcome_check.outcome is not None
        if not has_outcomes:
            return [], wake_at
        if (kept := self._that_matter(target, outcome_checks)) != state.outcome_checks:
            self._targets.states[key] = replace(state, outcome_checks=kept)
            if any(
                outcome_check.step or outcome_check.kind in self._summary.closely_judged
                for outcome_check in outcome_checks
            ):
                self._targets.changed.add(key)
        return [cause for outcome_check in kept if (cause := self._page(outcome_check, target))], wake_at

    def _status(self, outcome_check: OutcomeCheck, target: str) -> NeedStatus:
        return self._cases[Need(outcome_check.kind, target)].status

    def _waits_s(self, outcome_check: OutcomeCheck, target: str, settling_s: float) -> float:
        """Returns what is left of the settling time, or else of the wait for series that may resume."""
        left_s = self._clock.left_s(outcome_check.ended, settling_s)
        if left_s > 0:
            return left_s
        status = self._status(outcome_check, target).after(outcome_check.item, outcome_check.began)
        return left_s + self._summary.policy.unknown_after_s * status.may_resume

    def _outcome(self, outcome_check: OutcomeCheck, target: str, settling_s: float) -> Judgement | None:
        """None while the symptom fires only on samples from before the settling time."""
        status = self._status(outcome_check, target).after(outcome_check.item, outcome_check.began)
        if status.shows is CLEAR:
            return "helped"
        if status.shows is UNKNOWN:
            return "unknown"
        ailed_ts = max(status.ailed_ts, status.symptoms.dated) if status.symptoms else status.ailed_ts
        return "did_not_help" if ailed_ts > outcome_check.ended.time + settling_s else None

    def _that_matter(self, target: str, outcome_checks: list[OutcomeCheck]) -> tuple[OutcomeCheck, ...]:
        kept: list[OutcomeCheck] = []
        for at, outcome_check in enumerate(outcome_checks):
            if outcome_check.outcome is None:
                matters = True
            elif outcome_check.step:
                matters = self._ladders.is_in_episode(
                    outcome_check, outcome_check.step, target, kept, outcome_checks
                )
            elif outcome_check.by_person or outcome_check.kind not in self._summary.closely_judged:
                matters = False
            else:
                is_latest = (outcome_check.kind, outcome_check.item) not in [
                    (check.kind, check.item) for check in outcome_checks[at + 1 :] if check.outcome
                ]
                matters = is_latest and self._page(outcome_check, target) is not None
            kept += [outcome_check] * matters
        return tuple(kept)

    def _page(self, outcome_check: OutcomeCheck, target: str) -> PageRequest | None:
        if outcome_check.shadow or not (
            outcome_check.outcome
            and self._status(outcome_check, target).lasts_after(outcome_check.item, outcome_check.began)
        ):
            return None
        summary = None
        if outcome_check.step:
            summary = self._ladders.why_it_ends(outcome_check, target)
        # Outside a ladder, a failure has its own page, and a kind with an undo need not end its symptom.
        elif outcome_check.outcome == "did_not_help" and not (
            outcome_check.is_cut_short or outcome_check.kind in self._summary.undos
        ):
            summary = f"{outcome_check.kind} of {target} did not help"
        return no_better(Need(outcome_check.kind, target), summary) if summary else None


def no_better(need: Need, summary: str) -> PageRequest:
    return PageRequest(PageKey("no better", need.kind), summary, {"target": need.target}, is_urgent=True)
