"""Folds events and votes, and at each step says which needs' levels have changed.

Events only mark needs as due. Levels are worked out at steps, one for each control record, so the result does
not depend on how many entries arrive together.
"""

import zlib
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from galewatch_compat.release_0_5_0.cluster.config import ZONES
from galewatch_compat.release_0_5_0.evidence import premises, redeploys
from galewatch_compat.release_0_5_0.evidence.observations import Observations, Observed
from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.gate.levels import QUIET, Batch, Level, Silence
from galewatch_compat.release_0_5_0.gate.partition.polls import Electorate, Poll, count
from galewatch_compat.release_0_5_0.gate.records import Proposal, Report, Withdrawal
from galewatch_compat.release_0_5_0.gate.roster import Roster, Worker, group_of, replica_name
from galewatch_compat.release_0_5_0.gate.support import VOTE_LASTS_S, Vote
from galewatch_compat.release_0_5_0.gate.timers import NEVER, Timers, soonest
from galewatch_compat.release_0_5_0.policy.topology import Touched
from galewatch_compat.release_0_5_0.policy.world import Need, World

HOSTS_EVERY_S = 1.0
SILENCE_EVERY_S = 10.0
PROOF_EVERY_S = 60.0
RUN_EVERY_S = 1.0
"""For a need that waits for a newer run. The fold says nothing of more samples of the same."""
SUMMARY_CHARACTERS_MAX = 500

_NO_POLL = Poll()


def _proof_wait_s(need: Need) -> float:
    """Each target has its own. A whole fleet begins unheard, and must not be read again in one step."""
    return PROOF_EVERY_S * (1 - zlib.crc32(need.target.encode()) / 2**33)


class PartitionState(msgspec.Struct):
    observed: Observed
    polls: dict[Need, Poll] = {}
    due: list[Need] = []
    silent_hosts: list[str] = []
    sessions: dict[str, str] = {}
    time: float = 0
    edited_at: dict[str, int] = {}


