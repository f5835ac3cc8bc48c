"""What scrapers leave unsaid, so that a person can learn of it before it holds an action back. It does no IO.

`native/machine.h` has the rule for a missing interval, and `native/succession.h` that for a missing `up`.
"""

from collections.abc import Collection, Iterable

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.conditions.conditions import assumed_scrape_s
from galewatch.evidence.frames import provenance
from galewatch.evidence.frames.variants import Origin, origin_of, replica_of
from galewatch.ingest.collector import Collected
from galewatch.ingest.series import PLACED, SAMPLED, UP
from galewatch.native.events import SIGNAL
from galewatch.native.succession import OWNER
from galewatch.policy.schema import Policy
from galewatch.trouble import Trouble

REMEMBERED_S = 180.0


class ScrapersView(msgspec.Struct, frozen=True):
    """What a machine has lately been sent."""

    without_interval: list[str] = []
    """The signals whose samples may repeat one scrape, and came with no interval."""
    with_targets: list[str] = []
    """The signals whose exporters only `up` can tell apart."""
    has_up: bool = False


class ScraperWarnings:
    def __init__(self) -> None:
        self._without_interval: dict[str, float] = {}
        self._with_targets: dict[str, float] = {}
        """Both go by signal, and have when such a sample last came."""
        self._up_at = -np.inf

    def hear(self, collected: Collected, policy: Policy, now: float) -> None:
        flags, variants = collected.traits["flags"], collected.variants
        if not policy.scrape_interval_s:
            origins = origin_of(variants)
            may_repeat = (origins == Origin.RULE) | (origins == Origin.SCRAPE) & (replica_of(variants) == 0)
            waits = may_repeat & (collected.kinships & provenance.SCRAPE == 0) & (flags & SAMPLED != 0)
            self._without_interval |= dict.fromkeys(_signals_of(collected, waits), now)
        if (flags & UP).any():
            self._up_at = now
        elif now > self._up_at + REMEMBERED_S:
            has_target = (collected.traits["stored_target"] & OWNER != 0) & (flags & PLACED != 0)
            self._with_targets |= dict.fromkeys(_signals_of(collected, has_target), now)

    def view(self, now: float) -> ScrapersView:
        def recent(heard_at: dict[str, float]) -> list[str]:
            return [signal for signal, time in heard_at.items() if now <= time + REMEMBERED_S]

        has_up = now <= self._up_at + REMEMBERED_S
        return ScrapersView(recent(self._without_interval), recent(self._with_targets), has_up)


def _signals_of(collected: Collected, chosen: NDArray[np.bool_]) -> list[str]:
    if not len(rows := np.flatnonzero(chosen)):
        return []
    _, firsts = np.unique(collected.traits["names"][rows, SIGNAL], return_index=True)
    return [collected.series[row].signal for row in rows[firsts].tolist()]


def together(views: Iterable[ScrapersView]) -> ScrapersView:
    views = list(views)
    return ScrapersView(
        sorted({signal for view in views for signal in view.without_interval}),
        sorted({signal for view in views for signal in view.with_targets}),
        any(view.has_up for view in views),
    )


def interval_warnings(signals: Collection[str], policy: Policy) -> list[Trouble]:
    """A signal whose conditions each go by a single sample has nothing to wait for."""
    if not signals or policy.scrape_interval_s:
        return []
    waiting = {
        condition.signal
        for condition in policy.conditions.values()
        if condition.signal in signals and not (condition.any or condition.silent_for_s)
        if max(condition.samples, condition.clears.samples or 1) > 1
        or policy.signals[condition.signal].rate_s
    }
    summary = (
        f"Senders of {', '.join(sorted(waiting))} wait {assumed_scrape_s(policy):g} s for each reading,"
        " because nothing says how often they scrape. Set `scrape_interval_s` in the policy."
    )
    return [Trouble("no_scrape_interval", summary)] if waiting else []
