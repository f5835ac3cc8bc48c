"""Counts one machine's tokens, sizes its budget by the fleet, and forecasts when that will be spent."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from galewatch.cluster.config import ModelSettings
from galewatch.cluster.kept import Kept

TOKENS_PER_SERIES, TOKENS_MIN = 250, 2_000_000
"""These give the default budget for an hour. `journal/a-models-limits.md` compares it with what is spent."""
KEPT_FOR_OPEN_NEEDS = 0.2
"""This last part of the budget pays for no call ahead of a need's slot."""
RATE_MINUTES, FORECAST_MINUTES = 10, 30
"""The forecast takes the rate of the last ten minutes, and looks half an hour ahead."""
SAVE_GAP_S = 0.5
_MINUTE_S, _MINUTES = 60, 60


class Meter:
    """One machine's calls and tokens. No new session, setting or process renews the budget."""

    def __init__(self, path: Path, clock: Callable[[], float] = time.monotonic) -> None:
        self.outcomes = Counter[str]()
        self.tokens = Counter[str]()
        self.fleet_series = 0
        self._clock, self._offset_s = clock, time.time() - clock()
        """Its minutes are the wall clock's as it stood at the start, so a later jump renews nothing."""
        self._kept, self._by_minute = Kept(path, dict[int, int]), Counter[int]()
        for minute, tokens in self._kept.saved.items():
            self._by_minute[min(minute, self._minute())] += tokens
        self._saving: asyncio.Task[None] | None = None
        self._is_unsaved = False

    @property
    def spent_in_the_last_hour(self) -> int:
        oldest = self._minute() - _MINUTES
        for minute in [minute for minute in self._by_minute if minute < oldest]:
            del self._by_minute[minute]
        return self._by_minute.total()

    def budget(self, settings: ModelSettings) -> int:
        """Returns the tokens for an hour: those that the user has set, or else the fleet's default."""
        return settings.tokens_per_hour or max(TOKENS_MIN, TOKENS_PER_SERIES * self.fleet_series)

    def minutes_until(self, budget: int) -> int | None:
        """Forecasts when the last hour's tokens reach the budget. None means not in `FORECAST_MINUTES`."""
        spent, now = float(self.spent_in_the_last_hour), self._minute()
        each_minute = sum(self._by_minute[now - ago] for ago in range(RATE_MINUTES)) / RATE_MINUTES
        for ahead in range(1, FORECAST_MINUTES + 1):
            spent += each_minute - self._by_minute[now + ahead - _MINUTES - 1]
            if spent >= budget:
                return ahead
        return None

    def spend(self, tokens: int, minute: int | None = None) -> int:
        """Returns the minute that they were put down to, for a later correction."""
        minute = self._minute() if minute is None else minute
        self._by_minute[minute] += tokens
        self._is_unsaved = True
        if self._saving is None or self._saving.done():
            self._saving = asyncio.create_task(self._save())
        return minute

    async def _save(self) -> None:
        """It runs beside the calls, so that a stalled disk holds up no vote."""
        while self._is_unsaved:
            self._is_unsaved = False
            await self._kept.save(self._by_minute)
            await asyncio.sleep(SAVE_GAP_S)

    def _minute(self) -> int:
        return int((self._clock() + self._offset_s) // _MINUTE_S)
