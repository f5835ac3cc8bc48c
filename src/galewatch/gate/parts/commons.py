"""The commons as a part: it rules on the deciders' asks, judges orders, and joins the deciders' results."""

from collections.abc import Callable, Collection, Iterable
from functools import partial
from itertools import chain
from operator import attrgetter

from msgspec.structs import replace

from galewatch.capture import Section, Sections
from galewatch.gate import checkpoint, lockstep, records
from galewatch.gate import messages as commands
from galewatch.gate.commons import waits
from galewatch.gate.commons.commons import Commons
from galewatch.gate.commons.coordinator import Coordinator
from galewatch.gate.commons.fleet_orders import FleetOrders, refusal_of_unknown
from galewatch.gate.commons.incident_orders import choose_targets
from galewatch.gate.commons.mishaps import Mishaps
from galewatch.gate.commons.repeats import earlier_answer, keep_answer
from galewatch.gate.commons.scope_check import check_scope
from galewatch.gate.commons.veto_records import VetoRecords
from galewatch.gate.division import decider_of
from galewatch.gate.messages import ArbiterCommand, ArbiterReply, ControlFlags
from galewatch.gate.news import News
from galewatch.gate.parts.lockstep import CHOOSING_ORDERS, TARGETED_ORDERS, Barrier, LockstepPart, Task
from galewatch.gate.records import Hold
from galewatch.gate.rulebook.hold_table import is_fleet_wide
from galewatch.gate.rulebook.inventory_summary import FleetSummary, InventorySummary
from galewatch.gate.state.answers import OrderAnswers
from galewatch.gate.state.controls import Placed
from galewatch.gate.state.incidents import Failures, Member
from galewatch.gate.state.memory import OrderAnswer
from galewatch.gate.transport import DEALER, HISTORY, Layout, Send
from galewatch.policy.schema import Policy, Target
from galewatch.policy.world import Need, split_key

_read_flags = attrgetter(*ControlFlags.__struct_fields__)


