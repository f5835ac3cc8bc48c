"""Up to 0.8.0 an undo did not say what it undoes. An unfinished one would pass for a new action."""

from msgspec.structs import replace

from galewatch.gate.decider.target_state import TargetState
from galewatch.policy.schema import Policy


def name_what_undos_undo(policy: Policy, states: dict[str, TargetState]) -> None:
    for key, state in states.items():
        act = state.unfinished
        if act and (declared := policy.actions.get(act.kind)) and declared.undoes and not act.undoes:
            if active_effect := state.in_force.get(declared.undoes + act.item):
                act = replace(act, undone=active_effect.action, undone_params=active_effect.params)
            states[key] = replace(state, unfinished=replace(act, undoes=declared.undoes))
