"""What actions have left on each target, for as long as any rule or premise can ask about it.

Invariant: a target has at most one unfinished action, and `unknown` is unfinished.
"""

from collections.abc import Iterable
from operator import attrgetter, itemgetter
from typing import NamedTuple

import msgspec

from galewatch.evidence.causes import Excuse
from galewatch.evidence.deploys.releases import Rollback
from galewatch.gate.state.actions import ActionRecord, Judgement
from galewatch.gate.state.clock import Moment
from galewatch.gate.timers import NEVER
from galewatch.policy.items import WHOLE, Item, overlap
from galewatch.policy.schema import Params, Policy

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


class Retried(NamedTuple):
    """An action that a person has asked the agent to take once more. See `aftermath/retries.py`."""

    kind: str
    item: Item
    number: int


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
    judged_at: int = 0
    """For a step: the position at which it was judged by its symptom."""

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
    for check in earlier:
        if check.step and check.kind == after and overlap(item, check.item):
            return LadderStep(check.step.first, check.kind)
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
    retried: tuple[Retried, ...] = ()
    thinned: dict[str, int] = {}
    """For actions, named likewise: the position at which an instance last left in seeming health."""

    def is_retried(self, kind: str, item: Item) -> bool:
        return bool(self.retried) and any(retried[:2] == (kind, item) for retried in self.retried)

    def active_effects(self) -> list[tuple[str, ActiveEffect]]:
        """Each after its kind."""
        return [(effect.kind(name), effect) for name, effect in self.in_force.items()]

    def deeds(self, policy: Policy) -> list[tuple[str, PastAction]]:
        """Its past, each after its deed. A failure has none once a person's retry has taken its place.
        Nor has a rollback: each reverts another deploy, even between the same two versions."""
        found, is_retried = [], dict[str, bool]()
        for taken in reversed(self.past):
            declared = policy.actions.get(taken.kind)
            deed = "" if declared and declared.reverts_deploy_within_s else taken.deed
            found.append(("" if taken.failure and is_retried.get(deed) else deed, taken))
            is_retried[deed] = taken.by_person
        return found[::-1]

    def resolved(self, action: str, left_nothing: bool) -> "TargetState":
        """Its past, once a person has said what became of an action that failed."""
        past = tuple(
            msgspec.structs.replace(taken, failure="", left_nothing=left_nothing)
            if taken.failure == action
            else taken
            for taken in self.past
        )
        return msgspec.structs.replace(self, past=past)

    def is_under(self, kind: str) -> bool:
        in_force = self.in_force
        return kind in in_force or (
            bool(in_force) and any(kind + effect.item in in_force for effect in in_force.values())
        )

    def halted(self, kind: str, item: Item, why: str) -> "TargetState":
        """Nothing more follows that step in its episode, whether it has ended or is under way."""
        outcome_checks = tuple(
            msgspec.structs.replace(check, step=check.step._replace(halt=why))
            if check.step and (check.kind, check.item) == (kind, item)
            else check
            for check in self.outcome_checks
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

    @property
    def is_dormant(self) -> bool:
        """Whether all that is left are its rollbacks, which only a later deploy makes anybody read."""
        return not self.past and self == TargetState(
            rollbacks=self.rollbacks, settled_at=self.settled_at, pretended_at=self.pretended_at
        )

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
