"""When the agent may take again an action that a person undid, cancelled or left unapproved.

A rollback's veto lasts as long as the deploy that it was about. Any other lasts until one of the action's
premises is false on every one of its series. Neither counts a share, so no edit of the inventory or of
`on_more_than` can hasten the end, and nor can one flapping instance.
"""

from collections.abc import Iterator

from galewatch.evidence.observations import Cell, Observations, State
from galewatch.evidence.premises import Grounds, doubt_new_premises
from galewatch.gate.actions import Actions, Veto
from galewatch.gate.clock import Clock
from galewatch.gate.records import LASTING_VETOES, RENAMES
from galewatch.gate.rules import Block
from galewatch.policy.schema import Premise
from galewatch.policy.world import Need, World, split_key


class Vetoes:
    def __init__(self, rules: int, clock: Clock, seen: Observations, actions: Actions) -> None:
        self._rules, self._clock, self._seen, self._actions = rules, clock, seen, actions
        self._world, self._lasting = seen.world, rules >= LASTING_VETOES

    def cast(self, key: str, need: Need, reverts: int | None = None) -> None:
        same_symptom = not self._actions.first_rules and not self._symptom_is_over(need)
        veto = Veto(self._clock.position, False, same_symptom, reverts if self._lasting else None)
        self._actions.veto(key, need.kind, veto)

    def block(self, key: str, need: Need, found: Grounds) -> Block | None:
        veto = self._actions.veto_on(key, need.kind)
        if veto is None or not self._covers(veto, need, found.since):
            return None
        if veto.shadow:
            return Block("shadow", f"{need.kind} is in shadow mode, and has been decided once")
        reason = f"a person went against {need.kind} at position {veto.position}"
        if self._lasting and found.since > veto.position:
            # Nobody has seen this bout, and the agent will not act on it.
            reason += f", and {need.target} shows its symptom anew"
            return Block("operator", reason, page=f"vetoed {need.kind} {need.target}")
        return Block("operator", reason)

    def standing(self) -> Iterator[Need]:
        """What a person's veto would block if its symptom fired now."""
        for key, dossier in self._actions.dossiers.items():
            for kind, veto in dossier.vetoed.items():
                need = self._need(key, kind)
                if need is None or not self._covers(veto, need, self._clock.position):
                    continue
                within_s = self._world.policy.actions[kind].reverts_deploy_within_s
                if not within_s or self._clock.time - self._seen.releases(need.target)[0].ts <= within_s:
                    yield need

    def _covers(self, veto: Veto, need: Need, symptom_since: int) -> bool:
        if veto.reverts is not None and self._reverts(need):
            return veto.reverts == self._seen.releases(need.target)[0].position
        return veto.same_symptom or symptom_since <= veto.position

    # The symptom's end

    def notice(self, need: Need, moved: Cell | None) -> None:
        """With no cell, it is a deploy. By the next record, the symptom may have ended and come back."""
        veto = self._actions.veto_on(key := self._world.key_of(need), need.kind)
        if veto and (moved is None or self._symptom_is_over(need, moved)):
            self._actions.symptom_ended(key, need.kind)

    def follow_edit(self, old: World) -> None:
        """What is new starts clear. That must not pass for the end of a symptom which is or may be vetoed."""
        for key, dossier in self._actions.dossiers.items() if self._lasting else ():
            vetoed = [kind for kind, veto in dossier.vetoed.items() if veto.same_symptom]
            under_way = [dossier.unfinished.kind] if dossier.unfinished else []
            for kind in (*vetoed, *dossier.in_force, *under_way):
                if (need := self._need(key, kind)) and not self._reverts(need):
                    doubt_new_premises(need, State.FIRING, self._seen, old, self._clock.position)
                    if kind in vetoed and self._symptom_is_over(need):
                        self._actions.symptom_ended(key, kind)

    def _symptom_is_over(self, need: Need, moved: Cell | None = None) -> bool:
        """Silence shows nothing. Older rules asked only that too few series agree with a premise."""
        brief = self._world.brief(need)
        for premise, series, enough in brief.premises if brief else ():
            agreeing = sum(
                _may_agree(self._seen.cells.get((one, premise.condition)), premise) for one in series
            )
            if self._lasting:
                if series and not agreeing:
                    return True
            elif agreeing < enough and (
                self._rules < RENAMES or not moved or _denies(moved, premise, series)
            ):
                return True
        return False

    def _need(self, key: str, kind: str) -> Need | None:
        """None if the kind or the target is not declared now."""
        need = Need(kind, split_key(key)[1])
        return need if self._world.knows(need) and self._world.key_of(need) == key else None

    def _reverts(self, need: Need) -> bool:
        return self._world.policy.actions[need.kind].reverts_deploy_within_s is not None


def _may_agree(cell: Cell | None, premise: Premise) -> bool:
    return (cell.state if cell else State.CLEAR) in (premise.state, State.UNKNOWN)


def _denies(cell: Cell, premise: Premise, series: list[int]) -> bool:
    return cell.condition == premise.condition and cell.series in series and not _may_agree(cell, premise)
