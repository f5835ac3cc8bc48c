"""The gate: committed entries in, decisions out. It does no IO and reads no clock.

Invariant: its state after a round depends only on the log up to there, down to the bytes of its checkpoint.
So members agree without talking, and a failover loses nothing.

Events, patches and votes reach the shard at their own positions. The entry that ends a round is one *step*.
There the shard says which levels have changed. The arbiter hears those, then the round's claims, results and
reports, then the order if there is one, and last it decides whatever has fallen due.

A gate that keeps failing is *halted*: it folds evidence and obeys orders, and runs none of the deciding code.
So no state can keep it from taking the policy that mends it. Lifting the stop works everything out afresh.
"""

import contextlib
from collections.abc import Iterable, Sequence
from operator import attrgetter

import msgspec

from galewatch.capture import Parts
from galewatch.errors import Refusal
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.observations import Observations
from galewatch.evidence.retraction import retract
from galewatch.evidence.unlabelled import await_scopes
from galewatch.gate import checkpoint as checkpoints
from galewatch.gate import hindsight, lasting, records, retractions
from galewatch.gate.arbiter import edits
from galewatch.gate.arbiter.arbiter import Arbiter, ArbiterState
from galewatch.gate.arbiter.fences import Fences
from galewatch.gate.checkpoint import Checkpoint, Effect
from galewatch.gate.decisions import Decision
from galewatch.gate.levels import Batch, Level, joined_targets
from galewatch.gate.output import Output, Revision, Step
from galewatch.gate.shard.shard import Layout, Shard
from galewatch.gate.state.actions import Act
from galewatch.gate.state.answers import Answers
from galewatch.gate.state.clock import DOWN_S, Moment
from galewatch.gate.state.controls import check_tenants
from galewatch.gate.state.memory import Answer, Memory, Retracted, remember
from galewatch.gate.state.pages import Cause
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger import rounds
from galewatch.log.ledger.attestations import Mark
from galewatch.policy.inventory import Patch
from galewatch.policy.schema import Policy
from galewatch.policy.topology import Touched
from galewatch.policy.world import Edit, Need, World

PAGES_EVERY_S = 1.0
PLACE_EVERY_S = 5.0
VETOES_EVERY_S = 3600.0
POLICIES_MAX = 1000
RESTORE_S_MIN = 1.0
"""No cluster acts, is put back from snapshots and elects a leader in less."""
FAILURES_TO_HALT, FAILURES_WITHIN_S = 3, 3600.0
WHOLE = Layout()


