"""How a version stood when it was replaced, by the traces of the instances that ran it.

An instance that has left counts like one that is still there, so it makes no difference whether a notice
comes before its rollout or after. An instance whose last samples may still be on their way is in doubt.
So is one that sent no sample, if another may have fired, or if all the others sent only bad samples.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import takewhile
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import Moment
from galewatch.evidence.deploys.histories import longest_window_s
from galewatch.evidence.deploys.ledger import KEPT_S, Ledger, Stay
from galewatch.evidence.deploys.look_back import look_back_s, metered_since, without_echo
from galewatch.evidence.deploys.releases import (
    UNKNOWN,
    Headcount,
    Notice,
    Proof,
    Shares,
    Verdict,
    failures,
    positions_after_reset,
)
from galewatch.evidence.deploys.stays import WHOLE_SERVICE, Pasts, all_traces, first_heard, opened
from galewatch.evidence.deploys.traces import (
    DROPPED,
    LATE_S,
    MOMENT_S,
    MOMENT_WAITED_S,
    USUAL_SCRAPE_S,
    Standing,
    Trace,
    Word,
    awaited_until,
    continued,
    most_bad_samples,
    word_of,
)
from galewatch.evidence.frames.variants import labels_of
from galewatch.evidence.readings import Readings
from galewatch.native.layouts import FIRING, FORGOTTEN, MIXED
from galewatch.native.table import Rule, Table

_BAD = Standing.UNCLEAR, Standing.FAILING
_LONG_AGO: Moment = -math.inf, 0
_BadTo = dict[tuple[str, int], Proof]
"""By condition and series: the last of `Verdict.unwell`."""
_NO_RUN = 0, 0
"""In place of the positions of a run, for a series that did not fire."""
_AFTERWORD_S = 60.0
"""For so long after the next notice, a healthy sample can show that an instance's bad ones were a spike."""


def _last_heard(stay: Stay) -> float:
    return max((trace.heard for trace in all_traces(stay)), default=-math.inf)


def _reported_until(stay: Stay, end: float) -> bool:
    return any(one.heard + 2 * (one.interval_s or USUAL_SCRAPE_S) >= end for one in all_traces(stay))


class Testimony(NamedTuple):
    """Of one instance, on one condition."""

    word: Word
    awaited_until: float
    keeps_version: bool
    is_dropped: bool = False


