"""Which version each series speaks of, and from that which versions failed, never served, or are good."""

import math
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import islice, product, takewhile
from typing import NamedTuple

from galewatch.errors import InvalidInput
from galewatch_lab.check.api import Retract
from galewatch_lab.check.evidence.conditions import Fired, Fold, State
from galewatch_lab.check.evidence.doubts import LATE_S, MOMENT_S, MOMENT_WAITED_S, Tells, tells
from galewatch_lab.check.evidence.instances import (
    EITHER,
    LONG_AGO,
    NEVER,
    Answers,
    Member,
    Moment,
    Roster,
    answers,
)
from galewatch_lab.check.evidence.series import SeriesHistory
from galewatch_lab.check.evidence.stretch import (
    LOG_END,
    Happened,
    Reset,
    Stretch,
    count_before,
    count_between,
)
from galewatch_lab.check.evidence.versions import Release, Versions
from galewatch_lab.check.fleet import Epoch, InstanceName, Subject
from galewatch_lab.check.policy import Condition, Kind, Params, Policy, Premise, share_of
from galewatch_lab.check.reading.log import ROUNDING_S, Log

STATES = {"firing": State.FIRING, "clear": State.CLEAR}
_WHOLE_SERVICE = Member(InstanceName("", "", None), None)
"""Stands for the one series of a signal that is about the service, and not its instances."""


Reading = tuple[Params | None, set[bool]]
"""One way to read the evidence: a rollback's versions, and whether the old one is no better."""


class Pause(NamedTuple):
    """A deploy's errors were put down to another cause. Its time to be rolled back may run from the end."""

    kind: str
    version: str
    until: float
    well_since: float = math.inf


class Witness(NamedTuple):
    """A series at some moment."""

    fold: Fold
    possible: int
    """Its states."""
    on_version: Answers
    """Whether it speaks of the version in question."""


@dataclass
class _Kept:
    """What `proposals` found of a service, and for how long that holds."""

    readings: list[Reading] = field(default_factory=list)
    until: float = math.inf
    """A log time."""
    while_well: set[tuple[Member, Condition]] = field(default_factory=set)
    """It holds only while these have had no bad sample."""


class _Said(NamedTuple):
    """By one instance, of a version."""

    word: Tells
    has_spoken: bool


def backing(
    premise: Premise, witnesses: list[Witness], surely: bool, since: float = -math.inf
) -> tuple[list[Fold], int]:
    """For a rollback: the version's series that are as the premise wants them, and how many are too few.

    With `since`, each needs a whole run from then on.
    """
    wanted = STATES[premise.state]

    def agrees(each: Witness) -> bool:
        is_in_state = each.possible == wanted if surely else bool(each.possible & wanted)
        return is_in_state and each.fold.has_run_since(since, surely)

    if surely:
        backers = [each for each in witnesses if agrees(each) and all(each.on_version)]
        count = sum(any(each.on_version) for each in witnesses)
    else:
        backers = [each for each in witnesses if agrees(each) and any(each.on_version)]
        count = len(backers) + sum(all(each.on_version) and not agrees(each) for each in witnesses)
    # One instance alone is too few, unless it is enough among all that the service has.
    lone = min(1, share_of(premise.on_more_than, len(witnesses)))
    return [each.fold for each in backers], max(share_of(premise.on_more_than, count), lone)


def _moment(release: Release) -> Moment:
    return Moment(release.date, release.position)


def _newcomers(members: list[Member], versions: Versions, release: Release) -> list[Member]:
    """The entries of `hosts` that have joined since a deploy. It may have gone to these alone."""
    deploy = versions.origin(release)
    may_be_rollout = deploy.by == "notice" and not any(each.is_named for each in members)
    return [each for each in members if may_be_rollout and each.joined.date >= deploy.date]


def _may_have_come_with(deploy: Release, member: Member) -> bool:
    """Whether an entry of `hosts` joined so shortly before a notice that it may run the new version."""
    return not member.is_named and member.joined.date > deploy.date - MOMENT_S


