"""The coordinator: all that is fleet-wide and is not a count. It runs beside the commons, and does no IO.

It joins the deciders' results into one sequence of decisions and one digest, and keeps the pages, notices,
outages and incidents. It reads no target's state, and does almost nothing for a decision that pages nobody.

Invariant: what it makes of a round does not depend on how many deciders there are, or on their order.
"""

from collections.abc import Callable, Iterable, Sequence
from operator import attrgetter

import msgspec
import xxhash

from galewatch.gate import messages as commands
from galewatch.gate import records, state_diff
from galewatch.gate.commons.brakes import Braking
from galewatch.gate.commons.incidents import Incidents
from galewatch.gate.commons.order_rows import row_for, with_decision
from galewatch.gate.commons.outages import Outages, OutageState
from galewatch.gate.commons.paging.notices import Notices
from galewatch.gate.commons.paging.pages import Pages
from galewatch.gate.commons.paging.routing import PageRouting
from galewatch.gate.commons.paging.silence import page_for_silence
from galewatch.gate.decisions import UNNUMBERED, Decided
from galewatch.gate.given_order import ROWS_PATH, GivenOrder
from galewatch.gate.news import SilenceNews
from galewatch.gate.output import ArbiterCounts, BudgetUse, PassOutcome, StateStep
from galewatch.gate.result import PageChange, Result
from galewatch.gate.rulebook.inventory_summary import FleetSummary
from galewatch.gate.state.clock import Moment
from galewatch.gate.state.memory import Memory, OrderAnswer
from galewatch.gate.state.page_keys import PageKey
from galewatch.gate.state.pages import PageRequest
from galewatch.gate.state_diff import EncodedRows
from galewatch.policy.schema import Policy

PAGES_EVERY_S = 1.0
_UNNUMBERED_START = b'{"number":%d,' % UNNUMBERED
_NO_PASS = commands.EndOfPass(0, 0, Moment(0.0, 0.0), 0, False, 0, None, [], [], [])


class CommonsState(msgspec.Struct):
    """What the commons and the coordinator seal beside their `Memory`."""

    brakes: dict[str, Braking] = {}
    silent_hosts: dict[str, None] = {}
    outages: OutageState = msgspec.field(default_factory=OutageState)
    silent_series: int = 0
    wait_ends: dict[str, float] = {}
    """See `waits.py`."""


