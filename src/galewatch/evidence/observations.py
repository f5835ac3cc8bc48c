"""Folds events into conditions, facts and deploy notices. The gate and each replica keep their own.

Invariants:
- The result depends on the events and their order, never on how they were cut into runs.
- `save` gives the same bytes for the same log, whether or not the state was restored on the way.
- What a checkpoint may still be encoding is replaced, and never changed in place.
"""

import contextlib
import heapq
import math
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from typing import Protocol, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.evidence import fleet
from galewatch.evidence.conditions import edits, forerunners, labels, silence
from galewatch.evidence.conditions.conditions import Moment, Reading, State, reading_of
from galewatch.evidence.conditions.tables import Tables
from galewatch.evidence.deploys import backlog, repeats
from galewatch.evidence.deploys.census import Censuses
from galewatch.evidence.deploys.deploys import Deploys
from galewatch.evidence.deploys.histories import Histories
from galewatch.evidence.deploys.holes import Hole
from galewatch.evidence.deploys.ledger import BLANK
from galewatch.evidence.deploys.releases import UNKNOWN, Notice
from galewatch.evidence.deploys.rollouts import Rollouts
from galewatch.evidence.event import NO_INSTANCE
from galewatch.evidence.facts import facts, renames
from galewatch.evidence.facts.absent import ABSENT_S_MAX, Absent, Absentees
from galewatch.evidence.facts.doubles import Doubles
from galewatch.evidence.facts.early import EARLY_S_MAX, Early, WaitingRoom, partition_of_key, spellings
from galewatch.evidence.facts.facts import Facts
from galewatch.evidence.fleet import FleetView
from galewatch.evidence.frames.samples import Resolver, Samples
from galewatch.evidence.frames.variants import EARLY, UNLABELLED, Origin, family_of, origin_of
from galewatch.evidence.rations import Rations
from galewatch.evidence.stored.capture import Capture
from galewatch.evidence.stored.numbers import SAME, FleetNumbers
from galewatch.evidence.stored.observed import COMMON, OBSERVED_BULK, Observed
from galewatch.native.fold import CHANGED, KEEP_LABELS, LATECOMER, REVISED, STATEMENT, Fold
from galewatch.native.library import Floats, Integers
from galewatch.native.table import Table
from galewatch.policy.catalog import STRAY, Key, needed_names
from galewatch.policy.partitions import PARTITIONS, partition_of
from galewatch.policy.schema import Subject
from galewatch.policy.topology import Touched
from galewatch.policy.world import World

__all__ = ["OBSERVED_BULK", "Observations", "Observed", "Reading", "State", "Watcher"]

T = TypeVar("T")

_BEYOND_ALL = 2**63 - 1
FEW_SERIES = 4
"""For so many a loop is quicker than calls into NumPy."""
LOOKS_PER_WAIT = 5
"""How often in `resolved_for_s` a subject that is out of touch is looked at, while a resolved alert holds."""


class Watcher(Protocol):
    def moved(self, series: int, position: int) -> None:
        """Called at the position where a reading, a fact or a service's notices may have changed. A run that
        merely begins or breaks is no change."""


def _count_unsure(its: Facts) -> int:
    return sum(one.is_unsure for one in its)


