"""Lets a series go on from the row that it shared with others when 0.6.0 or an earlier release stored it.

The gate calls it while it folds that release's last entries, so it is not under `galewatch_compat/`.
"""

from collections.abc import Iterable

import msgspec
import numpy as np

from galewatch.evidence.frames.variants import PLAIN, Origin, origin_of
from galewatch.evidence.observations import Observations
from galewatch.native.layouts import HEIR, OWES, POOLED
from galewatch.policy.world import Need, World

HANDOVER_S = 900.0
"""Gateways of the earlier release may store events for so long after the last entry that it confirmed."""


def awaited_slots(world: World, needs: Iterable[Need], state: str) -> dict[str, list[int]]:
    """For each condition, the slots in which these needs ask for that state."""
    slots: dict[str, list[int]] = {}
    for need in filter(world.knows, needs):
        action = world.policy.actions[need.kind]
        for premise in (premise for premise in action.when if premise.state == state):
            signal = world.policy.conditions[premise.condition].signal
            series = world.series_about(signal, action.target, need.target)
            slots.setdefault(premise.condition, []).extend(map(world.subject_of, series))
    return slots


def await_labels(observations: Observations, time: float, undos: Iterable[Need] = ()) -> None:
    """Up to 0.6.0 all plain events had one variant, and so had all OTLP scopes. So a row's sender may come
    under another from now on. The first takes the row, unless that is still heard after the hand-over, or
    fires after it.

    The log does not say which scope ran up a debt. So where paying it would allow one of `undos`, no scope
    takes the row, and a person is paged.
    """
    until, guarded = time + HANDOVER_S, awaited_slots(observations.world, undos, "clear")
    for _, condition, table in observations.tables:
        rows = table.all_rows()
        is_plain = (rows["variant"] == PLAIN) & (rows["pod"] == 0)
        may_be_pooled = (is_plain | (origin_of(rows["variant"]) == Origin.SCRAPE)) & (rows["heard"] > 0)
        rows["flags"][may_be_pooled] |= POOLED
        rows["until"][may_be_pooled & (rows["pod"] == 0)] = until
        owes = may_be_pooled & ~is_plain & (rows["pod"] == 0) & (rows["flags"] & OWES != 0)
        rows["flags"][owes & np.isin(rows["slot"], guarded.get(condition, []))] |= HEIR
    for series, its in observations.facts.items():
        observations.facts[series] = tuple(msgspec.structs.replace(one, unscoped_until=until) for one in its)


def await_scopes(observations: Observations, time: float) -> None:
    """As `await_labels`, for the debts and facts that arose in what the earlier release stored after its last
    confirmed entry. It stored no kinships, which tells them from those of an upgraded gateway.

    Nothing has been decided on these debts yet. So each is guarded if paying it could ever allow an undo.
    """
    until, actions = time + HANDOVER_S, observations.world.policy.actions.values()
    guarded = {one.condition for its in actions if its.undoes for one in its.when if one.state == "clear"}
    for _, condition, table in observations.tables:
        rows = table.all_rows()
        is_old = (origin_of(rows["variant"]) == Origin.SCRAPE) & (rows["kinship"] == 0)
        is_new_debt = is_old & (rows["flags"] & (OWES | POOLED | HEIR) == OWES)
        rows["flags"][is_new_debt] |= POOLED
        rows["until"][is_new_debt & (rows["pod"] == 0)] = until
        if condition in guarded:
            rows["flags"][is_new_debt & (rows["pod"] == 0)] |= HEIR
    for series, its in observations.facts.items():
        if not all(one.kinship or one.unscoped_until for one in its):
            observations.facts[series] = tuple(
                one if one.kinship else msgspec.structs.replace(one, unscoped_until=until) for one in its
            )
