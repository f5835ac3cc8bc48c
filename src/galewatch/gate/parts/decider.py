"""A decider as a part: it follows the dealer's commands for its own partitions, in step with the commons."""

from collections.abc import Iterable

from msgspec.structs import replace

from galewatch.capture import Section, Sections
from galewatch.errors import InvalidInput
from galewatch.gate import checkpoint, lockstep, records
from galewatch.gate import messages as commands
from galewatch.gate.commons.scope_check import check_scope
from galewatch.gate.decider import edits
from galewatch.gate.decider.decider import Decider
from galewatch.gate.decider.memory import DeciderMemory
from galewatch.gate.decider.own_fleet import own_pieces
from galewatch.gate.decider.page_requests import PageRequests
from galewatch.gate.decider.result_writer import ResultWriter
from galewatch.gate.decider.targets import with_dormant_packed
from galewatch.gate.messages import ArbiterCommand
from galewatch.gate.news import News
from galewatch.gate.parts.lockstep import CHOOSING_ORDERS, TARGETED_ORDERS, Barrier, LockstepPart, Task
from galewatch.gate.rulebook.inventory_summary import FleetSummary, InventorySummary
from galewatch.gate.state.answers import refusal
from galewatch.gate.state.memory import OrderAnswer
from galewatch.gate.transport import COMMONS, Layout, Send, partitions_of
from galewatch.policy.partitions import decider_partition

VETOES_EVERY_S = 3600.0
_COMMONS = (COMMONS,)


