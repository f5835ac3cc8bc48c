"""One member of the log, as a state machine that does no IO once it has started.

A driver gives it inputs (`tick`, `receive`, requests, and the ends of disk work), and after any number of
them calls `take_work` and does what that says. The server and the simulator are two such drivers.

Together, members keep Raft's guarantees: one leader in a term; logs that agree on an entry agree on all
before it; and a committed entry is on a majority of disks and in the log of every later leader.
"""

import math
import random
from collections.abc import Sequence

import msgspec

from galewatch.cluster.config import Machine, parse_lineage
from galewatch.errors import InvalidInput
from galewatch.log import messages
from galewatch.log.archive_setting import change_in
from galewatch.log.entries import Entry, FrameBatch, Kind, LogStatus
from galewatch.log.ledger import joined, orders
from galewatch.log.ledger.basis import Basis, can_join
from galewatch.log.ledger.ledger import Members
from galewatch.log.messages import LogEnd, Message
from galewatch.log.raft.absences import PeerAbsences
from galewatch.log.raft.admission import PendingWrite
from galewatch.log.raft.census import EntryCensus
from galewatch.log.raft.election import Election
from galewatch.log.raft.follower import Follower, Relay
from galewatch.log.raft.health import MemberHealth, describe
from galewatch.log.raft.leader import Leader, is_news
from galewatch.log.raft.link_race import Race
from galewatch.log.raft.rejoin import Rejoin
from galewatch.log.raft.state import ClockSource, MemberState
from galewatch.log.raft.upkeep import Chore, Outcome, Upkeep
from galewatch.log.requests import Answer, Declined
from galewatch.log.segment import Segment, Span
from galewatch.log.settings import PAYLOAD_BYTES_MAX, LogSettings
from galewatch.log.storage.disk import Disk
from galewatch.log.storage.store import Job, Store
from galewatch.log.storage.witness import Witness


class Work(msgspec.Struct):
    messages: list[tuple[str, Message]]
    answers: list[tuple[int, Answer]]
    """Each after the number that its request was given."""
    job: Job | None
    """Run it, then call `job_done`."""
    chore: Chore | None
    """Call it, then pass what it returns to `chore_done`."""
    rest_s: float
    """Unless other inputs come first, call `wake` after this time, which may be infinite."""


