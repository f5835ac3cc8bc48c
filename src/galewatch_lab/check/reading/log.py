"""The whole log in about nine bytes an entry, with the evidence and the records that are worth replaying."""

from bisect import bisect_left, bisect_right, insort
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.errors import InvalidInput
from galewatch_lab.check.api import (
    Change,
    Configure,
    Culprit,
    Enlist,
    Join,
    Note,
    Patch,
    Report,
    Retract,
    Service,
    SourceNote,
    Stop,
    machine_of,
)
from galewatch_lab.check.fleet import Series
from galewatch_lab.check.policy import Policy, Signal
from galewatch_lab.check.promises import Check, Findings
from galewatch_lab.check.reading.clock_steps import Tick, steps_among
from galewatch_lab.check.reading.contents import Contents
from galewatch_lab.check.reading.controls import AGENT, Orders
from galewatch_lab.check.reading.edits import Edits
from galewatch_lab.check.reading.incidents import Incidents
from galewatch_lab.check.reading.readers import Meters, Readers
from galewatch_lab.check.reading.scan import (
    SAMPLE,
    Columns,
    Notice,
    Sample,
    Samples,
    Stray,
    Wanted,
    in_series_order,
    scan,
)
from galewatch_lab.check.reading.sieve import Sieve
from galewatch_lab.check.record import ActionRead, DecisionsRead, OperatorRequest, Record, SetAside, Telemetry

LOG_TIME_ERROR_S = 0.5
ROUNDING_S = 1e-6
"""Unix times as floats are this coarse."""
_A_CHANGE = Change(Patch(), None, 0)
"""Stands for each change among the notes. `Edits` has the patches, and a second copy would take gigabytes."""


class Unplaced(NamedTuple):
    """A sample that came while its instance was not listed."""

    date: float
    position: int
    value: float


def _has_other_versions(old: Service, new: Service) -> bool:
    """Whether the service was given another version, or one of its instances was in place."""
    versions = {instance.id: instance.version for instance in old.instances or ()}
    return old.version != new.version or any(
        versions.get(instance.id, instance.version) != instance.version for instance in new.instances or ()
    )


def _without(page: Columns, entry: SetAside) -> Columns:
    """The entry stays in the log, and says only its facts and deploys. The gates' stop takes its place."""
    gone = range(entry.first, entry.first + entry.count)
    notes = [each for each in page.notes if each[0] not in gone]
    if entry.stops and page.positions[0] <= entry.first <= page.positions[-1]:
        insort(notes, (entry.first, Stop(True, author=AGENT)), key=lambda each: each[0])
    return replace(
        page,
        samples=page.samples[~np.isin(page.samples["position"], gone)],
        strays=[each for each in page.strays if each.position not in gone],
        notes=notes,
    )


