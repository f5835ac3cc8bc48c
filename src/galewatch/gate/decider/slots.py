"""Slots: from an admissible action and the replicas' votes to one decision.

    idle ──admissible──▶ open ──▶ act | no_action (rests, or is excused) | escalated (rests)
                           └────▶ blocked (waits for its blocker)

A slot closes in one step at one position, so it cannot be half committed. An action commits only if, *at that
position*, it is admissible, no declared look-alike explains it, no rule blocks it, and it is carried by
replicas whose prefixes are fresh and include the last change to its premises.
"""

from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from galewatch.evidence import clusters
from galewatch.evidence.premises import AGENT, Plan
from galewatch.gate.decider.asking import OpenAsks
from galewatch.gate.decider.ballots import Ballots
from galewatch.gate.decider.cases import NO_CASE, Blocked, Case, Dismissed, Escalated, Idle, LookAlike, Open
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.excuses import Excuses
from galewatch.gate.decider.grounds import Admissibility, Grounds
from galewatch.gate.decider.lifecycle import Lifecycle
from galewatch.gate.decider.need_pages import NeedPages
from galewatch.gate.decider.rules import Rules
from galewatch.gate.decider.slot_decisions import CAUSE, SlotDecisions
from galewatch.gate.decider.turns import ItemTurns
from galewatch.gate.exchange import LAST, Ask, Block, Delay, Ruling, Want
from galewatch.gate.need_status import NeedStatus
from galewatch.gate.rulebook import series_pages
from galewatch.gate.state.page_keys import PageKey
from galewatch.gate.state.pages import PageRequest
from galewatch.gate.support import ReplicaVote
from galewatch.gate.timers import NEVER, soonest
from galewatch.policy.world import Need

ESCALATE_AFTER_S = 13.0
"""Leaves time for a failover within the 15 s that are promised."""
ESCALATE_AFTER_RESUMING_S = 10.0
"""For a slot that was open while the cluster was down. It leaves the rest of the 15 s for the election."""
REVIEW_FIRST_S, REVIEW_LAST_S = 10.0, 3600.0
SLOWEST_CALL_S = 8.0
"""A decision is promised in time only if the reasoner takes no longer."""
CALLS_AHEAD_S = SLOWEST_CALL_S + 1
"""The needs behind a slow one are called this long before it would escalate, so their votes come in time."""


