"""Judges each action that has ended: whether it helped.

    settling ──its settling time has passed, and the evidence speaks──▶ helped | did_not_help | unknown

Invariant: an action is judged once. Its trial is then kept only for a ladder's episode, or for its page.
"""

from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import CLEAR, UNKNOWN
from galewatch.gate.arbiter.aftermath.ladders import Ladders
from galewatch.gate.arbiter.cases import Cases
from galewatch.gate.arbiter.outline import Outline
from galewatch.gate.arbiter.targets import Targets, Trial
from galewatch.gate.levels import Level
from galewatch.gate.state.actions import Judgement
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.pages import Cause
from galewatch.gate.timers import NEVER
from galewatch.policy.world import Need, split_key


class Trials:
    def __init__(
        self, outline: Outline, clock: Clock, targets: Targets, cases: Cases, ladders: Ladders
    ) -> None:
        self._outline, self._clock, self._targets, self._cases = outline, clock, targets, cases
        self._ladders = ladders

    def review(self, key: str) -> tuple[list[Cause], float]:
        """Returns what a person should hear of the target, and when to look again."""
        state = self._targets[key]
        if not state.trials:
            return [], NEVER
        target, wake_at, trials, has_outcomes = split_key(key)[1], NEVER, [], False
        for trial in state.trials:
            if trial.outcome is None:
                action = self._outline.policy.actions.get(trial.kind)
                if action and (left_s := self._clock.left_s(trial.ended, action.settling_s)) > 0:
                    wake_at = min(wake_at, self._clock.time + left_s)
                elif outcome := self._outcome(trial, target, action.settling_s) if action else "unknown":
                    trial = self._targets.judge(trial, outcome)
            trials.append(trial)
            has_outcomes |= trial.outcome is not None
        if not has_outcomes:
            return [], wake_at
        if (kept := self._that_matter(target, trials)) != state.trials:
            self._targets.states[key] = replace(state, trials=kept)
            if any(trial.step or trial.kind in self._outline.closely_judged for trial in trials):
                self._targets.changed.add(key)
        return [cause for trial in kept if (cause := self._page(trial, target))], wake_at

    def _level(self, trial: Trial, target: str) -> Level:
        return self._cases[Need(trial.kind, target)].level

    def _outcome(self, trial: Trial, target: str, settling_s: float) -> Judgement | None:
        """None while the symptom fires only on samples from before the settling time."""
        level = self._level(trial, target).after(trial.item, trial.began)
        if level.shows is CLEAR:
            return "helped"
        if level.shows is UNKNOWN:
            return "unknown"
        ailed_ts = max(level.ailed_ts, level.symptoms.dated) if level.symptoms else level.ailed_ts
        return "did_not_help" if ailed_ts > trial.ended.time + settling_s else None

    def _that_matter(self, target: str, trials: list[Trial]) -> tuple[Trial, ...]:
        kept: list[Trial] = []
        for at, trial in enumerate(trials):
            if trial.outcome is None:
                matters = True
            elif trial.step:
                matters = self._ladders.is_in_episode(trial, trial.step, target, kept, trials)
            elif trial.by_person or trial.kind not in self._outline.closely_judged:
                matters = False
            else:
                is_latest = (trial.kind, trial.item) not in [
                    (one.kind, one.item) for one in trials[at + 1 :] if one.outcome
                ]
                matters = is_latest and self._page(trial, target) is not None
            kept += [trial] * matters
        return tuple(kept)

    def _page(self, trial: Trial, target: str) -> Cause | None:
        if trial.shadow or not (
            trial.outcome and self._level(trial, target).lasts_after(trial.item, trial.began)
        ):
            return None
        summary = None
        if trial.step:
            summary = self._ladders.why_it_ends(trial, target)
        # Outside a ladder, a failure has its own page, and a kind with an undo need not end its symptom.
        elif trial.outcome == "did_not_help" and not (
            trial.is_cut_short or trial.kind in self._outline.undos
        ):
            summary = f"{trial.kind} of {target} did not help"
        return no_better(Need(trial.kind, target), summary) if summary else None


def no_better(need: Need, summary: str) -> Cause:
    return Cause(f"no better {need.kind}", summary, {"target": need.target}, is_own_incident=True)