class Member:
    def __init__(
        self,
        name: str,
        cluster: str,
        founders: list[Machine],
        disk: Disk,
        witness_disk: Disk,
        clock: ClockSource,
        rng: random.Random,
        settings: LogSettings,
        successors: Sequence[str] = (),
    ) -> None:
        """Those of `founders` that hold the log are the members until the log itself says otherwise.

        `successors` are other machines that are known to have become members since.
        """
        self.store = Store(disk, Witness(witness_disk, name, cluster), cluster, settings)
        self.state = MemberState(name, founders, self.store, clock, rng, settings)
        self._rejoin = Rejoin(self.state, not parse_lineage(cluster)[1], successors)
        self._election = Election(self.state, self._rejoin)
        self._relay = Relay(self.state)
        self._race = Race(self.state)
        self.census = EntryCensus(self.state, self._rejoin.incarnation)
        self._upkeep = Upkeep(self.state, disk, self.census)
        self._health = MemberHealth(self.state, self.census, self._upkeep)
        self._absences = PeerAbsences(self.state)
        self._role: Leader | Follower = Follower(self.state)
        self._role_term = self.state.term
        self._tick_due_at = self.state.now + settings.beat_s

    @property
    def leads(self) -> bool:
        return isinstance(self._role, Leader)

    @property
    def commit_overdue_s(self) -> float:
        """How long it has waited for a commit, beyond the time that its uncommitted entries take to send."""
        return self._role.commit_overdue_s if isinstance(self._role, Leader) else math.inf

    @property
    def awaits_replies(self) -> bool:
        return isinstance(self._role, Leader) and self._role.awaits_replies

    @property
    def times(self) -> tuple[float, float] | None:
        """The log time and the steady time that an entry would get now, if this member leads."""
        return self._role.times if isinstance(self._role, Leader) else None

    @property
    def agreed_time(self) -> float:
        """For dating evidence, or 0 if this member does not lead or has yet to hear a majority's clocks.

        It is never after log time. Unlike that, it falls back as soon as fast clocks are put right.
        """
        state, times = self.state, self.times
        if not (times and state.wall_clock()):
            return 0.0
        return min(times[0], state.median_wall_clock()) + state.clock.monotonic() - state.now

    @property
    def median_time(self) -> float:
        """The same with no cap, for what other systems judge by their clocks. Log time can lose an outage."""
        state = self.state
        if not (self.times and state.wall_clock()):
            return 0.0
        return state.median_wall_clock() + state.clock.monotonic() - state.now

    @property
    def members(self) -> Members:
        return self.state.members if self._rejoin.done else self._rejoin.members

    @property
    def absences(self) -> dict[str, float]:
        """In an upgrade it names nobody, since members are then down on purpose, and may go back."""
        return self._absences.seconds if self.store.ledger.may_join else {}

    @property
    def ready(self) -> bool:
        return self._rejoin.done and self.state.keeping_up

    @property
    def is_current(self) -> bool:
        """Whether its ledger is up to date. Unlike `ready`, this also holds while full disks halt the log."""
        return self.ready or (self._rejoin.done and self._role.lacks_no_commit)

    def status(self) -> LogStatus:
        state = self.state
        self._read_clock()
        leader = state.leader if state.hears_leader or state.keeping_up else None
        return LogStatus(
            self.ready,
            leader,
            state.term,
            self.store.ledger.head,
            self.waiting_for(),
            self._health.troubles(),
            self.census.fewest_copies(),
            self.store.reserve.free_bytes,
            retention=self.store.ledger.retention,
            expired=self.store.expired,
            disk_days_left=self._health.disk_days_left,
            is_after_0_9=self.store.ledger.may_join,
        )

    def has_expired(self, span: Span) -> bool:
        horizon = self.store.expired
        return span.start <= (horizon.index if span.count is None else horizon.position)

    def read(self, span: Span) -> list[Entry] | Segment | None:
        """Committed entries, possibly none yet; or the sealed segment to read them from; or None if it is
        missing.
        """
        entries = self.store.tail.read(span, self.store.commit_index)
        return self.store.sealed_segments.starting(span) if entries is None else entries

    def has_news(self, span: Span) -> bool:
        """Whether `read` is worth a reader's while. One that follows the log has no use for the first events
        of a round until the rest has come, unless they are as much as it asked for."""
        tail, commit = self.store.tail, self.store.commit_index
        if span.count is not None or span.start <= tail.base_index:
            return self.read(span) != []
        if span.start > commit:
            return False
        ready = tail.take(span.start - 1, commit, span.max_bytes)
        return ready[-1].index < commit or any(map(is_news, reversed(ready)))

    def append(
        self,
        request: int,
        kind: Kind,
        payload: bytes,
        batches: Sequence[FrameBatch] = (),
        basis: Basis | None = None,
        is_modest: bool = False,
        is_hurried: bool = False,
        is_eager: bool = False,
    ) -> bool:
        """Returns False if it only joins others that wait for a round, so that there is no work to take."""
        check_append(kind, payload, batches)
        record_type, records = _records_in(kind, payload, basis)
        leader = self._leader_for(request)
        came_at = self.state.now
        write = PendingWrite(request, kind, payload, batches, basis, came_at, is_modest, record_type, records)
        return leader is None or leader.append(write, is_hurried, is_eager)

    def book(
        self, work_s: dict[str, float], is_spent: bool = False, key: str | None = None
    ) -> float | Declined:
        self._read_clock()
        if not isinstance(self._role, Leader):
            return self._not_leading()
        return self._role.ration.book(work_s, self.state.now, is_spent, key)

    def barrier(self, request: int) -> bool:
        """Returns False if it only joins others that wait for a heartbeat."""
        leader = self._leader_for(request)
        return leader is None or leader.read(request)

    def replace(self, old: str, new: Machine, abandons: Machine | None = None) -> bool | Declined:
        """Ask again until it returns True.

        Once started, a replacement goes on by itself, under any leader.
        """
        self._read_clock()
        return (
            self._role.replace(old, new, abandons) if isinstance(self._role, Leader) else self._not_leading()
        )

    def begin_generation(self, ended: int, cause: str, above: int) -> Declined | None:
        self._read_clock()
        if not isinstance(self._role, Leader):
            return self._not_leading()
        self._role.begin_generation(ended, cause, above)
        return None

    def hand_over(self) -> None:
        self._read_clock()
        if isinstance(self._role, Leader):
            self._role.hand_over()

    def tick(self) -> float:
        """Returns how soon to call it again."""
        state, settings = self.state, self.state.settings
        self._read_clock()
        # While this process was not running it could hear nobody, which says nothing about the others.
        stall_s = state.now - self._tick_due_at - settings.beat_s
        if stall_s > 0:
            (self._role if isinstance(self._role, Leader) else self._election).excuse(stall_s)
        self._rejoin.tick()
        if isinstance(self._role, Leader):
            if self._role.needs_a_higher_term:
                self._follow()
                self._election.stand(has_led=True)
            elif self._role.has_quorum():
                self._role.tick()
            else:
                self._follow()
        elif self._rejoin.admitted:
            self._election.tick()
            self._relay.tick()
        self.census.tick()
        self._upkeep.tick()
        self._health.tick()
        self._absences.tick()
        self._settle_role()
        if isinstance(self._role, Leader):
            rest_s = settings.beat_s * max(1, math.ceil(self._role.idle_s / settings.beat_s - 0.01))
        elif self._rejoin.done and state.now - state.leader_heard_at < settings.calm_beat_s:
            rest_s = settings.calm_beat_s
        else:
            rest_s = settings.beat_s
        self._tick_due_at = state.now + rest_s
        return rest_s

    def wake(self) -> None:
        """The time that the last work allowed for rest has passed."""
        self._read_clock()

    def receive(self, message: Message) -> None:
        self._read_clock()
        self._absences.hear(message)
        match message:
            case messages.Inquiry():
                self.state.send(message.sender, self._on_inquiry(message))
            case messages.InquiryReply():
                self._election.on_starts(message.starts)
                self._rejoin.on_report(message)
            case messages.Forward():
                self._on_forward(message)
            case messages.HeldEntries():
                self.census.on_holdings(message)
            case messages.WantPiece():
                self._upkeep.on_want(message)
            case messages.Piece():
                self._upkeep.on_piece(message)
            case messages.Markers():
                self._upkeep.on_markers(message)
            case messages.Scrub():
                self._upkeep.on_scrub(message)
            case _ if self._rejoin.admitted:
                self._receive_raft(message)
            case _:
                self._rejoin.note_caller(message.sender)
        self._settle_role()

    def job_done(self) -> None:
        self._read_clock()
        self.store.job_done(self.state.now)
        self._settle_role()
        if isinstance(self._role, Follower) and self._rejoin.admitted:
            self._role.acknowledge()

    def job_found_disk_full(self) -> None:
        self.store.full = True

    def chore_done(self, outcome: Outcome) -> None:
        self._read_clock()
        self._upkeep.chore_done(outcome)

    def found_damage(self, segment: Segment, reason: str) -> None:
        self._upkeep.discard(segment, reason)

    def take_work(self) -> Work:
        state, rest_s = self.state, math.inf
        if isinstance(self._role, Leader):
            self._role.advance()
            rest_s = self._role.rest_s
        self._relay.advance()
        job, chore = self.store.take_job(state.now), self._upkeep.take_chore()
        return Work(state.take_messages(), state.requests.take_answers(), job, chore, rest_s)

    def _on_inquiry(self, inquiry: messages.Inquiry) -> messages.InquiryReply:
        if self._rejoin.starts.witness(inquiry.incarnation) and isinstance(self._role, Leader):
            self._role.on_restart(inquiry.sender)
        self._election.on_starts([inquiry.incarnation])
        self._rejoin.note_caller(inquiry.sender)
        return self._rejoin.report(inquiry)

    def _on_forward(self, forward: messages.Forward) -> None:
        state, inner = self.state, forward.message
        if forward.to != state.name:
            state.send(forward.to, messages.Forward(state.name, state.term, forward.to, inner))
        elif isinstance(inner, messages.Inquiry):
            report = self._on_inquiry(inner)
            state.send(forward.sender, messages.Forward(state.name, state.term, inner.sender, report))
        else:
            self.receive(inner)

    def _receive_raft(self, message: Message) -> None:
        state = self.state
        acknowledged = message.durable if isinstance(message, messages.AppendAccepted) else 0
        self._rejoin.note_seen(message.sender, LogEnd(message.term, acknowledged))
        if message.term > state.term:
            self.store.promise(message.term, None)
            self._election.withdraw()
            self._follow()
        match message:
            case messages.RequestVote():
                self._election.on_vote_request(message)
            case messages.RequestRelay():
                self._relay.on_follow(message)
            case messages.Heartbeat() if message.term < state.term:
                self._reply_to_heartbeat(message.sender, 0)  # Our term tells it that it has been replaced.
            case _ if message.term < state.term:
                pass
            case messages.Vote():
                self._election.on_vote(message)
            case messages.TakeOver():
                if message.trial_s:
                    state.on_trial_until, state.trial_s = state.now + message.trial_s, message.trial_s
                self._election.stand()
            case messages.Challenge():
                self._race.on_challenge(message)
            case messages.LinkProbe():
                self._race.on_link_probe(message)
            case messages.LinkProbeReply():
                self._race.on_landed(message)
            case (
                messages.AppendAccepted()
                | messages.AppendRejected()
                | messages.HeartbeatReply()
                | messages.Won()
            ):
                if isinstance(self._role, Leader):
                    self._role.on_reply(message)
            case messages.Heartbeat() | messages.Append() | messages.Install():
                self._receive_entries(message)

    def _receive_entries(self, message: messages.Heartbeat | messages.Append | messages.Install) -> None:
        state, follower, commit_index = self.state, self._role, self.store.commit_index
        relayed = not isinstance(message, messages.Heartbeat) and message.relayed
        if isinstance(follower, Leader):
            if not relayed:
                raise AssertionError(f"{state.name} and {message.sender} both lead term {state.term}")
            return
        if not relayed:
            state.leader, state.leader_heard_at = message.sender, state.now
            self._election.on_leader_heard()
        if isinstance(message, messages.Append):
            follower.on_append(message)
        elif isinstance(message, messages.Install):
            follower.on_install(message)
        else:
            if follower.on_heartbeat(message):
                self._reply_to_heartbeat(message.sender, message.round)
            self._relay.on_heartbeat(message.source)
        if relayed and not isinstance(message, messages.Heartbeat):
            self._relay.on_relayed(message.sender, self.store.commit_index > commit_index, message.behind_s)

    def _reply_to_heartbeat(self, to: str, answered: int) -> None:
        state = self.state
        stuck, short = self.store.stuck(state.now), self.store.short_of_room
        fit = self._rejoin.done and not self.store.stalled(state.now) and not short
        # This matters only once nothing but marks commits. Any sooner, the census may not show who is full.
        is_halted = not state.keeping_up or state.now - state.advanced_at >= state.settings.ready_s
        reaches_room = is_halted and self.census.reaches_room
        whole = fit and self.ready and self.census.whole
        heading = state.name, state.term, answered, state.clock.time()
        about_itself = stuck, fit, whole, short, reaches_room, self.store.slow(state.now)
        is_after_0_9, is_spent = True, self.store.reserve.is_nearly_spent
        state.send(to, messages.HeartbeatReply(*heading, *about_itself, state.now, is_after_0_9, is_spent))

    def _settle_role(self) -> None:
        state = self.state
        if not self._rejoin.admitted:
            self._election.withdraw()
        if self._role_term != state.term or (self.leads and not self._rejoin.admitted):
            self._follow()
        if self._election.won:
            self._election.withdraw()
            state.leader = state.name
            self._role = Leader(state, self.census, self._election.restored)

    def _follow(self) -> None:
        state = self.state
        if isinstance(self._role, Leader):
            self._role.resign()
            self._election.on_leader_heard()
        state.leader = None
        self._role, self._role_term = Follower(state), state.term

    def _leader_for(self, request: int) -> Leader | None:
        self._read_clock()
        if isinstance(self._role, Leader):
            return self._role
        self.state.requests.answer(request, self._not_leading())
        return None

    def _not_leading(self) -> Declined:
        return Declined(f"{self.state.name} does not lead")

    def waiting_for(self) -> str | None:
        state = self.state
        if self.store.short_of_room:
            return "space: its disk is full"
        if self.store.stalled(state.now):
            return "its disk, which has stalled"
        if reason := self._rejoin.waiting_for():
            return reason
        if not self.ready:
            return (
                f"entries to commit under {state.leader}"
                if state.hears_leader
                else "a majority to elect a leader"
            )
        if obtainable := self.census.obtainable:
            return f"its peers' copies of entries {describe(obtainable)}"
        if not self.census.whole:
            unheard = ", ".join(self.census.unheard) or "its peers"
            return f"word from {unheard} about entries {describe(self.census.missing)}, which it lacks"
        return None

    def _read_clock(self) -> None:
        self.state.read_clock()


