"""What a new policy does to the actions that the arbiter remembers.

All that it remembers of a kind of action is filed under the kind's name. A policy that drops or renames the
kind would orphan that, so it is refused while any of it still matters.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from galewatch_compat.release_0_5_0.errors import InvalidInput
from galewatch_compat.release_0_5_0.evidence.premises import AGENT
from galewatch_compat.release_0_5_0.gate.arbiter.targets import TargetState
from galewatch_compat.release_0_5_0.gate.controls import Controls
from galewatch_compat.release_0_5_0.gate.records import SetMode
from galewatch_compat.release_0_5_0.policy.schema import Policy
from galewatch_compat.release_0_5_0.policy.world import split_key


def check(old: Policy, new: Policy, states: dict[str, TargetState], controls: Controls) -> None:
    for cause in _orphans(old, new, states, controls):
        raise InvalidInput(f"policy: actions: {cause}")


def _orphans(old: Policy, new: Policy, states: dict[str, TargetState], controls: Controls) -> Iterator[str]:
    dropped = _lacking(old, new)
    stranded = {
        kind for kind in old.actions if old.undo_of(kind) and (kind in dropped or not new.undo_of(kind))
    }
    for key, state in states.items() if dropped or stranded else ():
        of, target = split_key(key)
        if (act := state.unfinished) and act.kind in dropped | stranded:
            yield f"{act.kind} on the {of} {target} ({act.id}) is unfinished. Let it end, or cancel it, first"
        for kind, force in state.in_force.items():
            if kind in stranded and not force.shadow:
                yield f"{kind} is in force on the {of} {target}, and nothing could undo it. Undo it first"
    for hold in controls.holds.values():
        if hold.kind in dropped and not controls.hold_on(hold.of, hold.target):
            cause = (
                f"{hold.kind} is held back on the {hold.of} {hold.target}, and no other name would heed that"
            )
            yield f"{cause}. Put a hold on all of {hold.target} first, or release it"


def _lacking(one: Policy, other: Policy) -> set[str]:
    """The kinds of `one` that `other` does not have. A name for another sort of action is another kind."""

    def sorts(policy: Policy) -> set[tuple[str, str, bool, bool]]:
        return {(k, a.target, not a.undoes, not a.reverts_deploy_within_s) for k, a in policy.actions.items()}

    return {kind for kind, *_ in sorts(one) - sorts(other)}


def follow_policy(
    old: Policy, new: Policy, states: dict[str, TargetState], controls: Controls, position: int
) -> None:
    """A new kind starts in shadow mode."""
    dropped, added = _lacking(old, new), _lacking(new, old)
    for key, state in states.items() if dropped else ():
        states[key] = replace(
            state, in_force={k: force for k, force in state.in_force.items() if k not in dropped}
        )
    for hold in [hold for hold in controls.holds.values() if hold.kind in dropped]:
        controls.hold(replace(hold, held=False, prefix=None), position)
    for kind in sorted(dropped):
        controls.modes.pop(kind, None)
    for kind in sorted(added):
        controls.set_mode(SetMode(kind, "shadow", author=AGENT, reason="it is new"), position)
