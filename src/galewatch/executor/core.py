"""What an executor does next. No IO: the gate's view and the time in, records and calls out.

Invariants:
- It calls `execute` only after it has seen its own incarnation's claim in the committed log, and at most
  once for each claim. An incarnation lives only in memory, so replaying the log calls nothing.
- It never takes silence for failure. Another executor's attempt is settled with the target, and only after
  that intent has committed.
- Every call about an attempt goes to the actuator that its claim names, whatever the setting is by then.
- It neither takes nor keeps work for an actuator that it cannot use, so that work falls to another machine.
- An abort does not depend on the claimant, which may never hear of it. If the action goes on, each executor
  tells the target itself. Nor does it depend on the log, which takes no claim while its disks are full.
  Nor on the gates, if it is for a stop, which the log takes without them.
- It believes that an attempt never ran only if the target's record is older than the attempt.
- Lost entries may hold later attempts than the log knows. It settles each in turn, until one is not void.
- An action waits for a rate-limited actuator unclaimed, so that the gate checks it when its turn has come.
  An abort that the target has yet to answer waits in no queue.
"""

import math
from collections import Counter
from collections.abc import Callable, Container
from dataclasses import dataclass, replace
from typing import Literal

import msgspec
import xxhash

from galewatch.actuators.base import BLOCKED, ActuatorReply, Attempt, Outcome
from galewatch.actuators.credentials import place_of
from galewatch.actuators.fence import given_at
from galewatch.actuators.receivers.messages import shorten
from galewatch.cluster.config import ZONES, Machine
from galewatch.evidence.premises import AGENT
from galewatch.executor.actuator_queue import QueuedCall, QueueGrants
from galewatch.executor.call_limits import CallLimits
from galewatch.gate.records import Claim, Learnt, Result
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.work import ExecutorWork
from galewatch.policy.sites.names import site_of

TURN_S = 0.5
"""Executors take turns, so that an action usually costs one claim and not one for each zone."""
RESEND_S = 1.0
RENEW_S = 2.0
"""A claimant says this often that it is still at work."""
ABANDONED_AFTER_S = 6.0
EXECUTE_PATIENCE_S = 10.0
"""A call that has not returned by then stays open, and its attempt is settled beside it."""
ABORT_PATIENCE_S = 3.0
"""An abort waits no longer than this for the records that should come before it."""
SETTLE_EVERY_S = 1.0
UNKNOWN_SETTLE_EVERY_S = 30.0
POLL_YIELDS_S = 60.0
"""A queued question about a running attempt gives way to other calls for this long, and then takes turns."""
RETRY_BACKOFF_MAX_S = 8.0
TARGET_WAIT_MAX_S = 60.0
CALLS_IN_FLIGHT_MAX = 2048
"""No more than an actuator has connections for, or calls would be claimed only to time out unsent."""
NOTE_MAX = 500
VIEW_LAG_S = 3.0
"""The most by which its idea of the log's time is behind, just after a call has checked for new orders."""

Verb = Literal["execute", "settle", "abort"]


@dataclass(frozen=True)
class ActuatorCall:
    verb: Verb
    attempt: Attempt
    actuator: str
    ticket: int
    reason: str = ""
    """For an abort."""
    is_unlogged: bool = False
    """An abort that went ahead of its claim to settle. Its answer decides nothing."""
    forestalls: bool = False
    """An unlogged abort that only voids another executor's late call. The usual abort still follows."""
    epoch: int = 0
    """This is the queue's epoch in which the call was granted, or 0 if it waited in no queue."""
    queue: str = ""
    """This is the setting whose rate it counts against."""


