"""What a new policy does to the actions that the decider remembers.

All that it remembers of a kind of action is filed under the kind's name. A policy that drops or renames the
kind would orphan that, so it is refused while any of it still matters.
"""

import math
from collections.abc import Iterator
from operator import itemgetter

from msgspec.structs import replace

from galewatch.actuators.credentials import place_of
from galewatch.evidence.conditions.signal_changes import former_signals_of
from galewatch.evidence.premises import AGENT
from galewatch.gate.decider.aftermath.expiry import Expiry
from galewatch.gate.decider.target_state import (
    LadderStep,
    OutcomeCheck,
    PastAction,
    Spent,
    TargetState,
    step_after,
)
from galewatch.gate.lockstep import Objection
from galewatch.gate.records import Hold
from galewatch.gate.rulebook.kinds import kinds_lacking
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.scopes import is_within
from galewatch.log.ledger.tokens import speaks_for
from galewatch.policy.schema import Policy
from galewatch.policy.world import split_key

_Found = Iterator[tuple[str, str]]
"""Yields each subject that stands in the way of a policy, with the cause."""


def objection(
    old: Policy, new: Policy, states: dict[str, TargetState], controls: Controls
) -> Objection | None:
    """Returns the first reason for which these targets cannot take the new policy, in an order that does not
    depend on how targets are shared among deciders."""
    finders = _orphans, _orphaned_holds, _moves, _regroupings, _regrouped_vetoes
    for rank, find in enumerate(finders):
        if found := min(find(old, new, states, controls), key=itemgetter(0), default=None):
            return Objection(rank, *found)
    return None


def _orphans(old: Policy, new: Policy, states: dict[str, TargetState], controls: Controls) -> _Found:
    dropped = kinds_lacking(old, new)
    added_on = {new.actions[kind].target for kind in kinds_lacking(new, old) if not new.actions[kind].undoes}
    renamed = {kind for kind in dropped if old.actions[kind].target in added_on}
    stranded = {
        kind for kind in old.actions if old.undo_of(kind) and (kind in dropped or not new.undo_of(kind))
    }
    for key, state in states.items() if dropped or stranded else ():
        of, target = split_key(key)
        if (act := state.unfinished) and act.kind in dropped | stranded:
            yield (
                key,
                f"{act.kind} on the {of} {target} ({act.id}) is unfinished. Let it end, or cancel it, first",
            )
        for kind, effect in state.active_effects():
            if kind in stranded and not effect.shadow:
                yield (
                    key,
                    f"{kind} is in force on the {of} {target}, and nothing could undo it. Undo it first",
                )
            elif kind in dropped and not effect.shadow:
                until = "Resolve it" if effect.half_done else "Let its symptom go, or resolve it,"
                yield key, f"{kind} is in force on the {of} {target} ({effect.action}). {until} first"
        for kind in sorted(renamed & _still_ailing(state)):
            cause = (
                f"the {of} {target} still has the symptom that it had {kind} for, and no other name would"
                f" know that. Let the symptom go first, or drop {kind} in one edit and add kinds in the next"
            )
            yield key, cause


def _orphaned_holds(old: Policy, new: Policy, states: dict[str, TargetState], controls: Controls) -> _Found:
    dropped = kinds_lacking(old, new)
    for hold in (hold for hold in controls.all_holds if hold.kind in dropped):
        wholes = controls.holds.get(replace(hold, kind=None).name, ())
        if not any(_stands_in_for(whole.hold, hold) for whole in wholes):
            what = hold.subject if hold.is_of_many else f"{hold.of} {hold.target}"
            cause = f"{hold.kind} is held back on the {what}, and no other name would heed that"
            remedy = f"Put a hold on all of {hold.target or 'them'} first, for as long, or release it"
            is_anothers = any(whole.hold.author != hold.author != AGENT for whole in wholes)
            whose = f". It is {hold.author}'s, and no other person's hold stands in for it" * is_anothers
            yield (hold.name, f"{cause}. {remedy}{whose}")


def _stands_in_for(whole: Hold, hold: Hold) -> bool:
    """Tells whether a hold on all kinds keeps the word of one on the same targets and one kind.

    Another person's does not, since they may release it without knowing what else it stands for.
    """
    is_own = hold.author == AGENT or speaks_for(whole.author, hold.author)
    reaches_as_far = not hold.is_of_many or is_within(hold.scope, whole.scope)
    return is_own and reaches_as_far and (whole.expires or math.inf) >= (hold.expires or math.inf)


def _moves(old: Policy, new: Policy, states: dict[str, TargetState], controls: Controls) -> _Found:
    """An undo goes to its kind's present actuator, which must be the one that has something to undo."""
    after = replace(controls, named_actuators=new.named_actuators())
    moved = {
        kind
        for kind, action in old.actions.items()
        if new.undo_of(kind) and new.actions[kind].actuator != action.actuator
    }
    for key, state in states.items() if moved else ():
        sent = [(kind, effect.actuator) for kind, effect in state.active_effects()]
        sent += [(act.kind, act.actuator)] if (act := state.unfinished) else []
        for kind, actuator in sent:
            place = place_of(after.actuator_for(kind, split_key(key)[1]) or "")
            if actuator and kind in moved and place_of(actuator) != place:
                yield (
                    key,
                    (
                        f"{kind} is in force or under way on the {' '.join(split_key(key))}, and another"
                        " actuator could not undo it. Undo it first"
                    ),
                )


