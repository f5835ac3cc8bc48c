"""The gate: committed entries in, decisions out. It does no IO and reads no clock.

Invariant: its state after an entry depends only on the log up to that entry. So members agree without
talking, a checkpoint from any member serves any other, and a failover loses nothing.

Events only mark needs as due. Slots open and close at control records and ticks, which makes the result
independent of how many entries arrive together.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Literal

import msgspec
import xxhash

from galewatch.capture import Captures, Parts
from galewatch.errors import InvalidInput, Malformed
from galewatch.evidence.observations import OBSERVED_BULK, Cell, Deploy, Observations, Observed, State
from galewatch.evidence.premises import doubt_new_premises
from galewatch.evidence.samples import Samples
from galewatch.gate import records
from galewatch.gate.actions import Act, Actions
from galewatch.gate.cases import Case
from galewatch.gate.decisions import Decision, Outlet
from galewatch.gate.desk import Desk, Refusal
from galewatch.gate.edits import check_edit
from galewatch.gate.memory import Answer, Memory
from galewatch.gate.orders import obey
from galewatch.gate.rules import Rules, wakes
from galewatch.gate.slots import Slots
from galewatch.gate.vetoes import Vetoes
from galewatch.log.entries import Entry, Kind
from galewatch.policy.world import Need, World, split_key

REVIEW_EVERY_S = 1.0
PLACE_EVERY_S = 5.0
SWEEP_EVERY_S = 60.0
BLIND_SHARE = 0.1
"""A person is paged when more than this share of the series that ever reported have gone silent."""


class Checkpoint(msgspec.Struct, frozen=True):
    format: Literal[1]
    world: bytes
    memory: Memory
    observed: Observed
    cases: list[Case]
    due: list[Need]


_BULK = "world", "cases", "memory.dossiers", *(f"observed.{name}" for name in OBSERVED_BULK)
"""What a capture encodes later. Cases, dossiers and cells are spared before they change in place."""


@dataclass
class Output:
    """What applying some entries changed."""

    samples: list[Samples] = field(default_factory=list)
    decisions: list[tuple[Decision, bytes, str]] = field(default_factory=list)
    acts: dict[str, Act] = field(default_factory=dict)
    targets: set[str] = field(default_factory=set)
    needs: set[Need] = field(default_factory=set)
    digests: list[tuple[int, str]] = field(default_factory=list)
    """For each entry that decided something or changed an action: its index, and the digest after it."""
    paged: bool = False
    ordered: bool = False
    """Whether an operator's record was among them."""


