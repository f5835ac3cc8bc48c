"""Puts a decider's components together, and gives them each round's work in order.

A round has the shards' news, then executors' claims and results, then any order, and last whatever is due.
`parts/decider.py` drives it by the dealer's commands, and carries its asks to the commons.
"""

from functools import partial

import msgspec

from galewatch.evidence.deploys.doubts.losses import Loss
from galewatch.evidence.premises import AGENT
from galewatch.gate import lockstep, records
from galewatch.gate.decider import edits
from galewatch.gate.decider.asking import OpenAsks
from galewatch.gate.decider.attempts import Attempts
from galewatch.gate.decider.ballots import Ballots
from galewatch.gate.decider.cases import Case, Cases
from galewatch.gate.decider.context import Context
from galewatch.gate.decider.endings import Endings
from galewatch.gate.decider.excuses import Excuses
from galewatch.gate.decider.failures import FailureReports
from galewatch.gate.decider.fences import Fences, Rank
from galewatch.gate.decider.holds import Holds
from galewatch.gate.decider.incident_orders import IncidentOrders
from galewatch.gate.decider.lifecycle import Lifecycle
from galewatch.gate.decider.memory import DeciderMemory
from galewatch.gate.decider.need_pages import NeedPages
from galewatch.gate.decider.orders import Orders
from galewatch.gate.decider.page_requests import NoticeRequests, PageRequests
from galewatch.gate.decider.plans import Plans
from galewatch.gate.decider.proposing.proposer import Proposer
from galewatch.gate.decider.redeploys import Redeploys
from galewatch.gate.decider.requests import OperatorRequests
from galewatch.gate.decider.reviews import TargetReviews
from galewatch.gate.decider.rules import Rules
from galewatch.gate.decider.slot_decisions import SlotDecisions
from galewatch.gate.decider.slots import SLOWEST_CALL_S, Slots
from galewatch.gate.decider.target_state import TargetState
from galewatch.gate.decider.targets import Targets
from galewatch.gate.decider.turns import ItemTurns
from galewatch.gate.decider.unremedied import BadDeploy, Unremedied
from galewatch.gate.decider.vetoes import Vetoes
from galewatch.gate.exchange import Ask, Ruling, Rulings, Verdict, Want
from galewatch.gate.messages import InventorySummaryChange, TargetSummary
from galewatch.gate.need_status import NeedStatus
from galewatch.gate.news import News
from galewatch.gate.rulebook.inventory_summary import InventorySummary
from galewatch.gate.rulebook.kinds import kinds_lacking
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.state.clock import Moment
from galewatch.gate.state.sequence import DecisionSequence
from galewatch.policy.schema import Policy
from galewatch.policy.world import Need, split_key, target_key


class DeciderState(msgspec.Struct):
    """A decider's own state. A seal sorts each table by key, so nothing may depend on their order."""

    targets: dict[str, TargetState] = {}
    cases: dict[Need, Case] = {}
    bad_deploys: dict[Need, BadDeploy] = {}
    ranks: dict[str, Rank] = {}
    rank_floors: dict[int, int] = {}