@dataclass
class ExecutorJob:
    act: ActionRecord
    heard: float
    """When an executor was last known to be at work on this action."""
    due: float
    ticket: int = 0
    """Counts this executor's claims on the action, so that one claim never licenses two calls."""
    executed: bool = False
    executing_since: float | None = None
    asking: Verb | None = None
    """The settle or abort that is in flight."""
    answer_lost: bool = False
    """The latest settle or abort told us nothing."""
    started: bool = False
    deferred: str | None = None
    """The words with which the target turned the attempt away for now."""
    result: Result | None = None
    """Learnt from the target, and not yet seen to take effect."""
    note: str = ""
    """What the target last said of its progress, until that has been sent to the log."""
    renewed: float = 0
    abort_heard: float = math.inf
    abort_due: float = 0
    abort_answered: bool = False
    """The target has answered an abort from this executor."""
    forestalled: bool = False
    void_through: int = 0
    """For an action that may hide attempts: the last that the target has called void."""
    called: float = -math.inf
    """When this executor last had an answer about it."""
    is_queued: bool = False
    rests_until: float = -math.inf
    """Only news can give it anything to do before then. In a storm that is so of nearly every job."""

    @property
    def attempt(self) -> int:
        """The number of the attempt to ask the actuator about, past any that are known to be void."""
        return max(self.act.attempt, self.void_through + 1)

    def awaits_answer(self, now: float) -> bool:
        return self.executing_since is not None and now - self.executing_since < EXECUTE_PATIENCE_S