class Log:
    """Position 0 stands for the empty prefix. An outline of the log gives one with no series or samples."""

    def __init__(self, record: Record, workers: int, findings: Findings) -> None:
        self.head = 0
        self.notices: list[Notice] = []
        self.unplaced: dict[tuple[str, str, str | None], list[Unplaced]] = defaultdict(list)
        """By service, signal, and instance or else host, and then by date."""
        self.inventory = record.run.inventory
        self.edits = Edits(record)
        self._form = record.run.log
        self.series = Series([] if self._form == "outline" else self.edits.patches, self.edits.policies)
        self.contents = Contents()
        self.labels: dict[int, dict[str, str]] = {0: {}}
        """Of each variant."""
        self.blurred: dict[int, list[float]] = {}
        """By position: the samples of rates that may have any of several values."""
        self._readers = Readers(self.edits.policies)
        self._meters = Meters(record.run.policy, record.all(Telemetry))
        routed = self._readers.names
        blocks = [block for block in self.series.blocks.values() if block.signal not in routed]
        noticed = {
            name for p in self.edits.policies for name, signal in p.signals.items() if signal.role != "sample"
        }
        # Entries are stamped in bulk, so times are kept only where they change.
        self._stamped_at = [0]
        self._stamps = [-np.inf]
        self._page_starts = [0]
        self.round_ends: list[int] = []
        sieve = Sieve(self.series, self.edits.policies)
        sieve.keep_all(self._of_failed_or_vetoed_actions(record))
        notes: list[tuple[int, Note]] = []
        ticks: list[Tick] = []
        set_aside = record.all(SetAside)
        of_sites = frozenset(
            signal.metric or name
            for policy in self.edits.policies
            for name, signal in policy.signals.items()
            if signal.of == "site"
        )
        wanted = Wanted(blocks, noticed - routed, routed, self._form == "whole", of_sites)
        for page in scan(wanted, record.log, workers):
            if not len(page.positions):
                continue
            if not self._extend(page, findings):
                break
            for entry in set_aside:
                page = _without(page, entry)
            self._page_starts.append(int(page.positions[0]))
            self.contents.note_records(page)
            if self._form == "outline":
                self._follow_outline(page)
            else:
                sieve.add(*self._follow_edits(page))
            if self._form == "whole":
                self.contents.note_hashes(page)
            self.labels |= page.labels
            self.notices += page.notices
            self.round_ends += page.round_ends
            notes += ((at, _A_CHANGE if isinstance(note, Change) else note) for at, note in page.notes)
            ticks += page.ticks
        for page in scan(
            Wanted([], set(), set(), True, of_sites), record.sample, workers if record.sample else 1
        ):
            self._compare_with_outline(page, findings)
            self.contents.note_hashes(page)
        self.notes = notes
        self.samples, self.may_lapse = sieve.finish(self._stamps[-1])
        self._readers.finish(findings)
        self.copies = self._readers.copies
        self.first_heard = sieve.first_heard
        steps = list(steps_among(ticks, self.time_at))
        self.incidents = Incidents(record, self.edits, self.round_end)
        self.orders = Orders(
            record,
            notes,
            self.edits,
            self.incidents,
            self.time_at,
            lambda time: self.round_end(self.first_at(time)),
            steps,
        )
        self._round_results: dict[tuple[str, int], str] = {}
        for (action, position), outcome in self.orders.results.items():
            if outcome in ("done", "failed", "refused", "overruled"):
                self._round_results.setdefault((action, self.round_end(position)), outcome)
        self.retractions = self.orders.retractions
        self.reports = [
            (position, Enlist(note.founders) if isinstance(note, Configure) else note)
            for position, note in notes
            if isinstance(note, Configure | Enlist | Join | Report)
        ]
        self._recoveries = [(at, note) for at, note in notes if isinstance(note, Report) and note.recoveries]

    @property
    def stamps(self) -> list[tuple[int, float]]:
        """Each position at which log time moves, with the time from there on."""
        return list(zip(self._stamped_at[1:], self._stamps[1:], strict=True))

    @property
    def has_routed_signals(self) -> bool:
        return bool(self._readers.names)

    def _follow_outline(self, page: Columns) -> None:
        for position, note in page.notes:
            if isinstance(note, SourceNote | Configure):
                self.edits.follow_sources(position, self.time_at(position), note)
            if isinstance(note, Configure | Change):
                self.edits.read(position, note)

    def _compare_with_outline(self, page: Columns, findings: Findings) -> None:
        first, count = int(page.positions[0]), len(page.positions)
        stamps = slice(
            bisect_right(self._stamped_at, first) - 1, bisect_left(self._stamped_at, first + count)
        )
        since = np.searchsorted(self._stamped_at[stamps], page.positions, "right") - 1
        findings.expect(
            Check.SAME_LOG,
            np.array_equal(page.positions, np.arange(first, first + count))
            and np.array_equal(page.positions[~page.is_event], self.contents.records_among(first, count))
            and np.array_equal(page.times, np.take(self._stamps[stamps], since)),
            lambda: f"the {count} entries from {first} on differ from the log's outline",
        )

    def _of_failed_or_vetoed_actions(self, record: Record) -> list[int]:
        """Lists the series that actions on their targets rest on.

        Even healthy samples tell when such an action may be taken again.
        """
        views = (read.view for read in record.all(ActionRead))
        ended = {view.id for view in views if view and view.state in ("failed", "cancelled")}
        actions = (decision.action for read in record.all(DecisionsRead) for decision in read.decisions)
        asked = {(action.kind, action.target) for action in actions if action and action.id in ended}
        asked |= {(request.kind, request.target) for request in record.all(OperatorRequest)}
        kinds = [(policy, *named) for policy in self.edits.policies for named in policy.actions.items()]
        numbers = []
        for of in "host", "tenant", "service":
            names = {name for _, name, kind in kinds if kind.target == of}
            read = (policy.conditions_of(*kind.when) for policy, _, kind in kinds if kind.target == of)
            signals = {condition.signal for conditions in read for condition in conditions}
            numbers += self.series.of_id({target for name, target in asked if name in names}, signals)
        return numbers

    def _follow_edits(self, page: Columns) -> tuple[Samples, NDArray[np.bool_]]:
        """Returns its samples, and which series an edit or a deploy bears on."""
        edited, placed = np.zeros(self.series.count, np.bool_), list[Sample]()
        strays = [(stray.position, stray) for stray in page.strays]
        for position, item in sorted([*page.notes, *strays], key=lambda pair: pair[0]):
            if isinstance(item, SourceNote | Configure):
                self.edits.follow_sources(position, self.time_at(position), item)
            if isinstance(item, Stray):
                placed += self._place(item, page.notices)
            elif isinstance(item, Retract):
                signal = self.edits.policy_at(position).signals.get(item.signal)
                if signal and (signal.rate_s or signal.pattern):
                    raise InvalidInput(
                        f"the checker cannot judge a retraction of a rate or a pattern: {item}"
                    )
                edited[self.series.retracted(item)] = True
            elif isinstance(item, Configure | Change) and (done := self.edits.read(position, item)):
                edit, touched = done
                if touched and self._readers.names:
                    self._meters.forget(self.series.named(touched.left))
                if edit.policy:
                    edited |= self._reread(self.edits.policy_at(position - 1), edit.policy)
                if not touched:
                    continue
                edited[self.series.named(touched.joined)] = True
                for old in touched.replaced.values():
                    if _has_other_versions(old, self.edits.fleet.services[old.id]):
                        edited[self.series.of_service(old.id)] = True
        for notice in page.notices:
            if notice.event.service:
                edited[self.series.of_service(notice.event.service)] = True
        samples = page.samples
        if placed:
            samples = in_series_order(np.concatenate([samples, np.array(placed, SAMPLE)]))
        return self._without_early_ones(samples), edited

    def _without_early_ones(self, samples: Samples) -> Samples:
        """Drops the samples of a site that came before its stand-in."""
        for block in (block for block in self.series.blocks.values() if block.of == "site"):
            for number in block.numbers:
                added_at = self.edits.stand_ins_at.get(str(self.series.name_of(number)[1]), self.head + 1)
                samples = samples.compress((samples["series"] != number) | (samples["position"] > added_at))
        return samples

    def _reread(self, old: Policy, new: Policy) -> NDArray[np.bool_]:
        """Marks the series that a new policy may read otherwise. Its rules and thresholds reach only some."""
        others = msgspec.structs.replace(new, rules=old.rules, conditions=old.conditions)
        marks = np.full(self.series.count, others != old)
        differing = {condition for _, condition in old.conditions.items() ^ new.conditions.items()}
        for block in self.series.blocks.values():
            if any(condition.any or condition.signal == block.signal for condition in differing):
                marks[block.numbers.start : block.numbers.stop] = True
        return marks

    def _place(self, stray: Stray, notices: list[Notice]) -> Iterator[Sample]:
        """Gives it as a sample, or adds it to the notices, or neither if it counts for nothing."""
        (position, time, event), fleet = stray, self.edits.fleet
        policy, is_routed = self.edits.policy_at(position), event.signal in self._readers.names
        if is_routed and not self._readers.counts(position, event):
            return
        signal = policy.signals[event.signal] if is_routed else Signal("instance")
        if signal.role != "sample":
            notices.append(Notice(position, event))
        elif (name := fleet.named_by(event, signal.of)) and self.series.has(signal.of, name):
            number = self.series.number(event.signal, signal.of, name)
            values, variant = self._meters.measure(signal, policy, number, stray)
            self.labels.setdefault(variant, event.labels or {})
            if len(values) > 1:
                self.blurred[position] = values
            if values:
                yield position, number, values[0], event.ts, time, variant
        elif (
            signal.of == "instance"
            and event.service
            and (event.instance or event.host not in fleet.hosts_of(event.service))
        ):
            sample = Unplaced(event.ts, position, np.nan if event.value is None else event.value)
            insort(self.unplaced[event.service, event.signal, event.instance or event.host], sample)

    def all_kept_from(self, position: int) -> int:
        """For a deploy's notice there: from where on the sieve dropped none of its service's samples."""
        return self._page_starts[bisect_right(self._page_starts, position) - 1]

    def _extend(self, page: Columns, findings: Findings) -> bool:
        expected = (
            page.positions if self._form == "slice" else self.head + 1 + page.counts.cumsum() - page.counts
        )
        steps = np.diff(page.times, prepend=self._stamps[-1])
        wrong = (page.positions != expected) | (steps < 0)
        at = int(np.argmax(wrong))
        if not findings.expect(
            Check.LOG_DENSE,
            not wrong.any(),
            lambda: f"entry {expected[at]} has position {page.positions[at]}, and time moves by {steps[at]}",
        ):
            return False
        self._stamped_at += page.positions[steps > 0].tolist()
        self._stamps += page.times[steps > 0].tolist()
        self.head = int(expected[-1] + page.counts[-1] - 1)
        return True

    def recovered_at(self, culprit: Culprit | None, since: int) -> float:
        """When a second machine had said that this cause is over, after that position."""
        machines = set()
        for position, report in self._recoveries:
            if position > since and any(each.culprit == culprit for each in report.recoveries):
                machines.add(machine_of(report.worker))
                if len(machines) > 1:
                    return self.time_at(position)
        return np.inf

    def round_end(self, position: int) -> int:
        """Of the round that holds this position, or one past the head."""
        index = bisect_left(self.round_ends, position)
        return self.round_ends[index] if index < len(self.round_ends) else self.head + 1

    def result_ruled_at(self, action: str, position: int) -> str | None:
        """What was reported there, or in the round that ended there. After a failure, gates rule at once."""
        return self.orders.results.get((action, position)) or self._round_results.get((action, position))

    def time_at(self, position: int) -> float:
        return self._stamps[bisect_right(self._stamped_at, max(position, 0)) - 1]

    def first_at(self, time: float) -> int:
        """The first position whose time is at least `time`, or one past the head."""
        index = bisect_left(self._stamps, time)
        return self._stamped_at[index] if index < len(self._stamps) else self.head + 1
