"""The arbiter's end of the dealer's link: it follows commands, and collects what was decided. It does no
IO."""

from collections.abc import Callable
from operator import attrgetter

from galewatch.errors import Refusal
from galewatch.gate import messages as commands
from galewatch.gate import records, retractions
from galewatch.gate.arbiter import edits
from galewatch.gate.arbiter.arbiter import Arbiter, ArbiterState
from galewatch.gate.arbiter.coordinator import CommonsState, Coordinator
from galewatch.gate.arbiter.fences import begin_fences
from galewatch.gate.arbiter.inventory_summary import InventorySummary
from galewatch.gate.arbiter.result_writer import ResultWriter
from galewatch.gate.messages import ArbiterCommand, ArbiterReply, ControlFlags, ShardReply
from galewatch.gate.news import News, merged
from galewatch.gate.output import PassOutcome
from galewatch.gate.state.answers import OrderAnswers
from galewatch.gate.state.memory import Memory, OrderAnswer, remember
from galewatch.gate.state.pages import PageRequest
from galewatch.gate.state_diff import ChangeTracker
from galewatch.policy.schema import Policy
from galewatch.policy.world import Need

VETOES_EVERY_S = 3600.0
POLICIES_MAX = 1000
FAILURES_TO_HALT, FAILURES_WITHIN_S = 3, 3600.0


