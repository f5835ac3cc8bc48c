"""What a condition or a look-alike inherits when an edit has it read another signal.

Nothing says that the two signals measure the same, so the old one's samples support no action. But the new
one has shown no recovery either. So what was firing owes a healthy run of the new signal, what had been heard
is unknown until its first run, and a fact that held an action back holds until the new fact speaks.
"""

import math
from collections.abc import Iterator, Mapping
from itertools import product

import numpy as np
from msgspec.structs import replace

from galewatch.evidence.conditions.silence import LONG_AGO
from galewatch.evidence.conditions.tables import Tables, new_table
from galewatch.evidence.facts.absent import Absent, Absentees
from galewatch.evidence.facts.early import EARLY_S_MAX, WaitingRoom, partition_of_key
from galewatch.evidence.facts.facts import Facts, holders, inherited, rules_of
from galewatch.evidence.frames.variants import PLAIN, UNLABELLED, identity_of, origin_of
from galewatch.native.layouts import ENDED, FIRING, GUESSED, OWES, POOLED, UNKNOWN, Records, blank_rows
from galewatch.native.table import ConditionTable
from galewatch.policy.catalog import needed_names
from galewatch.policy.schema import Action, Policy, Signal
from galewatch.policy.world import World


def _same_actions(old: Policy, new: Policy) -> Iterator[tuple[Action, Action]]:
    """Each action before and after. A new kind may be any dropped one of its target, under a new name."""
    for kind, action in new.actions.items():
        for its_kind, was in old.actions.items():
            is_renamed = kind not in old.actions and its_kind not in new.actions
            if was.target == action.target and (its_kind == kind or is_renamed):
                yield was, action


def former_signals_of(name: str, old: Policy, new: Policy) -> list[str]:
    """The old condition of this name, and those that an action read where it now reads this one."""
    found = list(old.members(name)) if name in old.conditions else []
    for pair in _same_actions(old, new):
        before, after = (
            [member for premise in action.when for member in policy.members(premise.condition)]
            for policy, action in zip((old, new), pair, strict=True)
        )
        if name in after and name not in before:
            found += [one for one in before if one not in after]
    return list(dict.fromkeys(found))


def silence_carried_on(name: str, old: Policy, new: Policy) -> str | None:
    """For a condition that reads silence: an old one, under any name, all of whose signs of life it hears
    too. A subject that has been silent to that one has been silent to this one."""
    if not (condition := new.conditions.get(name)) or not condition.silent_for_s:
        return None
    signal = _as_sent(condition.signal, new)
    for other in former_signals_of(name, old, new) + [
        one for one in old.conditions if one not in new.conditions
    ]:
        if old.conditions[other].silent_for_s:
            was = _as_sent(its := old.conditions[other].signal, old)
            metric = signal.metric if _is_relabelled(its, condition.signal, old, new) else was.metric
            alike = replace(was, metric=metric, where=signal.where, every_s=signal.every_s)
            if alike == signal and {*signal.where} <= {*was.where}:
                return other
    return None


def _as_sent(name: str, policy: Policy) -> Signal:
    signal = policy.signals[name]
    return signal if signal.query or signal.metric else replace(signal, metric=name)


def passes_debts_across(old: Policy, new: Policy) -> bool:
    """Whether an edit hands the debts of hosts to their instances, or those of instances to their hosts."""

    def subject(policy: Policy, condition: str) -> str | None:
        declared = policy.signals.get(policy.conditions[condition].signal)
        return declared.of if declared else None

    pairs = ((name, other) for name in new.conditions for other in former_signals_of(name, old, new))
    return any({subject(new, name), subject(old, other)} == {"host", "instance"} for name, other in pairs)


def _counterparts(series: int, signal: str, old: World, new: World) -> list[int]:
    """A signal's series that are about an old series' subject, or about its host or service."""
    was, of = old.signal_of(series) or "", new.policy.signals[signal].of
    if (its := old.policy.signals[was].of) == of == "instance":
        return [new.series[signal].item(old.instance_of(series))]
    target = of if its == "instance" else its
    if target == "instance" or (its != of and "tenant" in (its, of)):
        return []
    return new.series_about(signal, target, old.subject_name(series, target))


