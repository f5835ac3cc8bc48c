"""Folds events into conditions, facts and deploy notices. The gate and each replica keep their own.

This puts the parts together, and takes events, edits and time to each. None of them knows of it.

Invariants:
- The result depends on the events and their order, never on how they were cut into runs.
- `save` gives the same bytes for the same log, whether or not the state was restored on the way.
- What a checkpoint may still be encoding is replaced, and never changed in place.
"""

import contextlib
import weakref
from bisect import bisect_left
from collections import deque
from collections.abc import Callable, Container, Iterator
from typing import TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from galewatch.evidence import fleet, sums
from galewatch.evidence.changes import Changes, Watcher
from galewatch.evidence.clusters import Clusters
from galewatch.evidence.conditions import edits, labels, signal_changes
from galewatch.evidence.conditions.conditions import ConditionReading, State
from galewatch.evidence.conditions.signs_of_life import awaited_targets, surveyed_signs
from galewatch.evidence.conditions.tables import Tables
from galewatch.evidence.deploys.census import Censuses
from galewatch.evidence.deploys.storage.histories import Histories
from galewatch.evidence.deploys.storage.holes import Hole
from galewatch.evidence.deploys.updates import backlog
from galewatch.evidence.deploys.updates.deploys import Deploys
from galewatch.evidence.deploys.updates.floods import Floods
from galewatch.evidence.deploys.updates.moves import Moves
from galewatch.evidence.deploys.updates.rollouts import Rollouts, bears_on_versions
from galewatch.evidence.exporters import Exporters, tell_rows
from galewatch.evidence.facts.absent import Absentees
from galewatch.evidence.facts.book import FactBook
from galewatch.evidence.facts.early import WaitingRoom
from galewatch.evidence.facts.facts import Facts
from galewatch.evidence.fleet import FleetView
from galewatch.evidence.frames.resolver import Resolver
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.rations import Rations
from galewatch.evidence.readings import Readings
from galewatch.evidence.retraction import Retraction, retract_from
from galewatch.evidence.statements import Statements, by_signal
from galewatch.evidence.stored.capture import Capture
from galewatch.evidence.stored.numbers import SAME, FleetNumbers
from galewatch.evidence.stored.observed import COMMON, OBSERVED_BULK, Observed
from galewatch.evidence.surveys import FleetSurveyor
from galewatch.native.fold import CHANGED, KEEP_LABELS, LATECOMER, REVISED, SCRAPED, STATEMENT, Fold
from galewatch.native.library import Integers
from galewatch.policy.catalog import STRAY, lengthened
from galewatch.policy.partitions import PARTITIONS
from galewatch.policy.schema import Subject, Target
from galewatch.policy.sites.names import split_entry
from galewatch.policy.topology import Touched
from galewatch.policy.world import World

__all__ = ["OBSERVED_BULK", "ConditionReading", "Observations", "Observed", "State", "Watcher"]

T = TypeVar("T")

_BEYOND_ALL = 2**63 - 1


