"""What actions have left on each target, for as long as any rule or premise can ask about it.

Invariant: a target has at most one unfinished action, and `unknown` is unfinished.
"""

from collections.abc import Iterable
from functools import lru_cache
from operator import attrgetter, itemgetter
from typing import NamedTuple

import msgspec

from galewatch.evidence.causes import Excuse
from galewatch.evidence.deploys.histories import rollback_standards
from galewatch.evidence.deploys.releases import Rollback, Standard
from galewatch.evidence.premises import AGENT, Standing, Turn
from galewatch.gate.state.actions import ActionRecord, Judgement
from galewatch.gate.state.clock import Moment
from galewatch.gate.state.controls import Controls
from galewatch.gate.timers import NEVER, Timers
from galewatch.policy.items import (
    WHOLE,
    Item,
    overlap,
    params_of,
)
from galewatch.policy.schema import Params, Policy
from galewatch.policy.world import Need, Needs, split_key

ROLLBACKS_KEPT = 8
REFUSED = "was refused"
_SHADOW, _PRETENDED = attrgetter("shadow"), itemgetter(1)


class LadderStep(NamedTuple):
    """An action's place in an episode of a ladder. It is given at the commit, so that no edit moves it."""

    first: str
    """The kind that began the episode."""
    after: str = ""
    """The kind that admitted it, unless it began the episode."""
    halt: str = ""
    """Why nothing may follow it, such as `REFUSED`."""


def deed_of(kind: str, params: Params) -> str:
    """The same for an action and its repeats."""
    return repr((kind, sorted(params.items())))


