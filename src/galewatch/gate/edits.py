"""Which policies the gate refuses because of what it remembers. A policy's own faults are found earlier.

All that the gate remembers of a kind of action is filed under its name. A policy that drops or renames the
kind would orphan it, so that is refused while any of it still matters.
"""

from collections.abc import Iterator
from operator import attrgetter

from galewatch.errors import InvalidInput
from galewatch.gate.actions import Actions
from galewatch.gate.controls import Controls
from galewatch.gate.records import LASTING_VETOES, RENAMES
from galewatch.gate.vetoes import Vetoes
from galewatch.policy.schema import Policy
from galewatch.policy.world import split_key, target_key


def check_edit(
    old: Policy, new: Policy, rules: int, actions: Actions, controls: Controls, vetoes: Vetoes
) -> None:
    checks = [_retargeted(new, actions)]
    if rules >= RENAMES:
        checks += _unfinished(old, new, actions), _in_force(old, new, actions), _not_live(old, new, controls)
    if rules >= LASTING_VETOES:
        checks.append(_vetoed(old, new, controls, vetoes))
    for check in checks:
        for cause in check:
            raise InvalidInput(f"policy: {cause}")


def _retargeted(new: Policy, actions: Actions) -> Iterator[str]:
    for key, dossier in actions.dossiers.items():
        of, target = split_key(key)
        for kind in [*dossier.in_force, *(act.kind for act in dossier.recent if act.finished is None)]:
            if kind in new.actions and new.actions[kind].target != of:
                yield f"actions.{kind}.target: it is in force on the {of} {target}"


def _unfinished(old: Policy, new: Policy, actions: Actions) -> Iterator[str]:
    for act in sorted(actions.live.values(), key=attrgetter("fence")):
        if act.kind in old.actions and act.kind not in new.actions and not act.lasts:
            cause = f"{act.kind} on the {act.of} {act.target} ({act.id}) is unfinished"
            yield f"actions: {cause}. Let it end, or cancel it, first"


def _in_force(old: Policy, new: Policy, actions: Actions) -> Iterator[str]:
    """What has lost its undo would stay for ever. Without its kind, it would count against no budget."""
    for kind, action in old.actions.items():
        if kind in new.actions and (new.undo_of(kind) or not old.undo_of(kind)):
            continue
        for target in sorted(actions.holdings.targets[kind]):
            force = actions.dossier(target_key(action.target, target)).in_force.get(kind)
            if force and not force.shadow:
                cause = f"{kind} is in force on the {action.target} {target}, and nothing could undo it"
                yield f"actions: {cause}. Undo or cancel it first"


def _not_live(old: Policy, new: Policy, controls: Controls) -> Iterator[str]:
    """A renamed kind would go live unasked."""
    for kind in old.actions:
        if kind not in new.actions and (order := controls.modes.get(kind)) and order.mode != "live":
            advice = "To rename it: stop, set it live, apply, set the new name's mode, and resume"
            yield f"actions: {kind} is in {order.mode} mode, and cannot be dropped. {advice}"


def _vetoed(old: Policy, new: Policy, controls: Controls, vetoes: Vetoes) -> Iterator[str]:
    """Under a new name, the agent would do what a person went against."""
    for (kind, target), _ in vetoes.standing():
        of = old.actions[kind].target
        if kind not in new.actions and target_key(of, target) not in controls.holds:
            cause = f"a person went against {kind} on the {of} {target}, and no other name would heed that"
            yield f"actions: {cause}. Put a hold on {target} first"
