"""How much work one gateway may have in the log that most zones' gates and workers have yet to fold.

A vote counts only while its prefix is under 2 s old, so gates that fall that far behind decide nothing. The
gateway therefore times *probes*, which are entries that it has stored, until they are folded. Its window is
what was folded of its work in `AIM_S`, at the best recent rate, so no gateway needs to know what others send.

The gates are in one of three states:

    current     Bulk work goes in while the window has room. The window is never too narrow for a storm.
    late        They may only have paused, and refusing would not help them. The usual load goes in.
    overloaded  They work, and still lose ground. Only the measured window goes in, until nobody waits.

A long delay need not be a queue, so each probe comes back with the share of its way in which the zone's
busiest stage had work. Under `BUSY` the gates have time to spare, and holding work back would starve them.
They are then not late, however long they took, and the window is what would have filled that stage.

This module does no IO and reads no clock.
"""

import math
from collections import deque
from typing import NamedTuple

from galewatch.gateway.intake.costs import DECISION_WEIGHT

AIM_S, LATE_S, STALE_S = 0.8, 1.0, 2.0
"""The lag that an overload is held at, the lag that is late, and the lag at which votes go stale."""
BUSY = 0.85
GROWTH_MAX, SPARE_BURSTS = 2, 3
"""Time to spare widens the window by up to the first factor in a round trip, and to so many first widths."""
BURST_MIN = 300_000
"""All gateways together may send this much, or one sample for each series, before any is known to fit."""
UNEVENNESS = HEADROOM = 1.5
"""One gateway may get this many times the mean, and load may rise by this factor without waiting."""
LEAST_PER_S = 1000
"""A gateway always takes this much, so that an alert or a person's patch gets in."""
BEST_OF_S, USUAL_OVER_S = 2.0, 5.0
GROUND_LOST_S, GROUND_LOST_SHARE = 1.0, 0.1
"""Late gates are overloaded once they have lost so many seconds of the usual load, and this part of their
backlog. After a long pause, a falter changes little."""
CALM_S = 2.0
"""An overload ends when nobody has had to wait for this long."""
HUNG_S = 30.0
"""It also ends when nothing has been folded for this long, since refusing does not help gates that hang."""
REST_S_MAX = 3.0
"""After votes were stale, work that alone makes the gates late waits up to this long for new votes."""
PROBE_GAP_S, CALM_PROBE_GAP_S = 0.1, 0.5
PROBES_MAX = 120


class Probe(NamedTuple):
    time: float
    log_index: int
    position: int
    stored: int
    """All the work that the gateway had stored by then."""
    unfolded: int
    ahead: int
    """All the work of patches that had gone ahead by then."""