class Judge:
    """Of one service, as things stand at one log time."""

    def __init__(
        self, seen: Readings, pasts: Pasts, service: int, ledger: Ledger, shares: Shares, time: float
    ) -> None:
        self._seen, self._ledger, self._shares, self._time = seen, ledger, shares, time
        slots = seen.world.topology.instances_of("service", service).tolist()
        self._after_resets = positions_after_reset(seen.notices(seen.world.catalog.services[service]))
        self._lists_instances = seen.world.topology.lists_instances(service)
        present = [
            replace(
                one,
                since=ledger.joined.get(one.slot, -math.inf),
                passed_at=ledger.passed.get(one.slot, -math.inf),
                early=ledger.early.get(one.slot, {}),
            )
            for one in sorted(pasts.of_instances(slots), key=attrgetter("slot"))
        ]
        self._whole = [pasts.of_service(service)]
        self._own_slots = dict(zip(seen.fleet_instances(slots), slots, strict=True)) | {
            WHOLE_SERVICE: service
        }
        self._stays, successors = present, {one.slot: one for one in present}
        for one in reversed(ledger.departed):
            successors[one.slot] = _with_late_samples(opened(one, seen), successors.get(one.slot))
            self._stays.append(successors[one.slot])
        self._first_since = {slot: one.since for slot, one in successors.items()}
        # The earliest sample that was filed under an instance before it was listed. If it named only a host,
        # it may be of the instance that was there before. Those with early samples are named by their ids.
        firsts = (
            (first_heard([one]), one) for one in self._stays if one.passed_at == -math.inf and not one.early
        )
        self._misfiled_from = min((first for first, one in firsts if first < one.since), default=math.inf)
        self._stays = [self._with_early_samples(one) for one in self._stays]
        self._first_heard = {(one.slot, one.left): first_heard([one]) for one in (*self._stays, *self._whole)}
        self._said: dict[tuple[int, float, str, Moment, Moment], list[Testimony]] = {}
        self.width = len(self._stays)

    def _with_early_samples(self, stay: Stay) -> Stay:
        tables = self._seen.tables.by_condition
        whole = {
            name: continued(early, stay.traces[name], tables[name].rule)
            for name, early in stay.early.items()
            if name in stay.traces
        }
        return replace(stay, traces=stay.traces | whole) if whole else stay

    @cached_property
    def reported(self) -> float:
        return min(self._ledger.reported, first_heard([*self._stays, *self._whole]))

    def verdict(self, first: Notice, notice: Notice, earlier: Sequence[Notice]) -> Verdict:
        """On the time from the notice that began a stint until a later one, which follows `earlier`."""
        bad_to = self._known_bad(first, notice, earlier)
        found = self._verdict_by(self._speakers(first, notice), first, notice, bad_to)
        if first.version == UNKNOWN:
            return self._of_hole(found, notice, earlier)
        if not (newcomers := self._newcomers(first, notice)):
            return found
        return _where_they_agree(found, self._verdict_by(newcomers, first, notice, bad_to))

    def _of_hole(self, found: Verdict, notice: Notice, earlier: Sequence[Notice]) -> Verdict:
        """A hole is empty, and so not `heard`, only if its listed instances still ran the version before.
        Those that fell silent may have given way to others that the inventory never listed."""
        known = next((one.version for one in reversed(earlier) if one.version != UNKNOWN), None)
        listed = [one for one in self._stays if one.version and one.left > found.start]
        if found.heard is not False or not listed:
            return found
        its = [one for one in listed if one.version == known and one.since < found.end]
        if any(one.version not in (known, notice.version) and one.since < found.end for one in listed):
            return replace(found, heard=True)
        if 2 * sum(_reported_until(one, min(found.end, one.left)) for one in its) > len(its):
            return found
        settles_at = found.end + LATE_S
        return replace(found, heard=None, settles_at=settles_at if settles_at > self._time else -math.inf)

    def _newcomers(self, first: Notice, notice: Notice) -> list[Stay]:
        """The entries of `hosts` that came with a deploy, and not with the next. See `newcomers.py`."""
        if self._lists_instances or first.sent_ts is None:
            return []
        shown = (one.time for one in self._ledger.shown if one.version == notice.version != first.version)
        end = min(notice.ts, next((time for time in shown if time > first.ts), math.inf))
        return [
            stay
            for stay in self._stays
            if first.ts <= stay.since <= first.ts + longest_window_s(self._seen.world.policy)
            and stay.since + MOMENT_S < end <= stay.left
        ]

    def _verdict_by(self, speakers: list[Stay], first: Notice, notice: Notice, bad_to: _BadTo) -> Verdict:
        start, end = (first.ts, first.position), (notice.ts, notice.position)
        lists: list[list[Proof]] = [[] for _ in range(9)]
        proofs, unsure, doubts, lasting, unheard, dropped, unwell, well, spiked = lists
        calm_to = dict.fromkeys(self._sampled_conditions(notice.ts), -math.inf)
        counts: defaultdict[tuple[str, str | None], int] = defaultdict(int)
        is_heard, may_be_heard, settles_at = False, False, -math.inf
        for stay in *speakers, *self._whole:
            period, is_its = self._period(stay, start, end), stay.version in (None, first.version)
            unheard_until, is_old = self._awaits_first_sample(stay, start[0], end[0]), False
            for name in stay.traces:
                for word, until, keeps_version, is_dropped in self._testimonies(stay, name, *period):
                    counts[name, stay.version] += 1
                    until, series = max(until, unheard_until), stay.series[name]
                    word = _as_last_seen(word, bad_to.get((name, series)), keeps_version)
                    if stay.version == first.version != notice.version and _is_spike(word):
                        word, told_at = self._afterword(word, stay, name, *period)
                        settles_at = max(settles_at, told_at)
                    if word.standing in _BAD and is_its and not word.is_forgotten:
                        unwell.append(Proof(name, series, word.proof, word.last))
                    fired_ts = word.fired_ts if keeps_version else math.inf
                    proof = Proof(name, series, word.proof, word.dated, stay.version, fired_ts, word.by_alert)
                    if until > self._time or word.standing is Standing.UNCLEAR:
                        (unsure if word.standing is Standing.FAILING else doubts).append(proof)
                        settles_at = max(settles_at, until if until < math.inf else -math.inf)
                        may_be_heard |= is_its
                        if word.standing is Standing.UNCLEAR or until == math.inf:
                            (dropped if is_dropped else lasting).append(proof)
                        if until <= self._time and word.run and not word.is_forgotten:
                            spiked.append(proof)
                    elif word.standing is Standing.FAILING:
                        proofs.append(proof)
                    elif word.standing is Standing.UNHEARD or word.is_retracted:
                        unheard.append(proof)
                    elif word.calm_to > -math.inf:
                        well.append(proof)
                    if keeps_version and word.fired_ts < start[0]:
                        is_old = True
                    elif is_its:
                        is_heard |= word.last > -math.inf and word.standing is not Standing.UNCLEAR
                        if name in calm_to:
                            calm_to[name] = max(calm_to[name], word.calm_to)
            if is_its and not (is_heard or is_old):
                is_heard = any(_has_samples(trace, *period) for trace in stay.signs)
                if (until := self._awaits_signs(stay, period[1][0])) > self._time:
                    may_be_heard, settles_at = True, max(settles_at, until)
        # Where errors come only as alerts, silence is how an instance says that it is well.
        silent = [one for one in unheard if one.condition in calm_to]
        headcounts = tuple(Headcount(*key, count) for key, count in counts.items())
        failing = tuple(failures(proofs, headcounts, self._shares)) if proofs else ()
        noise = _beside_a_well_one(spiked, well)
        doubtful = unsure + doubts, unsure + lasting + dropped, unsure + lasting
        seeming, doubted, lastingly_doubted, doubted_anyway = (
            tuple(one for one in failures(proofs + more, headcounts, self._shares) if one not in failing)
            if more
            else ()
            for more in (
                unsure,
                *(its + _suspects(silent, proofs + its, noise, first.ts) for its in doubtful),
            )
        )
        heard: bool | None = is_heard or not self.reported < first.ts
        may_be_older = first.sent_ts is None and first.version != UNKNOWN  # The inventory gives no date.
        if not heard and (may_be_heard or may_be_older):
            heard = None
        return Verdict(
            first.version,
            first.ts,
            notice.ts,
            failing,
            seeming,
            doubted,
            heard,
            calm_to,
            settles_at if settles_at > self._time and (doubted or heard is None) else -math.inf,
            tuple(proofs) if failing else (),
            headcounts,
            only_waits=bool(doubted) and lastingly_doubted == seeming,
            only_silenced=not doubted_anyway,
            unwell=tuple(unwell) if failing or doubted else (),
        )

    def _known_bad(self, first: Notice, notice: Notice, earlier: Sequence[Notice]) -> _BadTo:
        """By the verdict that the notice has had, and by those at the stint's repeats."""
        repeats = takewhile(lambda one: one.version == first.version and one.ts > first.ts, reversed(earlier))
        # A run that fired under another condition, or maybe before this stint, proves nothing of it.
        unwell = [
            replace(proof, positions=_NO_RUN) if one.before.is_final or one.before.start < first.ts else proof
            for one in (notice, *repeats)
            if one.before
            for proof in one.before.unwell
        ]
        unwell.sort(key=lambda one: one.dated)
        retracted = {series for one in self._ledger.retractions for series in one.series}
        return {(one.condition, one.series): one for one in unwell if one.series not in retracted}

    def _sampled_conditions(self, end: float) -> Iterator[str]:
        """Not those that come only as alerts."""
        for name in self._shares:
            traces = (one for stay in (*self._stays, *self._whole) for one in stay.traces.get(name, ()))
            if any(one.stretches and not one.is_alert and one.stretches[0].first < end for one in traces):
                yield name

    # Which instances

    def _speakers(self, first: Notice, notice: Notice) -> list[Stay]:
        """Each with the traces of only those conditions on which it speaks."""
        cohort = _without_superseded(list(self._cohort(first, notice)), first.version, notice.ts)
        if len(self._shares) < 2:
            return self._speakers_among(cohort, self._stays, first, notice)
        found: dict[tuple[int, float, float], Stay] = {}
        for name in self._shares:
            narrowed = {id(stay): _on_condition(stay, name) for stay in self._stays}
            its = [narrowed[id(stay)] for stay in cohort]
            for stay in self._speakers_among(its, list(narrowed.values()), first, notice):
                other = found.get(key := (stay.slot, stay.since, stay.left), stay)
                is_ready = other.is_ready or stay.is_ready
                found[key] = replace(stay, traces=other.traces | stay.traces, is_ready=is_ready)
        return list(found.values())

    def _speakers_among(
        self, cohort: list[Stay], stays: list[Stay], first: Notice, notice: Notice
    ) -> list[Stay]:
        """The cohort. But instances that have yet to show anything do not outweigh the version's past."""
        period = (first.ts, first.position), (notice.ts, notice.position)
        others: list[Stay] = []
        tried: list[Stay] = []
        new: list[Stay] = []
        for stay in cohort:
            is_its = stay.version in (None, first.version)
            (others if not is_its else new if self._is_untried(stay, *period) else tried).append(stay)

        def standings(stays: list[Stay]) -> set[Standing | None]:
            return {its for stay in stays for its in self._standings(stay, *period)}

        if not new or (agreed := standings(tried)) not in (set(), {Standing.WELL}, {Standing.FAILING}):
            return cohort
        came, chosen, versions = self._came(first), set(map(id, cohort)), {stay.version for stay in new}
        lately = max(came, min(stay.since for stay in new) - LATE_S)
        replaced = [
            stay
            for stay in stays
            if id(stay) not in chosen
            and stay.version in versions
            and lately < stay.left < notice.ts
            and (stay.version or stay.since >= came or stay.left > came + KEPT_S)
            and self._first_heard[stay.slot, stay.left] < math.inf
        ][: len(new)]
        if (
            standings(replaced) == agreed
            if tried
            else not all(self._is_untried(stay, *period) for stay in replaced)
        ):
            tried, new = tried + replaced, new[len(replaced) :]
        if standings(tried) == {Standing.WELL}:  # No first sample is waited for, as of an unready one.
            new = [replace(stay, is_ready=False) for stay in new]
        return [*others, *tried, *new]

    def _came(self, first: Notice) -> float:
        """Since when instances with no listed version have been started on this notice's."""
        shown = (one.time for one in reversed(self._ledger.shown) if one.version == first.version)
        time = next(shown, first.ts)
        return time if time > first.ts - LATE_S > -math.inf else first.ts

    def _standings(self, stay: Stay, start: Moment, end: Moment) -> set[Standing | None]:
        """None for a word that later samples may change."""
        return {
            None if one.awaited_until > self._time else one.word.standing
            for name in stay.traces
            for one in self._testimonies(stay, name, *self._period(stay, start, end))
        }

    def _is_untried(self, stay: Stay, start: Moment, end: Moment) -> bool:
        """Whether it joined under this version, and has had no whole run, bad or healthy."""
        traces = [(name, trace) for name, its in stay.traces.items() for trace in its if not trace.is_alert]
        if stay.since <= start[0] or (not traces and any(trace.stretches for trace in stay.signs)):
            return False
        for one in (its for trace in all_traces(stay) for its in trace.stretches):
            # Once the version's samples are merged with later ones, they may hide a whole run.
            if one.state == FORGOTTEN or (one.leads == MIXED and one.first < end[0] <= one.last):
                return False
        until = min(self._awaits_first_sample(stay, start[0], end[0]), stay.since + USUAL_SCRAPE_S + LATE_S)
        if until > self._time and end[0] - stay.since >= self._run_s:
            return False
        if (standings := self._standings(stay, start, end)) & {None, Standing.FAILING}:
            return False
        tables = self._seen.tables.by_condition
        return Standing.WELL not in standings or all(
            0 < trace.calm_samples < tables[name].rule.samples for name, trace in traces
        )

    @cached_property
    def _run_s(self) -> float:
        """The least time in which one of the service's instances has been seen to send a run's samples."""
        tables = self._seen.tables.by_condition
        runs = (
            (tables[name].rule.samples - 1) * trace.interval_s
            for stay in self._stays
            for name, its in stay.traces.items()
            for trace in its
            if trace.interval_s
        )
        return min(runs, default=0.0)

    def _cohort(self, first: Notice, notice: Notice) -> Iterator[Stay]:
        """Those that ran any other version than the notice's at its date.

        The inventory need not have listed just these at that time. So where they are too few, the number is
        made up by those that the rollout had already replaced, and then by those that were listed late.
        """
        end = notice.ts
        by_version: defaultdict[str | None, list[Stay]] = defaultdict(list)
        for stay in self._stays:
            by_version[stay.version].append(stay)
        size = sum(stay.since < end <= stay.left for stay in self._stays)
        last_size = size or next((stay.among for stay in self._stays if stay.left < end), 0)
        began = min([end, *(one.since for one in by_version.pop(notice.version, ()) if one.since > first.ts)])
        # Until it listed the last of those that had begun to report by then, the inventory was behind.
        begun = (one for one in self._stays if one.early and self._first_heard[one.slot, one.left] < end)
        caught_up = max((one.since for one in begun), default=-math.inf)
        for version, stays in by_version.items():
            lists: list[list[Stay]] = [[], [], [], []]
            there, replaced, new, older = lists
            is_its = version in (None, first.version)
            for stay in stays:
                is_older = not version and stay.left < math.inf and -math.inf < _last_heard(stay) < first.ts
                if not version and end <= stay.left <= caught_up and _last_heard(stay) == -math.inf:
                    is_older = True
                if stay.left < end and not (is_older and stay.since < first.ts):
                    replaced += [stay] * (stay.left > first.ts - LATE_S * (version == first.version))
                elif is_older:
                    older += [stay] * (stay.left >= end)
                elif self._had_spoken(stay, end) or stay.since + USUAL_SCRAPE_S < end:
                    there.append(stay)
                elif stay.since < end + LATE_S * is_its:
                    new.append(stay)
            lately = min(began, replaced[0].left if replaced and not there else began) - LATE_S
            replaced = [stay for stay in replaced if stay.left >= lately]
            replaced.sort(
                key=lambda stay: _last_heard(stay) == -math.inf
            )  # Silence must crowd out no sample.
            most = max((stay.among for stay in replaced), default=0)
            listed = len(there) + len(older) + sum(bool(version) or stay.since < end for stay in new)
            wanted = max(len(there), min(size, max(listed, most)) if there else max(min(size, listed), most))
            if not is_its:  # The service may have shrunk since it ran that version.
                wanted = max(len(there), min(wanted, last_size))
            candidates = [*there, *replaced, *sorted(new, key=lambda stay: stay.since), *older]
            while twice := self._counted_twice(candidates[:wanted], first, notice):
                candidates = [stay for stay in candidates if id(stay) not in twice]
            yield from candidates[:wanted]

    def _counted_twice(self, stays: list[Stay], first: Notice, notice: Notice) -> set[int]:
        """The ids of those that left while failing, and whose successors are here and failing too. Such a
        pair held one place, so it cannot also fill that of an instance which was added."""
        if not (gone := [stay for stay in stays if stay.left < notice.ts]):
            return set()
        period, ends = ((first.ts, first.position), (notice.ts, notice.position)), {one.left for one in gone}

        def fails(stay: Stay) -> bool:
            words = (self._testimonies(stay, name, *self._period(stay, *period)) for name in stay.traces)
            return any(one.word.standing is Standing.FAILING for its in words for one in its)

        heirs = Counter(stay.since for stay in stays if stay.left > stay.since in ends and fails(stay))
        twice = set()
        for stay in gone:
            if heirs[stay.left] and fails(stay):
                heirs[stay.left] -= 1
                twice.add(id(stay))
        return twice

    def _had_spoken(self, stay: Stay, end: float) -> bool:
        """Samples from before it got its version or its name are those of an earlier stay, which has its own
        place in the count."""
        return max(self._first_heard[stay.slot, stay.left], self._own_from(stay)[0]) < end

    def _own_from(self, stay: Stay) -> Moment:
        if stay.version is None:
            return _LONG_AGO
        start = (stay.since, 0) if stay.since > self._first_since[stay.slot] else _LONG_AGO
        return max(start, (stay.passed_at, 0))

    def _period(self, stay: Stay, start: Moment, end: Moment) -> tuple[Moment, Moment]:
        """In which its samples count. One with a listed version ran that whatever the notices say."""
        if stay.version is not None:
            was_listed_late = start[0] > -math.inf and stay.since + USUAL_SCRAPE_S > end[0]
            if was_listed_late and not self._first_heard[stay.slot, stay.left] < end[0]:
                end = end[0] + LATE_S, 0  # Its earlier samples found no series.
            start = self._own_from(stay)
        return start, min(end, (stay.left, 2**62))

    def _awaits_first_sample(self, stay: Stay, start: float, end: float) -> float:
        """Until when, if a new instance of a service that reports has yet to. Infinity if it was listed so
        late that its samples may have found no series."""
        if not (stay.is_ready and start + MOMENT_S < end and self.reported < start):
            return -math.inf
        if stay.since == -math.inf or self._first_heard[stay.slot, stay.left] < math.inf:
            return -math.inf
        was_late = stay.since > max(start + MOMENT_S, end - USUAL_SCRAPE_S)
        late_s = min(LATE_S, self._seen.world.policy.unknown_after_s)
        return math.inf if was_late else stay.since + USUAL_SCRAPE_S + late_s

    def _awaits_signs(self, stay: Stay, end: float) -> float:
        """Until when, if only other signals can show that it ran, as where its errors come as alerts."""
        if not stay.signs or any(trace.heard > -math.inf for its in stay.traces.values() for trace in its):
            return -math.inf
        rule = Rule(unknown_after_s=self._seen.world.policy.unknown_after_s)
        return awaited_until(Word(Standing.UNHEARD), max(stay.signs, key=lambda one: one.heard), rule, end)

    # What each says

    def _testimonies(self, stay: Stay, condition: str, start: Moment, end: Moment) -> list[Testimony]:
        if (key := (stay.slot, stay.left, condition, start, end)) not in self._said:
            self._said[key] = list(self._testify(stay, condition, start, end))
        return self._said[key]

    def _testify(self, stay: Stay, condition: str, start: Moment, end: Moment) -> Iterator[Testimony]:
        """One, or one for each pod that telemetry named in the instance's place towards the end."""
        table: Table = self._seen.tables.by_condition[condition]
        series, traces, rule = stay.series[condition], stay.traces[condition], table.rule
        retractions = [one for one in self._ledger.retractions if series in one.series]
        by_pod: defaultdict[int, list[tuple[Word, Trace]]] = defaultdict(list)
        back_s = look_back_s(self._seen.world.policy, condition)
        after_reset = self._after_resets.get(start, range(0))
        for trace in traces:
            is_pod = stay.version is None and (stay.is_named or trace.pod > 0)
            keeps_state = is_pod or not rule.is_reset_by_deploy
            word = word_of(trace, rule, start, end, keeps_state, retractions, after_reset)
            if not keeps_state and self._inherits_an_older_failure(word, stay, trace, condition, start):
                own = Standing.WELL if word.calm_to > -math.inf else Standing.UNCLEAR
                is_silent = trace.heard == -math.inf
                word = Word(Standing.UNHEARD) if is_silent else Word(own, word.last, word.calm_to, word.run)
            if back_s and word.standing is Standing.FAILING:
                since, run = word.dated - back_s, (word.dated, word.last)
                if (slot := self._own_slots.get(stay.slot)) is not None:
                    since = max(since, metered_since(self._seen, condition, slot, trace, run))
                word = without_echo(word, trace, since, start[0], is_pod)
            if word.standing > Standing.UNHEARD:
                by_pod[trace.pod].append((word, trace))
        newest = max(traces, key=lambda trace: trace.heard, default=Trace(()))
        if not by_pod:
            yield Testimony(
                unheard := Word(Standing.UNHEARD), awaited_until(unheard, newest, rule, end[0]), False
            )
            return
        last = max(word.last for its in by_pod.values() for word, _ in its)
        words = {pod: _worst(its) for pod, its in by_pod.items()}
        pods = [pod for pod, (word, trace) in words.items() if not _had_gone(word, trace, rule, last)]
        pods = pods or [max(words, key=lambda pod: words[pod][0].last)]
        for pod in [pod for pod in pods if pod > 0] or [max(pods)]:
            word, trace = words[pod]
            until = awaited_until(word, trace, rule, end[0]) if newest.heard < end[0] else -math.inf
            is_overdue = word.standing is Standing.WELL and until > max(stay.left, end[0] + MOMENT_WAITED_S)
            if is_overdue and (stay.is_lost or self._misfiled_from < stay.left):
                until = math.inf  # Its last samples may be known only by names that left with it.
            yield Testimony(word, until, stay.version is None and (stay.is_named or pod > 0), pod == DROPPED)

    def _afterword(
        self, word: Word, stay: Stay, condition: str, start: Moment, end: Moment
    ) -> tuple[Word, float]:
        """For an instance with a listed version whose few samples before `end` were all bad. It was well if
        a healthy one followed on that version. Also the log time until which that may yet be shown.

        The inventory may lag, so a sample is surely of that version only once it is `LATE_S` old, and the
        instance's id has not been listed again."""
        if not stay.id or self._listed_until[stay.id] > stay.left:
            return word, -math.inf
        last = min(stay.left, end[0] + _AFTERWORD_S)
        sure_to = min(last, self._time - LATE_S)
        stretches = (one for trace in stay.traces[condition] for one in trace.stretches)
        has_fired = any(one.state in (FIRING, FORGOTTEN) and one.first <= sure_to for one in stretches)
        if sure_to > end[0] and not has_fired:
            later = self._testimonies(stay, condition, start, (sure_to, 2**62))
            if all(one.word.standing is Standing.WELL for one in later):
                return Word(Standing.WELL, word.last, word.last), -math.inf
        return word, last + LATE_S if last > end[0] else -math.inf

    @cached_property
    def _listed_until(self) -> dict[str, float]:
        """By id: when its newest stay ended."""
        return {one.id: one.left for one in sorted(self._stays, key=attrgetter("left"))}

    def _inherits_an_older_failure(
        self, word: Word, stay: Stay, trace: Trace, condition: str, start: Moment
    ) -> bool:
        """Whether it fails only in the place of instances that fired before `start`, and that together with
        it have had too few bad samples since to make a run."""
        if word.standing is not Standing.FAILING or trace.fired_ts >= min(start[0], trace.born):
            return False
        line, came = [trace], {stay.since}
        for one in self._stays:  # Those that have left are in order, the last first.
            its = one.traces.get(condition, ()) if one.left in came else ()
            if passed_on := [each for each in its if each.fired_ts == trace.fired_ts]:
                line += passed_on
                came.add(one.since)
        is_whole = any(one.born <= one.fired_ts for one in line) and not any(one.is_alert for one in line)
        bad = sum(most_bad_samples(one.stretches, start) for one in line if one.heard > -math.inf)
        return is_whole and bad < self._seen.tables.by_condition[condition].rule.samples


