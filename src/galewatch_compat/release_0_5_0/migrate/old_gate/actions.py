"""Every action from its commit to its end, and what it leaves on its target."""

from typing import Literal

import msgspec
from msgspec.structs import replace

from galewatch_compat.release_0_5_0.evidence.premises import AGENT
from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.gate.records import Result
from galewatch_compat.release_0_5_0.migrate.old_gate.holdings import Holdings
from galewatch_compat.release_0_5_0.migrate.old_gate.world import World
from galewatch_compat.release_0_5_0.policy.schema import HoldDown, Params, Rate, Target
from galewatch_compat.release_0_5_0.policy.world import Need, split_key, target_key

State = Literal["pending", "claimed", "done", "failed", "cancelled", "unknown", "shadow"]
Ending = Literal["done", "failed", "cancelled", "shadow"]


class Act(msgspec.Struct, kw_only=True, gc=False):
    id: str
    kind: str
    of: Target
    target: str
    params: Params
    by: str
    fence: int
    """Its decision's number, which rises from each action on a target to the next."""
    position: int
    steady: float
    lasts: bool
    """Whether it stays in force until it is undone."""
    undoes: str | None
    reverts: int | None
    """The position of the deploy that it rolls back."""
    watches: list[str] = []
    state: State = "pending"
    attempt: int = 1
    releases: int = 0
    """How often a claimant gave its claim back, having sent nothing."""
    claimant: str | None = None
    settling: bool = False
    never_ran: Literal["refused", "unsent"] | None = None
    approve_by: float | None = None
    approved: bool = False
    note: str = ""
    finished: float | None = None
    finished_position: int | None = None
    finished_steady: float = 0

    @property
    def key(self) -> str:
        return target_key(self.of, self.target)


