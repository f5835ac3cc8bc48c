"""The variants that owed a healthy run when their target left the inventory.

The evidence forgets a target that leaves, and a person's veto does not. So these are kept beside the need,
and once the target is back, no other variant's health ends that veto.
"""

import msgspec

from galewatch.evidence import symptom
from galewatch.evidence.conditions.conditions import CLEAR, FIRING
from galewatch.evidence.conditions.labels import Variant
from galewatch.evidence.frames.variants import labels_of
from galewatch.evidence.observations import Observations
from galewatch.gate.levels import AWAY_S_MAX
from galewatch.native.succession import Handover, Succession
from galewatch.policy.world import Need


class Debtor(msgspec.Struct, frozen=True, array_like=True, gc=False):
    signal: str
    labels: int
    family: int
    siblings: tuple[int, ...]
    """The labels of the others of its family that were beside it."""

    def may_be_paid_by(self, other: Variant, follows_moves: bool) -> bool:
        """The absence is where it stopped, as if it had a stale marker."""
        labels = labels_of(other.variant)
        handover = Handover(
            are_kin=0 != self.family == other.family,
            were_side_by_side=labels in self.siblings,
            holds=True,
            may_move=follows_moves,
            is_carried_on=True,
        )
        return labels == self.labels or handover.judge() is Succession.SAME


class Debtors(msgspec.Struct, frozen=True, array_like=True, gc=False):
    left_at: float
    each: tuple[Debtor, ...]

    def have_paid(self, need: Need, seen: Observations) -> bool:
        """One whose signal the symptom no longer reads owes nothing, nor does one that is as long gone as a
        veto can outlast."""
        if seen.time > self.left_at + AWAY_S_MAX:
            return True
        policy = seen.world.policy
        of = policy.actions[need.kind].target
        variants = _variants(need.kind, seen.world.targets[of][need.target], seen)
        return all(
            any(
                one.reading.state is CLEAR
                and one.reading.dated >= self.left_at
                and debtor.may_be_paid_by(one, of == "host" and policy.follow_exporters)
                for one in variants[debtor.signal]
            )
            for debtor in self.each
            if debtor.signal in variants
        )


def debtors_of(need: Need, seen: Observations, earlier: Debtors | None, time: float) -> Debtors | None:
    """Of a target that is about to leave. `earlier` are still unpaid from its last absence."""
    slot = seen.world.targets[seen.world.policy.actions[need.kind].target][need.target]
    found = list(earlier.each if earlier else ())
    for signal, variants in _variants(need.kind, slot, seen).items():
        for one in (one for one in variants if one.reading.state is FIRING or one.reading.lost):
            siblings = {labels_of(other.variant) for other in variants if 0 != one.family == other.family}
            found.append(Debtor(signal, labels_of(one.variant), one.family, tuple(sorted(siblings))))
    return Debtors(time, tuple(dict.fromkeys(found))) if found else None


def _variants(kind: str, slot: int, seen: Observations) -> dict[str, list[Variant]]:
    """By signal, of the target's own series that its symptom reads. Its instances come back as others."""
    policy, found = seen.world.policy, dict[str, list[Variant]]()
    for premise in symptom.premises_of(action := policy.actions[kind], policy):
        for name in policy.members(premise.condition) if premise.state == "firing" else ():
            if policy.signals[signal := policy.conditions[name].signal].of == action.target:
                found.setdefault(signal, []).extend(seen.variants(seen.world.series[signal].item(slot), name))
    return found
