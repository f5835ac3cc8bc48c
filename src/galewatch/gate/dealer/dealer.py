"""The dealer: it reads each entry once, and tells the shards and the arbiter what to do. It does no IO.

It owns the whole world, the roster and the receipts of patches. The order of a gate's work is written here.

Events, patches and votes reach the shards at their own positions. At the entry that ends a round, the shards
say which statuses have changed. The arbiter hears those, then the round's claims, results and reports, then
the order if there is one, and last it decides whatever has fallen due.

A gate that keeps failing is *halted*: it folds evidence and obeys orders, and runs none of the deciding code.
So no state can keep it from taking the policy that mends it. Lifting the stop works everything out afresh.
"""

import contextlib
from collections.abc import Sequence
from typing import cast

import msgspec
from msgspec.structs import replace

from galewatch.errors import InvalidInput, Refusal
from galewatch.evidence.retraction import Retraction
from galewatch.gate import messages as commands
from galewatch.gate import records, retractions, state_diff
from galewatch.gate.checkpoint import Effect
from galewatch.gate.dealer import extra_turns
from galewatch.gate.dealer.editor import Dealt, Editor
from galewatch.gate.dealer.patches import Patches, check_sites, in_runs
from galewatch.gate.dealer.set_aside import verdict_on
from galewatch.gate.dealer.shard_set import ReadAhead, ShardSet
from galewatch.gate.dealer.sites import name_under_prefix
from galewatch.gate.dealer.surveys import Surveys
from galewatch.gate.dealer.vouching import vouched
from galewatch.gate.messages import ArbiterCommand, ArbiterReply, PartLink
from galewatch.gate.state import sites
from galewatch.gate.state.answers import refusal
from galewatch.gate.state.clock import DOWN_S
from galewatch.gate.state.memory import DealerState, OrderAnswer
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger import rounds
from galewatch.log.ledger.attestations import Mark
from galewatch.policy.inventory import Patch
from galewatch.policy.world import Edit, Need, World

PLACE_EVERY_S = 5.0
RESTORE_S_MIN = 1.0
"""No cluster acts, is put back from snapshots and elects a leader in less."""
_UNMARKED = [f"memory.{name}" for name in DealerState.__struct_fields__ if name != "follows_unlabelled"]
"""The part of its state that does not last, and the patches' receipts, which follow from noted rows."""


