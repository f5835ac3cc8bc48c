"""The signals whose senders wait, because nothing says how often they scrape. It does no IO.

`lacks_interval` in `native/machine.h` makes them wait. This finds the same samples, to tell a person.
"""

from collections.abc import Collection

import numpy as np

from galewatch.evidence.conditions.conditions import assumed_scrape_s
from galewatch.evidence.frames import provenance
from galewatch.evidence.frames.variants import Origin, origin_of, replica_of
from galewatch.ingest.collector import Collected
from galewatch.ingest.series import SAMPLED
from galewatch.policy.schema import Policy
from galewatch.trouble import Trouble

WARNING_KEY = "no_scrape_interval"
REMEMBERED_S = 180.0


class Unpaced:
    def __init__(self) -> None:
        self._heard_at: dict[str, float] = {}
        """By signal: when such a sample last came."""

    def hear(self, collected: Collected, policy: Policy, now: float) -> None:
        if policy.scrape_interval_s:
            return
        origins, kinships = origin_of(collected.variants), collected.kinships
        may_repeat = (origins == Origin.RULE) | (origins == Origin.SCRAPE) & (
            replica_of(collected.variants) == 0
        )
        is_unpaced = (
            may_repeat & (kinships & provenance.SCRAPE == 0) & (collected.traits["flags"] & SAMPLED != 0)
        )
        if len(rows := np.flatnonzero(is_unpaced)):
            # The first of a row's names is its signal's.
            _, firsts = np.unique(collected.traits["names"][rows, 0], return_index=True)
            self._heard_at.update((collected.series[row].signal, now) for row in rows[firsts].tolist())

    def signals(self, now: float) -> list[str]:
        return [signal for signal, heard_at in self._heard_at.items() if now <= heard_at + REMEMBERED_S]


def warnings(signals: Collection[str], policy: Policy) -> list[Trouble]:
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
    return [Trouble(WARNING_KEY, summary)] if waiting else []