class Past(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """All that a rate rule asks about an action. An hour of whole `Act`s would outweigh all else."""

    kind: str
    steady: float
    params: Params | None
    shadow: bool


class Force(msgspec.Struct, frozen=True, gc=False):
    by: str
    action: str
    shadow: bool = False


class Veto(msgspec.Struct, frozen=True):
    position: int
    shadow: bool = False
    same_symptom: bool = False
    """The symptom has not been seen to end since. If it fires anew after a silence, it is still the same."""
    reverts: int | None = None
    """For a rollback, the position of the deploy that it would have undone."""


class Dossier(msgspec.Struct, omit_defaults=True, gc=False):
    """One target's past, for as long as any rule or premise can ask about it."""

    recent: list[Act] = []
    """Oldest first, without cancelled ones. Only the last can be unfinished."""
    past: tuple[Past, ...] = ()
    """What came before `recent`: actions whose hold-down is over."""
    in_force: dict[str, Force] = {}
    restored: dict[int, str] = {}
    pretended: dict[int, str] = {}
    """Those of `restored` that were only shadows, with their kind."""
    vetoed: dict[str, Veto] = {}
    """Kinds that a person went against, and where. See `vetoes.py`."""
    settled_at: int = 0

    @property
    def unfinished(self) -> Act | None:
        return self.recent[-1] if self.recent and self.recent[-1].finished is None else None


class Actions:
    def __init__(self, dossiers: dict[str, Dossier], clock: Clock, world: World) -> None:
        self.dossiers, self._clock = dossiers, clock
        rules = world.policy.rules.values()
        self._hold_down_s = max((rule.seconds for rule in rules if isinstance(rule, HoldDown)), default=0)
        self._memory_s = max((rule.per_s for rule in rules if isinstance(rule, Rate)), default=0)
        self.live: dict[str, Act] = {}
        self.holdings = Holdings(world)
        for key, dossier in dossiers.items():
            kinds = list(dossier.in_force)
            if act := dossier.unfinished:
                self.live[act.id] = act
                kinds.append(act.kind)
            # A host that has left the inventory takes its share of the budget with it.
            for need in filter(world.knows, (Need(kind, split_key(key)[1]) for kind in kinds)):
                self.holdings.set(need.kind, need.target, True)
        self.changed: list[Act] = []
        self.retitled: set[str] = set()
        """Targets whose standing changed though none of their actions did."""

    def dossier(self, key: str) -> Dossier:
        return self.dossiers.get(key) or Dossier()

    def begin(self, act: Act, shadow: bool) -> None:
        dossier = self.dossiers.setdefault(act.key, Dossier())
        if dossier.unfinished:
            raise AssertionError(f"{act.id} would start while {dossier.unfinished.id} is unfinished")
        dossier.recent.append(act)
        # The agent acts only once a veto has lapsed. A person overrules one, but not by pretending.
        if not shadow or act.by == AGENT:
            dossier.vetoed.pop(act.kind, None)
        if act.lasts:
            dossier.in_force[act.kind] = Force(act.by, act.id)
        if act.reverts is not None:
            dossier.restored[act.reverts] = str(act.params["to"])
            for position in sorted(dossier.restored)[:-2]:
                del dossier.restored[position]
                dossier.pretended.pop(position, None)
        self.live[act.id] = act
        self.holdings.set(act.kind, act.target, True)
        self.changed.append(act)

    def claim(self, act: Act, incarnation: str) -> None:
        act.state, act.claimant = "claimed", incarnation
        self.changed.append(act)

    def take_over(self, act: Act) -> None:
        """Someone other than the claimant is about to settle the attempt, and may get it voided."""
        act.settling = True
        self.changed.append(act)

    def report(self, act: Act, result: Result) -> None:
        """Applies what an executor learnt about the action's current attempt."""
        match result.outcome:
            case "done" | "failed":
                return self.end(act, result.outcome)
            case "void":
                act.attempt += 1
                _reopen(act)
            case "unsent" if result.incarnation != act.claimant:
                return None
            case "unsent" if not act.settling or act.state == "unknown":
                # Nothing was sent, and nobody has had the attempt voided. It is as good as new.
                act.releases += 1
                _reopen(act)
            case "refused" if not act.settling or act.state == "unknown":
                return self.end(act, "failed", "the target refused it")
            case "refused" | "unsent":
                # Another executor may have had it voided meanwhile. What that one learns decides.
                act.never_ran = result.outcome
            case "unknown" if act.never_ran:
                act.state = "unknown"
                return self.report(act, Result(act.id, act.attempt, act.claimant or "", act.never_ran))
            case "unknown":
                act.state = "unknown"
        return self.changed.append(act)

    def end(self, act: Act, state: Ending, note: str = "") -> None:
        clock, dossier = self._clock, self.dossiers[act.key]
        act.state, act.note, act.approve_by = state, note, None
        act.finished, act.finished_position, act.finished_steady = clock.time, clock.position, clock.steady
        dossier.settled_at = clock.position
        del self.live[act.id]
        if state == "shadow" and act.reverts is not None:
            dossier.pretended[act.reverts] = act.kind
        if state in ("failed", "cancelled"):
            dossier.in_force.pop(act.kind, None)
            if act.reverts is not None:
                dossier.restored.pop(act.reverts, None)
            if state == "cancelled":
                dossier.recent.pop()
        elif act.kind in dossier.in_force:
            dossier.in_force[act.kind] = replace(dossier.in_force[act.kind], shadow=state == "shadow")
        elif act.undoes in dossier.in_force:
            if state == "done" or dossier.in_force[act.undoes].shadow:
                del dossier.in_force[act.undoes]
                self.holdings.set(act.undoes, act.target, False)
            else:
                # A shadow undoes nothing real, so the budget stays taken. Do not propose it over and over.
                dossier.vetoed.setdefault(act.kind, Veto(clock.position, shadow=True))
        if act.kind not in dossier.in_force:
            self.holdings.set(act.kind, act.target, False)
        self.changed.append(act)

    def veto(self, key: str, kind: str, veto: Veto) -> None:
        self.dossiers[key].vetoed[kind] = veto

    def hand_over(self, key: str, kind: str, by: str) -> None:
        """What is in force is this person's from now on."""
        dossier = self.dossiers[key]
        dossier.in_force[kind] = replace(dossier.in_force[kind], by=by)
        self.retitled.add(key)

    def veto_on(self, key: str, kind: str) -> Veto | None:
        dossier = self.dossiers.get(key)
        return dossier.vetoed.get(kind) if dossier else None

    def forget_shadows(self, kind: str) -> None:
        """When a kind goes live, what it only pretended to do must not stand in the way of doing it."""
        for key, dossier in self.dossiers.items():
            recent = [act for act in dossier.recent if (act.kind, act.state) != (kind, "shadow")]
            past = tuple(act for act in dossier.past if (act.kind, act.shadow) != (kind, True))
            if len(recent) + len(past) < len(dossier.recent) + len(dossier.past):
                dossier.recent, dossier.past = recent, past
                self.retitled.add(key)
            if kind in dossier.vetoed and dossier.vetoed[kind].shadow:
                del dossier.vetoed[kind]
                self.retitled.add(key)
            for position in [position for position, of in dossier.pretended.items() if of == kind]:
                del dossier.pretended[position], dossier.restored[position]
                dossier.settled_at = self._clock.position
                self.retitled.add(key)
            if kind in dossier.in_force and dossier.in_force[kind].shadow:
                del dossier.in_force[kind]
                self.holdings.set(kind, split_key(key)[1], False)
                dossier.settled_at = self._clock.position
                self.retitled.add(key)

    def sweep(self) -> None:
        """Forgets what no rule can ask about any more."""
        recent_from = self._clock.steady - max(self._hold_down_s, 60)
        past_from = self._clock.steady - self._memory_s
        for key, dossier in list(self.dossiers.items()):
            while (
                dossier.recent and (act := dossier.recent[0]).finished and act.finished_steady <= recent_from
            ):
                dossier.past += (Past(act.kind, act.steady, act.params or None, act.state == "shadow"),)
                dossier.recent = dossier.recent[1:]
            while dossier.past and dossier.past[0].steady < past_from:
                dossier.past = dossier.past[1:]
            if not (dossier.recent or dossier.past or dossier.in_force or dossier.restored or dossier.vetoed):
                del self.dossiers[key]
                self.retitled.add(key)


def _reopen(act: Act) -> None:
    act.state, act.claimant, act.settling, act.never_ran = "pending", None, False, None
