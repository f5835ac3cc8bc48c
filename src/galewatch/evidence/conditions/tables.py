"""A world's tables of samples: one for each condition, and one for each signal that no condition reads.

A rate or a pattern also has a *meter*, a table that works out the values which the others get. And
`heirs.py` gives some conditions a second table.
"""

import math
from collections.abc import Iterator
from functools import cache, reduce
from operator import add
from typing import Any, get_args

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.errors import Malformed
from galewatch.evidence.conditions.conditions import awaited_by_undos, meter_of, rules_of
from galewatch.evidence.conditions.heirs import condition_of, conditions_without_heirs, second_tables
from galewatch.evidence.frames.targets import SCRAPED_SUBJECTS
from galewatch.evidence.stored.numbers import FleetNumbers
from galewatch.native.fold import DEPARTED, IGNORED, STATED, Routes
from galewatch.native.hearing import HostHearing
from galewatch.native.layouts import Records
from galewatch.native.library import Integers
from galewatch.native.packing import Plan, unpack
from galewatch.native.parting import SubjectTables
from galewatch.native.table import ConditionTable
from galewatch.native.table_layout import Rule
from galewatch.policy.catalog import BLANK
from galewatch.policy.schema import Action, Policy, Subject
from galewatch.policy.world import Need, World

NO_CONDITION, METER = "", "\0meter"
"""In place of the name of a table's condition."""

Column = tuple[str, str, int]
"""A name, a NumPy type, and how many items it has if it is a list."""
BySignal = dict[str, dict[str, ConditionTable]]
"""By signal, and then by condition."""


@cache
def _columns_of(dtype: np.dtype[Any]) -> list[Column]:
    return [(name, dtype[name].base.str, sum(dtype[name].shape)) for name in dtype.names or ()]


class StoredRecords(msgspec.Struct, frozen=True, omit_defaults=True):
    """Where some records lie among a checkpoint's bytes. A reader takes the columns that it knows."""

    columns: list[Column]
    offset: int
    count: int
    plan: Plan = ()
    """Given if they are packed."""

    @classmethod
    def of(cls, dtype: np.dtype[Any], offset: int, count: int, plan: Plan = ()) -> "StoredRecords":
        return cls(_columns_of(dtype), offset, count, plan)

    def read(self, data: memoryview | NDArray[np.uint8]) -> Records:
        dtype = np.dtype([(name, kind, (items,) if items else ()) for name, kind, items in self.columns])
        if self.plan:
            return unpack(self.plan, np.frombuffer(data, np.uint8, -1, self.offset), self.count, dtype)
        return np.frombuffer(data, dtype, self.count, self.offset)


class StoredTable(msgspec.Struct, frozen=True):
    signal: str
    condition: str
    rows: StoredRecords
    series: StoredRecords
    slots: StoredRecords
    """Of the records in `series`."""


SLOT = np.dtype([("slot", "<i8")])


def conditions_by_signal(policy: Policy) -> dict[str, list[str]]:
    """The names of each one's tables. The first keeps the signal's values as they are."""
    names: dict[str, list[str]] = {name: [] for name, one in policy.signals.items() if one.role == "sample"}
    others = {name: [METER] * bool(policy.signals[name].window_s) for name in names}
    for name, condition in policy.conditions.items():
        if not condition.any:
            (others if condition.silent_for_s else names)[condition.signal].append(name)
    for name, second in second_tables(policy).items():
        others[policy.conditions[name].signal].append(second)
    return {signal: (its or [NO_CONDITION]) + others[signal] for signal, its in names.items()}


def rules_for(policy: Policy, signal: str, name: str) -> tuple[Rule, ...]:
    return (
        (meter_of(policy, signal),)
        if name == METER
        else rules_of(policy, signal, policy.conditions.get(condition_of(name)))
    )


def needs_trace(policy: Policy, signal: str, name: str) -> bool:
    """Whether anything reads the past of a table's rows, which is nearly a third of each.

    A rollback does, of its conditions and of other signals that can show that a version ran. A retraction
    does too, to tell whether the recovery from an action's symptom still stands.
    """
    if name == METER:
        return False
    is_of_a_version = policy.signals[signal].of in ("service", "instance")
    if is_of_a_version and any(action.reverts_deploy_within_s for action in policy.actions.values()):
        return True
    premises = (premise for action in policy.actions.values() for premise in action.when)
    return any(name in policy.members(premise.condition) for premise in premises)


def new_table(world: World, signal: str, name: str, gives_hints: bool) -> ConditionTable:
    rule, *overrides = rules_for(world.policy, signal, name)
    table = ConditionTable(
        rule,
        len(world.series[signal]),
        gives_hints,
        overrides,
        needs_trace(world.policy, signal, name),
        has_scrapes=world.policy.signals[signal].of in SCRAPED_SUBJECTS and name != METER,
    )
    if overrides:
        live = world.topology.live(world.policy.signals[signal].of)
        table.choices[live] = choices_of(world, name, live)
    return table