class ArbiterEnd:
    def __init__(
        self,
        inventory_summary: InventorySummary,
        memory: Memory,
        commons: CommonsState,
        lasting: ChangeTracker,
        state: ArbiterState,
        deciders_lasting: ChangeTracker,
        news: Callable[[], list[News]],
        send: Callable[[PassOutcome], None],
        origin: Callable[[], bytes],
    ) -> None:
        """`news` gives the next from each shard, and `origin` the checkpoint of a blank gate."""
        self.memory, self._clock, self._news = memory, memory.clock, news
        policy, fleet = inventory_summary.policy, inventory_summary.fleet
        self.coordinator = Coordinator(policy, fleet, memory, commons, lasting, origin)
        self._results = ResultWriter(deciders_lasting)
        self.arbiter = Arbiter(inventory_summary, memory, state, self.coordinator)
        self._answers = OrderAnswers(memory.clock, memory.receipts)
        self._in_play: list[Need] = []
        self._send, self._has_sent = send, False

    def ask(self, command: ArbiterCommand) -> ArbiterReply:
        self._answers.has_obeyed, self._in_play = False, []
        self.tell(command)
        controls, vetoes = self.memory.controls, self.arbiter.vetoes
        control_flags = ControlFlags(*attrgetter(*ControlFlags.__struct_fields__)(controls))
        arbiter_reply = ArbiterReply(control_flags, self._answers.has_obeyed, self._in_play)
        if isinstance(command, commands.Inquire):
            self._inquire(command, arbiter_reply)
        if controls.is_halted:
            arbiter_reply.vetoed = {need: vetoes.awaited_since(need) for need in vetoes.needs()}
        return arbiter_reply

    def _inquire(self, wanted: commands.Inquire, arbiter_reply: ArbiterReply) -> None:
        arbiter_reply.retractions = dict(self.memory.retractions)
        if wanted.in_play:
            arbiter_reply.in_play = self.arbiter.needs_in_play(self.arbiter.inventory_summary.policy)
        if wanted.awaited:
            arbiter_reply.awaited = self.arbiter.vetoes.awaited()
        if wanted.ended:
            ended, actions = (
                self.memory.controls.ended_vetoes.values(),
                self.arbiter.inventory_summary.policy.actions,
            )
            arbiter_reply.ended = {
                Need(kind, its[0].veto.target): its
                for its in ended
                if (kind := its[0].veto.kind or "") in actions and actions[kind].target == its[0].veto.of
            }

    def tell(self, command: ArbiterCommand) -> None:
        if not (isinstance(command, commands.Settle) and command.decides):
            self.arbiter.rule_on_claims()
        match command:
            case commands.Advance(lapse):
                self._clock.follow(lapse)
            case commands.PatchVerdicts(answers):
                for position, answer in answers.items():
                    self.coordinator.answer(position, answer)
            case commands.InstancesMoved():
                self.arbiter.follow(self.arbiter.inventory_summary.fleet.expand(command))
            case commands.InventorySummaryChange():
                self.arbiter.follow(command)
                self.coordinator.follow_inventory(command)
            case commands.Chores():
                self._do_chores(command)
            case commands.WorkerLiveness() | commands.PlacementChanged():
                command.copy_to(self.memory.roster)
                self.coordinator.follow_seats(command)
            case commands.Hear(waiting):
                self._hear(waiting)
            case commands.Settle(decides):
                self.arbiter.excuses.follow(self.coordinator.outages.take_news())
                (self.arbiter.settle if decides else self.arbiter.postpone)()
            case commands.Close(changes):
                self.coordinator.close([self._results.take(self.arbiter, self._clock.position)], changes)
            case commands.EndOfPass():
                self._send(self._outcome(command))
            case _:
                self._follow_rare(command)

    def _follow_rare(self, command: ArbiterCommand) -> None:
        arbiter, memory = self.arbiter, self.memory
        match command:
            case commands.Absence():
                self._note_absence(command)
            case commands.ClockStep(by_s):
                if arbiter.holds.put_off(by_s):
                    self.coordinator.note_order()
            case commands.NewEra(era):
                memory.totals.era = era
            case commands.JudgeOrder(order):
                self._once(order, lambda: self._judge(command))
            case commands.Adopt(policy, is_founding):
                self._follow_policy(policy, is_founding)
            case commands.StartGeneration(generation, ever_named):
                if (
                    memory.controls.inherited_series is None
                    and generation.generation > memory.controls.generation
                ):
                    memory.controls.inherited_series = ever_named
                self._hear_record(generation)
            case commands.Hindsight(findings):
                self._put_vetoes_right(findings)
            case commands.Skip():
                self._skip(command)
            case commands.StayHaltedOrResume():
                arbiter.review_targets()
                memory.controls.is_halted = memory.controls.stop is not None
            case commands.HearAfresh():
                arbiter.review_all()
                self._hear_news()
                arbiter.drop_leftovers()
            case _ if not isinstance(command, commands.Inquire):
                raise AssertionError(f"the arbiter cannot follow {command!r}")

    # A round

    def _do_chores(self, chores: commands.Chores) -> None:
        controls, before, now = self.memory.controls, chores.last_steady, self._clock.steady
        if chores.stop_seen_at:
            controls.date_own_stop(chores.stop_seen_at)
        if controls.inherited_vetoes:
            self._page_inherited_vetoes()
        if controls.forgotten_members:
            self._page_forgotten_members()
        if not (controls.is_halted and controls.fails_while_halted) and self.arbiter.holds.expire():
            self.coordinator.note_order()
        self.coordinator.do_chores(before)
        if before // VETOES_EVERY_S != now // VETOES_EVERY_S:
            self.arbiter.vetoes.forget_departed()

    def _take_news(self) -> News:
        news = merged(self._news())
        self._results.hear(news)
        if news.departures:
            self.arbiter.vetoes.hear_departures(news.departures)
        return news

    def _hear_news(self) -> None:
        self.arbiter.hear(news := self._take_news())
        if news.silence:
            self.coordinator.hear_silence(news.silence)

    def _hear(self, waiting: list[records.Record]) -> None:
        """The statuses come first, so that a claim is judged by all the evidence so far."""
        if self.memory.controls.is_halted:
            for need, status in self._take_news().statuses.items():
                self.arbiter.vetoes.hear(need, status)
        else:
            self._hear_news()
        for record in waiting:
            self._hear_record(record)

    def _hear_record(self, record: records.Record) -> None:
        arbiter, is_halted = self.arbiter, self.memory.controls.is_halted
        self.coordinator.hear(record)
        match record:
            case records.Report():
                arbiter.slots.confirm(record.worker, record.prefix)
            case records.Claim() | records.Result() | records.Reverted():
                arbiter.hear_executor(record)
            case records.Steps():
                for step in record.steps:
                    arbiter.hear_executor(step)
            case records.Request() if is_halted:
                self._once(record, _refuse_while_halted)
            case records.Request():
                self._once(record, lambda: OrderAnswer(arbiter.requests.decide(record)))
            case _ if isinstance(record, records.Control):
                self._once(record, lambda: arbiter.orders.obey(record))

    def _once(self, order: records.Order, obey: Callable[[], OrderAnswer | None]) -> None:
        self.arbiter.rule_on_claims()
        self.coordinator.answer(self._clock.position, self._answers.once(order, obey))
        self.coordinator.note_order()

    def _outcome(self, end_of_pass: commands.EndOfPass) -> PassOutcome:
        if not self._has_sent:
            self._has_sent, (result, targets) = True, self._results.first(self.arbiter, self._clock.position)
            self.coordinator.introduce([result], [targets])
        return self.coordinator.take_outcome(end_of_pass, self.arbiter.commons.holdings.take_budget_uses())

    # Edits

    def _judge(self, command: commands.JudgeOrder) -> OrderAnswer | None:
        if command.verdict is None:
            self._accept(command)
        return command.verdict

    def _accept(self, command: commands.JudgeOrder) -> None:
        """The arbiter's share of an order that the dealer is about to carry out."""
        memory, order, position = self.memory, command.order, self._clock.position
        if command.retraction:
            remember(memory.retractions, position, command.retraction, retractions.RETRACTIONS_MAX)
        if not isinstance(order, records.Configure):
            return
        if order.policy:
            edits.check(
                self.arbiter.inventory_summary.policy,
                order.policy,
                self.arbiter.state.targets,
                memory.controls,
            )
            self._in_play = self.arbiter.needs_in_play(order.policy)
            memory.controls.policies_at = (*memory.controls.policies_at, position)[-POLICIES_MAX:]
        memory.cluster, memory.policy_text = order.cluster, order.policy_text or memory.policy_text
        for name, value in order.settings.items():
            memory.controls.settings[name] = records.Setting(name, value, author=order.author)
            memory.controls.founded_with[name] = value
        for kind in order.policy.actions if order.shadow and order.policy else ():
            shadow = records.SetMode(kind, "shadow", author=order.author, reason="it is new")
            memory.controls.set_mode(shadow, position)
        if order.founders:
            begin_fences(memory)

    def _follow_policy(self, policy: Policy, is_founding: bool) -> None:
        old, memory = self.arbiter.inventory_summary.policy, self.memory
        if not is_founding:
            states, expiry = self.arbiter.state.targets, self.arbiter.expiry
            edits.follow_policy(old, policy, states, memory.controls, expiry, self._clock.position)
        self.arbiter = self.arbiter.successor(policy, memory)
        self.coordinator.follow_policy(policy)
        self.arbiter.review_all()
        self.arbiter.orders.follow_actuators()

    def _put_vetoes_right(self, findings: ShardReply) -> None:
        """A person is told of a symptom with no recovery, since its veto may be for an earlier fault."""
        vetoes = self.arbiter.vetoes
        for _, ended in findings.undermined:
            vetoes.restore(ended)
        for need in findings.recovered:
            vetoes.end_by_recovery(need)
        for kind, target in findings.still_ailing:
            summary = (
                f"{kind} is vetoed on {target}, and the halted gates may have missed a recovery."
                f" If its symptom is a new one, run `galewatch release {target} --kind {kind}`"
            )
            self.coordinator.pages.notify(
                PageRequest(f"unwatched {kind} {target}", summary, {"target": target})
            )

    def _page_inherited_vetoes(self) -> None:
        count, self.memory.controls.inherited_vetoes = self.memory.controls.inherited_vetoes, 0
        summary = (
            f"Vetoes from before the upgrade no longer end when their symptoms go, and there are {count}."
            " `galewatch status` lists them. Release those whose targets have been repaired"
        )
        self.coordinator.pages.notify(PageRequest("inherited_vetoes", summary, {}))

    def _page_forgotten_members(self) -> None:
        names, self.memory.controls.forgotten_members = self.memory.controls.forgotten_members, ()
        summary = (
            f"An earlier release recovered this cluster from {', '.join(names)}, and did not record whether"
            " as a drill. They are no longer stopped from here. If this cluster replaces them, wipe them or"
            " change the actuator's credentials. If it is a drill, unset its actuators, pager and receivers"
        )
        self.coordinator.pages.notify(PageRequest("former_members", summary, {}))

    # Mishaps

    def _note_absence(self, absence: commands.Absence) -> None:
        """Only a person can tell a power cut from snapshots of every member that were put back."""
        self.memory.totals.away_from, away_s = absence.began, absence.lasted_s
        if absence.is_paged:
            span = f"{away_s:.0f} seconds" if away_s < 120 else f"{away_s / 60:,.0f} minutes"
            summary = (
                f"The log has nothing from the {span} before position {self._clock.position}."
                " If its machines were only down, all is well. If they were put back from snapshots, every"
                " later stop, hold and action is forgotten: run `galewatch stop`, and check the fleet"
            )
            self.coordinator.pages.notify(PageRequest("away", summary, {}))

    def _skip(self, skip: commands.Skip) -> None:
        """A lost report costs its session. Anything else stops all actions, since nobody knows what was
        missed. So does a second failure, and a third halts the gate: the fault is then more likely in its
        state than in the entries. Nothing is decided here, because that may be what failed."""
        self._take_news()
        controls, now, key = self.memory.controls, self._clock.steady, f"set aside {skip.position}"
        earlier = [then for then in controls.set_aside_at if now - then < FAILURES_WITHIN_S]
        controls.set_aside_at = (*earlier, now)[-FAILURES_TO_HALT:]
        cause = f"the entry at position {skip.position} could not be handled, and was set aside"
        if skip.has_lost_facts:
            cause += ". Any facts and deploy notices in it could not be read: send them again first"
        if skip.is_report and not earlier:
            self.coordinator.pages.notify(PageRequest(key, f"A report was lost: {cause}", {}))
        else:
            if controls.is_halted or len(controls.set_aside_at) == FAILURES_TO_HALT:
                controls.fails_while_halted, controls.is_halted = controls.is_halted, True
                cause += ". The gates keep failing, so they decide nothing. Undo any recent edit first"
            self.arbiter.orders.stop_unasked(key, cause)
            controls.unseen_stop = self._clock.index
            self.arbiter.wind_down("the gates failed on an entry, and stopped all actions")
        self.coordinator.note_order()


def _refuse_while_halted() -> None:
    raise Refusal("conflict", "the gates kept failing, so all actions are stopped until you resume")
