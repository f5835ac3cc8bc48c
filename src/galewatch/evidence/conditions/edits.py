"""What is still known after an edit of the policy.

A condition whose definition stays keeps its state, under any name. A new or changed one is worked out from
each series' buffer, and where that does not settle it, is unknown until its next run. It also takes on the
debts of its *former signals*, the conditions whose place it takes: no edit is a recovery.

New labels that bring a subject under another override count as an edit of that subject's condition.
"""

import math
from collections.abc import Collection, Iterator, Mapping

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.conditions.heirs import condition_of
from galewatch.evidence.conditions.signal_changes import former_signals_of, silence_carried_on, with_debts
from galewatch.evidence.conditions.strictness import blur_between
from galewatch.evidence.conditions.tables import (
    METER,
    BySignal,
    Tables,
    choices_of,
    conditions_by_signal,
    needs_trace,
    new_table,
    rules_for,
)
from galewatch.evidence.frames.variants import Origin, origin_of
from galewatch.native import layouts
from galewatch.native.layouts import CLEAR, DEPTH, FIRES, FORGOTTEN, MIXED, NEITHER, OWES, UNKNOWN, Records
from galewatch.native.library import Floats, Integers
from galewatch.native.table import ConditionTable
from galewatch.policy.schema import Subject, Target
from galewatch.policy.world import World

_STRETCH = np.dtype(
    [("dates", f"V{layouts.STRETCH.size - 4}"), ("count", "<u2"), ("leads", "u1"), ("state", "u1")]
)


def carry_tables(old: Tables, world: World, position: int, time: float) -> Tables:
    """The old tables are used up."""
    before, policy = old.world.policy, world.policy
    kept: BySignal = {}
    for signal, names in conditions_by_signal(policy).items():
        is_same_signal = before.signals.get(signal) == policy.signals[signal]
        earlier, kept[signal] = dict(old.by_signal[signal]) if is_same_signal else {}, {}
        if meter := earlier.pop(METER, None):
            kept[signal][METER] = new_table(world, signal, METER, old.gives_hints)
            _copy(meter, kept[signal][METER])  # A new threshold may need more marks.
        with_heirs = {
            before.conditions[condition_of(name)]: earlier.pop(name)
            for name in list(earlier)
            if name != condition_of(name)
        }
        by_definition = {before.conditions.get(name): table for name, table in earlier.items()}
        for name in (name for name in names if name != METER):
            if (first := condition_of(name)) != name:
                kept[signal][name] = new_table(world, signal, name, old.gives_hints)
                _copy(with_heirs.get(policy.conditions[first], kept[signal][first]), kept[signal][name])
                continue
            condition = policy.conditions.get(name)
            former_signals = former_signals_of(name, before, policy) if condition else []
            if reads_silence := bool(condition and condition.silent_for_s):
                former_signals = [one for one in former_signals if one in old.of_silence]
            alike = [one for one in former_signals if (one in old.of_silence) == reads_silence]
            own = next((one for one in alike if one in earlier), None)
            carried = {one for one in earlier if before.conditions.get(one) == condition}
            """The former signals whose debts its rows bring with them."""
            if name in earlier and before.conditions.get(name) == condition:
                table = earlier[name]
                if table.has_trace != needs_trace(policy, signal, name):
                    _copy(earlier[name], table := new_table(world, signal, name, old.gives_hints))
            else:
                table = new_table(world, signal, name, old.gives_hints)
                if condition in by_definition:
                    _copy(by_definition[condition], table)
                elif reads_silence and (listener := own or silence_carried_on(name, before, policy)):
                    _copy(old.by_condition[listener], table)  # Only values can show that a silence has ended.
                    table.refresh(np.flatnonzero(table.first), position)
                    carried.add(listener)
                elif reads_silence and earlier:
                    _listen_to_the_heard(old.any_of(signal), table)
                elif earlier:
                    source = earlier[own] if own else old.any_of(signal)
                    slots, of = np.arange(len(source.first)), policy.signals[signal].of
                    _work_out(source, table, of, slots, own is not None, position)
                    carried |= {own} if own else set()
            for other in former_signals:
                if other not in carried:
                    table = with_debts(table, name, other, old, world, position)
            kept[signal][name] = table
        if policy.signals[signal].pattern and not is_same_signal:
            meter = new_table(world, signal, METER, old.gives_hints)
            for table in kept[signal].values():
                _date_fresh_count(meter, table, time)
            kept[signal][METER] = meter
    tables = Tables(world, old.gives_hints, kept)
    for signal, name, table in tables:
        if (rules := rules_for(policy, signal, name)) != table.rules:
            table.set_rules(*rules)
        if name in tables.without_heirs:
            _disinherit(table, position)
        if policy.scrape_interval_s != before.scrape_interval_s:
            table.refresh(np.flatnonzero(table.first), position)
    return tables