def _is_relabelled(was: str, signal: str, old: Policy, new: Policy) -> bool:
    """Whether a metric goes on under another variant: its name is a label only while it is mapped."""
    return was != signal and (new.labels.signals.get(was) == signal or old.labels.signals.get(signal) == was)


def with_debts(
    table: ConditionTable, name: str, former_signal: str, old: Tables, world: World, position: int
) -> ConditionTable:
    """A table like that of the condition `name`, which also has the debts of a former signal."""
    source, signal = old.by_condition[former_signal], world.policy.conditions[name].signal
    old_signal = old.world.policy.conditions[former_signal].signal
    rows, records = table.copy_rows(np.flatnonzero(table.first)), table.records(np.arange(len(table.first)))
    is_unheard = (table.first == 0) & (records["heard"] == 0)
    has_same_subjects = old.world.policy.signals[old_signal].of == world.policy.signals[signal].of
    if has_same_subjects:
        sampled = source.sampled(np.arange(len(source.first)), LONG_AGO)
        slots = np.flatnonzero(is_unheard[: len(sampled)] & (sampled > -math.inf))
        records["heard"][slots] = records["sampled"][slots] = sampled[slots]
    is_relabelled = _is_relabelled(old_signal, signal, old.world.policy, world.policy)
    added, indebted, is_blank = [rows], list[int](), records["heard"] == 0
    for old_slot in np.flatnonzero(source.owing).tolist():
        theirs = source.copy_rows(np.array([old_slot]))
        owing = theirs[theirs["flags"] & OWES != 0]
        series = _counterparts(old.world.series[old_signal].item(old_slot), signal, old.world, world)
        for slot in map(world.subject_of, series):
            ours = rows[slice(*rows["slot"].searchsorted([slot, slot + 1]))]
            indebted.append(slot)
            if has_same_subjects and is_relabelled and not len(ours):
                added.append(_unlabelled(theirs, source, table, position))
            elif has_same_subjects and (not len(ours) or _among(ours, theirs).any()):
                added.append(_emptied(owing[~_among(owing, ours)], source, table, position))
                _charge(ours, _among(ours, owing))
            else:  # The labels do not say which variant stands for the one that fired.
                _charge(ours, np.ones(len(ours), np.bool_))
                if is_blank[slot]:  # The newest of several instances, since their order is a slice's own.
                    records["heard"][slot] = max(records["heard"][slot], owing["heard"].max(), LONG_AGO)
    rows, new = np.concatenate(added), new_table(world, signal, name, old.gives_hints)
    remembered = np.union1d(table.remembered(), np.flatnonzero(records["heard"]))
    new.load(rows[np.argsort(rows["slot"], kind="stable")], remembered, records[remembered])
    new.refresh(np.unique(np.array(indebted, np.int64)), position)
    return new


def _among(rows: Records, others: Records) -> Records:
    """For each row: whether one of the others is of its variant."""
    known = set(zip(identity_of(others["variant"]).tolist(), others["pod"].tolist(), strict=True))
    own = zip(identity_of(rows["variant"]).tolist(), rows["pod"].tolist(), strict=True)
    return np.array([one in known for one in own], np.bool_)


def _charge(rows: Records, chosen: Records) -> None:
    """A run in their buffers may settle them at once."""
    rows["flags"][chosen] |= OWES
    rows["base_state"][chosen & (rows["base_state"] != FIRING)] = UNKNOWN


