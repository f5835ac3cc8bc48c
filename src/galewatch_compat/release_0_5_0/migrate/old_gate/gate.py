"""Committed entries in, decisions and ended actions out."""

import contextlib
import logging
from collections.abc import Sequence
from typing import Literal, cast

import msgspec

from galewatch_compat.release_0_5_0.errors import InvalidInput
from galewatch_compat.release_0_5_0.evidence.retraction import Retraction
from galewatch_compat.release_0_5_0.gate import records
from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.gate.history.rows import Row
from galewatch_compat.release_0_5_0.gate.memory import RETRACTIONS_MAX, Retracted
from galewatch_compat.release_0_5_0.gate.roster import Roster
from galewatch_compat.release_0_5_0.log.entries import Entry, Kind
from galewatch_compat.release_0_5_0.migrate.checkpoint import RULES
from galewatch_compat.release_0_5_0.migrate.old_gate.actions import Act, Actions, Dossier
from galewatch_compat.release_0_5_0.migrate.old_gate.controls import Controls
from galewatch_compat.release_0_5_0.migrate.old_gate.edits import check_edit
from galewatch_compat.release_0_5_0.migrate.old_gate.lifecycle import Lifecycle
from galewatch_compat.release_0_5_0.migrate.old_gate.observations import Observations, Observed
from galewatch_compat.release_0_5_0.migrate.old_gate.outlet import Outlet, Totals
from galewatch_compat.release_0_5_0.migrate.old_gate.premises import doubt_new_premises
from galewatch_compat.release_0_5_0.migrate.old_gate.records import (
    Configure,
    Connect,
    Control,
    Paged,
    Record,
    Report,
    Retract,
    unpack_record,
)
from galewatch_compat.release_0_5_0.migrate.old_gate.retraction import retract
from galewatch_compat.release_0_5_0.migrate.old_gate.rules import Rules, wakes
from galewatch_compat.release_0_5_0.migrate.old_gate.slots import Slots
from galewatch_compat.release_0_5_0.migrate.old_gate.support import Case
from galewatch_compat.release_0_5_0.migrate.old_gate.vetoes import Vetoes
from galewatch_compat.release_0_5_0.migrate.old_gate.world import World
from galewatch_compat.release_0_5_0.policy.world import Need, split_key

log = logging.getLogger(__name__)

REVIEW_EVERY_S, PLACE_EVERY_S, SWEEP_EVERY_S = 1.0, 5.0, 60.0
BLIND_SHARE = 0.1


class EarlierRules(Exception):
    """The log was folded under rules that came before version 4."""


class Memory(msgspec.Struct):
    cluster: str = ""
    policy_text: str = ""
    clock: Clock = msgspec.field(default_factory=Clock)
    roster: Roster = msgspec.field(default_factory=Roster)
    controls: Controls = msgspec.field(default_factory=Controls)
    totals: Totals = msgspec.field(default_factory=Totals)
    dossiers: dict[str, Dossier] = {}
    requests: dict[str, tuple[int, int]] = {}
    retractions: list[Retracted] = []
    chores_steady: float = 0
    voting: list[str] = []


class Checkpoint(msgspec.Struct, frozen=True):
    format: Literal[1]
    world: bytes
    memory: Memory
    observed: Observed
    cases: list[Case]
    due: list[Need]