def _records_in(kind: Kind, payload: bytes, basis: Basis | None) -> tuple[bytes | None, Sequence[bytes]]:
    """Returns the type of a write's records, and those of them that may be joined with other writes'."""
    if kind == Kind.RECORD:
        record_type = orders.record_type(payload)
        return record_type, (payload,) if can_join(record_type, basis) else ()
    if kind != Kind.RECORDS:
        return None, ()
    records = joined.unpack(payload).payloads
    types = set(map(orders.record_type, records))
    if len(types) != 1 or not can_join(record_type := types.pop(), basis):
        raise InvalidInput("records that are sent joined must be of one routine type, and rest on no names")
    return record_type, records


def check_append(kind: Kind, payload: bytes, batches: Sequence[FrameBatch]) -> None:
    if len(payload) > PAYLOAD_BYTES_MAX:
        raise InvalidInput(f"an entry of {len(payload):,} bytes is over the limit of {PAYLOAD_BYTES_MAX:,}")
    if kind in (Kind.TICK, Kind.MEMBERS):
        raise InvalidInput(f"only the leader itself appends a {kind.name} entry")
    if kind == Kind.ARCHIVE:
        change_in(payload)  # Every member's ledger will have to read it.
    if bool(batches) != (kind == Kind.EVENTS):
        raise InvalidInput("events come in one or more batches, and a record in none")
    for batch in batches:
        if not 0 <= batch.count < 1 << 32:
            raise InvalidInput("a batch's count must be from 0 to 2**32 - 1")