class DeciderPart(LockstepPart):
    def __init__(self, number: int, layout: Layout, saved: Sections | None, send: Send) -> None:
        super().__init__(layout, send)
        self._own, self._saved = partitions_of(number, layout.deciders), saved
        self._has_introduced_itself = False
        self.memory = DeciderMemory()
        self.decider: Decider
        """It exists once the dealer and the commons have sent their openings."""

    @property
    def place(self) -> tuple[int, float]:
        return self.memory.clock.position, self.memory.clock.time

    def sections(self) -> Iterable[Section]:
        return checkpoint.deciders_sections(self.decider.state)

    def _owns(self, target: str) -> bool:
        return decider_partition(target) in self._own

    def _open(self, opening: commands.OpenArbiter) -> Task[None]:
        fleet, whole = FleetSummary([]), commands.InventorySummaryChange([], packed=opening.pieces)
        for piece in own_pieces(whole, fleet, self._owns):
            fleet.follow(piece)
        summary = InventorySummary(opening.policy, fleet)
        state, self._saved = checkpoint.deciders_state(self._saved, self._own), None
        state.targets = with_dormant_packed(state.targets)
        self._results = ResultWriter(checkpoint.watch_decider(state))
        (from_commons,) = yield from self._gather(_COMMONS)
        self.memory.open(from_commons)
        self.decider = Decider(summary, self.memory, state, PageRequests(from_commons.page_keys))

    def _follow(self, command: ArbiterCommand) -> bool:
        memory = self.memory
        match command:
            case commands.Advance(lapse):
                memory.clock.follow(lapse)
            case commands.InventorySummaryChange():
                for piece in own_pieces(command, self.decider.summary.fleet, self._owns):
                    self.decider.follow(piece)
            case commands.Chores():
                self._do_chores(command)
            case commands.WorkerLiveness() | commands.PlacementChanged():
                command.copy_to(memory.roster)
            case commands.Absence():
                memory.totals.away_from = command.began
            case commands.ClockStep(by_s):
                self.decider.holds.table.put_off(by_s)
            case commands.NewEra(era):
                memory.totals.era = era
            case _:
                return False
        return True

    def _reply(self, command: ArbiterCommand) -> None:
        raise AssertionError("the dealer asks only the commons")

    # A round

    def _do_chores(self, chores: commands.Chores) -> None:
        if chores.stop_seen_at:
            self.memory.controls.date_own_stop(chores.stop_seen_at)
        self.decider.holds.expire()
        if chores.last_steady // VETOES_EVERY_S != self.memory.clock.steady // VETOES_EVERY_S:
            self.decider.vetoes.forget_departed()

    def _share_rollbacks(self, services: list[str]) -> Task[None]:
        own = {name: self.decider.targets.real_rollbacks(name) for name in filter(self._owns, services)}
        self._send(COMMONS, lockstep.Rollbacks(own))
        (joined,) = yield from self._gather(_COMMONS)
        self.decider.redeploys.shared = joined.by_service

    def _hear_news(self, news: News, command: ArbiterCommand) -> None:
        decider = self.decider
        self._results.hear(news)
        if news.departures:
            decider.vetoes.hear_departures(news.departures)
        if news.healthy_departures:
            decider.vetoes.hear_healthy_departures(news.healthy_departures)
        if isinstance(command, commands.HearAfresh):
            decider.review_all()
            decider.hear(news)
            decider.drop_leftovers()
        elif self.memory.controls.is_halted:
            for need, status in news.statuses.items():
                decider.vetoes.hear(need, status)
        elif isinstance(command, commands.Hear):
            decider.hear(news)

    def _hear_record(self, record: records.Record) -> None:
        decider = self.decider
        match record:
            case records.Report():
                decider.ballots.confirm(record.worker, record.prefix)
            case records.Steps():
                live = decider.targets.live
                for step in [step for step in record.steps if step.action in live]:
                    decider.hear_executor(step)
            case records.Claim() | records.Result():
                decider.hear_executor(record)
            case records.Reverted() if self._owns(record.target):
                decider.hear_executor(record)

    def _settle(self, decides: bool) -> Task[None]:
        if not decides:
            yield from self._exchange(decides=False)
        if self.decider.holds.table.coverage.held_incidents:
            self._send(COMMONS, lockstep.Failing(self.decider.failures.take_changes()))
        (briefing,) = yield from self._gather(_COMMONS)
        self.decider.hear_briefing(briefing)
        if not decides:
            self.decider.postpone()
        yield from self._exchange(decides)

    def _exchange(self, decides: bool) -> Task[None]:
        decider = self.decider
        while True:
            if decides:
                decider.consider_due()
            self._send(COMMONS, decider.take_asks())
            (answer,) = yield from self._gather(_COMMONS)
            if answer.is_last:
                return
            decider.obey(answer.rulings, decides)
            decider.hear_endings(answer.endings)

    def _close(self, close: commands.Close) -> Task[None]:
        result = self._results.take(self.decider, self.memory.clock.position)
        self._send(COMMONS, lockstep.Closing(result, self.memory.take_hold_changes()))
        yield from ()

    def _end_pass(self, end_of_pass: commands.EndOfPass) -> Task[None]:
        if not self._has_introduced_itself:
            self._has_introduced_itself = True
            self._send(COMMONS, lockstep.Opened(*self._results.first(self.decider, end_of_pass.position)))
        yield from ()

    # Barriers

    def _meet(self, barrier: Barrier) -> Task[None]:
        self._prepare_for(barrier)
        self._send(COMMONS, self._report_at(barrier))
        (past,) = yield from self._gather(_COMMONS)
        decider, controls = self.decider, self.memory.controls
        if (
            isinstance(barrier, commands.StartGeneration)
            and past.shared.controls.generation > controls.generation
        ):
            decider.orders.doubt_all(barrier.order.cause)  # A drill is about to unset their actuators.
        if isinstance(barrier, commands.Adopt):
            decider = self.decider = decider.successor(barrier.policy, barrier.is_founding)
        if decider.orders.follow_controls(self.memory.follow(past.shared)):
            decider.failures.review_all()
        decider.holds.place_copies(past.holds)
        if isinstance(barrier, commands.Skip) and controls.unseen_stop == self.memory.clock.index:
            decider.wind_down("the gates failed on an entry, and stopped all actions")
        elif past.hold_order:
            decider.holds.admit(past.held_members)
            decider.holds.obey(past.hold_order)
        elif isinstance(barrier, CHOOSING_ORDERS):
            decider.incident_orders.obey(barrier, past.chosen)
        elif isinstance(barrier, TARGETED_ORDERS) and past.is_accepted:
            self._send(COMMONS, lockstep.Obeyed((yield from self._obey(barrier))))

    def _prepare_for(self, barrier: Barrier) -> None:
        """Does the work that needs no word from the commons, so that the commons hears what came of it."""
        vetoes = self.decider.vetoes
        if isinstance(barrier, commands.StayHaltedOrResume):
            self.decider.reviews.run()
        elif isinstance(barrier, commands.Hindsight):
            for need, ended in barrier.findings.undermined:
                if self._owns(need.target):
                    vetoes.restore(ended)
            for need, first in barrier.findings.retracted_from:
                if self._owns(need.target):
                    vetoes.hear_retraction(need, first)
            for need in barrier.findings.recovered:
                vetoes.end_by_recovery(need)

    def _report_at(self, barrier: Barrier) -> lockstep.AtBarrier:
        decider, changes = self.decider, self.memory.take_hold_changes()
        policy = decider.summary.policy
        match barrier:
            case commands.JudgeOrder(records.Configure(policy=new), None) if new:
                objection = edits.objection(policy, new, decider.state.targets, self.memory.controls)
                return lockstep.AtBarrier(changes, objection, decider.needs_in_play(new))
            case commands.Inquire(in_play=True):
                return lockstep.AtBarrier(changes, None, decider.needs_in_play(policy))
            case records.IncidentOrder():
                return lockstep.AtBarrier(changes, candidates=decider.incident_orders.candidates(barrier))
            case records.Retry() if self._owns(barrier.target):
                try:
                    decider.incident_orders.check_retry(barrier)
                except InvalidInput as error:
                    return lockstep.AtBarrier(changes, refusal=refusal(error))
        return lockstep.AtBarrier(changes)

    def _obey(self, order: records.Request | records.Approve | records.Resolve) -> Task[OrderAnswer | None]:
        """Returns None unless the order is about one of this decider's targets or actions."""
        decider, answer = self.decider, None
        try:
            if order.scope is not None and not isinstance(order, records.Request) and not order.subject:
                check_scope(replace(order, subject=decider.orders.subject_of(order.action)), decider.summary)
            if isinstance(order, records.Approve):
                answer = decider.orders.approve(order)
            elif isinstance(order, records.Resolve):
                answer = decider.orders.resolve(order)
            elif self._owns(order.target):
                decider.requests.consider(order)
                answer = OrderAnswer()
        except InvalidInput as error:
            answer = refusal(error)
        yield from self._exchange(decides=False)
        return answer
