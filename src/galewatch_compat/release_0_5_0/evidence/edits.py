"""What is still known after an edit of the policy or the inventory.

A condition whose definition stays keeps its state, under any name. A new or changed one is worked out from
each series' buffer, and where that does not settle it, is unknown until its next run. Whatever leaves the
inventory is forgotten, so it is new if it comes back.
"""

import math

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from galewatch_compat.release_0_5_0.evidence.conditions import FIRING, LONG_AGO, UNKNOWN, Machine
from galewatch_compat.release_0_5_0.evidence.deploys import Deploys, Histories, rollback_symptoms
from galewatch_compat.release_0_5_0.evidence.releases import Notice, bounded
from galewatch_compat.release_0_5_0.evidence.tracks import Cell, Change, Track, Tracks
from galewatch_compat.release_0_5_0.evidence.variants import UNLABELLED
from galewatch_compat.release_0_5_0.policy.schema import Condition, Policy
from galewatch_compat.release_0_5_0.policy.topology import Move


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
    owners, rows, runs = old.save(stays)
    kept = {series: its for series, its in old.by_series.items() if stays[series]}
    new.restore(owners, rows, runs if before.conditions == policy.conditions else runs[:0], kept)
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
            for row, old_row in zip(new.rows_of(series), old.rows_of(series), strict=True):
                track = old.caught_up(series, old_row)
                cells = {
                    name: track.cells[was]
                    for name in conditions
                    if (was := forerunners.get(name)) in track.cells
                }
                for name, condition in changed.items():
                    if name in track.cells or not _is_plainly_clear(new.table.rows["value"][row], condition):
                        reset = max(new.rules(series, row, condition).resets, default=LONG_AGO)
                        was_failing = _failure(before, track, condition, new.table.samples(row)[1][-1])
                        unknown = Machine(UNKNOWN, was_failing.proof, fired=was_failing.fired, reset=reset)
                        cells[name] = Cell(unknown, unknown, position, position)
                new.work_out(series, row, Track(track.variant, cells, track.positions), position, {})
    return afresh


def _failure(before: Policy, track: Track, condition: Condition, newest: float) -> Machine:
    """The machine that was firing, unless the new threshold excuses its samples. Otherwise a blank one.

    Until a run settles the new condition, that failure supports no action. But a deploy must still find that
    the version which it replaces was failing.
    """
    for name, cell in track.cells.items():
        is_still_bad = before.conditions[name].fires == condition.fires or condition.fires.met_by(newest)
        if cell.now.has_yet_to_clear and is_still_bad:
            return cell.now
    return Machine()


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


def pass_on_failures(tracks: Tracks, move: Move, position: int, time: float) -> list[int]:
    """An instance that left while firing counts as failing in its successor's place, until that has had
    enough samples for a run. Otherwise a service that keeps replacing its instances would never fail.

    A successor is an instance that joins its service in the same change. Returns their series.
    """
    world, successors = tracks.world, []
    # What is held against a host or a tenant must have been seen there.
    elsewhere = {
        p.condition for one in world.policy.actions.values() if one.target != "service" for p in one.when
    }
    for signal in (name for name, one in world.policy.signals.items() if one.of == "instance"):
        series, failing = world.series[signal], []
        for left in filter(tracks.firing.__contains__, map(series.item, move.left)):
            names = (name for name in tracks.conditions_of(left) if name not in elsewhere)
            failing.append({name: cell for name in names if (cell := _firing_cell(tracks, left, name, time))})
        for cells, successor in zip(filter(None, failing), map(series.item, move.joined), strict=False):
            _stand_in(tracks, successor, cells, position)
            successors.append(successor)
    return successors


def _firing_cell(tracks: Tracks, series: int, name: str, time: float) -> Cell | None:
    live = (tracks.track(series, row) for row in tracks.rows_of(series) if tracks.silent_at(row) >= time)
    return next((t.cells[name] for t in live if name in t.cells and t.cells[name].now.state is FIRING), None)


def _stand_in(tracks: Tracks, series: int, failing: dict[str, Cell], position: int) -> None:
    tracks.table.rows["variant"][series], cells = UNLABELLED, {}
    for name, cell in failing.items():
        was, owed = cell.now, tracks.world.policy.conditions[name].samples
        machine = Machine(FIRING, was.proof, was.dated, was.fired, was.reset, owed=owed)
        cells[name] = Cell(machine, machine, cell.since, cell.began)
    tracks.work_out(series, series, Track(UNLABELLED, cells), position, {})


def carry_notices(old: Histories, new: Histories) -> None:
    before, world = old.world, new.world
    if world.deploy_signal == before.deploy_signal and rollback_symptoms(world.policy) == rollback_symptoms(
        before.policy
    ):
        new.by_series = old.by_series
    elif world.deploy_signal is not None:
        for series, history in old.by_series.items():
            (now,) = world.series_about(
                world.deploy_signal, "service", before.subject_name(series, "service")
            )
            new.by_series[now] = tuple(_renamed(notice, before.policy, world.policy) for notice in history)


def follow_version(
    histories: Histories, deploys: Deploys, service: str, was: str, position: int, time: float
) -> dict[int, Change]:
    """The inventory gives a service another version: a deploy with no date. Returns what that moved."""
    world = histories.world
    for series in world.series_about(world.deploy_signal or "", "service", service):
        history = histories.by_series.get(series) or (Notice(bounded(was), -math.inf, 0),)
        if (version := bounded(world.topology.version_of(service))) != history[-1].version:
            histories.by_series[series] = history
            return deploys.notice(series, Notice(version, time, position), position)
    return {}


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
