"""What a partition remembers of one need, and how it reads the need's status from the evidence.

A veto or a dismissal lasts until the symptom has *gone*, and only an event can show that:

    present ──an event clears the last instance──────────────────────────▶ gone (`went_at` moves)
       └─────an edit takes the symptom away──▶ absent ──a whole healthy run──▶ gone

An event that comes late shows only that the symptom was gone back then (`went_ts`), so it is also *absent*.
A symptom stays present while its target has no instances, or only new ones that have never reported.
"""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from galewatch.evidence import symptom
from galewatch.evidence.conditions.conditions import State
from galewatch.evidence.conditions.silence import LONG_AGO
from galewatch.evidence.deploys.census import NARROW_SERIES_MAX, Census
from galewatch.evidence.deploys.doubts import newcomers, redeploys, scrapes
from galewatch.evidence.deploys.releases import without_proofs
from galewatch.evidence.items import Items
from galewatch.evidence.observations import Observations
from galewatch.evidence.premises import Premises, explaining_fact
from galewatch.gate.need_status import QUIET, NeedStatus
from galewatch.gate.shard import item_statuses, symptom_checks
from galewatch.gate.shard.drain_causes import other_causes
from galewatch.gate.shard.polls import Poll
from galewatch.gate.timers import NEVER
from galewatch.policy.world import Need

SUCCESSORS_AWAITED_S = 30.0
"""A failing version whose instances have all left counts as failing for this long, since others may come."""


def is_recovery(found: Premises, since: float | None = None) -> bool:
    """A target with no instances shows no symptom, and no health either. Nor does a deploy's reset."""
    if _is_plainly_present(found):
        return False
    policy = found.observations.world.policy
    premises = symptom.premises_of(found.action, policy)
    may_be_reset = any(policy.conditions[premise.condition].reset_by_deploy for premise in premises)
    if since is None and may_be_reset and not found.notices:  # A deploy does end a rollback's episode.
        since = LONG_AGO  # Any whole run will do, since a reset leaves none.
    has_gone = symptom.has_recovered(found) if since is None else symptom.has_gone(found, since)
    return has_gone and all(census.total for census in symptom.censuses(found))


def _is_plainly_present(found: Premises) -> bool:
    """Whether each premise of the symptom has a series that, as a whole, bears it out or is unknown.

    That takes no census. A narrow target's is made anew for each event, and may be of thousands of pods.
    """
    observations, world, of, target = (
        found.observations,
        found.observations.world,
        found.action.target,
        found.need.target,
    )
    signal = world.policy.conditions[found.action.when[0].condition].signal
    if len(found.action.when) == 1 and world.policy.signals[signal].of in ("host", "tenant"):
        return False  # A census of its one series costs no more.
    if of == "tenant" or len(world.topology.instances_of(of, world.targets[of][target])) > NARROW_SERIES_MAX:
        return False
    return all(
        any(
            observations.reading(series, premise.condition).state in (premise.state, State.UNKNOWN)
            for series in world.series_about(world.policy.conditions[premise.condition].signal, of, target)
        )
        for premise in symptom.premises_of(found.action, world.policy)
    )


def lacks_a_run(need: Need, observations: Observations, since: float) -> bool:
    """Whether each premise of the symptom has an instance with no whole run from then on, so that
    `is_recovery` cannot be true. Each layout orders the series differently, so any of them must do."""
    policy = observations.world.policy
    action = policy.actions[need.kind]
    for premise in symptom.premises_of(action, policy):
        series = observations.world.series_about(
            policy.conditions[premise.condition].signal, action.target, need.target
        )
        pods = (pod for number in reversed(series) for pod in observations.pods(number, premise.condition))
        if not any(pod.counts and pod.dated < since for pod in pods):
            return False
    return True


def _is_only_unsettled(found: Premises) -> bool:
    """Whether the unknown premises all still get samples, which have merely made no whole run.

    That follows an edit of a threshold, a retraction or a silence, while values lie between the thresholds.
    """
    unknown = [census for census in found.censuses if census.dark == census.total]
    return bool(unknown) and all(_is_reporting(census, found) for census in unknown)


def _is_reporting(census: Census, found: Premises) -> bool:
    """A series does not count if a variant of it fell silent while firing: the others say nothing of that."""
    observations, condition = found.observations, census.premise.condition
    slots = observations.tables.slots_of(
        [one for one in census.instances if not observations.reading(one, condition).lost]
    )
    each = np.array([table.sampled(slots, LONG_AGO) for table in observations.tables.of_members(condition)])
    newest = np.where(each > -np.inf, each, each.max(axis=0)).min(axis=0)  # Of the members that were heard.
    return bool((newest + observations.world.policy.unknown_after_s >= found.time).any())


def _with_no_failing_deploy(status: NeedStatus) -> NeedStatus:
    """For a rollback that does not select its service. Nobody is paged because it was not taken."""
    *older, newest = status.notices
    notices = *older, replace(newest, unready_since=NEVER, cut_short_since=NEVER)
    return replace(
        status, notices=notices, failing_since=NEVER, unproven_since=NEVER, is_stalled=False, down_since=NEVER
    )