class Observations:
    def __init__(
        self,
        world: World,
        watcher: Watcher,
        gives_hints: bool = False,
        numbers: FleetNumbers = SAME,
        stands_alone: bool = True,
    ) -> None:
        """`numbers` is for a world that is only a slice of the fleet. A fold that `stands_alone` goes by its
        own surveys, and any other is given the whole fleet's."""
        self.rations, self.stands_alone = Rations(), stands_alone
        self._partitions = np.zeros(0, np.int8)
        """By the slot of a service. -1 until a survey has worked it out."""
        self._watcher, self.numbers = watcher, numbers
        self.facts: dict[int, Facts] = {}
        self._labels: dict[int, labels.Kept] = {}
        self._reviews: list[tuple[float, int]] = []
        """A heap of each fact's `unsure_until`, with its series. Some may be outdated."""
        self._waiting, self._absent = WaitingRoom(self.rations), Absentees(self.rations)
        self.time = 0.0
        """The log time of the last `expire`, at which series are read unless another is given."""
        self._changed = np.zeros(0, np.int64)
        self._take(Tables(world, gives_hints))
        self._go_by(FleetView())

    def _take(self, tables: Tables) -> None:
        world, actions = tables.world, tables.world.policy.actions.values()
        self.world, self.tables, self.histories = world, tables, Histories(world, self.rations)
        itself = weakref.proxy(self)  # A cycle would keep replaced tables until a full collection.
        self.deploys, self.censuses = Deploys(itself), Censuses(itself)
        self._wanted_clear = {
            world.policy.conditions[premise.condition].signal
            for action in actions
            for premise in action.when
            if premise.state == "clear" and action.undoes is None
        }
        self._rules = facts.rules_of(world.policy)
        self._holding: dict[str | None, set[float]] = {name: one.holding for name, one in self._rules.items()}
        """The values of each fact that hold an action back."""
        self._find_doubles()
        self._follow_growth()

    def _find_doubles(self) -> None:
        self._doubles = Doubles()
        for series, its in self.facts.items():
            self._note_doubles(series, its)

    def _note_doubles(self, series: int, its: Facts) -> None:
        if len(its) > 1 and (signal := self.world.signal_of(series) or "") in self._rules:
            self._doubles.note(signal, series, its, self._rules[signal])

    def _rules_for(self, signal: str, event: Early) -> facts.Rules:
        rules = self._rules[signal]
        is_doubled = self._doubles.has(signal, family_of(event.variant), self.facts, rules, self.time)
        return rules._replace(holds_move=False) if is_doubled else rules

    def _follow_growth(self) -> None:
        if more := self.world.catalog.size - len(self._changed):
            self._changed = np.pad(self._changed, (0, more))
        if more := self.world.catalog.subjects("service") - len(self._partitions):
            self._partitions = np.pad(self._partitions, (0, more), constant_values=-1)

    # Conditions

    def reading(self, series: int, condition: str, time: float | None = None) -> Reading:
        """All of a series' pods that count, taken together."""
        table, slot = self.tables.by_condition[condition], self.tables.slots.item(series)
        return reading_of(table.read(slot, self.time if time is None else time))

    def pods(self, series: int, condition: str, time: float | None = None) -> list[Reading]:
        """One or more. Those whose `counts` is true are the series' instances, and at least one is."""
        table, slot = self.tables.by_condition[condition], self.tables.slots.item(series)
        return list(map(reading_of, table.read_pods(slot, self.time if time is None else time)))

    def variants(self, series: int, condition: str) -> list[labels.Variant]:
        """Each of a series' variants by itself, such as a host's disks. Those that fire have their labels."""
        table, slot = self.tables.by_condition[condition], self.tables.slots.item(series)
        return labels.variants_of(self._labels.get(series, ()), table, slot, self.time)

    def _keep_labels(self, samples: Samples, at: int) -> None:
        series, (variant, pod) = (
            samples.series.item(at),
            (0 if its is None else its.item(at) for its in (samples.variants, samples.pods)),
        )
        kept, pod = self._labels.get(series, ()), 0 if pod == NO_INSTANCE else pod
        self._labels[series] = labels.with_labels(kept, variant, pod, samples.labels_at(at))

    def _drop_needless_labels(self, series: int) -> None:
        tables, slot = self.tables.of_series(series).values(), self.tables.slots.item(series)
        if kept := labels.still_needed(self._labels.pop(series), tables, slot):
            self._labels[series] = kept

    def run_dated(self, series: int, condition: str) -> float:
        """`Reading.dated`, as it stood when the series last reported."""
        newest = self.newest(series)
        return self.reading(series, condition, 0.0 if math.isnan(newest) else newest).dated

    def run_dates(self, series: Integers, pods: Integers, condition: str) -> Floats:
        """`Reading.dated` of many pods at once."""
        pods = np.ascontiguousarray(pods, np.int64)
        return self.tables.by_condition[condition].dates(self.tables.slots_of(series), pods, self.time)

    def _any_reading(self, series: int, time: float) -> Reading:
        table = self.tables.any_of(self.world.signal_of(series) or "")
        return reading_of(table.read(self.tables.slots.item(series), time))

    def newest(self, series: int) -> float:
        """The greatest `ts` that came with a value, or NaN if the series has never reported."""
        heard = self._any_reading(series, self.time).heard
        return heard if heard > -math.inf else math.nan

    def recovery_is_unproven(self, series: int, time: float) -> bool:
        """Whether it has a resolved alert that cannot support an undo yet. Alertmanager also says "resolved"
        when the subject has died, so it must stay resolved, and the subject must have sent samples since."""
        return self._signs.recovery_is_unproven(self.tables, series, self._any_reading(series, time), time)

    def firing(self, series: Iterable[int]) -> list[int]:
        """Those with a variant that was firing when it was last heard. All must be of one signal."""
        if isinstance(series, list) and len(series) <= FEW_SERIES:
            return list(filter(self.fires, series))
        chosen = np.fromiter(series, np.int64)
        slots, fires = self.tables.slots_of(chosen), np.zeros(len(chosen), np.bool_)
        for table in self.tables.of_series(chosen.item(0)).values() if len(chosen) else ():
            fires |= table.firing[slots] > 0
        found: list[int] = chosen[fires].tolist()
        return found

    def fires(self, series: int) -> bool:
        """As `firing`, for one."""
        slot = self.tables.slots.item(series)
        return any(table.firing.item(slot) for table in self.tables.of_series(series).values())

    def notable(self) -> list[int]:
        """The series on which some condition is firing, unknown other than by silence, or turning."""
        found = set[int]()
        for signal, _, table in self.tables:
            found.update(self.world.series[signal][table.unwell()].tolist())
        return sorted(found)

    # Silence

    def expire(self, time: float, position: int) -> None:
        """Moves `time` on, and tells the watcher of the series which that changes."""
        if self.stands_alone and fleet.is_due(self.world.policy, self.time, max(time, self.time)):
            self.share(self.survey(), time)
        self.time = max(float(time), self.time)
        changed: set[int] = set()
        while self._reviews and self._reviews[0][0] <= self.time:
            if self._review(series := heapq.heappop(self._reviews)[1]):
                changed.add(series)
        for signal, tables in self.tables.by_signal.items():
            for table in tables.values():
                if len(slots := table.expire(self.time)):
                    changed.update(self.world.series[signal][slots].tolist())
        if changed:
            self._note_all(changed, position)
        self.deploys.review(self.time, position)

    def _review(self, series: int) -> bool:
        """Returns whether one of the series' resolved alerts is believed from now on."""
        if not (old := self.facts.get(series)):
            return False
        is_in_touch = partial(self._signs.is_in_touch, self.tables, series, time=self.time)
        again_at = self.time + max(self.world.policy.resolved_for_s / LOOKS_PER_WAIT, 1.0)
        self._keep_facts(series, new := facts.reviewed(old, self.time, is_in_touch, again_at))
        return _count_unsure(new) != _count_unsure(old)

    def next_silence(self, series: int, time: float) -> float:
        """When it may next read otherwise with no event."""
        slot = self.tables.slots.item(series)
        return min(table.next_change(slot, time) for table in self.tables.of_series(series).values())

    def silent_hosts(self, time: float) -> set[str]:
        return set(self.world.named("host", np.flatnonzero(silence.hosts_heard(self.tables, time)[1])))

    def silence(self, time: float) -> dict[str, tuple[int, int]]:
        return silence.silent_series(self.tables, time)

    def lost_firing(self, time: float) -> list[int]:
        """The series with a variant that fell silent while it was firing, and has no successor."""
        return silence.lost_firing(self.tables, time)

    def crowded(self, time: float) -> list[int]:
        """The series whose bad samples can make no run: a label differs on each, or there is no room."""
        return silence.crowded(self.tables, time)

    # The whole fleet

    def survey(self) -> FleetView:
        """Of its own slice. It changes nothing."""
        topology, by_signal = self.world.topology, self.tables.by_signal.items()
        services = topology.live("service")
        for slot in services[self._partitions.take(services) < 0].tolist():
            self._partitions[slot] = partition_of("service", self.world.catalog.services[slot])
        partitions, widths = (
            self._partitions.take(services),
            topology.instances["service"].counts.take(services),
        )
        counts = self.rations.wanted() | {
            "services": dict(enumerate(np.bincount(partitions).tolist())),
            "instances": dict(enumerate(np.bincount(partitions, widths).astype(np.int64).tolist())),
            "newcomers": self.histories.unlisted.counts(),
            "awaited": self._waiting.counts(),
            "absent": self._absent.counts(),
        }
        return FleetView(
            {
                name: {one: count for one, count in sorted(its.items()) if count and one != COMMON}
                for name, its in counts.items()
            },
            {signal: sum(one.native.further for one in its.values()) for signal, its in by_signal},
            {
                signal: sorted({family for one in its.values() for family in one.doubled_families()})
                for signal, its in by_signal
            },
            {} if self.stands_alone else silence.signs_of_life(self.tables),
        )

    def share(self, view: FleetView, time: float) -> None:
        """Takes the surveys of all shards, merged."""
        self.rations.settle(time)
        self._waiting.expire(time)
        self.histories.unlisted.expire(time)
        self._go_by(view)

    def _go_by(self, view: FleetView) -> None:
        surveyed = {} if self.stands_alone else view.signs_of_life or {"host": b"", "tenant": b""}
        self._view, self._signs = view, silence.SignsOfLife(surveyed)
        self.rations.resize(view.counts)
        for signal, its in self.tables.by_signal.items():
            is_full = view.further_rows.get(signal, 0) >= len(its) * self.rations.most(COMMON, "variants")
            for table in its.values():
                table.follow_fleet(view.doubled.get(signal, []), is_full)

    # Facts and deploys

    def fact(self, series: int) -> float | None:
        """What the variant that spoke last says."""
        return next((one.value for one in reversed(self.facts.get(series, ())) if one.statements), None)

    def fact_says(self, series: int, value: float) -> bool:
        return any(one.value == value for one in self.facts.get(series, ()))

    def fact_in_doubt(self, series: int) -> bool:
        """Whether a value may hold that is no longer kept, as after a retraction, or has yet to come."""
        return any(one.in_doubt or one.is_unsure for one in self.facts.get(series, ()))

    def outlived_facts(self, time: float) -> list[int]:
        """The series that hold an action back only by variants that seem to be over."""
        signal_of, silent_before = self.world.signal_of, time - self.world.policy.unknown_after_s
        return sorted(
            series
            for series, its in self.facts.items()
            if (len(its) > 1 or any(one.has_ended or one.in_doubt or one.lost_touch for one in its))
            and facts.is_outlived(its, self._holding.get(signal_of(series), ()), silent_before)
        )

    def set_facts(self, series: int, new: Facts, position: int) -> None:
        old = self.facts.get(series, ())
        self._keep_facts(series, new)
        if facts.gist(new) != facts.gist(old) or _count_unsure(new) != _count_unsure(old):
            self.note(series, position)

    def _keep_facts(self, series: int, new: Facts) -> None:
        planned = {0.0, *(one.unsure_until for one in self.facts.get(series, ()))}
        for until in {one.unsure_until for one in new} - planned:
            heapq.heappush(self._reviews, (until, series))
        self.facts[series] = new
        self._note_doubles(series, new)

    def notices(self, service: str) -> tuple[Notice, ...]:
        """In order of `ts`, and never empty: a service starts with the version that it joined with."""
        return self.histories.of(service)

    def reset(self, series: Sequence[int], deploy: Moment, position: int, spares_named: bool = False) -> None:
        """Gives series of one signal a deploy, when the log is at `position`. A named pod that was firing
        at the deploy is not reset. With `spares_named`, each of these series is a named pod."""
        chosen = np.array(series, np.int64)
        changed: set[int] = set()
        signal = self.world.signal_of(chosen.item(0)) or "" if len(chosen) else ""
        for table in self.tables.by_signal.get(signal, {}).values():
            slots = table.add_reset(self.tables.slots_of(chosen), deploy, spares_named, position)
            changed.update(self.world.series[signal][slots].tolist())
        self._note_all(changed, position)

    def inherit(self, left: int, joined: int, position: int, time: float) -> bool:
        """An instance that left while firing counts as failing in its successor's place, until that has had
        enough samples for a run. Otherwise a service that keeps replacing its instances would never fail."""
        # What is held against a host or a tenant must have been seen there.
        actions = (action for action in self.world.policy.actions.values() if action.target != "service")
        elsewhere, slots = {p.condition for action in actions for p in action.when}, self.tables.slots
        passed_on = [
            table.stand_in(slots.item(left), slots.item(joined), UNLABELLED, time, position)
            for name, table in self.tables.of_series(left).items()
            if name not in elsewhere
        ]
        if any(passed_on):
            self.note(joined, position)
        return any(passed_on)

    def changed_at(self, series: int) -> int:
        """The position at which a reading, a fact's value or a service's notices last changed."""
        return self._changed.item(series)

    def note(self, series: int, position: int) -> None:
        """Records a change that has been made, and tells the watcher."""
        self._changed[series] = position
        if series in self._labels:
            self._drop_needless_labels(series)
        self.censuses.moved(series)
        self._watcher.moved(series, position)

    def _note_all(self, changed: set[int], position: int) -> None:
        """The watcher may take a census at each note, and a kept one must then say the same as a new one."""
        for series in changed:
            self.censuses.moved(series)
        for series in sorted(changed, key=self.numbers.fleet_number):
            self.note(series, position)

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
        fold = Fold(samples.columns, samples.optional_columns, samples.spans)
        cursor, positions, numbers = fold.cursor, samples.positions, samples.series

        def fold_before(end: int) -> None:
            if cursor.next == len(positions) or positions.item(cursor.next) >= end:
                return
            resolver.resolve_before(end, self.world)
            self.deploys.strays(samples, cursor.next, stop := int(positions.searchsorted(end)))
            self.tables.announce(numbers[cursor.next : stop])
            fold.aim(self.tables.routes, end)
            while why := fold.go():
                at = cursor.next
                if why & KEEP_LABELS:
                    self._keep_labels(samples, at)
                if why & CHANGED or (why & KEEP_LABELS and self.fires(numbers.item(at))):
                    self.note(numbers.item(at), positions.item(at))
                if why & (CHANGED | REVISED) and not self._awaits_its_turn(numbers.item(at)):
                    self.deploys.changed(numbers.item(at), samples.ts.item(at))
                if why & LATECOMER:
                    self._hear_latecomer(samples, at, samples.spans[cursor.span][1])
                if why & STATEMENT:
                    self._hear(samples, at, samples.spans[cursor.span][1])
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
                self._lose_notice(None, COMMON, Hole(time, position))
            return True
        for at in rows:
            try:
                self._hear(samples, at, time)
            except Exception:
                with contextlib.suppress(Exception):
                    self._doubt(samples, at, time)
        return bool(rows)

    def _lose_notice(self, series: int | None, partition: int, hole: Hole) -> None:
        """Of one series of deploys, or with None of any."""
        if not (signal := self.world.deploy_signal):
            return
        if series is None or not self.world.present[series]:
            self._waiting.lose_notice(partition, signal, hole.position, hole.ts)
        numbers = self.world.series[signal] if series is None else np.array([series])
        self.deploys.append_hole(numbers[self.world.present[numbers]].tolist(), hole)

    def _doubt(self, samples: Samples, at: int, time: float) -> None:
        series, value, position = samples.series.item(at), samples.value.item(at), samples.positions.item(at)
        key = samples.strays[position] if series == STRAY else self._key_of(series)
        if key and key[0] == self.world.deploy_signal:
            self._lose_notice(series, partition_of_key(key), Hole(time, position, samples.ts.item(at)))
        elif self.world.present[series] and value in self._holding.get(self.world.signal_of(series), ()):
            self.set_facts(series, facts.unkept(self.facts.get(series, ()), position), position)

    def _awaits_its_turn(self, series: int) -> bool:
        """Whether the verdict that its samples bear on is put off, and so will take them in anyway."""
        if not (
            self.histories.by_series
            and backlog.is_put_off(deploys := self.world.deploy_series_of(series), self)
        ):
            return False
        return not self.rations.is_untouched(self.histories.partition_of(deploys), "verdicts", self.time)

    def _hear_latecomer(self, samples: Samples, at: int, time: float) -> None:
        position, series = samples.positions.item(at), samples.series.item(at)
        ts, value = min(samples.ts.item(at), time), samples.value.item(at)
        variant = 0 if samples.variants is None else samples.variants.item(at)
        if not self.deploys.latecomer(series, variant, ts, value, position, time):
            self.tables.ignore(series)

    def _hear(self, samples: Samples, at: int, time: float) -> None:
        world, series, position = self.world, samples.series.item(at), samples.positions.item(at)
        if series == STRAY or world.is_deploy[series]:
            samples.annotate([at], world.policy.signals)
            variant = 0 if samples.variants is None else samples.variants.item(at)
        else:
            variant = samples.variant_of_statement(at)
        sent_ts, value, version = samples.ts.item(at), samples.value.item(at), samples.version_at(at)
        kinship = 0 if samples.kinships is None else samples.kinships.item(at)
        event = Early(
            position, time, sent_ts, value, version, UNLABELLED if variant == EARLY else variant, kinship
        )
        if world.present[series]:
            return self._state(series, event, position)
        key: Key | None = samples.strays.get(position) if series == STRAY else self._key_of(series)
        if not (key and (declared := world.policy.signals.get(key[0]))):
            return None
        if declared.role == "fact" and (renamed := renames.series_by_alias(key, world)) != STRAY:
            self._state(renamed, event, position)
        elif declared.role == "deploy":
            self._waiting.add_notice(needed_names(key, declared.of), event)
        elif away := self._absent.get(needed_names(key, declared.of), None, time):
            said, _ = event.added_to(away.facts, self._rules_for(key[0], event))
            self._absent.put(
                msgspec.structs.replace(away, facts=said, until=max(away.until, time + EARLY_S_MAX))
            )
        elif declared.role == "fact":
            self._waiting.add(needed_names(key, declared.of), event, self._holding.get(key[0], ()))
        elif origin_of(variant) == Origin.ALERT and math.isnan(value):
            # A rule that cannot be evaluated has no series, and so no subject. All its alerts are unknown.
            self._change_all(key[0], lambda table: table.unjudge_alerts(time, position), position)
        elif declared.query and not any(key[1:]):  # This is the end of an answer. See `ingest/queries.py`.
            self._change_all(key[0], lambda table: table.end_unanswered(sent_ts, time, position), position)
        return None

    def _change_all(self, signal: str, change: Callable[[Table], Integers], position: int) -> None:
        """`change` is made to each of a signal's tables, and returns the slots that may read otherwise."""
        changed = set[int]()
        for table in self.tables.by_signal[signal].values():
            changed.update(self.world.series[signal][change(table)].tolist())
        self._note_all(changed, position)

    def _key_of(self, series: int) -> Key | None:
        return self.world.catalog.keys_of(np.array([series]))[0]

    def _state(self, series: int, event: Early, position: int) -> None:
        """Takes a fact or a deploy when the log is at `position`."""
        policy, signal = self.world.policy, self.world.signal_of(series) or ""
        declared = policy.signals[signal]
        if declared.role == "deploy" and event.version in (None, UNKNOWN):
            if event.is_notice:
                self.deploys.hole(series, Hole(event.ts, event.position, event.sent_ts), position)
        elif declared.role == "deploy" and event.version:
            notice = Notice(event.version, event.ts, event.position, event.sent_ts)
            if not repeats.take_if_idle(series, notice, position, self):
                review_at = self.histories.ledgers.get(series, BLANK).review_at
                self.deploys.notice(series, notice, position)
                backlog.put_off(series, review_at, self)
        elif declared.role == "fact":
            new, may_differ = event.added_to(self.facts.get(series, ()), self._rules_for(signal, event))
            if may_differ:
                self.set_facts(series, new, position)
            elif new:
                self.facts[series] = new
                self._note_doubles(series, new)

    # Edits

    def follow_policy(self, world: World, position: int) -> None:
        """Takes the policy that an edit at this position brings. The watcher is not told of what it changes:
        every reading should be taken afresh."""
        old, histories = self.world, self.histories
        for series in list(histories.ledgers):
            backlog.hurry(series, self)
        self.deploys.review(self.time, None)  # By the conditions under which the versions ran.
        doubts = forerunners.facts_in_doubt(self.facts, old, world, self.time)
        forerunners.carry_unlisted(self._waiting, self._absent, old.policy, world.policy, self.time)
        if old.deploy_signal and world.deploy_signal and old.deploy_signal != world.deploy_signal:
            self._waiting.rename_notices(old.deploy_signal, world.deploy_signal)
        for signal, declared in old.policy.signals.items():
            if world.policy.signals.get(signal) != declared:
                self._changed[old.series[signal]] = 0
                self.facts = {one: its for one, its in self.facts.items() if old.signal_of(one) != signal}
        self._take(edits.carry_tables(self.tables, world, position))
        self.tables.set_time(self.time)
        for series in list(self._labels):
            self._drop_needless_labels(series)
        self.histories.carry(histories)
        self._go_by(self.survey() if self.stands_alone else self._saved_view())
        for series, its in doubts.items():
            self._keep_facts(series, its)
            self._changed[series] = position

    def follow(self, touched: Touched, position: int, time: float) -> None:
        """Takes a patch that has just been applied to the world, at a cost that goes with what it touched."""
        world, tables = self.world, self.tables
        if touched.grew:
            self._follow_growth()
            tables.route()
        if services := touched.joined["service"]:
            self._partitions[services] = -1
        self._signs.follow(touched)
        if freed := touched.numbering.freed:  # The next subject in a slot inherits nothing.
            for signal, slots in self._by_signal({of: freed.get(of, []) for of in touched.left}):
                self._changed[world.series[signal][slots]] = 0
        for signal, slots in self._by_signal(touched.joined):
            if signal in tables.by_signal:
                tables.join(signal, slots)
            for series in world.series[signal][slots].tolist() if signal in self._wanted_clear else ():
                self.note(series, position)  # It starts clear, and no healthy sample will say so.
        self.censuses.follow(touched)
        if touched.relabelled:
            self._note_all(edits.follow_labels(tables, touched.relabelled, position), position)
        Rollouts(self, touched, position, time).follow()
        renamed = dict(renames.series_of_facts(touched, world)) if self.facts else {}
        for old, new in renamed.items():
            if old in self.facts:
                self.set_facts(new, facts.merged(self.facts.get(new, ()), self.facts[old]), position)
        for signal, slots in self._by_signal(touched.left):
            if self._holding.get(signal):
                leavers = [one for one in world.series[signal][slots].tolist() if one not in renamed]
                self._keep_for_return(signal, leavers, time)
            self._forget(signal, slots, position)
        if not (self._waiting or self._absent):
            return
        for signal, slots in self._by_signal(touched.joined):
            if signal not in tables.by_signal:
                self._admit(world.series[signal][slots], True, position, time)
        hosts = sorted(renames.realiased_hosts(touched, world))
        for signal in (name for name, rules in self._rules.items() if hosts and rules.of_host):
            self._admit(world.series[signal][hosts], False, position, time)

    def _named(self, numbers: Integers) -> Iterator[tuple[int, Key, str | None]]:
        """Each series with its key, and the id of its instance."""
        catalog = self.world.catalog
        named = zip(numbers.tolist(), catalog.keys_of(numbers), catalog.instance_ids_of(numbers), strict=True)
        return ((series, key, instance) for series, key, instance in named if key)

    def _keep_for_return(self, signal: str, leavers: list[int], time: float) -> None:
        holding = self._holding[signal]
        held = [one for one in leavers if facts.holders(self.facts.get(one, ()), holding)]
        partitions = set[int]()
        for series, key, instance in self._named(np.array(held, np.int64)) if held else ():
            its = facts.out_of_touch(self.facts[series])
            self._absent.put(Absent(key, instance, its, time, time + ABSENT_S_MAX))
            partitions.add(partition_of_key(key))
        for partition in partitions:
            for gone in self._absent.trim(partition, signal, time):
                if time <= gone.since + EARLY_S_MAX:  # Its source may well have lacked it only for a moment.
                    self._waiting.doubt_all(partition, signal, facts.holders(gone.facts, holding), time)

    def _admit(self, numbers: Integers, are_new: bool, position: int, time: float) -> None:
        """Gives these series what was kept for their subjects. What was lost may have been of new ones."""
        for series, key, instance in self._named(numbers):
            is_fact = key[0] in self._rules
            doubts = self._waiting.doubts(key, time) if are_new and is_fact else ()
            if are_new and not is_fact and (hole := self._waiting.lost_notice(key, time)):
                self.deploys.hole(series, hole, position)
            names, own = spellings(key, self.world), self.facts.get(series, ())
            kept = self._absent.take(names, instance, time) + self._absent.take(names, None, time)
            unkept, events = self._waiting.admit(key, self.world, time)
            if more := (*kept, *unkept, *(() if own else doubts)):
                self.set_facts(series, facts.merged(own, more), position)
            for event in events:
                self._state(series, event, position)

    def _by_signal(self, slots: dict[Subject, list[int]]) -> Iterator[tuple[str, list[int]]]:
        return ((signal, slots[one.of]) for signal, one in self.world.policy.signals.items() if slots[one.of])

    def _forget(self, signal: str, slots: list[int], position: int) -> None:
        """Whatever leaves the inventory is new if it comes back."""
        numbers = self.world.series[signal][slots]
        if signal in self.tables.by_signal:
            self.tables.leave(signal, slots)
            self._changed[numbers] = 0
            for series in numbers.tolist() if self._labels else ():
                self._labels.pop(series, None)
            return
        for series in numbers.tolist():
            if self.facts.pop(series, None) or self.histories.forget(series):
                self.note(series, position)

    # Stored evidence

    def own_series(self, fleet_series: Iterable[int]) -> list[int]:
        """Of those that this fold has, in the same order."""
        own = self.numbers.own_numbers(np.fromiter(fleet_series, np.int64))
        return [one for one in own.tolist() if one != STRAY]

    def fleet_instances(self, own_slots: list[int]) -> list[int]:
        if self.numbers is SAME or not own_slots:
            return own_slots
        slots: list[int] = self.numbers.fleet_slots("instance", np.array(own_slots, np.int64)).tolist()
        return slots

    def capture(self, only: NDArray[np.bool_] | None = None) -> Capture:
        """Of all series, or `only` some. It copies no rows yet."""
        histories = self.histories
        rest = Observed(
            facts=self.facts.copy(),
            labels=self._labels.copy(),
            notices=histories.by_series.copy(),
            ledgers=histories.ledgers.copy(),
            time=self.time,
            awaited=self._waiting.save(),
            newcomers=histories.unlisted.newcomers,
            gaps=histories.unlisted.gaps,
            accounts=self.rations.save(),
            view=self._saved_view(),
            dropped=self._waiting.save_dropped(),
            absent=list(self._absent),
        )
        return Capture(self.tables, self._changed.copy(), rest, self.numbers, only)

    def save(self, only: NDArray[np.bool_] | None = None) -> Observed:
        """As one part."""
        series = np.arange(len(self._changed)) if only is None else np.flatnonzero(only)
        return self.capture(only).part(series, range(COMMON, PARTITIONS))

    def restore(self, *parts: Observed) -> None:
        """Takes what the parts have of its own series, which must have no evidence yet. A fold that is
        running must stand where the parts were captured. The watcher is not told."""
        for saved in parts:
            self.time = saved.time
            self.tables.restore(saved.tables, saved.records, self.numbers)
            self.tables.set_time(saved.time)
            for series, its in self._owned(saved.facts):
                self._keep_facts(series, its)
            self._labels.update(self._owned(saved.labels))
            self.histories.by_series.update(self._owned(saved.notices))
            for series, ledger in self._owned(saved.ledgers):
                self.histories.put(series, ledger)
            changed, positions = np.frombuffer(saved.changes, "<i8").reshape(-1, 2).T
            self._changed[self.numbers.own_numbers(changed.astype(np.int64))] = positions
            self._changed[STRAY] = 0
            self._restore_rooms(saved)
        self.censuses = Censuses(weakref.proxy(self))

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
            self._go_by(saved.view)

    def _saved_view(self) -> FleetView:
        return msgspec.structs.replace(self._view, signs_of_life=self._signs.save())

    def drop(self, series: Integers) -> None:
        """Forgets their evidence, so that `restore` can replace it. The watcher is not told."""
        is_dropped = np.zeros(len(self._changed), np.bool_)
        is_dropped[series], self._changed[series] = True, 0
        for signal, _, table in self.tables:
            table.forget(np.flatnonzero(is_dropped[self.world.series[signal]]).tolist())
        for one in series.tolist():
            self.facts.pop(one, None)
            self._labels.pop(one, None)
            self.histories.forget(one)
        self.censuses = Censuses(weakref.proxy(self))
