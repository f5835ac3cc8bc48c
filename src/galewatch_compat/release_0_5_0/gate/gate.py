"""The gate: committed entries in, decisions out. It does no IO and reads no clock.

Invariant: its state after an entry depends only on the log up to that entry, down to the bytes of its
checkpoint. So members agree without talking, and a failover loses nothing.

Each control record is one *step*. The partition says which levels the events and votes since the last step
have changed, and the arbiter hears that, then the record, and then decides whatever has fallen due.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import Literal

import msgspec
import xxhash
from msgspec.structs import replace

from galewatch_compat.release_0_5_0.capture import Parts, capture
from galewatch_compat.release_0_5_0.errors import InvalidInput, Refusal
from galewatch_compat.release_0_5_0.evidence.observations import OBSERVED_BULK
from galewatch_compat.release_0_5_0.evidence.retraction import retract
from galewatch_compat.release_0_5_0.evidence.samples import Samples
from galewatch_compat.release_0_5_0.gate import records
from galewatch_compat.release_0_5_0.gate.actions import Act
from galewatch_compat.release_0_5_0.gate.arbiter import edits
from galewatch_compat.release_0_5_0.gate.arbiter.arbiter import Arbiter, ArbiterState
from galewatch_compat.release_0_5_0.gate.controls import check_tenants
from galewatch_compat.release_0_5_0.gate.decisions import Decision
from galewatch_compat.release_0_5_0.gate.memory import (
    ANSWERS_MAX,
    KEYS_MAX,
    PRODUCERS_MAX,
    RETRACTIONS_MAX,
    Answer,
    Memory,
    Retracted,
    remember,
)
from galewatch_compat.release_0_5_0.gate.pages import Cause
from galewatch_compat.release_0_5_0.gate.partition.partition import Partition, PartitionState
from galewatch_compat.release_0_5_0.log import ledger
from galewatch_compat.release_0_5_0.log.entries import Batch, Entry, Kind, Refused
from galewatch_compat.release_0_5_0.policy.catalog import Naming
from galewatch_compat.release_0_5_0.policy.inventory import Patch
from galewatch_compat.release_0_5_0.policy.schema import Policy
from galewatch_compat.release_0_5_0.policy.topology import ClosedEpoch
from galewatch_compat.release_0_5_0.policy.world import Edit, Need, World

PAGES_EVERY_S = 1.0
PLACE_EVERY_S = 5.0


class Checkpoint(msgspec.Struct, frozen=True):
    format: Literal[2]
    world: bytes
    memory: Memory
    partition: PartitionState
    arbiter: ArbiterState


_BULK = (
    *(
        "world",
        "memory.requests",
        "memory.orders",
        "memory.answers",
        "memory.producers",
        "arbiter.targets",
        "arbiter.cases",
        "partition.polls",
    ),
    *(f"partition.observed.{name}" for name in OBSERVED_BULK),
)
"""What a capture encodes later. The fold replaces their items, and never changes one."""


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
    edits: list[Edit] = field(default_factory=list)
    named: list[tuple[int, list[Naming]]] = field(default_factory=list)
    """Each new version of the catalog that named slots, with those names."""
    catalog_reshaped: bool = False
    """It has grown, begun an epoch or met a new policy, so `named` is not all that happened to it."""
    closed_catalogs: list[ClosedEpoch] = field(default_factory=list)
    paged: bool = False
    ordered: bool = False
    """Whether the controls, the machines or the policy may have changed. A patch does not set it."""


class Gate:
    def __init__(self, checkpoint: bytes | None = None, *, world: World | None = None) -> None:
        """With no checkpoint it stands before the first entry, and may already know a `world`."""
        self._output = Output()
        saved = msgspec.msgpack.decode(checkpoint, type=Checkpoint) if checkpoint else None
        self.memory = saved.memory if saved else Memory()
        self.world, self.clock = (
            World.unpack(saved.world) if saved else world or World.empty(),
            self.memory.clock,
        )
        self.partition = Partition(
            self.world, self.clock, self.memory.roster, saved.partition if saved else None
        )
        self.arbiter = Arbiter(self.world, self.memory, saved.arbiter if saved else ArbiterState())

    @property
    def digest(self) -> str:
        return self.memory.digest

    def _state(self) -> Checkpoint:
        return Checkpoint(2, self.world.pack(), self.memory, self.partition.save(), self.arbiter.state)

    def checkpoint(self) -> bytes:
        return b"".join(self.capture())

    def capture(self) -> Parts:
        """The checkpoint, to be read on another thread while the gate goes on."""
        return capture(self._state(), _BULK)

    def apply(self, entries: Iterable[Entry], samples: Samples | None = None) -> Output:
        """The caller may have read their `samples` already."""
        entries = list(entries)
        samples = samples or Samples.read(entries)
        fold_before = self.partition.seen.folding(samples)
        for entry in entries:
            if is_step := entry.count and entry.kind is not Kind.EVENTS:
                fold_before(entry.first)
            self._advance(entry)
            if is_step:
                self._step(entry)
        fold_before(self.clock.position + 1)
        self._output.samples.append(samples)
        output, self._output = self._output, Output()
        return output

    def set_aside(self, entry: Entry) -> Output:
        """Passes an entry that gates have failed to fold, and assumes the worst of it.

        A report may have withdrawn a vote, so its session ends. Anything else stops all actions, since nobody
        knows what was missed. Nothing is decided at this entry, because deciding may be what failed.
        """
        self._advance(entry)
        cause = f"the entry at position {entry.first} could not be handled, and was set aside"
        if worker := self.memory.roster.workers.get(records.reporter(entry) or ""):
            worker.session = None
            self.arbiter.pages.notify(Cause(f"set aside {entry.first}", f"A report was lost: {cause}", {}))
        else:
            self.arbiter.orders.stop_unasked(f"set aside {entry.first}", cause)
            self.arbiter.postpone()
        self._output.ordered = True
        self._collect(entry)
        output, self._output = self._output, Output()
        return output

    def _advance(self, entry: Entry) -> None:
        if entry.index != self.clock.index + 1 or entry.first != self.clock.position + 1:
            raise AssertionError(f"entry {entry.index} at {entry.first} does not follow {self.clock.index}")
        self.clock.advance(entry)

    # One step

    def _step(self, entry: Entry) -> None:
        record = records.unpack_record(entry.payload) if entry.holds_record else None
        if entry.kind is Kind.TICK and entry.payload:
            self.memory.totals.era = entry.payload.hex()
        self._do_chores()
        self._tell_partition(record)
        self.arbiter.hear(self.partition.step())
        self._tell_arbiter(record)
        self.arbiter.settle()
        self._collect(entry)

    def _tell_partition(self, record: records.Record | None) -> None:
        roster = self.memory.roster
        match record:
            case records.Report():
                if worker := roster.hear(record, self.clock):
                    self.partition.hear(record, worker)
            case records.Join():
                roster.join(record, self.clock)
            case records.Request():
                self.partition.examine(Need(record.kind, record.target))
            case records.Configure():
                self._answer(record, lambda: self._configure(record))
            case records.Change():
                try:
                    answer = self._change(record)
                except InvalidInput as error:
                    answer = _refusal(error)
                remember(self.memory.answers, self.clock.position, answer, ANSWERS_MAX)
            case records.Enlist():
                self._answer(record, lambda: self._enlist(record))
            case records.Retract():
                # Replicas that read the log again know of no keys, so a repeat is applied here too.
                self._answer(replace(record, key=""), lambda: self._retract(record))

    def _tell_arbiter(self, record: records.Record | None) -> None:
        arbiter = self.arbiter
        match record:
            case records.Report():
                arbiter.slots.confirm(record.worker, record.prefix)
            case records.Claim() | records.Result():
                arbiter.hear_executor(record)
            case records.Steps():
                for step in record.steps:
                    arbiter.hear_executor(step)
            case records.Paged():
                arbiter.pages.delivered(record.numbers)
            case records.Warn():
                arbiter.pages.warn(Cause(record.key, record.summary, {}))
            case records.Request():
                self._answer(replace(record, key=""), lambda: self._request(record))
            case _ if isinstance(record, records.Control):
                self._answer(record, lambda: arbiter.orders.obey(record))

    def _collect(self, entry: Entry) -> None:
        output, arbiter, memory = self._output, self.arbiter, self.memory
        decided, acts = arbiter.sequence.decided, arbiter.targets.acts
        if decided or acts:
            memory.digest = xxhash.xxh3_64_hexdigest(
                msgspec.msgpack.encode((memory.digest, memory.totals, acts))
            )
            output.digests.append((entry.index, memory.digest))
            output.decisions += decided
            output.acts.update((act.id, act) for act in acts)
        output.targets |= arbiter.retitled
        output.needs.update(arbiter.cases.asked, self.partition.asked)
        output.paged |= arbiter.pages.changed
        output.ordered |= arbiter.vetoes.changed
        for taken in decided, acts, arbiter.retitled, arbiter.cases.asked, self.partition.asked:
            taken.clear()
        arbiter.pages.changed = arbiter.vetoes.changed = False

    def _do_chores(self) -> None:
        before, now = self.memory.chores_steady, self.clock.steady
        self.memory.chores_steady = now
        if before // PLACE_EVERY_S != now // PLACE_EVERY_S:
            self.memory.roster.place(self.world.groups, self.clock)
        if before // PAGES_EVERY_S != now // PAGES_EVERY_S:
            self.arbiter.pages.review()

    # Orders

    def _answer(self, order: records.Order, obey: Callable[[], int | None]) -> None:
        """An order that has a key takes effect once. Its repeats get the first answer, even a refusal."""
        memory, position = self.memory, self.clock.position
        identity = (
            _hash(replace(order, prefix=None) if isinstance(order, records.Switch) else order)
            if order.key
            else 0
        )
        if (answer := memory.orders.get(identity)) is None:
            try:
                answer = Answer(obey(), position=position)
            except InvalidInput as error:
                answer = _refusal(error)
            if order.key:
                remember(memory.orders, identity, answer, KEYS_MAX)
        remember(memory.answers, position, answer, ANSWERS_MAX)
        self._output.ordered = True

    def _request(self, request: records.Request) -> int:
        """Its key is used up only by a decision, so one that was stale can be sent again."""
        content = _hash((request.kind, request.target, request.params, request.override_hold_down))
        earlier, number = self.memory.requests.get(request.key, (content, 0))
        if earlier != content:
            raise Refusal(
                "conflict", f"the key {request.key!r} was used for another action: decision {number}"
            )
        if not number:
            number = self.arbiter.requests.decide(request)
            remember(self.memory.requests, request.key, (content, number), KEYS_MAX)
        return number

    def _enlist(self, enlist: records.Enlist) -> None:
        self.memory.roster.enlist(enlist, self.clock)
        self.memory.roster.place(self.world.groups, self.clock)

    def _retract(self, order: records.Retract) -> None:
        retract(self.partition.seen, order.retraction, self.clock.position)
        self.memory.retractions.append(Retracted(self.clock.position, order.retraction))
        del self.memory.retractions[:-RETRACTIONS_MAX]
        # No vote counts again until its worker has read this record from the log, and rechecked.
        self.memory.roster.end_sessions()

    # Edits

    def _change(self, change: records.Change) -> Answer:
        """A producer numbers its changes as it does its batches. One that is refused uses up no number."""
        producers, name = self.memory.producers, change.producer
        batch = Batch(1, name, change.seq, xxhash.xxh3_64_intdigest(change.patch))
        if name is not None and (verdict := ledger.judge(producers.get(name), batch)):
            if isinstance(verdict, Refused):
                raise Refusal(verdict.code, verdict.message)
            return Answer(position=verdict.first)
        if change.session and change.session != self.memory.controls.following:
            raise Refusal("stale", "its sender no longer follows the inventory's source")
        self._edit(None, records.unpack_patch(change.patch))
        if name is not None:
            remember(
                producers,
                name,
                ledger.extend(producers.pop(name, None), batch, self.clock.position),
                PRODUCERS_MAX,
            )
        return Answer(position=self.clock.position)

    def _configure(self, configure: records.Configure) -> None:
        world, memory = self.world, self.memory
        if configure.replaces != world.version:
            cause = f"the configuration is now at version {world.version}"
            raise Refusal(
                "conflict", f"{cause}, so nothing was applied: compare with that one, and try again"
            )
        policy, patch = configure.policy, records.unpack_patch(configure.patch) if configure.patch else None
        if policy:
            edits.check(world.policy, policy, self.arbiter.state.targets, memory.controls)
            world.check(policy, patch or Patch())
        self._edit(policy, patch, is_founding=bool(configure.founders))
        self.world.version += 1
        memory.cluster, memory.policy_text = configure.cluster, configure.policy_text or memory.policy_text
        for name, value in configure.settings.items():
            memory.controls.settings[name] = records.Setting(name, value, author=configure.author)
            memory.controls.founded_with[name] = value
        if configure.founders:
            self._enlist(records.Enlist(configure.founders))

    def _edit(self, policy: Policy | None, patch: Patch | None, is_founding: bool = False) -> None:
        """Only a worker that must read series whose past it has not seen starts a new session."""
        old, memory, output = self.world, self.memory, self._output
        if patch:
            check_tenants(memory.controls.setting("actuator"), None, any(t.by_label for t in patch.tenants))
        if policy:
            self.world = old.with_policy(policy)
            if not is_founding:
                edits.follow_policy(
                    old.policy, policy, self.arbiter.state.targets, memory.controls, self.clock.position
                )
            self.partition.follow_policy(self.world)
            output.paged |= self.arbiter.pages.changed
            self.arbiter = Arbiter(self.world, memory, self.arbiter.state)
            self.arbiter.review_all()
            if not set(self.world.reading_rules()) <= set(old.reading_rules()):
                memory.roster.end_partial_sessions(len(self.world.groups))
        if patch:
            touched = self.world.apply(patch)
            self.partition.follow(touched)
            self.arbiter.follow(touched)
            memory.roster.follow(self.world.groups, touched)
            output.named += [(self.world.catalog.version, touched.named)] * bool(touched.named)
            output.closed_catalogs += filter(None, [touched.closed])
            output.catalog_reshaped |= touched.grew or touched.closed is not None
        output.catalog_reshaped |= policy is not None
        output.edits.append(Edit(self.clock.position, self.clock.time, policy, patch))


def _refusal(error: InvalidInput) -> Answer:
    return Answer(None, error.code if isinstance(error, Refusal) else "invalid", str(error))


def _hash(content: object) -> int:
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(content, order="sorted"))
