"""Which policies the gate refuses because of what it remembers."""

from collections.abc import Iterator

from galewatch_compat.release_0_5_0.errors import InvalidInput
from galewatch_compat.release_0_5_0.migrate.old_gate.actions import Actions
from galewatch_compat.release_0_5_0.migrate.old_gate.controls import Controls
from galewatch_compat.release_0_5_0.migrate.old_gate.vetoes import Vetoes
from galewatch_compat.release_0_5_0.policy.schema import Policy
from galewatch_compat.release_0_5_0.policy.world import split_key, target_key


def check_edit(old: Policy, new: Policy, actions: Actions, controls: Controls, vetoes: Vetoes) -> None:
    if any(_orphans(old, new, actions, controls, vetoes)):
        raise InvalidInput("the policy drops or changes a kind of action that still matters")


def _orphans(
    old: Policy, new: Policy, actions: Actions, controls: Controls, vetoes: Vetoes
) -> Iterator[bool]:
    dropped = old.actions.keys() - new.actions.keys()
    for key, dossier in actions.dossiers.items():
        for kind in [*dossier.in_force, *(act.kind for act in dossier.recent if act.finished is None)]:
            yield kind in new.actions and new.actions[kind].target != split_key(key)[0]
    for act in actions.live.values():
        yield act.kind in dropped and not act.lasts
    for kind, action in old.actions.items():
        if kind in dropped or (old.undo_of(kind) and not new.undo_of(kind)):
            for target in actions.holdings.targets[kind]:
                force = actions.dossier(target_key(action.target, target)).in_force.get(kind)
                yield force is not None and not force.shadow
    for kind in dropped:
        yield kind in controls.modes and controls.modes[kind].mode != "live"
    for (kind, target), _ in vetoes.standing():
        yield kind in dropped and target_key(old.actions[kind].target, target) not in controls.holds
