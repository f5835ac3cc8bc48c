"""From an admissible action and the replicas' votes to one decision."""

import heapq
import math
import statistics
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Collection
from typing import Literal

from galewatch_compat.release_0_5_0.cluster.config import ZONES
from galewatch_compat.release_0_5_0.gate.arbiter.sequence import Slot
from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.gate.decisions import Ordered, Outcome
from galewatch_compat.release_0_5_0.gate.roster import Roster, Worker
from galewatch_compat.release_0_5_0.migrate.old_gate.actions import Actions
from galewatch_compat.release_0_5_0.migrate.old_gate.observations import Observations
from galewatch_compat.release_0_5_0.migrate.old_gate.outlet import Outlet
from galewatch_compat.release_0_5_0.migrate.old_gate.premises import Grounds, cited, grounds
from galewatch_compat.release_0_5_0.migrate.old_gate.records import Proposal, Report, Withdrawal
from galewatch_compat.release_0_5_0.migrate.old_gate.rules import Block, Rules
from galewatch_compat.release_0_5_0.migrate.old_gate.support import PATIENCE_S, Ballot, Case, Tally, still_dismissed
from galewatch_compat.release_0_5_0.migrate.old_gate.vetoes import Vetoes
from galewatch_compat.release_0_5_0.migrate.old_gate.vote_counter import PREFIX_PATIENCE_S, VoteCounter
from galewatch_compat.release_0_5_0.policy.schema import SECONDS_MAX, Params
from galewatch_compat.release_0_5_0.policy.world import Need

ESCALATE_AFTER_S = 13.0
"""Leaves time for a failover within the 15 s that are promised."""
REVIEW_FIRST_S = {"no_action": 60.0, "escalated": 10.0}
REVIEW_LAST_S = 3600.0
_MARKS_S = PREFIX_PATIENCE_S, PATIENCE_S, ESCALATE_AFTER_S
"""How long a slot has been open when the same votes may count differently, in rising order."""

Commit = Callable[[Need, Params, list[str]], Ordered]


