"""Looks in the evidence for the recoveries that end vetoes, when the record of them is wrong or incomplete.

That is only at a retraction, and at the end of a halt.
"""

from galewatch.evidence.premises import Premises
from galewatch.evidence.recoveries import has_recovered_since
from galewatch.gate.messages import Findings, Undermined, Unwatched
from galewatch.gate.shard.shard import Shard
from galewatch.gate.shard.watches import is_recovery


def undermined(asked: Undermined, shard: Shard, time: float) -> Findings:
    """Each veto whose recovery is retracted, unless other samples show one."""
    seen, world, retraction, findings = shard.seen, shard.seen.world, asked.retraction, Findings()
    own = seen.own_series(retraction.series)
    needs = {need for one in own if world.present[one] for need in world.needs_reading(one)}
    for need in filter(shard.owns, sorted(needs & asked.ended.keys())):
        ended, found = asked.ended[need], Premises(need, seen, time)
        series = {seen.numbers.fleet_number(one) for census in found.censuses for one in census.instances}
        # An earlier retraction may have taken the recovery, and this one the run that stood in for it.
        taken = [one for one in asked.retractions if not series.isdisjoint(one.series)]
        is_undermined = retraction in taken and any(one.overlaps(ended.positions) for one in taken)
        if is_undermined and not (is_recovery(found) or has_recovered_since(found, ended.since, taken)):
            findings.undermined.append(need)
    return findings


def unwatched(asked: Unwatched, shard: Shard, time: float) -> Findings:
    """After a halt in which the gates could not look for recoveries."""
    seen, findings = shard.seen, Findings()
    for need, since in sorted(asked.since.items()):
        if not (seen.world.knows(need) and shard.owns(need)):
            continue
        found = Premises(need, seen, time)
        if has_recovered_since(found, since, asked.retractions):
            findings.recovered.append(need)
        elif found.symptoms():
            findings.still_ailing.append(need)
    return findings
