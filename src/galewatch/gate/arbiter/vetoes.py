"""When a person goes against an action, the agent does not take it again on that target for the same symptom.

Such a *veto* is an ordinary hold on one kind and target, which can also end by itself: a rollback's at the
next deploy, and any other when samples from after the veto show that its symptom has gone. No edit ends a
person's veto, but it is forgotten once its target has been away for a month.

A veto of a kind that has items covers only those that the target lists as `vetoed`, each until it recovers.

Invariant: a veto stays ended only while the log shows the recovery that ended it. So an ended one is
remembered, and stands again if those samples are retracted.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from galewatch.evidence.deploys.releases import current_release
from galewatch.evidence.premises import AGENT
from galewatch.gate.arbiter.cases import Cases
from galewatch.gate.arbiter.holds import Holds
from galewatch.gate.arbiter.outline import Outline
from galewatch.gate.arbiter.targets import Targets
from galewatch.gate.levels import AWAY_S_MAX, Level
from galewatch.gate.messages import OutlineChange
from galewatch.gate.records import Hold, hold_name
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.controls import Controls, EndedVeto
from galewatch.gate.state.memory import remember
from galewatch.policy.items import (
    WHOLE,
    Item,
)
from galewatch.policy.schema import Target
from galewatch.policy.world import Need, split_key, target_key

UNAPPROVED = "nobody approved it in time"
ENDED_MAX = 4096


def is_unapproved(hold: Hold) -> bool:
    """Whether an approval that expired left it, and so nobody's wish."""
    return (hold.author, hold.reason) == (AGENT, UNAPPROVED)