class OldGate:
    def __init__(self, saved: Checkpoint | None = None) -> None:
        self.memory = saved.memory if saved else Memory()
        self.decisions: list[Row] = []
        self.ended: dict[str, Act] = {}
        """These two are what it has put out since the checkpoint."""
        self.failed_at: list[int] = []
        """The positions of the entries on which it raised. 0.4.0 never got past the first."""
        self._assemble(World.unpack(saved.world) if saved else World.empty(), saved.cases if saved else [])
        if saved:
            self.seen.restore(saved.observed)
            self.slots.due.update(saved.due)

    def _assemble(self, world: World, cases: list[Case]) -> None:
        memory = self.memory
        self.world, self.clock = world, memory.clock
        self.seen = Observations(world, self)
        self.actions = Actions(memory.dossiers, self.clock, world)
        self._outlet = Outlet(memory.totals, self.clock)
        self.vetoes = Vetoes(self.clock, self.seen, self.actions)
        rules = Rules(world, self.actions, memory.controls, self.clock)
        parts = self.clock, self.seen, self.actions, rules, self.vetoes
        self._lifecycle = Lifecycle(memory.cluster, memory.requests, *parts, memory.controls, self._outlet)
        self.slots = Slots(cases, *parts, memory.roster, self._outlet, self._lifecycle.commit)

    def apply(self, entries: Sequence[Entry]) -> None:
        stretch: list[tuple[Entry, Record | None]] = []
        for entry in entries:
            stretch.append((entry, record := unpack_record(entry.payload) if entry.holds_record else None))
            if isinstance(record, Configure | Retract) or entry is entries[-1]:
                self._apply_stretch(stretch)
                stretch = []

    def _apply_stretch(self, stretch: list[tuple[Entry, Record | None]]) -> None:
        fold_before = self.seen.folding([entry for entry, _ in stretch])
        for entry, record in stretch:
            if entry.kind is Kind.EVENTS or not entry.count:
                self.clock.advance(entry)
                continue
            fold_before(entry.first)
            self.clock.advance(entry)
            try:
                self._step(record)
            except EarlierRules:
                raise
            except Exception:
                log.exception("0.4.0's rules fail on the entry at position %d", entry.first)
                self.failed_at.append(entry.first)
        fold_before(self.clock.position + 1)

    def moved(self, series: int, by_deploy: bool) -> None:
        for need in self.world.needs_reading(series):
            self.slots.due.add(need)
            self.vetoes.notice(need, by_deploy)

    def _step(self, record: Record | None) -> None:
        with contextlib.suppress(InvalidInput):  # The order was refused.
            self._hear(record)
        self._do_chores()
        while due := self._due():
            for need in due:
                self.slots.consider(need)
        self.decisions += [
            Row(decision.number, decision.time, line) for decision, line, _ in self._outlet.decided
        ]
        self._outlet.decided.clear()

    def _due(self) -> list[Need]:
        actions, targets = self.actions, self.actions.retitled
        for act in actions.changed:
            if act.finished is not None or act.position == self.clock.position:
                targets.add(act.key)
            if act.finished is not None:
                self.ended[act.id] = act
                for cause in wakes(act, self.world):
                    self.slots.wake(cause)
        for key in targets:
            self.slots.due.update(self.world.needs_on(*split_key(key)))
        actions.changed, actions.retitled = [], set()
        return self.slots.take_due()

    def _hear(self, record: Record | None) -> None:
        match record:
            case None:
                pass
            case Report():
                self._report(record)
            case records.Join():
                self.memory.roster.join(record, self.clock)
            case records.Claim():
                self._lifecycle.claim(record)
            case records.Result():
                self._lifecycle.result(record)
            case records.Steps():
                for step in record.steps:
                    self._hear(step)
            case Paged():
                self._outlet.delivered(record.keys)
            case records.Request():
                self._lifecycle.request(record)
            case _:
                self._obey(record)
                for kind in self.world.policy.actions:
                    if self.memory.controls.mode(kind) != "shadow":
                        self.actions.forget_shadows(kind)
                self._lifecycle.review_pending()
                self.slots.due.update(self.slots.cases)

    def _report(self, report: Report) -> None:
        worker = self.memory.roster.in_session(report.worker, report.session)
        was_voting = worker is not None and worker.is_voting(self.clock)
        if worker := self.memory.roster.hear(cast(records.Report, report), self.clock):
            self.slots.hear(report, worker)
            if not was_voting and worker.is_voting(self.clock):
                self.slots.recount([report.worker])

    def _obey(self, order: Connect | Configure | Control) -> None:
        memory, controls, position = self.memory, self.memory.controls, self.clock.position
        match order:
            case Connect():
                controls.connected = True
            case Configure():
                self._configure(order)
            case records.Enlist():
                memory.roster.enlist(order, self.clock)
                memory.roster.place(self.world.groups, self.clock)
            case records.Stop():
                controls.set_stop(order, position)
            case records.Hold():
                if order.held and order.target not in self.world.targets[order.of]:
                    raise InvalidInput("no such target")
                controls.hold(order, position)
            case records.SetMode():
                if order.kind not in self.world.policy.actions:
                    raise InvalidInput("no such kind")
                controls.set_mode(order, position)
                self._lifecycle.require_approval(
                    order.kind, order.expires_s if order.mode == "approve" else None
                )
            case records.Approve():
                self._lifecycle.approve(order)
            case records.Resolve():
                self._lifecycle.resolve(order)
            case Retract():
                retract(self.seen, order.retraction, position)
                taken = Retraction(order.retraction.series, order.retraction.first, order.retraction.last)
                memory.retractions.append(Retracted(position, taken))
                del memory.retractions[:-RETRACTIONS_MAX]
                memory.roster.end_sessions()
            case records.Grant():
                controls.grant(order)
            case records.Revoke():
                controls.revoke(order)

    def _configure(self, configure: Configure) -> None:
        old, memory = self.world, self.memory
        if configure.replaces != old.catalog.version:
            raise InvalidInput("another edit came first")
        if not old.catalog.version and configure.rules < RULES:
            raise EarlierRules
        policy, inventory = configure.applied_to(old)
        check_edit(old.policy, policy, self.actions, memory.controls, self.vetoes)
        memory.cluster, memory.policy_text = configure.cluster, configure.policy_text or memory.policy_text
        seen, vetoes, cases = self.seen, self.vetoes, list(self.slots.cases.values())
        self._assemble(World(policy, inventory, old.catalog.extended(policy, inventory)), cases)
        self.seen.follow_edit(seen)
        for kind, action in policy.actions.items():
            for target in sorted(self.actions.holdings.targets[action.undoes]) if action.undoes else ():
                doubt_new_premises(Need(kind, target), self.seen, old, self.clock.position)
        self.vetoes.follow_edit(vetoes)
        for series, _ in self.seen.cells:
            self.slots.due.update(self.world.needs_reading(series))
        self.actions.retitled.update(memory.dossiers)
        memory.roster.enlist(records.Enlist(configure.founders), self.clock)
        memory.roster.end_sessions()
        memory.roster.place(self.world.groups, self.clock)

    def _do_chores(self) -> None:
        memory = self.memory
        before, now = memory.chores_steady, self.clock.steady
        memory.chores_steady = now
        if before // REVIEW_EVERY_S != now // REVIEW_EVERY_S:
            self._lifecycle.review_pending()
            if (voting := list(memory.roster.sessions(self.clock))) != memory.voting:
                self.slots.recount(set(voting) ^ set(memory.voting))
                memory.voting = voting
        if before // PLACE_EVERY_S != now // PLACE_EVERY_S:
            memory.roster.place(self.world.groups, self.clock)
        if before // SWEEP_EVERY_S != now // SWEEP_EVERY_S:
            self.slots.sweep()
            self.actions.sweep()
            self._outlet.sweep()
            silent, known = self.seen.silent_series(self.clock.time)
            if silent > BLIND_SHARE * known:
                self._outlet.page(
                    "blind", f"{silent} of {known} series have stopped reporting, and support no action"
                )