def choices_of(world: World, name: str, slots: Integers | list[int]) -> Integers:
    """Which of a condition's `alternatives` holds for each subject. An instance has its service's."""
    condition, owners = world.policy.conditions[condition_of(name)], np.asarray(slots, np.int64)
    if (of := world.policy.signals[condition.signal].of) == "instance":
        of, owners = "service", world.catalog.instances["service"][owners]
    targets, places = np.unique(owners, return_inverse=True)
    chosen = [condition.choice_for(world.topology.labels_of(of, one)) for one in world.named(of, targets)]
    return np.array(chosen, np.int64).take(places)


class Tables:
    def __init__(self, world: World, gives_hints: bool, kept: BySignal | None = None) -> None:
        """Hints are for replicas. `kept` has the tables that an earlier world leaves to this one."""
        self.world, self.gives_hints, kept = world, gives_hints, kept or {}
        self.by_signal: BySignal = {
            signal: {
                name: kept.get(signal, {}).get(name) or new_table(world, signal, name, gives_hints)
                for name in names
            }
            for signal, names in conditions_by_signal(world.policy).items()
        }
        self.by_condition = {name: table for its in self.by_signal.values() for name, table in its.items()}
        self.unions = {name for name, condition in world.policy.conditions.items() if condition.any}
        """The conditions with `any`, which have no table."""
        self.reset_under_undos = {
            name for name in awaited_by_undos(world.policy) if world.policy.conditions[name].reset_by_deploy
        }
        """The conditions that a deploy resets, and that some undo needs to be clear."""
        self.without_heirs = conditions_without_heirs(world.policy)
        self._second_tables = second_tables(world.policy)
        for name in NO_CONDITION, METER:
            self.by_condition.pop(name, None)
        self.with_heirs = {name: self.by_condition[self.name_with_heirs(name)] for name in self.by_condition}
        """By condition: the table that rollbacks and verdicts read. `evidence/deploys` looks up no other."""
        self.has_overrides = any(condition.overrides for condition in world.policy.conditions.values())
        self.of_silence = {
            name: table for name, table in self.by_condition.items() if table.rule.silent_for_s
        }
        for signal, _, table in self:
            table.native.names_all = signal in world.always_labelled
        self.with_scrapes: dict[str | None, list[ConditionTable]] = {
            signal: [table for table in tables.values() if table.has_scrapes]
            for signal, tables in self.by_signal.items()
        }
        """By signal: the tables whose rows keep what their exporters' `up` has said."""
        self._absent_routes = {signal: self._absent(signal) for signal in self.by_signal}
        self._own_symptoms = {kind: list(self._own_symptoms_of(kind)) for kind in world.policy.actions}
        self.signals_of: dict[Subject, list[str]] = {of: [] for of in get_args(Subject)}
        """The signals that have tables, by the sort of their subjects."""
        for signal in self.by_signal:
            self.signals_of[world.policy.signals[signal].of].append(signal)
        self._of_subjects = {
            of: SubjectTables([table for signal in signals for table in self.by_signal[signal].values()])
            for of, signals in self.signals_of.items()
        }
        self.route()

    def _own_symptoms_of(self, kind: str) -> Iterator[list[ConditionTable]]:
        """The tables of each `firing` premise that reads the target's own series, and not its instances'."""
        policy = self.world.policy
        for premise in (action := policy.actions[kind]).when:
            members = [policy.conditions[name] for name in policy.members(premise.condition)]
            if premise.state == "firing" and policy.signals[members[0].signal].of == action.target:
                # A table that reads silence keeps no alerts, so the signal's first table speaks for those.
                firsts = [self.any_of(one.signal) for one in members if one.silent_for_s]
                yield self.of_members(premise.condition) + firsts

    def __iter__(self) -> Iterator[tuple[str, str, ConditionTable]]:
        return (
            (signal, name, table) for signal, its in self.by_signal.items() for name, table in its.items()
        )

    def route(self) -> None:
        """Call it again whenever the catalog has grown."""
        world = self.world
        self.routes, self._numbers = Routes(world.catalog.size), dict[str, int]()
        self._hearing: HostHearing | None = None
        self._heard_at = -math.inf
        self._series_by_table: dict[ConditionTable, Integers] = {}
        self._targets, self.slots = self.routes.by_series["table"], self.routes.by_series["slot"]
        self._target_view = self._targets.data
        self._routings: dict[Subject, list[tuple[memoryview, int, int]]] = {of: [] for of in self.signals_of}
        """For each signal: its series by slot, and their routes with their subjects and without."""
        for signal, series in world.series.items():
            if signal not in self.by_signal:
                self._targets[series] = STATED
                continue
            for table in self.by_signal[signal].values():
                self._series_by_table[table] = series
                if len(table.first) < len(series):
                    table.grow(len(series))
            meter_first = sorted(self.by_signal[signal].values(), key=lambda table: not table.rule.meter)
            self._numbers[signal] = self.routes.add_signal(meter_first, series)
            self._targets[series] = np.where(
                world.present[series], self._numbers[signal], self._absent_routes[signal]
            )
            self._routings[world.policy.signals[signal].of].append(
                (series.data, self._numbers[signal], self._absent_routes[signal])
            )

    def _absent(self, signal: str) -> int:
        """The route of a series whose subject is not there. An instance's late samples may still count,
        unless they need its meter."""
        declared = self.world.policy.signals[signal]
        return DEPARTED if declared.of == "instance" and not declared.window_s else IGNORED

    def ignore(self, series: int) -> None:
        """Spares the fold from stopping at an absent series' samples, which are known to be of no use."""
        self._targets[series] = IGNORED

    def slots_of(self, series: Integers | list[int]) -> Integers:
        return self.slots[series].astype(np.int64)

    def of_series(self, series: int) -> dict[str, ConditionTable]:
        return self.by_signal.get(self.world.signal_of(series) or "", {})

    def of_members(self, condition: str) -> list[ConditionTable]:
        """One, unless the condition has `any`. A subject has the same slot in all."""
        names = self.world.policy.members(condition) if condition in self.unions else (condition,)
        return [self.by_condition[name] for name in names]

    def read_by(self, action: Action, condition: str) -> str:
        """Returns the name under which an action reads a condition, since a rollback must see its heirs."""
        return self.name_with_heirs(condition) if action.reverts_deploy_within_s else condition

    def name_with_heirs(self, condition: str) -> str:
        """Returns the name under which rollbacks, and the verdicts on versions, read a condition."""
        return self._second_tables.get(condition, condition)

    def near(self, condition: str, slots: Integers, state: int, run_min: int) -> Integers:
        """As `ConditionTable.near`, of all its members' rows."""
        return reduce(add, (table.near(slots, state, run_min) for table in self.of_members(condition)))

    def plainly_lacks_symptom(self, need: Need) -> bool:
        """Whether some `firing` premise is calm. It takes no census, so it may be asked of many kinds."""
        world = self.world
        if not (premises := self._own_symptoms[need.kind]):
            return False
        slot = world.targets[world.policy.actions[need.kind].target][need.target]
        return any(all(table.is_calm(slot) for table in tables) for tables in premises)

    def any_of(self, signal: str) -> ConditionTable:
        """For what all of a signal's tables have in common: when its series were heard."""
        return next(iter(self.by_signal[signal].values()))

    def join(self, of: Subject, slots: list[int]) -> None:
        """Routes new subjects' samples to their tables. For a patch's few, a loop is quicker than NumPy."""
        targets = self._target_view
        for series, route, _ in self._routings[of]:
            for slot in slots:
                targets[series[slot]] = route
        for signal in self.signals_of[of] if self.has_overrides else ():
            for name, table in self.by_signal[signal].items():
                if len(table.rules) > 1:
                    table.choices[slots] = choices_of(self.world, name, slots)

    def leave(self, of: Subject, slots: list[int]) -> list[int]:
        """Forgets some subjects' rows, and returns the series that those were of."""
        left, targets, forget = [], self._target_view, self._of_subjects[of].forget
        for slot in slots:
            forget(slot)
            for numbers, _, route in self._routings[of]:
                left.append(series := numbers[slot])
                targets[series] = route
        return left

    def expire(self, time: float, position: int) -> Iterator[int]:
        """Moves every table's time on. Yields the series that may now read otherwise, some more than once."""
        changed = self.routes.expire(time, position)
        return (series for table, slots in changed for series in self._series_by_table[table][slots].tolist())

    def hear_hosts(self, ended_ts: float, time: float) -> NDArray[np.uint8]:
        """As `HostHearing.marks`, for all series of hosts and of their instances."""
        catalog = self.world.catalog
        if self._hearing is None or time < self._heard_at:
            of_hosts, of_instances = (
                list(map(self.any_of, self.signals_of[of])) for of in ("host", "instance")
            )
            self._hearing = HostHearing(len(catalog.hosts), of_hosts, of_instances)
        self._heard_at = time
        return self._hearing.marks(np.asarray(catalog.instances["host"], np.int64), ended_ts, time)

    # Checkpoints

    def restore(self, tables: list[StoredTable], data: memoryview, numbers: FleetNumbers) -> None:
        """Takes what is stored of its own subjects, and passes over the rest."""
        for stored in tables:
            if (table := self.by_signal.get(stored.signal, {}).get(stored.condition)) is None:
                raise Malformed(
                    f"a stored table is of {stored.condition!r}, which the policy does not declare"
                )
            of, rows = self.world.policy.signals[stored.signal].of, stored.rows.read(data)
            owners = numbers.own_slots(of, rows["slot"].astype(np.int64))
            if not np.array_equal(owners, rows["slot"]):
                order = owners.argsort(kind="stable")[np.count_nonzero(owners == BLANK) :]
                rows = rows.take(order)
                rows["slot"] = owners[order]
            slots = numbers.own_slots(of, stored.slots.read(data)["slot"].astype(np.int64))
            table.load(rows, slots[slots != BLANK], stored.series.read(data).compress(slots != BLANK))

    def set_time(self, time: float) -> None:
        for _, _, table in self:
            table.native.time = time
