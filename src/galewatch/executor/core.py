"""What an executor does next. No IO: the gate's view and the time in, records and calls out.

Invariants:
- It calls `execute` only after it has seen its own incarnation's claim in the committed log, and at most
  once for each claim. An incarnation lives only in memory, so replaying the log calls nothing.
- It never takes silence for failure. Another executor's attempt is settled with the target, and only after
  that intent has committed.
"""

from dataclasses import dataclass
from typing import Literal

import xxhash

from galewatch.actuators.base import Attempt, Outcome
from galewatch.cluster.config import ZONES, Machine
from galewatch.gate.actions import Act
from galewatch.gate.api import Work
from galewatch.gate.records import Claim, Result

TURN_S = 0.5
"""Executors take turns, so that an action usually costs one claim and not one for each zone."""
RESEND_S = 1.0
RENEW_S = 2.0
"""A claimant says this often that it is still at work."""
ABANDONED_AFTER_S = 6.0
EXECUTE_PATIENCE_S = 10.0
"""A call that has not returned by then stays open, and its attempt is settled beside it."""
SETTLE_EVERY_S = 1.0
UNKNOWN_SETTLE_EVERY_S = 30.0
UNSENT_BACKOFF_MAX_S = 8.0
CALLS_IN_FLIGHT_MAX = 1024


@dataclass(frozen=True)
class Call:
    verb: Literal["execute", "settle"]
    attempt: Attempt
    ticket: int


@dataclass
class Job:
    act: Act
    heard: float
    """When the log last said anything of this action."""
    due: float
    ticket: int = 0
    """Counts this executor's claims on the action, so that one claim never licenses two calls."""
    executed: bool = False
    executing_since: float | None = None
    settling: bool = False
    result: Result | None = None
    """Learnt from the target, and not yet seen to take effect."""
    renewed: float = 0


class Executor:
    def __init__(self, machine: Machine, incarnation: str) -> None:
        self._machine, self._incarnation = machine, incarnation
        self._jobs: dict[str, Job] = {}
        self._zones: list[int] = []
        self._tickets = self._calling = 0

    @property
    def actions(self) -> list[str]:
        return list(self._jobs)

    def turn_s(self, key: str) -> float:
        """How long this machine leaves a piece of work to the other zones."""
        zone, zones = self._machine.zone, self._zones
        turn = (
            (zones.index(zone) + xxhash.xxh32_intdigest(key.encode())) % len(zones)
            if zone in zones
            else ZONES
        )
        return TURN_S * turn

    def see(self, work: Work, now: float) -> None:
        self._zones = work.zones
        if work.whole:
            listed = {act.id for act in work.acts}
            self._jobs = {action: job for action, job in self._jobs.items() if action in listed}
        for act in work.acts:
            job = self._jobs.get(act.id)
            if act.finished is not None:
                self._jobs.pop(act.id, None)
            elif job is None or (job.act.attempt, job.act.releases) != (act.attempt, act.releases):
                backoff_s = min(2.0 ** (act.attempt + act.releases - 3), UNSENT_BACKOFF_MAX_S) if job else 0
                self._tickets += 1
                self._jobs[act.id] = Job(act, now, now + self.turn_s(act.id) + backoff_s, self._tickets)
            else:
                # An announcement of settling is no sign of life from the claimant.
                job.heard = job.heard if act.settling and not job.act.settling else now
                job.act = act

    def step(self, now: float) -> tuple[list[Claim | Result], list[Call]]:
        records: list[Claim | Result] = []
        calls: list[Call] = []
        for job in self._jobs.values():
            step = self._next(job, now)
            if isinstance(step, Call):
                if step.verb == "execute":
                    job.executing_since = now
                else:
                    job.settling = True
                self._calling += 1
                calls.append(step)
            elif step is not None:
                records.append(step)
        return records, calls

    def _next(self, job: Job, now: float) -> Claim | Result | Call | None:
        act, ticket = job.act, self._ticket(job)
        ours = act.claimant == ticket
        if ours and not job.executed:
            job.executed, job.renewed = True, now
            # Whoever is settling it has been told that it may void this attempt, or give it up as unknown.
            if not act.settling:
                return Call("execute", _attempt(act), job.ticket)
            job.result, job.due = Result(act.id, act.attempt, ticket, "unsent"), now
        if ours and act.state == "claimed" and not job.result and now - job.renewed >= RENEW_S:
            job.renewed = now
            return Result(act.id, act.attempt, ticket, "running")
        executing = job.executing_since is not None
        if (
            job.settling
            or now < job.due
            or (executing and now - (job.executing_since or 0) < EXECUTE_PATIENCE_S)
        ):
            return None
        if job.result is not None and not _has_taken_effect(job.result, act):
            job.due = now + RESEND_S
            return job.result
        if act.state == "pending":
            if act.approve_by is not None or self._calling >= CALLS_IN_FLIGHT_MAX:
                return None
            job.due = now + RESEND_S
            return Claim(act.id, act.attempt, ticket, act.releases)
        if not ours and now - job.heard < ABANDONED_AFTER_S + self.turn_s(act.id):
            return None
        if act.state == "claimed" and (executing or not ours) and not act.settling:
            job.due = now + RESEND_S
            return Claim(act.id, act.attempt, ticket, act.releases, to_settle=True)
        job.due = now + (UNKNOWN_SETTLE_EVERY_S if act.state == "unknown" else SETTLE_EVERY_S)
        return Call("settle", _attempt(act), job.ticket)

    def learn(self, call: Call, outcome: Outcome, now: float) -> None:
        self._calling -= 1
        job = self._jobs.get(call.attempt.id)
        if job is None or job.ticket != call.ticket:
            return
        if call.verb == "execute":
            job.executing_since, job.due = None, now + SETTLE_EVERY_S / 2
        else:
            job.settling = False
        told = None if (call.verb, outcome) == ("settle", Outcome.UNSENT) else _TOLD.get(outcome)
        if told is None:
            return
        result = Result(job.act.id, job.act.attempt, self._ticket(job), told)
        unlogged = job.result is not None and not _has_taken_effect(job.result, job.act)
        if not _has_taken_effect(result, job.act) and not (unlogged and told == "unknown"):
            job.result, job.due = result, now

    def _ticket(self, job: Job) -> str:
        return f"{self._machine.name}/{self._incarnation}/{job.ticket}"


_TOLD: dict[Outcome, Literal["done", "failed", "refused", "void", "unsent", "unknown"]] = {
    Outcome.DONE: "done",
    Outcome.FAILED: "failed",
    Outcome.REFUSED: "refused",
    Outcome.VOID: "void",
    Outcome.UNSENT: "unsent",
    Outcome.CANNOT_SETTLE: "unknown",
}


def _has_taken_effect(result: Result, act: Act) -> bool:
    """The other results end the job, so while the job lasts they have not."""
    if result.outcome == "unknown":
        return act.state == "unknown"
    return result.outcome == act.never_ran


def _attempt(act: Act) -> Attempt:
    return Attempt(act.id, act.attempt, act.fence, act.kind, act.target, act.params)
