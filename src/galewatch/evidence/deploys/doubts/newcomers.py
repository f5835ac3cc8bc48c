"""Whose errors are they, if a service lists only `hosts` and those have changed since a deploy?

An entry has no version. The deploy may have gone to every entry in place, or only to the *newcomers*, those
that have joined since. Where the two readings disagree, the evidence cannot tell.
"""

import math
from collections.abc import Sequence
from itertools import takewhile

import numpy as np

from galewatch.evidence.deploys.census import Census
from galewatch.evidence.deploys.releases import changes, without_echoes
from galewatch.evidence.deploys.storage.ledger import BLANK, InstancePeriod
from galewatch.evidence.deploys.traces import Stretch, traces_of
from galewatch.evidence.premises import Premises, Symptoms
from galewatch.native.layouts import FIRING
from galewatch.policy.schema import share_of


def may_be_of_older_version(found: Premises, symptoms: Symptoms) -> bool:
    """Whether a rollback's symptoms are missing from the newcomers."""
    world, histories, service = found.observations.world, found.observations.histories, found.need.target
    if len(found.notices) < 2 or world.topology.lists_instances(world.targets["service"][service]):
        return False
    ledger = histories.ledgers.get(histories.series_of(service) or 0, BLANK)
    if not (ledger.joined and (deploys := changes(without_echoes(found.notices)))):
        return False
    start = deploys[-1].ts
    end = start + (found.action.reverts_deploy_within_s or 0)
    if max(ledger.joined.values()) < start:
        return False
    slots = found.observations.numbers.own_slots("instance", np.fromiter(ledger.joined, np.int64)).tolist()
    came = zip(slots, ledger.joined.values(), strict=True)
    joined = {slot: since for slot, since in came if start <= since <= end}
    may_be_move = len(joined) == 1 and all(one.version != deploys[-1].version for one in ledger.shown)
    replaced = [
        histories.pasts.opened(one) for one in ledger.departed if may_be_move and one.left in joined.values()
    ]
    return bool(joined) and any(
        _are_spared(found, one, joined, symptoms.dated) and not _is_ordinary_move(found, one, replaced)
        for one in found.censuses
    )


def _is_ordinary_move(found: Premises, census: Census, replaced: list[InstancePeriod]) -> bool:
    """Whether the only newcomer took a well host's place, after the others' errors had begun. Its health
    then says no more against the deploy than that host's did."""
    condition = census.premise.condition
    if len(replaced) != 1 or any(_bad_run(one.stretches) for one in replaced[0].traces.get(condition, ())):
        return False
    world, table = found.observations.world, found.observations.tables.with_heirs[condition]
    fired = np.array(sorted({world.instance_of(one.series) for one in census.witnesses}), np.int64)
    runs = (_bad_run(one.stretches) for its in traces_of(table, fired).values() for one in its)
    return any(run[-1].first <= replaced[0].left for run in runs if run)


def _are_spared(found: Premises, census: Census, joined: dict[int, float], dated: float) -> bool:
    """One that has sent nothing counts as spared, unless it replaced a firing one after the others' bad runs
    began. Only such a one's first healthy sample is announced, and so would stop the rollback."""
    world, premise = found.observations.world, census.premise
    signal = world.policy.conditions[premise.condition].signal
    if premise.state != "firing" or world.policy.signals[signal].of != "instance":
        return False
    fired = {world.instance_of(one.series) for one in census.witnesses if one.own_ts <= one.fired_ts}
    standing_in = {world.instance_of(one.series) for one in census.witnesses} - fired
    rest = sorted(joined.keys() - fired)
    failing, spared = len(joined) - len(rest), 0
    if failing > share_of(premise.on_more_than, len(joined)):
        return False
    table = found.observations.tables.with_heirs[premise.condition]
    traces = traces_of(table, np.array(rest, np.int64))
    for slot in rest:
        own = [one for one in traces[slot] if one.stretches and (one.is_alert or one.heard > -math.inf)]
        if any(_is_bad(one.stretches, table.rule.samples) for one in own):
            failing += 1
        else:
            spared += bool(own) or joined[slot] < dated or slot not in standing_in
    return spared > 0 and failing <= share_of(premise.on_more_than, failing + spared)


def _is_bad(stretches: Sequence[Stretch], samples: int) -> bool:
    """Whether it ends in a bad run, or has had nothing but bad samples."""
    tail = _bad_run(stretches)
    return len(tail) == len(stretches) or sum(one.count for one in tail) >= samples


def _bad_run(stretches: Sequence[Stretch]) -> list[Stretch]:
    """The stretches of bad samples at the end, newest first."""
    return list(takewhile(lambda one: one.leads == FIRING, reversed(stretches)))
