"""A decider as a part: it follows the dealer's commands for its own partitions, in step with the commons."""

from collections.abc import Iterable

from galewatch.capture import Section, Sections
from galewatch.errors import InvalidInput
from galewatch.gate import checkpoint, lockstep, records
from galewatch.gate import messages as commands
from galewatch.gate.arbiter import edits
from galewatch.gate.arbiter.arbiter import Arbiter
from galewatch.gate.arbiter.inventory_summary import FleetSummary, InventorySummary
from galewatch.gate.arbiter.memory import DeciderMemory
from galewatch.gate.arbiter.paging.requests import PageRequests
from galewatch.gate.arbiter.result_writer import ResultWriter
from galewatch.gate.messages import ArbiterCommand
from galewatch.gate.news import News
from galewatch.gate.parts.lockstep import TARGETED_ORDERS, Barrier, LockstepPart, Task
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
        self.arbiter: Arbiter
        """It exists once the dealer and the commons have sent their openings."""

    @property
    def place(self) -> tuple[int, float]:
        return self.memory.clock.position, self.memory.clock.time

    def sections(self) -> Iterable[Section]:
        return checkpoint.deciders_sections(self.arbiter.state)

    def _owns(self, target: str) -> bool:
        return decider_partition(target) in self._own

    def _open(self, opening: commands.OpenArbiter) -> Task[None]:
        summary = InventorySummary(opening.policy, FleetSummary(map(commands.open_piece, opening.pieces)))
        state, self._saved = checkpoint.deciders_state(self._saved, self._own), None
        self._results = ResultWriter(checkpoint.watch_decider(state))
        (from_commons,) = yield from self._gather(_COMMONS)
        self.memory.open(from_commons)
        self.arbiter = Arbiter(summary, self.memory, state, PageRequests(from_commons.page_keys))

    def _follow(self, command: ArbiterCommand) -> bool:
        memory = self.memory
        match command:
            case commands.Advance(lapse):
                memory.clock.follow(lapse)
            case commands.InventorySummaryChange():
                self.arbiter.follow(command)
            case commands.InstancesMoved():
                self.arbiter.follow_moves(command)
            case commands.Chores():
                self._do_chores(command)
            case commands.WorkerLiveness() | commands.PlacementChanged():
                command.copy_to(memory.roster)
            case commands.Absence():
                memory.totals.away_from = command.began
            case commands.ClockStep(by_s):
                self.arbiter.holds.table.put_off(by_s)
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
        self.arbiter.holds.expire()
        if chores.last_steady // VETOES_EVERY_S != self.memory.clock.steady // VETOES_EVERY_S:
            self.arbiter.vetoes.forget_departed()

    def _hear_news(self, news: News, command: ArbiterCommand) -> None:
        arbiter = self.arbiter
        self._results.hear(news)
        if news.departures:
            arbiter.vetoes.hear_departures(news.departures)
        if isinstance(command, commands.HearAfresh):
            arbiter.review_all()
            arbiter.hear(news)
            arbiter.drop_leftovers()
        elif self.memory.controls.is_halted:
            for need, status in news.statuses.items():
                arbiter.vetoes.hear(need, status)
        elif isinstance(command, commands.Hear):
            arbiter.hear(news)

    def _hear_record(self, record: records.Record) -> None:
        arbiter = self.arbiter
        match record:
            case records.Report():
                arbiter.slots.confirm(record.worker, record.prefix)
            case records.Steps():
                live = arbiter.targets.live
                for step in [step for step in record.steps if step.action in live]:
                    arbiter.hear_executor(step)
            case records.Claim() | records.Result():
                arbiter.hear_executor(record)
            case records.Reverted() if self._owns(record.target):
                arbiter.hear_executor(record)

    def _settle(self, decides: bool) -> Task[None]:
        if not decides:
            yield from self._exchange(decides=False)
        (briefing,) = yield from self._gather(_COMMONS)
        self.arbiter.hear_briefing(briefing)
        if not decides:
            self.arbiter.postpone()
        yield from self._exchange(decides)

    def _exchange(self, decides: bool) -> Task[None]:
        arbiter = self.arbiter
        while True:
            if decides:
                arbiter.consider_due()
            self._send(COMMONS, arbiter.take_asks())
            (answer,) = yield from self._gather(_COMMONS)
            if answer.is_last:
                return
            arbiter.obey(answer.rulings, decides)

    def _close(self, close: commands.Close) -> Task[None]:
        result = self._results.take(self.arbiter, self.memory.clock.position)
        self._send(COMMONS, lockstep.Closing(result, self.memory.take_hold_changes()))
        yield from ()

    def _end_pass(self, end_of_pass: commands.EndOfPass) -> Task[None]:
        if not self._has_introduced_itself:
            self._has_introduced_itself = True
            self._send(COMMONS, lockstep.Opened(*self._results.first(self.arbiter, end_of_pass.position)))
        yield from ()

    # Barriers

    def _meet(self, barrier: Barrier) -> Task[None]:
        self._prepare_for(barrier)
        self._send(COMMONS, self._report_at(barrier))
        (past,) = yield from self._gather(_COMMONS)
        arbiter, controls = self.arbiter, self.memory.controls
        if (
            isinstance(barrier, commands.StartGeneration)
            and past.shared.controls.generation > controls.generation
        ):
            arbiter.orders.doubt_all(barrier.order.cause)  # A drill is about to unset their actuators.
        if isinstance(barrier, commands.Adopt):
            arbiter = self.arbiter = arbiter.successor(barrier.policy, barrier.is_founding)
        arbiter.orders.follow_controls(self.memory.follow(past.shared))
        arbiter.holds.place_copies(past.holds)
        if isinstance(barrier, commands.Skip) and controls.unseen_stop == self.memory.clock.index:
            arbiter.wind_down("the gates failed on an entry, and stopped all actions")
        elif past.hold_order:
            arbiter.holds.obey(past.hold_order)
        elif isinstance(barrier, TARGETED_ORDERS) and past.is_accepted:
            self._send(COMMONS, lockstep.Obeyed((yield from self._obey(barrier))))

    def _prepare_for(self, barrier: Barrier) -> None:
        """Does the work that needs no word from the commons, so that the commons hears what came of it."""
        vetoes = self.arbiter.vetoes
        if isinstance(barrier, commands.StayHaltedOrResume):
            self.arbiter.review_targets()
        elif isinstance(barrier, commands.Hindsight):
            for need, ended in barrier.findings.undermined:
                if self._owns(need.target):
                    vetoes.restore(ended)
            for need in barrier.findings.recovered:
                vetoes.end_by_recovery(need)

    def _report_at(self, barrier: Barrier) -> lockstep.AtBarrier:
        arbiter, changes = self.arbiter, self.memory.take_hold_changes()
        policy = arbiter.inventory_summary.policy
        match barrier:
            case commands.JudgeOrder(records.Configure(policy=new), None) if new:
                objection = edits.objection(policy, new, arbiter.state.targets, self.memory.controls)
                return lockstep.AtBarrier(changes, objection, arbiter.needs_in_play(new))
            case commands.Inquire(in_play=True):
                return lockstep.AtBarrier(changes, None, arbiter.needs_in_play(policy))
        return lockstep.AtBarrier(changes)

    def _obey(self, order: records.Request | records.Approve | records.Resolve) -> Task[OrderAnswer | None]:
        """Returns None unless the order is about one of this decider's targets or actions."""
        arbiter, answer = self.arbiter, None
        try:
            if isinstance(order, records.Approve):
                answer = arbiter.orders.approve(order)
            elif isinstance(order, records.Resolve):
                answer = arbiter.orders.resolve(order)
            elif self._owns(order.target):
                arbiter.requests.consider(order)
                answer = OrderAnswer()
        except InvalidInput as error:
            answer = refusal(error)
        yield from self._exchange(decides=False)
        return answer
