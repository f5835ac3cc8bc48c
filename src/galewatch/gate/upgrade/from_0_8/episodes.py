"""Up to 0.8.0 a trial's place in its ladder was read from the policy, and a refusal halted nothing."""

from galewatch.gate.arbiter.edits import place_steps
from galewatch.gate.arbiter.targets import REFUSED, TargetState
from galewatch.policy.schema import Policy


def give_steps_their_episodes(policy: Policy, states: dict[str, TargetState]) -> None:
    place_steps(policy, states)
    for key, state in states.items():
        refusals = [(one.kind, one.item, one.finished) for one in state.past if one.refused]
        for trial in state.trials:
            if (trial.kind, trial.item, trial.ended) in refusals:
                states[key] = states[key].halted(trial.kind, trial.item, REFUSED)
