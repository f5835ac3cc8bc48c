"""What is still known after an edit of the policy.

A condition whose definition stays keeps its state, under any name. A new or changed one is worked out from
each series' buffer, and where that does not settle it, is unknown until its next run. It also takes on the
debts of its *forerunners*, the conditions whose place it takes: no edit is a recovery.
"""

import math

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.conditions.conditions import rule_of
from galewatch.evidence.conditions.forerunners import forerunners_of, with_debts
from galewatch.evidence.conditions.tables import BySignal, Tables, conditions_by_signal, new_table
from galewatch.native import layouts
from galewatch.native.layouts import CLEAR, DEPTH, FIRES, NEITHER, OWES, UNKNOWN, Records
from galewatch.native.library import Floats
from galewatch.native.table import Rule, Table
from galewatch.policy.world import World


def carry_tables(old: Tables, world: World, position: int) -> Tables:
    """The old tables are used up."""
    before, policy = old.world.policy, world.policy
    kept: BySignal = {}
    for signal, names in conditions_by_signal(policy).items():
        is_same_signal = before.signals.get(signal) == policy.signals[signal]
        earlier, kept[signal] = old.by_signal[signal] if is_same_signal else {}, {}
        by_definition = {before.conditions.get(name): table for name, table in earlier.items()}
        for name in names:
            condition = policy.conditions.get(name)
            forerunners = forerunners_of(name, before, policy) if condition else []
            own = next((one for one in forerunners if one in earlier), None)
            carried = {one for one in earlier if before.conditions.get(one) == condition}
            """The forerunners whose debts its rows bring with them."""
            if name in earlier and before.conditions.get(name) == condition:
                table = earlier[name]
            else:
                table = new_table(world, signal, name, old.gives_hints)
                if condition in by_definition:
                    _copy(by_definition[condition], table)
                elif earlier:
                    _work_out(earlier[own] if own else old.any_of(signal), table, own is not None, position)
                    carried |= {own} if own else set()
            for other in forerunners:
                if other not in carried:
                    table = with_debts(table, name, other, old, world, position)
            kept[signal][name] = table
    tables = Tables(world, old.gives_hints, kept)
    for signal, name, table in tables:
        if (rule := rule_of(policy, signal, policy.conditions.get(name))) != table.rule:
            table.set_rule(rule)
        if policy.scrape_interval_s != before.scrape_interval_s:
            table.refresh(np.flatnonzero(table.first), position)
    return tables


def _copy(old: Table, new: Table) -> None:
    remembered = old.remembered()
    new.load(old.copy_rows(np.flatnonzero(old.first)), remembered, old.series[remembered])


def _work_out(old: Table, new: Table, is_its_successor: bool, position: int) -> None:
    """Fills a table with another's samples, and with machines that have seen only those."""
    rows, remembered = old.copy_rows(np.flatnonzero(old.first)), old.remembered()
    was, values, rule = old.machines(rows), rows["value"], new.rule
    is_clear = ((values * rule.clears_sign > rule.clears) | np.isnan(values)).all(axis=1)
    is_clear &= (was["state"] == CLEAR) | (~np.isnan(values).all(axis=1) & (not is_its_successor))
    is_clear |= rule.fires == math.inf  # No condition reads the signal.
    for name in layouts.MACHINE.names or ():
        rows[f"base_{name}"] = layouts.BLANK_MACHINE.get(name, 0)
    state = np.where(is_clear, CLEAR, UNKNOWN)
    rows["since"][rows["state"] != state] = rows["began"][rows["state"] != state] = position
    rows["state"], rows["base_state"], rows["toward"], rows["run"] = state, state, NEITHER, 0
    rows["flags"] &= ~np.uint16(FIRES if is_its_successor else FIRES | OWES)
    oldest_ts = _oldest_ts(rows)
    rows["base_dated"][~is_clear] = oldest_ts[~is_clear]
    # Until a run settles the new condition, an old failure supports no action. But a deploy must still find
    # that the version which it replaces was failing.
    failing = ~is_clear & (was["fired_ts"] < was["cleared_ts"]) & (was["cleared_ts"] == math.inf)
    failing &= _is_still_bad(old.rule, rule, values[:, -1])
    for name in "fired_ts", "proof_first", "proof_last":
        rows[f"base_{name}"][failing] = was[name][failing]
    for which in "older", "reset":
        rows["base_resets_owed"] += old.series[f"{which}_ts"][rows["slot"]] >= np.maximum(oldest_ts, 1)
    new.load(rows, remembered, old.series[remembered])
    unsettled = ~is_clear | (rows["flags"] & (layouts.ENDED | layouts.DOUBTED) != 0) | np.isnan(values[:, -1])
    new.refresh(np.unique(rows["slot"][unsettled]).astype(np.int64), position)


def _oldest_ts(rows: Records) -> Floats:
    buffered = rows["ts"][:, -DEPTH:]
    oldest: Floats = np.where(buffered > -math.inf, buffered, rows["born"][:, None]).min(axis=1)
    return oldest


def _is_still_bad(old: Rule, new: Rule, newest: Floats) -> NDArray[np.bool_]:
    """Unless a new threshold excuses the samples."""
    is_same = (old.fires_sign, old.fires) == (new.fires_sign, new.fires)
    return np.asarray((newest * new.fires_sign > new.fires) | is_same)
