"""Records what an action that has ended leaves on its target.

All of it follows from the action's own record: its place in the target's past, the effect that stays in
force, its rollback, and the check of its outcome.
"""

from typing import Literal

from msgspec.structs import replace

from galewatch.actuators.credentials import address_of
from galewatch.evidence.deploys.releases import Rollback
from galewatch.evidence.premises import AGENT
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.effects import switched
from galewatch.gate.decider.fences import Fences
from galewatch.gate.decider.page_requests import NoticeRequests
from galewatch.gate.decider.rules import Rules
from galewatch.gate.decider.target_state import (
    REFUSED,
    ActiveEffect,
    OutcomeCheck,
    PastAction,
    Spent,
    TargetState,
    Undone,
)
from galewatch.gate.state.actions import ActionRecord, State
from galewatch.gate.timers import NEVER
from galewatch.policy.items import Item

OVERDUE = "it has passed its deadline"
SYMPTOM_GONE = "its symptom has gone"

Effect = Literal["none", "some", "all"]
"""How much of an action that has ended took effect."""


class Endings(Component):
    def __init__(self, context: Context, rules: Rules, fences: Fences, notices: NoticeRequests) -> None:
        super().__init__(context)
        self._rules, self._fences, self._notices = rules, fences, notices

    def end(
        self,
        act: ActionRecord,
        ending: State,
        effect: Effect,
        note: str = "",
        *,
        refused: bool = False,
        overruled: bool = False,
    ) -> None:
        """Ends an action. It was `refused` if its target declined it, and `overruled` if someone else changed
        the target meanwhile."""
        clock, state = self._clock, self._targets[key := act.key]
        *past, own = state.past
        if act.releases and (act.abort or self._controls.stop):
            self._fences.keep(act)  # An abort that no entry tells of may have left it at the target.
        if own.step and (refused or overruled):
            own = replace(own, step=own.step._replace(halt=REFUSED if refused else "was overruled"))
        if effect == "none" and state.departures:
            kept = (left for left in state.departures if not (left.is_tentative and left.action == act.id))
            state = replace(state, departures=tuple(kept))
        if (rollback := self._rollback_of(act)) and effect == "all":
            state = state.rolled_back(rollback, act.kind if ending == "shadow" else None)
        if state.has_left:
            effect = "none"
        elif ending != "cancelled":
            failure = act.id if ending == "failed" else ""
            past.append(replace(own, finished=clock.now, refused=refused, step=None, failure=failure))
        checks = self._outcome_check_of(act, own, ending, effect, overruled or state.has_left)
        if state.retried and ending in ("done", "failed") and (checks or not own.step):
            state = _with_retry_spent(state, act, is_replaced=own.step is not None)
        state = replace(
            state,
            unfinished=None,
            past=tuple(past),
            in_force=self._in_force_after(act, state.in_force, effect, ending == "shadow", rollback),
            spent=state.spent and self._spent_after(state.spent, ending),
            has_left=False,
            outcome_checks=state.outcome_checks + checks,
        )
        self._targets.put(key, state.settled(clock.position, ending == "shadow"))
        self._targets.live.pop(act.id, None)
        act = replace(
            act,
            state=ending,
            note=note,
            approve_by=None,
            finished=clock.time,
            finished_position=clock.position,
        )
        self._targets.acts.append(act)
        self._notices.tell_of(act)

    def _in_force_after(
        self,
        act: ActionRecord,
        in_force: dict[str, ActiveEffect],
        effect: Effect,
        is_shadow: bool,
        rollback: Rollback | None,
    ) -> dict[str, ActiveEffect]:
        if effect == "none":
            return in_force
        declared, in_force = self._actions.get(act.kind), dict(in_force)
        undoes = declared.undoes if declared else None
        last = in_force.get(name := (undoes or act.kind) + act.item)
        is_only_pretence = is_shadow and last is not None and not last.shadow
        if undoes and last and effect == "some":
            in_force[name] = replace(last, half_undone=act.id)
        elif undoes and last:
            del in_force[name]
            if is_only_pretence:
                in_force[name] = replace(last, undo_pretended=True)
        elif not (undoes or is_only_pretence):
            new = self._effect_of(act, last, is_shadow, is_half_done=effect == "some")
            in_force[name] = replace(new, rollback=rollback) if new.half_done else new
        if declared and not is_shadow and (effect == "all" or undoes):
            return switched(self._summary, in_force, act.kind, act.item)
        return in_force

    def _effect_of(
        self, act: ActionRecord, last: ActiveEffect | None, is_shadow: bool, is_half_done: bool
    ) -> ActiveEffect:
        """Returns what an action leaves in force. `last` is the effect that it takes the place of."""
        new = ActiveEffect(
            act.by,
            act.id,
            self._clock.time,
            is_shadow,
            is_half_done,
            params=act.params,
            actuator=address_of(act.actuator),
            item=act.item,
            cluster=act.cluster,
        )
        if last is None or act.reverts is not None:
            return new
        new = replace(new, first_finished=last.first_finished or last.finished)
        if act.by == AGENT and act.kind in self._summary.waiting_undos and not last.shadow:
            new = replace(new, by=last.by)  # A person's stays theirs, so no undo lifts it.
        if is_half_done and not last.shadow and act.kind in self._summary.undos:
            new = replace(new, over=last.over or last)
        return new

    def _spent_after(self, spent: tuple[Spent, ...], ending: State) -> tuple[Spent, ...]:
        """Dates the unfinished action's places in timed budgets, or frees them if it was cancelled."""
        return tuple(
            replace(place, dated=self._clock.now, is_unfinished=False) if place.is_unfinished else place
            for place in spent
            if not (place.is_unfinished and ending == "cancelled")
        )

    def _outcome_check_of(
        self, act: ActionRecord, own: PastAction, ending: State, effect: Effect, is_moot: bool
    ) -> tuple[OutcomeCheck, ...]:
        """Returns one check or none. An action that was stopped for no fault of its own shows nothing
        about the remedy."""
        declared, is_shadow, by_person = (self._actions.get(act.kind), ending == "shadow", act.by != AGENT)
        if ending == "cancelled" or declared is None or declared.undoes:
            return ()
        if (is_shadow or by_person) and not (own.step or act.kind in self._summary.patient):
            return ()
        if act.abort not in ("", OVERDUE, SYMPTOM_GONE):
            is_moot |= not (ending == "done" and own.step and not own.step.halt and self._was_only_held(act))
        is_cut_short = is_moot or ending == "failed"
        outcome_check = OutcomeCheck(
            act.kind, act.number, self._clock.now, None, is_cut_short, is_shadow, by_person
        )
        outcome_check = replace(
            outcome_check, item=act.item, began=own.committed.time if act.item else 0.0, step=own.step
        )
        if is_cut_short:
            outcome_check = self._targets.judge(
                outcome_check, "unknown" if is_moot or act.abort == SYMPTOM_GONE else "did_not_help"
            )
        is_void = self._targets[act.key].has_left or (outcome_check.was_interrupted and effect == "none")
        return () if is_void else (outcome_check,)

    def _was_only_held(self, act: ActionRecord) -> bool:
        """Whether it was aborted by something like a stop, which says nothing against the remedy itself."""
        if any(act.abort == look_alike.because for look_alike in self._actions[act.kind].unless):
            return False
        return not self._rules.is_held_back(act.need, act.item)

    def _rollback_of(self, act: ActionRecord) -> Rollback | None:
        """Records a rollback as ending now. If its executor never reported, `earliest` bounds the end."""
        if act.reverts is None:
            return None
        earliest = act.waiting_since if act.settling or act.state == "unknown" else NEVER
        clock, to, has_left = self._clock, str(act.params["to"]), self._targets[act.key].has_left
        return Rollback(
            act.reverts, clock.time, to, clock.position, earliest, reverted_version(act), has_left
        )

    def undone_by_another(self, key: str, kind: str, item: Item, note: str) -> None:
        """Ends an effect that someone else has undone."""
        state = self._targets[key].halted(kind, item, "was undone by someone else")
        in_force = dict(state.in_force)
        undone = tuple(undoing for undoing in state.undone if (undoing.kind, undoing.item) != (kind, item))
        if in_force.pop(kind + item).by == AGENT:
            undone += (Undone(kind, self._clock.time, note, item),)
        outcome_checks = tuple(
            self._targets.judge(replace(check, is_cut_short=True), "unknown")
            if (check.kind, check.item) == (kind, item) and not check.outcome
            else check
            for check in state.outcome_checks
        )
        self._targets.put(
            key,
            replace(
                state,
                in_force=in_force,
                undone=undone,
                outcome_checks=outcome_checks,
                settled_at=self._clock.position,
            ),
        )


def _with_retry_spent(state: TargetState, act: ActionRecord, is_replaced: bool) -> TargetState:
    """Ends the retry that an action has answered. If that is a step, it takes the old one's place."""
    spent = [
        retried.number for retried in state.retried if (retried.kind, retried.item) == (act.kind, act.item)
    ]
    retried = tuple(retried for retried in state.retried if retried.number not in spent)
    checks = tuple(check for check in state.outcome_checks if not (is_replaced and check.number in spent))
    return replace(state, retried=retried, outcome_checks=checks)


def reverted_version(act: ActionRecord) -> str:
    """Returns the version that a rollback takes away, and nothing for any other action."""
    return "" if act.reverts is None else str(act.params.get("from", ""))