class Slots(Component):
    def __init__(
        self,
        context: Context,
        rules: Rules,
        asks: OpenAsks,
        lifecycle: Lifecycle,
        decisions: SlotDecisions,
        pages: NeedPages,
        excuses: Excuses,
    ) -> None:
        super().__init__(context)
        self._rules, self._asks, self._lifecycle = rules, asks, lifecycle
        self._decisions, self._pages, self._excuses = decisions, pages, excuses
        self._admissibility, self._ballots = (
            Admissibility(context, ItemTurns(context, rules)),
            Ballots(context),
        )
        self.started: list[Need] = []
        """The needs that have just started an action, and so have nothing more to decide."""
        self.planned: dict[Need, Plan] = {}
        """The plans of the open slots that it has considered, until the replicas hear of them."""

    def open_rollbacks(self) -> dict[Need, Plan]:
        statuses = ((need, self._cases[need].status) for need in sorted(self._cases.open))
        found = (self._admissibility.grounds(need, status) for need, status in statuses)
        return {grounds.need: grounds.told_plan for grounds in found if grounds}

    # Up to the ask

    def consider(self, need: Need) -> None:
        """Judges a need as far as the rules that span targets. If it gets that far, it asks the commons."""
        case = self._cases.by_need.get(need, NO_CASE)
        status = case.status
        if status.symptoms is None and type(case.state) is Idle and self._is_over(need, status):
            self._cases.put(need, None)
            return
        has_items = need.kind in self._summary.sources
        grounds = self._admissibility.grounds(need, status) if status.symptoms or has_items else None
        if status.tally is not None and (grounds or case.slot):
            case = self._cases.with_votes_read(need)
        causes: list[PageRequest] = []
        if grounds is None:
            if type(case.state) is Open:
                self._decisions.close(need, case, "no_action", "its premises no longer hold")
            case = Case(case.status)
        elif because := case.status.look_alike or grounds.plan.look_alike:
            if not isinstance(case.state, LookAlike):
                self._decisions.close(need, case, "no_action", because, grounds, rule="unless")
            case = Case(case.status, LookAlike())
            if because == clusters.BECAUSE and self._actions[need.kind].undoes:
                summary = series_pages.UNDO_IN_DOUBT.format(kind=need.kind, subject=need.target)
                causes = [PageRequest(PageKey("two_clusters"), summary, {"target": need.target})]
        elif block := self._rules.at_commit(need, grounds.plan.params, grounds.plan.item, grounds.is_shadow):
            self._asks.proposer.ask(Ask(need, want=Want.NOTE))
            case, causes = self._block(case, grounds, block)
        elif has_items and grounds.key in self._targets.changed:
            return  # The turn has passed to another item. The target's review makes the need due again.
        else:
            self._ask(case, grounds)
            return
        self._conclude(need, case, grounds, causes)

    def _is_over(self, need: Need, status: NeedStatus) -> bool:
        """Tells whether the target is well, and the need has no page, bad deploy or turn to see to."""
        is_well = status.is_quiet and status.failing_since == NEVER
        return is_well and not (need.kind in self._summary.sources or self._pages.has_any(need))

    def _ask(self, case: Case, grounds: Grounds) -> None:
        planned, rest = grounds.plan, case.rest
        ayes = self._ballots.enough_ayes(case, grounds) if case.status.tally else []
        backers = ayes and self._ballots.backers(ayes, case, grounds)
        ask = Ask(
            grounds.need,
            is_shadow=grounds.is_shadow,
            ticket=self._ticket(case, bool(ayes)),
            params=planned.params,
            item=planned.item,
            want=Want.TAKE if backers else Want.CHECK,
            delay=self._delay(case) if rest and not backers else Delay.NONE,
            earlier_rule=rest.rule if type(rest) is Blocked else "",
        )
        self._asks.post(ask, partial(self._obey, grounds, ayes, backers))

    def _ticket(self, case: Case, is_backed: bool) -> float | None:
        """Returns the need's place in the budgets' queues. Older needs go first, and None skips them."""
        if type(case.state) is Idle:
            return LAST
        if (waiting := case.waiting) is None:
            return None if case.slot else LAST  # Whoever waits now came after a slot that is open.
        if (waiting.is_ahead or waiting.is_called) and not is_backed:
            return None  # It cannot commit yet.
        return waiting.ticket

    def _delay(self, case: Case) -> Delay:
        """Says how late the votes are, for a need that has waited and now holds room with its open slot."""
        state, tally = case.state, case.status.tally
        if type(state) is not Open or not state.wants or (tally and tally.is_dismissed):
            return Delay.NONE
        if self._clock.time >= (escalates_at := self._escalates_at(state.slot.opened)):
            return Delay.WASTED
        return Delay.SLOW if self._clock.time >= escalates_at - CALLS_AHEAD_S else Delay.NONE

    # From the ruling on

    def _obey(
        self, grounds: Grounds, ayes: list[ReplicaVote], backers: list[ReplicaVote], ruling: Ruling
    ) -> None:
        """Finishes what `consider` began. With `backers`, the votes carry the action if no rule blocks it."""
        need, case = grounds.need, self._cases.by_need[grounds.need]
        causes: list[PageRequest] = []
        if ruling.block:
            case, causes = self._block(case, grounds, ruling.block)
        elif backers:
            case = self._commit(case, grounds, backers, ruling.number)
        else:
            case = self._await_votes(case, grounds, ayes)
            if case.slot:
                self.planned[need] = grounds.told_plan
        self._conclude(need, case, grounds, causes)

    def _commit(self, case: Case, grounds: Grounds, backers: list[ReplicaVote], number: int) -> Case:
        need, tally = grounds.need, case.status.tally
        action = self._lifecycle.commit(need, grounds.plan, AGENT, number, grounds.is_shadow)
        reason = f"the replicas are for it, {len(backers)} to {len(tally.noes) if tally else 0}"
        self._decisions.close(need, case, "act", reason, grounds, backers, action, number=number)
        if not grounds.plan.item and action.id in self._targets.live:
            self.started.append(need)
        return Case(case.status)

    def _block(self, case: Case, grounds: Grounds, block: Block) -> tuple[Case, list[PageRequest]]:
        need, time = grounds.need, self._clock.time
        earlier = rest if isinstance(rest := case.rest, Blocked) else Blocked()
        # One that was woken from a queue, only for another to take its place, has been decided already.
        has_lost_its_turn = case.slot and earlier.queue and block.queue and block.page_key
        if not (isinstance(case.state, Blocked) or has_lost_its_turn):
            self._decisions.close(need, case, "blocked", block.reason, grounds, rule=block.rule)
        since = min(earlier.since, time) if block.page_key else NEVER
        page_at, causes = max(since, block.moved_at) + block.page_after_s, []
        if time >= page_at:
            page_at, causes = NEVER, [block.page(need)]
        blocked = Blocked(
            block.rule,
            block.queue,
            earlier.ticket if case.waiting else self._clock.position,
            since,
            parked=not block.is_brief,
            was_backed=earlier.was_backed or bool(self._ballots.enough_ayes(case, grounds)),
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
            if tally.upholds_culprit(current := self._ballots.current(tally.noes, case, grounds)):
                reason = f"the replicas blame {tally.culprit}, {len(current)} to {len(tally.ayes)}"
                self._decisions.close(need, case, "no_action", reason, grounds, current, rule=CAUSE)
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
                self._decisions.close(
                    need, case, "no_action", reason, grounds, self._ballots.current(tally.noes, case, grounds)
                )
            return Case(
                case.status, Dismissed(min(rest.since, time) if isinstance(rest, Dismissed) else time)
            )
        if type(state) is Open and time >= self._escalates_at(state.slot.opened):
            state = rest = self._escalate(case, state, grounds)
            slot = None
        if type(state) is Escalated and time < state.review_at and not awaited:
            return Case(case.status, state, soonest(time, state.review_at))
        slot = slot or self._decisions.open_slot(need)
        awaits = self._ballots.prefixes_lacking(awaited, case, grounds, slot.opened) if awaited else {}
        wants, wake_at = {}, self._escalates_at(slot.opened)
        if type(rest) is Blocked and case.waiting:
            wants = self._asks.proposer.wants(need, grounds.is_shadow)
            rest = replace(rest, was_backed=True) if ayes else rest
            if wants and time < wake_at - CALLS_AHEAD_S:
                wake_at -= CALLS_AHEAD_S
        return Case(case.status, Open(slot, rest, awaits, wants), soonest(time, wake_at))

    def _escalate(self, case: Case, state: Open, grounds: Grounds) -> Escalated:
        self._decisions.close(grounds.need, case, "escalated", "the replicas did not agree in time", grounds)
        count = state.after.count if isinstance(state.after, Escalated) else 0
        return Escalated(
            count + 1, self._clock.time + min(REVIEW_FIRST_S * 4 ** min(count, 8), REVIEW_LAST_S)
        )

    def _escalates_at(self, opened: float) -> float:
        return max(opened + ESCALATE_AFTER_S, self._clock.resumed + ESCALATE_AFTER_RESUMING_S)

    def _conclude(self, need: Need, case: Case, grounds: Grounds | None, causes: list[PageRequest]) -> None:
        """Gives the need's pages, and stores or forgets its case."""
        case = self._pages.give(need, case, causes)
        is_kept = grounds and not self._actions[need.kind].undoes
        self._cases.put(need, case if is_kept or self._is_worth_keeping(need, case.status) else None)

    def _is_worth_keeping(self, need: Need, status: NeedStatus) -> bool:
        """Tells whether a case must be kept. An undo's premises hold on every healthy target, so they matter
        only where there is, or may soon be, something to undo."""
        if (status.symptoms is None and status.is_quiet) or not self._summary.knows(need):
            return False
        if (undoes := self._actions[need.kind].undoes) is None:
            return True
        state = self._targets[self._summary.key_of(need)]
        may_be_done = state.unfinished or self._cases.status(undoes, need.target).symptoms
        return may_be_done is not None or state.is_under(undoes)