class FoldWindow:
    def __init__(self) -> None:
        self.resize(0, 1)
        self.probes = deque[Probe]()
        """Those that have yet to be folded."""
        self.is_overloaded = False
        self._admitted = self._stored = self._ahead = 0
        """Totals of work. What was admitted and could not be stored is taken out again."""
        self._log_index = self._position = 0
        self._probed = self._folded = Probe(-math.inf, 0, 0, 0, 0, 0)
        self._folded_at = self._waited_at = self._rests_until = self._paced_until = -math.inf
        self._ahead_paid_at = -math.inf
        self._rates = deque[tuple[float, float]]()
        """When each of the last few probes was folded, and the rate that it showed."""
        self._best_per_s = self._mean_per_s = self._usual_per_s = self._clusters_per_s = self._owed = 0.0
        self._has_spare_time = False
        self._ground_lost: int | None = None
        """What was offered and not folded since the first late fold. Before that, they may have paused."""

    def resize(self, series: int, gateways: int) -> None:
        """Takes the numbers of the fleet's series and of the whole cluster's gateways."""
        self._gateways, self.largest = gateways, max(BURST_MIN, series)
        self._burst = self.largest * min(1.0, UNEVENNESS / gateways)

    def lag_s(self, now: float) -> float:
        return now - self.probes[0].time if self.probes else 0.0

    @property
    def fair_per_s(self) -> float:
        """The rate at which this gateway's work is folded, or its even part of all, whichever is more."""
        return max(self._best_per_s, self._clusters_per_s / self._gateways)

    def has_room(self, work: int, now: float) -> bool:
        """Work of any size fits in a window that is under half full, or a large request could never go in."""
        lag_s, unfolded = self.lag_s(now), self._admitted - self._folded.stored
        if self.is_overloaded and lag_s > HUNG_S and now - self._folded_at > HUNG_S:
            self.is_overloaded, self._ground_lost = False, None
        width = self._width
        is_huge = work > max(width, self._clusters_per_s * AIM_S)
        fits = unfolded + min(work, width / 2) < width and not (is_huge and now < self._rests_until)
        if lag_s <= LATE_S or self.is_overloaded or (fits and self._has_spare_time and work <= self.largest):
            return fits
        return now >= self._paced_until and (work <= self.largest or lag_s > HUNG_S)

    def admit_ahead(self, work: int, now: float) -> bool:
        """Admits a patch if the unfolded patches alone leave room for it, and returns whether it did.

        Each second, only one burst's worth goes ahead. So a flood of patches takes its turns like any other.
        """
        paid_at = max(self._ahead_paid_at, now - 1) + work / self._burst
        if paid_at > now or self._ahead - self._folded.ahead + work > self._width:
            return False
        self._ahead_paid_at = paid_at
        self._ahead += work
        self._admitted += work
        return True

    @property
    def _width(self) -> float:
        measured = (self.fair_per_s + LEAST_PER_S) * AIM_S
        return measured - min(self._owed, measured / 2) if self.is_overloaded else max(measured, self._burst)

    def offer(self, work: int, now: float) -> bool:
        """Returns whether an overload begins with this work."""
        if self._ground_lost is None or self.is_overloaded or not self.probes:
            return False
        being_folded = self.probes[0].stored - self._folded.stored
        backlog = self._admitted - self._folded.stored
        allowed = max(GROUND_LOST_S * (self._usual_per_s + LEAST_PER_S), GROUND_LOST_SHARE * backlog)
        if self._ground_lost - being_folded > allowed:
            self.is_overloaded, self._waited_at = True, now
        self._ground_lost += work
        return self.is_overloaded

    def note_wait(self, now: float) -> None:
        self._waited_at = now

    def admit(self, work: int, now: float, is_paced: bool) -> None:
        self._admitted += work
        if is_paced and self.lag_s(now) > LATE_S:
            pace_s = work / (HEADROOM * self._usual_per_s + LEAST_PER_S)
            self._paced_until = max(self._paced_until, now - LATE_S) + pace_s

    def note_stored(self, work: int, log_index: int, position: int | None) -> None:
        self._stored += work
        self._log_index, self._position = log_index, position or self._position

    def note_failed(self, work: int) -> None:
        self._admitted -= work

    def probe_due_at(self) -> float:
        """Returns when the next probe should begin. Each costs calls, so a calm gateway makes few."""
        if not (unprobed := self._stored - self._probed.stored) or len(self.probes) >= PROBES_MAX:
            return math.inf
        is_pressed = self.is_overloaded or 4 * unprobed >= self._width
        return self._probed.time + (PROBE_GAP_S if is_pressed else CALM_PROBE_GAP_S)

    def begin_probe(self, now: float) -> None:
        unfolded = self._admitted - self._folded.stored
        self._probed = Probe(now, self._log_index, self._position, self._stored, unfolded, self._ahead)
        while self.probes and self.probes[-1].log_index > self._log_index:
            self.probes.pop()  # The log was restored, and may never have that entry.
        self.probes.append(self._probed)

    def observe(self, decisions_owed: int, busy_share: float, now: float) -> None:
        """The oldest probe has been folded, by gates that have so many slots open, and were so busy."""
        before, probe = self._folded, self.probes.popleft()
        delay_s, work = now - probe.time, probe.stored - before.stored
        span_s = max(probe.time - before.time, PROBE_GAP_S)
        self._has_spare_time = busy_share < BUSY
        queued_s = 0.0 if self._has_spare_time else delay_s
        self._measure_rates(probe, busy_share, now)
        self._folded, self._folded_at = probe, now
        self._owed = DECISION_WEIGHT * decisions_owed / self._gateways * (queued_s > AIM_S)
        if queued_s > STALE_S:
            self._rests_until = now + min(delay_s, REST_S_MAX)
        is_late = queued_s > LATE_S
        if is_late or (self._ground_lost is not None and now - self._waited_at <= CALM_S):
            lost = 0 if self._ground_lost is None else self._ground_lost - work
            self._ground_lost = lost if is_late else max(0, lost)  # Ground that is regained excuses a falter.
        else:
            self.is_overloaded, self._ground_lost = False, None
        if not is_late:
            self._usual_per_s += (work / span_s - self._usual_per_s) * min(1.0, span_s / USUAL_OVER_S)
            self._paced_until = -math.inf

    def _measure_rates(self, probe: Probe, busy_share: float, now: float) -> None:
        """All that was unfolded when the probe began has been folded since, which gives this gateway's rate.

        One quick probe of an empty pipeline shows far more than can be folded for long, and all gateways
        would let their backlogs in together. So the window never runs far ahead of the mean rate.
        Positions count every gateway's events, and so give the whole cluster's.
        """
        kept, over_s = math.exp((self._folded_at - now) / BEST_OF_S), max(BEST_OF_S, now - self._folded_at)
        self._mean_per_s = kept * self._mean_per_s + (probe.stored - self._folded.stored) / over_s
        delay_s = now - probe.time
        rate = probe.unfolded / max(delay_s, AIM_S / 2)
        if self.is_overloaded:
            rate = min(rate, HEADROOM * self._mean_per_s)
        if self._has_spare_time:
            filling = min(probe.unfolded, HEADROOM * self._mean_per_s * delay_s) / max(
                busy_share, 1 / GROWTH_MAX
            )
            rate = max(rate, min(filling, SPARE_BURSTS * self._burst) / AIM_S)
        self._rates.append((now, rate))
        while self._rates[0][0] < now - BEST_OF_S:
            self._rates.popleft()
        self._best_per_s = max(rate for _, rate in self._rates)
        positions = max(0, probe.position - self._folded.position) if self._folded.position else 0
        self._clusters_per_s = kept * self._clusters_per_s + positions / over_s
