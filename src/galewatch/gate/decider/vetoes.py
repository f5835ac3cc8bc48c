"""When a person goes against an action, the agent does not take it again on that target for the same symptom.

Such a *veto* is an ordinary hold on one kind and target, which can also end by itself: a rollback's at the
next deploy, and any other when samples from after the veto show that its symptom has gone. No edit ends a
person's veto, but it is forgotten once its target has been away for a month.

It also binds every other kind that has the same effect (`policy/verbs.py`).
If its kind has items, a veto covers one, until that one recovers.

The evidence forgets whatever leaves the inventory. So once the target or a failing instance has left, healthy
samples may be a recovery, or may come from series that never failed. Then only a person ends the veto.
An instance that left in seeming health counts as failing once any samples from before then are retracted.

The commons remembers the vetoes that a recovery has ended, since a retraction may bring one back.
"""

from itertools import pairwise

from msgspec.structs import replace

from galewatch.evidence.deploys.releases import changes, current_release
from galewatch.gate.decider.context import Component
from galewatch.gate.lockstep import VetoEnded, VetoesOverruled
from galewatch.gate.messages import InventorySummaryChange
from galewatch.gate.need_status import AWAY_S_MAX, NeedStatus
from galewatch.gate.records import Hold, hold_name
from galewatch.gate.rulebook.kinds import reads_instances
from galewatch.gate.state.controls import EndedVeto, Placed, for_a_person, is_repeat, is_unapproved
from galewatch.policy.items import WHOLE, Item, labels_in, overlap
from galewatch.policy.world import Need, target_key


