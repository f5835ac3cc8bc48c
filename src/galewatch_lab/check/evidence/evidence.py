"""What the events so far say of each host, tenant and service, under the policy and inventory in force.

Questions take `surely`. With it they ask what holds in spite of all doubts, and without it what may hold.
"""

import math
from collections.abc import Container, Iterator

import numpy as np

from galewatch_lab.check.evidence.absences import Departure
from galewatch_lab.check.evidence.conditions import Fold, Members, State, Unseen
from galewatch_lab.check.evidence.deploys import STATES, backing
from galewatch_lab.check.evidence.items import ItemReader
from galewatch_lab.check.evidence.store import EvidenceStore
from galewatch_lab.check.fleet import InstanceName, Subject
from galewatch_lab.check.policy import Item, Kind, Narrowed, Params, Premise, share_of
from galewatch_lab.check.reading.log import Log


def _is(fold: Fold, state: State, surely: bool) -> bool:
    return fold.possible == state if surely else bool(fold.possible & state)


def _opposite(premise: Premise) -> State:
    return State.CLEAR if premise.state == "firing" else State.FIRING


def _symptom_key(kind: Kind, subject: Subject) -> tuple[object, ...]:
    item = kind.item if isinstance(kind, Narrowed) else ()
    return subject, item, *((premise.condition, premise.on_more_than) for premise in kind.symptom)


def _has_shown_it(fold: Fold) -> bool:
    return fold.has_run_since(0, surely=False) and fold.has_run_since_a_reset()