class PastAction(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the rules ask about an action that was not cancelled."""

    kind: str
    params: Params
    shadow: bool
    committed: Moment
    finished: Moment | None = None
    refused: bool = False
    """The target declined it, so it never ran."""
    item: Item = WHOLE
    step: LadderStep | None = None
    """While it is unfinished. Its outcome check then takes this over."""
    by_person: bool = False
    """A person's request began it."""
    failure: str = ""
    """Its id, if it failed and nobody has resolved it."""
    left_nothing: bool = False
    """A person resolved it as `failed`."""

    @property
    def deed(self) -> str:
        """Empty if it did not run."""
        return "" if self.shadow or self.refused or self.left_nothing else deed_of(self.kind, self.params)

    @property
    def dated(self) -> Moment:
        """Limits in time run from its end, since it may have run at any moment until then."""
        return self.finished or self.committed


class ActiveEffect(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """A finished action that still counts: until its undo or, if it has none, until its symptom has gone."""

    by: str
    action: str
    finished: float
    shadow: bool = False
    half_done: bool = False
    """It started and failed, so nobody knows how much of it took effect."""
    undo_pretended: bool = False
    """Its undo has been decided in shadow mode, which undoes nothing real, and is not decided again."""
    half_undone: str = ""
    """The id of an undo that started and failed. It still counts, but may no longer have its effect."""
    is_bypassed: bool = False
    """Another action's undo has since lifted its effect. See `effects.py`."""
    rollback: Rollback | None = None
    """If it is a half-done one: what it becomes once a person has finished it."""
    params: Params = {}
    first_finished: float | None = None
    """If it repeats an action whose symptom never went: when the first of them finished."""
    actuator: str = ""
    """The address of the one that carried it out. Releases before 0.7.0 did not record it."""
    over: "ActiveEffect | None" = None
    """If it is half done: the earlier one of its kind, which stands again if this one has left nothing."""
    item: Item = WHOLE
    cluster: str = ""
    """The Kubernetes cluster in which its target had been discovered, if it had."""

    def kind(self, name: str) -> str:
        """Given the name under which it is in force."""
        return name.removesuffix(self.item)

    @property
    def is_whole(self) -> bool:
        """Whether it is known to have all its effect."""
        return not (self.half_done or self.half_undone or self.is_bypassed)


class BudgetWindow(NamedTuple):
    """A budget that counts by time, and still counts this target."""

    rule: str
    shadow: bool
    pool: str | None = None
    """Where it counts, if not wherever the target is now."""
    repeat: int = 0
    """A target has one place, numbered 0, and another for each further action of the same kind."""


class FormerPool(NamedTuple):
    """A budget's pool that a target left, by a change of label, while it had places there."""

    rule: str
    label: str
    pool: str
    real: int
    with_shadows: int


class Spent(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """A real action's place in a budget that counts by time, after its target or its kind has gone."""

    rule: str
    kind: str
    dated: Moment
    rack: str | None
    is_unfinished: bool = False
    deed: str = ""
    """As in `PastAction`."""
    pools: tuple[tuple[str, str], ...] = ()
    """The labels by which budgets had pools when the target left, each with its value."""


class Departure(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """A real action that was in force, or may have been, when its target left the inventory."""

    kind: str
    action: str
    left: Moment
    needs_undoing: bool
    """So a person must hear of it if the target comes back."""
    holds_budget: bool
    """The host still has its place in the budgets, except in those for each rack."""
    returned: Moment | None = None
    budgets: tuple[str, ...] = ()
    """Those that its kind took, if the policy has since dropped that."""
    is_tentative: bool = False
    """It stands only for an action that was unfinished, and so goes if that turns out not to have run."""
    pools: tuple[tuple[str, str], ...] = ()
    """As in `Spent`."""


class Undone(msgspec.Struct, frozen=True, gc=False):
    """An action of the agent's that someone else undid, until its symptom has gone."""

    kind: str
    time: float
    note: str
    item: Item = WHOLE


class OutcomeCheck(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """An action that has ended, until it has been judged and nothing more depends on that."""

    kind: str
    number: int
    """Of its decision."""
    ended: Moment
    outcome: Judgement | None = None
    is_cut_short: bool = False
    """It failed, or was aborted or overruled, and so was not judged by its symptom."""
    shadow: bool = False
    by_person: bool = False
    """These two settle like any other, but their outcomes are never shown, and admit no step."""
    item: Item = WHOLE
    began: float = 0.0
    """For an item: the log time of its commit."""
    step: LadderStep | None = None
    """If the agent took it as a step, even though a person has since made it theirs."""

    @property
    def calls_for_more(self) -> bool:
        return self.outcome == "did_not_help" and not (self.shadow or self.by_person)

    @property
    def was_interrupted(self) -> bool:
        """It is a step that ended part way, as at a stop, though nobody had anything against it."""
        return (
            self.step is not None and not self.step.halt and self.is_cut_short and self.outcome == "unknown"
        )


def step_after(after: str | None, kind: str, item: Item, earlier: Iterable[OutcomeCheck]) -> LadderStep:
    """The place of an action that follows `after`. With no such step before it, it begins an episode."""
    for one in earlier:
        if one.step and one.kind == after and overlap(item, one.item):
            return LadderStep(one.step.first, one.kind)
    return LadderStep(kind)


class TargetState(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    unfinished: ActionRecord | None = None
    past: tuple[PastAction, ...] = ()
    """Oldest first. The last is the unfinished action's, if there is one."""
    in_force: dict[str, ActiveEffect] = {}
    """By kind and item, joined."""
    rollbacks: tuple[tuple[Rollback, str | None], ...] = ()
    """Each with its kind, if it was only a shadow."""
    settled_at: int = 0
    wake_at: float = NEVER
    has_left: bool = False
    """The unfinished action was for a subject that has left the inventory, and binds no other of its name."""
    windows: tuple[BudgetWindow, ...] = ()
    departures: tuple[Departure, ...] = ()
    """Of earlier subjects of its name, too."""
    excuse: Excuse | None = None
    undone: tuple[Undone, ...] = ()
    spent: tuple[Spent, ...] = ()
    pretended_at: int = 0
    """As `settled_at`, for what only shadows are to heed."""
    outcome_checks: tuple[OutcomeCheck, ...] = msgspec.field(name="trials", default=())
    """Oldest first."""
    turns: dict[str, Item] = {}
    """By kind. See `turns.py`."""
    deserted: tuple[str, ...] = ()
    """The actions since whose commit a failing instance has left the inventory, named as in `in_force`."""
    former_pools: tuple[FormerPool, ...] = ()

    def active_effects(self) -> list[tuple[str, ActiveEffect]]:
        """Each after its kind."""
        return [(active_effect.kind(name), active_effect) for name, active_effect in self.in_force.items()]

    def deeds(self, policy: Policy) -> list[tuple[str, PastAction]]:
        """Its past, each after its deed. A failure has none once a person's retry has taken its place.
        Nor has a rollback: each reverts another deploy, even between the same two versions."""
        found, is_retried = [], dict[str, bool]()
        for one in reversed(self.past):
            declared = policy.actions.get(one.kind)
            deed = "" if declared and declared.reverts_deploy_within_s else one.deed
            found.append(("" if one.failure and is_retried.get(deed) else deed, one))
            is_retried[deed] = one.by_person
        return found[::-1]

    def resolved(self, action: str, left_nothing: bool) -> "TargetState":
        """Its past, once a person has said what became of an action that failed."""
        past = tuple(
            msgspec.structs.replace(one, failure="", left_nothing=left_nothing)
            if one.failure == action
            else one
            for one in self.past
        )
        return msgspec.structs.replace(self, past=past)

    def is_under(self, kind: str) -> bool:
        in_force = self.in_force
        return kind in in_force or (
            bool(in_force) and any(kind + one.item in in_force for one in in_force.values())
        )

    def halted(self, kind: str, item: Item, why: str) -> "TargetState":
        """Nothing more follows that step in its episode, whether it has ended or is under way."""
        outcome_checks = tuple(
            msgspec.structs.replace(one, step=one.step._replace(halt=why))
            if one.step and (one.kind, one.item) == (kind, item)
            else one
            for one in self.outcome_checks
        )
        past = self.past
        if past and (step := past[-1].step) and (past[-1].kind, past[-1].item) == (kind, item):
            past = *past[:-1], msgspec.structs.replace(past[-1], step=step._replace(halt=why))
        return msgspec.structs.replace(self, outcome_checks=outcome_checks, past=past)

    def rolled_back(self, rollback: Rollback, pretended: str | None = None) -> "TargetState":
        """`pretended` is its kind, if it was only a shadow. Those push out no real one."""
        oldest = [pair for pair in self.rollbacks if bool(pair[1]) == bool(pretended)][: 1 - ROLLBACKS_KEPT]
        kept = (pair for pair in self.rollbacks if pair not in oldest)
        return msgspec.structs.replace(self, rollbacks=(*kept, (rollback, pretended)))

    @property
    def has_aftermath(self) -> bool:
        """Whether any action that has finished is still remembered."""
        return bool(
            self.in_force or self.rollbacks or self.outcome_checks or (self.past and self.past[0].finished)
        )

    @property
    def is_blank(self) -> bool:
        has_actions = self.unfinished or self.past or self.in_force or self.rollbacks or self.outcome_checks
        return not (has_actions or self.departures or self.spent or self.excuse or self.undone or self.turns)

    def settled(self, position: int, is_shadow: bool) -> "TargetState":
        """Earlier reasoning about it is void, but a shadow voids only that of shadows."""
        return msgspec.structs.replace(self, **{"pretended_at" if is_shadow else "settled_at": position})

    @property
    def may_have_shadows(self) -> bool:
        return bool(
            self.pretended_at
            or self.excuse
            or any(map(_SHADOW, self.past))
            or any(map(_SHADOW, self.in_force.values()))
            or any(map(_PRETENDED, self.rollbacks))
        )


UNTOUCHED = TargetState()
_NO_STANDING = Standing()


@lru_cache(256)
def _unheeded(
    kind: str, standards: tuple[tuple[str, str, float], ...], in_shadow: frozenset[str]
) -> tuple[Standard, ...]:
    own = {name for its, name, _ in standards if its == kind}
    heeded = {
        (name, one)
        for its, name, share in standards
        if its == kind or (name not in own and (kind in in_shadow or its not in in_shadow))
        for one in (share, None)
    }
    every = dict.fromkeys((name, one) for _, name, share in standards for one in (share, None))
    return tuple(one for one in every if one not in heeded)


class Standings:
    """What the targets' states mean for a replica or a plan. It changes nothing."""

    def __init__(self, states: dict[str, TargetState], kinds: Needs, controls: Controls) -> None:
        self.states, self._kinds, self._controls = states, kinds, controls
        """By `target_key`."""
        self._rollback_kinds = {k for k, one in kinds.policy.actions.items() if one.reverts_deploy_within_s}
        self._standards = tuple(rollback_standards(kinds.policy))

    def __getitem__(self, key: str) -> TargetState:
        return self.states.get(key, UNTOUCHED)

    def is_shadow(self, need: Need, item: Item = WHOLE) -> bool:
        """Whether it would only be pretended. So is the undo of an action that was.

        With no item, this and the next are about the one whose turn it is.
        """
        undone = None
        if undoes := self._kinds.policy.actions[need.kind].undoes:
            state = self[self._kinds.key_of(need)]
            undone = state.in_force.get(undoes + (item or state.turns.get(need.kind, WHOLE)))
        return (undone is not None and undone.shadow) or self._controls.mode(*need) == "shadow"

    def is_pretended(self, excuse: Excuse, key: str) -> bool:
        return self._controls.mode(excuse.kind, split_key(key)[1]) == "shadow"

    def standing_for(self, need: Need, item: Item = WHOLE) -> Standing:
        key = self._kinds.key_of(need)
        standing = self.standing(key, self.is_shadow(need, item)) if key in self.states else _NO_STANDING
        standing = self.with_turn(standing, need, item) if item else standing
        unheeded = self.unheeded(need.kind) if len(self._rollback_kinds) > 1 else ()
        return msgspec.structs.replace(standing, unheeded=unheeded) if unheeded else standing

    def with_turn(self, standing: Standing, need: Need, item: Item) -> Standing:
        """As if it were this item's turn. Only a step that was about the same item admits it."""
        after, state = self._kinds.policy.actions[need.kind].after, self[self._kinds.key_of(need)]
        before = (one for one in state.outcome_checks if one.kind == after and overlap(one.item, item))
        admits = any(self.admits_a_step(state, one) for one in before)
        turns = self._turns({need.kind: item})
        return msgspec.structs.replace(standing, turns=turns, admitted=(need.kind,) * admits)

    def admits_a_step(self, state: TargetState, outcome_check: OutcomeCheck) -> bool:
        return outcome_check.calls_for_more and not self.halt(state, outcome_check)

    def halt(self, state: TargetState, outcome_check: OutcomeCheck) -> str:
        """Why its ladder may not go on after it, if so. A step rests on all that came before it, in its
        episode or in today's policy. One that followed several items needs only one of those to stand."""
        before = {
            *self._kinds.policy.steps_before(outcome_check.kind),
            outcome_check.step and outcome_check.step.after,
        }
        faults = {outcome_check.kind: [self._fault(state, outcome_check)]}
        for one in reversed(state.outcome_checks):
            if one.step and not one.shadow and one.kind in before and overlap(outcome_check.item, one.item):
                before.add(one.step.after)
                faults.setdefault(one.kind, []).append(self._fault(state, one))
        fault = next((f"{kind} {its[0]}" for kind, its in faults.items() if all(its)), "")
        return fault or self._skipped(state, outcome_check)

    def _skipped(self, state: TargetState, outcome_check: OutcomeCheck) -> str:
        """An edit may have put a step before those that were taken. The rest then wait until it has not
        helped either, unless the agent has no such step to take because its effect is there already."""
        followed = {
            one.step.after
            for one in state.outcome_checks
            if one.step and overlap(outcome_check.item, one.item)
        }
        for kind in self._kinds.policy.steps_before(outcome_check.kind):
            if kind in followed:
                continue
            outcomes = [
                one.outcome
                for one in state.outcome_checks
                if one.step and one.kind == kind and not one.shadow and overlap(outcome_check.item, one.item)
            ]
            if outcomes and "did_not_help" not in outcomes:
                return f"{kind} comes first, and may have been enough"
            is_there = kind in self._kinds.lasting and any(
                its == kind
                and active_effect.is_whole
                and not active_effect.shadow
                and overlap(outcome_check.item, active_effect.item)
                for its, active_effect in state.active_effects()
            )
            if not (outcomes or is_there):
                return f"{kind} comes first, and has not been taken"
        return ""

    def _fault(self, state: TargetState, outcome_check: OutcomeCheck) -> str:
        """The steps after a drain count on the host being drained, and likewise for any lasting kind."""
        if outcome_check.step and outcome_check.step.halt:
            return outcome_check.step.halt
        if outcome_check.kind not in self._kinds.lasting:
            return ""
        active_effect = state.in_force.get(outcome_check.kind + outcome_check.item)
        return "" if active_effect and active_effect.is_whole else "is not wholly in force"

    def _turns(self, items: dict[str, Item]) -> dict[str, Turn]:
        return {kind: Turn(item, params_of(self._kinds.sources[kind], item)) for kind, item in items.items()}

    def unheeded(self, kind: str) -> tuple[Standard, ...]:
        """As in `Standing`. The evidence knows no modes, and judges versions by every kind's standards."""
        if len(self._rollback_kinds) < 2 or kind not in self._rollback_kinds:
            return ()
        in_shadow = frozenset(one for one in self._rollback_kinds if self._controls.mode(one) == "shadow")
        return _unheeded(kind, self._standards, in_shadow)

    def standing(self, key: str, with_shadows: bool = False) -> Standing:
        """Without shadows, it is as if none had ever been decided."""
        state, undos = self.states.get(key), self._kinds.undos
        if state is None:
            return _NO_STANDING
        unfinished = state.unfinished.kind if state.unfinished else None
        settled_at = max(state.settled_at, state.pretended_at) if with_shadows else state.settled_at
        if not (state.has_aftermath or state.excuse or state.turns):
            return Standing(unfinished=unfinished, settled_at=settled_at)
        active_effects = {
            kind: active_effect
            for kind, active_effect in state.in_force.items()
            if with_shadows or not active_effect.shadow
        }
        finished = {kind: active_effect.finished for kind, active_effect in active_effects.items()}
        finished |= {
            p.kind + p.item: p.finished.time
            for p in state.past
            if p.finished and (with_shadows or not p.shadow)
        }
        excuse = state.excuse
        tried, admitted = self._steps(state, with_shadows) if self._kinds.patient else ((), ())
        return Standing(
            {
                k: f.by == AGENT and not f.undo_pretended
                for k, f in active_effects.items()
                if f.kind(k) in undos
            },
            unfinished,
            settled_at,
            max(finished.values()) + self._kinds.hold_down_s if finished else 0,
            finished,
            tuple(rollback for rollback, pretended in state.rollbacks if with_shadows or not pretended),
            excuse if excuse and (with_shadows or not self.is_pretended(excuse, key)) else None,
            # A shadow cannot make it whole, and so would be decided again and again. A person's stays theirs.
            half_undone=tuple(
                k for k, f in active_effects.items() if f.half_undone and f.by == AGENT and not with_shadows
            ),
            tried=tried,
            admitted=admitted,
            turns=self._turns(state.turns) if state.turns else _NO_STANDING.turns,
        )

    def _steps(self, state: TargetState, with_shadows: bool) -> tuple[tuple[str, ...], tuple[str, ...]]:
        """A standing's `tried` and `admitted`."""
        patient, next_steps = self._kinds.patient, self._kinds.next_steps
        heeded = (one for one in state.outcome_checks if with_shadows or not one.shadow)
        outcome_checks = [one for one in heeded if one.step or one.kind in patient]
        admitted = (
            next_steps[one.kind]
            for one in outcome_checks
            if one.kind in next_steps and self.admits_a_step(state, one)
        )
        tried = (one.kind + one.item for one in outcome_checks if one.outcome is None or one.step)
        return tuple(tried), tuple(admitted)

    def shadow_standings(self, key: str) -> dict[str, Standing]:
        """For each kind that would be pretended on a target that has shadows."""
        if not self[key].may_have_shadows:
            return {}
        standing = self.standing(key, with_shadows=True)
        return {
            need.kind: standing for need in self._kinds.needs_on_all([split_key(key)]) if self.is_shadow(need)
        }


class Targets(Standings):
    def __init__(self, states: dict[str, TargetState], kinds: Needs, controls: Controls) -> None:
        super().__init__(states, kinds, controls)
        self.live = {act.id: act for state in states.values() if (act := state.unfinished)}
        """The unfinished actions, by id."""
        self.timers = Timers(states)
        self.changed: set[str] = set()
        """Targets whose needs must be looked at again, and whose replicas must be told."""
        self.acts: list[ActionRecord] = []
        """Each new state of an action, until the gate takes them."""
        self.judged: dict[int, Judgement] = {}
        """Likewise each new outcome, by the number of its action's decision."""

    def judge(self, outcome_check: OutcomeCheck, outcome: Judgement) -> OutcomeCheck:
        if not (outcome_check.shadow or outcome_check.by_person):
            self.judged[outcome_check.number] = outcome
        return msgspec.structs.replace(outcome_check, outcome=outcome)

    def put(self, key: str, state: TargetState) -> None:
        self.states[key] = state
        self.changed.add(key)

    def halt_after(self, need: Need, item: Item, why: str) -> None:
        if (key := self._kinds.key_of(need)) in self.states:
            self.put(key, self.states[key].halted(need.kind, item, why))

    def put_act(self, act: ActionRecord) -> None:
        """For a change within an unfinished action, which leaves its target's standing as it was."""
        key = act.key
        self.states[key] = msgspec.structs.replace(self.states.get(key, UNTOUCHED), unfinished=act)
        self.live[act.id] = act
        self.acts.append(act)

    def begin(self, key: str, act: ActionRecord, past: tuple[PastAction, ...]) -> None:
        state = self[key]
        deserted = tuple(name for name in state.deserted if name != act.kind + act.item)
        self.put(key, msgspec.structs.replace(state, unfinished=act, past=past, deserted=deserted))
        self.live[act.id] = act
        self.acts.append(act)

    def desert(self, need: Need, instance: Item) -> None:
        """Notes on the need's actions that a failing instance has left, in case a person vetoes one later."""
        state = self[key := self._kinds.key_of(need)]
        actions = [(kind, active_effect.item) for kind, active_effect in state.active_effects()]
        if act := state.unfinished:
            actions.append((act.kind, act.item))
        deserted = {
            kind + item
            for kind, item in actions
            if kind + item in state.deserted or (kind == need.kind and overlap(item, instance))
        }
        if not deserted.issubset(state.deserted):
            self.states[key] = msgspec.structs.replace(state, deserted=tuple(sorted(deserted)))

    def leave(self, key: str, now: Moment, spent: tuple[Spent, ...]) -> None:
        """Its subject has left the inventory. One that returns under its name will be a new one."""
        state, kinds, is_host = self[key], self._kinds, split_key(key)[0] == "host"
        held = {kind: (f.action, f.half_done) for kind, f in state.active_effects() if not f.shadow}
        earlier = {*held, *(one.kind for one in state.departures)}
        if (act := state.unfinished) and act.state != "pending" and act.kind not in kinds.undos.values():
            held[act.kind] = act.id, False
        departures = {one.kind: one for one in state.departures}
        for kind, (action, half_done) in held.items():
            declared = kinds.policy.actions.get(kind)
            is_out = is_host and not (declared and declared.stays_in_service)
            if (needs_undoing := half_done or kind in kinds.undos) or is_out:
                departures[kind] = Departure(
                    kind, action, now, needs_undoing, is_out, is_tentative=kind not in earlier
                )
        for outcome_check in state.outcome_checks:
            if outcome_check.outcome is None:
                self.judge(outcome_check, "unknown")
        past = state.past[-1:] if act else ()
        left = TargetState(
            act,
            past,
            rollbacks=tuple((rollback._replace(has_left=True), kind) for rollback, kind in state.rollbacks),
            has_left=bool(act),
            departures=tuple(departures.values()),
            spent=spent,
        )
        self.put(key, left)

    def forget_departure(self, action: str) -> bool:
        """A person has seen to it. False if no target left under that action."""
        for key, state in self.states.items():
            if any(one.action == action for one in state.departures):
                others = tuple(one for one in state.departures if one.action != action)
                self.put(key, msgspec.structs.replace(state, departures=others))
                return True
        return False

    def wake(self, key: str, wake_at: float) -> None:
        state = self.states.get(key, UNTOUCHED)
        if not state.past and state.is_blank:
            if self.states.pop(key, None):
                self.changed.add(key)
        elif wake_at != state.wake_at:
            self.states[key] = msgspec.structs.replace(state, wake_at=wake_at)
            self.timers.changed(key, state.wake_at)