class CommonsPart(LockstepPart):
    def __init__(
        self, layout: Layout, saved: Sections | None, send: Send, origin: Callable[[], bytes]
    ) -> None:
        """`origin` returns the checkpoint of a blank gate."""
        super().__init__(layout, send)
        self._deciders, self._origin = layout.decider_addresses, origin
        self._decider_of = partial(decider_of, deciders=layout.deciders)
        self.memory, self._state = checkpoint.commons_state(saved)
        self._lasting = checkpoint.watch_commons(self.memory, self._state)
        self._answers = OrderAnswers(
            self.memory.clock, self.memory.receipts, lambda order: check_scope(order, self.summary)
        )
        self._has_introduced_deciders = False
        self._in_play: list[Need] = []
        """What the deciders said at the last barrier."""
        self._copied_holds: list[Placed] = []
        """Those that the deciders have yet to hear of."""

    @property
    def place(self) -> tuple[int, float]:
        return self.memory.clock.position, self.memory.clock.time

    def sections(self) -> Iterable[Section]:
        return checkpoint.commons_sections(self.memory, self._state)

    def _open(self, opening: commands.OpenArbiter) -> Task[None]:
        memory, controls = self.memory, self.memory.controls
        self._fleet = fleet = FleetSummary(map(commands.open_piece, opening.pieces))
        self.coordinator = Coordinator(
            opening.policy, fleet, memory, self._state, self._lasting, self._origin
        )
        self._mishaps = Mishaps(memory, self.coordinator.pages)
        self._follow_policy(opening.policy)
        self.coordinator.incidents.held = self._held_incidents
        rows = [
            lockstep.HoldRow(name, held, controls.set_at.get(name, 0))
            for name, held in controls.holds.items()
        ]
        shared = self._shared()
        page_keys = [row for row in memory.pages.sources.items() if row[0].sort in ("need", "target")]
        members = self._shares_of(self._members_of(self._held_incidents()))
        failures: list[Failures] = [{} for _ in self._deciders]
        for need, hosts in memory.incidents.failures.items():
            failures[self._decider_of(need.target)][need] = hosts
        for decider in self._deciders:
            holds = [row for row in rows if self._concerns(decider.number, row.standing[0].hold)]
            own = {
                source: keys
                for source, keys in page_keys
                if self._decider_of(source.target) == decider.number
            }
            self._send(
                decider,
                lockstep.Opening(shared, holds, own, failures[decider.number], members[decider.number]),
            )
        yield from ()

    def _follow_policy(self, policy: Policy) -> None:
        memory, state = self.memory, self._state
        self.summary = summary = InventorySummary(policy, self._fleet)
        self.commons = Commons(
            summary, memory.clock, memory.controls, state.silent_hosts, state.brakes, state.wait_ends
        )
        self._orders = FleetOrders(summary, memory, self.coordinator.pages, self.coordinator.notices)
        self._vetoes = VetoRecords(summary, memory.controls)

    def _shared(self) -> lockstep.SharedMemory:
        memory = self.memory
        return lockstep.SharedMemory(memory.cluster, memory.controls.for_deciders(), replace(memory.totals))

    def _concerns(self, decider: int, hold: Hold) -> bool:
        return is_fleet_wide(hold) or self._decider_of(hold.target) == decider

    def _held_incidents(self) -> Collection[int]:
        return self._orders.holds.coverage.held_incidents

    def _members_of(self, incidents: Iterable[int]) -> list[Member]:
        return [
            member for id_ in sorted(set(incidents)) for member in self.coordinator.incidents.members_of(id_)
        ]

    def _shares_of(self, members: list[Member]) -> list[list[Member]]:
        """Returns each decider's members. All get every host, since a hold there covers its instances."""
        shares: list[list[Member]] = [[] for _ in self._deciders]
        for member in members:
            of, target = split_key(member.key)
            for share in shares if of == "host" else [shares[self._decider_of(target)]]:
                share.append(member)
        return shares

    def _follow(self, command: ArbiterCommand) -> bool:
        memory, coordinator = self.memory, self.coordinator
        match command:
            case commands.Advance(lapse):
                memory.clock.follow(lapse)
            case commands.PatchVerdicts(answers):
                for position, answer in answers.items():
                    coordinator.answer(position, answer)
            case commands.InstancesMoved():
                self._follow_moves(command)
            case commands.InventorySummaryChange():
                self._follow_inventory(command)
            case commands.Chores():
                self._do_chores(command)
            case commands.WorkerLiveness() | commands.PlacementChanged():
                command.copy_to(memory.roster)
                coordinator.follow_seats(command)
            case commands.Absence():
                self._mishaps.note_absence(command)
            case commands.ClockStep(by_s):
                if self._orders.holds.put_off(by_s):
                    coordinator.note_order()
            case commands.NewEra(era):
                memory.totals.era = era
            case _:
                return False
        return True

    def _follow_moves(self, moved: commands.InstancesMoved) -> None:
        fleet = self._fleet
        fleet.follow_moves(moved)
        self.commons.follow_moves(moved)
        if self.memory.controls.ended_vetoes:
            columns: dict[Target, bytes] = {"host": moved.deserted_hosts, "service": moved.deserted_services}
            deserted = [(of, name) for of, slots in columns.items() for name in fleet.names_at(of, slots)]
            if self._vetoes.note_departures(commands.InventorySummaryChange([], deserted=deserted)):
                self.coordinator.note_order()

    def _follow_inventory(self, change: commands.InventorySummaryChange) -> None:
        self._fleet.follow(change)
        self.commons.follow()
        has_records = self.memory.controls.merged or self.memory.controls.ended_vetoes
        for piece in chain(map(commands.open_piece, change.packed), [change]) if has_records else ():
            self._copied_holds += self._vetoes.holds_for_parts(piece)
            if self._vetoes.note_departures(piece):
                self.coordinator.note_order()
        self.coordinator.follow_inventory(change)

    def _reply(self, command: ArbiterCommand) -> None:
        controls, vetoes = self.memory.controls, self._vetoes
        reply = ArbiterReply(ControlFlags(*_read_flags(controls)), self._answers.has_obeyed, self._in_play)
        reply.open_slots = self.coordinator.open_slots
        if isinstance(command, commands.Inquire):
            reply.retractions = dict(self.memory.retractions)
            reply.awaited = vetoes.awaited() if command.awaited else {}
            reply.ended = vetoes.ended() if command.ended else {}
        if controls.is_halted:
            reply.vetoed = vetoes.vetoed()
        self._send(DEALER, reply)
        self._in_play = []

    # A round

    def _do_chores(self, chores: commands.Chores) -> None:
        if chores.stop_seen_at:
            self.memory.controls.date_own_stop(chores.stop_seen_at)
        self._mishaps.page_for_upgrade()
        if self._orders.holds.expire():
            self.coordinator.note_order()
        self.coordinator.do_chores(chores.last_steady)

    def _share_rollbacks(self, services: list[str]) -> Task[None]:
        shares: list[lockstep.Rollbacks] = yield from self._gather(self._deciders)
        joined = lockstep.Rollbacks(dict(chain.from_iterable(share.by_service.items() for share in shares)))
        for decider in self._deciders:
            self._send(decider, joined)

    def _hear_news(self, news: News, command: ArbiterCommand) -> None:
        if isinstance(command, commands.Skip) or self.memory.controls.is_halted:
            return
        if news.health:
            self.commons.hear_health(news.health, news.unwell)
        if news.sites:
            self.commons.hear_sites(news.sites)
        if news.hosts:
            self.commons.hear_silent_hosts(news.hosts.is_silent())
        if news.silence:
            self.coordinator.hear_silence(news.silence)

    def _hear_record(self, record: records.Record) -> None:
        if isinstance(record, records.Control):
            self._obey_once(record, lambda: self._orders.obey(record))
        elif isinstance(record, records.Grant | records.Revoke):
            self.coordinator.list_order(record, OrderAnswer(error="invalid" if record.is_refused else None))
        else:
            self.coordinator.hear(record)

    def _settle(self, decides: bool) -> Task[None]:
        if not decides:
            yield from self._exchange(decides=False)
        incidents, held = self.coordinator.incidents, self._held_incidents()
        if held:
            failing: list[lockstep.Failing] = yield from self._gather(self._deciders)
            incidents.follow(report.changes for report in failing)
        members = self._shares_of(
            [member for member in incidents.take_newly_held() if member.incident in held]
        )
        outages, copies = self.coordinator.outages.take_news(), self._take_copied_holds()
        for decider in self._deciders:
            self._send(decider, lockstep.Briefing(outages, copies[decider.number], members[decider.number]))
        yield from self._exchange(decides)

    def _exchange(self, decides: bool) -> Task[None]:
        """A need that is woken asks in the next exchange, and so is decided in the same round."""
        is_first, is_last = True, False
        while not is_last:
            askings: list[lockstep.Asking] = yield from self._gather(self._deciders)
            proposals = [asking.proposal for asking in askings]
            first_number = self.memory.totals.decisions + sum(asking.decided for asking in askings) + 1
            answers = self.commons.rule(proposals, first_number)
            has_news = is_first or any(own.shares or own.waiters or own.pinned for own in proposals)
            has_woken = decides and has_news and any(rulings.rows for rulings in answers)
            endings = sorted({ending for proposal in proposals for ending in proposal.endings})
            is_first, is_last = False, not (has_woken or endings or any(own.asks for own in proposals))
            for decider, rulings in zip(self._deciders, answers, strict=True):
                self._send(decider, lockstep.Answering(rulings, is_last, endings))

    def _close(self, close: commands.Close) -> Task[None]:
        closings: list[lockstep.Closing] = yield from self._gather(self._deciders)
        self._copy_holds(closing.holds for closing in closings)
        self.coordinator.close([closing.result for closing in closings], close.changes)

    def _end_pass(self, end_of_pass: commands.EndOfPass) -> Task[None]:
        if not self._has_introduced_deciders:
            self._has_introduced_deciders = True
            opened: list[lockstep.Opened] = yield from self._gather(self._deciders)
            self.coordinator.introduce(
                [first.result for first in opened], [first.targets for first in opened]
            )
        self._send(HISTORY, self.coordinator.take_outcome(end_of_pass, self.commons.take_budget_uses()))

    def _copy_holds(self, changes: Iterable[lockstep.HoldChanges]) -> None:
        if self._vetoes.copy(changes):
            self.coordinator.note_order()

    def _take_copied_holds(self) -> list[list[Placed]]:
        """Returns each decider's."""
        by_decider: list[list[Placed]] = [[] for _ in self._deciders]
        for placed in self._copied_holds:
            by_decider[self._decider_of(placed.hold.target)].append(placed)
        self._copied_holds.clear()
        return by_decider

    # Barriers

    def _meet(self, barrier: Barrier) -> Task[None]:
        reports: list[lockstep.AtBarrier] = yield from self._gather(self._deciders)
        self._copy_holds(report.holds for report in reports)
        self._in_play = sorted({need for report in reports for need in report.in_play})
        if isinstance(barrier, TARGETED_ORDERS):
            yield from self._leave_to_deciders(barrier)
            return
        if isinstance(barrier, CHOOSING_ORDERS):
            self._choose_for_deciders(barrier, reports)
            return
        self._orders.last_hold = None
        self._judge(barrier, min(filter(None, (report.objection for report in reports)), default=None))
        self._release_deciders(is_accepted=False, hold_order=self._orders.last_hold)

    def _judge(self, barrier: Barrier, objection: lockstep.Objection | None) -> None:
        orders, controls = self._orders, self.memory.controls
        match barrier:
            case records.Order():
                self._hear_record(barrier)
            case commands.JudgeOrder(order):
                self._obey_once(order, lambda: orders.judge(barrier, objection))
            case commands.StartGeneration(order, ever_named):
                if controls.inherited_series is None and order.generation > controls.generation:
                    controls.inherited_series = ever_named
                self._hear_record(order)
            case commands.Adopt(policy, is_founding):
                orders.adopt(policy, is_founding)
                if not is_founding:
                    waits.follow_policy(
                        self._state.wait_ends, self.summary.policy, policy, float(self.memory.clock.time)
                    )
                self.coordinator.follow_policy(policy)
                self._follow_policy(policy)
            case commands.Hindsight(findings):
                for _, ended in findings.undermined:
                    self._vetoes.forget_restored(ended.veto)
                self._mishaps.page_for_unwatched(findings.still_ailing)
            case commands.Skip():
                self._mishaps.set_aside(barrier, orders.stop_unasked)
                self.coordinator.note_order()
            case commands.StayHaltedOrResume():
                controls.is_halted = controls.stop is not None

    def _leave_to_deciders(self, order: records.Request | records.Approve | records.Resolve) -> Task[None]:
        """The decider that has the order's target obeys it, unless it is a repeat or is out of scope."""
        answer = earlier_answer(self._answers, order)
        self._release_deciders(is_accepted=answer is None)
        if answer is None:
            yield from self._exchange(decides=False)
            obeyed: list[lockstep.Obeyed] = yield from self._gather(self._deciders)
            given = next((own.answer for own in obeyed if own.answer), None) or refusal_of_unknown(order)
            if isinstance(order, records.Request) and not given.error:
                given = replace(given, decision=self.memory.totals.decisions + 1)  # It is the round's first.
            answer = keep_answer(self._answers, order, given)
        self._answer(order, answer)

    def _choose_for_deciders(
        self, order: records.Retry | records.IncidentOrder, reports: list[lockstep.AtBarrier]
    ) -> None:
        chosen: list[str] = []

        def choose() -> OrderAnswer:
            chosen[:], answer = choose_targets(order, reports, self.summary, self.memory)
            return answer

        self._obey_once(order, choose)
        self._release_deciders(is_accepted=bool(chosen), chosen=chosen)

    def _release_deciders(
        self, is_accepted: bool, hold_order: Hold | None = None, chosen: Iterable[str] = ()
    ) -> None:
        shared, copies = self._shared(), self._take_copied_holds()
        held = [hold_order.incident] if hold_order and hold_order.incident and hold_order.held else []
        members, targets = self._shares_of(self._members_of(held)), [list[str]() for _ in self._deciders]
        for target in chosen:
            targets[self._decider_of(target)].append(target)
        for decider in self._deciders:
            order = hold_order if hold_order and self._concerns(decider.number, hold_order) else None
            own = copies[decider.number], order, members[decider.number], targets[decider.number]
            self._send(decider, lockstep.PastBarrier(is_accepted, shared, *own))

    def _obey_once(self, order: records.Order, obey: Callable[[], OrderAnswer | None]) -> None:
        self._answer(order, self._answers.once(order, obey))

    def _answer(self, order: records.Order, answer: OrderAnswer) -> None:
        if self._answers.was_new:
            self.coordinator.list_order(order, answer)
        self.coordinator.answer(self.memory.clock.position, answer)
        self.coordinator.note_order()
