"""Rebuilds the state that an earlier release's gates had confirmed, without their rules. It does no IO.

    a seal + the rows in its confirmed marks ──upgrade──▶ today's layout ──fold the evidence again──▶ a gate

The rows give all that was decided. The evidence is folded from the seal by today's code, under exactly the
edits and retractions that the earlier gates accepted. Whatever was not confirmed never left a gate, and is
dropped. `journal/reopening.md` has the designs that lose something.
"""

import contextlib
from collections.abc import Iterable, Iterator
from dataclasses import replace
from itertools import chain, groupby
from operator import itemgetter
from typing import Any

import msgspec
import zstandard

from galewatch.errors import Malformed
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.observations import Observations
from galewatch.evidence.rations import OF_LINES
from galewatch.evidence.stored.observed import Observed
from galewatch.evidence.unlabelled import await_labels
from galewatch.gate import checkpoint, records, state_diff
from galewatch.gate.checkpoint import Checkpoint, Effect, Noted
from galewatch.gate.dealer.editor import Editor
from galewatch.gate.dealer.shard_set import LocalShard
from galewatch.gate.decider.target_state import TargetState
from galewatch.gate.gate import Gate
from galewatch.gate.given_order import ROWS_PATH
from galewatch.gate.history.rows import History, HistoryRow
from galewatch.gate.shard.end import ShardEnd
from galewatch.gate.shard.state import ShardState
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.memory import Memory
from galewatch.gate.state.patch_receipts import PatchReceipts
from galewatch.gate.state.roster import Roster
from galewatch.gate.state_diff import ChangedRows
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger import rounds
from galewatch.log.ledger.attestations import Attested, MarkWithRows
from galewatch.policy.slices.slice import Slice
from galewatch.policy.slots import Numbering
from galewatch.policy.world import Need, World, split_key
from galewatch_compat import steps as upgrades
from galewatch_compat.from_0_5.recall import Recollection
from galewatch_compat.from_0_8.episodes import give_steps_their_episodes
from galewatch_compat.from_0_8.holds import keep_what_selectors_held
from galewatch_compat.from_0_8.undos import name_what_undos_undo
from galewatch_compat.from_0_9.digests import LAST_RULES, earlier_digest_after
from galewatch_compat.from_0_9.former_members import settle_former_members
from galewatch_compat.from_0_9.rows import forget_earlier_intervals, with_earlier_intervals
from galewatch_compat.from_0_9.versions import doubt_departed_instances

_marks = msgspec.msgpack.Decoder(MarkWithRows)
_FORMAT_OF_0_6_0, _FORMAT_OF_0_7_0, _FORMAT_OF_0_8_0, _FORMAT_OF_0_9_0 = 3, 4, 5, 6


class MarkedRows:
    """Every step that any mark has carried, even a faulty gate's. Digests lead to the confirmed ones."""

    def __init__(self) -> None:
        self._steps: dict[str, tuple[str, bytes]] = {}
        """By the digest after a step: the digest before it, and its rows."""

    def read(self, entries: Iterable[Entry]) -> None:
        for entry in entries:
            if entry.kind is Kind.MARK:
                with contextlib.suppress(msgspec.DecodeError, zstandard.ZstdError):  # Not a sound mark.
                    self._read(_marks.decode(entry.payload))

    def _read(self, mark: MarkWithRows) -> None:
        for index, rows in state_diff.unpack_steps(mark.rows).items():
            if (before := mark.digest_at(index - 1)) is not None:
                if mark.rules <= LAST_RULES:
                    after = earlier_digest_after(before, index, rows)
                else:
                    after = state_diff.digest_after(before, index, state_diff.hash_sum_of(rows))
                self._steps[after] = before, rows

    def between(self, first: str, last: str) -> list[ChangedRows]:
        """The steps that lead from one digest to another."""
        found = []
        while last != first:
            if last not in self._steps:
                raise Malformed(f"no mark in the log holds the rows that have the digest {last}")
            last, rows = self._steps[last]
            found.append(msgspec.msgpack.decode(rows, type=ChangedRows))
        return found[::-1]


