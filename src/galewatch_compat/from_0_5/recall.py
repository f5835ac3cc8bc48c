"""Reads from the log what 0.4.0 and 0.5.0 did not keep of the evidence, and today's rules ask for.

    both    which of a fact's labelled series said what
    0.5.0   whether any sample spoke of a version that was soon replaced
    0.4.0   the notices before a service's last two, and what a retraction left of a fact

It reads only the log's newest events, and the entries of the facts that hold. A fact that they do not settle
is in doubt, so it holds its action back and pages. So is a version to go back to.
"""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Collection, Iterable
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from galewatch.errors import Unavailable
from galewatch.evidence.deploys.releases import DeployNotice, History, Verdict, VersionFailure
from galewatch.evidence.facts import facts
from galewatch.evidence.facts.early import Early
from galewatch.evidence.frames.resolver import resolved
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import BARE, PLAIN, Origin, origin_of
from galewatch.evidence.observations import Observations
from galewatch.evidence.retraction import Retraction
from galewatch.log.client import LogClient
from galewatch.log.entries import Entry
from galewatch_compat.senders import OLDER_ENTRIES_MAX, holds_back

EVENTS_MAX, EVENTS_AT_ONCE = 20_000_000, 500_000
"""The first is about five minutes of 40,000 services, and takes seconds to read."""


class Recollection:
    """Give it entries, and then `apply` it to the evidence that was converted. It does no IO."""

    def __init__(
        self, observations: Observations, retractions: Collection[Retraction], is_of_0_4_0: bool
    ) -> None:
        self._observations, self._retractions, world = observations, retractions, observations.world
        self._facts = {
            series: fact
            for series, (fact, *others) in ((one, its) for one, its in observations.facts.items() if its)
            if not others and (fact.in_doubt if is_of_0_4_0 else fact.value)
        }
        histories = observations.histories.by_series
        self._cut_off = [one for one, its in histories.items() if is_of_0_4_0 and its[0].position]
        """Deploy series, of which 0.4.0 kept a notice as the one before the last."""
        doubted = [one for one, its in histories.items() if any(map(_is_open, its))]
        self._speakers = [
            series
            for deploys in (*doubted, *self._cut_off)
            for signal in observations.deploys.signals
            for series in world.series_about(signal, "service", world.subject_name(deploys, "service"))
        ]
        self._stated = defaultdict[int, dict[int, Early]](dict)
        self._sampled = defaultdict[int, list[float]](list)
        self._bad = defaultdict[int, list[float]](list)
        """By deploy series: the `ts` of its service's samples, and of those that are a rollback's symptom."""

    @property
    def is_needed(self) -> bool:
        return bool(self._facts or self._cut_off or self._speakers)

    @property
    def cited(self) -> list[int]:
        return sorted(one.position for fact in self._facts.values() for one in fact.statements)

    def read(self, entries: list[Entry]) -> None:
        world, samples = self._observations.world, Samples.read(entries)
        if not samples.spans:
            return
        samples = resolved(samples, world)
        firsts, times = zip(*samples.spans, strict=True)
        for row in np.flatnonzero(np.isin(samples.series, [*self._facts, *self._cut_off])).tolist():
            position, series = samples.positions.item(row), samples.series.item(row)
            if not any(one.takes(series, position) for one in self._retractions):
                self._stated[series][position] = Early(
                    position,
                    times[np.searchsorted(firsts, position, "right") - 1],
                    samples.ts.item(row),
                    samples.value.item(row),
                    samples.version_at(row),
                    samples.variant_of_statement(row),
                )
        spoken = np.isin(samples.series, self._speakers) & ~np.isnan(samples.value)
        symptoms = [world.policy.conditions[name] for name in self._observations.deploys.shares]
        for series, ts, value in zip(*(one[spoken].tolist() for one in samples.columns[1:]), strict=True):
            self._sampled[deploys := world.deploy_series_of(series)].append(ts)
            if any(one.signal == world.signal_of(series) and one.fires.met_by(value) for one in symptoms):
                self._bad[deploys].append(ts)

    def apply(self, start: int) -> None:
        """It has been given every entry from position `start` on."""
        observations = self._observations
        for series, fact in self._facts.items():
            observations.facts[series] = self._refolded(series, fact, start)
            if holds_back(series, fact, observations) and self._may_hide_a_series(series, fact, start):
                observations.facts[series] += (fact.doubted(fact.heard),)
        for series in self._cut_off:
            observations.histories.by_series[series] = self._with_earlier_notices(series, start)
        for series in sorted(self._sampled):
            history, dates = observations.histories.by_series[series], self._sampled[series]
            observations.histories.by_series[series] = tuple(_heard(one, dates, start) for one in history)

    def _refolded(self, series: int, fact: facts.Fact, start: int) -> facts.Facts:
        stated, cited = self._stated[series], [one.position for one in fact.statements]
        if not stated.keys() >= set(cited) or (fact.in_doubt and start > 1):
            return (fact,)
        found: facts.Facts = ()
        rules = facts.FactRules(
            {fact.value or 0}, self._observations.world.policy.unknown_after_s, False, 0.0
        )
        for position in sorted(at for at in stated if at >= min(cited, default=0)):
            one = stated[position]
            statement = facts.Statement(one.stated_ts, position, one.sent_ts, one.value)
            found, _ = facts.heard(found, statement, one.variant, 0, rules)
        found = tuple(replace(one, unsure_until=0.0) for one in found)  # Those releases believed every end.
        # Any other origin's labels may hash otherwise today, so a lone series goes to the next to speak.
        is_plain = all(origin_of(one.variant) == Origin.PLAIN != one.variant for one in stated.values())
        return found if fact.in_doubt or len(found) > 1 or (found and is_plain) else (fact,)

    def _may_hide_a_series(self, series: int, fact: facts.Fact, start: int) -> bool:
        """Whether a statement under other labels, which 0.5.0 dropped as a repeat, may lie in what was not
        read. Series that are scraped have spoken since, and a sender with no labels has only one."""
        stated = self._stated[series]
        if fact.statements[0].position >= start or {one.variant for one in stated.values()} in (
            {PLAIN},
            {BARE},
        ):
            return False
        scraped = (at for at, one in stated.items() if origin_of(one.variant) in (Origin.SCRAPE, Origin.RULE))
        return max(scraped, default=0) < start

    def _with_earlier_notices(self, series: int, start: int) -> History:
        """The last may be a revert, or a mere repeat. If the one before it was not read, nobody can tell."""
        world, (before, latest) = self._observations.world, self._observations.histories.by_series[series]
        events = [
            one for at, one in sorted(self._stated[series].items()) if one.version and at < latest.position
        ]
        doubts = tuple(map(VersionFailure, self._observations.deploys.shares))
        if before.position not in self._stated[series]:
            if start > before.position and latest.before:
                latest = replace(latest, before=replace(latest.before, doubted=doubts, is_final=True))
            return before, latest
        # An inventory that was never edited has the version from before every notice.
        is_whole = start == 1 and world.version == 1
        first = world.topology.version_of(world.subject_name(series, "service")) if is_whole else ""
        notices = [DeployNotice(first, -math.inf, 0)]
        notices += [
            DeployNotice(one.version or "", min(one.ts, latest.ts), one.position, one.sent_ts)
            for one in events
        ]
        history, began = notices[:1], notices[0]
        for previous, notice in pairwise([*notices, latest]):
            verdict = Verdict(
                began.version, began.ts, notice.ts, heard=not began.position or None, is_final=True
            )
            if notice is latest and latest.before:
                verdict = replace(verdict, failing=latest.failing, headcounts=latest.before.headcounts)
            elif any(began.ts <= ts < notice.ts for ts in self._bad[series]):
                verdict = replace(verdict, doubted=doubts)
            if not first and began is notices[1]:  # The next deploy may be back to the unknown first version.
                verdict = replace(verdict, doubted=doubts)
            history.append(replace(notice, before=verdict))
            began = began if notice.version == previous.version else notice
        return tuple(history)


