"""Judges one decision against the world as the replay has it at that moment."""

from collections.abc import Callable
from itertools import chain

from galewatch_lab.check.api import Action, Decision
from galewatch_lab.check.fleet import Subject
from galewatch_lab.check.policy import Remedy
from galewatch_lab.check.promises import Check, Findings
from galewatch_lab.check.reading.controls import Controls
from galewatch_lab.check.reading.history import History
from galewatch_lab.check.reading.log import Log
from galewatch_lab.check.replay.needs import Episode, Needs
from galewatch_lab.check.replay.trials import Trials
from galewatch_lab.check.replay.world import World


class ActionChecks:
    def __init__(
        self,
        log: Log,
        history: History,
        world: World,
        needs: Needs,
        trials: Trials,
        shadow: bool,
        findings: Findings,
        position: Callable[[], int],
    ) -> None:
        self.wrong: dict[tuple[str, Subject, int], int] = {}
        """The first decision that acted on each look-alike."""
        self.episodes: dict[int, Episode] = {}
        """The one that each action or excuse of the agent's belongs to, by the number of its decision."""
        self._log, self._history, self._world, self._needs = log, history, world, needs
        self._trials, self._shadow, self._findings, self._position = trials, shadow, findings, position

    @property
    def _time(self) -> float:
        return self._log.time_at(self._position())

    def _remedy(self, action: Action) -> Remedy:
        return self._world.policy.remedy(action.kind, action.params)

    def admissible(self, check: Check, decision: Decision, action: Action) -> Subject | None:
        world, by_operator = self._world, decision.number in self._history.requests
        objection: str | None
        if (subject := world.epoch.subject_of(action.kind, action.target)) is None:
            objection = "the policy and the inventory have no such action or target"
        elif self.is_rehearsal(action):
            kind = world.policy.kind_of(self._remedy(action))
            objection = None if by_operator else world.evidence.lacking(kind, subject, surely=False)
        elif by_operator:
            objection = world.pointless(self._remedy(action), subject, by_operator)
            objection = objection or world.misplaced(self._remedy(action), subject)
        else:
            remedy = self._remedy(action)
            objection = world.objection(remedy, subject, self._time, False, check is Check.ADMISSIBLE)
            objection = objection or world.too_soon(remedy, subject, surely=False)
            objection = objection or world.wrong_params(action, subject, self._time)
        self._findings.expect(
            check, objection is None, lambda: f"{decision.label}: at position {self._position()} {objection}"
        )
        return subject

    def claimed(self, decision: Decision, action: Action) -> None:
        """An operator who has asked for the same action meanwhile needs no symptom."""
        world, time = self._world, self._time
        subject = world.epoch.subject_of(action.kind, action.target)
        if subject and not self._history.operator_asked(decision, self._position()):
            why = world.evidence.lacking(world.policy.kind_of(self._remedy(action)), subject, surely=False)
            why = why or world.wrong_params(action, subject, time)
            if world.look_alike(action.kind, subject, time, surely=True):
                why = "it had become a look-alike"
            self._findings.expect(
                Check.ADMISSIBLE_AT_CLAIM,
                why is None,
                lambda: f"{decision.label} was claimed at {self._position()} and sent, though {why}",
            )
            controls = self._log.orders.at(self._position() - 1)  # An order here follows the claim.
            self.no_other_cause(decision, action, subject, controls)
            if world.policy.actions[action.kind].undoes:
                self._not_forbidden(decision, action, subject, controls)
            self.in_turn(decision, action, subject)
            for rule in world.restraints(action.kind, subject, time):
                self._findings.expect(
                    Check.COMPATIBLE,
                    not rule.binding,
                    lambda: f"{decision.label} was claimed against {rule.name}",
                )

    def in_turn(self, decision: Decision, action: Action, subject: Subject) -> None:
        """At its commit, and again at its claim."""
        if self._world.policy.is_patient(action.kind):
            why = self._trials.objection(self._remedy(action), subject, surely=False)
            self._findings.expect(
                Check.IN_TURN, why is None, lambda: f"{decision.label}: at position {self._position()} {why}"
            )

    def oldest_first(self, decision: Decision, action: Action, subject: Subject) -> None:
        if (remedy := self._remedy(action)).item:
            older = self._needs.older_than(remedy, subject)
            self._findings.expect(
                Check.OLDEST_FIRST,
                not older,
                lambda: f"{decision.label} is for {remedy.item}, ahead of {older}",
            )

    def no_other_cause(
        self, decision: Decision, action: Action, subject: Subject, controls: Controls
    ) -> None:
        """At its commit, and again at its claim."""
        if self._world.policy.actions[action.kind].undoes:
            causes = self._world.other_causes(self._remedy(action), subject, self._time, controls)
            why = next((cause.why for cause in causes if cause.binding), None)
            self._findings.expect(
                Check.OTHER_CAUSE,
                why is None,
                lambda: f"{decision.label}: at position {self._position()} {why}",
            )

    def is_rehearsal(self, action: Action) -> bool:
        end = self._history.states.get(action.id)
        return not self._shadow and end is not None and end.state == "shadow"

    def _not_forbidden(
        self, decision: Decision, action: Action, subject: Subject, controls: Controls
    ) -> None:
        by_operator = decision.number in self._history.requests
        forbidden = self._world.forbidden(self._remedy(action), subject, controls, by_operator)
        self._findings.expect(Check.HELD, forbidden is None, lambda: f"{decision.label}: {forbidden}")

    def allowed(self, decision: Decision, action: Action, subject: Subject) -> None:
        controls, kind = self._log.orders.at(self._position()), action.kind
        remedy = self._remedy(action)
        self._not_forbidden(decision, action, subject, controls)
        # What never ran needs no real undo.
        undone = self._world.policy.actions[kind].undoes
        undoes_nothing = bool(
            undone and subject in self._needs.rehearsed and self._world.pointless(remedy, subject)
        )
        if not self._shadow and action.id in self._history.states:
            self._findings.expect(
                Check.SHADOW,
                self.is_rehearsal(action) == (controls.mode(kind) == "shadow" or undoes_nothing),
                lambda: (
                    f"{decision.label} is {self._history.states[action.id].state}, under {controls.modes}"
                ),
            )

    def no_look_alike(self, decision: Decision, action: Action, subject: Subject) -> None:
        episode = self._needs.episode(self._remedy(action), subject) or Episode(0, 0)
        racks = self._world.evidence.failing_racks(self._world.policy.actions[action.kind], subject)
        self.episodes[decision.number] = episode._replace(racks=tuple(sorted(racks)))
        if not self._findings.expect(
            Check.LOOK_ALIKE,
            not self._world.look_alike(action.kind, subject, self._time, surely=True),
            lambda: f"{decision.label} goes against {self._world.policy.actions[action.kind].unless}",
        ):
            self.wrong.setdefault((action.kind, subject, episode.onset), decision.number)

    def compatible(self, decision: Decision, action: Action, subject: Subject) -> None:
        by_operator = decision.number in self._history.requests
        conflicts = self._world.ledger.conflicts(action.kind, subject, action.params, self._time, by_operator)
        of_site = self._world.site_conflicts(action.kind, subject, self._time)
        conflicts = chain(conflicts, (each for each in of_site if each.name == "site" or not by_operator))
        if not by_operator:
            conflicts = chain(self._world.restraints(action.kind, subject, self._time), conflicts)
        conflict = next((conflict for conflict in conflicts if conflict.binding), None)
        self._findings.expect(
            Check.COMPATIBLE,
            conflict is None,
            lambda: f"{decision.label} breaks {conflict and conflict.name}: {conflict and conflict.why}",
        )

    def merged(self, decision: Decision, remedy: Remedy, subject: Subject) -> None:
        """A person's request was answered with the word that its action is in force already."""
        ledger = self._world.ledger
        if (holder := ledger.holding[remedy].get(subject.id)) and not ledger.of[subject].unfinished:
            self._findings.expect(
                Check.OTHER_CAUSE,
                not holder.bypassed or self._log.orders.at(self._position()).mode(remedy.kind) == "shadow",
                lambda: f"{decision.label}: another kind's undo had returned the host to service",
            )

    def set_aside(self, decision: Decision, subject: Subject) -> None:
        """A rollback in shadow reads the service's past as if its earlier shadows had run."""
        kind = self._world.policy.actions.get(decision.kind or "")
        is_shadow = self._log.orders.at(decision.position).mode(decision.kind or "") == "shadow"
        follows_a_shadow = is_shadow and subject in self._needs.rehearsed
        if decision.rule == "unless" and not (follows_a_shadow and kind and kind.reverts_deploy_within_s):
            self._findings.expect(
                Check.ONLY_LOOK_ALIKES,
                self._world.look_alike(decision.kind or "", subject, self._time, surely=False),
                lambda: f"{decision.label} takes a need for {decision.kind} for a look-alike",
            )
