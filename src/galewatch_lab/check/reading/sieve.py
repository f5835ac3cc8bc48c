"""Drops the samples that can change nothing, in bulk, so that Python steps through only the rest.

A sample is *unusual* if it may complete a run that fires, or is out of order, late, valueless, labelled or a
repeat. The few before it are kept, as are the few before an edit or a deploy. So are all after it, until its
series has *settled*: it has gone some way with nothing unusual, and has just had a whole healthy run. What
lies between is dropped. The series is clear throughout, whatever lone spikes it has, and has the same last
few samples by the time they matter.

That holds only where a few samples in a row decide. Nothing is dropped under any other condition.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from galewatch_lab.check.fleet import Series
from galewatch_lab.check.policy import LATE_S, WINDOW, Condition, Kind, Policy, Premise
from galewatch_lab.check.reading.scan import SAMPLE, Samples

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
            for condition in policy.conditions_of(*policy.braking()):
                self.keep_all([*series.blocks[condition.signal, policy.signals[condition.signal].of].numbers])
            for name, kind in policy.actions.items():
                for premise, condition in ((p, each) for p in kind.when for each in policy.conditions_of(p)):
                    numbers = series.blocks[condition.signal, policy.signals[condition.signal].of].numbers
                    block = slice(numbers.start, numbers.stop)
                    low, high = condition.clears.interval
                    self._healthy[block] = self._healthy[block].clip(low, high)
                    self._note_firing(block, condition)
                    self._whole[block] |= premise.state == "clear" and not _follows_firing(
                        policy, kind, premise
                    )
                    self._whole[block] |= not _can_be_sieved(policy, policy.conditions[premise.condition])
                    self._whole[block] |= _shows_a_return(policy, name, condition)
                    run = max(run, condition.samples)
        self._run, self._settles_after = run, 2 * WINDOW + run
        """So many samples end any run and refill the window, even if some prove to be repeats."""
        self._since = {
            "unusual": np.full(series.count, _LONG_AGO),
            **{what: np.zeros(series.count, np.int64) for what in ("settled", "harmless", "unhealthy")},
        }
        """How many samples each series has sent since the last of each kind."""
        self._recent = np.zeros((series.count, WINDOW), SAMPLE)
        """Each series' last samples. Its nth is in place n % WINDOW. Position 0 stands for none."""
        self._sent = np.zeros(series.count, np.int64)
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
        """`samples` are `in_series_order`. `edited` marks the series that an edit has touched meanwhile,
        whose next samples matter too."""
        touched = np.flatnonzero(edited)
        self._since["unusual"][touched] = 0
        self._since["settled"][touched] = _LONG_AGO
        self._kept.append(self._recent.take(touched, axis=0).ravel())  # They may be the last of a version.
        if not len(samples):
            return
        position, own, value, ts, time = (samples[column].copy() for column in (SAMPLE.names or ())[:5])
        index, firsts = np.arange(len(samples)), np.flatnonzero(np.diff(own, prepend=-1))
        numbers, counts = own[firsts], np.diff(firsts, append=len(samples))
        first = np.repeat(firsts, counts)
        rank, lasts, has_value = index - first, firsts + counts - 1, ~np.isnan(value)
        unheard = np.flatnonzero(has_value & (position < self.first_heard[own]))
        np.minimum.at(self.first_heard, own[unheard], position[unheard])
        recent, nth = self._recent.reshape(-1), np.repeat(self._sent[numbers], counts) + rank

        def earlier(rows: NDArray[np.int64], back: int) -> Samples:
            """The samples that came so many before these in their series, on this page or an earlier one."""
            found: Samples = recent.take(own[rows] * WINDOW + (nth[rows] - back) % WINDOW)
            on_page = np.flatnonzero(rank[rows] >= back)
            found.put(on_page, samples.take(rows[on_page] - back))
            return found

        last, last_ts, last_time = np.roll(position, 1), np.roll(ts, 1), np.roll(time, 1)
        before = earlier(firsts, 1)
        last[firsts], last_ts[firsts], last_time[firsts] = before["position"], before["ts"], before["time"]
        follows = last > 0
        self._whole[own[(follows & (ts < last_ts)) | (samples["variant"] != 0)]] = True
        irregular = self._whole[own] | ~has_value | (time - ts > min(LATE_S, self._silent_after_s))
        alike = np.flatnonzero(ts == last_ts)  # In a series that is in order, no other can be a repeat.
        for other in (earlier(alike, back) for back in range(1, WINDOW + 1)):
            irregular[alike] |= (ts[alike] == other["ts"]) & (value[alike] == other["value"])
        after_silence = follows & (time - np.minimum(last_ts, last_time) > self._silent_after_s)
        self._lapsing += [position[irregular], last[after_silence]]
        (low, high), (least, most) = (each.take(own, axis=0).T for each in (self._healthy, self._harmless))
        healthy, harmless = (low < value) & (value < high), (least <= value) & (value <= most)

        def since(what: str, marked: NDArray[np.bool_]) -> NDArray[np.int64]:
            """For each sample, how far back its series' last marked one is, on this page or before."""
            latest = np.maximum.accumulate(np.where(marked, index, -1))
            back = np.where(latest >= first, index - latest, self._since[what][own] + rank + 1)
            self._since[what][numbers] = back[lasts]
            return back

        was_settled = self._since["settled"][numbers] < self._since["unusual"][numbers]
        may_fire = since("harmless", harmless) >= self._fires_after[own]
        is_unusual = irregular | after_silence | edited[own] | may_fire
        calm = since("unusual", is_unusual)
        settles = (calm >= self._settles_after) & (since("unhealthy", ~healthy) >= self._run)
        settled = since("settled", settles) < calm
        settled_before = np.roll(settled, 1)
        settled_before[firsts] = was_settled
        self._kept.append(samples.compress(~(settled & settled_before)))
        # Before an unusual sample that follows another, all are kept already.
        opening = np.flatnonzero(is_unusual & ~(np.roll(is_unusual, 1) & (rank > 0)))
        self._kept += [earlier(opening, back) for back in range(1, WINDOW + 1)]

        newest = np.flatnonzero(np.repeat(lasts, counts) - index < WINDOW)
        recent.put(own[newest] * WINDOW + nth[newest] % WINDOW, samples.take(newest))
        self._sent[numbers] += counts

    def finish(self, end: float) -> tuple[Samples, NDArray[np.bool_]]:
        """The samples that were kept, in log order, and for each whether its series may fall silent next."""
        last = self._recent.reshape(-1).take(np.arange(len(self._sent)) * WINDOW + (self._sent - 1) % WINDOW)
        last = last.compress(end - np.minimum(last["ts"], last["time"]) > self._silent_after_s)
        kept = np.concatenate([*self._kept, last])
        order = np.lexsort((kept["series"], kept["position"]))
        position, series = kept["position"][order], kept["series"][order]
        is_new = (np.diff(position, prepend=0) != 0) | (np.diff(series, prepend=-1) != 0)
        kept = kept.take(order[is_new & (position > 0)])
        return kept, np.isin(kept["position"], np.concatenate([*self._lapsing, last["position"]]))


def _can_be_sieved(policy: Policy, condition: Condition) -> bool:
    is_simple = condition.is_plain and not (condition.any or condition.overrides)
    return is_simple and not policy.signals[condition.signal].rate_s


def _shows_a_return(policy: Policy, name: str, condition: Condition) -> bool:
    """Whether a healthy instance's samples may be all that shows its host to be back from such an action."""
    is_of_instances = policy.signals[condition.signal].of == "instance"
    return is_of_instances and policy.takes_out(name) and not policy.undo_of(name)


def _follows_firing(policy: Policy, kind: Kind, clear: Premise) -> bool:
    """Whether its one series must have fired since the action last ran. If not, any sample may matter."""
    undone = policy.actions[kind.undoes].when if kind.undoes and not policy.clears_unseen(clear) else []
    return any((premise.condition, premise.state) == (clear.condition, "firing") for premise in undone)