def _as_last_seen(word: Word, known: Proof | None, keeps_version: bool) -> Word:
    """Merging a trace's stretches undoes nothing that a verdict saw in them."""
    if not (known and word.is_blurred and word.calm_to <= known.dated):
        return word
    if known.positions == _NO_RUN or keeps_version:
        return Word(Standing.UNCLEAR, word.last)
    return Word(Standing.FAILING, word.last, proof=known.positions, dated=known.dated)


def _is_spike(word: Word) -> bool:
    return word.standing is Standing.UNCLEAR and word.run > 0 and not word.is_forgotten


def _worst(variants: list[tuple[Word, Trace]]) -> tuple[Word, Trace]:
    """One server of an HA pair may have seen only bad samples of a series that the other saw well."""
    well = {labels_of(trace.variant) for word, trace in variants if word.standing is Standing.WELL}
    telling = (
        (word, trace)
        for word, trace in variants
        if word.standing is not Standing.UNCLEAR or word.is_forgotten or labels_of(trace.variant) not in well
    )
    return max(telling, key=lambda one: one[0].rank)


def _beside_a_well_one(spiked: list[Proof], well: list[Proof]) -> set[Proof]:
    """Of instances whose samples were all bad, and too few to fire. Such a one stays in doubt itself, but
    casts none on silent instances if another of its version was well."""
    served = {(one.condition, one.version) for one in well} if spiked else ()
    return {one for one in spiked if (one.condition, one.version) in served}


