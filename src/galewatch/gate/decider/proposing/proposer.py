"""A decider's side of the exchange: it packs shares, waiters and asks, and unpacks the commons' rulings.

The commons stores nothing about a target. A new proposer tells it every share, and the decider's cases tell
it every waiter, so a commons and its proposers must be made together.
"""

from collections import Counter
from typing import NamedTuple

from galewatch.gate.decider.proposing import wording
from galewatch.gate.decider.proposing.pool_moves import PoolMoves
from galewatch.gate.decider.proposing.shares import NO_SHARE, Shares, share_row
from galewatch.gate.decider.target_state import TargetState
from galewatch.gate.decider.targets import Targets
from galewatch.gate.exchange import LAST, Ask, Block, Proposal, Ruling, Rulings, Share, Verdict, Waited, Want
from galewatch.gate.rulebook.inventory_summary import InventorySummary
from galewatch.gate.rulebook.rule_tables import RuleTables
from galewatch.gate.state.clock import Clock
from galewatch.native import commons as rows
from galewatch.native.commons import ASK_ROW, NONE, RULING_ROW, WAITER_ROW
from galewatch.policy.schema import Budget, Keep, Target
from galewatch.policy.world import Need, split_key, target_key

STOP_QUEUE = "stop"
"""The decider wakes these needs itself, so the commons never hears of them."""

_VERDICTS = list(Verdict)


class _Kind(NamedTuple):
    number: int
    of: Target
    rule_numbers: dict[str, int]
    budgets: list[tuple[str, Budget]]
    waits: list[str]
    keeps: dict[str, int]
    has_brakes: bool


class _Waiter(NamedTuple):
    ticket: int
    rule: int
    flags: int