class Reopening:
    """Give it the entries after the seal as far as the last confirmed one, and then `finish`."""

    def __init__(
        self,
        history: History,
        sealed: bytes | None,
        steps: list[ChangedRows],
        digest: str,
        taken_over_at: int = 0,
    ) -> None:
        """`sealed` is None before a log's first seal. `digest` is the one after the last of the `steps`.
        `taken_over_at` is the index at which the earlier release had itself taken the log over."""
        state: dict[str, Any] = msgspec.msgpack.decode(sealed or steps[0].origin)
        checkpoint.gather_lasting_state(state)
        self.history = history
        for rows in steps:
            rows.apply_to(state)
            self._record(rows)
        self.ignored_labels = state["format"] <= _FORMAT_OF_0_6_0
        # Whatever 0.7.0 took over was written by 0.6.0 or earlier.
        self._unlabelled_through = taken_over_at * (state["format"] == _FORMAT_OF_0_7_0)
        self._is_up_to_0_7_0 = state["format"] <= _FORMAT_OF_0_7_0
        self.is_of_0_8_0 = state["format"] == _FORMAT_OF_0_8_0
        self._inferred_intervals = state["format"] <= _FORMAT_OF_0_9_0
        upgrades.upgrade(state)
        self._former_actuators = state.pop("former_actuators", None)
        self._noted = msgspec.msgpack.decode(msgspec.msgpack.encode(state.pop("noted", {})), type=Noted)
        self._saved = saved = checkpoint.decode(upgraded := msgspec.msgpack.encode(state))
        saved.memory.digest = digest
        self.clock, world = saved.memory.clock, World.unpack(saved.world)
        parts = chain([saved.partition], checkpoint.partitions_in(upgraded))
        end = ShardEnd(Slice.whole(world), parts, checkpoint.EVERY_PARTITION, lambda _: None)
        self._shard, self._editor = end.shard, Editor(world, self.clock, LocalShard(end))
        self._receipts = PatchReceipts(saved.memory)
        self._accepted = dict(chain.from_iterable(step.items() for step in self._noted.patches.values()))
        self._sealed_at = self.clock.position
        self._has_waiting = False
        """Whether the open round has had a record."""

    @property
    def _world(self) -> World:
        return self._editor.world

    @property
    def observations(self) -> Observations:
        return self._shard.observations

    @property
    def targets(self) -> dict[str, TargetState]:
        return self._saved.arbiter.targets

    @property
    def memory(self) -> Memory:
        return self._saved.memory

    @property
    def controls(self) -> Controls:
        return self._saved.memory.controls

    def recollection(self, is_of_0_4_0: bool) -> Recollection:
        """For a state from before 0.6.0."""
        return Recollection(self._shard.observations, self._saved.memory.retractions.values(), is_of_0_4_0)

    def _record(self, rows: ChangedRows) -> None:
        for line in rows.decisions:
            decision = msgspec.json.decode(line)
            self.history.decisions.recent.append(HistoryRow(decision["number"], decision["time"], line))
        self.history.record_outcomes(rows.judged)
        self.history.record_orders(rows.put.get(ROWS_PATH, {}).values())
        for act in sorted(rows.ended, key=itemgetter("number")):
            self.history.actions.recent.append(
                HistoryRow(act["number"], act["finished"], msgspec.json.encode(act))
            )

    def refold(self, entries: Iterable[Entry], attested: Attested) -> None:
        earlier = rounds.WHOLE_LOG if self._is_up_to_0_7_0 else (0, attested.taken_over_at)
        stepwise = [earlier, *attested.stepwise]
        for is_skipped, run in groupby(entries, lambda entry: entry.index in attested.set_aside):
            if is_skipped:
                for entry in map(attested.remains_of, run):
                    # Releases that ignored labels took nothing from it.
                    (self.clock.advance if self.ignored_labels else self._editor.salvage)(entry)
                    self._keep_any_refusal(entry)
            else:
                self._refold(list(run), stepwise)

    def _refold(self, entries: list[Entry], stepwise: list[rounds.Span]) -> None:
        samples = replace(Samples.read(entries), ignores_labels=self.ignored_labels)
        if self._inferred_intervals and not self._world.policy.scrape_interval_s:
            samples = with_earlier_intervals(samples)
        for entry, _ in self._editor.walk(entries, samples, self._unlabelled_through):
            if ends_round := rounds.ends_round(entry, stepwise):
                self._editor.survey_if_due(self.observations.time)
                if turns := self._noted.extra_turns.get(self.clock.position):
                    self._shard.take_extra_turns(turns)
            self._keep_any_refusal(entry)
            if effect := entry.holds_record and self._effect_at(entry.first):
                record = records.unpack_record(entry.payload)
                if ends_round and (self._has_waiting or isinstance(record, records.Configure)):
                    self._shard.refold()  # As in `Dealer._end_round`.
                self._repeat(record, effect, entry.first)
            self._has_waiting = not ends_round and (self._has_waiting or entry.holds_record)
            if ends_round:
                self._shard.refold()
        self.history.record_catalogs(self._editor.take_dealt().closed_catalogs)

    def _effect_at(self, position: int) -> Effect | None:
        plain = Effect() if position in self._accepted else None
        return self._noted.effects.get(position, plain)

    def _keep_any_refusal(self, entry: Entry) -> None:
        if refused := entry.count and self._noted.refused_patches.get(entry.first):
            self._receipts.keep(*refused)

    def _repeat(self, record: records.Record, effect: Effect, position: int) -> None:
        if effect.retraction:
            self._editor.retract(effect.retraction)
        if isinstance(record, records.Configure) and record.policy:
            self._editor.follow_policy(record.policy, effect.freed_signals)
        if isinstance(record, records.Configure | records.Change) and record.patch:
            patch, numbering = records.unpack_patch(record.patch), effect.numbering
            if isinstance(record, records.Change) and (slots := self._accepted.get(position)) is not None:
                self._receipts.accept(record, position)
                topology = self._world.topology
                numbering = numbering or Numbering(
                    named=tuple(topology.slots.namings_for(patch, topology.targets, slots))
                )
            self._editor.follow_patch(patch, numbering)
        if isinstance(record, records.Configure):
            self._editor.end_configuring(record)

    def _acted_on(self) -> Iterator[Need]:
        """Yields the need of each action that is in force or under way."""
        for key, state in self.targets.items():
            kinds = [effect.kind(name) for name, effect in state.in_force.items()]
            for kind in (*kinds, *([state.unfinished.kind] if state.unfinished else [])):
                yield Need(kind, split_key(key)[1])

    def _undos(self) -> Iterator[Need]:
        """Of the real actions that are in force or under way."""
        for key, state in self.targets.items():
            kinds = [kind for kind, active_effect in state.in_force.items() if not active_effect.shadow]
            for kind in (*kinds, *([state.unfinished.kind] if state.unfinished else [])):
                if undo := self._world.undos.get(kind):
                    yield Need(undo, split_key(key)[1])

    def finish(self) -> Gate:
        saved, memory = self._saved, self._saved.memory
        machines = self._noted.machines or memory.roster.machines
        memory.roster, memory.chores_steady, memory.stop_seen_at = Roster(), self.clock.steady, 0
        memory.chores_time, memory.is_backed_up, memory.survey = self.observations.time, False, None
        memory.roster.replace_all(machines, self.clock)
        memory.roster.place(self._world.groups, self.clock)
        # Marks hold only the cases that last, and the result should not show which seal it began from.
        cases = sorted(saved.arbiter.cases.items())
        saved.arbiter.cases = {need: case for need, case in cases if checkpoint.lasting_part(case)}
        self._world.topology.former.expire(self.clock.time)
        memory.follows_unlabelled = self.ignored_labels or self.clock.index < self._unlabelled_through
        give_steps_their_episodes(self._world.policy, self.targets, memory.controls)
        name_what_undos_undo(self._world.policy, self.targets)
        if self._former_actuators:
            settle_former_members(memory.controls, self._former_actuators, self._world.policy)
        if self.is_of_0_8_0:
            keep_what_selectors_held(memory.controls, self._world.topology)
        if self.ignored_labels:
            await_labels(self._shard.observations, self.clock.time, self._undos())
            upgrades.note_merged_holds(memory.controls, self._world)
        if self._inferred_intervals:
            doubt_departed_instances(self.observations.histories, self._sealed_at)
            forget_earlier_intervals(
                self.observations.tables, self._acted_on(), self._sealed_at, self.clock.position
            )
        shard = ShardState(_without_lines(self._shard.observations.save()), saved.partition.dismissals)
        state = Checkpoint(checkpoint.FORMAT, self._world.pack(), memory, shard, saved.arbiter, saved.commons)
        gate = Gate(checkpoint.encode(state))
        self.history.record(gate.take_over())
        return gate


def _without_lines(observed: Observed) -> Observed:
    """A refold works out no statuses, so what their lines have spent would show which seal it began from."""
    view = observed.view and msgspec.structs.replace(
        observed.view,
        counts={name: {} if name in OF_LINES else its for name, its in observed.view.counts.items()},
    )
    accounts = [one for one in observed.accounts if one.ration not in OF_LINES]
    return msgspec.structs.replace(observed, view=view, accounts=accounts)
