"""What the events so far say of each host, tenant and service, under the policy and inventory in force.

Questions take `surely`. With it they ask what holds in spite of all doubts, and without it what may hold.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from functools import partial

import numpy as np

from galewatch.lab.check.conditions import Fold, SeriesHistory, State
from galewatch.lab.check.fleet import Epoch, Fleet, Subject, Touched
from galewatch.lab.check.log import Log
from galewatch.lab.check.policy import Condition, Kind, Params, Policy, Premise, share_of
from galewatch.lab.check.scan import Notice
from galewatch.lab.check.versions import Release, Versions

JOINS_WITHIN_S = 900.0
"""A fact or a deploy waits this long for its subject to join the inventory."""
_STATES = {"firing": State.FIRING, "clear": State.CLEAR}


def _is(fold: Fold, state: State, surely: bool) -> bool:
    return fold.possible == state if surely else bool(fold.possible & state)


class Evidence:
    def __init__(self, log: Log) -> None:
        self.epoch = Epoch(Fleet(log.inventory), log.edits.policy_at(0))
        self._log, self._series = log, log.series
        self._listed = log.series.within(self.epoch)
        self._always_listed = self._listed.copy()
        self._conditions: dict[str, dict[Condition, None]] = defaultdict(dict)
        """For each signal, all that an action ever rests on. Each is folded from the start."""
        for policy in log.edits.policies:
            for premise in (premise for kind in policy.actions.values() for premise in kind.when):
                condition = policy.conditions[premise.condition]
                self._conditions[condition.signal][condition] = None
        self._histories: dict[int, tuple[SeriesHistory, list[Subject]]] = {}
        self.ever_silent: set[Subject] = set()
        self._facts: dict[Subject, dict[str, tuple[float, float | None]]] = defaultdict(dict)
        self._fact_notices: dict[Subject, set[tuple[str, float, float | None]]] = defaultdict(set)
        self._versions: dict[str, Versions] = {}
        self._waiting: dict[Subject, list[Notice]] = defaultdict(list)
        self._replaced: dict[tuple[Subject, int], dict[Condition, list[Fold]]] = {}
        """For each release, by its position: the service's series then, under each condition in force."""
        self._reshaped: dict[str, float] = {}
        """When each service's instances last changed."""

    # What happens

    def history(self, number: int) -> tuple[SeriesHistory, list[Subject]]:
        """With the subjects that the series bears on."""
        if number not in self._histories:
            signal, subjects = self._series.describe(number)
            self._histories[number] = SeriesHistory(self._conditions[signal]), subjects
        return self._histories[number]

    def is_listed(self, number: int) -> bool:
        return bool(self._listed[number])

    def fall_silent(self, number: int, position: int) -> None:
        history, subjects = self.history(number)
        history.fall_silent(position, self._log.time_at(position))
        self.ever_silent.update(subjects)

    def notice(self, notice: Notice) -> list[Subject]:
        """Returns the subjects that it bears on, its own first, or none if it changes nothing."""
        event, signal = notice.event, self.epoch.policy.signals.get(notice.event.signal)
        if signal is None or signal.role == "sample" or signal.of == "instance":
            return []
        subject = Subject(signal.of, getattr(event, signal.of))
        if not self.epoch.fleet.knows(subject):
            self._waiting[subject].append(notice)
            return []
        date = min(event.ts, self._log.time_at(notice.position))
        if signal.role == "fact":
            sent = event.signal, event.ts, event.value
            if (
                sent in self._fact_notices[subject]
                or date < self._facts[subject].get(event.signal, (date,))[0]
            ):
                return []
            self._fact_notices[subject].add(sent)
            self._facts[subject][event.signal] = date, event.value
            return [subject]
        release = Release(date, notice.position, event.text or "", "notice")
        is_news, redated = (
            self.versions(subject.id).notice(release, event.ts) if event.text else (False, None)
        )
        if not is_news:
            return []
        self._note_release(subject, release)
        resets = not self.versions(subject.id).echoes_rollback(release)
        for name, conditions in self._conditions.items():
            if conditions:
                for number in self._series.about(self.epoch, name, subject):
                    self.history(number)[0].deploy(
                        notice.position, date, redated.position if redated else None, resets
                    )
        return [subject, *(Subject("host", host) for host in self.epoch.fleet.hosts_of(subject.id))]

    def _note_release(self, service: Subject, release: Release) -> None:
        """Nothing is noted if the instances that it replaced may have been others."""
        if self._reshaped.get(service.id, -math.inf) < release.date:
            self._replaced[service, release.position] = {
                condition: self._folds(name, service)
                for name, condition in self.epoch.policy.conditions.items()
                if condition in self._conditions[condition.signal]
            }

    def adopt(self, policy: Policy, position: int) -> None:
        before, self.epoch = self.epoch.policy, self.epoch._replace(policy=policy)
        self._listed = self._series.within(self.epoch)
        self._always_listed &= self._listed
        self._histories = {number: kept for number, kept in self._histories.items() if self._listed[number]}
        for condition in {*policy.conditions.values()} - {*before.conditions.values()}:
            if condition in self._conditions[condition.signal]:
                block = self._series.blocks[condition.signal, policy.signals[condition.signal].of]
                for number in filter(self.is_listed, block.numbers):
                    history = self.history(number)[0]
                    earlier = [history[old] for old in before.conditions.values() if old in history]
                    history[condition].replace(earlier, position)

    def follow(self, touched: Touched, position: int) -> list[Notice]:
        """What has left is forgotten. Returns the notices that were waiting for what has joined."""
        policy, time = self.epoch.policy, self._log.time_at(position)
        left = self._series.named(touched.left, policy)
        joined = self._series.named(touched.joined, policy)
        self._listed[left] = self._always_listed[left] = False
        self._listed[joined] = True
        self._succeed(
            [self._histories.pop(number) for number in left if number in self._histories], joined, position
        )
        for service, _ in touched.instances:
            self._reshaped[service] = time
        for service, old in touched.old_versions.items():
            release = Release(time, position, self.epoch.fleet.services[service].version, "inventory")
            self._versions.setdefault(service, Versions(old)).add(release)
            self._note_release(Subject("service", service), release)
        waiting = []
        for of in self.epoch.fleet.ids:
            for subject in (Subject(of, str(name)) for name in touched.left[of]):
                self._facts.pop(subject, None)
                self._fact_notices.pop(subject, None)
                if of == "service":
                    self._versions.pop(subject.id, None)
            for name in touched.joined[of]:
                waiting += self._waiting.pop(Subject(of, str(name)), [])
        return [notice for notice in waiting if time - self._log.time_at(notice.position) <= JOINS_WITHIN_S]

    def _succeed(
        self, left: list[tuple[SeriesHistory, list[Subject]]], joined: list[int], position: int
    ) -> None:
        """An instance that leaves while firing is succeeded by one that joins its service in the same change.

        It is left open which, if several join, whether that counts against its new host,
        and how long it lasts if a run is not three samples.
        """
        policy = self.epoch.policy
        of_hosts = {
            p.condition for kind in policy.actions.values() if kind.target == "host" for p in kind.when
        }
        for name, condition in policy.conditions.items():
            gone: dict[Subject, list[Fold]] = defaultdict(list)
            for history, subjects in left:
                if len(subjects) > 1 and condition in history and history[condition].possible & State.FIRING:
                    gone[subjects[0]].append(history[condition])
            for service, folds in gone.items():
                numbers = self._series.about(self.epoch, condition.signal, service)
                heirs = [self.history(number)[0][condition] for number in numbers if number in joined]
                for heir, fold in zip(heirs, itertools.cycle(folds)):
                    heir.succeed(fold)
                    is_plain = len(heirs) <= len(folds) and condition.samples == 3 and name not in of_hosts
                    if not is_plain or fold.possible != State.FIRING:
                        heir.doubt(State.CLEAR | State.FIRING, position)

    def versions(self, service: str) -> Versions:
        if service not in self._versions:
            self._versions[service] = Versions(self.epoch.fleet.services[service].version)
        return self._versions[service]

    # Premises

    def _folds(self, condition_name: str, subject: Subject) -> list[Fold]:
        condition = self.epoch.policy.conditions[condition_name]
        numbers = self._series.about(self.epoch, condition.signal, subject)
        return [self.history(number)[0][condition] for number in numbers]

    def _backing(self, premise: Premise, subject: Subject, surely: bool) -> tuple[list[Fold], int]:
        """The series that are as the premise wants them, and how many of those are still too few."""
        folds, wanted = self._folds(premise.condition, subject), _STATES[premise.state]
        backing = [fold for fold in folds if _is(fold, wanted, surely)]
        return backing, share_of(premise.on_more_than, len(folds))

    def lacking(self, kind: Kind, subject: Subject, surely: bool, since: float = -math.inf) -> str | None:
        """The first premise that does not hold, if any. With `since`, it must hold on later samples alone."""
        for premise in kind.when:
            backing, too_few = self._backing(premise, subject, surely)
            if len(backing) <= too_few:
                return f"{premise.condition} is {premise.state} on {len(backing)} of its series"
            if since > -math.inf and sum(fold.has_run_since(since, surely) for fold in backing) <= too_few:
                return f"{premise.condition} rests on samples from before the deploy or the last such action"
        return None

    def onsets(self, kind: Kind, subject: Subject) -> list[int | None]:
        """For each premise that may hold, where the oldest of the runs that back it began."""
        found = (self._backing(premise, subject, surely=False) for premise in kind.when)
        return [
            min(f.onset for f in backing) if len(backing) > too_few else None for backing, too_few in found
        ]

    def is_gone(self, kind: Kind, subject: Subject, surely: bool) -> bool:
        """Whether some premise is false on all of its series. One that is merely unknown is not."""
        for premise in kind.when:
            opposite = State.CLEAR if premise.state == "firing" else State.FIRING
            if all(_is(fold, opposite, surely) for fold in self._folds(premise.condition, subject)):
                return True
        return False

    # Deploys and facts

    def proposals(
        self, kind: Kind, subject: Subject, time: float
    ) -> Iterator[tuple[Params | None, set[bool]]]:
        """For each way to read the evidence: the action's parameters, and whether it is a look-alike.

        The parameters are None if it is a rollback, and there is no deploy to roll back.
        """
        declared: Params = {name: param.value for name, param in kind.params.items()}
        facts = self._facts.get(subject, {})
        excused = any(
            unless.fact in facts and facts[unless.fact][1] == unless.equals for unless in kind.unless
        )
        if kind.reverts_deploy_within_s is None:
            yield declared, {excused}
            return
        versions = self.versions(subject.id)
        for running in versions.running(kind.reverts_deploy_within_s, partial(self._was_failing, subject)):
            replaced = running.replaced_last_good
            if not (replaced and running.last_good) or time - running.deployed > kind.reverts_deploy_within_s:
                yield None, {excused}
                continue
            verdicts = {excused}
            for unless in kind.unless:
                if unless.failing_before_deploy:
                    was_failing = self._was_failing(subject, replaced, unless.failing_before_deploy)
                    verdicts = {earlier or failing for earlier in verdicts for failing in was_failing}
            yield declared | {"from": running.version, "to": str(running.last_good)}, verdicts

    def _was_failing(self, service: Subject, release: Release, condition: str | None = None) -> set[bool]:
        """If rollbacks rest on several premises, it is left open which of them tell a failing version."""
        return {
            held
            for kind in self.epoch.policy.actions.values()
            if kind.reverts_deploy_within_s
            for premise in kind.when
            if premise.state == "firing" and condition in (None, premise.condition)
            for held in self._held_before(premise, service, release)
        } or {False}

    def _held_before(self, premise: Premise, service: Subject, release: Release) -> set[bool]:
        """Both answers, if an edit or a late notice has left the product too little to tell by."""
        condition = self.epoch.policy.conditions[premise.condition]
        if (folds := self._replaced.get((service, release.position), {}).get(condition)) is None:
            return {False, True}
        states = [fold.possible_before(release.date, release.position) for fold in folds]
        wanted, too_few = _STATES[premise.state], share_of(premise.on_more_than, len(states))
        return {sum(s == wanted for s in states) > too_few, sum(bool(s & wanted) for s in states) > too_few}

    # Silence

    def is_silent(self, host: Subject, position: int) -> bool:
        """Whether it once sent samples, and all of its series have stopped."""
        if host not in self.ever_silent:
            return False
        heard = [
            self.history(number)[0].silent
            for number in self._all_series(host)
            if self.history(number)[0].silent
            or self.history(number)[0].is_live
            or (self._always_listed[number] and self._log.first_heard[number] <= position)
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
