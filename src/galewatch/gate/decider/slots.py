"""Slots: from an admissible action and the replicas' votes to one decision.

    idle ──admissible──▶ open ──▶ act | no_action (rests, or is excused) | escalated (rests)
                           └────▶ blocked (waits for its blocker)

A slot closes in one step at one position, so it cannot be half committed. An action commits only if, *at that
position*, it is admissible, no declared look-alike explains it, no rule blocks it, and it is carried by
replicas whose prefixes are fresh and include the last change to its premises.
"""

from collections.abc import Sequence
from functools import partial
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from galewatch.evidence import clusters
from galewatch.evidence.premises import AGENT, Plan, Symptoms
from galewatch.gate.decider.asking import OpenAsks
from galewatch.gate.decider.cases import (
    NO_CASE,
    Blocked,
    Case,
    Cases,
    Dismissed,
    Escalated,
    Idle,
    LookAlike,
    Open,
)
from galewatch.gate.decider.excuses import Excuses
from galewatch.gate.decider.lifecycle import Lifecycle
from galewatch.gate.decider.page_requests import PageRequests
from galewatch.gate.decider.plans import Plans
from galewatch.gate.decider.rules import Rules
from galewatch.gate.decider.targets import UNTOUCHED, Targets, TargetState
from galewatch.gate.decider.turns import ItemTurns
from galewatch.gate.decider.unremedied import Unremedied
from galewatch.gate.decisions import UNNUMBERED, Ordered, Outcome, Voter
from galewatch.gate.exchange import LAST, Ask, Block, Delay, Ruling, Want
from galewatch.gate.need_status import NeedStatus
from galewatch.gate.rulebook import series_pages
from galewatch.gate.rulebook.inventory_summary import InventorySummary
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.page_keys import PageKey
from galewatch.gate.state.pages import PageRequest
from galewatch.gate.state.roster import Roster
from galewatch.gate.state.sequence import DecisionSequence
from galewatch.gate.support import ReplicaVote, VoteTally
from galewatch.gate.timers import NEVER, soonest
from galewatch.policy.items import WHOLE, Item
from galewatch.policy.world import Need

CAUSE = "cause"
"""The rule of a decision that puts a deploy's errors down to something else."""
ESCALATE_AFTER_S = 13.0
"""Leaves time for a failover within the 15 s that are promised."""
ESCALATE_AFTER_RESUMING_S = 10.0
"""For a slot that was open while the cluster was down. It leaves the rest of the 15 s for the election."""
REVIEW_FIRST_S, REVIEW_LAST_S = 10.0, 3600.0
DISMISSAL_PAGES_AFTER_S = 75.0
"""Its first review comes after a minute, and has had its 15 s."""
SLOWEST_CALL_S = 8.0
"""A decision is promised in time only if the reasoner takes no longer."""
CALLS_AHEAD_S = SLOWEST_CALL_S + 1
"""The needs behind a slow one are called this long before it would escalate, so their votes come in time."""
PREFIX_PREFERRED_S = 0.2
PREFIX_PATIENCE_S = 0.25
"""An open slot makes every worker report at once, so for this long only a recent prefix is taken."""


_WORKER, _REPLICA = attrgetter("worker"), attrgetter("replica")


class Grounds(msgspec.Struct, frozen=True, gc=False):
    """Why an action is admissible."""

    need: Need
    plan: Plan
    symptoms: Symptoms
    settled_at: int

    @property
    def told_plan(self) -> Plan:
        """For the replicas. One may date the episode earlier than the gate does, as it finds a silence
        sooner. It must know that its vote is too old to count."""
        return replace(self.plan, votes_from=max(self.plan.votes_from, self.symptoms.began))