class NeedWatch(msgspec.Struct, omit_defaults=True, gc=False):
    told: NeedStatus
    """The status that the arbiter has."""
    poll: Poll
    went_at: int = 0
    """The position of the last event that showed the symptom gone."""
    went_ts: float = 0
    absent_since: float = NEVER
    """The log time from which a whole run must confirm that the symptom has gone."""
    patched_at: int = 0
    """The last patch or change of a reading before the premises were found to hold. It may have made them
    hold with no new witness, as when a healthy pod ceases to count. No earlier prefix shows that."""
    failing_since: float = NEVER
    """For a rollback. Only instances that are seen well end it, so neither a gap in the samples nor the
    replacement of failing instances begins it afresh."""
    failed_until: float = -math.inf
    """For a rollback: the log time at which most instances last ceased to fire."""
    wake_at: float = NEVER
    fired_at: float = NEVER
    """The log time since which its symptom has fired."""
    looks_at: float = NEVER
    """When it is next read for the sake of an outcome. It is kept until then."""
    recalled: item_statuses.Recalled = item_statuses.NOTHING
    """For a kind with items. The watch is kept while it has any."""
    turn_at: float = NEVER
    """For a rollback: when it is next read for the sake of repeated notices."""
    may_be_reverted: bool = False
    """For a rollback: a replica or a person has been for it, so a repeated notice may be a redeploy."""
    leavers_heard: float = -math.inf
    """As in `NeedStatus`."""

    def went(self, found: Premises, position: int, ts: float = NEVER) -> None:
        """The evidence shows at this position that the symptom has gone."""
        self.went_at, self.went_ts = position, ts

    def has_awaited_run(self, found: Premises) -> bool:
        return self.absent_since < NEVER and is_recovery(found, self.absent_since)

    def look_for_a_run(self, found: Premises, position: int) -> None:
        """The fold does not announce a healthy run that changes no state."""
        if self.has_awaited_run(found):
            self.absent_since = NEVER
            self.went(found, position)

    def read(self, found: Premises, position: int, recalled: item_statuses.Recalled) -> NeedStatus:
        """The status, less the votes. `recalled` is its own, or for an undo that of its action's watch."""
        status = self._read(found, position, recalled)
        return status if found.is_selected or not status.notices else _with_no_failing_deploy(status)

    def _read(self, found: Premises, position: int, recalled: item_statuses.Recalled) -> NeedStatus:
        is_settled = self.told.is_quiet and self.absent_since == NEVER
        if is_settled and self._is_plainly_well(found):
            self.failing_since = self.looks_at = NEVER
            return NeedStatus(
                went_at=self.went_at,
                went_ts=self.went_ts,
                notices=without_proofs(found.notices),
                is_stalled=found.is_stalled(),
                down_since=self._down_since(found),
            )
        items, self.recalled = QUIET.items, item_statuses.NOTHING
        if found.need.kind in found.observations.world.sources:
            parts = Items(found, recalled.traces)
            if not found.action.undoes:
                recalled = self.recalled = recalled.after(parts, found.time)
            items = item_statuses.item_statuses(found, parts, recalled, self.told.items, position)
        symptoms = item_statuses.earliest(items) if items else found.symptoms()
        may_be_old = symptoms is not None and newcomers.may_be_of_older_version(found, symptoms)
        symptoms = None if may_be_old else symptoms
        if symptoms and not self.told.symptoms:
            changed_at = position if self.told.may_be_old else found.changed_at()
            self.patched_at = max(self.patched_at, changed_at)
        seems_gone = symptoms is None and symptom.has_gone(found, had_come=not self.told.has_gone)
        has_just_gone = self.went_at != self.told.went_at and self.absent_since == NEVER
        has_gone = seems_gone and (self.told.has_gone or has_just_gone or not symptom.is_unobserved(found))
        if not seems_gone:
            self.absent_since = NEVER
        elif self.absent_since < NEVER:
            self.look_for_a_run(found, position)
        elif not self.told.has_gone and (not has_just_gone or symptom.is_unobserved(found)):
            self.absent_since = found.time
        if items and any(one.shows is State.UNKNOWN and not one.has_gone for one in items.values()):
            self.went_at = self.told.went_at  # The health of the rest must end no veto of that item.
        because, stated_at = explaining_fact(found.need, found.observations) if symptoms else (None, 0)
        is_rollback = bool(found.notices)
        failing_since, unproven_since = self._failure(found) if is_rollback else (NEVER, NEVER)
        shows = State.CLEAR
        if items:
            shows = item_statuses.worst(items)
        elif not (found.action.undoes or (has_gone and len(found.censuses) == 1)):
            shows = State.FIRING if symptoms and not is_rollback else symptom_checks.shown(found, has_gone)
        is_unknown = not (symptoms or has_gone) and found.is_blind()
        if is_unknown:
            is_unsettled = not is_rollback and _is_only_unsettled(found)
        else:
            is_unsettled = not (symptoms or has_gone or items) and found.awaits_a_run()
        is_unproven = found.need.kind not in found.observations.world.lasting and (
            self.absent_since < NEVER or not (symptoms or has_gone)
        )
        return NeedStatus(
            symptoms=symptoms,
            has_gone=has_gone,
            went_at=self.went_at,
            went_ts=self.went_ts,
            is_blind=is_unknown and not is_unsettled,
            last_heard=symptom_checks.last_heard(found)
            if is_unknown and not is_unsettled
            else QUIET.last_heard,
            leavers_heard=self._leavers_heard(found) if is_unproven else QUIET.leavers_heard,
            unsettled_since=min(self.told.unsettled_since, found.time) if is_unsettled else NEVER,
            other_causes=other_causes(found) if symptoms and found.action.undoes else (),
            look_alike=because,
            changed_at=max(stated_at, self.patched_at) if symptoms else 0,
            notices=without_proofs(found.notices),
            repeats=tuple(item_statuses.repeats(items) if items else redeploys.repeats(found))
            if symptoms
            else (),
            repeats_in_episode=redeploys.repeats_in_episode(found) if symptoms and not items else (),
            persists=is_rollback and found.hold_on_all_versions(),
            failing_since=failing_since,
            unproven_since=unproven_since,
            may_be_old=may_be_old,
            is_stalled=is_rollback and found.is_stalled(),
            down_since=self._down_since(found) if is_rollback else NEVER,
            shows=shows,
            may_resume=not items and symptom_checks.may_resume(found, shows),
            items=items,
            ailed_ts=self._look(found, shows),
            values="" if items else symptom_checks.failing_values(found, symptoms, self.told),
            failing_hosts=symptom_checks.failing_hosts(found) if symptoms and not is_rollback else (),
        )

    def _leavers_heard(self, found: Premises) -> float:
        """A later sample from an instance that has stayed shows just as well that the host was up."""
        if self.leavers_heard > -math.inf and (heard := symptom_checks.last_heard(found)) < NEVER:
            return max(heard, self.leavers_heard)
        return self.leavers_heard

    def _is_plainly_well(self, found: Premises) -> bool:
        """For a rollback, as after most deploys. That takes no census to tell."""
        world, premise = found.observations.world, found.action.when[0]
        if not found.notices or premise.state != "firing":
            return False
        series = world.series_about(
            world.policy.conditions[premise.condition].signal, "service", found.need.target
        )
        if len(series) > NARROW_SERIES_MAX:
            return not found.observations.firing(series)
        if len(found.action.when) > 1 or found.need.kind in world.sources or self.looks_at < NEVER:
            return False
        table_name = found.observations.tables.read_by(found.action, premise.condition)
        return bool(series) and found.observations.are_clear(series, table_name)

    def _look(self, found: Premises, shows: State) -> float:
        """Plans the next look, and returns the status's `ailed_ts`."""
        time, ailed_ts = found.time, -math.inf
        if shows is State.FIRING and self.fired_at == NEVER:
            self.fired_at, self.looks_at = time, symptom_checks.next_look(found, time, time)
        elif shows is State.FIRING:
            if time < self.looks_at:
                return self.told.ailed_ts
            ailed_ts = symptom_checks.ailed_ts(found)
            self.looks_at = symptom_checks.next_look(found, self.fired_at, ailed_ts)
        elif self.told.shows is not State.CLEAR:
            # It may fall silent before its action is judged, and only a need that has a watch hears of that.
            self.fired_at, self.looks_at = NEVER, time + found.action.timeout_s + found.action.settling_s
        elif self.fired_at < NEVER or time >= self.looks_at:
            self.fired_at = self.looks_at = NEVER
        return ailed_ts

    def _down_since(self, found: Premises) -> float:
        is_fresh = found.time <= found.notices[-1].last_ts + (found.action.reverts_deploy_within_s or 0)
        since = min(self.told.down_since, found.time if is_fresh else NEVER)
        return since if since < NEVER and scrapes.is_mostly_down(found) else NEVER

    def _failure(self, found: Premises) -> tuple[float, float]:
        """Returns the status's `failing_since` and `unproven_since`."""
        newest, told = found.notices[-1], self.told
        if not (told.notices and told.notices[-1].version == newest.version):
            self.failing_since = NEVER
        if (firing_since := found.failing_since()) < NEVER:
            self.failing_since = min(self.failing_since, firing_since)
            return self.failing_since, NEVER
        if told.failing_since < NEVER:
            self.failed_until = found.time
        has_instances = all(census.on_version for census in found.censuses)
        is_withdrawn = not has_instances and found.time >= self.failed_until + SUCCESSORS_AWAITED_S
        if self.failing_since < NEVER and (is_withdrawn or not found.may_be_failing()):
            self.failing_since = NEVER
        # Only a deploy's failure pages, so the instances of other services need not be watched.
        fresh_until = max(newest.last_ts, newest.progress) + (found.action.reverts_deploy_within_s or 0)
        return NEVER, self.failing_since if self.failing_since <= fresh_until else NEVER