class Coordinator:
    def __init__(
        self,
        policy: Policy,
        fleet: FleetSummary,
        memory: Memory,
        state: CommonsState,
        lasting: state_diff.ChangeTracker,
        origin: Callable[[], bytes],
    ) -> None:
        """`lasting` tracks all rows that are no decider's, and `origin` gives a blank gate's checkpoint."""
        self.memory, self.state, self._clock, self._fleet = memory, state, memory.clock, fleet
        self._lasting, self._origin = lasting, origin
        open_by_key: dict[str, int] = {}
        self.routing = PageRouting(policy, fleet, memory.controls, open_by_key)
        self.pages = Pages(memory.pages, memory.clock, self.routing)
        self.notices = Notices(memory.pages.notices, memory.controls, self.routing, self.pages)
        self.outages = Outages(state.outages, fleet, memory.clock, memory.controls, self.pages)
        self.incidents = Incidents(
            memory.incidents, fleet, memory.clock, self.pages, self.outages, open_by_key
        )
        self.pages.of_incidents.describe = self.incidents.describe
        self._silence: SilenceNews | None = None
        """The shards' news in this round, which waits for the deciders to explain its losses."""
        self._counts = 0, 0
        """How many slots are open, and how many needs are blocked."""
        self._given: list[GivenOrder] = []
        """This round's orders."""
        self._unsent = _blank_outcome()
        self._unsent.policy = policy

    # The dealer's commands

    def follow_policy(self, policy: Policy) -> None:
        self.routing.policy = self._unsent.policy = policy

    def follow_inventory(self, change: commands.InventorySummaryChange) -> None:
        """Call it once the fleet's summary has followed the change."""
        self.incidents.follow_inventory()
        if (change.details or change.packed) and self.routing.receivers("pages"):
            for piece in *map(commands.open_piece, change.packed), change:
                self.pages.reroute_targets({self._fleet.name_at(of, slot) for of, slot, _ in piece.details})

    def follow_seats(self, seats: commands.PlacementChanged | commands.WorkerLiveness) -> None:
        self._unsent.seats.append(seats)

    def answer(self, position: int, answer: OrderAnswer) -> None:
        """Passes on what became of an order or a patch."""
        self._unsent.answers[position] = answer

    def list_order(self, order: records.Order, answer: OrderAnswer) -> None:
        """Adds an order that is no repeat to the history."""
        if row := row_for(order, answer, self._clock):
            self._given.append(row)
            self.note_order()  # That holds back every answer until marks have confirmed the row.

    def note_order(self) -> None:
        """Call it when the controls, the machines or the policy may have changed."""
        self._unsent.ordered = True

    def do_chores(self, last_steady: float) -> None:
        if last_steady // PAGES_EVERY_S != self._clock.steady // PAGES_EVERY_S:
            if not self.memory.controls.is_halted:
                self.outages.review()
            self.incidents.review()
            self.pages.review()

    def hear_silence(self, silence: SilenceNews) -> None:
        self._silence = silence
        self.state.silent_series = sum(silent for silent, _ in silence.by_signal.values())

    def hear(self, record: records.Record) -> None:
        """Takes a record of any sort, and ignores those that are not about pages or outages."""
        if isinstance(record, records.Report):
            if record.recoveries and self.memory.roster.in_session(record.worker, record.session):
                self.outages.hear(record.worker, record.prefix, record.recoveries)
        elif isinstance(record, records.Paged):
            self.notices.hear(record)
        elif isinstance(record, records.Warn):
            self.pages.warn(PageRequest(PageKey.of_warning(record.key), record.summary, {}))

    # The end of a round

    def close(self, results: Sequence[Result], dealers_rows: EncodedRows | None) -> None:
        """Joins one result from each decider, and extends the digest if anything that lasts has changed."""
        if strays := {result.position for result in results} - {self._clock.position}:
            raise AssertionError(f"results of positions {sorted(strays)} came at {self._clock.position}")
        decisions = self._number([decided for result in results for decided in result.decisions])
        self._note_orders(decisions)
        self._page(results)
        self._pass_on(results)
        judged = sorted(pair for result in results for pair in result.judged)
        own_rows = state_diff.encode_rows(self._lasting.take())
        parts = [rows for rows in (own_rows, dealers_rows, *(result.rows for result in results)) if rows]
        if parts or decisions or judged:
            memory, index = self.memory, self._clock.index
            origin = b"" if memory.digest else self._origin()
            rows, hash_sum = state_diff.join_rows(parts, origin, decisions, judged)
            memory.digest = state_diff.digest_after(memory.digest, index, hash_sum)
            is_awaited = bool(decisions or judged) or any(result.has_changed_actions for result in results)
            self._unsent.steps.append(StateStep(index, memory.digest, rows, is_awaited))

    def _number(self, decisions: list[Decided]) -> list[bytes]:
        """Returns the round's lines in order. Those with no number fill the gaps that the grants leave."""
        if not decisions:
            return []
        totals = self.memory.totals
        granted = {decided.number: decided.line for decided in decisions if decided.number != UNNUMBERED}
        # The sort is stable, and one need's decisions come from one decider, so they keep their order.
        others = sorted((decided for decided in decisions if decided.number == UNNUMBERED), key=_TURN)
        numbers = range(totals.decisions + 1, totals.decisions + 1 + len(decisions))
        if len(gaps := [number for number in numbers if number not in granted]) != len(others):
            raise AssertionError(f"the numbers that were granted do not run on from {numbers[0]}")
        for number, decided in zip(gaps, others, strict=True):
            granted[number] = b'{"number":%d,%s' % (number, decided.line[len(_UNNUMBERED_START) :])
        lines = [granted[number] for number in numbers]
        totals.decisions += len(lines)
        totals.digest = xxhash.xxh3_64_hexdigest(b"".join([totals.digest.encode(), *lines]))
        return lines

    def _note_orders(self, decisions: list[bytes]) -> None:
        """Puts the round's orders among its lasting rows. A person's action is the round's first decision."""
        for row in self._given:
            whole = with_decision(row, decisions[0]) if row.decision else row
            self._lasting.note(ROWS_PATH, row.position, msgspec.json.encode(whole))
        self._given.clear()

    def _page(self, results: Sequence[Result]) -> None:
        self.incidents.follow(result.failures for result in results)
        if silence := self._silence:
            losses, self._silence = (loss for result in results for loss in result.losses), None
            page_for_silence(self.pages, self.memory.controls, silence, losses)
        for source, requests in _in_order(change for result in results for change in result.pages):
            if source:
                self.pages.give(source, requests)
            else:
                self.pages.notify(*requests)
        for finished in sorted(finished for result in results for finished in result.finished):
            self.notices.tell_of(finished)
        excuses = {service: excused for result in results for service, excused in result.excuses.items()}
        self.outages.follow(
            excuses,
            {culprit for result in results for culprit in result.remedied},
            [need for result in results for need in result.about_to_page],
        )
        self.incidents.follow_services(excuses)
        self.pages.of_incidents.end_round()

    @property
    def open_slots(self) -> int:
        return self._counts[0]

    def _pass_on(self, results: Sequence[Result]) -> None:
        unsent = self._unsent
        unsent.view_changes += [result.view_changes for result in results if result.view_changes]
        self._counts = sum(map(_OPEN_SLOTS, results)), sum(map(_BLOCKED, results))
        unsent.paged |= self.pages.listing.changed
        self.pages.listing.changed = False

    def introduce(self, results: Sequence[Result], targets: Sequence[bytes]) -> None:
        """Gives the first outcome all that the view starts from: each decider's first result, and its
        encoded targets."""
        self._pass_on(results)
        self._unsent.whole = msgspec.msgpack.encode((self.memory, list(map(msgspec.Raw, targets))))

    def take_outcome(
        self, end_of_pass: commands.EndOfPass, budgets: dict[str, list[BudgetUse]]
    ) -> PassOutcome:
        outcome, self._unsent = self._unsent, _blank_outcome()
        outcome.end_of_pass, outcome.digest, outcome.budgets = end_of_pass, self.memory.digest, budgets
        outcome.counts = ArbiterCounts(*self._counts, self.state.silent_series)
        return outcome


_TURN = attrgetter("exchange", "need")
_OPEN_SLOTS, _BLOCKED = attrgetter("open_slots"), attrgetter("blocked")


def _blank_outcome() -> PassOutcome:
    return PassOutcome(_NO_PASS, "", ArbiterCounts(0, 0, 0))


def _in_order(changes: Iterable[PageChange]) -> list[PageChange]:
    """Sorts events by key, and then the rest by source. Each is one decider's, and keeps its own order."""
    changes = list(changes)
    events = sorted((change for change in changes if not change.source), key=lambda c: c.requests[0].key.text)
    return events + sorted((change for change in changes if change.source), key=attrgetter("source"))
