"""What is wrong with a member that a person must put right."""

import math

from galewatch.log.raft.census import EntryCensus
from galewatch.log.raft.state import MemberState
from galewatch.log.raft.upkeep import Upkeep
from galewatch.log.ranges import Ranges
from galewatch.log.storage.forecast import DAY_S, DiskForecast
from galewatch.trouble import Trouble

_RANGES_NAMED = 3


class MemberHealth:
    def __init__(self, state: MemberState, census: EntryCensus, upkeep: Upkeep) -> None:
        self._state = state
        self._census = census
        self._upkeep = upkeep
        self._look_at = state.now
        self._forecast = DiskForecast()
        self._few_copies_since = self._stalled_since = math.inf
        """When a look first found it so, or infinity if the latest did not."""

    @property
    def disk_days_left(self) -> float | None:
        return round(self._forecast.left_s / DAY_S, 3) if self._forecast.left_s < math.inf else None

    def tick(self) -> None:
        state = self._state
        if state.now < self._look_at:
            return
        self._look_at = state.now + state.settings.census_s
        self._forecast.note(state.now, state.store.reserve.usable_bytes)
        # A member that is out of touch cannot tell how many copies there are.
        few_copies = state.keeping_up and self._census.fewest_copies() < state.members.majority
        self._few_copies_since = min(self._few_copies_since, state.now) if few_copies else math.inf
        stalled = state.store.stalled(state.now)
        self._stalled_since = min(self._stalled_since, state.now) if stalled else math.inf

    def troubles(self) -> list[Trouble]:
        state, store, patience_s = self._state, self._state.store, self._state.settings.trouble_s
        found = []
        if store.short_of_room or self._upkeep.lacks_room:
            free_mb = store.reserve.free_bytes // 10**6
            summary = f"The disk of {state.name} is full ({free_mb:,} MB free). Make room on it."
            found.append(Trouble("disk_full", summary))
        elif state.now - self._stalled_since > patience_s:
            found.append(Trouble("disk_stalled", f"The disk of {state.name} has stopped finishing writes."))
        if self._forecast.is_alarming and not store.short_of_room:
            summary = (
                f"At this rate the disk of {state.name} is full in {self._forecast.left_s / 3600:.1f} hours. "
                "Make room on it, or set an archive or a shorter retention_s."
            )
            found.append(Trouble("disk_filling", summary))
        if lost := self._census.lost:
            summary = (
                f"No member has entries {describe(lost)} of the log. "
                "Put their segments back, or run `galewatch recover`."
            )
            found.append(Trouble("history_lost", summary))
        elif state.now - self._few_copies_since > patience_s:
            copies = self._census.fewest_copies()
            summary = (
                f"Part of the log is on only {copies} of the disks that are in touch. Replace no disk now."
            )
            found.append(Trouble("too_few_copies", summary))
        return found


def describe(indexes: Ranges) -> str:
    named = ", ".join(f"{first} to {last}" for first, last in indexes[:_RANGES_NAMED])
    return named + " and more" * (len(indexes) > _RANGES_NAMED)
