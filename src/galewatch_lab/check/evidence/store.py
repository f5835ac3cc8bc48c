"""Keeps the histories of series, facts and versions up to date, as events, edits and retractions come."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Container, Iterator

from msgspec.structs import asdict

from galewatch_lab.check.api import Retract, Service
from galewatch_lab.check.evidence.absences import Absences
from galewatch_lab.check.evidence.conditions import Fold, State
from galewatch_lab.check.evidence.deploys import Deploys
from galewatch_lab.check.evidence.facts import Fact, Statement
from galewatch_lab.check.evidence.instances import Member, Moment, Roster
from galewatch_lab.check.evidence.series import SeriesHistory
from galewatch_lab.check.evidence.silences import Silences
from galewatch_lab.check.evidence.stretch import Reset
from galewatch_lab.check.evidence.versions import Release, Versions
from galewatch_lab.check.fleet import Epoch, Fleet, Subject, Touched, is_stand_in
from galewatch_lab.check.policy import Condition, Kind, Policy
from galewatch_lab.check.reading.log import Log
from galewatch_lab.check.reading.scan import Notice, variant_of

JOINS_WITHIN_S = 900.0
"""A fact or a deploy waits this long for its subject to join the inventory."""
RETURNS_WITHIN_S = 30 * 86_400.0
"""A subject that leaves while a fact holds an action back keeps that signal's facts this long."""
CLUSTER_LABELS = "cluster", "k8s.cluster.name", "k8s_cluster_name"


class _WithHeirs(Condition, frozen=True, cache_hash=True):
    """A second fold of a condition that a kind for instances reads. Only rollbacks count successors."""


def _copies_with_heirs(policies: list[Policy]) -> dict[Condition, Condition]:
    """Gives one for each condition that both a rollback and a kind for instances ever read."""

    def read_by(is_wanted: Callable[[Kind], object]) -> set[Condition]:
        kinds = ((policy, kind) for policy in policies for kind in policy.actions.values() if is_wanted(kind))
        return {condition for policy, kind in kinds for condition in policy.conditions_of(*kind.when)}

    shared = read_by(lambda kind: kind.aimed_at == "instance") & read_by(
        lambda kind: kind.reverts_deploy_within_s
    )
    return {each: _WithHeirs(**asdict(each)) for each in shared if not each.silent_for_s}