class Evidence(EvidenceStore):
    def __init__(self, log: Log, undated: Container[int]) -> None:
        super().__init__(log, undated)
        self._come: set[tuple[object, ...]] = set()
        """The joint symptoms that surely stand."""

    # Premises

    def own_folds(self, name: str, subject: Subject) -> list[Fold]:
        """Of a condition on the subject itself, or on a service's instances."""
        policy = self.epoch.policy
        of = policy.signals[policy.conditions[policy.members(name)[0]].signal].of
        return self._folds(None, name, subject) if subject.type == of.replace("instance", "service") else []

    def _folds(self, kind: Kind | None, name: str, subject: Subject) -> list[Fold]:
        """One for each of the subject's series that this kind reads of that condition.

        An item with no series there is unknown. Its undo counts only the instances that have one.
        """
        if not isinstance(kind, Narrowed):
            return self._series_folds(None, name, subject)
        folds = self._series_folds(ItemReader(kind, name, self.epoch.policy, self._log.labels), name, subject)
        if not folds or kind.is_guarded_by(name):
            return folds
        if not any(fold.is_heard for fold in folds):
            return [Unseen(folds[0].condition)]
        return [fold for fold in folds if fold.is_heard or fold.state is State.UNKNOWN or not kind.undoes]

    def _series_folds(self, item: ItemReader | None, name: str, subject: Subject) -> list[Fold]:
        condition = self.epoch.policy.conditions[name]
        if condition.any:
            of_each = (self._series_folds(item, member, subject) for member in condition.any)
            return [Members(list(folds)) for folds in zip(*of_each, strict=True)]
        numbers = self._series.about(self.epoch, condition.signal, subject)
        if item and item.kind.own_instance:
            return self._folds_of_instance(
                item, name, InstanceName(subject.id, *item.kind.own_instance), numbers
            )
        return self._read(item, name, numbers)

    def _folds_of_instance(
        self, item: ItemReader, name: str, own: InstanceName, numbers: list[int]
    ) -> list[Fold]:
        """One that has left has none, except that its outcome is read off those that have joined since."""
        (fleet, policy), taken_at = self.epoch, item.kind.taken_at
        names = fleet.names_under(Subject("service", own.service), "instance")
        if own not in names and taken_at is None:
            return []
        if policy.signals[policy.conditions[name].signal].of != "instance":
            return self._read(item, name, numbers)
        listed = dict(zip(names, numbers, strict=True))
        if own in listed or taken_at is None:
            return self._read(item, name, [listed[own]])
        members = self.deploys.roster(own.service).present.values()
        new = self._read(item, name, [listed[one.name] for one in members if one.listed_at > taken_at])
        return [Members(new)] if new else []

    def _read(self, item: ItemReader | None, name: str, numbers: list[int]) -> list[Fold]:
        condition = self.epoch.policy.conditions[name]
        if condition.silent_for_s:
            return [self.silences.of(number, condition) for number in numbers]
        if not (item or condition.overrides):
            return [self.history(number)[0][condition] for number in numbers]
        series = [
            (history, self.epoch.condition(name, its[0])) for history, its in map(self.history, numbers)
        ]
        return (
            item.folds(series) if item and item.kind.own_labels else [history[its] for history, its in series]
        )

    def _variants(self, kind: Kind, subject: Subject) -> Iterator[tuple[dict[str, str], Fold]]:
        """Of its first premise: each with the parameters that it gives, which are empty if it lacks one."""
        policy = self.epoch.policy
        for member in policy.members(kind.when[0].condition):
            for number in self._series.about(self.epoch, policy.conditions[member].signal, subject):
                (history, its), name = self.history(number), self._series.name_of(number)[1]
                for variant, series in history.labelled.items():
                    params = {
                        one: self._log.labels[variant].get(label, "") for one, label in kind.labels.items()
                    }
                    if kind.aimed_at == "instance" and isinstance(name, InstanceName):
                        params |= {"host": name.host, "instance": name.id or ""}
                    yield params, series.own(self.epoch.condition(member, its[0]))

    def items(self, kind: Kind, subject: Subject) -> set[Item]:
        """All that its series have named."""
        return {
            tuple(sorted(its.items()))
            for its, _ in self._variants(kind, subject)
            if all(map(its.get, kind.labels))
        }

    def fires_unlabelled(self, kind: Kind, subject: Subject) -> bool:
        """Whether a series that lacks one of the kind's labels surely makes its premises hold by itself."""
        if len(kind.when) > 1 or len(self._folds(kind, kind.when[0].condition, subject)) > 1:
            return False
        variants = self._variants(kind, subject)
        return any(
            fold.possible == State.FIRING and not all(map(its.get, kind.labels)) for its, fold in variants
        )

    def _backing(
        self, kind: Kind, premise: Premise, subject: Subject, surely: bool, since: float = -math.inf
    ) -> tuple[list[Fold], int]:
        """The series that are as the premise wants them, and how many of those are still too few."""
        if kind.reverts_deploy_within_s and self.epoch.fleet.knows(subject):
            condition = self.deploys.condition(subject.id, premise)
            backers, too_few = backing(premise, self.deploys.witnesses(subject.id, condition), surely, since)
            may_be_old = surely and len(backers) > too_few and premise.state == "firing"
            if may_be_old and self.deploys.spares_newcomers(subject.id, premise):
                return [], too_few
            if (
                not surely
                and premise.state == "firing"
                and self.deploys.has_only_well_newcomers(subject.id, premise)
            ):
                return [], too_few
            return backers, too_few
        folds, wanted = self._folds(kind, premise.condition, subject), STATES[premise.state]
        backers = [
            fold for fold in folds if _is(fold, wanted, surely) and fold.shows_since(wanted, since, surely)
        ]
        if kind.undoes:
            backers = [fold for fold in backers if fold.supports_an_undo(surely)]
        if kind.undoes and wanted is State.CLEAR:
            backers = [fold for fold in backers if fold.outlasts_a_reset(surely)]
        if isinstance(kind, Narrowed) and kind.undoes and not surely:
            folds = [one for one in folds if one in backers or (one.is_heard and not one.may_be_forgotten)]
        return backers, share_of(premise.on_more_than, len(folds))

    def awaits_a_run(self, undo: Kind, subject: Subject) -> bool:
        """Says whether a series that the undo reads is clear, but has had no whole run since a reset."""
        return any(
            fold.possible & State.CLEAR and not fold.outlasts_a_reset(surely=True)
            for premise in undo.when
            if premise.state == "clear"
            for fold in self._folds(undo, premise.condition, subject)
        )

    def lacking(self, kind: Kind, subject: Subject, surely: bool, since: float = -math.inf) -> str | None:
        """The first premise that does not hold, if any. With `since`, it must hold on later samples alone."""
        for premise in kind.when:
            backers, too_few = self._backing(kind, premise, subject, surely)
            if len(backers) <= too_few:
                return f"{premise.condition} is {premise.state} on {len(backers)} of its series"
            if since > -math.inf:
                backers, too_few = self._backing(kind, premise, subject, surely, since)
            if len(backers) <= too_few:
                return f"{premise.condition} rests on samples from before the deploy or the last such action"
        return None

    def symptom_stands(self, kind: Kind, subject: Subject, surely: bool) -> bool:
        """Whether its `firing` premises hold, counting series that fired and were not seen to recover."""
        if not (premises := [premise for premise in kind.when if premise.state == "firing"]):
            return self.lacking(kind, subject, surely) is None
        for premise in premises:
            folds = self._folds(kind, premise.condition, subject)
            if sum(fold.is_unwell(surely) for fold in folds) <= share_of(premise.on_more_than, len(folds)):
                return False
        return True

    def symptom(self, kind: Kind, subject: Subject) -> int:
        """The states that it may be in, on instances of all versions."""
        may_fire, must_fire, may_clear, must_clear = [], [], [], []
        for premise in kind.symptom:
            folds, wanted = self._folds(kind, premise.condition, subject), STATES[premise.state]
            too_few = share_of(premise.on_more_than, len(folds))
            opposite = State.CLEAR if wanted is State.FIRING else State.FIRING
            may_fire.append(sum(_is(fold, wanted, surely=False) for fold in folds) > too_few)
            must_fire.append(sum(_is(fold, wanted, surely=True) for fold in folds) > too_few)
            may_clear.append(sum(not _is(fold, opposite, surely=False) for fold in folds) <= too_few)
            # A series that is new, or that only a deploy has cleared, need not pass for a recovery.
            shown = [fold for fold in folds if _is(fold, opposite, surely=True) and _has_shown_it(fold)]
            must_clear.append(bool(shown) and len(folds) - len(shown) <= too_few)
        states = 0
        for lasts in self._lasts_with_any(kind, subject):
            fires, clears = (any, all) if lasts else (all, any)
            states |= (
                State.FIRING * fires(may_fire)
                | State.CLEAR * clears(may_clear)
                | State.UNKNOWN * (not (fires(must_fire) or clears(must_clear)))
            )
        return states

    def follow_symptom(self, kind: Kind, subject: Subject) -> None:
        """Notes whether a joint symptom has surely come, and has not gone since."""
        if kind.has_joint_symptom:
            if self.lacking(kind, subject, surely=True) is None:
                self._come.add(_symptom_key(kind, subject))
            elif len(list(self._false_on_all(kind, subject, surely=False))) == len(kind.symptom):
                self._come.discard(_symptom_key(kind, subject))

    def note_acted_on(self, kind: Kind, subject: Subject) -> None:
        """The agent's action shows that the symptom has come, whatever doubts the evidence leaves."""
        if kind.has_joint_symptom:
            self._come.add(_symptom_key(kind, subject))

    def _lasts_with_any(self, kind: Kind, subject: Subject) -> list[bool]:
        """Whether one premise that still fires keeps the symptom going. Both, if it may not have come."""
        if not kind.has_joint_symptom:
            return [False]
        return [True] if _symptom_key(kind, subject) in self._come else [False, True]

    def failing_racks(self, kind: Kind, service: Subject) -> set[str]:
        """Returns the racks of a service's instances that surely show the kind's symptom, if any can."""
        fleet, policy = self.epoch
        if service.type != "service" or kind.undoes or kind.reverts_deploy_within_s:
            return set()
        names = (
            name for each in kind.when if each.state == "firing" for name in policy.members(each.condition)
        )
        return {
            fleet.hosts[instance.host].rack
            for name in names
            for number in self._series.about(self.epoch, policy.conditions[name].signal, service)
            if isinstance(instance := self._series.name_of(number)[1], InstanceName)
            if self._read(None, name, [number])[0].possible == State.FIRING
        }

    def has_no_series(self, kind: Kind, subject: Subject) -> bool:
        """Whether nothing could show its symptom, as when that is about the instances of an empty host."""
        return not any(self._folds(kind, premise.condition, subject) for premise in kind.symptom)

    def may_resume(self, kind: Kind, subject: Subject) -> bool:
        """Whether a series of its symptom has a stale marker, or a sender that is behind."""
        folds = (fold for premise in kind.symptom for fold in self._folds(kind, premise.condition, subject))
        return any(fold.may_resume for fold in folds)

    def has_two_clusters(self, kind: Kind, subject: Subject) -> bool:
        """Whether the kind reads the series of a host that two clusters have reported on."""
        policy = self.epoch.policy
        return len(self._clusters.get(subject, ())) > 1 and any(
            policy.signals[condition.signal].of == "host" for condition in policy.conditions_of(*kind.when)
        )

    def has_ailed(self, kind: Kind, subject: Subject) -> bool:
        """Whether a series that it still has ever read other than healthy."""
        folds = (fold for premise in kind.symptom for fold in self._folds(kind, premise.condition, subject))
        return any(fold.was_unhealthy((-math.inf, 0), (math.inf, 0)) for fold in folds)

    def has_left(self, kind: Kind, subject: Subject) -> bool:
        """Whether an item has no instance left to be judged on."""
        return isinstance(kind, Narrowed) and not self._folds(kind, kind.own_condition, subject)

    def is_bad_after(self, kind: Kind, subject: Subject, date: float, surely: bool) -> bool:
        """Whether a later sample shows its symptom. It is left open whether each premise needs one."""
        return (all if surely else any)(
            any(fold.is_bad_after(date, surely) for fold in self._folds(kind, premise.condition, subject))
            if premise.state == "firing"
            else not surely
            for premise in kind.symptom
        )

    def was_well_since(self, kind: Kind, subject: Subject, position: int) -> bool:
        """Whether any series that its premises rest on has had a whole healthy run."""
        folds = (fold for premise in kind.when for fold in self._folds(kind, premise.condition, subject))
        return any(fold.was_well_since(position) for fold in folds)

    def has_fired_since(self, kind: Kind, subject: Subject, position: int) -> bool:
        """Whether each premise of its symptom has a series that has fired with no break since then."""
        each = (self._folds(kind, premise.condition, subject) for premise in kind.symptom)
        return all(any(f.state is State.FIRING and f.onset <= position for f in folds) for folds in each)

    def is_mostly_failing(self, kind: Kind, service: Subject) -> bool:
        """Whether a rollback's premises surely hold on most instances of the current version, however few."""
        for premise in kind.when:
            witnesses = self.deploys.witnesses(service.id, self.deploys.condition(service.id, premise))
            own = [each for each in witnesses if any(each.on_version)]
            backers, _ = backing(premise, own, surely=True)
            if len(backers) <= share_of(max(0.5, premise.on_more_than), len(own)):
                return False
        return True

    def onsets(self, kind: Kind, subject: Subject) -> list[int | None]:
        """For each premise that may hold, where the oldest of the runs that back it began."""
        found = (self._backing(kind, premise, subject, surely=False) for premise in kind.when)
        return [
            min(f.onset for f in backers) if len(backers) > too_few else None for backers, too_few in found
        ]

    def fired_behind_a_backlog(self, kind: Kind, subject: Subject, time: float) -> float:
        """Returns the date from which its premises held, if one's wait for a backlog ended at this time."""
        backed = [self._backing(kind, premise, subject, surely=True) for premise in kind.when]
        if not any(fold.caught_up_at == time for backers, _ in backed for fold in backers):
            return math.inf
        dates = [sorted(fold.fired.date for fold in backers)[too_few] for backers, too_few in backed]
        return max(dates) if max(dates) > -math.inf else math.inf

    def is_gone(self, kind: Kind, subject: Subject, surely: bool) -> bool:
        """Whether enough premises that are no guards are false on all their series. An unknown one is not."""
        ended = len(list(self._false_on_all(kind, subject, surely)))
        return ended >= self._ends_needed(kind, subject, surely)

    def is_gone_but_for_doubts(self, kind: Kind, subject: Subject) -> bool:
        """As `is_gone`, by the whole history, of which the product may know less."""
        ended = sum(
            all(
                fold.remembered_state is _opposite(premise)
                for fold in self._folds(kind, premise.condition, subject)
            )
            for premise in self.without_guards(kind)
        )
        return ended >= self._ends_needed(kind, subject, surely=True)

    def departures(self, kind: Kind, subject: Subject) -> list[Departure]:
        """Lists the series that left while they were unwell on a signal of the kind's symptom."""
        found = self.absences.departures.get(subject)
        if not found or kind.undoes or kind.reverts_deploy_within_s:
            return []
        declared = self.epoch.policy.conditions_of(*(each for each in kind.when if each.state == "firing"))
        signals = {condition.signal for condition in declared}
        return [each for each in found if each.condition.signal in signals]

    def is_own(self, departure: Departure, kind: Kind) -> bool:
        """Whether it is surely for this kind's item, under a condition that no edit has changed."""
        name, labels = self._series.name_of(departure.number)[1], self._log.labels[departure.variant]
        is_of_item = not isinstance(kind, Narrowed) or (
            kind.own_labels.items() <= labels.items() and kind.own_instance in (None, name[1:])
        )
        return is_of_item and departure.condition in self.epoch.policy.conditions_of(*kind.symptom)

    def lost_a_failing_instance(self, kind: Kind, subject: Subject, since: int, surely: bool) -> bool:
        """Whether an instance that showed the kind's symptom has left from that position on.

        Any item counts, except that a kind which is aimed at an instance goes by that instance alone.
        """
        policy, aimed_at = self.epoch.policy, kind.own_instance if isinstance(kind, Narrowed) else None
        read = {name for premise in kind.symptom for name in policy.members(premise.condition)}
        for departure in self.departures(kind, subject):
            name = self._series.name_of(departure.number)[1]
            if (
                departure.position >= since
                and departure.condition_name in read
                and isinstance(name, InstanceName)
                and aimed_at in (None, name[1:])
                and (departure.is_sure or not surely)
            ):
                return True
        return False

    def has_recovered(self, kind: Kind, subject: Subject, since: float = -math.inf) -> bool:
        """Whether samples from that date on show that it is gone. A deploy's reset shows nothing."""
        return sum(
            all(fold.has_run_since_a_reset() and fold.has_run_since(since, surely=False) for fold in folds)
            for folds in self._false_on_all(kind, subject, surely=True)
        ) >= self._ends_needed(kind, subject, surely=True)

    def _ends_needed(self, kind: Kind, subject: Subject, surely: bool) -> int:
        return len(kind.symptom) if (any if surely else all)(self._lasts_with_any(kind, subject)) else 1

    def without_guards(self, kind: Kind) -> list[Premise]:
        """The premises that call for it. What calls for an undo is the end of its action's symptom."""
        if not kind.undoes:
            return kind.symptom
        policy = self.epoch.policy
        fired = policy.actions[kind.undoes].symptom
        if named := [own for own in kind.when if any(own.condition == each.condition for each in fired)]:
            return named
        signals = [condition.signal for condition in policy.conditions_of(*fired)]
        alike = [own for own in kind.when if any(its.signal in signals for its in policy.conditions_of(own))]
        return alike or kind.when

    def _false_on_all(self, kind: Kind, subject: Subject, surely: bool) -> Iterator[list[Fold]]:
        for premise in self.without_guards(kind):
            folds = self._folds(kind, premise.condition, subject)
            if all(_is(fold, _opposite(premise), surely) for fold in folds):
                yield folds

    def is_observed(self, kind: Kind, subject: Subject, position: int) -> bool:
        """Whether each premise has a series that is not new. Without one, no symptom can be seen to go."""
        if isinstance(kind, Narrowed):
            each = (self._folds(kind, premise.condition, subject) for premise in self.without_guards(kind))
            return all(any(fold.has_run_since(0, surely=False) for fold in folds) for folds in each)
        policy = self.epoch.policy
        return all(
            any(
                self._was_always_heard(number, position) or fold.has_run_since(0, surely=False)
                for name in policy.members(premise.condition)
                for number, fold in zip(
                    self._series.about(self.epoch, policy.conditions[name].signal, subject),
                    self._folds(kind, name, subject),
                    strict=True,
                )
            )
            for premise in self.without_guards(kind)
        )

    def _was_always_heard(self, number: int, position: int) -> bool:
        """Whether it was always listed, and has reported. The sieve may have dropped all of its samples."""
        return bool(self._always_listed[number] and self._log.first_heard[number] <= position)

    # Deploys and facts

    def proposals(
        self, kind: Kind, subject: Subject, time: float
    ) -> Iterator[tuple[Params | None, set[bool]]]:
        """For each way to read the evidence: the action's parameters, and whether it is a look-alike.

        The parameters are None if it is a rollback, and there is no deploy to roll back.
        """
        declared: Params = {name: param.value for name, param in kind.params.items()}
        declared.update(kind.item if isinstance(kind, Narrowed) else ())
        said = [
            fact.says(unless.equals)
            for (signal, _), fact in self._facts.get(subject, {}).items()
            for unless in kind.unless
            if unless.fact == signal
        ]
        excused = {any(map(all, said)), any(map(any, said))}
        if kind.reverts_deploy_within_s is None:
            yield declared, excused
            return
        for versions, no_better in self.deploys.proposals(kind, subject, time):
            yield versions and declared | versions, {one or each for one in excused for each in no_better}

    # Silence

    def is_silent(self, host: Subject, position: int) -> bool:
        """Whether it once sent samples, and all of its series have stopped."""
        if host not in self.ever_silent:
            return False
        heard = [
            each.silent
            for number in self._all_series(host)
            for each in self.history(number)[0].variants
            if each.silent or each.is_live or self._was_always_heard(number, position)
        ]
        return bool(heard) and all(heard)

    def next_newcomer(self, host: Subject, position: int) -> int:
        """Where one of its series will first be heard from. That sample may be one that was sieved out."""
        firsts = self._log.first_heard[self._all_series(host)]
        return int(firsts.min(initial=np.iinfo(np.int64).max, where=firsts > position))

    def _all_series(self, host: Subject) -> list[int]:
        return [
            n for signal in self.epoch.policy.signals for n in self._series.about(self.epoch, signal, host)
        ]
