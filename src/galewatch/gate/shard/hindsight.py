"""Looks in the evidence for the recoveries that end vetoes, when the record of them is wrong or incomplete.

That is only at a retraction, and at the end of a halt.
"""

from galewatch.evidence import symptom
from galewatch.evidence.items import Items
from galewatch.evidence.premises import Premises
from galewatch.evidence.recoveries import has_recovered_since
from galewatch.evidence.retraction import Retraction
from galewatch.gate.messages import ShardReply, Undermined, Unwatched
from galewatch.gate.shard.shard import Shard
from galewatch.gate.shard.watches import is_recovery
from galewatch.gate.state.controls import EndedVeto
from galewatch.policy.world import Need


def undermined(asked: Undermined, shard: Shard, time: float) -> ShardReply:
    """Finds each veto whose recovery is retracted, unless other samples show one. After a departure, no
    samples can."""
    observations, world, retraction, findings = (
        shard.observations,
        shard.observations.world,
        asked.retraction,
        ShardReply(),
    )
    needs = {
        need for series in observations.own_series(retraction.series) for need in world.needs_reading(series)
    }
    findings.retracted_from.extend((need, retraction.first) for need in filter(shard.owns, sorted(needs)))
    for need in filter(shard.owns, sorted(needs & asked.ended.keys())):
        found = Premises(need, observations, time)
        series = {
            observations.numbers.fleet_number(one) for census in found.censuses for one in census.instances
        }
        # An earlier retraction may have taken the recovery, and this one the run that stood in for it.
        taken_at = {at: other for at, other in asked.retractions.items() if series.intersection(other.series)}
        taken = list(taken_at.values())
        for ended in asked.ended[need]:
            # A recovery never rests on samples that were retracted before it.
            later = (other for at, other in taken_at.items() if at >= ended.positions[1])
            is_hit = retraction in taken and any(other.overlaps(ended.positions) for other in later)
            if ended.thinned_at and retraction.first <= ended.thinned_at:
                findings.undermined.append((need, ended))
            elif ended.veto.until == "person":
                if is_hit or retraction.overlaps(ended.positions):
                    findings.undermined.append((need, ended))
            elif is_hit and not _has_another_recovery(found, ended, taken, shard):
                findings.undermined.append((need, ended))
                if not found.action.undoes and symptom.has_gone(found):
                    shard.await_recovery(need)
    return findings


def _has_another_recovery(whole: Premises, ended: EndedVeto, taken: list[Retraction], shard: Shard) -> bool:
    """An item is read on its own series, if it still has any."""
    if (item := ended.veto.item) and whole.need.kind in shard.observations.world.sources:
        watch = shard.watches.get(Need(whole.action.undoes or whole.need.kind, whole.need.target))
        items = Items(whole, watch.recalled.traces if watch else None)
        if item in items.traces and not items.has_left(item):
            own = items.of(item)
            return symptom.has_gone(own, ended.since) or has_recovered_since(own, ended.since, taken)
    return is_recovery(whole) or has_recovered_since(whole, ended.since, taken)


def unwatched(asked: Unwatched, shard: Shard, time: float) -> ShardReply:
    """After a halt in which the gates could not look for recoveries."""
    observations, findings = shard.observations, ShardReply()
    for need, since in sorted(asked.since.items()):
        if not (observations.world.knows(need) and shard.owns(need)):
            continue
        found = Premises(need, observations, time)
        if has_recovered_since(found, since, asked.retractions):
            findings.recovered.append(need)
        elif found.symptoms():
            findings.still_ailing.append(need)
    return findings