class Proposer:
    def __init__(self, summary: InventorySummary, targets: Targets, clock: Clock) -> None:
        self._summary, self._fleet, self._states = (summary, summary.fleet, targets.states)
        self._site_of = targets.site_of
        self._tables = tables = RuleTables(summary)
        self._shares = Shares(summary, tables, clock, targets.site_of)
        self._moves = PoolMoves(self._fleet, tables, self._shares)
        self._kinds = {kind: self._compile(kind) for kind in tables.kinds}
        self._sent_shares: dict[str, Share] = {}
        self._stale_shares = set(targets.states)
        self._granted: dict[str, int] = {}
        """The slot of each target whose share the commons has raised by itself, by a grant."""
        self._waiters: dict[Need, _Waiter] = {}
        self._sent_slots: dict[Need, int] = {}
        self._stale_waiters: set[Need] = set()
        self._asks: dict[tuple[int, int], tuple[Ask, list[int]]] = {}
        """By kind and slot, each with the budgets in which it needs another place."""
        self._ask_rows: list[bytes] = []

    def _compile(self, kind: str) -> _Kind:
        rules = self._tables.rules[kind]
        numbers = {rule.name: number for number, rule in enumerate(rules)}
        return _Kind(
            self._tables.kind_numbers[kind],
            self._summary.policy.actions[kind].target,
            numbers,
            [(rule.name, rule.declared) for rule in rules if isinstance(rule.declared, Budget)],
            [name for name, wait in self._tables.waits.items() if kind in wait.actions],
            {rule.name: numbers[rule.name] for rule in rules if isinstance(rule.declared, Keep)},
            any(rule.row.type == rows.BARRIER and rule.row.spares for rule in rules),
        )

    # What has changed

    def recount(self, key: str) -> None:
        """Call this when a target's state has changed."""
        self._stale_shares.add(key)
        if (state := self._states.get(key)) and state.former_pools:
            self._store(key, state, self._moves.reviewed(split_key(key)[0], state))

    def _store(self, key: str, was: TargetState, state: TargetState) -> None:
        if state is not was:
            self._states[key] = state

    def follow(self) -> None:
        """Call this when the fleet has followed a change, and the targets that left have lost their pasts."""
        if not (self._states or self._sent_shares or self._waiters):
            return
        for (of, target), former in self._fleet.followed.relabelled.items():
            if (state := self._states.get(key := target_key(of, target))) and former:
                self._store(key, state, self._moves.relabelled(of, target, state, former.labels(target)))
            if state or key in self._sent_shares:
                self._stale_shares.add(key)
            if self._waiters:
                needs = (Need(kind, target) for kind in self._summary.kinds_on[of])
                self._stale_waiters.update(self._waiters.keys() & needs)

    def wants(self, need: Need, is_shadow: bool) -> dict[str, str]:
        """Returns the queue of each budget that the need is to take, with that budget's name."""
        flags, kind = rows.IS_SHADOW * is_shadow, self._kinds[need.kind]
        names = [name for name, _ in kind.budgets] + kind.waits
        return {wording.queue_name(name, flags): name for name in names}

    def place(
        self, need: Need, ticket: int, rules: dict[str, str], is_open: bool = False, is_called: bool = False
    ) -> None:
        """Puts the need in just these queues, each given with its rule. The one that blocked it is first."""
        waiter, queues = None, [queue for queue in rules if queue != STOP_QUEUE]
        if queues and (kind := self._kinds.get(need.kind)):
            # The mode may have changed since it was blocked, and the last queue has the present one.
            flags = (
                wording.flags_of(queues[0]) & ~rows.IS_SHADOW | wording.flags_of(queues[-1]) & rows.IS_SHADOW
            )
            flags |= rows.IS_OPEN * is_open | rows.IS_CALLED * is_called
            waiter = _Waiter(ticket, kind.rule_numbers.get(rules[queues[0]], NONE), flags)
        if waiter != self._waiters.get(need):
            self._stale_waiters.add(need)
            if waiter:
                self._waiters[need] = waiter
            else:
                del self._waiters[need]

    def ask(self, ask: Ask) -> None:
        """The target must be in the inventory. Each ask but a `Want.NOTE` gets one ruling."""
        kind, target = self._kinds[ask.need.kind], ask.need.target
        if ask.want is Want.NOTE and not kind.has_brakes:
            return
        slot, ticket, another = self._fleet.targets[kind.of][target], ask.ticket, []
        if (
            ask.params is not None
            and kind.budgets
            and (state := self._states.get(target_key(kind.of, target)))
        ):
            another = [
                self._tables.budget_numbers[name]
                for name, rule in kind.budgets
                if self._shares.needs_another_place(name, rule, ask, state)
            ]
        row = ASK_ROW.pack(
            rows.LAST_TICKET if ticket is None or ticket == LAST else int(ticket),
            kind.number,
            slot,
            ask.want,
            rows.IS_SHADOW * ask.is_shadow
            | rows.BY_PERSON * ask.by_person
            | rows.HAS_TURN * (ticket is not None),
            ask.delay,
            kind.keeps.get(ask.earlier_rule, NONE),
            len(another),
        )
        self._ask_rows.append(row + rows.budget_list(another) if another else row)
        if ask.want is not Want.NOTE:
            self._asks[kind.number, slot] = ask, another

    # The exchange

    def take_proposal(self, position: int) -> Proposal:
        if not (self._stale_shares or self._stale_waiters or self._ask_rows):
            return Proposal(position)
        pinned, endings = Counter[tuple[str, str, bool]](), list[tuple[str, str]]()
        shares, waiters = self._take_shares(pinned, endings), self._take_waiters()
        asks, self._ask_rows = b"".join(self._ask_rows), []
        changes = [(*place, change) for place, change in pinned.items() if change]
        return Proposal(position, shares, waiters, asks, changes, endings)

    def _take_shares(self, pinned: Counter[tuple[str, str, bool]], endings: list[tuple[str, str]]) -> bytes:
        """Returns the changed shares' rows, and adds the rest of what has changed to its two arguments."""
        sent_shares, share_rows = self._sent_shares, []
        for key in self._stale_shares:
            of, target = split_key(key)
            state, sent = self._states.get(key), sent_shares.pop(key, NO_SHARE)
            share = self._shares.of_target(of, target, state) if state else NO_SHARE
            if share is not NO_SHARE:
                sent_shares[key] = share
            if sent.awaited and sent.awaited != share.awaited:
                site = self._site_of(target)
                endings += [(name, site) for name in self._tables.waits_counting[sent.awaited[1]]]
            if share.pinned != sent.pinned:
                pinned.update(share.pinned)
                pinned.subtract(sent.pinned)
            counted_at = self._granted.pop(key, NONE)
            if counted_at == NONE:
                if (share.slot, share.row) == (sent.slot, sent.row):
                    continue
                counted_at = sent.slot
            if counted_at not in (NONE, share.slot):
                share_rows.append(share_row(of, counted_at, b""))
            if share.row:
                share_rows.append(share_row(of, share.slot, share.row))
        self._stale_shares.clear()
        return b"".join(share_rows)

    def _take_waiters(self) -> bytes:
        waiter_rows = []
        for need in self._stale_waiters:
            kind, waiter = self._kinds[need.kind], self._waiters.get(need)
            slot = self._fleet.slot_of(kind.of, need.target) if waiter else None
            if (sent_slot := self._sent_slots.pop(need, None)) not in (None, slot):
                waiter_rows.append(WAITER_ROW.pack(0, kind.number, sent_slot, NONE, rows.LEAVES))
            if waiter and slot is not None:
                self._sent_slots[need] = slot
                waiter_rows.append(
                    WAITER_ROW.pack(waiter.ticket, kind.number, slot, waiter.rule, waiter.flags)
                )
        self._stale_waiters.clear()
        return b"".join(waiter_rows)

    def read(self, rulings: Rulings) -> list[Ruling]:
        """Returns the rulings in the order in which the commons made them."""
        found = []
        for number, slot, verdict, rule, cause, first, second in RULING_ROW.iter_unpack(rulings.rows):
            if verdict > Verdict.BLOCKED:
                kind = self._tables.kinds[number]
                need = Need(kind, self._fleet.name_at(self._kinds[kind].of, slot))
                found.append(Ruling(need, _VERDICTS[verdict]))
                continue
            ask, another = self._asks.pop((number, slot))
            if verdict == Verdict.BLOCKED:
                block = self._block(ask, another, rule, cause, first, second, rulings.words)
                found.append(Ruling(ask.need, Verdict.BLOCKED, block))
                continue
            if verdict == Verdict.GRANTED:
                self._granted[key := self._summary.key_of(ask.need)] = slot
                self._stale_shares.add(key)
            found.append(Ruling(ask.need, _VERDICTS[verdict], None, first))
        return found

    def _block(
        self,
        ask: Ask,
        another: list[int],
        number: int,
        cause: int,
        first: int,
        second: int,
        words: list[str | Waited],
    ) -> Block:
        (kind, target), tables = ask.need, self._tables
        rule, of = tables.rules[kind][number], self._kinds[kind].of
        pool = self._fleet.label(of, target, tables.groupings[rule.row.grouping].label)
        if not isinstance(rule.declared, Budget):
            if isinstance(word := words[first], Waited):
                return wording.wait_block(rule, ask, cause, word)
            return wording.other_block(rule, ask, cause, word, pool)
        flags = rows.IS_SHADOW * ask.is_shadow | rows.IS_OUT_OF_TURN * (cause == rows.OUT_OF_TURN)
        counted_for_s = None
        if rule.row.operand in another:
            flags |= rows.NEEDS_ANOTHER
            counted_for_s = self._shares.counted_for_s(
                rule.declared, ask, self._states[target_key(of, target)]
            )
        return wording.budget_block(rule.name, rule.declared, pool, flags, first, second, counted_for_s)
