"""The levels of a need's items. The need keeps one watch and one poll, since its items are served in turn."""

from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import CLEAR, FIRING, UNKNOWN, State
from galewatch.evidence.conditions.labels import RECOVERED_MAX
from galewatch.evidence.deploys import redeploys
from galewatch.evidence.items import Items
from galewatch.evidence.premises import Premises, Symptoms
from galewatch.gate.levels import AWAY_S_MAX, QUIET, Level
from galewatch.gate.shard import ailments
from galewatch.gate.timers import NEVER
from galewatch.policy.items import OTHERS, UNNAMED, Item

Recalled = tuple[tuple[float, int, Item], ...]
"""Families, each between the log time at which its instances left (or `NEVER`) and its item."""


def still_recalled(recalled: Recalled, items: Items, time: float) -> Recalled:
    """An action may empty a host. Its undo must then know the item in the instances that come later."""
    left = (
        (min(left_at, time), family, item)
        for left_at, family, item in recalled
        if family not in items.families and time < left_at + AWAY_S_MAX
    )
    present = ((NEVER, family, item) for family, item in items.families.items())
    return tuple(sorted([*left, *present])[-RECOVERED_MAX:])


def item_levels(whole: Premises, items: Items, told: dict[Item, Level], position: int) -> dict[Item, Level]:
    levels = {item: _level(found, items.born(item)) for item, found in items.each().items()}
    for item, level in levels.items():
        was = told.get(item, QUIET)
        if level.is_blind and item not in (OTHERS, UNNAMED):
            levels[item] = replace(level, blind_since=min(was.blind_since, whole.time))
        elif level.has_gone and not was.has_gone:
            levels[item] = replace(level, went_at=position)
    if items.needs_own_series():  # The health of the rest undoes nothing for an item whose series is lost.
        levels[OTHERS] = Level(has_gone=False, is_blind=True)
    if whole.action.undoes or not (levels or told):
        return levels
    others = levels.get(OTHERS) or _level(whole, items.born(OTHERS))
    if others.symptoms:  # Something fires whose labels are not known.
        levels[OTHERS] = replace(others, failing_since=min(whole.time, told.get(OTHERS, QUIET).failing_since))
    elif levels:
        levels[OTHERS] = replace(others, failing_since=NEVER)
    for item in sorted(told.keys() - levels.keys() - {OTHERS, UNNAMED}):
        was, left_at = told[item], min(told[item].left_at, whole.time)
        may_be_judged = whole.time < left_at + whole.action.timeout_s + whole.action.settling_s
        has_left = items.is_forgotten(item) or (was.failing_since < NEVER and items.has_left(item))
        if may_be_judged and has_left:
            levels[item] = Level(shows=UNKNOWN, failing_since=was.failing_since, left_at=left_at)
            levels.setdefault(OTHERS, others)
        elif others.shows is not CLEAR and not was.went_at and was.failing_since < NEVER:
            levels[item] = replace(others, symptoms=None, failing_since=was.failing_since)
        elif not (was.went_at or items.is_forgotten(item)):
            levels[item] = Level(went_at=position)
    return levels


def _level(found: Premises, born: float) -> Level:
    symptoms = found.symptoms()
    has_gone = symptoms is None and found.has_gone() and not found.is_unobserved()
    shows = CLEAR if found.action.undoes else ailments.shown(found, has_gone)
    fired = [one.fired_ts for its in found.censuses[0].instances.values() for one in its]
    return Level(
        symptoms=symptoms,
        has_gone=has_gone,
        is_blind=not (symptoms or has_gone) and found.is_blind(),
        failing_since=min(fired, default=NEVER),
        shows=shows,
        ailed_ts=ailments.ailed_ts(found) if shows is FIRING else QUIET.ailed_ts,
        born=born,
        repeats=tuple(redeploys.repeats(found)) if symptoms else (),
    )


def earliest(levels: dict[Item, Level]) -> Symptoms | None:
    """What stands for them all in the need's own level. No vote on any item is too early for these."""
    found = [level.symptoms for level in levels.values() if level.symptoms]
    if not found:
        return None
    return replace(min(found, key=lambda one: one.began), dated=min(one.dated for one in found))


def repeats(levels: dict[Item, Level]) -> list[redeploys.Repeat]:
    return [repeat for level in levels.values() for repeat in level.repeats]


def worst(levels: dict[Item, Level]) -> State:
    shown = {level.shows for level in levels.values()}
    return FIRING if FIRING in shown else UNKNOWN if UNKNOWN in shown else CLEAR
