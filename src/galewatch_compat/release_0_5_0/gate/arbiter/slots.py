"""Slots: from an admissible action and the replicas' votes to one decision.

    idle ──admissible──▶ open ──▶ act | no_action (rests) | escalated (rests)
                           └────▶ blocked (waits for its blocker)

A slot closes in one step at one position, so it cannot be half committed. An action commits only if, *at that
position*, it is admissible, no declared look-alike explains it, no rule blocks it, and it is carried by
replicas whose prefixes are fresh and include the last change to its premises.
"""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from galewatch_compat.release_0_5_0.evidence.premises import AGENT, Plan, Symptoms, plan
from galewatch_compat.release_0_5_0.gate.arbiter.cases import Case, Cases
from galewatch_compat.release_0_5_0.gate.arbiter.lifecycle import Lifecycle
from galewatch_compat.release_0_5_0.gate.arbiter.rules import Block, Rules
from galewatch_compat.release_0_5_0.gate.arbiter.sequence import DecisionSequence
from galewatch_compat.release_0_5_0.gate.arbiter.targets import Targets
from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.gate.decisions import Ordered, Outcome, Voter
from galewatch_compat.release_0_5_0.gate.pages import Cause, Pages
from galewatch_compat.release_0_5_0.gate.roster import Roster
from galewatch_compat.release_0_5_0.gate.support import Tally, Vote
from galewatch_compat.release_0_5_0.gate.timers import NEVER, soonest
from galewatch_compat.release_0_5_0.policy.world import Need, World

ESCALATE_AFTER_S = 13.0
"""Leaves time for a failover within the 15 s that are promised."""
REVIEW_FIRST_S, REVIEW_LAST_S = 10.0, 3600.0
PREFIX_PREFERRED_S = 0.2
PREFIX_PATIENCE_S = 0.25
"""An open slot makes every worker report at once, so for this long only a recent prefix is taken."""


class Grounds(NamedTuple):
    """Why an action is admissible."""

    need: Need
    plan: Plan
    symptoms: Symptoms
    settled_at: int