def follow_labels(
    tables: Tables, old_labels: Mapping[tuple[Target, str], Mapping[str, str]], position: int
) -> set[int]:
    """Takes the new labels of some targets. Returns the series whose needs that may have changed."""
    world, changed = tables.world, set(_follow_overrides(tables, old_labels, position))
    for kind, action in world.policy.actions.items():
        for (of, name), old in old_labels.items() if action.select else ():
            if of == action.target and action.selects(old) != action.selects(
                world.topology.labels_of(of, name)
            ):
                for signal in filter(tables.by_signal.__contains__, world.signals_of(kind)):
                    changed.update(world.series_about(signal, of, name))
    return changed


def _follow_overrides(
    tables: Tables, targets: Collection[tuple[Target, str]], position: int
) -> Iterator[int]:
    """Yields the series that another override now holds for."""
    world = tables.world
    for signal, name, table in tables:
        if len(table.rules) == 1:
            continue
        subject = world.policy.signals[signal].of
        labelled = "service" if subject == "instance" else subject
        slots = tables.slots_of(
            [
                one
                for of, target in targets
                if of == labelled
                for one in world.series_about(signal, of, target)
            ]
        )
        choices = choices_of(world, name, slots)
        if len(changed := np.sort(slots[choices != table.choices[slots]])):
            table.choices[slots] = choices
            _work_out(table, table, subject, changed, True, position)
            yield from world.series[signal][changed].tolist()


def _date_fresh_count(meter: ConditionTable, table: ConditionTable, time: float) -> None:
    """For the slots of a table that a low count could clear or fire. See `is_too_low_to_tell` in `fold.c`."""
    slots = np.flatnonzero(table.owing)
    if any(rule.fires_sign < 0 for rule in table.rules):
        slots = np.union1d(slots, table.remembered())
    records = meter.records(slots)
    # `time` is that of the last round, and texts may have come since.
    records["replaced"] = np.maximum(records["replaced"], table.records(slots)["heard"]).clip(min=time)
    meter.set_records(slots, records)


def _copy(old: ConditionTable, new: ConditionTable) -> None:
    remembered = old.remembered()
    new.load(old.copy_rows(np.flatnonzero(old.first)), remembered, old.records(remembered))


def _disinherit(table: ConditionTable, position: int) -> None:
    """Leaves each heir with only its own samples, for a condition that may no longer have heirs."""
    used = table.stirring_rows
    slots = np.unique(used["slot"][used["base_stands_in"] > 0]).astype(np.int64)
    if not len(slots):
        return
    rows, remembered = table.copy_rows(slots), table.remembered(slots)
    records, is_heir = table.records(remembered), rows["base_stands_in"] > 0
    for name in "state", "stands_in", "dated", "fired_ts", "proof_first", "proof_last":
        rows[f"base_{name}"][is_heir] = layouts.BLANK_MACHINE.get(name, 0)
    rows["state"][is_heir], rows["since"][is_heir], rows["began"][is_heir] = CLEAR, position, position
    rows["flags"][is_heir] &= ~np.uint16(FIRES | OWES)
    rows = rows[~is_heir | (rows["heard"] > -math.inf)]
    table.forget(slots.tolist())
    table.load(rows, remembered, records)
    table.refresh(np.unique(rows["slot"]).astype(np.int64), position)


def _listen_to_the_heard(old: ConditionTable, new: ConditionTable) -> None:
    """Gives a table that reads silence a clear row for each subject that has reported."""
    heard = old.sampled(np.arange(len(old.first)))
    slots = np.flatnonzero(heard > -math.inf)
    rows = layouts.blank_rows(len(slots), new.row_type)
    rows["slot"] = slots
    rows["heard"] = rows["born"] = rows["resumed"] = heard[slots]
    new.load(rows, slots[:0], new.records(slots[:0]))