def _regrouped_kinds(old: Policy, new: Policy) -> dict[str, str]:
    """Under another `of`, nothing says which series stands for one that fired. So a healthy one could pass
    for a recovery, whether the signal itself changes or a condition comes to read another."""
    causes = {}
    for name, condition in new.conditions.items():
        for former in () if condition.any else former_signals_of(name, old, new):
            was, now = old.conditions[former].signal, condition.signal
            if old.signals[was].of != new.signals[now].of:
                causes[former] = f"and this reads {now} in place of {was}, and their `of` differs"
    for name, condition in old.conditions.items():
        if (signal := condition.signal) in new.signals and old.signals[signal].of != new.signals[signal].of:
            causes[name] = f"and this changes the `of` of {signal}"
    return {
        kind: f"{causes[name]}, which forgets the series that fired"
        for kind, action in old.actions.items()
        for premise in action.when
        for name in old.members(premise.condition)
        if name in causes
    }


def _regroupings(old: Policy, new: Policy, states: dict[str, TargetState], controls: Controls) -> _Found:
    causes = _regrouped_kinds(old, new)
    for key, state in states.items() if causes else ():
        standing = [kind for kind, effect in state.active_effects() if not effect.shadow]
        standing += [act.kind] if (act := state.unfinished) else []
        for kind in (kind for kind in standing if kind in causes and old.undo_of(kind)):
            subject = " ".join(split_key(key))
            yield key, f"{kind} is in force or under way on the {subject}, {causes[kind]}. Undo it first"


def _regrouped_vetoes(old: Policy, new: Policy, states: dict[str, TargetState], controls: Controls) -> _Found:
    causes = _regrouped_kinds(old, new)
    for hold in controls.all_holds:
        if hold.kind in causes and hold.until == "recovery":
            subject = f"{hold.of} {hold.target}"
            yield hold.name, f"{hold.kind} is vetoed on the {subject}, {causes[hold.kind]}. Release it first"


def _still_ailing(state: TargetState) -> set[str]:
    """The kinds that a target remembers until their symptoms go, though they may not be in force."""
    steps = {check.kind for check in state.outcome_checks if check.step and not check.shadow}
    return steps | {undoing.kind for undoing in state.undone}


def _bequeathed(spent: tuple[Spent, ...], dropped: set[str], added: set[str]) -> tuple[Spent, ...]:
    """Any kind that comes as another goes may be its new name, so it inherits what that one spent."""
    inherited = (
        replace(place, kind=kind) for place in spent if place.kind in dropped for kind in sorted(added)
    )
    return tuple(dict.fromkeys([*spent, *inherited]))


def _without(outcome_checks: tuple[OutcomeCheck, ...], dropped: set[str]) -> tuple[OutcomeCheck, ...]:
    """With no kind, an outcome check is judged as unknown at its next review."""
    return tuple(
        replace(check, kind="", step=None) if check.kind in dropped else check for check in outcome_checks
    )


def place_steps(policy: Policy, states: dict[str, TargetState], may_be_merged: bool = False) -> None:
    """Gives each of the agent's actions that is now a step its place in an episode, if it has none.

    A step whose predecessor has been dropped follows the one that the policy now names, or begins an episode.
    `may_be_merged`: a person's action may have begun as the agent's, wherever the agent could have taken it.
    """
    steps = {name for kind, action in policy.actions.items() if action.after for name in (kind, action.after)}

    def place(
        action: OutcomeCheck | PastAction, is_agents: bool, earlier: list[OutcomeCheck]
    ) -> LadderStep | None:
        taken = [(check.kind, check.item) for check in earlier if check.step]
        if may_be_merged and action.kind in steps and (action.kind, action.item) not in taken:
            before = policy.actions[action.kind].after
            is_agents |= not before or any(check.kind == before and check.calls_for_more for check in earlier)
        if not (action.step or (is_agents and action.kind in steps)):
            return None
        is_linked = action.step and (
            not action.step.after or action.step.after in [check.kind for check in earlier]
        )
        after = action.step.after if action.step and is_linked else policy.actions[action.kind].after
        return step_after(after, action.kind, action.item, earlier)._replace(
            halt=action.step.halt if action.step else ""
        )

    for key, state in states.items():
        outcome_checks: list[OutcomeCheck] = []
        for outcome_check in state.outcome_checks:
            outcome_checks.append(
                replace(outcome_check, step=place(outcome_check, not outcome_check.by_person, outcome_checks))
            )
        past = state.past
        if act := state.unfinished:
            past = *past[:-1], replace(past[-1], step=place(past[-1], act.by == AGENT, outcome_checks))
        if (placed := replace(state, outcome_checks=tuple(outcome_checks), past=past)) != state:
            states[key] = placed


def follow_policy(old: Policy, new: Policy, states: dict[str, TargetState], expiry: Expiry) -> None:
    """Rids the targets of the kinds that the new policy has dropped. `expiry` is that of the old policy."""
    dropped, added = kinds_lacking(old, new), kinds_lacking(new, old)
    for key, state in states.items() if dropped else ():
        states[key] = replace(
            state,
            in_force={
                name: effect for name, effect in state.in_force.items() if effect.kind(name) not in dropped
            },
            turns={kind: item for kind, item in state.turns.items() if kind not in dropped},
            rollbacks=tuple(pair for pair in state.rollbacks if pair[1] not in dropped),
            spent=_bequeathed(expiry.spent(key, None, dropped), dropped, added),
            departures=expiry.departures(key, dropped),
            outcome_checks=_without(state.outcome_checks, dropped),
        )
    place_steps(new, states)