class Partition:
    """It reads the clock and the roster, which follow from the log alone, and changes neither."""

    def __init__(self, world: World, clock: Clock, roster: Roster, saved: PartitionState | None) -> None:
        self._clock, self._roster = clock, roster
        self.polls = saved.polls if saved else {}
        self._due = set(saved.due if saved else ())
        """Needs whose evidence must be read again."""
        self._voted: set[Need] = set()
        """Needs whose votes must be counted again in this step."""
        self._silent_hosts = set(saved.silent_hosts if saved else ())
        self._sessions = saved.sessions if saved else {}
        self._time = saved.time if saved else 0.0
        """Of the last step. The clock may be further on than the events that are being folded."""
        self._edited_at = saved.edited_at if saved else {}
        """Where each kind of action last changed its meaning."""
        self._is_following = False
        """A patch is being applied. Only an event is a recovery."""
        self.timers = Timers(self.polls)
        self.asked: set[Need] = set()
        """Needs whose round or mood the replicas have yet to hear of."""
        self.seen = Observations(world, self)
        if saved:
            self.seen.restore(saved.observed)

    def save(self) -> PartitionState:
        due, silent_hosts = sorted(self._due), sorted(self._silent_hosts)
        return PartitionState(
            self.seen.save(), self.polls, due, silent_hosts, self._sessions, self._time, self._edited_at
        )

    def poll(self, need: Need) -> Poll:
        return self.polls.get(need, _NO_POLL)

    # Inputs

    def moved(self, series: int, position: int) -> None:
        if self.seen.changed_at(series) != position:
            return  # A run has begun or broken, which matters only to the replicas.
        self._due.update(redeploys.needs_doubted(series, self.seen))
        for need in self.seen.world.needs_reading(series):
            self.examine(need)
            poll = None if self._is_following else self.polls.get(need)
            if poll and not poll.told.has_gone and premises.has_recovered(need, self.seen, self._time):
                self.polls[need] = replace(poll, went_at=position)

    def examine(self, need: Need) -> None:
        """Puts a need's level into the next batch, unless the arbiter has it."""
        self._due.add(need)

    def hear(self, report: Report, worker: Worker) -> None:
        for withdrawal in report.withdrawals:
            if withdrawal.need in self.polls and (replica := self._replica(withdrawal, worker)):
                self._vote(withdrawal.need, replica, None)
        for said in report.proposals:
            is_current = said.reasoned_at >= self._edited_at.get(said.need.kind, 0)
            if is_current and (replica := self._replica(said, worker)):
                vote = Vote(
                    replica,
                    report.worker,
                    report.session,
                    self._clock.position,
                    said.act,
                    said.params,
                    said.call,
                    said.reasoned_at,
                    min(said.began, self._clock.time),
                    said.after,
                    said.round,
                    said.summary[:SUMMARY_CHARACTERS_MAX],
                )
                self._vote(said.need, replica, vote)
                if self._has_seen_more(said):
                    self._due.add(said.need)

    def _has_seen_more(self, said: Proposal) -> bool:
        """Whether its replica may have been waiting for quiet samples, of which the fold says nothing."""
        if symptoms := self.poll(said.need).told.symptoms:
            return symptoms.dated < said.dated_from
        return self.seen.world.policy.actions[said.need.kind].undoes is not None

    def _replica(self, said: Proposal | Withdrawal, worker: Worker) -> str | None:
        """None unless this worker runs a replica that has a seat on the need."""
        brief = self.seen.world.brief(said.need)
        if brief is None or (said.second and said.second not in brief.deciders[1:]):
            return None
        group = said.second or brief.deciders[0]
        return replica_name(group, worker.machine.zone) if group in worker.groups else None

    def _vote(self, need: Need, replica: str, vote: Vote | None) -> None:
        poll = self.poll(need)
        votes = {name: other for name, other in poll.votes.items() if name != replica}
        self.polls[need] = replace(poll, votes=votes | {replica: vote} if vote else votes)
        self._voted.add(need)

    def follow_policy(self, world: World) -> None:
        """Votes on the kinds of action that it changes are void, even those still on their way."""
        changed, position = world.changed_kinds(self.seen.world), self._clock.position
        self.seen.follow_policy(world, position)
        self._edited_at = {
            k: position if k in changed else self._edited_at.get(k, 0) for k in world.policy.actions
        }
        for need, poll in self.polls.items():
            if need.kind in changed:
                self.polls[need] = replace(poll, votes={})
        self._due.update(self.polls)
        for series in self.seen.notable():
            self._due.update(world.needs_reading(series))
        self._time = 0

    def follow(self, touched: Touched) -> None:
        """A need with no poll is quiet, and stays so unless the evidence says that its series moved."""
        self._is_following = True
        self.seen.follow(touched, self._clock.position, self._clock.time)
        self._is_following = False
        for need in self.seen.world.needs_on_all(touched.targets) if self.polls else ():
            if poll := self.polls.get(need):
                self._due.add(need)
                if poll.told.symptoms is None:
                    # If this makes its premises hold, a prefix from before it does not show them.
                    self.polls[need] = replace(poll, patched_at=self._clock.position)

    # The step

    def step(self) -> Batch:
        batch, before, time = Batch(), self._time, self._clock.time
        self._time = time
        if (sessions := self._roster.sessions(self._clock)) != self._sessions:
            self._sessions = sessions
            self._voted.update(need for need, poll in self.polls.items() if poll.votes)
        self._due.update(self.timers.due(time))
        due, voted = self._with_undos(self._due), self._voted
        self._due, self._voted = set(), set()
        for need in sorted(due | voted):
            if level := self._recount(need, reads=need in due):
                batch.levels[need] = level
        if before // HOSTS_EVERY_S != time // HOSTS_EVERY_S:
            batch.silent_hosts = self._hosts_gone_or_back()
        if before // SILENCE_EVERY_S != time // SILENCE_EVERY_S:
            batch.silence = self._silence()
        return batch

    def _with_undos(self, needs: Iterable[Need]) -> set[Need]:
        """An undo's premises may hold from the start, with no sample of its own to say so."""
        undos = self.seen.world.undos
        pairs = (Need(undos[kind], target) for kind, target in needs if kind in undos)
        return {*needs, *(need for need in pairs if need not in self.polls)}

    def _recount(self, need: Need, reads: bool) -> Level | None:
        """The need's level, if the arbiter should hear of it."""
        old, time = self.poll(need), self._time
        brief = self.seen.world.brief(need)
        if brief is None:
            self.polls.pop(need, None)
            return QUIET
        level = self._read(need, old) if reads else replace(old.told, tally=None)
        if reads:
            old = self._follow_absence(need, old, level)
            level = replace(level, went_at=old.went_at)
        lasting = {
            replica: vote
            for replica, vote in old.votes.items()
            if time - vote.began < VOTE_LASTS_S and group_of(replica) in brief.deciders
        }
        poll = replace(old, votes=lasting)
        if poll.dismissals and (level.has_gone or level.went_at != old.told.went_at):
            poll = replace(poll, dismissals=0, review_at=NEVER)
        if lasting or poll.mood != "waiting":
            began = level.symptoms.began if level.symptoms else None
            poll, tally = count(poll, began, self._electorate(brief.deciders), time)
            level = replace(level, tally=tally if level.symptoms else None)
        if (poll.round, poll.mood) != (old.round, old.mood):
            self.asked.add(need)
        is_news, awaits_run = level != old.told, poll.absent_since < NEVER
        if level.is_quiet and not lasting and not awaits_run:
            self.polls.pop(need, None)
            if poll.round:
                self.asked.add(need)
            return level if is_news else None
        changes = [poll.review_at, *(vote.began + VOTE_LASTS_S for vote in lasting.values())]
        if reads and not level.is_quiet:
            changes += (
                self.seen.next_silence(one, time) for _, series, _ in brief.premises for one in series
            )
            if not level.symptoms and premises.awaits_proof(need, self.seen, time):
                changes.append(time + _proof_wait_s(need))
        if level.repeats or awaits_run:
            changes.append(time + RUN_EVERY_S)
        wake_at = soonest(time, *changes)
        # A timer that is still to come is early enough. Moving it at each recount would only fill the heap.
        wake_at = min(wake_at, old.wake_at) if old.wake_at > time else wake_at
        told = QUIET if level.is_quiet else level
        self.polls[need] = replace(poll, told=told, wake_at=wake_at)
        self.timers.changed(need, old.wake_at)
        return level if is_news else None

    def _read(self, need: Need, poll: Poll) -> Level:
        seen, time, went_at = self.seen, self._time, poll.went_at
        notices = premises.notices_for(need, seen)
        if symptoms := premises.symptoms(need, seen, time):
            because, stated_at = premises.explaining_fact(need, seen)
            changed_at, repeats = max(stated_at, poll.patched_at), tuple(redeploys.repeats(need, seen, time))
            return Level(symptoms, False, went_at, False, because, changed_at, notices, repeats)
        if premises.has_gone(need, seen, time):
            return Level(went_at=went_at, notices=notices)
        return Level(None, False, went_at, premises.is_blind(need, seen, time), notices=notices)

    def _follow_absence(self, need: Need, poll: Poll, level: Level) -> Poll:
        """An edit that takes a symptom away is no recovery, but the samples after it can be one.

        They change no state, so the fold would never tell, and a veto would block the next incident.
        """
        if not level.has_gone:
            return poll if poll.absent_since == NEVER else replace(poll, absent_since=NEVER)
        if not poll.told.has_gone and poll.went_at == poll.told.went_at:
            return replace(poll, absent_since=self._time)
        if poll.absent_since < NEVER and premises.has_gone(need, self.seen, self._time, poll.absent_since):
            return replace(poll, absent_since=NEVER, went_at=self._clock.position)
        return poll

    def _electorate(self, deciders: list[str]) -> Electorate:
        workers = [self._roster.workers[name] for name in self._sessions]
        alive = [sum(group in worker.groups for worker in workers) for group in deciders]
        return Electorate(ZONES * len(deciders), sum(alive), alive[0], self._sessions)

    def _hosts_gone_or_back(self) -> dict[str, bool]:
        """A host that will have fallen silent by the next look counts as silent now."""
        ahead_s = min(HOSTS_EVERY_S, self.seen.world.policy.unknown_after_s / 10)
        before, self._silent_hosts = self._silent_hosts, self.seen.silent_hosts(self._time + ahead_s)
        return {host: host in self._silent_hosts for host in sorted(before ^ self._silent_hosts)}

    def _silence(self) -> Silence:
        seen, lost = self.seen, []
        for series in sorted(seen.lost_firing(self._time)):
            signal = seen.world.signal_of(series) or ""
            of = seen.world.policy.signals[signal].of
            lost.append((signal, seen.world.subject_name(series, "service" if of == "instance" else of)))
        return Silence(seen.silence(self._time), lost)
