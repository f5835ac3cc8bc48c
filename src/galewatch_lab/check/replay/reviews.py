"""Decides when a subject's needs are looked at again, and has that done."""

import math
from collections.abc import Iterable
from functools import partial

from galewatch_lab.check.fleet import Subject
from galewatch_lab.check.policy import Budget, HoldDown, Rate
from galewatch_lab.check.reading.controls import Controls
from galewatch_lab.check.reading.log import ROUNDING_S, Log
from galewatch_lab.check.replay.agenda import Agenda, Step
from galewatch_lab.check.replay.independence import Share, is_divisible
from galewatch_lab.check.replay.needs import Cause, Needs
from galewatch_lab.check.replay.trials import Trials
from galewatch_lab.check.replay.world import World


class Reviews:
    def __init__(
        self, log: Log, agenda: Agenda, world: World, trials: Trials, needs: Needs, share: Share
    ) -> None:
        self.controls = Controls()
        self._log, self._agenda, self._world, self._trials, self._needs = log, agenda, world, trials, needs
        self._share, self._is_divisible = share, is_divisible(log)
        self._counts_at = 0
        """Where health is next counted for the brakes, if that is planned."""
        self._room: list[bool] = []
        """Whether each of the fleet's budgets had room when last looked at."""

    def review(self, subject: Subject, cause: Cause, since: float) -> None:
        if not self._share.has(subject.id):
            return
        if subject.type == "site":
            site_of = self._log.edits.sites.of
            self.soon(each for each in self._needs.admissible if site_of(each.id) == site_of(subject.id))
            return
        self.recount([subject])
        freed = self._world.expire(subject, self._agenda.time)
        self._trials.follow(subject, self._agenda.position)
        self._needs.review(subject, self._agenda.position, self.controls, cause, since)
        if freed and not self._is_divisible:
            self.around(subject)

    def look_at(self, position: int, subject: Subject) -> None:
        """For the sake of its trials. Only a patient kind's can change what is needed."""

        def look() -> None:
            policy = self._world.policy
            if any(map(policy.is_patient, policy.kinds_on(subject.type))):
                self.review(subject, "unblocked", self._agenda.time)
            else:
                self._trials.follow(subject, self._agenda.position)

        self._agenda.at(position, Step.REVIEW, look)

    def soon(self, subjects: Iterable[Subject]) -> None:
        """After the actions that an order cancels have ended."""
        for subject in sorted(subjects):
            self._agenda.at(
                self._agenda.position,
                Step.REVIEW,
                partial(self.review, subject, "unblocked", self._agenda.time),
            )

    def around(self, *subjects: Subject) -> None:
        """With their neighbours, or with all if a wait, or a budget that spans racks, may have changed."""
        ledger, affected = self._world.ledger, self._needs.admissible
        budgets = [rule for rule in ledger.epoch.policy.rules.values() if isinstance(rule, Budget)]
        has_room = [ledger.room(rule, None, self._agenda.time) > 0 for rule in budgets if rule.per == "fleet"]
        before, self._room = self._room, has_room
        is_local = not self._world.waits.rules and all(rule.per in ("fleet", "rack") for rule in budgets)
        if self._room == before and is_local:
            affected = affected & {each for subject in subjects for each in ledger.neighbours(subject)}
        for each in sorted({*subjects, *affected}):
            self.review(each, "unblocked", self._agenda.time)

    def later(self, subject: Subject) -> None:
        """When each of the time limits that now run for it passes."""
        policy, standing = self._world.policy, self._world.ledger.of[subject]
        ends: list[float] = []
        ended = [taken for taken in standing.counted if taken.ended < math.inf]
        for rule in policy.rules.values():
            if isinstance(rule, HoldDown):
                ends += [finished + rule.seconds for finished in standing.finished.values()]
            elif isinstance(rule, Rate):
                ends += [taken.ended + rule.per_s for taken in ended]
            elif isinstance(rule, Budget) and rule.within_s:
                for end in (t.ended + rule.within_s for t in ended if t.action.kind == rule.action):
                    self._agenda.at(self._log.first_at(end), Step.REVIEW, partial(self.around, subject))
        if subject.type == "service" and self._world.epoch.fleet.knows(subject):
            versions = self._world.evidence.versions(subject.id)
            deployed = versions.window_start(versions.latest) + ROUNDING_S
            ends += [deployed + (kind.reverts_deploy_within_s or 0) for kind in policy.actions.values()]
        for end in sorted(set(ends)):
            if end > self._agenda.time:
                self._agenda.at(
                    self._log.first_at(end), Step.REVIEW, partial(self.review, subject, "hold_down", end)
                )

    def the_healthy(self, among: list[Subject] | None = None) -> None:
        """An action that rests only on clear conditions is needed before any event."""
        fleet, policy = self._world.epoch
        for kind in policy.actions.values():
            if not kind.undoes and all(premise.state == "clear" for premise in kind.when):
                self.soon(among or fleet.subjects(kind.target))

    def recount(self, subjects: Iterable[Subject]) -> None:
        """For the brakes, at the end of this round."""

        def count() -> None:
            self._counts_at = 0
            for position in self._world.brakes.count(self._agenda.position, self._agenda.time):
                self._agenda.at(position, Step.REVIEW, lambda: self.soon(self._needs.admissible))

        self._world.brakes.touch(subjects)
        if self._world.brakes.rules and not self._counts_at:
            self._counts_at = self._log.round_end(max(1, self._agenda.position))
            self._agenda.at(self._counts_at, Step.COUNT, count)