class Dealer:
    def __init__(
        self,
        world: World,
        state: DealerState,
        shards: ShardSet,
        arbiter: PartLink[ArbiterCommand, ArbiterReply],
    ) -> None:
        self.state, self.clock, self.roster = state, state.clock, state.roster
        self._shards, self._arbiter = shards, arbiter
        self._editor = Editor(world, state.clock, shards, state.holdups.survey)
        self._lasting = state_diff.ChangeTracker({"memory": state}, _UNMARKED, {})
        self._patches = Patches(state, self._editor, shards, arbiter, self._lasting)
        self._surveys = Surveys(state, self._editor, shards)
        self.decides_after = 0
        """Up to this index another release had the log, and this one only catches up with it."""
        self.stepwise: Sequence[rounds.Span] = ()
        """Where gates have failed in mid-round."""
        self.round_index = self.clock.index
        """The last index at which no round was open."""
        self.has_waiting = False
        """Whether the open round has a record."""
        self._waiting: list[records.Record] = []
        """Those of its records that the arbiter has yet to hear."""
        self._arbiter_index = self._arbiter_position = -1
        """Of the arbiter's clock."""
        self._placements = -1
        self._attendance = commands.WorkerLiveness([])
        """These two are as the other parts last heard them."""
        shards.reach(self.clock)
        self._share_seats()
        self._ask(commands.Inquire())
        self._groups: list[str] = []
        """As the history last heard them."""
        self._end_pass()

    @property
    def world(self) -> World:
        return self._editor.world

    def state_to_seal(self) -> DealerState:
        self._surveys.settle()
        return self.state

    def ends_round(self, entry: Entry) -> bool:
        """Says whether the arbiter decides after this entry.

        An earlier release ruled on each record at once, so each of its last records also ends a round.
        """
        return rounds.ends_round(entry, [(0, self.decides_after), *self.stepwise])

    def apply(self, entries: Sequence[Entry], read: ReadAhead = None) -> Dealt:
        clock, unlabelled_through = self.clock, self.decides_after * self.state.follows_unlabelled
        runs: dict[int, list[bytes]] = {}
        if clock.index >= self.decides_after and not self.stepwise:
            entries, runs = in_runs(entries)
        reached = clock.index
        for entry, before in self._editor.walk(entries, read, unlabelled_through):
            if entry.index != reached + 1:  # Events have come between.
                self._patches.settle()
            if before:
                if before[0] != clock.time or clock.stepped_s:
                    self._note_any_absence(*before)
                    if (step_s := clock.take_step_s()) and entry.index > self.decides_after:
                        self._tell(commands.ClockStep(step_s))
                self._follow(entry)
                for payload in runs.get(entry.index, ()):  # This is only a shorter way, for most entries.
                    clock.index, clock.position = clock.index + 1, clock.position + 1
                    self._change(cast(records.Change, records.unpack_record(payload)))
            elif entry.kind is Kind.MARK and self._control_flags.unseen_stop:
                self._read_mark(entry)
            if not entry.count and self.round_index == entry.index - 1:
                self.round_index = entry.index
            reached = clock.index
        return self._end_pass()

    def set_aside(self, entry: Entry) -> Dealt:
        """Passes an entry that gates have failed to fold, and assumes the worst of it."""
        is_batch, is_unread = entry.kind is Kind.EVENTS, entry.kind is not Kind.TICK and not entry.payload
        if self._editor.salvage(entry) or is_batch or is_unread:
            self.roster.end_sessions()  # Workers read all of it, so they take the evidence afresh.
        self.round_index = entry.index
        if worker := self.roster.workers.get(records.reporter(entry) or ""):
            worker.session = None  # Its report may have withdrawn a vote.
        self._share_attendance()
        if judged := verdict_on(entry):
            self._leave_receipt(judged)
        skip = commands.Skip(entry.first, is_report=bool(worker), has_lost_facts=is_batch and is_unread)
        if self._ask(skip).control_flags.unseen_stop == entry.index:
            self.state.stop_seen_at = 0
            if self._control_flags.is_halted:
                self._shards.tell(commands.ForgetStatuses())
        self._close()
        return self._end_pass()

    def _leave_receipt(self, judged: commands.JudgeOrder) -> None:
        """If an earlier copy of the order has an answer, that one stands."""
        match judged.order:
            case records.Change() | records.Refused(order=records.Change()):
                self._patches.refuse(judged.order, judged.verdict)
            case _:
                self._tell(judged)

    def take_over(self) -> Dealt:
        """For a gate that was rebuilt with no statuses, at a change of rules. It decides nothing."""
        self.state.holdups.await_gateways((one.name for one in self.roster.machines), float(self.clock.time))
        if not self._control_flags.is_halted:
            self._begin_afresh()
            self._tell(commands.Settle(decides=False))
        self._close()
        return self._end_pass()

    def _end_pass(self) -> Dealt:
        self._patches.settle()
        clock, world, dealt, groups = self.clock, self.world, self._editor.take_dealt(), None
        self._patches.tell_verdicts()
        if world.groups != self._groups:
            groups = self._groups = world.groups.copy()
        place = clock.index, clock.position, clock.now, self.round_index, self.has_waiting
        news = dealt.edits, dealt.retractions, dealt.closed_catalogs
        self._arbiter.tell(commands.EndOfPass(*place, world.version, groups, *news, survey=dealt.survey))
        return dealt

    # The other parts

    def _tell(self, command: ArbiterCommand) -> None:
        self._prepare(command)
        self._arbiter.tell(command)

    def _ask(self, command: ArbiterCommand) -> ArbiterReply:
        self._prepare(command)
        arbiter_reply = self._arbiter.ask(command)
        self._control_flags = arbiter_reply.control_flags
        if arbiter_reply.control_flags.is_halted:
            self._shards.tell(commands.Halt(arbiter_reply.vetoed))
        return arbiter_reply

    def _prepare(self, command: ArbiterCommand) -> None:
        """Sees to it that the arbiter has the time, and whatever news it will expect."""
        self._patches.tell_moves()
        if self._arbiter_index != self.clock.index:
            self._arbiter.tell(commands.Advance(self.clock.since(self._arbiter_position)))
            self._arbiter_index, self._arbiter_position = self.clock.index, self.clock.position
        if isinstance(command, commands.Hear | commands.HearAfresh | commands.Skip):
            self._shards.tell(commands.SendNews(with_statuses=not isinstance(command, commands.Skip)))

    def _share_seats(self, are_machines_new: bool = False) -> None:
        if are_machines_new or self._placements != self.roster.placements:
            self._placements, self._attendance = (
                self.roster.placements,
                commands.WorkerLiveness.of(self.roster),
            )
            self._shards.tell(seating := commands.PlacementChanged.of(self.roster))
            self._arbiter.tell(seating)

    def _share_attendance(self) -> None:
        if (attendance := commands.WorkerLiveness.of(self.roster)) != self._attendance:
            self._attendance = attendance
            self._shards.tell(attendance)
            self._arbiter.tell(attendance)

    # Entries

    def _note_any_absence(self, last_time: float, last_steady: float) -> None:
        clock = self.clock
        away_s = (clock.time - last_time) - (clock.steady - last_steady)
        if away_s > RESTORE_S_MIN and clock.index > self.decides_after:
            is_paged = away_s > DOWN_S and clock.index > self.decides_after + 1
            self._tell(commands.Absence(float(last_time), away_s, is_paged))

    def _read_mark(self, entry: Entry) -> None:
        with contextlib.suppress(msgspec.DecodeError):  # Another sort of statement.
            through = msgspec.msgpack.decode(entry.payload, type=Mark).through
            if through >= self._control_flags.unseen_stop and not self.state.stop_seen_at:
                self.state.stop_seen_at = self.clock.position

    def _follow(self, entry: Entry) -> None:
        record = records.unpack_record(entry.payload) if entry.holds_record else None
        if entry.kind is Kind.TICK and entry.payload:
            self._tell(commands.NewEra(entry.payload.hex()))
        if entry.index <= self.decides_after and isinstance(record, records.Join | records.Report):
            record = None  # Those votes were cast under other rules.
        if self.ends_round(entry):
            self._end_round(record)
            self.round_index = entry.index
        elif record:
            self._take(record)

    def _take(self, record: records.Record) -> None:
        """Does what is due at a record's own position, and keeps the rest for the round's end."""
        self.has_waiting = True
        match record:
            case records.Report():
                self._hear_report(record)
            case records.Change():
                self._change(record)
            case records.Refused(order=records.Change()):
                self._patches.refuse(record, OrderAnswer(error=record.code, message=record.message))
            case records.Heartbeats():
                self.state.holdups.hear(record, self.world, float(self.clock.time))
            case records.Join():
                self.roster.join(record, self.clock)
                self._share_seats()
                self._share_attendance()
            case records.Request():
                self._shards.tell(commands.Requested(Need(record.kind, record.target)))
                self._waiting.append(self._vouched(record))
            case records.Setting(value=str()) if records.role_of(record.name) == sites.ROLE:
                self._waiting.append(self._with_free_prefix(record))
            case records.Configure():
                self._configure(record)
            case records.Enlist():
                if self._ask(commands.JudgeOrder(record, None)).is_obeyed:
                    self._enlist(record)
            case _:
                self._waiting.append(record)

    def _vouched(self, request: records.Request) -> records.Record:
        try:
            return vouched(request, self.world, self._shards.ask)
        except InvalidInput as error:
            answer = refusal(error)
            code = answer.error or "invalid"
            return records.Refused(request, code, answer.message, key=request.key, author=request.author)

    def _with_free_prefix(self, order: records.Setting) -> records.Record:
        """Refuses a new site whose prefix begins a name of the site with no name."""
        site = sites.name_in(order.name)
        if site in self._control_flags.site_names or not (
            name := name_under_prefix(self.world.topology, site)
        ):
            return order
        cause = f"the prefix {site}/ begins {name!r}, which is of the site with no name: choose another name"
        return records.Refused(order, "invalid", cause, key=order.key, author=order.author)

    def _hear_report(self, report: records.Report) -> None:
        worker = self.roster.hear(report, self.clock)
        if self._control_flags.is_halted:
            return
        heading = report.worker, report.session, report.seq, report.prefix
        if worker and (report.proposals or report.withdrawals):
            proposals = [self._checked(said) if said.cause else said for said in report.proposals]
            self._shards.tell(commands.Votes(records.Report(*heading, report.withdrawals, proposals)))
        self._waiting.append(records.Report(*heading, recoveries=report.recoveries))

    def _checked(self, said: records.Proposal) -> records.Proposal:
        """A vote may blame any service, and a shard knows only its own."""
        is_known = said.cause and said.cause.could_explain(said.need.target, self.world)
        return said if is_known else replace(said, cause=None)

    # A round's end

    def _end_round(self, record: records.Record | None) -> None:
        self._do_chores()
        retraction = None
        if isinstance(record, records.NewGeneration):
            # The rest of this round may be lost, so the part that is left must not cancel an action that ran.
            self._begin_generation(record)
        elif record:
            # This record has no bearing on those before it. And a policy may move partitions to another
            # shard, so they must have no untold news.
            if self.has_waiting or isinstance(record, records.Configure):
                self._rule_on_waiting()
            if isinstance(record, records.Retract):
                retraction = self._retract(record)
            else:
                self._take(record)
        self._rule_on_waiting()
        if retraction:  # By now the arbiter has heard of any recovery that came just before it.
            arbiter_reply = self._ask(commands.Inquire(ended=True))
            asked = commands.Undermined(retraction, arbiter_reply.ended, arbiter_reply.retractions)
            self._tell(commands.Hindsight(self._shards.ask(asked)))
        if self._control_flags.is_halted:
            self._stay_halted_or_resume()
        if not self._control_flags.is_halted:
            self._tell(commands.Settle(decides=self.clock.index > self.decides_after))
        self._close()
        self._shards.after_round()

    def _do_chores(self) -> None:
        state, control_flags, before, now = (
            self.state,
            self._control_flags,
            self.state.chores_steady,
            self.clock.steady,
        )
        state.chores_steady, is_new_second = now, before // 1 != now // 1
        is_short = is_new_second and self.roster.give_up_on_silent(self.clock)
        if is_short or before // PLACE_EVERY_S != now // PLACE_EVERY_S:
            self.roster.place(self.world.groups, self.clock)
            self._share_seats()
        if is_new_second and control_flags.is_halted and not control_flags.fails_while_halted:
            self._shards.tell(commands.LookForRecoveries())  # A new series' healthy run moves nothing.
        self._surveys.follow_round(state.chores_time)
        chores, may_hurry = (
            commands.Chores(before, state.stop_seen_at),
            state.is_backed_up and not control_flags.is_halted,
        )
        if may_hurry and extra_turns.are_due(state.chores_time, self.clock, self.roster):
            self._give_extra_turns(self._ask(chores).open_slots)
        else:
            self._tell(chores)
        state.chores_time = float(self.clock.time)
        if state.stop_seen_at:
            state.stop_seen_at, self._control_flags = 0, replace(control_flags, unseen_stop=0)
        self.world.topology.former.expire(self.clock.time)

    def _give_extra_turns(self, open_slots: int) -> None:
        if turns := extra_turns.count(open_slots, len(self.world.targets["service"])):
            self._shards.tell(commands.ExtraTurns(turns))
            self._lasting.note("noted.extra_turns", self.clock.position, turns)

    def _rule_on_waiting(self) -> None:
        waiting, self._waiting, self.has_waiting = self._waiting, [], False
        self._share_attendance()
        order = waiting[-1] if waiting else None
        if not isinstance(order, records.Setting | records.Follow):
            self._tell(commands.Hear(waiting))
            return
        is_obeyed = self._ask(commands.Hear(waiting)).is_obeyed
        if is_obeyed and isinstance(order, records.Setting) and order.name == "reasoner":
            self.roster.end_sessions()  # A worker learns of it when it joins.
            self._share_attendance()

    def _close(self) -> None:
        self._patches.note_accepted()
        self._tell(commands.Close(state_diff.encode_rows(self._lasting.take())))

    def _stay_halted_or_resume(self) -> None:
        self._shards.tell(commands.HaltedRound())
        self._shards.tell(commands.ForgetStatuses())
        if self._ask(commands.StayHaltedOrResume()).control_flags.is_halted:
            return
        if self._control_flags.fails_while_halted:
            arbiter_reply = self._ask(commands.Inquire(awaited=True))
            unwatched = commands.Unwatched(arbiter_reply.awaited, list(arbiter_reply.retractions.values()))
            self._tell(commands.Hindsight(self._shards.ask(unwatched)))
        self.roster.end_sessions()  # Each worker then gives its votes again.
        self._share_attendance()
        self._begin_afresh()

    def _begin_afresh(self) -> None:
        """Has the shards work out every status anew and tell the arbiter, when they have no watches."""
        arbiter_reply = self._ask(commands.Inquire(in_play=True, awaited=True))
        for command in (
            commands.ExamineAll(),
            commands.Retell(arbiter_reply.in_play),
            commands.AwaitRecoveries(arbiter_reply.awaited),
        ):
            self._shards.tell(command)
        self._tell(commands.HearAfresh())

    # Orders

    def _begin_generation(self, order: records.NewGeneration) -> None:
        before = self._control_flags.generation
        arbiter_reply = self._ask(commands.StartGeneration(order, self.world.catalog.ever_named()))
        if arbiter_reply.control_flags.generation > before and order.machines:
            self.roster.workers.clear()
            self._enlist(records.Enlist(order.machines))

    def _enlist(self, enlist: records.Enlist) -> None:
        self.roster.enlist(enlist, self.clock)
        self.roster.place(self.world.groups, self.clock)
        self._share_seats(are_machines_new=True)
        self._lasting.note("noted", "machines", self.roster.machines)

    def _retract(self, order: records.Retract) -> Retraction | None:
        """Returns what it has retracted."""
        try:
            retraction, verdict = retractions.resolve(order, self.world), None
        except InvalidInput as error:
            retraction, verdict = None, refusal(error)
        if not (self._ask(commands.JudgeOrder(order, verdict, retraction)).is_obeyed and retraction):
            return None
        self._editor.retract(retraction)
        self._lasting.note("noted.effects", self.clock.position, Effect(retraction))
        return retraction

    # Edits

    def _change(self, change: records.Change) -> None:
        self.has_waiting, flags = True, self._control_flags
        if self._patches.take(change, flags, must_stand=self.clock.index <= self.decides_after):
            if self._placements != self.roster.placements:
                self._share_seats()
            if flags.is_halted:
                self._shards.reach(self.clock)
                self._ask(commands.Inquire())  # A veto counts from when its target left.

    def _configure(self, order: records.Configure) -> None:
        try:
            verdict, patch = self._vet(order)
        except InvalidInput as error:
            verdict, patch = refusal(error), None
        arbiter_reply = self._ask(commands.JudgeOrder(replace(order, patch=b"", room=None), verdict))
        if verdict or not arbiter_reply.is_obeyed:
            return
        self._edit(order, patch)
        self._shards.tell(commands.Retell(arbiter_reply.in_play))
        self.state.survey = None  # It may be of another policy, and a new one is taken now.
        self._editor.end_configuring(order)
        if order.founders:
            self._enlist(records.Enlist(order.founders))

    def _vet(self, order: records.Configure) -> tuple[OrderAnswer | None, Patch | None]:
        """Returns the answer if there is nothing to do, and otherwise the order's patch."""
        world = self.world
        if order.refusal:
            return OrderAnswer(error=order.refusal[0], message=order.refusal[1]), None
        if not (order.policy or order.patch):
            return OrderAnswer(unchanged=True, version=order.in_force_at), None
        if order.replaces != world.version:
            cause = f"the configuration is now at version {world.version}"
            raise Refusal(
                "conflict", f"{cause}, so nothing was applied: compare with that one, and try again"
            )
        patch = records.unpack_patch(order.patch) if order.patch else None
        world.check(order.policy or world.policy, patch or Patch())
        if order.room:
            if not world.catalog.is_empty:
                raise Refusal("conflict", "the cluster has an inventory already")
            world.vet_growth(order.policy or world.policy, order.room.added)
        check_sites(patch or Patch(), self._control_flags)
        return None, patch

    def _edit(self, order: records.Configure, patch: Patch | None) -> None:
        clock, policy, numbering, has_freed = self.clock, order.policy, None, False
        if policy:
            has_freed = self._editor.follow_policy(policy)
            self._tell(commands.Adopt(policy, is_founding=bool(order.founders or order.room)))
        if patch:
            numbering = self._patches.apply(patch, order.room)
            self._share_seats()
        self._lasting.note("noted.effects", clock.position, Effect(None, numbering, has_freed))
        encoded = records.encoded_patch(order.patch) if patch else b""
        self._editor.dealt.edits.append(Edit(clock.position, clock.time, policy, encoded))