class Slots:
    def __init__(
        self,
        cases: list[Case],
        clock: Clock,
        seen: Observations,
        actions: Actions,
        rules: Rules,
        vetoes: Vetoes,
        roster: Roster,
        outlet: Outlet,
        commit: Commit,
    ) -> None:
        self._clock, self._seen, self._actions, self._rules = clock, seen, actions, rules
        self._roster, self._outlet, self._commit, self._world = roster, outlet, commit, seen.world
        self._vetoes = vetoes
        self.cases = {case.need: case for case in cases}
        self.due: set[Need] = set()
        """Needs to look at again at the next control record."""
        self._counter = VoteCounter(clock, seen, actions, roster)
        self._timers = sorted((case.wake_at, case.need) for case in cases if case.wake_at is not None)
        self._awaiting: dict[str, dict[Need, int]] = defaultdict(dict)
        """By worker: the cases that its next report may decide, and the prefix that each awaits."""
        self._waiting: dict[str, set[Need]] = defaultdict(set)
        for case in cases:
            if case.waits_on:
                self._waiting[case.waits_on].add(case.need)
            for worker, prefix in case.awaits.items():
                self._awaiting[worker][case.need] = prefix

    # Inputs

    def hear(self, report: Report, worker: Worker) -> None:
        for withdrawal in report.withdrawals:
            if withdrawal.need in self.cases and (ballot := self._ballot(withdrawal, worker)):
                ballot.latest = None
        for proposal in report.proposals:
            if not self._is_late(proposal) and (ballot := self._ballot(proposal, worker)):
                if ballot.call != proposal.call:
                    ballot.ayes += proposal.act
                    ballot.noes += not proposal.act
                ballot.call, ballot.position = proposal.call, self._clock.position
                ballot.latest = proposal
        if self._clock.is_fresh(worker.prefix):
            self._confirm(worker.machine.name, worker.prefix)

    def _is_late(self, proposal: Proposal) -> bool:
        """Reasoning from before an action's outcome will never count, so it need not begin a case."""
        if proposal.need in self.cases:
            return False
        brief = self._world.brief(proposal.need)
        dossier = self._actions.dossiers.get(brief.key) if brief else None
        return dossier is not None and (bool(dossier.unfinished) or proposal.reasoned_at < dossier.settled_at)

    def _confirm(self, worker: str, prefix: int) -> None:
        """Marks the cases for which this report has made a vote current."""
        recent, time = self._counter.is_recent(prefix), self._clock.time
        for need, awaited in self._awaiting[worker].items():
            if prefix >= awaited and (recent or self.cases[need].open_s(time) >= PREFIX_PATIENCE_S):
                self.due.add(need)

    def recount(self, workers: Collection[str]) -> None:
        """After these workers began or ceased to vote: the cases that may be waiting for them, or on them."""
        groups = [self._roster.workers[name].groups for name in workers if name in self._roster.workers]
        for need, case in self.cases.items():
            if (case.slot or case.rests == "escalated" or case.mood != "waiting") and self._world.knows(need):
                deciders = self._world.deciders(need)
                if any(group in placed for group in deciders for placed in groups):
                    self.due.add(need)

    def _ballot(self, said: Proposal | Withdrawal, worker: Worker) -> Ballot | None:
        brief, group = self._world.brief(said.need), said.second
        if brief is None or (group and group not in brief.deciders[1:]):
            return None
        if (group or brief.deciders[0]) not in worker.groups:
            return None
        ballots, name, session = self._case(said.need).ballots, worker.machine.name, worker.session or ""
        ballot = ballots.get(seat := worker.machine.zone + (ZONES if group else 0))
        if ballot is None or ballot.basis != said.basis:
            ballot = ballots[seat] = Ballot(name, session, said.basis)
        ballot.worker, ballot.session, ballot.second = name, session, group
        self.due.add(said.need)
        return ballot

    def _case(self, need: Need) -> Case:
        return self.cases.setdefault(need, Case(need))

    def wake(self, cause: str) -> None:
        self.due |= self._waiting.pop(cause, set())

    def take_due(self) -> list[Need]:
        """In an order that every member shares. They are considered before anything else is heard."""
        self._counter.begin_count()
        while self._timers and self._timers[0][0] <= self._clock.time:
            wake_at, need = heapq.heappop(self._timers)
            if need in self.cases and self.cases[need].wake_at == wake_at:
                self.due.add(need)
        due = sorted(self.due)
        self.due.clear()
        return due

    def sweep(self) -> None:
        """Forgets idle cases whose votes no session stands behind any more."""
        for case in [case for case in self.cases.values() if not (case.slot or case.rests)]:
            if not any(
                b.latest and self._roster.in_session(b.worker, b.session) for b in case.ballots.values()
            ):
                del self.cases[case.need]
        self._timers = sorted((c.wake_at, c.need) for c in self.cases.values() if c.wake_at is not None)

    # The decision

    def consider(self, need: Need) -> None:
        case = self.cases.get(need)
        queued_at = case and case.wake_at
        self._consider(need, case)
        if (case := self.cases.get(need)) and case.wake_at is not None and case.wake_at != queued_at:
            heapq.heappush(self._timers, (case.wake_at, need))

    def _consider(self, need: Need, case: Case | None) -> None:
        brief = self._world.brief(need)
        found = (
            grounds(need, self._seen, self._actions.dossier(brief.key), self._clock.time) if brief else None
        )
        if case is not None:
            self._stop_waiting(case)
        if brief is None or found is None:
            if case is not None:
                if case.slot:
                    self._close(case, "no_action", "its premises no longer hold")
                case.rests, case.reviews = None, 0
                self._counter.canvass(case, *self._counter.sides(case, None))
            return
        case = case or self._case(need)
        # The rules about other targets cost the most, so they are asked when a slot opens and when it acts.
        rules = self._rules.on_target if case.slot else self._rules.at_commit
        if block := self._vetoes.block(brief.key, need, found) or rules(need, found.params):
            self._block(case, block, found)
        else:
            self._count(case, found)

    def _block(self, case: Case, block: Block, found: Grounds) -> None:
        if case.rests != "blocked":
            self._close(case, "blocked", block.reason, found, rule=block.rule)
            case.rests = "blocked"
        if block.page:
            self._outlet.page(block.page, f"{case.need.kind} is blocked: {block.reason}", rule=block.rule)
        if block.waits_on:
            case.waits_on = block.waits_on
            self._waiting[block.waits_on].add(case.need)
        if block.wait_s is not None:
            self._wake_in(case, block.wait_s)
        self._counter.canvass(case, *self._counter.sides(case, None))

    def _count(self, case: Case, found: Grounds) -> None:
        time, ballots = self._clock.time, list(case.ballots.values())
        open_s = case.open_s(time)
        ayes, noes = self._counter.sides(case, found.params)
        support = Tally.of(True, self._counter.current(ayes, found, open_s), ballots)
        if support.carries_action(open_s):
            block = self._rules.at_commit(case.need, found.params) if case.slot else None
            return self._block(case, block, found) if block else self._act(case, support, found)

        if case.rests == "escalated" or (case.rests == "no_action" and still_dismissed(ballots)):
            if time >= case.review_at:
                case.review_round = case.round = case.round + 1
                noes = []
            elif not Tally.of(True, ayes, ballots).carries_action(open_s):
                return self._wake_in(case, case.review_at - time)
        slot = self._open(case)

        objection = Tally.of(False, self._counter.current(noes, found, open_s), ballots)
        if objection.carries_dismissal() and still_dismissed(ballots):
            reason = f"the replicas are against it, {objection.votes_for} to {objection.votes_against}"
            return self._rest(case, "no_action", reason, found, objection.backers)
        if open_s >= ESCALATE_AFTER_S:
            summary = f"Decide whether {case.need.target} needs {case.need.kind}"
            self._outlet.page(f"escalated {' '.join(case.need)}", summary, slot=slot.name)
            return self._rest(case, "escalated", "the replicas did not agree in time", found, [])

        if self._counter.canvass(case, ayes, noes):
            current = {ballot.worker for ballot in support.backers + objection.backers}
            self._await_prefixes(
                case,
                [b for side in (ayes, noes) if len(side) >= 2 for b in side if b.worker not in current],
                found.since,
            )
        if len(ayes) + len(noes) < 2:
            return self._wake_in(case, ESCALATE_AFTER_S - open_s)  # Until then, only a vote changes anything.
        return self._wake_in(case, _MARKS_S[bisect_right(_MARKS_S, open_s)] - open_s)

    # Transitions

    def _open(self, case: Case) -> Slot:
        if case.slot is None:
            case.slot, case.rests = self._outlet.open_slot(self._world.owner(case.need)), None
        return case.slot

    def _act(self, case: Case, support: Tally, found: Grounds) -> None:
        proposals = [ballot.latest for ballot in support.backers if ballot.latest]
        params: Params = {
            name: value
            if isinstance(value, str)
            else statistics.median(float(p.params[name]) for p in proposals)
            for name, value in found.params.items()
        }
        watches = sorted({signal for proposal in proposals for signal in proposal.watches})
        action = self._commit(case.need, params, watches)
        reason = f"the replicas are for it, {support.votes_for} to {support.votes_against}"
        self._close(case, "act", reason, found, support.backers, action=action)
        del self.cases[case.need]

    def _rest(
        self,
        case: Case,
        outcome: Literal["no_action", "escalated"],
        reason: str,
        found: Grounds,
        by: list[Ballot],
    ) -> None:
        self._close(case, outcome, reason, found, by)
        # Only a replica can tell when the question has changed, and the first line may be down by then.
        case.mood = "waiting"
        delay_s = min(REVIEW_FIRST_S[outcome] * 4 ** min(case.reviews, 8), REVIEW_LAST_S)
        case.rests, case.reviews, case.review_at = outcome, case.reviews + 1, self._clock.time + delay_s
        self._wake_in(case, delay_s)

    def _close(
        self,
        case: Case,
        outcome: Outcome,
        reason: str,
        found: Grounds | None = None,
        backers: list[Ballot] | None = None,
        action: Ordered | None = None,
        rule: str | None = None,
    ) -> None:
        slot = self._open(case)
        supporters, others = self._counter.voters(case, slot.name.rpartition("/")[0], backers or [])
        self._outlet.close(
            slot,
            case.need,
            outcome,
            reason,
            action=action,
            rule=rule,
            premises=cited(case.need, found, self._seen) if found else (),
            rules_passed=list(self._world.policy.rules) if action else (),
            supporters=supporters,
            others=others,
        )
        case.slot = None

    def _wake_in(self, case: Case, delay_s: float) -> None:
        """In whole milliseconds, so that a recount finds its timer already set."""
        case.wake_at = math.ceil(1000 * (self._clock.time + min(max(delay_s, 0.001), SECONDS_MAX))) / 1000

    def _await_prefixes(self, case: Case, ballots: list[Ballot], prefix: int) -> None:
        case.awaits = {ballot.worker: prefix for ballot in ballots}
        for worker in case.awaits:
            self._awaiting[worker][case.need] = prefix

    def _stop_waiting(self, case: Case) -> None:
        if case.waits_on in self._waiting:
            self._waiting[case.waits_on].discard(case.need)
        while case.awaits:
            del self._awaiting[case.awaits.popitem()[0]][case.need]
        case.waits_on = case.wake_at = None