class Gate:
    def __init__(
        self, checkpoint: bytes | None = None, *, world: World | None = None, layout: Layout = WHOLE
    ) -> None:
        """With no checkpoint it stands before the first entry, and may already know a `world`."""
        self._output = Output()
        saved = checkpoints.decode(checkpoint) if checkpoint else None
        self.memory = saved.memory if saved else Memory()
        self.world, self.clock = (
            World.unpack(saved.world) if saved else world or World.empty(),
            self.memory.clock,
        )
        self.decides_after = 0
        """Up to this index another release had the log, and this one only catches up with it."""
        self.stepwise: Sequence[rounds.Span] = ()
        """Where gates have failed in mid-round."""
        self.round_index = self.clock.index
        """The last index at which no round was open."""
        self._waiting: list[records.Record] = []
        """The open round's records, which the arbiter has yet to hear."""
        arbiter_state = saved.arbiter if saved else ArbiterState()
        self._lasting = checkpoints.watch(self.memory, arbiter_state)
        self._answers = Answers(self.memory)
        self.shard = Shard(
            self.world, self.clock, self.memory.roster, saved.partition if saved else None, layout
        )
        self.shard.is_halted = self.memory.controls.is_halted
        self.shard.dismissals = self._lasting.table("partition.dismissals", self.shard.dismissals)
        self.arbiter = Arbiter(self.world, self.memory, arbiter_state)
        self.shard.vetoed_since = lambda need: self.arbiter.vetoes.awaited_since(need)

    @property
    def seen(self) -> Observations:
        return self.shard.seen

    @property
    def digest(self) -> str:
        return self.memory.digest

    @property
    def has_waiting(self) -> bool:
        return bool(self._waiting)

    def ends_round(self, entry: Entry) -> bool:
        """An earlier release ruled on each record at once, so its last ones are not joined either."""
        return rounds.ends_round(entry, [(0, self.decides_after), *self.stepwise])

    def _state(self) -> Checkpoint:
        if self._waiting:
            raise AssertionError(f"no checkpoint holds the round that is open at entry {self.clock.index}")
        return Checkpoint(
            checkpoints.FORMAT, self.world.pack(), self.memory, self.shard.save(), self.arbiter.state
        )

    def checkpoint(self) -> bytes:
        return b"".join(self.capture())

    def capture(self) -> Parts:
        """The checkpoint, to be read on another thread while the gate goes on."""
        return self._state().capture()

    def apply(self, entries: Iterable[Entry], samples: Samples | None = None) -> Output:
        """The caller may have read their `samples` already."""
        entries = list(entries)
        samples = samples or Samples.read(entries)
        unlabelled_through = self.decides_after * self.memory.follows_unlabelled
        if self.clock.index < unlabelled_through:
            samples = samples.labelled_through(unlabelled_through)
        fold_before = self.seen.folding(samples)
        for entry in entries:
            if is_control := entry.count and entry.kind is not Kind.EVENTS:
                fold_before(entry.first)
                before = self.clock.now
            self._advance(entry)
            if is_control:
                self._page_if_away(before)
                self._follow(entry)
            elif entry.kind is Kind.MARK and self.memory.controls.unseen_stop:
                self._read_mark(entry)
            if not entry.count and self.round_index == entry.index - 1:
                self.round_index = entry.index
            if entry.index == unlabelled_through:
                fold_before(self.clock.position + 1)
                await_scopes(self.seen, self.clock.time)
        fold_before(self.clock.position + 1)
        self._output.samples.append(samples)
        output, self._output = self._output, Output()
        return output

    def set_aside(self, entry: Entry) -> Output:
        """Passes an entry that gates have failed to fold, and assumes the worst of it.

        A report may have withdrawn a vote, so its session ends. Anything else stops all actions, since nobody
        knows what was missed. So does a second failure, and a third halts the gate: the fault is then more
        likely in its state than in the entries. Nothing is decided here, because that may be what failed.
        Only a frame's facts and deploy notices count, since they may never be stated again.
        """
        self._advance(entry)
        self.round_index = entry.index
        if self.shard.salvage(entry):
            self.memory.roster.end_sessions()  # Workers are fed nothing of it, so they fetch the evidence.
        controls, now = self.memory.controls, self.clock.steady
        earlier = [then for then in controls.set_aside_at if now - then < FAILURES_WITHIN_S]
        controls.set_aside_at = (*earlier, now)[-FAILURES_TO_HALT:]
        cause = f"the entry at position {entry.first} could not be handled, and was set aside"
        if worker := self.memory.roster.workers.get(records.reporter(entry) or ""):
            worker.session = None
        if worker and not earlier:
            self.arbiter.pages.notify(Cause(f"set aside {entry.first}", f"A report was lost: {cause}", {}))
        else:
            if controls.is_halted or len(controls.set_aside_at) == FAILURES_TO_HALT:
                controls.fails_while_halted = controls.is_halted
                controls.is_halted = self.shard.is_halted = True
                self.shard.forget_levels()
                cause += ". The gates keep failing, so they decide nothing. Undo any recent edit first"
            self.arbiter.orders.stop_unasked(f"set aside {entry.first}", cause)
            controls.unseen_stop, self.memory.stop_seen_at = entry.index, 0
            self.arbiter.wind_down("the gates failed on an entry, and stopped all actions")
        self._output.ordered = True
        self._collect()
        output, self._output = self._output, Output()
        return output

    def _page_if_away(self, before: Moment) -> None:
        """Only a person can tell a power cut from snapshots of every member that were put back."""
        clock = self.clock
        away_s = (clock.time - before.time) - (clock.steady - before.steady)
        if away_s > RESTORE_S_MIN and clock.index > self.decides_after:
            self.memory.totals.away_from = float(before.time)
        if away_s > DOWN_S and clock.index > self.decides_after + 1:
            span = f"{away_s:.0f} seconds" if away_s < 120 else f"{away_s / 60:,.0f} minutes"
            summary = (
                f"The log has nothing from the {span} before position {clock.position}."
                " If its machines were only down, all is well. If they were put back from snapshots, every"
                " later stop, hold and action is forgotten: run `galewatch stop`, and check the fleet"
            )
            self.arbiter.pages.notify(Cause("away", summary, {}))

    def _read_mark(self, entry: Entry) -> None:
        with contextlib.suppress(msgspec.DecodeError):  # Another sort of statement.
            through = msgspec.msgpack.decode(entry.payload, type=Mark).through
            if through >= self.memory.controls.unseen_stop and not self.memory.stop_seen_at:
                self.memory.stop_seen_at = self.clock.position

    def _date_the_stop(self) -> None:
        memory, controls = self.memory, self.memory.controls
        if controls.stop:
            controls.set_at["stop"] = max(controls.set_at["stop"], memory.stop_seen_at)
        controls.unseen_stop = memory.stop_seen_at = 0

    def take_over(self) -> Output:
        """For a gate that was rebuilt with no levels, at a change of rules. It decides nothing."""
        if not self.memory.controls.is_halted:
            self._begin_afresh()
            self.arbiter.postpone()
        self._collect()
        output, self._output = self._output, Output()
        return output

    def _begin_afresh(self) -> None:
        """For a shard with no watches."""
        self.shard.examine_all()
        self.shard.retell(self.arbiter.needs_in_play(self.world.policy))
        self.shard.await_recoveries(self.arbiter.vetoes.awaited())
        self.arbiter.review_all()
        self.arbiter.hear(self._batches())
        self.arbiter.drop_leftovers()

    def _advance(self, entry: Entry) -> None:
        if entry.index != self.clock.index + 1 or entry.first != self.clock.position + 1:
            raise AssertionError(f"entry {entry.index} at {entry.first} does not follow {self.clock.index}")
        self.clock.advance(entry)

    # Rounds

    def _follow(self, entry: Entry) -> None:
        record = records.unpack_record(entry.payload) if entry.holds_record else None
        if entry.kind is Kind.TICK and entry.payload:
            self.memory.totals.era = entry.payload.hex()
        if entry.index <= self.decides_after and isinstance(record, records.Join | records.Report):
            record = None  # Those votes were cast under other rules.
        if self.ends_round(entry):
            self._step(record)
            self.round_index = entry.index
        elif record:
            self._take(record)

    def _take(self, record: records.Record) -> None:
        """Gives the shard its part of a record now, and keeps the record for the arbiter."""
        if self.memory.controls.is_halted and isinstance(record, records.Report):
            self.memory.roster.hear(record, self.clock)
        else:
            self._tell_shard(record)
        self._waiting.append(record)

    def _step(self, record: records.Record | None) -> None:
        if self.memory.stop_seen_at:
            self._date_the_stop()
        self._do_chores()
        if isinstance(record, records.NewGeneration):
            # The rest of this round may be lost, so the part that is left must not cancel an action that ran.
            self._tell_arbiter(record)
        elif record:
            if self._waiting:  # They came before this record, so it has no bearing on them.
                self._rule_on_waiting()
            self._take(record)
        self._rule_on_waiting()
        if self.memory.controls.is_halted:
            self._stay_halted_or_resume()
        if not self.memory.controls.is_halted:
            (self.arbiter.postpone if self.clock.index <= self.decides_after else self.arbiter.settle)()
        self._collect()

    def _rule_on_waiting(self) -> None:
        """The arbiter first hears the levels, so that a claim is judged by all the evidence so far."""
        waiting, self._waiting = self._waiting, []
        if is_halted := self.memory.controls.is_halted:
            for need, watch in sorted(self.shard.watches.items()):
                self.arbiter.vetoes.hear(need, Level(went_at=watch.went_at, went_ts=watch.went_ts))
        else:
            self.arbiter.hear(self._batches())
        for record in waiting:
            if is_halted and isinstance(record, records.Request):
                self._answers.once(record, _refuse_while_halted)
            elif not (is_halted and isinstance(record, records.Report)):
                self._tell_arbiter(record)

    def _stay_halted_or_resume(self) -> None:
        self.shard.idle()
        self.shard.forget_levels()
        self.arbiter.review_targets()
        if self.memory.controls.stop is None:
            self.memory.controls.is_halted = self.shard.is_halted = False
            if self.memory.controls.fails_while_halted:
                hindsight.review_unwatched_vetoes(self.seen, self.arbiter, self.memory)
            self.memory.roster.end_sessions()  # Each worker then gives its votes again.
            self._begin_afresh()

    def _batches(self) -> list[Batch]:
        return self.shard.step()

    def _tell_shard(self, record: records.Record) -> None:
        roster = self.memory.roster
        match record:
            case records.Report():
                if worker := roster.hear(record, self.clock):
                    self.shard.hear(record, worker)
            case records.Join():
                roster.join(record, self.clock)
            case records.Request():
                self.shard.examine([Need(record.kind, record.target)])
            case records.Configure():
                self._answers.once(record, lambda: self._configure(record))
            case records.Change():
                self._answers.once(record, lambda: self._change(record))
            case records.Enlist():
                self._answers.once(record, lambda: self._enlist(record))
            case records.Retract():
                self._answers.once(record, lambda: self._retract(record))

    def _tell_arbiter(self, record: records.Record) -> None:
        arbiter = self.arbiter
        match record:
            case records.Report():
                arbiter.slots.confirm(record.worker, record.prefix)
                if record.recoveries and self.memory.roster.in_session(record.worker, record.session):
                    arbiter.outages.hear(record.worker, record.prefix, record.recoveries)
            case records.Claim() | records.Result():
                arbiter.hear_executor(record)
            case records.Steps():
                for step in record.steps:
                    arbiter.hear_executor(step)
            case records.Reverted():
                arbiter.hear_reverted(record)
            case records.Retract() if retraction := self.memory.retractions.get(self.clock.position):
                # By now the arbiter has heard of any recovery that came just before the retraction.
                hindsight.restore_vetoes(retraction, self.seen, arbiter, self.memory)
            case records.Paged():
                arbiter.pages.delivered(record.numbers)
            case records.Warn():
                arbiter.pages.warn(Cause(record.key, record.summary, {}))
            case records.Request():
                self._answers.once(record, lambda: Answer(arbiter.requests.decide(record)))
            case _ if isinstance(record, records.Control):
                self._answers.once(record, lambda: arbiter.orders.obey(record))

    def _collect(self) -> None:
        output, arbiter = self._output, self.arbiter
        decided, acts = arbiter.sequence.decided, arbiter.targets.acts
        self._extend_digest(decided, acts)
        asked = arbiter.cases.asked, self.shard.asked
        if decided or acts or arbiter.retitled or any(asked):
            output.decisions += decided
            output.acts.update((act.id, act) for act in acts)
            output.targets |= arbiter.retitled
            output.needs.update(*asked)
            for taken in decided, acts, arbiter.retitled, *asked:
                taken.clear()
        output.paged |= arbiter.pages.changed
        output.ordered |= arbiter.vetoes.changed or self._answers.ordered
        arbiter.pages.changed = arbiter.vetoes.changed = self._answers.ordered = False

    def _extend_digest(self, decided: list[tuple[Decision, bytes, str]], acts: list[Act]) -> None:
        memory, index = self.memory, self.clock.index
        if self._answers.ordered:
            self._lasting.note(
                "noted", "machines", [worker.machine for worker in memory.roster.workers.values()]
            )
        rows = self._lasting.take()
        if decided or acts:
            rows.decisions = [line for _, line, _ in decided]
            rows.ended = sorted([act for act in acts if act.finished is not None], key=attrgetter("number"))
        if rows != lasting.NO_ROWS:
            rows.origin = b"" if memory.digest else Gate().checkpoint()
            encoded = msgspec.msgpack.encode(rows)
            memory.digest = lasting.digest_after(memory.digest, index, encoded)
            self._output.steps.append(Step(index, memory.digest, encoded, bool(decided or acts)))

    def _do_chores(self) -> None:
        before, now = self.memory.chores_steady, self.clock.steady
        self.memory.chores_steady = now
        is_short = before // 1 != now // 1 and self.memory.roster.give_up_on_silent(self.clock)
        if is_short or before // PLACE_EVERY_S != now // PLACE_EVERY_S:
            self.memory.roster.place(self.world.groups, self.clock)
        if before // PAGES_EVERY_S != now // PAGES_EVERY_S:
            if not self.memory.controls.is_halted:
                self.arbiter.outages.review()
            elif not self.memory.controls.fails_while_halted:  # A new series' healthy run moves nothing.
                self.shard.look_for_recoveries(self.arbiter.vetoes.needs(), self.clock.position)
            self.arbiter.pages.review()
        if before // VETOES_EVERY_S != now // VETOES_EVERY_S:
            self.arbiter.vetoes.forget_departed()
        self.world.topology.former.expire(self.clock.time)

    # Orders

    def _enlist(self, enlist: records.Enlist) -> None:
        self.memory.roster.enlist(enlist, self.clock)
        self.memory.roster.place(self.world.groups, self.clock)

    def _retract(self, order: records.Retract) -> None:
        retraction = retractions.resolve(order, self.world)
        retract(self.seen, retraction, self.clock.position)
        remember(self.memory.retractions, self.clock.position, retraction, retractions.RETRACTIONS_MAX)
        self._lasting.note("noted.effects", self.clock.position, Effect(retraction))
        self.shard.recheck_votes(retraction.series)
        self._output.retractions.append(Retracted(self.clock.position, retraction))

    # Edits

    def _change(self, change: records.Change) -> None:
        if change.session and change.session != self.memory.controls.following:
            raise Refusal("stale", "its sender no longer follows the inventory's source")
        patch = records.unpack_patch(change.patch)
        if self.clock.index > self.decides_after:  # An earlier release may have acknowledged it.
            self.world.vet(patch)
        self._edit(None, patch)

    def _configure(self, configure: records.Configure) -> Answer:
        world, memory = self.world, self.memory
        if configure.refusal:
            code, message = configure.refusal
            return Answer(error=code, message=message)
        if not (configure.policy or configure.patch):
            return Answer(unchanged=True, version=configure.in_force_at)
        if configure.replaces != world.version:
            cause = f"the configuration is now at version {world.version}"
            raise Refusal(
                "conflict", f"{cause}, so nothing was applied: compare with that one, and try again"
            )
        policy, patch = configure.policy, records.unpack_patch(configure.patch) if configure.patch else None
        in_play = self._vet(policy) if policy else []
        world.check(policy or world.policy, patch or Patch())
        self._edit(policy, patch, is_founding=bool(configure.founders))
        self.shard.retell(in_play)
        self.world.version += 1
        memory.cluster, memory.policy_text = configure.cluster, configure.policy_text or memory.policy_text
        if policy:
            memory.controls.policies_at = (*memory.controls.policies_at, self.clock.position)[-POLICIES_MAX:]
        for name, value in configure.settings.items():
            memory.controls.settings[name] = records.Setting(name, value, author=configure.author)
            memory.controls.founded_with[name] = value
        if configure.founders:
            Fences(memory).begin()
            self._enlist(records.Enlist(configure.founders))
        return Answer()

    def _vet(self, policy: Policy) -> list[Need]:
        """Refuses a policy that would orphan an action. Returns the needs whose levels must be told again.

        A shard learns this from the arbiter, so a shard that runs ahead waits here.
        """
        edits.check(self.world.policy, policy, self.arbiter.state.targets, self.memory.controls)
        return self.arbiter.needs_in_play(policy)

    def _vetoed(self, touched: Touched) -> dict[Need, float]:
        """The vetoes on targets that are back. A shard that runs ahead waits for this too."""
        return self.arbiter.vetoes.awaited(joined_targets(self.world, touched))

    def _edit(self, policy: Policy | None, patch: Patch | None, is_founding: bool = False) -> None:
        """Only a worker that must read series whose past it has not seen starts a new session."""
        old, memory, output = self.world, self.memory, self._output
        if patch:
            check_tenants(memory.controls.actuators, None, any(t.by_label for t in patch.tenants))
        closed = None
        if policy:
            closed = old.free_dropped_signals(policy, self.clock.time)
            output.closed_catalogs += filter(None, [closed])
            self.world = old.with_policy(policy)
            if not is_founding:
                states, expiry = self.arbiter.state.targets, self.arbiter.expiry
                edits.follow_policy(old.policy, policy, states, memory.controls, expiry, self.clock.position)
            self.shard.follow_policy(self.world)
            self.arbiter = self.arbiter.successor(self.world, memory)
            self.arbiter.review_all()
            self.arbiter.orders.follow_actuators()
            output.revisions.append(Revision(self.clock.index, self.world.catalog.version, None))
            if not set(self.world.reading_rules()) <= set(old.reading_rules()):
                memory.roster.end_partial_sessions(len(self.world.groups))
        numbering = None
        if patch:
            touched = self.world.apply(patch, self.clock.time)
            numbering = touched.numbering
            self.shard.follow(touched)
            self.arbiter.follow(touched)
            self.shard.await_recoveries(self._vetoed(touched))
            memory.roster.follow(touched)
            output.revisions.append(Revision(self.clock.index, self.world.catalog.version, touched))
            output.closed_catalogs += filter(None, [touched.closed])
        self._lasting.note("noted.effects", self.clock.position, Effect(None, numbering, bool(closed)))
        output.edits.append(Edit(self.clock.position, self.clock.time, policy, patch))


def _refuse_while_halted() -> None:
    raise Refusal("conflict", "the gates kept failing, so all actions are stopped until you resume")