def _work_out(
    old: ConditionTable,
    new: ConditionTable,
    of: Subject,
    slots: Integers,
    is_its_successor: bool,
    position: int,
) -> None:
    """Gives some slots of a table the samples that an old one has, and machines that have seen only those.
    The two may be the same table."""
    rows, remembered = old.copy_rows(slots), old.remembered(slots)
    was, old_limits, records = old.machines(rows), _limits(old, rows), old.records(remembered)
    old_choices, rows = _choices(old, rows), layouts.converted(rows, new.row_type)
    if len(new.rules) > 1:
        rows["choice"] = new.choices[rows["slot"]]
    if new.has_trace and of in ("service", "instance"):  # Versions are judged by these.
        _blur_traces(rows, old, old_choices, new, is_its_successor)
    if new.rule.out_of:
        rows["bad"] = 0
    values, limits = rows["value"], _limits(new, rows)
    fires_sign, fires, clears_sign, clears, clears_samples, clears_for_s = limits
    is_clear = ((values.T * clears_sign > clears) | np.isnan(values.T)).all(axis=0)
    is_clear &= (was["state"] == CLEAR) | (~np.isnan(values).all(axis=1) & (not is_its_successor))
    has_recovered = is_clear & _has_recovered(was) & is_its_successor
    is_no_stricter = (clears_sign == old_limits[2]) & (clears <= old_limits[3])
    has_new_run = (was["leads"] == CLEAR) & (was["count"] >= clears_samples)
    has_new_run &= rows["ts"][:, -1] - was["first_ts"] >= clears_for_s
    # A recovery that may not meet the new terms is left to the buffer to prove.
    is_clear &= ~has_recovered | (is_no_stricter & (has_new_run | (limits[4:] <= old_limits[4:]).all(axis=0)))
    is_clear |= new.rule.fires == math.inf  # No condition reads the signal.
    for name in set(layouts.MACHINE.names or ()) - layouts.OF_THE_SENDER:
        rows[f"base_{name}"] = layouts.BLANK_MACHINE.get(name, 0)
    state = np.where(is_clear, CLEAR, UNKNOWN)
    rows["since"][rows["state"] != state] = rows["began"][rows["state"] != state] = position
    rows["state"], rows["base_state"], rows["toward"], rows["run"] = state, state, NEITHER, 0
    rows["flags"] &= ~np.uint16(FIRES if is_its_successor else FIRES | OWES)
    oldest_ts = _oldest_ts(rows)
    rows["base_dated"][~is_clear] = oldest_ts[~is_clear]
    # Until a run settles the new condition, an old failure supports no action. But a deploy must still find
    # that the version which it replaces was failing, unless a new threshold excuses the samples.
    failing = ~is_clear & (was["fired_ts"] < was["cleared_ts"]) & (was["cleared_ts"] == math.inf)
    failing &= (values[:, -1] * fires_sign > fires) | (old_limits[:2] == limits[:2]).all(axis=0)
    for name in "fired_ts", "proof_first", "proof_last":
        rows[f"base_{name}"][failing] = was[name][failing]
    rows["base_fired_ts"][has_recovered] = rows["base_cleared_ts"][has_recovered] = was["cleared_ts"][
        has_recovered
    ]
    resets = old.records(rows["slot"])
    for which in "older", "reset":
        rows["base_resets_owed"] += resets[f"{which}_ts"] >= np.maximum(oldest_ts, 1)
    if new is old:
        new.forget(slots.tolist())
    new.load(rows, remembered, records)
    unsettled = ~is_clear | (rows["flags"] & (layouts.ENDED | layouts.DOUBTED) != 0) | np.isnan(values[:, -1])
    new.refresh(np.unique(rows["slot"][unsettled]).astype(np.int64), position)


def _choices(table: ConditionTable, rows: Records) -> Integers:
    return rows["choice"].astype(np.int64) if len(table.rules) > 1 else np.zeros(len(rows), np.int64)


def _blur_traces(
    rows: Records, old: ConditionTable, old_choices: Integers, new: ConditionTable, is_its_successor: bool
) -> None:
    """Forgets what each row's past under its old rule does not tell of its new one."""
    stretches = rows["trace"].view(_STRETCH)
    is_sampled = (origin_of(rows["variant"]) != Origin.ALERT)[:, None] & (stretches["count"] > 0)
    pairs = old_choices * len(new.rules) + _choices(new, rows)
    for pair in np.unique(pairs).tolist():
        was, now = divmod(pair, len(new.rules))
        blur = blur_between(old.rules[was], new.rules[now], is_its_successor)
        known = np.array(
            [[blur.of(leads, state) for state in range(FORGOTTEN + 1)] for leads in range(MIXED + 1)]
        )
        its = is_sampled & (pairs == pair)[:, None]
        leads, states = stretches["leads"], stretches["state"]
        leads[its], states[its] = known[leads[its], states[its]].T


def _has_recovered(machines: Records) -> NDArray[np.bool_]:
    """Whether each has fired and then had a healthy run. An edit forgets that run, and leaves equal dates to
    say that there was one."""
    had_a_run = (machines["proof_first"] != 0) | (machines["fired_ts"] == machines["cleared_ts"])
    found: NDArray[np.bool_] = had_a_run & (machines["cleared_ts"] < math.inf)
    return found


def _oldest_ts(rows: Records) -> Floats:
    buffered = rows["ts"][:, -DEPTH:]
    oldest: Floats = np.where(buffered > -math.inf, buffered, rows["born"][:, None]).min(axis=1)
    return oldest


def _limits(table: ConditionTable, rows: Records) -> Floats:
    """Of each row's `Rule`, as columns: its signs and thresholds, and the samples and the span of its healthy
    run. One item may stand for all."""
    each = np.array([(*rule[:4], rule.clears_samples, rule.clears_for_s) for rule in table.rules])
    return each[rows["choice"] if len(table.rules) > 1 else [0]].T
