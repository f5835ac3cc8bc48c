"""What is still known after an edit of the policy or the inventory.

A condition whose definition stays keeps its state, under any name. A new or changed one is worked out from
each series' buffer, and where that does not settle it, is unknown until its next run. Whatever leaves the
inventory is forgotten, so it is new if it comes back.
"""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from galewatch.evidence.conditions import LONG_AGO, UNKNOWN, Machine
from galewatch.evidence.deploys import Histories, rollback_symptoms
from galewatch.evidence.releases import Notice, bounded, with_notice
from galewatch.evidence.tracks import Cell, Track, Tracks
from galewatch.policy.schema import Condition, Policy


def _forerunners(old: Policy, new: Policy) -> dict[str, str]:
    """For each condition whose definition is an old one: its old name."""
    names = {condition: name for name, condition in old.conditions.items()}
    return {
        name: name if old.conditions.get(name) == condition else names[condition]
        for name, condition in new.conditions.items()
        if condition in names
    }


def carry_tracks(old: Tracks, new: Tracks, stays: NDArray[np.bool_], position: int) -> list[int]:
    """Returns the series whose conditions were worked out afresh."""
    before, policy = old.world.policy, new.world.policy
    new.restore(*old.save(stays), old.by_series, stays)
    forerunners, afresh = _forerunners(before, policy), []
    edited = {
        condition.signal
        for name, condition in [*before.conditions.items(), *policy.conditions.items()]
        if before.conditions.get(name) != policy.conditions.get(name)
    }
    for signal in (signal for signal in policy.signals if signal in edited):
        conditions = {name: one for name, one in policy.conditions.items() if one.signal == signal}
        changed = {name: one for name, one in conditions.items() if name not in forerunners}
        for series in _to_work_out(new, new.world.series[signal], list(changed.values())):
            afresh += [series] if changed else []
            for row in new.rows_of(series):
                track = new.track(series, row)
                cells = {
                    name: track.cells[was]
                    for name in conditions
                    if (was := forerunners.get(name)) in track.cells
                }
                for name, condition in changed.items():
                    if name in track.cells or not _is_plainly_clear(new.table.rows["value"][row], condition):
                        reset = max(new.rules(series, row, condition).resets, default=LONG_AGO)
                        unknown = Machine(UNKNOWN, reset=reset)
                        cells[name] = Cell(unknown, unknown, position, position)
                new.work_out(series, row, Track(track.variant, cells, track.positions), position, {})
    return afresh


def _is_plainly_clear(values: NDArray[np.float64], condition: Condition) -> NDArray[np.bool_]:
    """Whether a buffer, or each of many, holds no value that falls short of clearing the condition."""
    clears = condition.clears
    met = values > clears.above if clears.above is not None else values < (clears.below or 0.0)
    return np.asarray((met | np.isnan(values)).all(axis=-1))


def _to_work_out(tracks: Tracks, series: NDArray[np.int64], changed: list[Condition]) -> list[int]:
    """All but the series that stay clear with no track, which is nearly all of them."""
    table = tracks.table
    wanted = (table.next[series] > 0) | np.isin(series, np.fromiter(tracks.by_series, np.int64))
    for condition in changed:
        wanted |= ~_is_plainly_clear(table.rows["value"][series], condition)
    chosen: list[int] = series[wanted].tolist()
    return chosen


def carry_notices(old: Histories, new: Histories, position: int, time: float) -> list[int]:
    """Returns the deploy series of the services to which the inventory gives another version."""
    before, world, changed = old.world, new.world, list[int]()
    if world.deploy_signal is None:
        return changed
    deployed = [before.subject_name(series, "service") for series in old.by_series]
    for service in dict.fromkeys([*deployed, *world.services.other_versions_than(before.services)]):
        if service not in world.services:
            continue
        (series,) = world.series_about(world.deploy_signal, "service", service)
        history = tuple(_renamed(notice, before.policy, world.policy) for notice in old.of(service))
        version = world.services.version_of(service)
        if version != before.services.version_of(service) and bounded(version) != history[-1].version:
            history = with_notice(history, Notice(bounded(version), time, position))
            changed.append(series)
        new.by_series[series] = history
    return changed


def _renamed(notice: Notice, old: Policy, new: Policy) -> Notice:
    """A version that was failing is no better because rollbacks now rest on another condition."""
    if not (notice.failing or notice.proofs):
        return notice
    before, now = rollback_symptoms(old), rollback_symptoms(new)

    def names(was: str) -> list[str]:
        return [was] if was in now else [name for name in now if name not in before]

    failing = tuple(dict.fromkeys(name for was in notice.failing for name in names(was)))
    proofs = tuple(
        replace(proof, condition=name) for proof in notice.proofs for name in names(proof.condition)
    )
    return replace(notice, failing=failing, proofs=proofs)