class Gate:
    def __init__(self, checkpoint: bytes | None = None) -> None:
        self._output, self._captures = Output(), Captures()
        self._acted: list[tuple[str, str, str | None]] = []
        if checkpoint is None:
            self.memory = Memory()
            self._assemble(World.empty(), [])
        else:
            saved = msgspec.msgpack.decode(checkpoint, type=Checkpoint)
            self.memory = saved.memory
            self._assemble(World.unpack(saved.world), saved.cases)
            self.seen.restore(saved.observed)
            self.slots.due.update(saved.due)

    def _state(self) -> Checkpoint:
        cases, due = list(self.slots.cases.values()), sorted(self.slots.due)
        return Checkpoint(1, self.world.packed, self.memory, self.seen.save(), cases, due)

    @property
    def digest(self) -> str:
        return self.memory.digest

    def set_aside(self, entry: Entry) -> Output:
        """Passes an entry that cannot be folded, and fails safe."""
        self._advance(entry)
        self.memory.controls.stop = records.Stop(True, author="agent", reason="an entry was set aside")
        self._outlet.page(f"set aside {entry.first}", f"The entry at position {entry.first} was set aside")
        return Output(paged=True, ordered=True)

    def checkpoint(self) -> bytes:
        return msgspec.msgpack.encode(self._state())

    def capture(self) -> Parts:
        """The same checkpoint, to be read on another thread while the gate goes on."""
        parts = self._captures.take(self._state(), _BULK)
        for act in self.actions.live.values():  # These change in many places, and are few.
            self._captures.spare(self.memory.dossiers[act.key])
        return parts

    def _assemble(self, world: World, cases: list[Case]) -> None:
        memory = self.memory
        self.world, self.clock, first_rules = world, memory.clock, memory.rules == 1
        self.seen = Observations(world, self, self._captures, first_rules)
        self.actions = Actions(memory.dossiers, self.clock, world, first_rules, self._captures.spare)
        self._outlet = Outlet(memory.totals, self.clock)
        self.rules = Rules(world, self.actions, memory.controls, self.clock)
        self._vetoes = Vetoes(memory.rules, self.clock, self.seen, self.actions)
        parts = self.clock, self.seen, self.actions, self.rules, self._vetoes
        self._desk = Desk(memory.cluster, memory.requests, *parts, memory.controls, self._outlet)
        self.slots = Slots(
            cases, *parts, memory.roster, self._outlet, self._desk.commit, self._captures.spare
        )

    def apply(self, entries: Iterable[Entry], samples: Samples | None = None) -> Output:
        """The caller may have read their `samples` already, if it did so under the present world."""
        rest = list(entries)
        while rest:
            rest, samples = self._apply_in_one_world(rest, samples or Samples.read(rest, self.world)), None
        output, self._output = self._output, Output()
        return output

    def _apply_in_one_world(self, entries: list[Entry], samples: Samples) -> list[Entry]:
        """Returns the entries after a new policy or inventory, whose events must be read again."""
        world, fold_before = self.world, self.seen.folding(samples)
        for number, entry in enumerate(entries):
            if entry.kind is Kind.EVENTS or not entry.count:
                self._advance(entry)
                continue
            fold_before(entry.first)
            self._control(entry)
            if self.world is not world:
                self._output.samples.append(samples.select(samples.positions < entry.first))
                return entries[number + 1 :]
        fold_before(self.clock.position + 1)
        self._output.samples.append(samples)
        return []

    def _advance(self, entry: Entry) -> None:
        if entry.index != self.clock.index + 1 or entry.first != self.clock.position + 1:
            raise AssertionError(f"entry {entry.index} at {entry.first} does not follow {self.clock.index}")
        self.clock.advance(entry)

    # Events

    def condition_moved(self, cell: Cell, was: State, position: int, interval_s: float) -> None:
        if cell.state is not was:
            self._stir(cell.series, cell)

    def fact_seen(self, series: int, position: int, value: float) -> None:
        """What a fact means is the replicas' business."""

    def deploy_seen(self, series: int, deploy: Deploy, time: float) -> None:
        self._stir(series, None)

    def _stir(self, series: int, moved: Cell | None) -> None:
        for need in self.world.needs_reading(series):
            self.slots.due.add(need)
            self._vetoes.notice(need, moved)

    # Control records

    def _control(self, entry: Entry) -> None:
        self._advance(entry)
        if entry.holds_record:
            record = records.unpack_record(entry.payload)
            if isinstance(record, records.Order):
                self._answer(record)
            else:
                self._note(record)
        self._do_chores()
        while due := self._due():
            for need in due:
                self.slots.consider(need)
        output = self._output
        if self._outlet.decided or self._acted:
            self.memory.digest = xxhash.xxh3_64_hexdigest(
                repr((self.digest, self.memory.totals.digest, self._acted)).encode()
            )
            output.digests.append((entry.index, self.digest))
            self._acted = []
        output.decisions += self._outlet.decided
        output.needs |= self.slots.changed
        output.paged |= self._outlet.paged
        self._outlet.decided, self._outlet.paged = [], False
        self.slots.changed.clear()

    def _due(self) -> list[Need]:
        actions, targets = self.actions, self.actions.retitled
        for act in actions.changed:
            self._output.acts[act.id] = act
            self._acted.append((act.id, act.state, act.claimant))
            if act.finished is not None or act.position == self.clock.position:
                targets.add(act.key)
            if act.finished is not None:
                for cause in wakes(act, self.world):
                    self.slots.wake(cause)
        for key in targets:
            self.slots.due.update(self.world.needs_on(*split_key(key)))
        self._output.targets |= targets
        actions.changed, actions.retitled = [], set()
        return self.slots.take_due()

    def _note(self, record: records.Record) -> None:
        match record:
            case records.Report():
                self._hear(record)
            case records.Join():
                self.memory.roster.join(record, self.clock)
            case records.Claim():
                self._desk.claim(record)
            case records.Result():
                self._desk.result(record)
            case records.Steps():
                for step in record.steps:
                    self._note(step)
            case records.Paged():
                self._outlet.delivered(
                    record.keys
                    + [p.key for p in self.memory.totals.pages.values() if p.number in record.numbers]
                )
            case records.Connect():
                self.memory.controls.connected = True
                self._controls_changed()

    def _hear(self, report: records.Report) -> None:
        worker = self.memory.roster.in_session(report.worker, report.session)
        was_voting = worker is not None and worker.is_voting(self.clock)
        if worker := self.memory.roster.hear(report, self.clock):
            self.slots.hear(report, worker)
            if not was_voting and worker.is_voting(self.clock):
                self.slots.recount([report.worker])

    def _answer(self, order: records.Request | records.Configure | records.Control) -> None:
        try:
            answer = Answer(self._obey(order), position=self.clock.position)
        except InvalidInput as error:
            answer = Answer(None, error.code if isinstance(error, Refusal) else "invalid", str(error))
        self.memory.note_answer(answer)

    def _obey(self, order: records.Request | records.Configure | records.Control) -> int | None:
        if isinstance(order, records.Request):
            return self._desk.request(order)
        if isinstance(order, records.Configure):
            self._configure(order)
        else:
            obey(order, self.memory, self.seen, self._desk)
        self._controls_changed()
        return None

    def _controls_changed(self) -> None:
        self._output.ordered = True
        for kind in self.world.policy.actions:
            if self.memory.controls.mode(kind) != "shadow":
                self.actions.forget_shadows(kind)
        self._desk.review_pending()
        self.slots.due.update(self.slots.cases)

    def _configure(self, configure: records.Configure) -> None:
        old, memory = self.world, self.memory
        if configure.rules > records.RULES:
            raise Malformed(f"the log switches to rules {configure.rules}, which need a newer Galewatch")
        if configure.replaces != old.catalog.version:
            cause = f"the configuration is now at version {old.catalog.version}"
            raise Refusal(
                "conflict", f"{cause}, so nothing was applied: compare with that one, and try again"
            )
        policy, inventory = configure.applied_to(old)
        rules = max(memory.rules, configure.rules)
        try:
            check_edit(old.policy, policy, rules, self.actions, memory.controls, self._vetoes)
        except InvalidInput:
            memory.note_refused_edit(configure.replaces)
            raise
        memory.cluster, memory.policy_text = configure.cluster, configure.policy_text or memory.policy_text
        memory.rules = rules
        for name, value in configure.settings.items():
            memory.controls.settings[name] = records.Setting(name, value, author=configure.author)
        seen, vetoes, cases = self.seen, self._vetoes, list(self.slots.cases.values())
        self._assemble(World(policy, inventory, old.catalog.extended(policy, inventory)), cases)
        self.seen.restore(seen.save())
        self.seen.follow_edit(seen, inherit=rules >= records.RENAMES)
        self._doubt_recoveries(old)
        self._vetoes.follow_edit(vetoes)
        for series, _ in self.seen.cells:
            self.slots.due.update(self.world.needs_reading(series))
        self.actions.retitled.update(memory.dossiers)
        memory.roster.enlist(records.Enlist(configure.founders), self.clock)
        # Votes were cast under the old policy. Each worker starts over, and asks itself again.
        memory.roster.end_sessions()
        self._place()

    def _doubt_recoveries(self, old: World) -> None:
        for kind, action in self.world.policy.actions.items():
            if action.undoes and not self.actions.first_rules:
                for target in sorted(self.actions.holdings.targets[action.undoes]):
                    doubt_new_premises(Need(kind, target), self.seen, old, self.clock.position)

    def _place(self) -> None:
        self.memory.roster.place(self.world.groups, self.clock)

    def _do_chores(self) -> None:
        before, now = self.memory.chores_steady, self.clock.steady
        self.memory.chores_steady = now
        if before // REVIEW_EVERY_S != now // REVIEW_EVERY_S:
            self._desk.review_pending()
            voting = [
                name for name, worker in self.memory.roster.workers.items() if worker.is_voting(self.clock)
            ]
            if voting != self.memory.voting:
                self.slots.recount(set(voting) ^ set(self.memory.voting))
                self.memory.voting = voting
        if before // PLACE_EVERY_S != now // PLACE_EVERY_S:
            self._place()
        if before // SWEEP_EVERY_S != now // SWEEP_EVERY_S:
            self.slots.sweep()
            self.actions.sweep()
            self._outlet.sweep()
            silent, known = self.seen.silent_series(self.clock.time)
            self.memory.silent_series = silent
            if silent > BLIND_SHARE * known:
                summary = f"{silent} of {known} series have stopped reporting, and support no action"
                self._outlet.page("blind", summary)
