"""Drops the samples that can change nothing, in bulk, so that Python steps through only the rest.

A sample is *unusual* if it may complete a run that fires, or is out of order, late, valueless, labelled or a
repeat. The few before it are kept, as are the few before an edit or a deploy. So are all after it, until its
series has *settled*: it has gone some way with nothing unusual, and has just had a whole healthy run. What
lies between is dropped. The series is clear throughout, whatever lone spikes it has, and has the same last
few samples by the time they matter.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from galewatch.lab.check.conditions import WINDOW
from galewatch.lab.check.fleet import Series
from galewatch.lab.check.policy import Condition, Kind, Policy, Premise
from galewatch.lab.check.scan import SAMPLE, Samples

_LONG_AGO = 2**40


class Sieve:
    def __init__(self, series: Series, policies: Sequence[Policy]) -> None:
        self.first_heard = np.full(series.count, np.iinfo(np.int64).max)
        """The position of each series' first sample with a value."""
        self._healthy = np.tile([-np.inf, np.inf], (series.count, 1))
        self._harmless = self._healthy.copy()
        """The values, bounds included, that count towards no run that fires."""
        self._fires_after = np.full(series.count, WINDOW)
        self._whole = np.zeros(series.count, np.bool_)
        """The series of which nothing more is dropped."""
        self._silent_after_s = min(policy.unknown_after_s for policy in policies)
        run = 1
        for policy in policies:
            for kind in policy.actions.values():
                for premise in kind.when:
                    condition = policy.conditions[premise.condition]
                    numbers = series.blocks[condition.signal, policy.signals[condition.signal].of].numbers
                    block = slice(numbers.start, numbers.stop)
                    low, high = condition.clears.interval
                    self._healthy[block] = self._healthy[block].clip(low, high)
                    self._note_firing(block, condition)
                    self._whole[block] |= premise.state == "clear" and not _follows_firing(
                        policy, kind, premise
                    )
                    run = max(run, condition.samples)
        self._run, self._settles_after = run, 2 * WINDOW + run
        """So many samples end any run and refill the window, even if some prove to be repeats."""
        self._since = {
            "unusual": np.full(series.count, _LONG_AGO),
            **{what: np.zeros(series.count, np.int64) for what in ("settled", "harmless", "unhealthy")},
        }
        """How many samples each series has sent since the last of each kind."""
        self._recent = np.zeros((series.count, WINDOW), SAMPLE)
        """Each series' last samples, oldest first. Position 0 stands for none."""
        self._kept = [np.empty(0, SAMPLE)]
        self._lapsing = [np.empty(0, np.int64)]

    def _note_firing(self, block: slice, condition: Condition) -> None:
        low, high = condition.fires.interval
        harmless = (high, np.inf) if low == -np.inf else (-np.inf, low)
        self._harmless[block, 0] = self._harmless[block, 0].clip(min=harmless[0])
        self._harmless[block, 1] = self._harmless[block, 1].clip(max=harmless[1])
        self._fires_after[block] = self._fires_after[block].clip(max=condition.samples)

    def keep_all(self, series: list[int]) -> None:
        self._whole[series] = True

    def add(self, samples: Samples, edited: NDArray[np.bool_]) -> None:
        """`edited` marks the series that an edit has touched meanwhile, whose next samples matter too."""
        self._since["unusual"][edited] = 0
        self._since["settled"][edited] = _LONG_AGO
        self._kept.append(self._recent[edited].ravel())  # They may be the last of a version.
        valued = ~np.isnan(samples["value"])
        np.minimum.at(self.first_heard, samples["series"][valued], samples["position"][valued])
        # Lay out each series' new samples behind its last few, so that a sample's predecessors are above it.
        numbers, counts = np.unique(samples["series"], return_counts=True)
        starts = np.cumsum(counts + WINDOW) - counts - WINDOW
        new = np.arange(len(samples)) + np.repeat(np.arange(1, len(numbers) + 1) * WINDOW, counts)
        rows = np.empty(len(samples) + WINDOW * len(numbers), SAMPLE)
        rows[starts[:, None] + np.arange(WINDOW)] = self._recent.take(numbers, axis=0)
        rows[new] = samples.take(samples["series"].argsort(kind="stable"))
        self._recent[numbers] = rows.take((starts + counts)[:, None] + np.arange(WINDOW))

        position, series, value, ts, time, variant = (rows[column] for column in SAMPLE.names or ())
        own, follows = series[new], position[new - 1] > 0
        self._whole[own[(follows & (ts[new] < ts[new - 1])) | (variant[new] != 0)]] = True
        irregular = self._whole[own] | np.isnan(value[new]) | (time[new] - ts[new] > self._silent_after_s)
        for back in range(1, WINDOW + 1):
            irregular |= (ts[new] == ts[new - back]) & (value[new] == value[new - back])
        after_silence = follows & (time[new] - np.minimum(ts, time)[new - 1] > self._silent_after_s)
        self._lapsing += [position[new[irregular]], position[new[after_silence] - 1]]
        healthy = (self._healthy[own, 0] < value[new]) & (value[new] < self._healthy[own, 1])
        harmless = (self._harmless[own, 0] <= value[new]) & (value[new] <= self._harmless[own, 1])

        index, firsts = np.arange(len(new)), np.cumsum(counts) - counts
        first = np.repeat(firsts, counts)

        def since(what: str, marked: NDArray[np.bool_]) -> NDArray[np.int64]:
            """For each sample, how far back its series' last marked one is, on this page or before."""
            latest = np.maximum.accumulate(np.where(marked, index, -1))
            back = np.where(latest >= first, index - latest, self._since[what][own] + index - first + 1)
            self._since[what][numbers] = back[firsts + counts - 1]
            return back

        was_settled = self._since["settled"][numbers] < self._since["unusual"][numbers]
        may_fire = since("harmless", harmless) >= self._fires_after[own]
        is_unusual = irregular | after_silence | edited[own] | may_fire
        unusual, calm = new[is_unusual], since("unusual", is_unusual)
        settles = (calm >= self._settles_after) & (since("unhealthy", ~healthy) >= self._run)
        settled = since("settled", settles) < calm
        settled_before = np.roll(settled, 1)
        settled_before[firsts] = was_settled
        keep = np.zeros(len(rows), np.bool_)
        keep[new[~(settled & settled_before)]] = True
        keep[unusual[:, None] - np.arange(1, WINDOW + 1)] = True
        self._kept.append(rows[keep])

    def finish(self, end: float) -> tuple[Samples, NDArray[np.bool_]]:
        """The samples that were kept, in log order, and for each whether its series may fall silent next."""
        last = self._recent[:, -1]
        last = last[end - np.minimum(last["ts"], last["time"]) > self._silent_after_s]
        kept = np.concatenate([*self._kept, last])
        kept = kept[kept["position"] > 0]
        kept = kept[np.lexsort((kept["series"], kept["position"]))]
        kept = kept[(np.diff(kept["position"], prepend=0) != 0) | (np.diff(kept["series"], prepend=-1) != 0)]
        return kept, np.isin(kept["position"], np.concatenate([*self._lapsing, last["position"]]))


def _follows_firing(policy: Policy, kind: Kind, clear: Premise) -> bool:
    """Whether its one series must have fired since the action last ran. If not, any sample may matter."""
    undone = policy.actions[kind.undoes].when if kind.undoes and not policy.clears_unseen(clear) else []
    return any((premise.condition, premise.state) == (clear.condition, "firing") for premise in undone)
