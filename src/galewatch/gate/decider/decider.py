"""Puts the decider's parts together, and runs one step: statuses in, then a record, then whatever is due."""

from functools import partial

import msgspec

from galewatch.evidence.deploys.losses import Loss
from galewatch.evidence.deploys.redeploys import Repeat
from galewatch.evidence.premises import AGENT
from galewatch.gate import lockstep, records
from galewatch.gate.decider import edits
from galewatch.gate.decider.aftermath.aftercare import Aftercare
from galewatch.gate.decider.aftermath.expiry import Expiry
from galewatch.gate.decider.aftermath.ladders import Ladders
from galewatch.gate.decider.aftermath.outcome_checks import OutcomeChecks
from galewatch.gate.decider.asking import OpenAsks
from galewatch.gate.decider.cases import Case, Cases
from galewatch.gate.decider.excuses import Excuses
from galewatch.gate.decider.fences import Fences, Rank
from galewatch.gate.decider.holds import Holds
from galewatch.gate.decider.lifecycle import Lifecycle
from galewatch.gate.decider.memory import DeciderMemory
from galewatch.gate.decider.orders import Orders
from galewatch.gate.decider.page_requests import NoticeRequests, PageRequests
from galewatch.gate.decider.plans import Plans
from galewatch.gate.decider.proposing.proposer import Proposer
from galewatch.gate.decider.requests import OperatorRequests
from galewatch.gate.decider.rules import Rules
from galewatch.gate.decider.slots import SLOWEST_CALL_S, Slots
from galewatch.gate.decider.targets import UNTOUCHED, Targets, TargetState
from galewatch.gate.decider.unremedied import BadDeploy, Unremedied
from galewatch.gate.decider.vetoes import Vetoes
from galewatch.gate.exchange import Ask, Ruling, Rulings, Verdict, Want
from galewatch.gate.messages import InstancesMoved, InventorySummaryChange, open_piece
from galewatch.gate.need_status import NeedStatus
from galewatch.gate.news import News
from galewatch.gate.rulebook.hold_table import HoldTable
from galewatch.gate.rulebook.inventory_summary import InventorySummary
from galewatch.gate.rulebook.kinds import kinds_lacking
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.state.pages import PageRequest
from galewatch.gate.state.sequence import DecisionSequence
from galewatch.gate.timers import NEVER, soonest
from galewatch.policy.schema import Policy, Target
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
        inventory_summary: InventorySummary,
        memory: DeciderMemory,
        state: DeciderState,
        pages: PageRequests,
        earlier: "Decider | None" = None,
    ) -> None:
        """`earlier` is the decider of the policy before, if this one follows it."""
        summary, clock, controls = inventory_summary, memory.clock, memory.controls
        self.summary, self.state, self.pages = summary, state, pages
        self._memory, self._clock, self._controls = memory, clock, controls
        self.targets = targets = Targets(state.targets, summary, controls)
        self.proposer = Proposer(summary, targets, clock)
        self._asks = asks = OpenAsks(self.proposer)
        self.cases = cases = Cases(state.cases, self.proposer)
        self.sequence: DecisionSequence = (
            earlier.sequence if earlier else DecisionSequence(memory.totals, clock)
        )
        self.notices: NoticeRequests = earlier.notices if earlier else NoticeRequests(controls)
        sequence, notices = self.sequence, self.notices
        self.holds = Holds(summary, HoldTable(summary, clock, controls), targets, cases)
        self.vetoes = vetoes = Vetoes(summary, memory, targets, cases)
        self._rules = rules = Rules(summary, targets, cases, controls, clock, self.holds.table.coverage)
        plans, fences = Plans(summary, clock), Fences(memory, state.ranks, state.rank_floors)
        self._lifecycle = lifecycle = Lifecycle(
            summary, memory, targets, cases, plans, rules, vetoes, sequence, pages, notices, fences
        )
        self.expiry = Expiry(summary, clock, targets)
        self._aftercare = Aftercare(summary, clock, targets, cases, plans)
        self._outcome_checks = OutcomeChecks(
            summary, clock, targets, cases, Ladders(summary, targets, cases, plans, rules)
        )
        self.excuses = excuses = Excuses(summary, clock, targets, cases)
        unremedied = Unremedied(summary, clock, targets, plans, rules, excuses, state.bad_deploys)
        self.slots = Slots(
            summary,
            clock,
            memory.roster,
            cases,
            targets,
            plans,
            rules,
            asks,
            lifecycle,
            sequence,
            pages,
            unremedied,
            excuses,
        )
        self.orders = Orders(summary, memory, targets, cases, lifecycle)
        self.requests = OperatorRequests(
            summary, clock, controls, targets, cases, rules, vetoes, lifecycle, sequence, asks
        )
        self._due: set[str] = set()
        self._later_needs: set[Need] = set()
        self._later_steps: list[records.Claim | records.Result | records.Reverted] = []
        """These two wait because their targets have an ask out."""
        self.retitled: set[str] = set()
        """Targets whose standing the replicas have yet to hear of."""
        self.losses: list[Loss] = []
        """As in `Result`."""

    def successor(self, policy: Policy, is_founding: bool) -> "Decider":
        """Returns the decider for a new policy. It takes over the round's output so far."""
        old, fleet = self.summary.policy, self.summary.fleet
        if not is_founding:
            edits.follow_policy(old, policy, self.state.targets, self.expiry)
            self.holds.table.lift_kinds(kinds_lacking(old, policy))
        summary = InventorySummary(policy, fleet)
        new = Decider(summary, self._memory, self.state, self.pages, self)
        new.targets.acts, new.targets.judged = self.targets.acts, self.targets.judged
        new.retitled, new.cases.asked = self.retitled, self.cases.asked
        new.losses, new.excuses.changes = self.losses, self.excuses.changes
        new.review_all()
        return new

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
            self._due.update(self.targets.timers.due(self._clock.time))
        self.review_targets()

    def _hear_statuses(self, statuses: dict[Need, NeedStatus]) -> None:
        actions, targets = self.summary.policy.actions, self.state.targets
        for need, told in statuses.items():
            status = self._after_redeploys(told, self.cases[need].status) if told.symptoms else told
            self.cases.hear(need, status)
            if self._controls.holds:
                self.vetoes.hear(need, status)
            if (action := actions.get(need.kind)) and (
                key := target_key(action.target, need.target)
            ) in targets:
                self._due.add(key)

    def _after_redeploys(self, status: NeedStatus, was: NeedStatus) -> NeedStatus:
        """A redeploy voids the symptoms until they show again, and every vote from before they do."""
        if status.items:
            items = {item: self._after_redeploys(own, was.of(item)) for item, own in status.items.items()}
            return msgspec.structs.replace(status, items=items)
        if not (status.symptoms and (status.repeats or status.repeats_in_episode or was.redeployed_at)):
            return status
        voided_at = self._last_redeploy(status.repeats)
        at = max(was.redeployed_at, voided_at, self._last_redeploy(status.repeats_in_episode))
        if voided_at:
            return msgspec.structs.replace(status, symptoms=None, tally=None, redeployed_at=at)
        if status.notices or not at:  # A rollback's plan names its deploy.
            return status
        votes_from = was.votes_from if was.symptoms and at == was.redeployed_at else self._clock.position
        return msgspec.structs.replace(status, redeployed_at=at, votes_from=votes_from)

    def _last_redeploy(self, repeats: tuple[Repeat, ...]) -> int:
        """Its position, or 0. A rollback in shadow mode never ran, so no notice redeploys what it would have
        undone."""
        position = 0
        for repeat in repeats:
            rollbacks = self.targets[target_key("service", repeat.service)].rollbacks
            if repeat.is_a_deploy([rollback for rollback, pretended in rollbacks if not pretended]):
                position = max(position, repeat.notices[-1].position)
        return position

    def _is_rolled_back(self, loss: Loss) -> bool:
        """Returns whether a rollback explains why a series that was firing has gone."""
        rollbacks = self.targets[target_key("service", loss.subject)].rollbacks
        return any(rollback.time >= loss.fired_ts for rollback, pretended in rollbacks if not pretended)

    def hear_executor(self, step: records.Claim | records.Result | records.Reverted) -> None:
        if isinstance(step, records.Reverted):
            if self._is_asking(Need(step.kind, step.target)):
                self._later_steps.append(step)
            else:
                self._lifecycle.reverted(step)
                self.review_targets()
        elif (act := self.targets.live.get(step.action)) is None:
            return
        elif act.key in self._asks.targets:
            self._later_steps.append(step)
        elif isinstance(step, records.Result):
            self._lifecycle.result(act, step)
            self._follow_progress(act)
        elif self._lifecycle.claim(act, step):
            ask = Ask(act.need, by_person=act.by != AGENT, want=Want.CLAIM)
            self._asks.post(act.key, ask, partial(self._finish_claim, act, step))
        else:
            self._follow_progress(act)

    def _finish_claim(self, act: ActionRecord, claim: records.Claim, ruling: Ruling) -> None:
        if self.targets.live.get(act.id) is act:
            self._lifecycle.finish_claim(act, claim, ruling.block)
            self._follow_progress(act)
        else:  # The round's briefing has changed the action since, so the claim is judged again.
            self._later_steps.insert(0, claim)

    def _follow_progress(self, before: ActionRecord) -> None:
        now = self.targets.live.get(before.id)
        if now and _progress(now) != _progress(before) and not self._lifecycle.is_prompt_claim(before, now):
            self._due.add(before.key)
        self.review_targets()

    def _is_asking(self, need: Need) -> bool:
        """Tells whether the need's target has an ask out."""
        action = self.summary.policy.actions.get(need.kind)
        return action is not None and target_key(action.target, need.target) in self._asks.targets

    def follow(self, change: InventorySummaryChange) -> None:
        self.summary.fleet.follow(change)
        for piece in change.packed:
            self._follow_targets(open_piece(piece))
        self._follow_targets(change)
        self.proposer.follow()

    def follow_moves(self, moved: InstancesMoved) -> None:
        """Looks again at the targets whose instances have changed. Nearly all have no case and no past."""
        fleet, kinds_on = self.summary.fleet, self.summary.kinds_on
        fleet.follow_moves(moved)
        columns: dict[Target, bytes] = {"host": moved.hosts, "service": moved.services}
        for of, slots in columns.items() if self.state.cases or self.state.targets else ():
            for name in fleet.names_at(of, slots):
                self.cases.stir(kinds_on[of], name)
                if (key := target_key(of, name)) in self.state.targets:
                    self._due.add(key)
                    self.retitled.add(key)

    def _follow_targets(self, change: InventorySummaryChange) -> None:
        """A target that leaves takes its past with it, so one that returns is a new target."""
        targets, kinds_on = self.targets, self.summary.kinds_on
        for one in change.targets:
            self.cases.stir(kinds_on[one.of], one.name)
            if one.slot is None:
                for kind in kinds_on[one.of]:
                    self.state.bad_deploys.pop(Need(kind, one.name), None)
            if (key := target_key(one.of, one.name)) not in targets.states:
                continue
            self._due.add(key)
            if one.slot is None:
                former = self.summary.fleet.followed.relabelled.get((one.of, one.name))
                rack = former.rack if former else ""
                self.excuses.withdraw(key)
                targets.leave(key, change.now, self.expiry.spent(key, rack, self.summary.policy.actions))
            else:
                self.retitled.add(key)  # It may be back, or have other replicas.
        if self._controls.holds:
            self.vetoes.follow(change)
            self.holds.follow(change)

    def needs_in_play(self, policy: Policy) -> list[Need]:
        """Those whose statuses it must have under a policy: its cases, and all on targets that have a
        past."""
        targets = map(split_key, self.state.targets)
        actions = policy.actions.items()
        return [
            *self.state.cases,
            *self.vetoes.needs(),
            *(Need(k, name) for of, name in targets for k, a in actions if a.target == of),
        ]

    def review_all(self) -> None:
        """After a new policy, or a time in which nothing was decided."""
        self.targets.changed.update(self.state.targets)
        self.cases.due.update(self.state.cases)
        for need in [need for need in self.state.bad_deploys if not self.summary.knows(need)]:
            del self.state.bad_deploys[need]

    def drop_leftovers(self) -> None:
        """After a change of rules, once it has heard every status. What ended meanwhile went unsaid."""
        for need in [need for need in self.pages.of_needs if need not in self.state.cases]:
            self.pages.give_for_need(need, [])
        self._due.update(self.pages.of_targets)

    def hear_briefing(self, briefing: lockstep.Briefing) -> None:
        self.excuses.follow(briefing.outages)
        self.holds.place_copies(briefing.holds)

    def consider_due(self) -> None:
        """Judges each due need as far as it can without the commons. Call it before each exchange."""
        cases = self.cases
        if cases.timers.next_at <= self._clock.time:
            cases.due.update(cases.timers.due(self._clock.time))
        self.review_targets()
        while due := cases.take_due():
            for need in due:
                if self._is_asking(need):
                    self._later_needs.add(need)
                    continue
                self.slots.consider(need)
                if self.targets.changed:
                    self.review_targets()

    def take_asks(self) -> lockstep.Asking:
        return lockstep.Asking(
            self.proposer.take_proposal(self._clock.position), self.sequence.begin_exchange()
        )

    def obey(self, rulings: Rulings, decides: bool) -> None:
        """Unless the exchange `decides`, no need is woken. The commons then wakes it again in the next."""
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
        self.review_targets()
        cases.due.difference_update(self.slots.started)  # Its own commit is no news to a need.
        self.slots.started.clear()
        cases.due |= self._later_needs
        self._later_needs.clear()
        steps, self._later_steps = self._later_steps, []
        for step in steps:
            self.hear_executor(step)

    def postpone(self) -> None:
        """Leaves what is due to the next round, in place of deciding it."""
        self.review_targets()
        for need in self.cases.take_due():
            self.cases.put(need, msgspec.structs.replace(self.cases[need], wake_at=self._clock.time))

    def wind_down(self, reason: str) -> None:
        """After a stop for an entry that was set aside. It runs no rule, since any of them may be what
        failed. The timers leave the rest to the next step."""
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

    def review_targets(self) -> None:
        """It puts the counts right, so it must follow each change before any rule is asked."""
        targets = self.targets
        if self._controls.is_halted:  # Only the counts, which the overview shows.
            for key in targets.changed:
                self.proposer.recount(key)
            self.retitled |= targets.changed
            targets.changed.clear()
            return
        while self._due or targets.changed:
            changed, due = targets.changed, self._due
            targets.changed, self._due = set(), set()
            self.retitled |= changed
            for key in changed:
                of, target = split_key(key)
                self.cases.stir(self.summary.kinds_on[of], target)
            for key in sorted(changed | due):
                self._review(key, key in changed)

    def _review(self, key: str, has_changed: bool) -> None:
        """Unless the target `has_changed`, only its statuses, its action's progress or the time have."""
        targets, time = self.targets, self._clock.time
        states, wake_at = targets.states, NEVER
        causes: list[PageRequest] = []
        if act := (state := states.get(key, UNTOUCHED)).unfinished:
            causes, wake_at = self._lifecycle.review(act)
            state = states[key]
        if state.undone or state.has_aftermath:
            unhelped, judges_at = self._outcome_checks.review(key)
            later_causes, cares_at = self._aftercare.review(key)
            causes, wake_at = causes + unhelped + later_causes, min(wake_at, judges_at, cares_at)
        if state.excuse:
            wake_at = min(wake_at, self.excuses.review_target(key))
        if has_changed or state.departures or time >= state.wake_at:
            unexpired = states.get(key)
            returns, expires_at = self.expiry.review(key)
            causes, wake_at = causes + returns, soonest(time, wake_at, expires_at)
            if has_changed or states.get(key) is not unexpired:
                self.proposer.recount(key)
        else:  # Nothing expires before the timer that is set. Leaving that as it is also saves a row.
            wake_at = min(soonest(time, wake_at), state.wake_at)
        if causes and (act := targets[key].unfinished):
            causes = [cause._replace(action_kind=act.kind) for cause in causes]
        self.pages.give_for_target(key, causes)
        targets.wake(key, wake_at)


def _progress(act: ActionRecord) -> tuple[object, ...]:
    return act.state, act.started, act.note