class Deploys:
    def __init__(
        self,
        log: Log,
        epoch: Callable[[], Epoch],
        history: Callable[[int], SeriesHistory],
        with_heirs: dict[Condition, Condition],
    ) -> None:
        """Rollbacks read the copy that `with_heirs` has of a condition, if it has one."""
        self._log, self._epoch, self._history, self._with_heirs = log, epoch, history, with_heirs
        self.rosters: dict[str, Roster] = {}
        self.known: dict[str, Versions] = {}
        self._policy_at: dict[tuple[str, int], Policy] = {}
        """By service and position, the policy under which each release was learnt of."""
        self.brought_at: dict[Condition, int] = {}
        """Where an edit last brought each condition into force."""
        self._served: dict[str, set[tuple[Release, Release]]] = defaultdict(set)
        self.paused: dict[str, Pause] = {}
        self.relabelled_at: dict[str, int] = {}
        """Where new labels last gave a service another override."""
        self._readings: dict[str, dict[object, _Kept]] = defaultdict(dict)
        self._read_up_to: dict[str, float] = {}
        """By service: its kept readings need no more of a series than its first sample after this date."""
        self._reading = _Kept()
        """The one that is being worked out."""

    def versions(self, service: str) -> Versions:
        if service not in self.known:
            self.known[service] = Versions(self._epoch().fleet.services[service].version)
        return self.known[service]

    def roster(self, service: str) -> Roster:
        if service not in self.rosters:
            self.rosters[service] = Roster(self._epoch().fleet.services[service])
        return self.rosters[service]

    def forget(self, service: str) -> None:
        for table in (self.known, self.rosters, self._served, self.paused, self._readings):
            table.pop(service, None)

    def forget_readings(self, service: str | None = None) -> None:
        """Call it when anything happens to a service, or to all, that may bear on its earlier versions."""
        if service is None:
            self._readings.clear()
        else:
            self._readings.pop(service, None)

    def note_sample(self, service: str, follows: float) -> None:
        """Call it for each sample that is in order, with the date of the one before it in its series."""
        if follows <= self._read_up_to.get(service, math.inf):
            self._readings.pop(service, None)

    def note(self, service: str, release: Release) -> None:
        self._policy_at[service, release.position] = self._epoch().policy

    def retract(self, service: str, order: Retract, position: int) -> None:
        """From the instances that have left. Whether a version served is then judged afresh."""
        self._served.pop(service, None)
        for member in self.roster(service).ever:
            if order.subject.get("host") in (None, member.name.host) and order.signal in member.histories:
                member.histories[order.signal].retract(
                    order.retraction.first, order.retraction.last, position
                )

    # Series

    def condition(self, service: str, premise: Premise) -> Condition:
        if self._epoch().policy.conditions[premise.condition].silent_for_s:
            raise InvalidInput(f"the checker cannot judge a rollback on a silence: {premise.condition}")
        condition = self._epoch().condition(premise.condition, Subject("service", service))
        return self._with_heirs.get(condition, condition)

    def _signals(self) -> Iterator[str]:
        signals = self._epoch().policy.signals.items()
        return (
            name for name, each in signals if each.role == "sample" and each.of in ("instance", "service")
        )

    def _members(self, service: str, signal: str, instances: list[Member]) -> list[Member]:
        return instances if self._epoch().policy.signals[signal].of == "instance" else [_WHOLE_SERVICE]

    def _number(self, service: str, signal: str, member: Member) -> int:
        if member is _WHOLE_SERVICE:
            return self._log.series.number(signal, "service", service)
        return self._log.series.number(signal, "instance", member.name)

    def history(self, service: str, signal: str, member: Member) -> SeriesHistory:
        return member.histories.get(signal) or self._history(self._number(service, signal, member))

    def retire(self, member: Member) -> None:
        """Call it before the series of one that has left are forgotten."""
        for signal in self._signals():
            if self._epoch().policy.signals[signal].of == "instance":
                member.histories[signal] = self.history(member.name.service, signal, member)

    def passing(self, service: str) -> Iterator[tuple[SeriesHistory, Reset]]:
        """The service's series, and what a deploy does to each."""
        for signal in self._signals():
            for member in self._members(service, signal, list(self.roster(service).present.values())):
                stays = Reset.UNLESS_FIRING if member.is_named else Reset.ALWAYS
                yield self.history(service, signal, member), Reset.NEVER if member.version else stays

    def witnesses(self, service: str, condition: Condition) -> list[Witness]:
        """As things stand, of the current version."""
        members = self._members(service, condition.signal, list(self.roster(service).present.values()))
        latest = self.versions(service).latest
        folds = (self.history(service, condition.signal, member)[condition] for member in members)
        return [
            Witness(fold, fold.possible, self._runs(service, latest, member, fold.possible, fold.fired))
            for member, fold in zip(members, folds, strict=True)
        ]

    def spares_newcomers(self, service: str, premise: Premise) -> bool:
        """Whether the errors may be an older version's: the service lists only hosts, and those that have
        joined since its deploy may show none."""
        versions, condition = self.versions(service), self.condition(service, premise)
        if self._epoch().policy.signals[condition.signal].of != "instance":
            return False
        low, high = condition.fires.interval

        def is_failing(member: Member) -> bool:
            last = self._kept(service, condition.signal, member).all[-condition.samples :]
            return bool(last) and all(low < each.value < high for each in last)

        new = _newcomers(list(self.roster(service).present.values()), versions, versions.latest)
        if self._is_ordinary_move(service, condition, new, surely=True):
            return False
        failing = sum(map(is_failing, new))
        return failing < len(new) and failing <= share_of(premise.on_more_than, len(new))

    def _is_ordinary_move(self, service: str, condition: Condition, new: list[Member], surely: bool) -> bool:
        """Whether the one new host only took a well one's place, after the errors had begun."""
        versions, roster = self.versions(service), self.roster(service)
        if len(new) != 1 or self._epoch().fleet.services[service].version == versions.latest.version:
            return False
        joined, (low, high) = new[0].joined, condition.fires.interval

        def kept(member: Member) -> Stretch:
            return self._kept(service, condition.signal, member)

        gone = (each for each in roster.ever if each.left == joined)
        lasts = [[low < last.value < high for last in kept(each).all[-1:]] for each in gone]
        others = [each for each in roster.present.values() if each is not new[0]]
        if not surely:
            first_errors = (first for each in others for first in kept(each).within((low, high))[:1])
            leavers = (each for each in roster.ever if each.left == joined)
            lasts += [
                [low < last.value < high]
                for each in leavers
                for last in self._overtaken(service, condition.signal, each)[-1:]
                if all(last.date >= placed.date for placed in kept(each).all[-1:])
            ]
            return any(last != [True] for last in lasts) and any(e.date <= joined.date for e in first_errors)
        folds = [self.history(service, condition.signal, each)[condition] for each in others]
        return (
            lasts == [[False]]
            and versions.latest.version not in versions.ever_shown
            and _newcomers(roster.ever, versions, versions.latest) == new
            and any(fold.possible == State.FIRING and fold.onset < joined.position for fold in folds)
        )

    def has_only_well_newcomers(self, service: str, premise: Premise) -> bool:
        """Whether that is beyond doubt: hosts have joined since the notice, and none has had a bad sample."""
        versions, condition = self.versions(service), self.condition(service, premise)
        members, (low, high) = list(self.roster(service).present.values()), condition.fires.interval

        def is_well(member: Member) -> bool:
            history = self.history(service, condition.signal, member)
            return (
                member.joined.position > versions.latest.position
                and not history[condition].is_unwell(surely=False)
                and not history.samples().within((low, high))
            )

        def is_spared(member: Member) -> bool:
            """Its silence says nothing if it came only after the errors had begun."""
            kept = (self._kept(service, condition.signal, other) for other in self.roster(service).ever)
            errors = (
                bad[at].date
                for bad in (each.within((low, high)) for each in kept)
                if (at := bisect_left(bad, (versions.latest.date,))) < len(bad)
            )
            has_reported = bool(self._kept(service, condition.signal, member).valued)
            return has_reported or member.joined.date < min(errors, default=math.inf)

        new = _newcomers(members, versions, versions.latest)
        is_of_instances = self._epoch().policy.signals[condition.signal].of == "instance"
        if is_of_instances and self._is_ordinary_move(service, condition, new, surely=False):
            return False
        return (
            is_of_instances
            and len(new) < len(members)
            and all(map(is_well, new))
            and any(map(is_spared, new))
        )

    def _runs(self, service: str, release: Release, member: Member, possible: int, fired: Fired) -> Answers:
        """Whether it runs that release's version."""
        if member.version is not None:
            return frozenset({member.version == release.version})
        versions = self.versions(service)
        if not (member.is_named and possible & State.FIRING) or fired.date >= versions.origin(release).date:
            return frozenset({True})
        # If that version has been left and come back to since, it is open whether this pod speaks of it.
        is_old = possible == State.FIRING and fired.is_sure and versions.at(fired.date) != release.version
        return frozenset({False}) if is_old else EITHER

    def versions_of(self, service: str, member: Member, fold: Fold) -> set[str]:
        """Two, if it is in doubt whether a pod was firing before the latest deploy."""
        versions = self.versions(service)
        if member.version is None and member.is_named and fold.state is State.FIRING:
            return {versions.at(fold.fired.date)} | (
                set() if fold.fired.is_sure else {versions.latest.version}
            )
        return {member.version or versions.latest.version}

    # The last good version

    def proposals(self, kind: Kind, service: Subject, time: float) -> list[Reading]:
        unless = tuple(each.failing_before_deploy for each in kind.unless)
        key = kind.reverts_deploy_within_s, unless, self.paused.get(service.id)
        known = self._readings[service.id]
        if key not in known or not self._holds(service.id, known[key], time):
            kept = self._reading = _Kept()
            kept.readings = list(self._read(kind, service, time))
            known[key], self._read_up_to[service.id] = kept, self._last_change_of_version(service.id)
        return known[key].readings

    def _holds(self, service: str, kept: _Kept, time: float) -> bool:
        return time <= kept.until and not any(
            self._kept(service, condition.signal, member).within(condition.fires.interval)
            for member, condition in kept.while_well
        )

    def _last_change_of_version(self, service: str) -> float:
        """Returns the date of its newest release, or of an instance's change in place if that is later."""
        members = self.roster(service).present.values()
        in_place = (each.joined.date for each in members if each.listed_at < each.joined.position)
        return max([self.versions(service).newest.date, *in_place])

    def _is_within(self, since: float, within_s: float, time: float) -> bool:
        if time - since > within_s:
            return False
        self._reading.until = min(self._reading.until, since + within_s - ROUNDING_S)
        return True

    def _read(self, kind: Kind, service: Subject, time: float) -> Iterator[Reading]:
        versions, within_s = self.versions(service.id), kind.reverts_deploy_within_s or 0
        for running in versions.running(
            within_s,
            lambda release: self._was_failing(service.id, release),
            lambda deploy, successor: self._has_served(service.id, deploy, successor),
            lambda deploy, successor: self._may_be_unknown(service.id, deploy, successor, time),
        ):
            replaced = running.replaced_last_good
            if not (replaced and running.last_good) or not self._is_within(running.deployed, within_s, time):
                yield None, {False}
                pause = self.paused.get(service.id)
                may_be_open = (
                    pause
                    and pause.version == running.version
                    and self._is_within(pause.until, within_s, time)
                )
                if not (replaced and running.last_good and may_be_open):
                    continue
            holes = versions.holes_after(versions.before(replaced))
            if holes:
                yield None, {False, True}  # The old version may have been failing where the hole began.
                if any(self._surely_ran(service.id, hole) for hole in holes):
                    continue
            verdicts = {False}
            for unless in kind.unless:
                if unless.failing_before_deploy:
                    was_failing = self._was_failing(service.id, replaced, unless.failing_before_deploy)
                    # One that failed on another kind's condition does not get the benefit of the doubt.
                    if running.may_be_unknown and True in self._was_failing(service.id, replaced):
                        was_failing.add(True)
                    verdicts = {earlier or failing for earlier in verdicts for failing in was_failing}
            yield {"from": running.version, "to": str(running.last_good)}, verdicts
            if running.may_be_unknown and False in verdicts:
                yield None, {False}

    def _surely_ran(self, service: str, hole: Release) -> bool:
        """Whether a version that nobody named runs, or was heard from. No rollback may then cross it."""
        versions = self.versions(service)
        if (end := versions.end_of(hole)) is None or versions.is_impassable(hole):
            return True
        return not versions.may_be_named(hole) and any(
            count_between(
                self._kept(service, signal, member, end.position).valued, _moment(hole), _moment(end)
            )
            for signal, member in self._all_series(service)
            if member.version is None and not member.is_named and member.left == NEVER
        )

    def _was_failing(self, service: str, release: Release, condition: str | None = None) -> set[bool]:
        """Whether the version that this release replaced was.

        If rollbacks rest on several premises, it is left open which of them tell a failing version.
        """
        kinds = (kind for kind in self._epoch().policy.actions.values() if kind.reverts_deploy_within_s)
        premises = (
            premise
            for kind in kinds
            for premise in kind.when
            if premise.state == "firing" and condition in (None, premise.condition)
        )
        return {held for premise in premises for held in self._held_before(premise, service, release)} or {
            False
        }

    def _is_as_then(self, premise: Premise, service: str, release: Release) -> bool:
        """Says whether the premise's condition was in the policy under which the release was learnt of."""
        then = self._policy_at.get((service, release.position))
        declared = self._epoch().policy.conditions[premise.condition]
        return then is not None and declared in then.conditions.values()

    def _was_put_back(self, premise: Premise, service: str, release: Release) -> bool:
        """Says whether the premise's condition has been edited since the release, and then restored.

        One of those edits was the stricter, so the version that the release replaced may be unknown.
        """
        brought_at = self.brought_at.get(self._epoch().policy.conditions[premise.condition], -1)
        return brought_at > release.position and self._is_as_then(premise, service, release)

    def _held_before(self, premise: Premise, service: str, release: Release) -> Iterator[bool]:
        """Both answers, if an edit or a late notice has left the product too little to tell by."""
        condition, roster = self.condition(service, premise), self.roster(service)
        dated = _moment(release)
        old, learnt = self.versions(service).before(release), self._log.time_at(release.position)
        reshaped = roster.changes(dated, Moment(learnt, release.position + 1))
        is_as_then = self._is_as_then(premise, service, release)
        if not is_as_then or release.position <= self.relabelled_at.get(service, -1):
            yield from EITHER
            return
        may_have_left = any(member.is_named or member.left != NEVER for member in roster.ever)
        if may_have_left and Tells.BLURRED in self._open_words(service, premise, old, release, math.inf):
            yield from EITHER
        members = roster.at(dated)
        if reshaped and not all(member.version for member in [*members, *roster.at(NEVER)]):
            yield from EITHER
        # The instances may be taken as they were at its date, or at any time until it was learnt of.
        rosters = [members, *(roster.at(Moment(date, position + 1)) for date, position in reshaped)]
        if not any(member.version in (None, old.version) for member in members):
            last = max(
                (member.left for member in roster.ever if member.version == old.version), default=NEVER
            )
            rosters += [roster.at(last)] * (last < dated)
            if old.date - LATE_S < last.date < old.date:
                # The inventory may be this late, so the last instances of its earlier time may be meant.
                earlier = self.versions(service).last_of(old.version, last.date)
                rosters += self._with_stand_ins(service, condition, earlier, last) if earlier else ()
        if any(member.version == release.version for member in members) or len(members) < len(
            roster.at(Moment(dated.date - LATE_S, 0))
        ):
            # Its rollout had begun, and the instances that it had replaced count too.
            rosters += map(roster.at, roster.changes(_moment(old), dated))
        rosters += self._with_stand_ins(service, condition, old, dated)
        for members in rosters:
            witnesses = []
            for member in self._members(service, condition.signal, members):
                history = self.history(service, condition.signal, member)
                if condition not in history:
                    yield from EITHER
                    return
                possible, fired = history[condition].before(*min(dated, member.left))
                if self._was_well_on_undated(service, condition, member, old, dated):
                    # A host that left firing just after the change may count against its successor.
                    is_soon = member.joined.date < old.date + MOMENT_WAITED_S
                    may_be_heir = is_soon and history[condition].stands_in_for_errors(LONG_AGO, dated)
                    possible = State.CLEAR | (possible if may_be_heir else 0)
                if member.left < dated and self._fired_by_late_samples(service, condition, member):
                    possible |= State.FIRING
                on_version = self._runs(service, old, member, possible, fired)
                witnesses.append(Witness(history[condition], possible, on_version))
            # Whether one instance alone is too few may go by the version's instances, or by the service's.
            own = [each for each in witnesses if any(each.on_version)]
            for among, surely in product((witnesses, own), (True, False)):
                backers, too_few = backing(premise, among, surely)
                yield len(backers) > too_few

    def _overtaken(self, service: str, signal: str, member: Member) -> list[Happened]:
        """Lists the samples from an instance's time that came only after the patch by which it left."""
        unplaced = self._log.unplaced.get((service, signal, member.name.id or member.name.host), [])
        return [
            Happened(each.date, each.position, value=each.value)
            for each in unplaced[bisect_left(unplaced, member.joined) : bisect_left(unplaced, member.left)]
        ]

    def _fired_by_late_samples(self, service: str, condition: Condition, member: Member) -> bool:
        """Whether an instance was firing when it left, by samples that the patch overtook."""
        late = self._overtaken(service, condition.signal, member)
        history = self.history(service, condition.signal, member)
        return bool(late) and history.fires_with(condition, late, member.left)

    def _was_well_on_undated(
        self, service: str, condition: Condition, member: Member, old: Release, end: Moment
    ) -> bool:
        """Whether a version that only the inventory told of has a sample that is not bad, and too few bad
        ones to fire. No notice reset the condition, so it may still fire, but for the version before."""
        if old.by != "inventory" or not old.position or member.is_named or not condition.reset_by_deploy:
            return False
        if self.history(service, condition.signal, member)[condition].stands_in_for_errors(_moment(old), end):
            return False
        kept = self._kept(service, condition.signal, member)
        bad = count_between(kept.within(condition.fires.interval), _moment(old), end)
        return bad < min(condition.samples, count_between(kept.valued, _moment(old), end))

    def _with_stand_ins(
        self, service: str, condition: Condition, old: Release, dated: Moment
    ) -> Iterator[list[Member]]:
        """The instances at that moment, with failing ones that had left in the places of new ones that have
        had no whole run. That is only if all the others were failing too."""
        roster, came = self.roster(service), _moment(self.versions(service).origin(old))

        def may_fire(member: Member) -> bool:
            history = self.history(service, condition.signal, member)
            return condition in history and bool(
                history[condition].before(*min(dated, member.left))[0] & State.FIRING
                or (member.left < dated and self._fired_by_late_samples(service, condition, member))
            )

        def is_untried(member: Member) -> bool:
            kept = self._kept(service, condition.signal, member)
            calm = count_before(kept.all, dated) - count_before(kept.within(condition.fires.interval), dated)
            # Retracted samples, and those of several labelled series, may make no run between them.
            may_have_no_run = (
                calm < condition.samples or not self.history(service, condition.signal, member).is_plain
            )
            return came < member.joined and may_have_no_run

        if self._epoch().policy.signals[condition.signal].of != "instance":
            return
        members = roster.at(dated)
        new = [each for each in members if each.version in (None, old.version) and not may_fire(each)]
        if not (new and all(map(is_untried, new))):
            return
        lately = max(came.date, min(each.joined.date for each in new) - LATE_S)
        gone = (
            each
            for each in roster.ever
            if each.version in {one.version for one in new}
            and lately < each.left.date
            and each.left < dated
            and (
                self._kept(service, condition.signal, each).all
                or self._fired_by_late_samples(service, condition, each)
            )
        )
        # Of those that left together, any may be the one whose place a new instance took.
        ordered = sorted(gone, key=lambda each: (each.left, may_fire(each)), reverse=True)
        if replaced := list(islice(takewhile(may_fire, ordered), len(new))):
            yield [each for each in members if each not in new[: len(replaced)]] + replaced

    def _may_be_unknown(self, service: str, deploy: Release, successor: Release, time: float) -> bool:
        kinds = (kind for kind in self._epoch().policy.actions.values() if kind.reverts_deploy_within_s)
        premises = (premise for kind in kinds for premise in kind.when if premise.state == "firing")
        return any(
            self._was_put_back(premise, service, successor)
            or self._open_words(service, premise, deploy, successor, time)
            for premise in premises
        )

    def _open_words(
        self, service: str, premise: Premise, deploy: Release, successor: Release, time: float
    ) -> set[Tells]:
        """What the instances say whose samples do not tell, if they are enough to decide the verdict."""
        condition, versions = self.condition(service, premise), self.versions(service)
        start, end, roster = _moment(versions.origin(deploy)), _moment(successor), self.roster(service)
        its = [
            each
            for each in roster.ever
            if each.version in (None, deploy.version)
            and each.left.date >= start.date - LATE_S * bool(each.version)
            and each.joined.date < end.date + LATE_S * (bool(each.version) or each.left != NEVER)
        ]
        members = self._members(service, condition.signal, its)
        misfiled_from = self._misfiled_from(service, condition.signal)
        said = {
            each: self._word(service, each, condition, start, end, time, misfiled_from) for each in members
        }
        listed = self._members(service, condition.signal, roster.at(end))
        at_end = [each for each in listed if each in said]
        if new := _newcomers(at_end, versions, deploy):
            is_unanimous = len({said[each].word for each in at_end}) == 1
            if not (is_unanimous and all(said[each].has_spoken for each in new)):
                return {Tells.NOTHING, *(said[each].word for each in at_end)} - {Tells.WELL, Tells.FIRING}
        there = Counter(said[each].word for each in at_end if said[each].has_spoken)
        if successor.by == "notice" and all(_may_have_come_with(successor, each) for each in at_end):
            there.clear()
        if there[Tells.FIRING] > max(share_of(premise.on_more_than, len(listed)), len(listed) > 1):
            return set()
        # Others speak only in the places of those that are listed at the end, and have not spoken.
        places = len(listed) - there.total() if there else len(said)
        words = Counter(each.word for each in said.values()) if places else there.copy()
        well, silent, firing = (words.pop(word, 0) for word in (Tells.WELL, Tells.NOTHING, Tells.FIRING))
        if well and not firing and words.keys() == {Tells.TOO_LATE}:
            return set()
        has_failed = any(  # A pod with no version that fired before the deploy speaks of the older one.
            word == (Tells.FIRING, True)
            and not (
                each.is_named
                and each.version is None
                and self.history(service, condition.signal, each).may_fire_before(*start)
            )
            for each, word in said.items()
        )
        if firing and silent and (has_failed or (not well and start.date > -math.inf)):
            words[Tells.NOTHING] = silent  # Beside one that failed, those that sent nothing may have too.
        is_heard = well or firing
        if not is_heard and silent and (deploy.by != "notice" or versions.has_run_before(deploy)):
            return {Tells.NOTHING, *words} if start.date > -math.inf else set(words)
        may_fail = min(words.total() + firing, there.total() - there[Tells.WELL] + places)
        left_out = sum(said[each].word is Tells.NOTHING for each in at_end) if well and not firing else 0
        are_enough = may_fail > share_of(premise.on_more_than, len(at_end) - left_out)
        return set(words) if are_enough or (not is_heard and start.date > -math.inf) else set()

    def _word(
        self,
        service: str,
        member: Member,
        condition: Condition,
        start: Moment,
        end: Moment,
        time: float,
        misfiled_from: float,
    ) -> _Said:
        history = self.history(service, condition.signal, member)
        kept = self._kept(service, condition.signal, member)
        # Once a successor has samples that may be its own, those that it lacks are awaited for good.
        time = -math.inf if misfiled_from < member.left.date < math.inf else time
        word = Tells.AWAITED
        if history.is_plain:
            word, until = tells(member, kept, condition, start, end, time)
            if time > -math.inf or word is not Tells.AWAITED:
                self._reading.until = min(self._reading.until, until)
            if word is Tells.WELL and not count_before(kept.valued, min(end, member.left)):
                self._reading.while_well.add((member, condition))
        fires = condition in history and history[condition].before(*min(end, member.left))[0]
        if self._has_unplaced(service, condition.signal, member, kept, end):
            word = Tells.BLURRED
        elif fires == State.FIRING and word in (Tells.WELL, Tells.TOO_FEW, Tells.NOTHING):
            word = Tells.FIRING
        return _Said(word, count_between(kept.valued, start, end) > 0)

    def _has_unplaced(self, service: str, signal: str, member: Member, kept: Stretch, end: Moment) -> bool:
        """Whether its last word may be among the samples that came while it was not listed."""
        count = count_before(kept.valued, end)
        heard = kept.valued[count - 1].date if count else member.joined.date - LATE_S
        names = {member.name.id or member.name.host, *[member.name.host] * (heard < member.joined.date)}
        unplaced = (self._log.unplaced.get((service, signal, name), []) for name in names)
        until = min(end, member.left).date
        return any(bisect_right(each, (heard, LOG_END)) < bisect_left(each, (until,)) for each in unplaced)

    def _misfiled_from(self, service: str, signal: str) -> float:
        """The date of the first sample from before its instance was listed. It may be its predecessor's."""
        members = self._members(service, signal, self.roster(service).ever)
        return min(
            (
                first.date
                for each in members
                if each.joined != LONG_AGO
                for first in self.history(service, signal, each).samples().all[:1]
                if first.date < each.joined.date
            ),
            default=math.inf,
        )

    def _has_served(self, service: str, deploy: Release, successor: Release) -> Answers:
        if (deploy, successor) in self._served[service]:
            return frozenset({True})
        ready = self.roster(service).was_ready_on(deploy.version, _moment(deploy), _moment(successor))
        if deploy.by == "notice":
            heard, reported = self._was_heard(service, deploy, successor), self._had_reported(service, deploy)
            ready = frozenset(a and (b or not c) for a in ready for b in heard for c in reported)
        if self.versions(service).has_run_before(deploy):
            ready |= {True}  # It is open whether an earlier deploy of the same version speaks for this one.
        if self.roster(service).was_mostly_unready(deploy.version, _moment(successor)):
            ready |= {False}  # It is open whether that counts as failing.
        if all(ready):
            self._served[service].add((deploy, successor))
        return ready

    def _all_series(self, service: str) -> Iterator[tuple[str, Member]]:
        instances = self.roster(service).ever
        return (
            (signal, each) for signal in self._signals() for each in self._members(service, signal, instances)
        )

    def _kept(self, service: str, signal: str, member: Member, before: int = LOG_END) -> Stretch:
        """The samples that the sieve kept, from while it was listed and `before` a position."""
        history = self.history(service, signal, member)
        return history.samples(member.joined.position, min(before, member.left.position))

    def _was_heard(self, service: str, deploy: Release, successor: Release) -> Answers:
        """Whether a sample speaks of it.

        It is open if that has no value, or came after the next notice or while its instance was not listed.
        """
        first, last = _moment(deploy), _moment(successor)
        maybe = self._log.first_at(deploy.date) < self._log.all_kept_from(deploy.position)
        for signal, member in self._all_series(service):
            if member.version not in (None, deploy.version):
                continue
            is_unversioned_pod = member.is_named and member.version is None
            may_be_old = is_unversioned_pod and any(
                self.history(service, each, member).may_fire_before(*first)
                for each in self._signals()
                if member in self._members(service, each, [member])
            )
            until = NEVER if member.version else last
            unplaced = self._log.unplaced.get((service, signal, member.name.id or member.name.host), [])
            maybe |= bisect_left(unplaced, (first.date,)) < bisect_left(unplaced, min(until, member.left)[:1])
            if count_between(self._kept(service, signal, member).all, first, until):
                maybe, timely = True, self._kept(service, signal, member, successor.position)
                if not may_be_old and count_between(timely.valued, first, until):
                    return frozenset({True})
        return answers(False, maybe)

    def _had_reported(self, service: str, deploy: Release) -> Answers:
        maybe, kept_from = False, self._log.all_kept_from(deploy.position)
        for signal, member in self._all_series(service):
            if count_before(self._kept(service, signal, member).all, _moment(deploy)):
                maybe, timely = True, self._kept(service, signal, member, deploy.position)
                if count_before(timely.valued, _moment(deploy)):
                    return frozenset({True})
            first = int(self._log.first_heard[self._number(service, signal, member)])
            joined = self.roster(service).since if member is _WHOLE_SERVICE else member.joined
            if joined == LONG_AGO and first < min(kept_from, member.left.position):
                maybe = True
                if self._log.time_at(first) < deploy.date:
                    return frozenset({True})
        return answers(False, maybe)