def _suspects(silent: list[Proof], unwell: list[Proof], noise: set[Proof], start: float) -> list[Proof]:
    """Instances that sent no sample may have been failing, if another of their version was or may have been.
    A pod that has fired since before `start` ran an older one."""
    versions: defaultdict[str, set[str | None]] = defaultdict(set)
    for one in unwell if silent else ():
        if one.fired_ts >= start and one not in noise:
            versions[one.condition].add(one.version)
    return [
        one
        for one in silent
        if (its := versions[one.condition]) and (one.version is None or its & {one.version, None})
    ]


def _without_superseded(cohort: list[Stay], version: str, end: float) -> list[Stay]:
    """A service may change between listing versions and listing none, as when pods take the place of its
    `hosts`. Those that never reported, and had left when the others came, are not further instances."""
    came = {
        its: max((one.since for one in cohort if one.version == its and one.since < end), default=-math.inf)
        for its in (None, version)
    }
    superseded_by = {None: came[version], version: came[None]}
    return [
        one
        for one in cohort
        if one.left > superseded_by.get(one.version, -math.inf) or _last_heard(one) > -math.inf
    ]


def _where_they_agree(by_all: Verdict, by_newcomers: Verdict) -> Verdict:
    """The rest is in doubt. One that either never served or was failing is passed over all the same."""
    theirs = by_newcomers.failing + by_newcomers.doubted
    standards = {(one.condition, one.share) for one in theirs}
    failing = tuple(
        one for one in by_all.failing if not by_newcomers.heard or (one.condition, one.share) in standards
    )
    failed = {(one.condition, one.share) for one in failing}
    more = [one for one in by_all.failing + theirs if (one.condition, one.share) not in failed]
    heard = None if by_all.heard and not (by_newcomers.heard or failing) else by_all.heard
    if not more and heard == by_all.heard:
        return by_all
    return replace(
        by_all,
        failing=failing,
        doubted=tuple(dict.fromkeys([*by_all.doubted, *more])),
        heard=heard,
        settles_at=max(by_all.settles_at, by_newcomers.settles_at),
        proofs=by_all.proofs if failing else (),
        only_waits=False,
    )