class Executor:
    def __init__(self, machine: Machine, incarnation: str) -> None:
        self._machine, self._incarnation = machine, incarnation
        self._jobs: dict[str, ExecutorJob] = {}
        self._zones: list[int] = []
        self._settings: set[str] = set()
        self._setting_for: Callable[[str, str], str] = lambda kind, target: ""
        self._sites: Container[str] = ()
        self._tickets = 0
        self._calling = Counter[str]()
        """By actuator, so that calls which hang at one site keep none from another."""
        self._log_offset_s = 0.0
        """The log's time, less `now`."""
        self.limits = CallLimits(machine.name)

    @property
    def actions(self) -> list[str]:
        return list(self._jobs)

    @property
    def actuators(self) -> dict[str, set[str]]:
        """The settings, and the former ones at which an attempt is unfinished.

        Each has the settings to which the kinds of its unfinished attempts go now.
        """
        found: dict[str, set[str]] = {setting: set() for setting in self._settings}
        for job in (job for job in self._jobs.values() if not job.act.off_limits):
            found.setdefault(self._actuator_of(job.act), set()).add(
                self._setting_for(job.act.kind, job.act.target)
            )
        return {setting: its - {""} for setting, its in found.items() if setting}

    @property
    def has_running(self) -> bool:
        """Whether a stop would abort anything."""
        return any(map(_is_running, self._jobs.values()))

    @property
    def showing_loss(self) -> ActionRecord | None:
        """An action whose refusal has shown that the log must begin a new generation."""
        return next((job.act for job in self._jobs.values() if job.act.ends_generation is not None), None)

    def hear_start(self, attempt: Attempt) -> None:
        """Notes that the target has begun an attempt, though the call that sent it is still open."""
        job = self._jobs.get(attempt.id)
        if job and job.executing_since is not None and job.act.attempt == attempt.attempt:
            job.started, job.rests_until = True, -math.inf

    def hear_grants(self, actuator: str, grants: QueueGrants, now: float) -> None:
        for action in self.limits.hear_grants(actuator, grants, now):
            self._jobs[action].rests_until = -math.inf

    def hear_stop(self, reason: str, now: float) -> None:
        """Aborts every running job, for a new stop that is in the log and that no gate has told of."""
        for job in filter(_is_running, self._jobs.values()):
            job.act, job.due = msgspec.structs.replace(job.act, abort=reason), now
            job.rests_until = -math.inf

    def turn(self, key: str, tries: int = 0) -> int:
        """How many other zones get a piece of work before this one. Each try starts with another."""
        zone, zones = self._machine.zone, self._zones
        if zone not in zones:
            return ZONES
        return (zones.index(zone) + xxhash.xxh32_intdigest(key.encode()) - tries) % len(zones)

    def see(self, work: ExecutorWork, now: float) -> None:
        self._zones, self._log_offset_s = work.zones, work.time - now
        self._settings, self._setting_for = set(work.actuators.values()), work.actuator_for
        self._sites = work.sites or ()
        if work.whole:
            listed = {act.id for act in work.acts}
            for action in self._jobs.keys() - listed:
                self._drop(action)
        for act in work.acts:
            job = self._jobs.get(act.id)
            if act.finished is not None:
                self._drop(act.id)
            elif job is None or (job.act.attempt, job.act.releases) != (act.attempt, act.releases):
                # A claim that comes back unsent goes round all the zones before anyone waits longer.
                rounds = act.attempt - 1 + act.releases // ZONES
                backoff_s = min(2.0 ** min(rounds - 2, 16), RETRY_BACKOFF_MAX_S)
                backoff_s = backoff_s if job and act.state == "pending" else 0
                self._tickets += 1
                self.limits.withdraw(act.id)
                self._jobs[act.id] = ExecutorJob(act, now, now + self._turn_s(act) + backoff_s, self._tickets)
            else:
                # The gate also tells of an action that has not changed, and of orders about it.
                if (act.claimant, act.reported_position) != (job.act.claimant, job.act.reported_position):
                    job.heard = now
                if job.act.state == "pending" and act.claimant not in (None, self._claimant(job)):
                    self.limits.withdraw(act.id)  # Any grant was for the claim that another has won.
                if act.abort and (not job.act.abort or act.settling > job.act.settling):
                    job.due = now
                job.act, job.rests_until = act, -math.inf
                job.result = None if job.result and _has_taken_effect(job.result, act) else job.result

    def _drop(self, action: str) -> None:
        self._jobs.pop(action, None)
        self.limits.withdraw(action)

    def step(self, now: float, usable: Container[str]) -> tuple[list[Claim | Result], list[ActuatorCall]]:
        """`usable` holds the actuators that this machine can reach."""
        records: list[Claim | Result] = []
        calls: list[ActuatorCall] = []
        self.limits.advance(now)
        for job in [job for job in self._jobs.values() if job.rests_until <= now]:
            self._leave_queue(job)
            step = self._next(job, now, self._actuator_of(job.act) in usable)
            if isinstance(step, ActuatorCall):
                if step.verb == "execute":
                    job.executing_since = now
                else:
                    job.asking = step.verb
                self._calling[step.actuator] += 1
                calls.append(step)
            elif step is not None:
                records.append(step)
            else:
                job.rests_until = self._end_of_rest(job, now)
        return records, calls

    def rest_s(self, now: float) -> float:
        """Returns how long `step` will have nothing to do, unless there is news."""
        return min((job.rests_until for job in self._jobs.values()), default=math.inf) - now

    def still_wants(self, call: ActuatorCall) -> bool:
        """Asked before a call, and again before each of its effects. A call that had none is `UNSENT`."""
        job = self._jobs.get(call.attempt.id)
        if job is None or job.ticket != call.ticket or job.act.off_limits:
            return False
        # Whoever is settling it has been told that it may void this attempt, or give it up as unknown.
        if call.verb == "execute" and job.act.settling:
            return False
        if call.verb == "execute" and not self.limits.may_send(call.queue, call.epoch):
            return False
        return call.verb == "abort" or not job.act.abort

    def learn(self, call: ActuatorCall, reply: ActuatorReply, now: float) -> None:
        self._calling[call.actuator] -= 1
        if reply.is_throttled:
            self.limits.note_throttled(call.queue, call.epoch, min(reply.wait_s, TARGET_WAIT_MAX_S), now)
        job = self._jobs.get(call.attempt.id)
        if job is None or job.ticket != call.ticket:
            return
        job.rests_until, job.called = -math.inf, now
        if (
            reply.outcome is Outcome.VOID
            and job.deferred is None
            and reply.remembers_s < self._age_s(job, now)
        ):
            reply = ActuatorReply(
                Outcome.CANNOT_SETTLE, "the target's record began after this attempt was sent"
            )
        outcome, note, was_lost = reply.outcome, shorten(reply.note, NOTE_MAX), job.answer_lost
        if call.verb == "abort":
            job.abort_due = now + max(ABORT_PATIENCE_S, min(reply.wait_s, TARGET_WAIT_MAX_S))
        job.abort_answered |= reply.refused_abort and not call.forestalls
        if call.is_unlogged:
            job.asking = None if job.asking == call.verb else job.asking
            job.abort_answered |= not call.forestalls and outcome not in (Outcome.LOST, Outcome.UNSENT)
            return
        if call.verb == "execute":
            job.executing_since, job.due = None, now + SETTLE_EVERY_S / 2
            job.deferred = note if outcome is Outcome.DEFERRED else None
        else:
            job.asking = None if job.asking == call.verb else job.asking
            job.answer_lost = outcome in (Outcome.LOST, Outcome.UNSENT)
            outcome = Outcome.LOST if job.answer_lost else outcome  # `UNSENT` was only about the question.
            job.abort_answered |= call.verb == "abort" and not job.answer_lost
            job.answer_lost &= not reply.is_throttled  # Another machine would fare no better.
            if outcome is Outcome.CANNOT_SETTLE and job.awaits_answer(now):
                return  # The call itself may yet answer in time.
            if not job.started and job.act.may_run_despite(outcome, call.attempt.attempt):
                job.void_through, job.due = max(job.void_through, call.attempt.attempt), now
                return
        job.due = max(job.due, now + min(reply.wait_s, TARGET_WAIT_MAX_S))
        job.started |= outcome is Outcome.RUNNING
        if outcome is Outcome.RUNNING and not note and (job.note or job.act.note).startswith(BLOCKED):
            note = "it is running"  # The log takes an empty note to mean that nothing has changed.
        # Each note looks like a sign of life, so a machine that is getting no answers logs only its first.
        if note and not (was_lost and job.answer_lost):
            job.note = "" if note == job.act.note else note
        result = self._result_of(job, call.attempt.attempt, replace(reply, outcome=outcome, note=note))
        if result is None or _has_taken_effect(result, job.act):
            return
        # The call to execute may have answered while the question was on its way, and it knows better.
        if not (job.result and result.outcome in ("unknown", "started")):
            job.result, job.due = result, now

    def _age_s(self, job: ExecutorJob, now: float) -> float:
        """The longest ago that its attempt can have been sent."""
        act = job.act
        since = act.waiting_since if act.may_hide_attempts else act.claimed_at
        return now + self._log_offset_s + VIEW_LAG_S - since

    def _next(self, job: ExecutorJob, now: float, usable: bool) -> Claim | Result | ActuatorCall | None:
        act, ours = job.act, job.act.claimant == self._claimant(job)
        if act.off_limits or act.ends_generation is not None:
            return None
        if act.abort:
            job.abort_heard = min(job.abort_heard, now)
        if ours and not job.executed:
            if not (act.abort or self.limits.ramp_allows(self._actuator_of(act), now)):
                return None
            job.executed, job.renewed = True, now
            return self._call(job, "execute")
        if usable and not ours and self._may_be_unsent(job, now):
            job.forestalled = True
            return replace(self._call(job, "abort"), is_unlogged=True, forestalls=True)
        if usable and self._abort_is_overdue(job, now, ours):
            return replace(self._call(job, "abort"), is_unlogged=True)
        if job.result is None and job.started and job.executing_since is not None and not act.started:
            job.result, job.due = self._result_of(job, act.attempt, ActuatorReply(Outcome.RUNNING)), now
        if job.result is not None:
            if now < job.due:
                return None
            job.due = now + RESEND_S
            return job.result
        executing, awaits_answer = job.executing_since is not None, job.awaits_answer(now)
        # A call that stays open may be hanging, so after a while only answers to questions show progress.
        at_work = ours and (awaits_answer or (usable and not job.answer_lost))
        if act.state == "claimed" and (at_work or job.note) and now - job.renewed >= RENEW_S:
            job.renewed, note, job.note = now, job.note, ""
            return Result(act.id, act.attempt, self._claimant(job), "running", note)
        if not usable or now < job.due:
            return None
        if act.state == "pending":
            may_claim = act.approve_by is None and self._calling[self._actuator_of(act)] < CALLS_IN_FLIGHT_MAX
            if not may_claim:
                self.limits.withdraw(act.id)
            return self._claim(job, now) if may_claim and self._has_grant(job, now) else None
        verb: Verb = "abort" if act.abort else "settle"
        if job.asking == verb or (awaits_answer and not act.abort):
            return None
        left_alone_since = job.heard if job.abort_answered else min(job.heard, job.abort_heard)
        if not ours and now - left_alone_since < ABANDONED_AFTER_S + self._turn_s(act):
            return None
        if act.state == "claimed" and (executing or not ours) and not act.settling:
            return self._claim(job, now, to_settle=True)
        if (verb == "settle" or job.abort_answered) and not self._has_grant(job, now):
            return None
        job.due = now + (UNKNOWN_SETTLE_EVERY_S if act.state == "unknown" else SETTLE_EVERY_S)
        return self._call(job, verb)

    def _has_grant(self, job: ExecutorJob, now: float) -> bool:
        """Says whether the job's next call may go. If not, the job now waits in its actuator's queue."""
        act = job.act
        if not self.limits.is_queued(queue := self._queue_of(act)):
            return True
        is_poll = job.started or act.started or act.state == "unknown"
        is_overdue = is_poll and now - job.called >= POLL_YIELDS_S
        age = job.called + self._log_offset_s if is_poll else act.number
        claim = f"{act.attempt}/{act.releases}" if act.state == "pending" else self._machine.name
        job.is_queued = not self.limits.has_grant(queue, QueuedCall(is_poll, age, act.id, claim, is_overdue))
        return not job.is_queued

    def _leave_queue(self, job: ExecutorJob) -> None:
        """The job takes its place again in the same step, if it still has a call to make."""
        if job.is_queued:
            job.is_queued = False
            self.limits.withdraw(job.act.id, keeps_grant=True)

    def _end_of_rest(self, job: ExecutorJob, now: float) -> float:
        """Returns until when `step` may skip a job that has nothing to do now.

        Only a job that is queued, or in one of a claimed action's usual waits, may be skipped.
        """
        act = job.act
        if job.is_queued:
            return now + RESEND_S
        if act.state != "claimed" or act.abort or job.result or job.note:
            return -math.inf
        if act.claimant != self._claimant(job):
            return job.heard + ABANDONED_AFTER_S
        if job.executing_since is not None and job.awaits_answer(now):
            return min(job.renewed + RENEW_S, job.executing_since + EXECUTE_PATIENCE_S)
        return -math.inf

    def _may_be_unsent(self, job: ExecutorJob, now: float) -> bool:
        """Its claimant has not reacted to an abort, and so may be paused with the call still in hand."""
        act = job.act
        is_untouched = act.state == "claimed" and not (act.started or act.settling or job.forestalled)
        return is_untouched and now >= job.abort_heard + TURN_S + self._turn_s(act)

    def _abort_is_overdue(self, job: ExecutorJob, now: float, ours: bool) -> bool:
        if job.act.state != "claimed" or job.abort_answered or job.asking == "abort":
            return False
        if job.result and job.result.outcome != "started":  # It has ended, or the target cannot be told.
            return False
        patience_s = ABORT_PATIENCE_S + (0 if ours else ABANDONED_AFTER_S + self._turn_s(job.act))
        return now >= max(job.abort_heard + patience_s, job.abort_due)

    def _result_of(self, job: ExecutorJob, attempt: int, reply: ActuatorReply) -> Result | None:
        outcome, note = reply.outcome, reply.note
        if outcome is Outcome.VOID and (job.started or job.act.started):
            outcome, note = Outcome.CANNOT_SETTLE, "the target started it, and later said that it had not"
        elif job.deferred is not None and not (job.started or job.act.may_hide_attempts):
            # It did not run, but only a void allows another attempt.
            if outcome in (Outcome.FAILED, Outcome.CANNOT_SETTLE):
                outcome = Outcome.REFUSED
            note = job.deferred
        if not (told := _TOLD.get(outcome)):
            return None
        conflict = "other" if job.started else reply.conflict  # The log may not have heard of its start.
        return Result(job.act.id, attempt, self._claimant(job), told, note, reply.is_fenced, conflict)

    def _claim(self, job: ExecutorJob, now: float, *, to_settle: bool = False) -> Claim:
        act, job.due = job.act, now + RESEND_S
        return Claim(
            act.id, act.attempt, self._claimant(job), act.releases, to_settle, self._actuator_of(act)
        )

    def _call(self, job: ExecutorJob, verb: Verb) -> ActuatorCall:
        act = job.act
        attempt = Attempt(
            act.id,
            job.attempt,
            act.fence,
            act.kind,
            act.target,
            act.params,
            act.known_bad,
            act.templates,
            act.by != AGENT,
            act.verb,
            act.decided_at or given_at(act.fence),
            act.undoes,
            act.undone,
            act.undone_params,
            act.item,
            act.ailed_ts or math.inf,
            act.cluster,
            site_of(act.target, self._sites),
        )
        actuator, queue = self._actuator_of(act), self._queue_of(act)
        epoch = self.limits.use_grant(queue, act.id)
        return ActuatorCall(verb, attempt, actuator, job.ticket, act.abort, epoch=epoch, queue=queue)

    def _queue_of(self, act: ActionRecord) -> str:
        """An attempt that began under earlier credentials counts against its actuator's present rate."""
        own, present = self._actuator_of(act), self._setting_for(*act.need)
        return present if own == present or place_of(own) == place_of(present) else own

    def _actuator_of(self, act: ActionRecord) -> str:
        return act.actuator if act.actuator and act.state != "pending" else self._setting_for(*act.need)

    def _claimant(self, job: ExecutorJob) -> str:
        return f"{self._machine.name}/{self._incarnation}/{job.ticket}"

    def _turn_s(self, act: ActionRecord) -> float:
        return TURN_S * self.turn(act.id, act.attempt - 1 + act.releases)


_TOLD: dict[Outcome, Learnt] = {
    Outcome.DONE: "done",
    Outcome.RUNNING: "started",
    Outcome.FAILED: "failed",
    Outcome.OVERRULED: "overruled",
    Outcome.REFUSED: "refused",
    Outcome.VOID: "void",
    Outcome.UNSENT: "unsent",
    Outcome.CANNOT_SETTLE: "unknown",
}


def _is_running(job: ExecutorJob) -> bool:
    return job.act.state != "pending" and not (job.act.abort or job.act.off_limits)


def _has_taken_effect(result: Result, act: ActionRecord) -> bool:
    """Says whether the action's record shows this result already, or never will.

    The results not named here end the job, so while the job lasts they have not taken effect.
    """
    if act.may_run_despite(result.outcome, result.attempt):
        return True
    if result.outcome in ("void", "refused", "unsent") and act.started:
        return act.state == "unknown"
    if result.outcome == "unsent" and result.incarnation != act.claimant:
        return True
    if result.outcome == "started":
        return act.started and act.state != "unknown"
    if result.outcome == "unknown":
        return act.state == "unknown"
    return result.outcome == act.never_ran