class Decider:
    def __init__(
        self,
        summary: InventorySummary,
        memory: DeciderMemory,
        state: DeciderState,
        pages: PageRequests,
        earlier: "Decider | None" = None,
    ) -> None:
        """`earlier` is the decider of the policy before, if this one follows it."""
        self.summary, self.state, self.pages = summary, state, pages
        self._memory, self._clock, self._controls = memory, memory.clock, memory.controls
        self.sequence: DecisionSequence = (
            earlier.sequence if earlier else DecisionSequence(memory.totals, memory.clock)
        )
        self.notices: NoticeRequests = earlier.notices if earlier else NoticeRequests(memory.controls)
        self.targets = Targets(state.targets, summary, memory.controls)
        self.proposer = Proposer(summary, self.targets, memory.clock)
        self.cases, self._asks = Cases(state.cases, self.proposer), OpenAsks(self.proposer)
        context = Context(summary, memory, self.targets, self.cases, Plans(summary, memory.clock))

        self.holds, self.vetoes, self.excuses = Holds(context), Vetoes(context), Excuses(context)
        self.ballots, self.redeploys = Ballots(context), Redeploys(context)
        self.rules = rules = Rules(context, self.holds.table.coverage)
        fences = Fences(memory, state.ranks, state.rank_floors)
        endings = Endings(context, rules, fences, self.notices)
        lifecycle = Lifecycle(context, rules, endings, fences, self.sequence, pages)
        self._attempts = Attempts(context, rules, lifecycle, endings, fences, pages)
        self.reviews = TargetReviews(context, rules, lifecycle, self.excuses, self.proposer, pages)
        unremedied = Unremedied(context, rules, self.excuses, state.bad_deploys)
        need_pages = NeedPages(context, pages, unremedied, ItemTurns(context, rules))
        pages.facts_of = need_pages.facts_of
        decisions = SlotDecisions(context, self.sequence)
        self.slots = Slots(context, rules, self._asks, lifecycle, decisions, need_pages, self.excuses)
        self.orders = Orders(context, lifecycle, endings)
        self.incident_orders = IncidentOrders(context, self.orders, self.reviews.retries)
        self.failures = FailureReports(context)
        self.requests = OperatorRequests(context, rules, self._asks, lifecycle, self.sequence)

        self._later_needs: set[Need] = set()
        self._later_steps: list[records.Claim | records.Result | records.Reverted] = []
        """These two wait because their targets have an ask out."""
        self.losses: list[Loss] = []
        """These are as in `Result`."""

    # The shards' news, and executors

    def hear(self, news: News) -> None:
        """Brings everything up to the present, so that a record is judged by the evidence before it."""
        if news.position != self._clock.position:
            raise AssertionError(f"news of position {news.position} came at {self._clock.position}")
        if news.statuses:
            self._hear_statuses(news.statuses)
        if news.tallies:
            self.cases.hear_votes(news.tallies)
        if news.silence:
            self.losses = [loss for loss in news.silence.while_firing if not self._is_rolled_back(loss)]
        if self.targets.timers.next_at <= self._clock.time:
            self.reviews.due.update(self.targets.timers.due(self._clock.time))
        self.reviews.run()

    def _hear_statuses(self, statuses: dict[Need, NeedStatus]) -> None:
        actions, targets = self.summary.policy.actions, self.state.targets
        self.failures.due.update(statuses)
        for need, told in statuses.items():
            status = self.redeploys.after(need, told, self.cases[need].status) if told.symptoms else told
            self.cases.hear(need, status)
            if self._controls.holds:
                self.vetoes.hear(need, status)
            if (action := actions.get(need.kind)) and (
                key := target_key(action.target, need.target)
            ) in targets:
                self.reviews.due.add(key)

    def _is_rolled_back(self, loss: Loss) -> bool:
        """Returns whether a rollback explains why a series that was firing has gone."""
        return any(rollback.time >= loss.fired_ts for rollback in self.targets.real_rollbacks(loss.subject))

    def hear_executor(self, step: records.Claim | records.Result | records.Reverted) -> None:
        if isinstance(step, records.Reverted):
            if step.target in self._asks.targets:
                self._later_steps.append(step)
            else:
                self._attempts.reverted(step)
                self.reviews.run()
        elif (act := self.targets.live.get(step.action)) is None:
            return
        elif act.target in self._asks.targets:
            self._later_steps.append(step)
        elif isinstance(step, records.Result):
            self._attempts.result(act, step)
            self._follow_progress(act)
        elif self._attempts.claim(act, step):
            ask = Ask(act.need, by_person=act.by != AGENT, want=Want.CLAIM)
            self._asks.post(ask, partial(self._finish_claim, act, step))
        else:
            self._follow_progress(act)

    def _finish_claim(self, act: ActionRecord, claim: records.Claim, ruling: Ruling) -> None:
        if self.targets.live.get(act.id) is act and ruling.verdict is not Verdict.DEFERRED:
            self._attempts.finish_claim(act, claim, ruling.block)
            self._follow_progress(act)
        else:  # The commons has deferred it, or the round's briefing has changed the action since.
            self._later_steps.insert(0, claim)

    def _follow_progress(self, before: ActionRecord) -> None:
        now = self.targets.live.get(before.id)
        if now and _progress(now) != _progress(before) and not self._attempts.is_prompt_claim(before, now):
            self.reviews.due.add(before.key)
        if self.reviews.due or self.targets.changed:
            self.reviews.run()

    # Deciding

    def hear_briefing(self, briefing: lockstep.Briefing) -> None:
        self.excuses.follow(briefing.outages)
        self.holds.place_copies(briefing.holds)
        self.holds.admit(briefing.held_members)

    def consider_due(self) -> None:
        """Judges each due need as far as it can without the commons. Call it before each exchange."""
        cases, asking = self.cases, self._asks.targets
        if cases.timers.next_at <= self._clock.time:
            cases.due.update(cases.timers.due(self._clock.time))
        self.reviews.run()
        while due := cases.take_due():
            for need in due:
                if need.target in asking:
                    self._later_needs.add(need)
                    continue
                self.slots.consider(need)
                if self.targets.changed:
                    self.reviews.run()

    def take_asks(self) -> lockstep.Asking:
        return lockstep.Asking(
            self.proposer.take_proposal(self._clock.position), self.sequence.begin_exchange()
        )

    def obey(self, rulings: Rulings, decides: bool) -> None:
        """Obeys the commons. Unless the exchange `decides`, it ignores wake-ups, which will be repeated."""
        if rulings.position != self._clock.position:
            raise AssertionError(f"rulings of position {rulings.position} came at {self._clock.position}")
        cases, obeyers, unasked = self.cases, self._asks.take(), []
        for ruling in self.proposer.read(rulings):
            if ruling.verdict > Verdict.BLOCKED:
                unasked.append(ruling)
            else:
                obeyers.pop(ruling.need)(ruling)
        if obeyers:
            raise AssertionError(f"the commons has not ruled on {sorted(obeyers)}")
        for ruling in unasked if decides else ():
            cases.call(ruling.need, ruling.verdict, self._clock.time - SLOWEST_CALL_S)
        self.reviews.run()
        cases.due.difference_update(self.slots.started)  # Its own commit is no news to a need.
        self.slots.started.clear()
        cases.due |= self._later_needs
        self._later_needs.clear()
        steps, self._later_steps = self._later_steps, []
        for step in steps:
            self.hear_executor(step)

    def hear_endings(self, endings: list[tuple[str, str]]) -> None:
        """Takes each `wait_for` rule and site at which an action has ended. The waits there begin anew, so
        the needs that page for them are judged again. A timer outlasts a round that decides nothing."""
        for need in sorted(self.pages.of_needs) if endings else ():
            case = self.cases[need]
            if (case.blocker, self._controls.site_of(need.target)) in endings:
                self.cases.put(need, msgspec.structs.replace(case, wake_at=self._clock.time))

    def postpone(self) -> None:
        """Leaves what is due to the next round, in place of deciding it."""
        self.reviews.run()
        for need in self.cases.take_due():
            self.cases.put(need, msgspec.structs.replace(self.cases[need], wake_at=self._clock.time))

    # Edits and mishaps

    def follow(self, change: InventorySummaryChange) -> None:
        """Takes a change of the inventory, as `own_fleet.py` has cut it."""
        self.summary.fleet.follow(change)
        for target in change.targets:
            self._follow_target(target, change.now)
        if self._controls.holds:
            self.vetoes.follow(change)
            self.holds.follow(change)
        self.proposer.follow()

    def _follow_target(self, target: TargetSummary, now: Moment) -> None:
        """A target that leaves takes its past with it, so one that returns is a new target."""
        kinds, key = self.summary.kinds_on[target.of], target_key(target.of, target.name)
        self.cases.stir(kinds, target.name)
        for kind in kinds if target.slot is None else ():
            self.state.bad_deploys.pop(Need(kind, target.name), None)
        if key not in self.targets.states:
            return
        self.reviews.due.add(key)
        if target.slot is None:
            former = self.summary.fleet.followed.relabelled.get((target.of, target.name))
            spent = self.reviews.expiry.spent(key, former.rack if former else "", self.summary.policy.actions)
            self.excuses.withdraw(key)
            self.targets.leave(key, now, spent)
        else:
            self.reviews.retitled.add(key)  # It may be back, or have other replicas.

    def successor(self, policy: Policy, is_founding: bool) -> "Decider":
        """Returns the decider for a new policy. It takes over the round's output so far."""
        old, fleet = self.summary.policy, self.summary.fleet
        if not is_founding:
            edits.follow_policy(old, policy, self.state.targets, self.reviews.expiry)
            self.holds.table.lift_kinds(kinds_lacking(old, policy))
        summary = InventorySummary(policy, fleet)
        new = Decider(summary, self._memory, self.state, self.pages, self)
        new.targets.acts, new.targets.judged = self.targets.acts, self.targets.judged
        new.reviews.retitled, new.cases.asked = self.reviews.retitled, self.cases.asked
        new.losses, new.excuses.changes = self.losses, self.excuses.changes
        new.review_all()
        return new

    def needs_in_play(self, policy: Policy) -> list[Need]:
        """Returns the needs whose statuses it must have under a policy: its cases and vetoes, and all needs
        of the targets that have a past."""
        targets = map(split_key, self.state.targets)
        actions = policy.actions.items()
        return [
            *self.state.cases,
            *self.vetoes.needs(),
            *(Need(kind, name) for of, name in targets for kind, action in actions if action.target == of),
        ]

    def review_all(self) -> None:
        """Makes everything due, after a new policy or a time in which nothing was decided."""
        self.targets.changed.update(self.state.targets)
        self.cases.due.update(self.state.cases)
        self.failures.review_all()
        for need in [need for need in self.state.bad_deploys if not self.summary.knows(need)]:
            del self.state.bad_deploys[need]

    def drop_leftovers(self) -> None:
        """Ends the pages of whatever ended during a halt or an upgrade. Call it once all statuses are in."""
        for need in [need for need in self.pages.of_needs if need not in self.state.cases]:
            self.pages.give_for_need(need, [])
        self.reviews.due.update(self.pages.of_targets)

    def wind_down(self, reason: str) -> None:
        """Aborts every action, after an entry was set aside. It runs no rule, since any of them may be what
        failed. The timers leave the rest to the next round."""
        targets, cases, time = self.targets, self.cases, self._clock.time
        for act in sorted(targets.live.values(), key=lambda act: act.number):
            targets.put_act(msgspec.structs.replace(act, abort=act.abort or reason))
            targets.wake(act.key, time)
        for need in sorted(cases.open):
            case = msgspec.structs.replace(cases[need], wake_at=time)
            is_dropped = self._controls.is_halted  # Its votes are, too.
            cases.put(need, case.interrupted() if is_dropped else case)
        targets.changed.clear()
        cases.due.clear()


def _progress(act: ActionRecord) -> tuple[object, ...]:
    return act.state, act.started, act.note