class Vetoes(Component):
    def cast(
        self,
        need: Need,
        by: str,
        reason: str,
        deploy: int | None = None,
        item: Item = WHOLE,
        version: str = "",
    ) -> None:
        if not self._summary.knows(need):
            return
        of, labels = self._actions[need.kind].target, dict(labels_in(item)) or None
        veto = Hold(of, need.target, True, need.kind, "recovery", labels=labels, author=by, reason=reason)
        thinned_at = self._targets[self._summary.key_of(need)].thinned.get(need.kind + item, 0)
        if deploy is not None:
            self._place(replace(veto, until="deploy", deploy=deploy, version=version), self._clock.time)
        elif self._has_had_a_departure(need, item) and not is_unapproved(veto):
            self._place(replace(veto, until="person"), self._clock.time)
        elif self._cases[need].status.of(item).has_gone:
            # The recovery came first, at some time after the action.
            state = self._targets[self._summary.key_of(need)]
            taken = (
                taken.committed.time for taken in state.past if (taken.kind, taken.item) == (need.kind, item)
            )
            self._remember(Placed(veto, 0, max(taken, default=0.0), thinned_at=thinned_at))
        else:
            self._place(veto, self._clock.time, thinned_at)

    def _has_had_a_departure(self, need: Need, item: Item) -> bool:
        """Tells whether the target or a failing instance has left since the vetoed action was decided."""
        state = self._targets[self._summary.key_of(need)]
        # An upgrade marks every action as deserted, since it reads no policy.
        is_deserted = need.kind + item in state.deserted
        return state.has_left or (is_deserted and reads_instances(self._summary.policy, need.kind))

    def hear_departures(self, departures: dict[Need, list[Item]]) -> None:
        """Takes the news of failing instances that have left the inventory."""
        for need in filter(self._summary.knows, departures):
            for instance in departures[need]:
                self._targets.desert(need, instance)
                self._leave_to_a_person(need, instance)

    def hear_healthy_departures(self, departures: dict[Need, list[Item]]) -> None:
        position = self._clock.position
        for need in filter(self._summary.knows, departures):
            self._targets.thin(need, departures[need], position)
            for veto in self._of(need):
                is_covered = any(overlap(veto.hold.item, instance) for instance in departures[need])
                if is_covered and veto.hold.until == "recovery":
                    self._controls.amend(veto, replace(veto, thinned_at=position))

    def hear_retraction(self, need: Need, first: int) -> None:
        """Samples that the need read are void from this position on, so an instance may have left unwell."""
        self._targets.desert_if_thinned(need, first)
        for veto in self._of(need):
            if veto.thinned_at and first <= veto.thinned_at:
                self._leave_to_a_person(need, veto.hold.item)

    def _leave_to_a_person(self, need: Need, item: Item) -> None:
        for veto in self._of(need):
            if overlap(veto.hold.item, item) and (kept := for_a_person(veto.hold)) != veto.hold:
                self._controls.amend(veto, replace(veto, hold=kept))
                self._stir(kept)

    def hear(self, need: Need, status: NeedStatus) -> None:
        """Ends each of the need's vetoes for which this status shows what it was waiting for. A deploy also
        ends those of the other rollbacks, which bind this one, and whose own needs may tell nothing."""
        for placed in self._of(need):
            if placed.hold.until == "recovery":
                self._end_if_recovered(need, placed, status)
        for kind in (need.kind, *self._summary.twins.get(need.kind, ())) if status.notices else ():
            for placed in self._of(vetoed := Need(kind, need.target)):
                within_s = self._actions[kind].reverts_deploy_within_s
                is_of_a_deploy = placed.hold.until == "deploy"
                if is_of_a_deploy and within_s and self._has_next_deploy(vetoed, placed, status, within_s):
                    self._end(placed)

    def _has_next_deploy(self, need: Need, veto: Placed, status: NeedStatus, within_s: float) -> bool:
        """A service that returns begins a new history, in which old deploys may be heard of again. So there
        only versions and dates tell, and not positions."""
        if veto.hold.cast_at is None:
            rollbacks = self._targets.standing_for(need).rollbacks
            return current_release(status.notices, rollbacks, within_s).position != veto.hold.deploy
        return any(
            old.version == veto.hold.version or (new.version != veto.hold.version and new.sent_ts is not None)
            for old, new in pairwise([status.notices[0], *changes(status.notices)])
            if new.ts > veto.hold.cast_at
        )

    def _end_if_recovered(self, need: Need, veto: Placed, status: NeedStatus) -> None:
        if self._has_recovered(need, veto, status):
            self._end_by_recovery(veto)

    def _has_recovered(self, need: Need, veto: Placed, status: NeedStatus) -> bool:
        item, position = veto.hold.item, self._clock.position
        is_edit = position in self._controls.policies_at[-1:]
        own = status.of(item)
        if item and not is_edit and own.went_at == position:
            return True
        is_later = status.went_at > veto.position and veto.since <= status.went_ts
        return is_later and self._ends_with_target(need, veto)

    def _ends_with_target(self, need: Need, veto: Placed) -> bool:
        """For an undo, any one item's failure ends the whole target's health, and says nothing of others."""
        return not (veto.hold.labels and self._actions[need.kind].undoes)

    def end_by_recovery(self, need: Need) -> None:
        """Of its whole target."""
        for placed in self._of(need):
            if placed.hold.until == "recovery" and self._ends_with_target(need, placed):
                self._end_by_recovery(placed)

    def _end_by_recovery(self, veto: Placed) -> None:
        self._end(veto)
        self._remember(veto)

    def _remember(self, veto: Placed) -> None:
        thinned_at = 0 if is_unapproved(veto.hold) else veto.thinned_at
        ended = EndedVeto(veto.hold, veto.since, (veto.position, self._clock.position), thinned_at)
        self._memory.veto_endings.append(VetoEnded(veto.hold.name, ended))

    def restore(self, ended: EndedVeto) -> None:
        """Its recovery has been retracted. An action that has started since is cancelled or aborted."""
        veto = ended.veto
        if not any(is_repeat(placed.hold, veto) for placed in self._controls.holds.get(veto.name, ())):
            self._place(veto, ended.since, ended.thinned_at)

    def lift(self, need: Need, item: Item = WHOLE, only_of: str | None = None) -> None:
        """Ends the vetoes on an action that a person has taken, or only those of one author."""
        self._memory.veto_endings.append(overruled := VetoesOverruled(self._name(need), item, only_of))
        for placed in self._of(need):
            if overruled.covers(placed.hold):
                self._end(placed)

    def follow(self, change: InventorySummaryChange) -> None:
        """After a patch. A target that returns is a new one, so its approval may be asked for again."""
        for target in change.targets:
            if target.slot is None:
                for kind in self._summary.kinds_on[target.of]:
                    self._see_off(Need(kind, target.name), change.now.time)

    def _see_off(self, need: Need, time: float) -> None:
        for placed in self._of(need):
            if is_unapproved(placed.hold):
                self._end(placed)
        if staying := self._controls.holds.get(name := self._name(need)):
            last = "".join(notice.version for notice in self._cases[need].status.notices[-1:])
            self._controls.holds[name] = tuple(
                replace(placed, since=time, hold=_departed(placed, last)) for placed in staying
            )

    def forget_departed(self) -> None:
        for placed in self._all():
            is_away = placed.hold.target not in self._summary.targets[placed.hold.of]
            if is_away and self._clock.time - placed.since > AWAY_S_MAX:
                self._end(placed)

    def needs(self) -> list[Need]:
        """Those that are under a veto."""
        return list(
            filter(self._summary.knows, dict.fromkeys(_need_of(placed.hold) for placed in self._all()))
        )

    def _all(self) -> list[Placed]:
        return [
            placed for standing in self._controls.holds.values() for placed in standing if placed.hold.is_veto
        ]

    def _of(self, need: Need) -> list[Placed]:
        if need.kind not in self._actions:
            return []
        return [placed for placed in self._controls.holds.get(self._name(need), ()) if placed.hold.is_veto]

    def _name(self, need: Need) -> str:
        return hold_name(self._actions[need.kind].target, need.target, need.kind)

    def _place(self, veto: Hold, since: float, thinned_at: int = 0) -> None:
        self._controls.place(Placed(veto, self._clock.position, since, thinned_at=thinned_at))
        self._stir(veto)

    def _end(self, veto: Placed) -> None:
        self._controls.lift(veto.hold.name, [veto], self._clock.position)
        self._stir(veto.hold)

    def _stir(self, veto: Hold) -> None:
        self._targets.changed.add(target_key(veto.of, veto.target))


def _departed(placed: Placed, last_version: str) -> Hold:
    if (hold := placed.hold).until != "deploy":
        return for_a_person(hold)
    return replace(hold, version=hold.version or last_version, cast_at=hold.cast_at or placed.since)


def _need_of(veto: Hold) -> Need:
    return Need(veto.kind or "", veto.target)