class Observations(Readings):
    def __init__(
        self,
        world: World,
        watcher: Watcher,
        gives_hints: bool = False,
        numbers: FleetNumbers = SAME,
        stands_alone: bool = True,
        partitions: Container[int] = range(PARTITIONS),
    ) -> None:
        """`numbers` is for a world that is only a slice of the fleet. A fold that `stands_alone` goes by its
        own surveys, and any other is given the whole fleet's. It awaits the services of its `partitions`."""
        self._partitions, self._has_late_view = partitions, False
        """The second is true from `share` until `expire`, which comes in the same round."""
        self.rations, self.stands_alone = Rations(), stands_alone
        super().__init__(Tables(world, gives_hints), self.rations, numbers)
        self._observations: Readings = weakref.proxy(
            self
        )  # A cycle would keep the tables until a full collection.
        self._exporters, self._surveyor = Exporters(), FleetSurveyor(self.rations, stands_alone)
        self._changes = Changes(self._observations, watcher, self._exporters)
        self.clusters = Clusters(self._observations)
        self._waiting, self._absent = WaitingRoom(self.rations), Absentees(self.rations)
        self._equip(FactBook(world, self._exporters))
        self._surveyor.go_by(FleetView(), self.tables)

    def _equip(self, book: FactBook) -> None:
        """Makes the parts that last as long as a policy."""
        policy, observations, changes = self.world.policy, self._observations, self._changes
        self._book, self.facts, self.deploys = book, book.facts, Deploys(observations, changes)
        self._moves = Moves(observations, self.deploys)
        self._statements = Statements(
            observations, changes, book, self.deploys, self._waiting, self._absent, self._partitions
        )
        wanted_clear = {
            policy.conditions[premise.condition].signal
            for action in policy.actions.values()
            for premise in action.when
            if premise.state == "clear" and action.undoes is None
        }
        self._wanted_clear: dict[Subject, list[str]] = {}
        """The signals that some action other than an undo wants clear, by the sort of their subjects."""
        self._stated_signals: dict[Subject, list[str]] = {}
        """The signals of facts and deploys, by the sort of their subjects."""
        for signal, declared in policy.signals.items():
            if signal in wanted_clear:
                self._wanted_clear.setdefault(declared.of, []).append(signal)
            if declared.role != "sample":
                self._stated_signals.setdefault(declared.of, []).append(signal)
        self.changed = lengthened(self.changed, self.world.catalog.size, 0)
        self._count_afresh()

    def _count_afresh(self) -> None:
        self.censuses = self._changes.censuses = Censuses(self._observations)
        self._exporters.watch_all_rows(self.tables)
        self.clusters.review()

    # Conditions

    def variants(self, series: int, condition: str) -> list[labels.Variant]:
        """Each of a series' variants by itself, such as a host's disks. Those that fire have their labels."""
        if condition in self.tables.unions:
            return [variant for one in self.members(series, condition) for variant in self.variants(*one)]
        table, slot = self.tables.by_condition[condition], self.tables.slots.item(series)
        return labels.variants_of(self._changes.labels.get(series, ()), table, slot, self.time)

    def recovery_is_unproven(self, series: int, time: float, condition: str = "") -> bool:
        """Whether it has a resolved alert that cannot support an undo yet. Alertmanager also says "resolved"
        when the subject has died, so it must stay resolved, and the subject must have sent samples since."""
        return self._surveyor.signs.recovery_is_unproven(
            self.tables, series, self._any_reading(series, time, condition), time
        )

    # Silence

    def expire(self, time: float, position: int, survey: FleetView | None = None) -> None:
        """Moves `time` on, and tells the watcher of the series which that changes. A worker brings its gate's
        `survey`, if there is a new one."""
        is_surveyed = bool(survey) or fleet.is_due(self.world.policy, self.time, max(time, self.time))
        if survey or (self.stands_alone and is_surveyed):
            self.share(survey or self.survey(), time)
        is_surveyed, self._has_late_view = is_surveyed or self._has_late_view, False
        self.time = max(float(time), self.time)
        changed = self._book.review(self.time, self._is_in_touch)
        self.rosters.call_roll(self.tables, self.time)
        changed.update(self.tables.expire(self.time, position))
        for name, table in self.tables.of_silence.items() if is_surveyed else ():
            since = self._surveyor.silent_since(name, self.tables, self.time)
            series = self.world.series[self.world.policy.conditions[name].signal]
            changed.update(series[table.take_silence(since, self.time, position)].tolist())
        if changed:
            self._changes.note_all(changed, position)
        self.deploys.review(self.time, position)
        self.histories.tidy(self.time)

    def held_up(self, time: float) -> list[int]:
        """As `FleetSurveyor.overdue_and_held_up`."""
        return self._surveyor.overdue_and_held_up(self.tables, time)

    def _is_in_touch(self, series: int, since: float) -> bool:
        return self._surveyor.signs.is_in_touch(self.tables, series, since, self.time)

    # The whole fleet

    def survey(self, awaited: dict[Target, bytes] | None = None) -> FleetView:
        """Surveys its own slice, and changes nothing. The result has the signs of life of the `awaited`
        targets, or else says which targets this slice awaits."""
        kept = {
            "newcomers": self.histories.unlisted.counts(),
            "awaited": self._waiting.counts(),
            "absent": self._absent.counts(),
        }
        view = self._surveyor.survey(self.tables, kept)
        if awaited:
            return replace(view, awaited=awaited, signs=surveyed_signs(self.tables, awaited))
        if self.stands_alone:
            return view
        return replace(view, awaited=awaited_targets(self.tables, self._book.unsure()))

    @property
    def service_partitions(self) -> NDArray[np.int8]:
        """As `FleetSurveyor.partitions`."""
        return self._surveyor.partitions

    def share(self, view: FleetView, time: float) -> None:
        """Takes the surveys of all shards, merged."""
        self._has_late_view = view.is_late
        self.rations.settle(time)
        self._waiting.expire(time)
        self.histories.unlisted.expire(time)
        self._surveyor.go_by(view, self.tables)
        for _, _, table in self.tables:
            table.give_back_room()

    # Facts

    def fact(self, series: int) -> float | None:
        """What the variant that spoke last says."""
        return next((one.value for one in reversed(self.facts.get(series, ())) if one.statements), None)

    def fact_says(self, series: int, value: float) -> bool:
        return any(one.value == value for one in self.facts.get(series, ()))

    def fact_in_doubt(self, series: int, believes_ends: bool = False) -> bool:
        """Whether a value may hold that is no longer kept, as after a retraction, or has yet to come."""
        return any(
            one.in_doubt or (one.is_unsure and not believes_ends) for one in self.facts.get(series, ())
        )

    def outlived_facts(self, time: float) -> list[int]:
        return self._book.outlived(time)

    def set_facts(self, series: int, new: Facts, position: int) -> None:
        self._statements.set_facts(series, new, position)

    def note(self, series: int, position: int) -> None:
        """Records a change that the caller has made, and tells the watcher."""
        self._changes.note(series, position)

    # The fold

    def fold(self, samples: Samples) -> None:
        self.folding(samples)(_BEYOND_ALL)

    def folding(self, samples: Samples, resolver: Resolver | None = None) -> Callable[[int], None]:
        """For a fold in stages, with edits between them. Each call takes it to just before a position.
        Whoever wants the resolved samples afterwards brings a `resolver` of them."""
        if not samples.spans:
            return lambda _: None
        resolver = resolver or Resolver(samples)
        samples = resolver.samples
        fold = Fold(samples.columns, samples.optional_columns, samples.spans, self._exporters.watched)
        cursor, positions, numbers = fold.cursor, samples.positions.data, samples.series
        contests, floods = deque[tuple[int, list[int]]](), Floods(samples)

        def fold_before(end: int) -> None:
            if cursor.next == len(positions) or positions[cursor.next] >= end:
                return
            resolver.resolve_before(end, self.world)
            rows = slice(cursor.next, bisect_left(positions, end, cursor.next))
            if samples.stray_instances:
                self.deploys.strays(samples, rows.start, rows.stop)
            if samples.kinships is None:  # No row can name a cluster, or be a query's sum.
                fold_until(end)
                return
            contests.extend(self.clusters.hear(samples, rows).items())
            for row in sums.rows_to_pass_over(self._observations, self._changes, samples, rows, fold_to):
                cursor.next = row + 1
            fold_to(rows.stop)

        def fold_to(stop: int) -> None:
            """Folds the rows before this one."""
            while contests and contests[0][0] < stop:
                row, contested = contests.popleft()
                fold_until(positions[row] + 1)
                self._changes.note_all(set(contested), positions[row])
            if stop > cursor.next:
                fold_until(positions[stop - 1] + 1)

        def fold_until(end: int) -> None:
            fold.aim(self.tables.routes, end)
            while why := fold.go():
                at = cursor.next
                if why & KEEP_LABELS:
                    self._changes.keep_labels(samples, at)
                if why & CHANGED or (why & KEEP_LABELS and self.fires(numbers.item(at))):
                    self._changes.note(numbers.item(at), positions[at])
                if why & (CHANGED | REVISED) and (
                    deploys := self.deploys.questioned_by(numbers.item(at), samples.ts.item(at))
                ):
                    backlog.judge_again(deploys, self)
                if why & LATECOMER:
                    self._hear_latecomer(samples, at, samples.spans[cursor.span][1])
                if why & STATEMENT and not floods.passes_over(at, self.world):
                    self._statements.hear(samples, at, samples.spans[cursor.span][1])
                if why & SCRAPED:
                    self._hear_up(samples, at, samples.spans[cursor.span][1])
                cursor.next = at + 1

        return fold_before

    def salvage(self, resolver: Resolver | None, position: int, time: float) -> bool:
        """Takes the facts and deploy notices of an entry that is set aside, since they may never be stated
        again. Returns whether the evidence may have changed. `resolver` is None if it could not be read.

        What the gates failed on may fail again here, and must not keep them from passing the entry.
        """
        rows = None
        with contextlib.suppress(Exception):
            if resolver:
                resolver.resolve_before(_BEYOND_ALL, self.world)
                rows = (samples := resolver.samples).statements_among(self.world)
        if rows is None:
            with contextlib.suppress(Exception):
                self._statements.lose_notice(None, COMMON, Hole(time, position))
            return True
        for at in rows:
            try:
                self._statements.hear(samples, at, time)
            except Exception:
                with contextlib.suppress(Exception):
                    self._statements.doubt(samples, at, time)
        return bool(rows)

    def _hear_up(self, samples: Samples, at: int, time: float) -> None:
        if not (wanting := self._exporters.take(up := samples.up_at(at, time))):
            return
        changed, settles_s = set[int](), self.world.policy.resolved_for_s
        for series in wanting:
            self._book.hear_up(series, up)
            for table in self.tables.of_series(series).values():
                if tell_rows(table, self.tables.slots.item(series), up, settles_s):
                    changed.add(series)
            self._exporters.watch_rows(self.tables, series)
        self._changes.note_all(changed, samples.positions.item(at))

    def _hear_latecomer(self, samples: Samples, at: int, time: float) -> None:
        position, series = samples.positions.item(at), samples.series.item(at)
        ts, value = min(samples.ts.item(at), time), samples.value.item(at)
        variant = 0 if samples.variants is None else samples.variants.item(at)
        if not self.deploys.latecomer(series, variant, ts, value, position, time):
            self.tables.ignore(series)

    # Edits

    def retract(self, retraction: Retraction, position: int) -> None:
        """Applies the retraction that the log holds at `position`."""
        for series in self.own_series(retraction.series):
            self.rosters.retract(series, retraction)
            if its := self.facts.get(series):
                left = tuple(one.without(retraction.first, retraction.last) for one in its)
                self.set_facts(series, left, position)
            tables, slot = self.tables.of_series(series).values(), self.tables.slots.item(series)
            if sum(retract_from(table, slot, retraction, position) for table in tables):
                self.note(series, position)
        self.deploys.retract(retraction, position)

    def finish_verdicts(self) -> None:
        """Before a new policy, so that versions are judged by the conditions under which they ran. A slice
        must not have followed it yet, since a signal that it drops has no numbers there."""
        for series in list(self.histories.ledgers.written):
            backlog.hurry(series, self)
        self.deploys.review(self.time, None)
        self.deploys.file_late_samples()

    def follow_policy(self, world: World, position: int) -> None:
        """Takes the policy that an edit at this position brings. The watcher is not told of what it changes:
        every reading should be taken afresh."""
        old, histories = self.world, self.histories
        self.finish_verdicts()
        histories.detach_from_tables(world.policy)
        doubts = signal_changes.facts_in_doubt(self.facts, old, world, self.time)
        signal_changes.carry_unlisted(self._waiting, self._absent, old.policy, world.policy, self.time)
        if old.deploy_signal and world.deploy_signal and old.deploy_signal != world.deploy_signal:
            self._waiting.rename_notices(old.deploy_signal, world.deploy_signal)
        gone = [name for name, one in old.policy.signals.items() if world.policy.signals.get(name) != one]
        for signal in gone:
            self.changed[old.series[signal]] = 0
            self.clusters.forget(old.series[signal].tolist())
        queried = {name for name, one in world.policy.signals.items() if one.query}
        self.rosters.follow_policy(old, world)
        self.tables = edits.carry_tables(self.tables, world, position, self.time)
        self.answers = {
            entry: answered for entry, answered in self.answers.items() if split_entry(entry)[0] in queried
        }
        self.world, self.histories = world, Histories(self.tables, self.numbers, self.rations)
        kept = (one for one in self.facts.items() if old.signal_of(one[0]) not in gone)
        self._equip(FactBook(world, self._exporters, kept))
        self.tables.set_time(self.time)
        for series in list(self._changes.labels):
            self._changes.drop_needless_labels(series)
        self.histories.carry(histories, self.tables)
        self._surveyor.follow_policy(old.policy, self.tables)
        self._surveyor.go_by(self.survey() if self.stands_alone else self._surveyor.save(), self.tables)
        for series, its in doubts.items():
            self._book.keep(series, its)
            self.changed[series] = position

    def follow(self, touched: Touched, position: int, time: float) -> None:
        """Takes a patch that has just been applied to the world, at a cost that goes with what it touched."""
        world, tables = self.world, self.tables
        if touched.grew:
            self.changed = lengthened(self.changed, world.catalog.size, 0)
            tables.route()
        self._surveyor.follow(touched)
        if freed := touched.numbering.freed:  # The next subject in a slot inherits nothing.
            for signal, slots in by_signal(world, freed):
                self.changed[world.series[signal][slots]] = 0
        for of, slots in touched.joined.items():
            if slots:
                tables.join(of, slots)
        for of, signals in self._wanted_clear.items():
            for signal in signals if touched.joined[of] else ():
                for series in world.series[signal][touched.joined[of]].tolist():
                    self._changes.note(
                        series, position
                    )  # It starts clear, and no healthy sample will say so.
        self.censuses.follow(touched)
        if touched.relabelled:
            self._changes.note_all(edits.follow_labels(tables, touched.relabelled, position), position)
        if bears_on_versions(touched):
            Rollouts(self, self._changes, self.deploys, self._moves, touched, position, time).follow()
        self._statements.follow_departures(touched, position, time)
        for of, slots in touched.left.items():
            if slots:
                self._forget(of, slots, position)
        self._statements.follow_arrivals(touched, position, time)

    def follow_calm_move(
        self, service: int, left: list[int], joined: list[int], position: int, time: float
    ) -> bool:
        """Does what `follow` would, for a patch that has only moved one service's instances.

        It returns False unless the move is calm. The caller must then call `follow`.
        """
        if "instance" in self._stated_signals or "instance" in self._wanted_clear:
            return False
        self.tables.join("instance", joined)  # If `follow` does this again, nothing changes.
        if not self._moves.take_if_calm(service, left, joined, position, time):
            return False
        self.censuses.follow_instances(left + joined)
        self._forget("instance", left, position)
        return True

    def _forget(self, of: Subject, slots: list[int], position: int) -> None:
        """Whatever leaves the inventory is new if it comes back."""
        self.clusters.forget(sampled := self.tables.leave(of, slots))
        for series in sampled:
            self.changed[series] = 0
            self.labels.pop(series, None)
            self.rosters.pop(series, None)
        for signal in self._stated_signals.get(of, ()):
            self.clusters.forget(stated := list(map(self.world.series[signal].item, slots)))
            for series in stated:
                if self.facts.pop(series, None) or self.histories.forget(series):
                    self._changes.note(series, position)

    # Stored evidence

    def capture(self, only: NDArray[np.bool_] | None = None) -> Capture:
        """Of all series, or `only` some. It copies no rows yet."""
        histories = self.histories
        rest = Observed(
            facts=self.facts.copy(),
            labels=self._changes.labels.copy(),
            clusters=self.clusters.marks.copy(),
            rosters=dict(self.rosters),
            moves=histories.ledgers.calm.copy(),
            time=self.time,
            answers=self.answers,
            awaited=self._waiting.save(),
            newcomers=histories.unlisted.newcomers,
            gaps=histories.unlisted.gaps,
            accounts=self.rations.save(),
            view=self._surveyor.save(),
            dropped=self._waiting.save_dropped(),
            absent=list(self._absent),
        )
        stores = histories.by_series.copy(), histories.ledgers.completed().copy()
        return Capture(self.tables, self.changed.copy(), rest, *stores, self.numbers, only)

    def save(self, only: NDArray[np.bool_] | None = None) -> Observed:
        """As one part."""
        series = np.arange(len(self.changed)) if only is None else np.flatnonzero(only)
        return self.capture(only).part(series, range(COMMON, PARTITIONS))

    def restore(self, *parts: Observed) -> None:
        """Takes what the parts have of its own series, which must have no evidence yet. A fold that is
        running must stand where the parts were captured. The watcher is not told."""
        for saved in parts:
            self.time = saved.time
            self.answers = saved.answers or self.answers
            self.tables.restore(saved.tables, saved.records, self.numbers)
            self.tables.set_time(saved.time)
            for series, its in self._owned(saved.facts):
                self._book.keep(series, its)
            self._changes.labels.update(self._owned(saved.labels))
            self.clusters.marks.update(self._owned(saved.clusters))
            self.rosters.update(self._owned(saved.rosters))
            for series, history in self._owned(saved.notices):
                self.histories.by_series.put_away(series, history)
            for series, ledger in self._owned(saved.ledgers):
                self.histories.put(series, ledger, is_in_use=False)
            for series, calm in self._owned(saved.moves):
                self.histories.ledgers.restore_moves(series, calm)
            changed, positions = np.frombuffer(saved.changes, "<i8").reshape(-1, 2).T
            self.changed[self.numbers.own_numbers(changed.astype(np.int64))] = positions
            self.changed[STRAY] = 0
            self._restore_rooms(saved)
        self._count_afresh()

    def _owned(self, by_fleet_series: dict[int, T]) -> Iterator[tuple[int, T]]:
        own = self.numbers.own_numbers(np.fromiter(by_fleet_series, np.int64)).tolist()
        return (pair for pair in zip(own, by_fleet_series.values(), strict=True) if pair[0] != STRAY)

    def _restore_rooms(self, saved: Observed) -> None:
        for one in saved.absent:
            self._absent.put(one)
        self.histories.unlisted.load(saved.newcomers, saved.gaps)
        self._waiting.load(saved.awaited, saved.dropped)
        self.rations.load(saved.accounts)
        if saved.view:
            self._surveyor.go_by(saved.view, self.tables)

    def drop(self, series: Integers) -> None:
        """Forgets their evidence, so that `restore` can replace it. The watcher is not told."""
        is_dropped = np.zeros(len(self.changed), np.bool_)
        is_dropped[series], self.changed[series] = True, 0
        for signal, _, table in self.tables:
            table.forget(np.flatnonzero(is_dropped[self.world.series[signal]]).tolist())
        self.clusters.forget(series.tolist())
        for one in series.tolist():
            self.facts.pop(one, None)
            self._changes.labels.pop(one, None)
            self.rosters.pop(one, None)
            self.histories.forget(one)
        self._count_afresh()