class Slots:
    def __init__(
        self,
        world: World,
        clock: Clock,
        roster: Roster,
        cases: Cases,
        targets: Targets,
        rules: Rules,
        lifecycle: Lifecycle,
        sequence: DecisionSequence,
        pages: Pages,
    ) -> None:
        self._world, self._clock, self._roster, self._cases = world, clock, roster, cases
        self._targets, self._rules, self._lifecycle = targets, rules, lifecycle
        self._sequence, self._pages = sequence, pages

    def consider(self, need: Need) -> None:
        case, grounds = self._cases[need], self._grounds(need)
        causes: list[Cause] = []
        if grounds is None:
            if case.slot:
                self._close(need, case, "no_action", "its premises no longer hold")
            case = Case(case.level)
        elif because := case.level.look_alike or grounds.plan.look_alike:
            if case.rests != "look_alike":
                self._close(need, case, "no_action", because, grounds, rule="unless")
            case = Case(case.level, rests="look_alike")
        elif block := self._rules.at_commit(need, grounds.plan.params):
            case, causes = self._block(case, grounds, block)
        else:
            case = self._count(case, grounds)
            if case.escalations:
                summary = f"Decide whether {need.target} needs {need.kind}"
                causes = [Cause(f"escalated {need.kind}", summary, {"target": need.target})]
        self._pages.give(f"need {need.kind}\n{need.target}", causes)
        self._cases.put(need, None if case.level.is_quiet else case)

    def confirm(self, worker: str, prefix: int) -> None:
        """Wakes the cases for which this report may have made a vote current.

        Only those, or a gate that has fallen behind would spend ever more of its time on stale votes.
        """
        if self._clock.is_fresh(prefix):
            is_recent, opened_by = self._is_recent(prefix), self._clock.time - PREFIX_PATIENCE_S
            for need in self._cases.awaiting(worker, prefix):
                if is_recent or ((slot := self._cases[need].slot) and slot.opened <= opened_by):
                    self._cases.due.add(need)

    def _is_recent(self, prefix: int) -> bool:
        return self._clock.age_s(prefix) <= PREFIX_PREFERRED_S

    def _grounds(self, need: Need) -> Grounds | None:
        level = self._cases[need].level
        if level.symptoms is None or not self._world.knows(need):
            return None
        standing, action = (
            self._targets.standing(self._world.key_of(need)),
            self._world.policy.actions[need.kind],
        )
        planned = plan(need.kind, action, standing, level.notices, self._clock.time)
        if planned is None or not planned.is_shown_by(level.symptoms):
            return None
        return Grounds(need, planned, level.symptoms, standing.settled_at)

    def _block(self, case: Case, grounds: Grounds, block: Block) -> tuple[Case, list[Cause]]:
        need, time = grounds.need, self._clock.time
        if case.rests != "blocked":
            self._close(need, case, "blocked", block.reason, grounds, rule=block.rule)
        since = min(case.blocked_since, time) if block.page_key else NEVER
        page_at, causes = since + block.page_after_s, []
        if time >= page_at:
            summary = f"{need.kind} of {need.target} is blocked: {block.reason}"
            page_at, causes = (
                NEVER,
                [Cause(block.page_key, summary, {"rule": block.rule, "target": need.target})],
            )
        blocked = Case(
            case.level,
            rests="blocked",
            rule=block.rule,
            queue=block.queue,
            ticket=case.ticket if block.queue else 0,
            parked=not block.is_brief,
            blocked_since=since,
            wake_at=soonest(time, time + block.wait_s, page_at, grounds.plan.expires),
        )
        return blocked, causes

    def _count(self, case: Case, grounds: Grounds) -> Case:
        need, time, tally = grounds.need, self._clock.time, case.level.tally
        open_s = time - case.slot.opened if case.slot else 0.0
        ayes = self._ayes(tally, grounds) if tally else []
        is_enough = tally is not None and tally.carries(ayes)
        backers = self._current(ayes, case, grounds, open_s) if is_enough else []
        if tally and is_enough and tally.carries(backers):
            action = self._lifecycle.commit(need, grounds.plan, AGENT)
            reason = f"the replicas are for it, {len(backers)} to {len(tally.noes)}"
            self._close(need, case, "act", reason, grounds, backers, action)
            return Case(case.level)
        if tally and tally.is_dismissed:
            if case.rests != "dismissed":
                reason = f"the replicas are against it, {len(tally.noes)} to {len(tally.ayes)}"
                self._close(
                    need, case, "no_action", reason, grounds, self._current(tally.noes, case, grounds)
                )
            return Case(case.level, rests="dismissed")
        if open_s >= ESCALATE_AFTER_S:
            self._close(need, case, "escalated", "the replicas did not agree in time", grounds)
            review_at = time + min(REVIEW_FIRST_S * 4 ** min(case.escalations, 8), REVIEW_LAST_S)
            case = Case(case.level, rests="escalated", escalations=case.escalations + 1, review_at=review_at)
        if case.rests == "escalated" and time < case.review_at and not is_enough:
            return replace(case, wake_at=soonest(time, case.review_at))
        slot = case.slot or self._sequence.open_slot(self._world.owner(need))
        wake_at = soonest(time, slot.opened + ESCALATE_AFTER_S)
        awaits = {vote.worker: _changed_at(case, grounds) for vote in ayes} if is_enough else {}
        return replace(case, slot=slot, rests=None, parked=False, awaits=awaits, wake_at=wake_at)

    def _ayes(self, tally: Tally, grounds: Grounds) -> list[Vote]:
        """Those for this very action, from replicas that knew of the target's last one and of this deploy."""
        action, planned = self._world.policy.actions[grounds.need.kind], grounds.plan
        return [
            vote
            for vote in tally.ayes
            if vote.after == grounds.settled_at
            and vote.reasoned_at >= max(grounds.settled_at, planned.deploy)
            and action.is_alike(planned.params, vote.params)
        ]

    def _current(
        self, votes: Sequence[Vote], case: Case, grounds: Grounds, open_s: float = NEVER
    ) -> list[Vote]:
        """Those whose worker's prefix is fresh, and includes the last change to the action's grounds."""
        clock, changed_at, current = self._clock, _changed_at(case, grounds), []
        for vote in votes:
            worker = self._roster.in_session(vote.worker, vote.session)
            prefix = worker.prefix if worker else -1
            is_recent = open_s >= PREFIX_PATIENCE_S or self._is_recent(prefix)
            if prefix >= max(changed_at, vote.reasoned_at) and clock.is_fresh(prefix) and is_recent:
                current.append(vote)
        return current

    def _close(
        self,
        need: Need,
        case: Case,
        outcome: Outcome,
        reason: str,
        grounds: Grounds | None = None,
        supporters: Sequence[Vote] = (),
        action: Ordered | None = None,
        rule: str | None = None,
    ) -> None:
        tally = case.level.tally
        others = [vote for vote in tally.ayes + tally.noes if vote not in supporters] if tally else []
        self._sequence.close(
            case.slot or self._sequence.open_slot(self._world.owner(need)),
            need,
            outcome,
            reason,
            action=action,
            rule=rule,
            premises=self._cited(grounds) if grounds else (),
            rules_passed=list(self._world.policy.rules) if action else (),
            supporters=self._voters(supporters),
            others=self._voters(others),
        )

    def _voters(self, votes: Sequence[Vote]) -> list[Voter]:
        voters = []
        for vote in sorted(votes, key=lambda vote: vote.replica):
            worker = self._roster.in_session(vote.worker, vote.session)
            prefix = worker.prefix if worker else vote.reasoned_at
            voters.append(
                Voter(vote.replica, vote.position, vote.call, prefix, vote.reasoned_at, vote.summary)
            )
        return voters

    def _cited(self, grounds: Grounds) -> list[dict[str, str | int]]:
        (kind, target), planned = grounds.need, grounds.plan
        premises: list[dict[str, str | int]] = [
            {"condition": premise.condition, "subject": target, "state": premise.state, "since": since}
            for premise, since in zip(
                self._world.policy.actions[kind].when, grounds.symptoms.since, strict=True
            )
        ]
        if planned.deploy:
            premises.append(
                {"deploy": str(planned.params["from"]), "subject": target, "since": planned.deploy}
            )
        return premises


def _changed_at(case: Case, grounds: Grounds) -> int:
    return max(*grounds.symptoms.since, case.level.changed_at, grounds.plan.deploy)
