"""From what 0.4.0's checkpoints kept of the evidence to today's fold."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from galewatch_compat.release_0_5_0.evidence.conditions import CLEAR, FIRING, LONG_AGO, Machine
from galewatch_compat.release_0_5_0.evidence.facts import Fact
from galewatch_compat.release_0_5_0.evidence.observations import Observations, Observed
from galewatch_compat.release_0_5_0.evidence.releases import Notice, bounded
from galewatch_compat.release_0_5_0.evidence.samples import Samples
from galewatch_compat.release_0_5_0.evidence.tracks import Cell, Track
from galewatch_compat.release_0_5_0.evidence.variants import UNLABELLED, Origin
from galewatch_compat.release_0_5_0.log.entries import Entry
from galewatch_compat.release_0_5_0.migrate.old_gate import observations as old_gate
from galewatch_compat.release_0_5_0.native.library import Floats, Integers
from galewatch_compat.release_0_5_0.policy.world import World


class _Unwatched:
    def moved(self, series: int, position: int) -> None:
        pass


@dataclass
class Recovered:
    """What 0.4.0's gate did not keep, and today's needs."""

    failing: Mapping[int, Sequence[str]]
    """By a deploy's position: the conditions that were firing just before it."""
    facts: Mapping[int, Fact]
    runs: tuple[Sequence[Entry], Sequence[int]] = (), ()
    """The entries that hold the samples of the latest runs, and those samples' positions."""


def convert(world: World, old: old_gate.Observed, time: float, recovered: Recovered) -> Observed:
    seen = Observations(world, _Unwatched())
    newest, changed = np.frombuffer(old.columns).reshape(-1, 2).T
    for series, (latest, before) in old.deploys.items():
        if world.present[series] and world.is_deploy[series]:
            seen.histories.by_series[series] = (
                Notice(bounded(before.version), -math.inf, before.position),
                Notice(
                    bounded(latest.version),
                    min(latest.ts, time),
                    latest.position,
                    latest.ts,
                    tuple(recovered.failing.get(latest.position, ())),
                ),
            )
    for signal, declared in world.policy.signals.items():
        present = world.series[signal][world.present[world.series[signal]]]
        if declared.role == "sample":
            _add_rows(seen, signal, present[~np.isnan(newest[present])], newest)
        for series in present[changed[present] > 0].tolist():
            seen.note(series, at := int(changed[series]))
            if declared.role == "sample":
                seen.tracks.recovered[series] = at
            elif series in recovered.facts:
                seen.facts[series] = recovered.facts[series]
    for cell in old.cells:
        if cell.state is not CLEAR and seen.tracks.rows_of(cell.series):
            _add_cell(seen, cell)
    samples = Samples.read(recovered.runs[0])
    seen.fold(samples.select(np.isin(samples.positions, recovered.runs[1])))
    return seen.save()


def _add_rows(seen: Observations, signal: str, series: Integers, newest: Floats) -> None:
    """0.4.0 kept no origins, but its manual asked for `samples: 1` on alerts. Those start out resolved."""
    lengths = {one.samples for one in seen.world.policy.conditions.values() if one.signal == signal}
    rows = seen.tracks.table.rows
    rows["heard"][series], rows["variant"][series] = newest[series], UNLABELLED
    if lengths == {1}:
        rows["variant"][series], rows["value"][series, -1] = UNLABELLED | Origin.ALERT, 0


def _add_cell(seen: Observations, old: old_gate.Cell) -> None:
    tracks, series = seen.tracks, old.series
    condition = tracks.conditions_of(series).get(old.condition)
    if condition is None:
        return
    began = min(old.proof, default=old.since)
    reset = max(tracks.rules(series, series, condition).resets, default=LONG_AGO)
    machine = Machine(old.state, (began, old.since), reset=reset)
    if old.state is FIRING:
        machine.fired = -math.inf, math.inf
        tracks.table.rows["value"][series, -1] = math.nan
    track = tracks.track(series, series)
    cells = track.cells | {old.condition: Cell(machine, machine, old.since, began)}
    tracks.recovered[series] = 0
    tracks.work_out(series, series, Track(track.variant, cells), old.since, {})
