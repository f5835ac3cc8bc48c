"""The statuses of a need's items. The need keeps one watch and one poll, since its items are served in turn.

Invariant: an item that has fired has a status of its action for as long as its own series are not clear, and
a status of its undo for as long as it has not left. No item ever gets another's.
"""

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from galewatch.evidence import symptom
from galewatch.evidence.conditions.conditions import CLEAR, FIRING, UNKNOWN, State
from galewatch.evidence.conditions.labels import RECOVERED_MAX
from galewatch.evidence.conditions.silence import LONG_AGO
from galewatch.evidence.deploys.doubts import redeploys
from galewatch.evidence.items import ItemIdentity, Items
from galewatch.evidence.premises import Premises, Symptoms
from galewatch.gate.need_status import AWAY_S_MAX, QUIET, NeedStatus, SuccessorInstance
from galewatch.gate.shard import symptom_checks
from galewatch.gate.timers import NEVER
from galewatch.policy.items import OTHERS, UNNAMED, Item, unit_of


class Recalled(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """What the watch of an action's need remembers of its items. Its undo goes by the same."""

    traces: dict[Item, ItemIdentity] = {}
    """Of those that have fired."""
    left_at: dict[Item, float] = {}
    """The log times at which some of those left."""
    joined_at: dict[int, float] = {}
    """If they are instances: the log times at which others have joined since, by the fleet's slots."""

    def after(self, items: Items, time: float) -> "Recalled":
        left = sorted((self.left_at.get(item, time), item) for item in items.traces if items.has_left(item))
        kept = {item: left_at for left_at, item in left[-RECOVERED_MAX:] if time < left_at + AWAY_S_MAX}
        kept |= {item: left_at for left_at, item in left if time < left_at + items.judged_within_s}
        forgotten = {item for _, item in left} - kept.keys()
        traces = {item: items.traces[item] for item in sorted(items.traces.keys() - forgotten)}
        return Recalled(traces, dict(sorted(kept.items())), self.joined_at if traces else {})

    def with_move(self, left: Iterable[int], joined: Iterable[int], time: float) -> "Recalled":
        stayed = {slot: self.joined_at[slot] for slot in self.joined_at.keys() - left}
        return replace(self, joined_at=dict(sorted((stayed | dict.fromkeys(joined, time)).items())))


NOTHING = Recalled()
_UNPROVEN = NeedStatus(has_gone=False, is_blind=True, shows=UNKNOWN)
"""Of an item that has returned. Its series start clear, so only a whole run shows that it is well."""


def item_statuses(
    whole: Premises,
    items: Items,
    recalled: Recalled,
    told: dict[Item, NeedStatus],
    position: int,
) -> dict[Item, NeedStatus]:
    statuses, successors = dict[Item, NeedStatus](), dict[Item, tuple[SuccessorInstance, ...]]()
    for item in items.known():
        was = told.get(item, NeedStatus(has_gone=not whole.action.undoes))  # An undo's premises usually hold.
        if items.has_left(item):
            if item in recalled.left_at and not whole.action.undoes:
                if (unit := unit_of(item)) not in successors:
                    successors[unit] = _successors(items, item, recalled) if items.are_instances else ()
                statuses[item] = replace(
                    _of_one_that_left(whole, items, item, recalled), successors=successors[unit]
                )
            continue
        may_last = whole.action.undoes or (not was.has_gone and symptom.must_all_clear(whole.action))
        status = QUIET if not may_last and items.is_well(item) else _status(items.of(item), was)
        was_away = was.is_blind or was.left_at < NEVER
        if was_away and status is QUIET and not symptom.has_gone(items.of(item), LONG_AGO):
            status = _UNPROVEN
        if item == OTHERS:
            status = replace(
                status, failing_since=min(whole.time, was.failing_since) if status.symptoms else NEVER
            )
        elif status.is_blind and item != UNNAMED:
            status = replace(status, blind_since=min(was.blind_since, whole.time))
            if items.is_only_unsettled(item):
                status = replace(status, unsettled_since=min(was.unsettled_since, whole.time))
        elif status.has_gone and (not was.has_gone or was.left_at < NEVER):
            status = replace(status, went_at=position)
        elif whole.action.undoes and not status.symptoms and items.of(item).awaits_a_run():
            status = replace(status, unsettled_since=min(was.unsettled_since, whole.time))
        if status is not QUIET:
            statuses[item] = status
    return statuses


def _of_one_that_left(whole: Premises, items: Items, item: Item, recalled: Recalled) -> NeedStatus:
    """Its action's place in a budget comes back. But only the inventory can say that it is gone for good, and
    nothing less aborts an action that has an undo."""
    left_at = recalled.left_at[item]
    is_past = whole.time >= left_at + items.judged_within_s
    was_listed = items.are_instances and not items.traces[item].pods
    has_gone = is_past or was_listed or whole.need.kind not in whole.observations.world.undos
    return NeedStatus(has_gone=has_gone, shows=UNKNOWN, left_at=left_at, is_past=is_past)


def _successors(items: Items, item: Item, recalled: Recalled) -> tuple[SuccessorInstance, ...]:
    """Only those that are worse than every younger one can decide an outcome."""
    found: list[SuccessorInstance] = []
    for joined_at, premises in items.successors(item, recalled.joined_at):
        status = _status(premises)
        one = SuccessorInstance(joined_at, status.shows, status.ailed_ts)
        if not found or one.badness > found[-1].badness:
            found.append(one)
    return tuple(found)


def _status(found: Premises, was: NeedStatus = QUIET) -> NeedStatus:
    symptoms = found.symptoms()
    seems_gone = symptoms is None and symptom.has_gone(found, had_come=not was.has_gone)
    has_gone = seems_gone and not symptom.is_unobserved(found)
    shows = CLEAR if found.action.undoes else symptom_checks.shown(found, has_gone)
    fired = [one.fired_ts for its in found.censuses[0].instances.values() for one in its]
    is_blind = not (symptoms or has_gone) and found.is_blind()
    return NeedStatus(
        symptoms=symptoms,
        has_gone=has_gone,
        is_blind=is_blind,
        last_heard=symptom_checks.last_heard(found) if is_blind else QUIET.last_heard,
        failing_since=min(fired, default=NEVER),
        shows=shows,
        may_resume=symptom_checks.may_resume(found, shows),
        ailed_ts=symptom_checks.ailed_ts(found) if shows is FIRING else QUIET.ailed_ts,
        values=symptom_checks.failing_values(found, symptoms, was),
        repeats=tuple(redeploys.repeats(found)) if symptoms else (),
        repeats_in_episode=redeploys.repeats_in_episode(found) if symptoms else (),
    )


def earliest(statuses: dict[Item, NeedStatus]) -> Symptoms | None:
    """What stands for them all in the need's own status. No vote on any item is too early for these."""
    found = [status.symptoms for status in statuses.values() if status.symptoms]
    if not found:
        return None
    return replace(min(found, key=lambda one: one.began), dated=min(one.dated for one in found))


def repeats(statuses: dict[Item, NeedStatus]) -> list[redeploys.Repeat]:
    return [repeat for status in statuses.values() for repeat in status.repeats]


def worst(statuses: dict[Item, NeedStatus]) -> State:
    shown = {status.shows for status in statuses.values()}
    return FIRING if FIRING in shown else UNKNOWN if UNKNOWN in shown else CLEAR