def _is_open(notice: DeployNotice) -> bool:
    return notice.before is not None and notice.before.heard is None


def _heard(notice: DeployNotice, dates: list[float], start: int) -> DeployNotice:
    if not (notice.before and _is_open(notice)):
        return notice
    verdict = notice.before
    if any(verdict.start <= ts < verdict.end for ts in dates):
        return replace(notice, before=replace(verdict, heard=True))
    had_reported = min(dates) < verdict.start
    if had_reported or start == 1:
        return replace(notice, before=replace(verdict, heard=not had_reported))
    return notice


async def recall(log: LogClient, recollection: Recollection, end: int, set_aside: Collection[int]) -> None:
    """`end` is the position at which the evidence stands. What the log no longer has is done without."""
    if not recollection.is_needed:
        return

    async def read(entries: Iterable[Entry]) -> None:
        wanted = [one for one in entries if one.index not in set_aside and one.last <= end]
        await asyncio.to_thread(recollection.read, wanted)

    start = end + 1
    with contextlib.suppress(Unavailable):
        while start > max(1, end - EVENTS_MAX):
            first = at = max(1, start - EVENTS_AT_ONCE)
            while at < start:
                await read(entries := await log.entries_at(at, start - at))
                at = entries[-1].last + 1
            start = first
    for position in [at for at in recollection.cited if at < start][-OLDER_ENTRIES_MAX:]:
        with contextlib.suppress(Unavailable):
            await read(await log.entries_at(position, 1))
    await asyncio.to_thread(recollection.apply, start)