class EvidenceStore:
    def __init__(self, log: Log, undated: Container[int]) -> None:
        """`undated` has the positions of the deploy notices that were sent with no time."""
        self._undated = undated
        self._clusters: dict[Subject, set[str]] = defaultdict(set)
        """The clusters whose scrapes or alerts have reported on each host."""
        self.epoch = Epoch(Fleet(log.inventory), log.edits.policy_at(0))
        self._log, self._series = log, log.series
        self._listed = log.series.within(self.epoch)
        self._always_listed = self._listed.copy()
        self._conditions: dict[str, dict[Condition, None]] = defaultdict(dict)
        """For each signal, all that an action ever rests on. Each is folded from the start."""
        read = [each for policy in log.edits.policies for each in policy.conditions_of(*policy.premises())]
        self._with_heirs = _copies_with_heirs(log.edits.policies)
        for condition in (each for each in [*read, *self._with_heirs.values()] if not each.silent_for_s):
            self._conditions[condition.signal][condition] = None
        self.silences = Silences({each for each in read if each.silent_for_s}, self._site_of)
        self._histories: dict[int, tuple[SeriesHistory, list[Subject]]] = {}
        self.ever_silent: set[Subject] = set()
        self.fell_silent_at: dict[Subject, float] = {}
        """The log time at which one of each subject's series last did."""
        self._facts: dict[Subject, dict[tuple[str, int], Fact]] = defaultdict(dict)
        """By signal and labels."""
        self._left_at: dict[Subject, float] = {}
        """Of those that have left, and keep facts."""
        self.deploys = Deploys(
            log, lambda: self.epoch, lambda number: self.history(number)[0], self._with_heirs
        )
        self._waiting: dict[Subject, list[Notice]] = defaultdict(list)
        self.absences = Absences()

    def _site_of(self, number: int) -> str:
        return self._log.edits.sites.of(self._series.describe(number)[1][0].id)

    def history(self, number: int) -> tuple[SeriesHistory, list[Subject]]:
        """With the subjects that the series bears on."""
        if number not in self._histories:
            signal, subjects = self._series.describe(number)
            self._histories[number] = SeriesHistory(self._conditions[signal]), subjects
        return self._histories[number]

    def is_listed(self, number: int) -> bool:
        return bool(self._listed[number])

    def fall_silent(self, number: int, variant: int, position: int) -> None:
        history, subjects = self.history(number)
        history.variant(variant).fall_silent(position, self._log.time_at(position))
        self.ever_silent.update(subjects)
        self.fell_silent_at |= dict.fromkeys(subjects, self._log.time_at(position))

    def retract(self, order: Retract, position: int) -> set[Subject]:
        """Returns the subjects that it bears on."""
        span, subjects = order.retraction, {Subject(*each) for each in order.subject.items()}
        if is_stand_in(order.subject.get("tenant", "")):
            subjects = set()
        if span.last >= position or not all(map(self.epoch.fleet.knows, subjects)):
            return set()
        for subject in subjects:
            for (signal, _), fact in self._facts.get(subject, {}).items():
                if signal == order.signal:
                    fact.retract(span.first, span.last)
        for number in (
            self._series.retracted(order)
            if self._conditions[order.signal] or self.silences.are_declared
            else ()
        ):
            self.silences.doubt(number, order.signal)
            history, its = self.history(number)
            history.retract(span.first, span.last, position)
            subjects.update(its)
        for subject in filter(self.epoch.fleet.knows, subjects):
            if subject.type == "service":
                self.deploys.retract(subject.id, order, position)
        return set(filter(self.epoch.fleet.knows, subjects))

    def notice(self, notice: Notice) -> list[Subject]:
        """Returns the subjects that it bears on, its own first, or none if it changes nothing."""
        event, signal = notice.event, self.epoch.policy.signals.get(notice.event.signal)
        if signal is None or signal.role == "sample" or signal.of == "instance":
            return []
        subject = Subject(signal.of, getattr(event, signal.of))
        is_listed = self.epoch.fleet.knows(subject)
        if not (is_listed or any(name == event.signal for name, _ in self._facts.get(subject, ()))):
            self._waiting[subject].append(notice)
            return []
        date = min(event.ts, self._log.time_at(notice.position))
        if signal.role == "fact":
            fact = self._facts[subject].setdefault((event.signal, variant_of(event)), Fact())
            return [subject] * (
                fact.state(Statement(date, notice.position, event.ts, event.value)) and is_listed
            )
        release = Release(date, notice.position, event.text or "", "notice")
        if notice.position in self._undated:
            self.versions(subject.id).note_undated(release._replace(version=""))
            return [subject]
        if not event.text:
            return [subject] * self.versions(subject.id).note_hole(release, event.ts)
        is_news, redated = self.versions(subject.id).notice(release, event.ts)
        # It is open whether the version from before a hole had ever stopped running.
        is_back = not is_news and self.versions(subject.id).ends_a_hole(release)
        if not (is_news or is_back):
            return []
        self.deploys.note(subject.id, release)
        surely_resets = is_news and not self.versions(subject.id).echoes_rollback(release)
        for history, reset in self.deploys.passing(subject.id):
            history.deploy(notice.position, date, reset, redated.position if redated else None, surely_resets)
        return [subject, *(Subject("host", host) for host in self.epoch.fleet.hosts_of(subject.id))]

    def adopt(self, policy: Policy, position: int) -> None:
        before, self.epoch = self.epoch.policy, self.epoch._replace(policy=policy)
        self._listed = self._series.within(self.epoch)
        self._always_listed &= self._listed
        self._histories = {number: kept for number, kept in self._histories.items() if self._listed[number]}
        had = [each for declared in before.conditions.values() for each in declared.alternatives()]
        new = {*policy.conditions.values()} - {*before.conditions.values()}
        self.deploys.brought_at |= dict.fromkeys(new, position)
        for condition in (each for declared in new for each in declared.alternatives()):
            if condition.silent_for_s or condition in self._conditions[condition.signal]:
                block = self._series.blocks[condition.signal, policy.signals[condition.signal].of]
                for number in filter(self.is_listed, block.numbers):
                    if condition.silent_for_s:
                        self.silences.doubt(number, condition.signal, condition)
                        continue
                    history = self.history(number)[0]
                    earlier = [history[old] for old in had if old in history]
                    for form in {condition, self._with_heirs.get(condition, condition)}:
                        history[form].replace(earlier, position)

    def relabel(self, subject: Subject, had: dict[str, str], position: int) -> set[Subject]:
        """Another override is an edit of the condition. Returns the subjects that this bears on."""
        touched = set()
        for name, declared in self.epoch.policy.conditions.items():
            old, new = declared.for_labels(had), self.epoch.condition(name, subject)
            if old == new or not {old, new} <= self._conditions[new.signal].keys():
                continue
            for history, subjects in map(self.history, self._series.about(self.epoch, new.signal, subject)):
                if subjects[0] == subject:
                    history[new].replace([history[old]], position)
                    if copy := self._with_heirs.get(new):
                        history[copy].replace([history[self._with_heirs.get(old, old)]], position)
                    touched.update(subjects)
        if touched and subject.type == "service":
            self.deploys.relabelled_at[subject.id] = position
        return touched

    def follow(self, touched: Touched, position: int) -> list[Notice]:
        """Forgets what has left. Returns the notices that were waiting for what has joined."""
        policy, time = self.epoch.policy, self._log.time_at(position)
        left = self._series.named(touched.left, policy)
        joined = self._series.named(touched.joined, policy)
        self._listed[left] = self._always_listed[left] = False
        self._listed[joined] = True
        for number in filter(self._histories.__contains__, left):
            signal = self._series.name_of(number)[0]
            conditions = {name: each for name, each in policy.conditions.items() if each.signal == signal}
            self.absences.leave(number, self.history(number), conditions, position, time)
        for host in touched.left["host"]:
            self._clusters.pop(Subject("host", str(host)), None)
        for old in touched.replaced.values():
            self._follow_service(old, Moment(time, position))
        for number in left:
            self._histories.pop(number, None)
            self.silences.forget(number)
        for service in (self.epoch.fleet.services[str(name)] for name in touched.joined["service"]):
            self.deploys.rosters[service.id] = Roster(service, Moment(time, position))
            self._follow_rollout(service, Moment(time, position))
        waiting = []
        for of in self.epoch.fleet.ids:
            for subject in (Subject(of, str(name)) for name in touched.left[of]):
                self._keep_look_alikes(subject, time)
                if of == "service":
                    self.deploys.forget(subject.id)
            for subject in (Subject(of, str(name)) for name in touched.joined[of]):
                waiting += self._waiting.pop(subject, [])
                if time - self._left_at.pop(subject, time) > RETURNS_WITHIN_S:
                    del self._facts[subject]
        return [notice for notice in waiting if time - self._log.time_at(notice.position) <= JOINS_WITHIN_S]

    def _keep_look_alikes(self, leaver: Subject, time: float) -> None:
        """It keeps the facts of each signal that may be holding an action back, and loses the rest."""
        facts = self._facts.pop(leaver, {})
        holding = {
            signal
            for (signal, _), fact in facts.items()
            for kind in self.epoch.policy.actions.values()
            for unless in kind.unless
            if unless.fact == signal and any(fact.says(unless.equals))
        }
        if holding:
            self._facts[leaver] = {key: fact for key, fact in facts.items() if key[0] in holding}
            self._left_at[leaver] = time

    def _follow_service(self, old: Service, now: Moment) -> None:
        deploys, new = self.deploys, self.epoch.fleet.services[old.id]
        versions = deploys.known.setdefault(old.id, Versions(old.version))
        if old.id not in deploys.rosters:
            deploys.rosters[old.id] = Roster(old)
        left, joined = deploys.rosters[old.id].follow(new, now)
        for member in left:
            deploys.retire(member)
        in_place = {member.name for member in left} & {member.name for member in joined}
        for member in left:
            for history in member.histories.values() if member.name in in_place else ():
                history.deploy(now.position, now.date, Reset.ALWAYS)
        left, joined = ([each for each in members if each.name not in in_place] for members in (left, joined))
        failing = list(self._failing(old.id, left))
        if old.version != new.version:
            versions.show(release := Release(*now, new.version, "inventory"))
            deploys.note(old.id, release)
        for name, condition, gone in failing:
            self._succeed(old.id, (name, condition), gone, joined, now.position, old.version == new.version)
        self._follow_rollout(new, now)

    def _follow_rollout(self, service: Service, now: Moment) -> None:
        if service.rollout:
            self.versions(service.id).progress(
                service.version, min(service.rollout.progress, now.date), now.position
            )

    def _failing(
        self, service: str, left: list[Member]
    ) -> Iterator[tuple[str, Condition, dict[Fold, set[str]]]]:
        """For each condition: those that may be firing as they leave, and the versions that they may run."""
        policy = self.epoch.policy
        aimed = (kind for kind in policy.actions.values() if kind.aimed_at == "instance")
        unshared = {
            name for kind in aimed for premise in kind.when for name in policy.members(premise.condition)
        }
        for name in policy.conditions:
            signal = (own := self.epoch.condition(name, Subject("service", service))).signal
            if own not in self._conditions[signal] or policy.signals[signal].of != "instance":
                continue
            for condition in filter(None, [None if name in unshared else own, self._with_heirs.get(own)]):
                folds = {member.histories[signal][condition]: member for member in left}
                firing = {fold: member for fold, member in folds.items() if fold.possible & State.FIRING}
                yield (
                    name,
                    condition,
                    {fold: self.deploys.versions_of(service, one, fold) for fold, one in firing.items()},
                )

    def _succeed(
        self,
        service: str,
        named: tuple[str, Condition],
        gone: dict[Fold, set[str]],
        joined: list[Member],
        position: int,
        keeps_version: bool,
    ) -> None:
        """An instance that leaves while firing is succeeded by one of its version that joins with it.

        One that joins with no version of its own runs what the service does after the change.
        It is left open which succeeds, if several join, whether that counts against its new host,
        how long it lasts if a run is not three samples, and whether it is if the version changes too.
        """
        policy, running = self.epoch.policy, self.versions(service).latest.version
        (name, condition), kinds = named, policy.actions.values()
        is_of_hosts = any(
            name in policy.members(p.condition) for kind in kinds if kind.target == "host" for p in kind.when
        )
        for version in sorted(set[str]().union(*gone.values())):
            folds = [fold for fold, versions in gone.items() if version in versions]
            heirs = [
                self.deploys.history(service, condition.signal, member)[condition]
                for member in joined
                if version == (member.version or running)
            ]
            for heir, fold in zip(heirs, itertools.cycle(folds)):
                heir.succeed(fold)
                is_plain = (
                    len(heirs) <= len(folds)
                    and condition.samples == 3
                    and condition.is_plain
                    and not is_of_hosts
                )
                if not (is_plain and keeps_version) or fold.possible != State.FIRING or len(gone[fold]) > 1:
                    heir.doubt(State.CLEAR | State.FIRING, position)

    def versions(self, service: str) -> Versions:
        return self.deploys.versions(service)

    def note_cluster(self, host: Subject, labels: dict[str, str]) -> bool:
        """Takes a scraped series' or an alert's labels. Returns whether they name a second cluster."""
        known, was_known = self._clusters[host], len(self._clusters[host])
        known.update(labels[name] for name in CLUSTER_LABELS if labels.get(name))
        return was_known < 2 <= len(known)
