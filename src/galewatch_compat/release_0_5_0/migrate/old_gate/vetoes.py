"""When the agent may take again an action that a person undid, cancelled or left unapproved."""

from collections.abc import Iterator

from msgspec.structs import replace

from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.migrate.old_gate.actions import Actions, Veto
from galewatch_compat.release_0_5_0.migrate.old_gate.observations import Observations, State
from galewatch_compat.release_0_5_0.migrate.old_gate.premises import Grounds, doubt_if_clear, symptoms_since
from galewatch_compat.release_0_5_0.migrate.old_gate.rules import Block
from galewatch_compat.release_0_5_0.migrate.old_gate.world import World
from galewatch_compat.release_0_5_0.policy.schema import Condition, Premise
from galewatch_compat.release_0_5_0.policy.world import Need, split_key


class Vetoes:
    def __init__(self, clock: Clock, seen: Observations, actions: Actions) -> None:
        self._clock, self._seen, self._actions, self._world = clock, seen, actions, seen.world

    def cast(self, key: str, need: Need, reverts: int | None = None) -> None:
        veto = Veto(self._clock.position, False, not _has_gone(need, self._seen), reverts)
        self._actions.veto(key, need.kind, veto)

    def notice(self, need: Need, by_deploy: bool) -> None:
        veto = self._actions.veto_on(key := self._world.key_of(need), need.kind)
        if veto and veto.same_symptom and (by_deploy or _has_gone(need, self._seen)):
            self._actions.veto(key, need.kind, replace(veto, same_symptom=False))

    # Questions

    def block(self, key: str, need: Need, found: Grounds) -> Block | None:
        veto = self._actions.veto_on(key, need.kind)
        if veto is None or not self._covers(veto, need, found.since):
            return None
        if veto.shadow:
            return Block("shadow", f"{need.kind} is in shadow mode, and has been decided once")
        reason = f"a person went against {need.kind} at position {veto.position}"
        if found.since > veto.position and self._outlasts_recoveries(need):
            reason += f", and {need.target} shows its symptom anew"
            return Block("operator", reason, page=f"vetoed {need.kind} {need.target}")
        return Block("operator", reason)

    def _outlasts_recoveries(self, need: Need) -> bool:
        """Otherwise a symptom that fires anew under a veto is only the same one, after silence or an edit."""
        return self._deploy(need) is not None or any(series[1:] for *_, series in _terms(need, self._world))

    def standing(self) -> Iterator[tuple[Need, Veto]]:
        """People's vetoes that block an action now, or would if its symptom fired."""
        clock = self._clock
        for key, dossier in self._actions.dossiers.items():
            for kind, veto in dossier.vetoed.items():
                if veto.shadow or (need := self._need(key, kind)) is None:
                    continue
                within_s = self._world.policy.actions[kind].reverts_deploy_within_s
                if within_s and clock.time - self._seen.releases(need.target)[0].ts > within_s:
                    continue
                since = symptoms_since(need, self._seen, clock.time) or [clock.position]
                if self._covers(veto, need, max(*since, self._deploy(need) or 0)):
                    yield need, veto

    def _covers(self, veto: Veto, need: Need, symptom_since: int) -> bool:
        deploy = self._deploy(need)
        if deploy is None:
            return veto.same_symptom or symptom_since <= veto.position
        return deploy < veto.position if veto.reverts is None else deploy == veto.reverts

    def _need(self, key: str, kind: str) -> Need | None:
        """None if the kind or the target is not declared now."""
        need = Need(kind, split_key(key)[1])
        return need if self._world.knows(need) and self._world.key_of(need) == key else None

    def _deploy(self, need: Need) -> int | None:
        """The position of the deploy that this would roll back, if it is a rollback."""
        reverts = self._world.policy.actions[need.kind].reverts_deploy_within_s
        return self._seen.releases(need.target)[0].position if reverts else None

    # Edits

    def follow_edit(self, old: "Vetoes") -> None:
        for need in self._contested(old._seen):
            if self._deploy(need) is None and _terms(need, self._world) != _terms(need, old._world):
                for premise, _, series in _terms(need, self._world):
                    for one in series if premise.state == "firing" else ():
                        doubt_if_clear(self._seen, one, premise.condition, self._clock.position)

    def _contested(self, before: Observations) -> Iterator[Need]:
        """Needs whose symptom had not gone, and that a person has vetoed or still may."""
        for key, dossier in self._actions.dossiers.items():
            under_way = [dossier.unfinished.kind] if dossier.unfinished else []
            for kind in (*dossier.vetoed, *dossier.in_force, *under_way):
                veto = dossier.vetoed.get(kind)
                if need := self._need(key, kind):
                    taken = kind in dossier.in_force or kind in under_way
                    if (veto and veto.same_symptom) or (taken and not _has_gone(need, before)):
                        yield need


def _terms(need: Need, world: World) -> list[tuple[Premise, Condition, list[int]]]:
    premises = brief.premises if (brief := world.brief(need)) else []
    return [(premise, world.policy.conditions[premise.condition], series) for premise, series, _ in premises]


def _has_gone(need: Need, seen: Observations) -> bool:
    terms = _terms(need, seen.world)
    return any(series and not _agreeing(premise, series, seen) for premise, _, series in terms)


def _agreeing(premise: Premise, series: list[int], seen: Observations) -> set[int]:
    """As their samples left them, however long ago. The unknown may agree."""
    cells = {one: seen.cells.get((one, premise.condition)) for one in series}
    agrees = premise.state, State.UNKNOWN
    return {one for one, cell in cells.items() if (cell.state if cell else State.CLEAR) in agrees}