def _emptied(owing: Records, source: ConditionTable, table: ConditionTable, position: int) -> Records:
    """Rows for `table` that owe what these do, and have no samples."""
    rows, machines = blank_rows(len(owing), table.row_type), source.machines(owing)
    for name in "slot", "variant", "kinship", "pod", "until":
        rows[name] = owing[name]
    for name in "proof_first", "proof_last":
        rows[f"base_{name}"] = machines[name]
    rows["heard"] = rows["born"] = rows["base_dated"] = owing["heard"]
    rows["state"] = rows["base_state"] = UNKNOWN
    rows["since"] = rows["began"] = position
    rows["flags"] = OWES | GUESSED | owing["flags"] & POOLED
    return rows[rows["heard"] > -math.inf]  # The rest stand in for instances that have left.


def _unlabelled(theirs: Records, source: ConditionTable, table: ConditionTable, position: int) -> Records:
    """A debt for each of a series' variants, which any new one may take. So the one that fired pays too."""
    rows = _emptied(theirs[theirs["flags"] & (OWES | ENDED) != ENDED], source, table, position)
    is_hashed = (rows["variant"] != PLAIN) & (rows["pod"] == 0)
    rows["variant"][is_hashed] = UNLABELLED | origin_of(rows["variant"][is_hashed])
    return rows


def _switched_facts(old: Policy, new: Policy) -> list[tuple[tuple[str, str], set[float]]]:
    """Each fact with one that a look-alike now reads in its place, and the old one's values that held."""
    holding = dict[tuple[str, str], set[float]]()
    for was, action in _same_actions(old, new):
        before, after = ({caution.fact for caution in one.unless if caution.fact} for one in (was, action))
        kept = {one for one in before & after if old.signals[one] == new.signals[one]}
        for pair in product(before - kept, after - kept):
            holding.setdefault(pair, set()).update(one.equals for one in was.unless if one.fact == pair[0])
    return sorted(holding.items())


def facts_in_doubt(facts: Mapping[int, Facts], old: World, new: World, time: float) -> dict[int, Facts]:
    """All the facts of each series that a look-alike now reads, where the one that it read held it."""
    found = dict[int, Facts]()
    for (fact, signal), values in _switched_facts(old.policy, new.policy):
        is_relabelled = _is_relabelled(fact, signal, old.policy, new.policy)
        stays = old.policy.signals.get(signal) == new.policy.signals[signal]
        for series in sorted(one for one in facts if old.signal_of(one) == fact):
            for heir in _counterparts(series, signal, old, new):
                own = found.get(heir, facts.get(heir, ()) if stays else ())
                if (both := inherited(own, facts[series], values, time, is_relabelled)) != own:
                    found[heir] = both
    return found


def carry_unlisted(waiting: WaitingRoom, absent: Absentees, old: Policy, new: Policy, time: float) -> None:
    """As `facts_in_doubt`, for subjects that have left the inventory or have yet to join it."""
    before = {(one.key, one.instance): one for one in absent}
    for signal in (name for name, declared in old.signals.items() if new.signals.get(name) != declared):
        absent.forget(signal)
    for (fact, signal), values in _switched_facts(old, new):
        old_rules, new_rules = rules_of(old)[fact], rules_of(new)[signal]
        is_relabelled, of = _is_relabelled(fact, signal, old, new), new.signals[signal].of
        waiting.pass_doubts(fact, signal, time)
        subjects = {
            (key, None): Absent(key, None, (), spoke, spoke + EARLY_S_MAX)
            for key, spoke in waiting.holding(fact).items()
        }
        for one in (subjects | before).values():
            if one.key[0] != fact or one.until < time:
                continue
            facts = waiting.facts_of(one.key, one.facts, old_rules, time)
            if old.signals[fact].of not in (of, "instance"):  # It is not known which instances will join.
                waiting.doubt_all(partition_of_key(one.key), signal, holders(facts, values), time)
                continue
            key, instance = (
                needed_names((signal, *one.key[1:]), of),
                one.instance if of == "instance" else None,
            )
            kept = absent.get(key, instance, time)
            own = waiting.facts_of(key, kept.facts if kept else (), new_rules, time, takes=True)
            both = inherited(own, facts, values, time, is_relabelled)
            absent.put(Absent(key, instance, both, one.since, max(one.until, kept.until if kept else 0)))
