"""What the events so far say of each host, tenant and service, under the policy and inventory in force.

Questions take `surely`. With it they ask what holds in spite of all doubts, and without it what may hold.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from functools import partial

import numpy as np

from galewatch.lab.check.conditions import Fold, SeriesHistory, State
from galewatch.lab.check.fleet import Epoch, Subject
from galewatch.lab.check.log import Log
from galewatch.lab.check.policy import Condition, Kind, Params, Premise, share_of
from galewatch.lab.check.scan import Notice
from galewatch.lab.check.versions import Release, Versions

JOINS_WITHIN_S = 900.0
"""A fact or a deploy waits this long for its subject to join the inventory."""
_STATES = {"firing": State.FIRING, "clear": State.CLEAR}


def _is(fold: Fold, state: State, surely: bool) -> bool:
    return fold.possible == state if surely else bool(fold.possible & state)


class Evidence:
    def __init__(self, log: Log) -> None:
        self.epoch = log.epochs[0]
        self._log, self._series = log, log.series
        self._listed = self._always_listed = log.series.within(self.epoch)
        self._conditions: dict[str, dict[Condition, None]] = defaultdict(dict)
        """For each signal, all that an action ever rests on. Each is folded from the start."""
        for policy in log.policies:
            for premise in (premise for kind in policy.actions.values() for premise in kind.when):
                condition = policy.conditions[premise.condition]
                self._conditions[condition.signal][condition] = None
        self._histories: dict[int, tuple[SeriesHistory, list[Subject]]] = {}
        self.ever_silent: set[Subject] = set()
        self._facts: dict[Subject, dict[str, tuple[float, float | None]]] = defaultdict(dict)
        self._fact_notices: set[tuple[Subject, str, float, float | None]] = set()
        self._versions: dict[str, Versions] = {}
        self._waiting: list[Notice] = []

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
            self._waiting.append(notice)
            return []
        date = min(event.ts, self._log.time_at(notice.position))
        if signal.role == "fact":
            sent = subject, event.signal, event.ts, event.value
            if sent in self._fact_notices or date < self._facts[subject].get(event.signal, (date,))[0]:
                return []
            self._fact_notices.add(sent)
            self._facts[subject][event.signal] = date, event.value
            return [subject]
        release = Release(date, notice.position, event.text or "", "notice")
        is_news, redated = (
            self.versions(subject.id).notice(release, event.ts) if event.text else (False, None)
        )
        if not is_news:
            return []
        resets = not self.versions(subject.id).echoes_rollback(release)
        for name, conditions in self._conditions.items():
            if any(condition.reset_by_deploy for condition in conditions):
                for number in self._series.about(self.epoch, name, subject):
                    self.history(number)[0].deploy(
                        notice.position, date, redated.position if redated else None, resets
                    )
        return [subject, *(Subject("host", host) for host in self.epoch.fleet.hosts_of[subject.id])]

    def enter(self, epoch: Epoch) -> list[Notice]:
        """What has left is forgotten. Returns the notices that were waiting, to be taken again."""
        before, time = self.epoch, self._log.time_at(epoch.position)
        for service, version in before.fleet.version_of.items():
            if service not in epoch.fleet.version_of:
                self._versions.pop(service, None)
            elif (new := epoch.fleet.version_of[service]) != version:
                self.versions(service).add(Release(time, epoch.position, new, "inventory"))
        self.epoch, self._listed = epoch, self._series.within(epoch)
        self._always_listed = self._always_listed & self._listed
        self._histories = {number: kept for number, kept in self._histories.items() if self._listed[number]}
        for subject in [subject for subject in self._facts if not epoch.fleet.knows(subject)]:
            del self._facts[subject]
        for condition in {*epoch.policy.conditions.values()} - {*before.policy.conditions.values()}:
            if condition in self._conditions[condition.signal]:
                block = self._series.blocks[condition.signal, epoch.policy.signals[condition.signal].of]
                for number in filter(self.is_listed, block.numbers):
                    self.history(number)[0][condition].doubt(State.UNKNOWN, epoch.position)
        waiting, self._waiting = self._waiting, []
        return [notice for notice in waiting if time - self._log.time_at(notice.position) <= JOINS_WITHIN_S]

    def versions(self, service: str) -> Versions:
        if service not in self._versions:
            self._versions[service] = Versions(self.epoch.fleet.version_of[service])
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
            if not replaced or time - running.deployed > kind.reverts_deploy_within_s:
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
        condition, then = (
            self.epoch.policy.conditions[premise.condition],
            self._log.epoch_at(release.position),
        )
        if condition not in then.policy.conditions.values():
            return {False, True}
        numbers = self._series.about(then, condition.signal, service)
        if not all(map(self.is_listed, numbers)):
            return {False, True}
        states = [
            self.history(n)[0][condition].possible_before(release.date, release.position) for n in numbers
        ]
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