class Vetoes:
    def __init__(
        self, outline: Outline, clock: Clock, controls: Controls, targets: Targets, cases: Cases, holds: Holds
    ) -> None:
        self._outline, self._clock, self._controls = outline, clock, controls
        self._targets, self._cases, self._holds = targets, cases, holds
        self.changed = False

    def cast(self, need: Need, by: str, reason: str, deploy: int | None = None, item: Item = WHOLE) -> None:
        if not self._outline.knows(need):
            return
        has_gone, hold = self._cases[need].level.of(item).has_gone, self._controls.holds.get(self._name(need))
        is_held = hold is not None and not hold.expires  # The veto must outlast a hold that expires.
        if item and not has_gone and (self._items(need) or not is_held):
            self._cover(need, {*self._items(need), item})
        if is_held:
            return
        of = self._outline.policy.actions[need.kind].target
        veto = Hold(of, need.target, True, need.kind, "recovery", author=by, reason=reason)
        if deploy is None and has_gone:
            # The recovery came first, at some time after the action.
            state = self._targets[self._outline.key_of(need)]
            taken = max((past.committed.time for past in state.past if past.kind == need.kind), default=0.0)
            self._remember(veto, taken, 0)
        else:
            self._set(veto if deploy is None else replace(veto, until="deploy", deploy=deploy))
            self._controls.vetoed_at[veto.name] = self._clock.time

    def hear(self, need: Need, level: Level) -> None:
        """Ends the need's veto, if this level shows what it was waiting for."""
        action = self._outline.policy.actions.get(need.kind)
        hold = action and self._controls.hold_on(action.target, need.target, need.kind)
        if not (action and hold):
            return
        if hold.until == "recovery":
            if level.went_at > self._controls.set_at[hold.name] and level.went_ts >= self._since(hold):
                self.end_by_recovery(need)
            if self._items(need) and self._clock.position not in self._controls.policies_at[-1:]:
                for item in level.named:
                    if level.items[item].went_at == self._clock.position and item in self._items(need):
                        self.lift(need, item)
        elif hold.until == "deploy" and level.notices and action.reverts_deploy_within_s:
            rollbacks = self._targets.standing_for(need).rollbacks
            if (
                current_release(level.notices, rollbacks, action.reverts_deploy_within_s).position
                != hold.deploy
            ):
                self.lift(need)

    def end_by_recovery(self, need: Need) -> None:
        if self._outline.policy.actions[need.kind].undoes and self._items(need):
            return  # Any one item's failure ends the whole target's health, and says nothing of these.
        veto = self._controls.holds[self._name(need)]
        since, cast_at = self._since(veto), self._controls.set_at[veto.name]
        self._end(veto)
        self._remember(veto, since, cast_at)

    def _remember(self, veto: Hold, since: float, after: int) -> None:
        ended = EndedVeto(veto, since, (after, self._clock.position))
        remember(self._controls.ended_vetoes, veto.name, ended, ENDED_MAX)

    def ended(self, need: Need) -> EndedVeto | None:
        return self._controls.ended_vetoes.get(self._name(need))

    def restore(self, ended: EndedVeto) -> None:
        """Its recovery has been retracted. An action that has started since is cancelled or aborted."""
        self._set(veto := ended.veto)
        self._controls.vetoed_at[veto.name] = ended.since
        self._targets.changed.add(target_key(veto.of, veto.target))

    def _name(self, need: Need) -> str:
        return hold_name(self._outline.policy.actions[need.kind].target, need.target, need.kind)

    def follow(self, change: OutlineChange) -> None:
        """After a patch. A target that returns is a new one, so its approval may be asked for again."""
        if not self._controls.holds:
            return
        for one in change.targets if self._controls.merged else ():
            if one.of == "service" and one.slot is not None:
                self._hold_part(one.name, change)
        for hold in self._on((one.of, one.name) for one in change.targets if one.slot is None):
            self._controls.vetoed_at[hold.name] = change.now.time
            if is_unapproved(hold):
                self._end(hold)

    def _hold_part(self, part: str, change: OutlineChange) -> None:
        """A service that is split by namespace leaves its holds to each part, once."""
        controls, whole = self._controls, part.partition("/")[2]
        for kind in None, *self._outline.policy.actions:
            hold = controls.hold_on("service", whole, kind)
            if hold and part not in (seen := controls.merged.get(hold.name, (part,))):
                controls.merged[hold.name] = (*seen, part)
                self._holds.put(own := replace(hold, target=part, prefix=None), change.position)
                self.changed = True
                if own.until != "release":
                    controls.vetoed_at[own.name] = change.now.time

    def forget_departed(self) -> None:
        for hold in self._all():
            is_away = hold.target not in self._outline.targets[hold.of]
            if is_away and self._clock.time - self._since(hold) > AWAY_S_MAX:
                self._end(hold)

    def awaited(self) -> dict[Need, float]:
        """The needs whose vetoes a healthy run ends, and from when it counts."""
        holds = self._all()
        return {Need(h.kind or "", h.target): self._since(h) for h in holds if h.until == "recovery"}

    def awaited_since(self, need: Need) -> float | None:
        hold = self._controls.holds.get(self._name(need))
        return self._controls.vetoed_at.get(hold.name) if hold and hold.until == "recovery" else None

    def _since(self, hold: Hold) -> float:
        """A veto from before an upgrade may have no date, and then counts from the upgrade."""
        return self._controls.vetoed_at.setdefault(hold.name, self._clock.time)

    def _all(self) -> list[Hold]:
        return [hold for hold in self._controls.holds.values() if hold.until != "release"]

    def _on(self, targets: Iterable[tuple[Target, str]]) -> list[Hold]:
        kinds, controls = self._outline.policy.actions, self._controls
        holds = (
            controls.hold_on(*one, kind) for one in (targets if controls.holds else ()) for kind in kinds
        )
        return [hold for hold in holds if hold and hold.until != "release"]

    def needs(self) -> list[Need]:
        """Those that are under a veto."""
        return [
            need for hold in self._all() if self._outline.knows(need := Need(hold.kind or "", hold.target))
        ]

    def _items(self, need: Need) -> list[Item]:
        return self._targets[self._outline.key_of(need)].vetoed_items(need.kind)

    def _cover(self, need: Need, items: Iterable[Item]) -> None:
        state = self._targets[key := self._outline.key_of(need)]
        others = (one for one in state.vetoed if one[0] != need.kind)
        self._targets.put(key, replace(state, vetoed=(*others, *((need.kind, one) for one in sorted(items)))))

    def review(self, key: str) -> None:
        """Forgets the items of vetoes that have been released or replaced."""
        state, holds = self._targets[key], self._controls.hold_on
        kept = tuple(
            one
            for one in state.vetoed
            if (hold := holds(*split_key(key), one[0])) and hold.until != "release"
        )
        if kept != state.vetoed:
            self._targets.put(key, replace(state, vetoed=kept))

    def lift(self, need: Need, item: Item = WHOLE) -> None:
        if item and (others := set(self._items(need)) - {item}):
            self._cover(need, others)
            return
        self._controls.ended_vetoes.pop(name := self._name(need), None)
        if (hold := self._controls.holds.get(name)) and hold.until != "release":
            self._end(hold)

    def _end(self, hold: Hold) -> None:
        self._set(Hold(hold.of, hold.target, False, hold.kind))
        self.review(target_key(hold.of, hold.target))

    def _set(self, hold: Hold) -> None:
        self._controls.veto(hold, self._clock.position)
        self.changed = True
