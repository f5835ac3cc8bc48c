"""Up to 0.8.0 an outcome check's place in its ladder was read from the policy, and nothing said why a ladder
ended.

Nor did anything say whether a person's action had begun as the agent's. Where the state cannot tell, the
ladder ends, and pages if its symptom lasts.
"""

from collections.abc import Iterator

from galewatch.gate.decider.edits import place_steps
from galewatch.gate.decider.endings import OVERDUE, SYMPTOM_GONE
from galewatch.gate.decider.target_state import REFUSED, TargetState
from galewatch.gate.records import hold_name
from galewatch.gate.state.controls import Controls
from galewatch.policy.items import Item, overlap
from galewatch.policy.schema import Policy
from galewatch.policy.world import split_key

REUSED_MAX = 4096
"""Earlier releases noted no more names in `Controls.reused` than this."""


def give_steps_their_episodes(policy: Policy, states: dict[str, TargetState], controls: Controls) -> None:
    place_steps(policy, states, may_be_merged=True)
    for key, state in states.items():
        for kind, item in _interrupted(state):
            if why := _veto_of(hold_name(*split_key(key), kind), item, controls):
                states[key] = states[key].halted(kind, item, why)
        refusals = [(one.kind, one.item, one.finished) for one in state.past if one.refused]
        for outcome_check in state.outcome_checks:
            if (outcome_check.kind, outcome_check.item, outcome_check.ended) in refusals:
                states[key] = states[key].halted(outcome_check.kind, outcome_check.item, REFUSED)
    controls.reused.clear()


def _interrupted(state: TargetState) -> Iterator[tuple[str, Item]]:
    yield from ((one.kind, one.item) for one in state.outcome_checks if one.was_interrupted)
    if (act := state.unfinished) and act.abort not in ("", OVERDUE, SYMPTOM_GONE):
        yield act.kind, act.item


def _veto_of(name: str, item: Item, controls: Controls) -> str:
    """Whoever cancelled, overruled or undid a step left a veto, which may have been lifted since."""
    if any(one.hold.is_veto and overlap(one.hold.item, item) for one in controls.holds.get(name, ())):
        return "was vetoed"
    is_unsure = name in controls.holds or name in controls.reused or len(controls.reused) >= REUSED_MAX
    return "may have been vetoed" if is_unsure else ""