def _on_condition(stay: Stay, condition: str) -> Stay:
    return replace(stay, traces={name: its for name, its in stay.traces.items() if name == condition})


def _had_gone(word: Word, trace: Trace, rule: Rule, last: float) -> bool:
    """Whether a pod had missed three scrapes by the last sample of another in the same place."""
    interval_s = max(trace.interval_s, rule.scrape_s) or USUAL_SCRAPE_S
    return not trace.is_alert and word.last + 3 * interval_s < last


def _has_samples(trace: Trace, start: Moment, end: Moment) -> bool:
    return not trace.is_alert and any(
        one.samples_within(start[0], end[0])
        for one in trace.stretches
        if _LONG_AGO < (one.first, one.position) < end and (one.last, one.position) >= start
    )


def _with_late_samples(stay: Stay, successor: Stay | None) -> Stay:
    """Once another instance has its name, its late samples are filed under that one."""
    if successor is None:
        return stay
    traces = dict(stay.traces)
    for name, its in stay.traces.items():
        heard = max((trace.heard for trace in its), default=-math.inf)
        later = successor.traces.get(name, ())
        if any(heard < one.last and one.first < stay.left for trace in later for one in trace.stretches):
            traces[name] = list(later) if first_heard([successor]) <= heard else [*its, *later]
    return replace(stay, traces=traces)