class Slots:
    def __init__(
        self,
        inventory_summary: InventorySummary,
        clock: Clock,
        roster: Roster,
        cases: Cases,
        targets: Targets,
        plans: Plans,
        rules: Rules,
        asks: OpenAsks,
        lifecycle: Lifecycle,
        sequence: DecisionSequence,
        pages: PageRequests,
        unremedied: Unremedied,
        excuses: Excuses,
    ) -> None:
        self._summary, self._clock, self._roster, self._cases = (
            inventory_summary,
            clock,
            roster,
            cases,
        )
        self._targets, self._rules, self._lifecycle = targets, rules, lifecycle
        self._sequence, self._pages, self._unremedied = sequence, pages, unremedied
        self._plans, self._excuses = plans, excuses
        self._turns, self._actions = (
            ItemTurns(inventory_summary, targets, plans, rules),
            inventory_summary.policy.actions,
        )
        self._asks = asks
        self.started: list[Need] = []
        """The needs that have just started an action, and so have nothing more to decide."""
        self.planned: dict[Need, Plan] = {}
        """The plans to tell of the open slots that it has considered, until the replicas hear of them."""

    def open_rollbacks(self) -> dict[Need, Plan]:
        statuses = ((need, self._cases[need].status) for need in sorted(self._cases.open))
        found = (self._grounds(need, status) for need, status in statuses)
        return {grounds.need: grounds.told_plan for grounds in found if grounds}

    def consider(self, need: Need) -> None:
        """Judges a need as far as the rules that span targets. If it gets that far, it asks the commons."""
        case = self._cases.by_need.get(need, NO_CASE)
        status = case.status
        if status.symptoms is None and type(case.state) is Idle and self._is_over(need, status):
            self._cases.put(need, None)
            return
        has_items = need.kind in self._summary.sources
        grounds = self._grounds(need, status) if status.symptoms or has_items else None
        if status.tally is not None and (grounds or case.slot):
            case = self._cases.with_votes_read(need)
        causes: list[PageRequest] = []
        if grounds is None:
            if type(case.state) is Open:
                self._close(need, case, "no_action", "its premises no longer hold")
            case = Case(case.status)
        elif because := case.status.look_alike or grounds.plan.look_alike:
            if not isinstance(case.state, LookAlike):
                self._close(need, case, "no_action", because, grounds, rule="unless")
            case = Case(case.status, LookAlike())
            if because == clusters.BECAUSE and self._actions[need.kind].undoes:
                summary = series_pages.UNDO_IN_DOUBT.format(kind=need.kind, subject=need.target)
                causes = [PageRequest(PageKey("two_clusters"), summary, {"target": need.target})]
        elif block := self._rules.at_commit(need, grounds.plan.params, grounds.plan.item):
            self._asks.proposer.ask(Ask(need, want=Want.NOTE))
            case, causes = self._block(case, grounds, block)
        elif has_items and self._summary.key_of(need) in self._targets.changed:
            return  # The turn has passed to another item. The target's review makes the need due again.
        else:
            self._ask(case, grounds)
            return
        self._conclude(need, case, grounds, causes)

    def _ask(self, case: Case, grounds: Grounds) -> None:
        need, planned, ayes, backers = grounds.need, grounds.plan, self._enough_ayes(case, grounds), None
        if ayes and (tally := case.status.tally):
            current = self._current(
                ayes, case, grounds, self._clock.time - case.slot.opened if case.slot else 0.0
            )
            backers = current if len(current) == len(ayes) or tally.carries(current) else None
        rest = case.rest
        ask = Ask(
            need,
            is_shadow=self._targets.is_shadow(need, planned.item),
            ticket=self._ticket(case, bool(ayes)),
            params=planned.params,
            item=planned.item,
            want=Want.TAKE if backers else Want.CHECK,
            delay=self._delay(case) if rest and not backers else Delay.NONE,
            earlier_rule=rest.rule if type(rest) is Blocked else "",
        )
        self._asks.post(self._summary.key_of(need), ask, partial(self._obey, grounds, ayes, backers))

    def _delay(self, case: Case) -> Delay:
        """Says how late the votes are, for a need that has waited and now holds room with its open slot."""
        state, tally = case.state, case.status.tally
        if type(state) is not Open or not state.wants or (tally and tally.is_dismissed):
            return Delay.NONE
        if self._clock.time >= (escalates_at := self._escalates_at(state.slot.opened)):
            return Delay.WASTED
        return Delay.SLOW if self._clock.time >= escalates_at - CALLS_AHEAD_S else Delay.NONE

    def _obey(
        self, grounds: Grounds, ayes: list[ReplicaVote], backers: list[ReplicaVote] | None, ruling: Ruling
    ) -> None:
        """Finishes what `consider` began. With `backers`, the votes carry the action if no rule blocks it."""
        need, causes = grounds.need, list[PageRequest]()
        case = self._cases.by_need[need]
        if ruling.block:
            case, causes = self._block(case, grounds, ruling.block)
        elif backers:
            case = self._commit(case, grounds, backers, ruling.number)
        else:
            case = self._await_votes(case, grounds, ayes)
            if case.slot:
                self.planned[need] = grounds.told_plan
            rest = case.rest
            if type(rest) is Escalated:
                summary = f"Decide whether {need.target} needs {need.kind}"
                causes = [PageRequest(PageKey("escalated", need.kind), summary, {"target": need.target})]
            elif type(rest) is Dismissed and not case.status.notices:  # A rollback has its deploy's page.
                case, causes = self._tell_of_dismissal(need, case, rest.since)
        self._conclude(need, case, grounds, causes)

    def _commit(self, case: Case, grounds: Grounds, backers: list[ReplicaVote], number: int) -> Case:
        need, tally = grounds.need, case.status.tally
        action = self._lifecycle.commit(need, grounds.plan, AGENT, number)
        reason = f"the replicas are for it, {len(backers)} to {len(tally.noes) if tally else 0}"
        self._close(need, case, "act", reason, grounds, backers, action, number=number)
        if not grounds.plan.item and action.id in self._targets.live:
            self.started.append(need)
        return Case(case.status)

    def _conclude(self, need: Need, case: Case, grounds: Grounds | None, causes: list[PageRequest]) -> None:
        """Gives the need's pages, and stores or forgets its case."""
        status = case.status
        if status.notices or (status.items and self._summary.knows(need)):
            if status.notices:
                more, wake_at = self._unremedied.review(need, case, is_paged=bool(causes))
            else:
                more, wake_at = self._turns.unnamed(need, status, self._clock.time)
                more += self._turns.passed_over(need, status)
            causes += more
            if wake_at < case.wake_at:
                case = replace(case, wake_at=soonest(self._clock.time, wake_at))
        # A shadow is only recorded. Whatever holds it back, nothing real has run or been left undone.
        self._pages.give_for_need(need, [] if causes and self._targets.is_shadow(need) else causes)
        is_kept = grounds and not self._actions[need.kind].undoes
        self._cases.put(need, case if is_kept or self._is_worth_keeping(need, status) else None)

    def _is_over(self, need: Need, status: NeedStatus) -> bool:
        """Whether its target is well, and it has left no page, bad deploy or turn to see to."""
        if not status.is_quiet or status.failing_since < NEVER or need.kind in self._summary.sources:
            return False
        return not (need in self._pages.of_needs or self._unremedied.has_row(need))

    def _tell_of_dismissal(self, need: Need, case: Case, since: float) -> tuple[Case, list[PageRequest]]:
        """The gate cannot tell a right dismissal from a wrong one, so one that lasts is for a person."""
        if self._clock.time < (page_at := since + DISMISSAL_PAGES_AFTER_S):
            return replace(case, wake_at=page_at) if page_at < case.wake_at else case, []
        summary = f"The policy calls for {need.kind} of {need.target}, and the replicas are against it"
        return case, [PageRequest(PageKey("dismissed", need.kind), summary, {"target": need.target})]

    def _ticket(self, case: Case, is_backed: bool) -> float | None:
        """Whatever woke it, it may have only the room that older needs leave, up to its commit."""
        if type(case.state) is Idle:
            return LAST
        if (waiting := case.waiting) is None:
            return None if case.slot else LAST  # Whoever waits now came after a slot that is open.
        if (waiting.is_ahead or waiting.is_called) and not is_backed:
            return None  # It cannot commit yet.
        return waiting.ticket

    def _enough_ayes(self, case: Case, grounds: Grounds) -> list[ReplicaVote]:
        """Returns the votes for the action if they carry it, however old their prefixes, and else none."""
        tally = case.status.tally
        return ayes if tally and tally.carries(ayes := self._ayes(tally, grounds)) else []

    def _is_worth_keeping(self, need: Need, status: NeedStatus) -> bool:
        """An undo's premises hold on every healthy target. They matter where there is, or may soon be,
        something to undo."""
        if (status.symptoms is None and status.is_quiet) or not self._summary.knows(need):
            return False
        if (undoes := self._actions[need.kind].undoes) is None:
            return True
        state = self._targets[self._summary.key_of(need)]
        may_be_done = state.unfinished or self._cases.status(undoes, need.target).symptoms
        return may_be_done is not None or state.is_under(undoes)

    def confirm(self, worker: str, prefix: int) -> None:
        """Wakes the cases for which this report may have made a vote current.

        Only those, or a gate that has fallen behind would spend ever more of its time on stale votes.
        """
        if (awaiting := self._cases.awaiting(worker, prefix)) and self._clock.is_fresh(prefix):
            is_recent, opened_by = self._is_recent(prefix), self._clock.time - PREFIX_PATIENCE_S
            for need in awaiting:
                if is_recent or ((slot := self._cases[need].slot) and slot.opened <= opened_by):
                    self._cases.due.add(need)

    def _is_recent(self, prefix: int) -> bool:
        """Such a prefix is also fresh."""
        return self._clock.age_s(prefix) <= PREFIX_PREFERRED_S

    def _grounds(self, need: Need, status: NeedStatus) -> Grounds | None:
        inventory_summary, kind, item = self._summary, need.kind, WHOLE
        if not inventory_summary.knows(need):
            return None
        if kind in inventory_summary.sources:
            if not (item := self._turns.choose(need, status)):
                return None
            status = status.of(item)
        if (symptoms := status.symptoms) is None:
            return None
        state = self._targets.states.get(inventory_summary.key_of(need), UNTOUCHED)
        if (undoes := self._actions[kind].undoes) and undoes + item not in state.in_force:
            return None
        if state is not UNTOUCHED and self._has_been_taken(kind, item, state, symptoms):
            return None
        # The unfinished rollback of one deploy does not answer the next, which is blocked by it.
        reverting = act.reverts if (act := state.unfinished) else None
        standing = self._targets.standing_for(need)
        standing = standing if reverting is None else replace(standing, unfinished=None)
        planned = self._plans.plan(need, standing, status.notices)
        if planned and status.votes_from:
            planned = replace(planned, votes_from=status.votes_from)
        if planned is None or not planned.is_shown_by(symptoms):
            return None
        if act and act.kind == kind and planned.deploy == reverting:
            return None
        return Grounds(need, planned, symptoms, standing.settled_at)

    def _has_been_taken(self, kind: str, item: Item, state: TargetState, symptoms: Symptoms) -> bool:
        """Whether the action is under way, awaits its undo, or ended after these symptoms' samples.

        Most symptoms outlast their action for a while. A plan would rule it out too, at far more cost.
        """
        if act := state.unfinished:
            return act.kind == kind and act.reverts is None
        if kind in self._summary.undos and (active_effect := state.in_force.get(kind + item)):
            return not (active_effect.shadow or active_effect.half_undone)
        if not state.past or (last := state.past[-1]).shadow or last.finished is None:
            return False
        return last.kind == kind and last.item == item and symptoms.dated < last.finished.time

    def _block(self, case: Case, grounds: Grounds, block: Block) -> tuple[Case, list[PageRequest]]:
        need, time = grounds.need, self._clock.time
        earlier = rest if isinstance(rest := case.rest, Blocked) else Blocked()
        # One that was woken from a queue, only for another to take its place, has been decided already.
        has_lost_its_turn = case.slot and earlier.queue and block.queue and block.page_key
        if not (isinstance(case.state, Blocked) or has_lost_its_turn):
            self._close(need, case, "blocked", block.reason, grounds, rule=block.rule)
        since = min(earlier.since, time) if block.page_key else NEVER
        page_at, causes = since + block.page_after_s, []
        if time >= page_at:
            page_at, causes = NEVER, [block.page(need)]
        blocked = Blocked(
            block.rule,
            block.queue,
            earlier.ticket if case.waiting else self._clock.position,
            since,
            parked=not block.is_brief,
            was_backed=earlier.was_backed or bool(self._enough_ayes(case, grounds)),
        )
        wake_at = soonest(time, time + block.wait_s, page_at, grounds.plan.expires)
        return Case(case.status, blocked, wake_at), causes

    def _await_votes(self, case: Case, grounds: Grounds, ayes: list[ReplicaVote]) -> Case:
        """Moves on a need that no rule blocks, and whose votes do not carry it yet. `ayes` are given if they
        would, once their workers' prefixes are fresh."""
        need, time, tally, state = grounds.need, self._clock.time, case.status.tally, case.state
        slot = state.slot if type(state) is Open else None
        awaited: Sequence[ReplicaVote] = ayes
        if tally and tally.culprit and tally.noes[0].after == grounds.settled_at:
            if tally.upholds_culprit(current := self._current(tally.noes, case, grounds)):
                reason = f"the replicas blame {tally.culprit}, {len(current)} to {len(tally.ayes)}"
                self._close(need, case, "no_action", reason, grounds, current, rule=CAUSE)
                since = max(case.status.failing_since, grounds.plan.deployed)
                self._excuses.excuse(need, tally.culprit, grounds.plan.deploy, since)
                return Case(case.status)
            awaited = awaited or tally.noes
        rest = case.rest
        if tally and tally.is_dismissed:
            if not isinstance(state, Dismissed):
                reason = f"the replicas are against it, {len(tally.noes)} to {len(tally.ayes)}"
                if not tally.noes:  # The votes have lapsed while a rule blocked the need.
                    reason = "the replicas were against it, and have yet to review that"
                self._close(
                    need, case, "no_action", reason, grounds, self._current(tally.noes, case, grounds)
                )
            return Case(
                case.status, Dismissed(min(rest.since, time) if isinstance(rest, Dismissed) else time)
            )
        if type(state) is Open and time >= self._escalates_at(state.slot.opened):
            state = rest = self._escalate(case, state, grounds)
            slot = None
        if type(state) is Escalated and time < state.review_at and not awaited:
            return Case(case.status, state, soonest(time, state.review_at))
        slot = slot or self._sequence.open_slot(self._summary.owner(need), need)
        awaits = dict.fromkeys(map(_WORKER, awaited), _changed_at(case, grounds)) if awaited else {}
        wants, wake_at = {}, self._escalates_at(slot.opened)
        if type(rest) is Blocked and case.waiting:
            wants = self._asks.proposer.wants(need, self._targets.is_shadow(need))
            rest = replace(rest, was_backed=True) if ayes else rest
            if wants and time < wake_at - CALLS_AHEAD_S:
                wake_at -= CALLS_AHEAD_S
        return Case(case.status, Open(slot, rest, awaits, wants), soonest(time, wake_at))

    def _escalate(self, case: Case, state: Open, grounds: Grounds) -> Escalated:
        self._close(grounds.need, case, "escalated", "the replicas did not agree in time", grounds)
        count = state.after.count if isinstance(state.after, Escalated) else 0
        return Escalated(
            count + 1, self._clock.time + min(REVIEW_FIRST_S * 4 ** min(count, 8), REVIEW_LAST_S)
        )

    def _escalates_at(self, opened: float) -> float:
        return max(opened + ESCALATE_AFTER_S, self._clock.resumed + ESCALATE_AFTER_RESUMING_S)

    def _ayes(self, tally: VoteTally, grounds: Grounds) -> list[ReplicaVote]:
        """Those for this very action, from replicas that knew of the target's last one and of this deploy."""
        action, planned = self._summary.policy.actions[grounds.need.kind], grounds.plan
        began = grounds.symptoms.began if planned.item else 0
        least = max(grounds.settled_at, planned.deploy, planned.votes_from, began)
        return [
            vote
            for vote in tally.ayes
            if vote.after == grounds.settled_at
            and vote.reasoned_at >= least
            and (vote.params == planned.params or action.is_alike(planned.params, vote.params))
        ]

    def _current(
        self, votes: Sequence[ReplicaVote], case: Case, grounds: Grounds, open_s: float = NEVER
    ) -> list[ReplicaVote]:
        """Those whose worker's prefix is fresh, and includes the last change to the action's grounds."""
        clock, changed_at, current = self._clock, _changed_at(case, grounds), []
        for vote in votes:
            worker = self._roster.in_session(vote.worker, vote.session)
            prefix = worker.prefix if worker else -1
            if (
                prefix >= changed_at
                and prefix >= vote.reasoned_at
                and (clock.is_fresh(prefix) if open_s >= PREFIX_PATIENCE_S else self._is_recent(prefix))
            ):
                current.append(vote)
        return current

    def _close(
        self,
        need: Need,
        case: Case,
        outcome: Outcome,
        reason: str,
        grounds: Grounds | None = None,
        supporters: Sequence[ReplicaVote] = (),
        action: Ordered | None = None,
        rule: str | None = None,
        number: int = UNNUMBERED,
    ) -> None:
        tally = case.status.tally
        votes = tally.ayes + tally.noes if tally else ()
        others = [vote for vote in votes if vote not in supporters] if len(votes) > len(supporters) else ()
        self._sequence.close(
            case.slot or self._sequence.open_slot(self._summary.owner(need), need),
            need,
            outcome,
            reason,
            action=action,
            number=number,
            rule=rule,
            premises=self._cited(grounds) if grounds else (),
            rules_passed=list(self._summary.rules) if action else (),
            supporters=self._voters(supporters),
            others=self._voters(others) if others else (),
            cause=tally.culprit if tally and rule == CAUSE else None,
        )

    def _voters(self, votes: Sequence[ReplicaVote]) -> list[Voter]:
        voters = []
        for vote in sorted(votes, key=_REPLICA):
            worker = self._roster.in_session(vote.worker, vote.session)
            prefix = worker.prefix if worker else vote.reasoned_at
            voters.append(
                Voter(
                    vote.replica, vote.position, vote.call, prefix, vote.reasoned_at, vote.summary, vote.cause
                )
            )
        return voters

    def _cited(self, grounds: Grounds) -> list[dict[str, str | int]]:
        (kind, target), planned = grounds.need, grounds.plan
        premises: list[dict[str, str | int]] = [
            {"condition": premise.condition, "subject": target, "state": premise.state, "since": since}
            for premise, since in zip(
                self._summary.policy.actions[kind].when, grounds.symptoms.since, strict=True
            )
        ]
        for name, number in grounds.symptoms.overrides:
            for premise in premises:
                if name in self._summary.policy.members(str(premise["condition"])):
                    premise[f"override of {name}"] = number
        if planned.deploy:
            premises.append(
                {"deploy": str(planned.params["from"]), "subject": target, "since": planned.deploy}
            )
        return premises


def _changed_at(case: Case, grounds: Grounds) -> int:
    return max(*grounds.symptoms.since, case.status.changed_at, grounds.plan.deploy)
