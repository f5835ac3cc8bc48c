"""What an action's outcome is judged by: whether its symptom fires, and how new its last bad sample is.

The fold announces no sample that changes no state, and a shard knows of no action. So it looks again, now
and then, at every need whose symptom fires.
"""

import math
from collections.abc import Container, Iterator

from galewatch.evidence import symptom
from galewatch.evidence.conditions.conditions import CLEAR, FIRING, UNKNOWN, State
from galewatch.evidence.deploys.census import Census
from galewatch.evidence.premises import Premises, Symptoms
from galewatch.gate.need_status import NeedStatus
from galewatch.native.layouts import DEPTH, FIRES
from galewatch.native.table import ConditionTable
from galewatch.policy.schema import share_of

CLOSE_EVERY_S = 1.0, 5.0
OTHER_EVERY_S = 10.0, 60.0
"""The shortest and the longest time between looks, for kinds that are `closely_judged` and others."""
SERIES_EXAMINED_MAX = 32
FAILING_INSTANCES_MAX = 1000


def shown(found: Premises, has_gone: bool) -> State:
    """The state of the symptom, on instances of all versions."""
    each = [_shown_by(census, found, has_gone) for census in symptom.censuses(found)]
    lasts_with_any = not has_gone and symptom.must_all_clear(found.action)
    return (max if lasts_with_any else min)(each, key=(CLEAR, UNKNOWN, FIRING).index)


def _shown_by(census: Census, found: Premises, has_gone: bool) -> State:
    too_few = share_of(census.premise.on_more_than, census.total)
    if census.agreeing + census.unknown <= too_few:
        # A series starts clear, which shows no recovery. A rollback's deploy does end its symptom.
        is_reset = found.notices and census.total
        if has_gone or is_reset or any(map(census.was_heard, census.instances)):
            return CLEAR
    return UNKNOWN if census.agreeing <= too_few else FIRING


def may_resume(found: Premises, shows: State) -> bool:
    """Tells whether the symptom is unknown, and some series of it may yet be read again."""
    return shows is UNKNOWN and any(census.unknown > census.dark for census in symptom.censuses(found))


def last_heard(found: Premises) -> float:
    """As `Status.last_heard`."""
    if found.action.target != "host" or found.action.undoes:
        return -math.inf
    each = (
        found.observations.newest(series, census.premise.condition)
        for census in symptom.censuses(found)
        for series in census.instances
    )
    return max((ts for ts in each if not math.isnan(ts)), default=math.inf)


def next_look(found: Premises, fired_at: float, ailed_ts: float) -> float:
    """For a symptom that has fired since then. Where nothing waits for it, rare samples mean rare looks."""
    time, fired_s = found.time, found.time - fired_at
    if found.need.kind in found.observations.world.closely_judged:
        return time + min(max(CLOSE_EVERY_S[0], fired_s / 30), CLOSE_EVERY_S[1])
    if fired_s < found.action.settling_s:
        return fired_at + found.action.settling_s + OTHER_EVERY_S[0]
    unsampled_s = time - max(ailed_ts, fired_at)
    return time + max(OTHER_EVERY_S[0], min(fired_s / 5, OTHER_EVERY_S[1]), unsampled_s / 2)


def ailed_ts(found: Premises) -> float:
    """Of the newest sample that does not meet `clears`, among the series that have fired longest."""
    tables, newest = found.observations.tables, -math.inf
    for census in symptom.censuses(found):
        if census.premise.state != "firing":
            return found.time
        members = tables.of_members(census.table_name)
        for table in (table for table in members if table.rule.silent_for_s):
            # A subject that is back still fires until it has sent a whole run, but its silence is over.
            slots = tables.slots_of(list(census.instances))
            rows = table.first[slots[table.firing[slots] != 0]]
            if (table.rows["value"][rows, -1] > table.rule.fires).any():
                return found.time
        firing = [one for its in census.instances.values() for one in its if one.state is FIRING]
        cut = max(sorted(one.since for one in firing)[:SERIES_EXAMINED_MAX], default=0)
        own = None if found.variants is None else found.variants[census.premise.condition]
        for series in {one.series for one in firing if one.since <= cut}:
            newest = max(newest, *(_ailed_ts(table, tables.slots.item(series), own) for table in members))
    return newest


def _ailed_ts(table: ConditionTable, slot: int, variants: Container[tuple[int, int]] | None) -> float:
    rule, number, newest = table.rule_at(slot), table.first_full_row(slot), -math.inf
    while number:
        row = table.rows[number]
        samples = zip(row["ts"][-DEPTH:].tolist(), row["value"].tolist(), strict=True)
        counts = row["flags"] & FIRES and (variants is None or (row["variant"], row["pod"]) in variants)
        for ts, value in samples if counts else ():
            if value * rule.clears_sign <= rule.clears:
                newest = max(newest, ts)
        number = row["next"]
    return newest


def failing_hosts(found: Premises) -> tuple[str, ...]:
    """Returns `NeedStatus.failing_hosts`. Where too many fire to list, it gives a name that no host has."""
    if found.action.aimed_at != "service" or found.action.undoes:
        return ()
    world = found.observations.world
    policy = world.policy
    firing = [
        census
        for census in found.censuses
        if census.premise.state == "firing"
        # A signal of the whole service does not say where it fails.
        if policy.signals[policy.conditions[census.premise.condition].signal].of == "instance"
    ]
    if any(census.agreeing > FAILING_INSTANCES_MAX for census in firing):
        return ("",)
    series = {own.series for census in firing for own in census.witnesses}
    return tuple(sorted({world.subject_name(number, "host") for number in series}))


def failing_values(found: Premises, symptoms: Symptoms | None, told: NeedStatus) -> str:
    """Returns `NeedStatus.values`. It reads them only for a status that is about to be told anyway."""
    if symptoms is None or found.action.undoes:
        return ""
    if symptoms == told.symptoms:
        return told.values
    tables, conditions, values = found.observations.tables, found.observations.world.policy.conditions, []
    for census in found.censuses:
        if census.premise.state != "firing":
            continue
        name, witnesses = census.premise.condition, census.witnesses
        own = None if found.variants is None else found.variants[name]
        # Series are numbered differently in each layout, so all that have fired equally long are read.
        first = {witness.series for witness in witnesses if witness.since == witnesses[0].since}
        members = found.observations.world.policy.members(name)
        for member, table in zip(members, tables.of_members(name), strict=True):
            if read := [
                value for series in first for value in _firing(table, tables.slots.item(series), own)
            ]:
                signal, sign = conditions[member].signal, table.rule.fires_sign
                worst = max(value * sign for value in read) * sign
                values.append(f"{signal} is silent" if table.rule.silent_for_s else f"{signal}={worst:.6g}")
    return ", ".join(values)


def _firing(table: ConditionTable, slot: int, variants: Container[tuple[int, int]] | None) -> Iterator[float]:
    """Yields the newest value of each of a series' variants that fires."""
    number, rows = table.first_full_row(slot), table.rows
    while number:
        is_own = variants is None or (rows["variant"].item(number), rows["pod"].item(number)) in variants
        if is_own and rows["flags"].item(number) & FIRES:
            yield rows["value"].item(number, -1)
        number = rows["next"].item(number)
