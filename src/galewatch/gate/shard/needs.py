"""The needs of a shard's targets: their votes, and which of their statuses have changed at each step.

Events and votes only mark needs as due. Statuses are worked out at steps, so the result does not depend on
how many entries arrive together.

Invariant: a healthy target has no watch and no timer. The premises of its undos hold all the while, and only
the arbiter knows if there is anything to undo. So an undo's status is told whenever its evidence changes, or
that of the action which it undoes, and is then forgotten here. The arbiter keeps those that matter.
The exception is a need with items, whose watch stays to remember those that have fired.
"""

from functools import partial
from itertools import filterfalse
from typing import Protocol

from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import UNKNOWN
from galewatch.evidence.deploys.updates import backlog
from galewatch.evidence.observations import Observations
from galewatch.evidence.premises import Premises
from galewatch.gate.need_status import QUIET, NeedStatus, Persistence
from galewatch.gate.shard.item_statuses import NOTHING, Recalled
from galewatch.gate.shard.polls import Dismissal, EligibleVoters, Poll
from galewatch.gate.shard.watches import NeedWatch, is_recovery, lacks_a_run
from galewatch.gate.support import ReplicaVote, VoteTally
from galewatch.gate.timers import NEVER, Timers, soonest
from galewatch.policy.partitions import partition_of
from galewatch.policy.world import Need

PROOF_EVERY_S = 60.0
"""For an undo that waits for a sign of life after an alert has resolved."""
RUN_EVERY_S = 1.0
"""For a need that waits for a newer run. Samples that change no state are not announced."""
RUN_EVERY_S_MAX = 10.0
BLIND_EVERY_S = 30.0
"""For a silent target. It may report again with values between the thresholds, which change no state."""
VANISHED_EVERY_S_MAX = 300.0
"""For an item that has gone silent. If it comes back healthy beside others, that changes no state."""
TURN_WITHIN_S = 300.0
"""For the reading that a repeated notice calls for."""
TIMELY_S = 1.0
"""A sample that is no older than this when it comes speaks of the present."""

_PRESENT = NeedStatus(has_gone=False)


def _next_look_for_a_run(watch: NeedWatch, time: float) -> float:
    """A bad run takes as long as a healthy one, so this misses none."""
    return time + min(max(RUN_EVERY_S, (time - watch.absent_since) / 2), RUN_EVERY_S_MAX)


def _awaits_a_newcomer(found: Premises, watch: NeedWatch) -> bool:
    """Whether an outcome may turn on a new instance's first samples, which change no state."""
    status = watch.told
    if status.items:
        left = (one for one in status.items.values() if one.left_at < NEVER and not one.is_past)
        return found.action.aimed_at == "instance" and any(
            not one.successors or any(it.shows is UNKNOWN for it in one.successors) for one in left
        )
    judged_by = watch.absent_since + found.action.timeout_s + found.action.settling_s
    is_unheard = status.shows is UNKNOWN and all(one.total for one in found.censuses)
    return is_unheard and found.time <= judged_by < NEVER


class ShardContext(Protocol):
    """What it reads of its shard."""

    observations: Observations
    dismissals: dict[Need, Dismissal]
    asked: set[Need]
    undo_kinds: set[str]
    usually_holding: set[str]
    """The undos that wait only for conditions to be clear."""

    @property
    def time(self) -> float: ...

    @property
    def sessions(self) -> dict[str, str]: ...

    def eligible_voters(self, need: Need) -> EligibleVoters: ...


class ShardNeeds:
    def __init__(self, shard: ShardContext, watches: dict[Need, NeedWatch]) -> None:
        self._shard, self.watches, self.timers = shard, watches, Timers(watches)
        self.due: set[Need] = set()
        """Needs whose evidence must be read again."""
        self._voted: set[Need] = set()
        """Needs whose votes must be counted again in this step."""
        self._polled = {need for need, watch in watches.items() if watch.poll.votes}
        """Every need that has votes, and some that have had. Most watches have none."""
        self._retold: set[Need] = set()
        """Needs whose statuses go to the arbiter in this step, whether or not they seem to have changed."""

    # Inputs

    def may_have_gone(self, need: Need, series: int, position: int) -> None:
        """An event has changed one of the need's series, in a way that may end its symptom.

        The symptom may go and come back before the next step, so whether it has gone is asked at once.
        """
        self.due.add(need)
        watch, shard = self.watches.get(need), self._shard
        told = watch.told if watch else self._usual_status(need)
        is_news = not told.has_gone and (watch is None or watch.went_at == told.went_at)
        if is_news and is_recovery(found := Premises(need, shard.observations, shard.time)):
            watch, ts = self._watch(need), shard.observations.newest(series)
            # An alert is called resolved only while it still is, however long ago that began.
            if ts >= shard.time - TIMELY_S or shard.observations.recovery_is_unproven(series, shard.time):
                watch.went(found, position)
            else:
                watch.went(found, position, ts)
                watch.absent_since = shard.time

    def has_awaited_run(self, need: Need) -> bool:
        """Whether a healthy run has come that its watch has yet to look for."""
        watch = self.watches.get(need)
        if watch is None or watch.absent_since == NEVER:
            return False
        return watch.has_awaited_run(Premises(need, self._shard.observations, self._shard.time))

    def confirm_recovery(self, need: Need, position: int) -> None:
        watch = self.watches[need]
        watch.absent_since, watch.went_at, watch.went_ts = NEVER, position, NEVER
        self.due.add(need)

    def repeated(self, need: Need) -> None:
        """A notice has only repeated the version of a rollback's service.

        After a rollback that is a deploy, and may allow another. It never rules one out, so it can wait.
        """
        watch, time = self.watches.get(need), self._shard.time
        if watch and self._turn(need, watch, time) > time:
            self._wake(need, watch, time, watch.turn_at)
        else:
            self.due.add(need)

    def _turn(self, need: Need, watch: NeedWatch, earliest: float) -> float:
        if watch.turn_at == NEVER:
            time, partition = self._shard.time, partition_of("service", need.target)
            ration = "redeploys" if watch.may_be_reverted else "repeats"
            wait_s = self._shard.observations.rations.book(partition, ration, time, TURN_WITHIN_S)
            watch.turn_at = max(earliest, time + wait_s)
        return watch.turn_at

    def requested(self, need: Need) -> None:
        self.due.add(need)
        if self._shard.observations.world.knows(need):
            self._note_support(need, self._watch(need))

    def _note_support(self, need: Need, watch: NeedWatch) -> None:
        """Only the arbiter knows of rollbacks. But there is none that nobody was for, so the services of an
        outage that no deploy caused need not hold up the few that may have been rolled back."""
        is_rollback = self._shard.observations.world.policy.actions[need.kind].reverts_deploy_within_s
        if is_rollback and not watch.may_be_reverted:
            if watch.turn_at < NEVER:
                self.due.add(need)
            watch.may_be_reverted, watch.turn_at = True, NEVER

    def recovered(self, found: Premises, position: int) -> None:
        self._watch(found.need).went(found, position)

    def may_wait(self, need: Need) -> bool:
        """Whether nothing that the arbiter has been told of it would have to be taken back."""
        if (watch := self.watches.get(need)) and not (watch.told.is_quiet and watch.absent_since == NEVER):
            return False
        return need.kind not in self._shard.observations.world.undos

    def await_recovery(self, need: Need, since: float) -> None:
        """For a symptom that was present at this time, of which the evidence may have no memory."""
        self.due.add(need)
        watch = self._watch(need)
        watch.absent_since = max(since, watch.absent_since) if watch.absent_since < NEVER else since

    def retell(self, need: Need) -> None:
        """Sends the need's status to the arbiter in this step, even if it seems unchanged.

        A new policy needs this: for a need with no watch, only the policy implies what the arbiter was told.
        """
        self.due.add(need)
        self._retold.add(need)

    def patched(self, need: Need, position: int) -> None:
        """A patch has touched the target of a need that has a watch.

        A target that has left is forgotten at once, since a new one may have its name by the round's end.
        """
        self.due.add(need)
        if not self._shard.observations.world.knows(need):
            self.drop(need)
            self._retold.add(need)
        elif (watch := self.watches[need]).told.symptoms is None:
            watch.patched_at = position

    def vote(self, need: Need, seat: str, vote: ReplicaVote, dated_from: float) -> None:
        """Records a replica's vote, in place of its last one on this need.

        `dated_from` is how new the samples were that the replica waited for.
        """
        watch = self._watch(need)
        watch.poll.votes.pop(seat, None)
        watch.poll.votes[seat] = vote
        self._polled.add(need)
        self._voted.add(need)
        if vote.act and not watch.may_be_reverted:
            self._note_support(need, watch)
        # Its replica may have been waiting for samples that changed no state, and so were not announced.
        symptoms = watch.told.symptoms
        if symptoms.dated < dated_from if symptoms else need.kind in self._shard.undo_kinds:
            self.due.add(need)

    def withdraw(self, need: Need, seat: str) -> None:
        if (watch := self.watches.get(need)) and watch.poll.votes.pop(seat, None):
            self._voted.add(need)

    def count_again(self, workers: set[str]) -> None:
        """These workers have begun or ceased to vote. Among a hundred that are overloaded, some do so in most
        rounds, so only the polls that this could change are counted."""
        watches, dismissals = self.watches, self._shard.dismissals
        for need in list(self._polled):
            if not (watch := watches[need]).poll.votes:
                self._polled.remove(need)
            elif need in dismissals or watch.poll.depends_on(workers, watch.told.symptoms is not None):
                self._voted.add(need)

    # The step

    def step(self, position: int) -> tuple[dict[Need, NeedStatus], dict[Need, VoteTally | None]]:
        """The statuses and tallies that the arbiter should hear of, as in `News`."""
        due, voted = self.due, self._voted
        if self.timers.next_at <= self._shard.time:
            due.update(filterfalse(self._sleeps_on, list(self.timers.due(self._shard.time))))
        if not (due or voted):
            return {}, {}
        undos = self._shard.observations.world.undos
        due.update([Need(undos[kind], target) for kind, target in due if kind in undos])
        if waiting := self._shard.observations.world.waiting_undos:
            due.update([Need(undo, target) for kind, target in due for undo in waiting.get(kind, ())])
        self.due, self._voted = set(), set()
        statuses, tallies, time, undo_kinds = {}, {}, self._shard.time, self._shard.undo_kinds
        for need in sorted(due | voted):
            told = watch.told if (watch := self.watches.get(need)) else QUIET
            # The arbiter may have dropped an undo's status, and may have voided one that has repeats.
            is_kept = told.symptoms and not (told.repeats or need.kind in undo_kinds or need in self._retold)
            if watch and is_kept and need not in due:
                if self._recount(need, watch, time):
                    tallies[need] = watch.told.tally
            elif status := self._review(need, position, time, need in due):
                if (
                    is_kept
                    and status.symptoms == told.symptoms
                    and replace(told, tally=status.tally) == status
                ):
                    tallies[need] = status.tally
                else:
                    statuses[need] = status
        self._retold.clear()
        return statuses, tallies

    def _sleeps_on(self, need: Need) -> bool:
        """If its timer was only to look for a healthy run, and that has not come: sets the next."""
        watch, shard = self.watches[need], self._shard
        time, told = shard.time, watch.told
        if watch.absent_since == NEVER or not told.is_quiet or watch.looks_at <= time or watch.poll.votes:
            return False
        if need in shard.dismissals or watch.recalled.traces or watch.turn_at < NEVER:
            return False
        if sleeps := lacks_a_run(need, shard.observations, watch.absent_since):
            self._wake(need, watch, time, min(watch.looks_at, _next_look_for_a_run(watch, time)))
        return sleeps

    def _review(self, need: Need, position: int, time: float, reads: bool) -> NeedStatus | None:
        shard = self._shard
        if not shard.observations.world.knows(need):
            self.drop(need)
            return QUIET
        watch = self._watch(need)
        told, poll = watch.told, watch.poll
        found = Premises(need, shard.observations, time) if reads else None
        if found and found.notices:
            watch.turn_at = watch.turn_at if watch.turn_at > time else NEVER
            backlog.hurry_if_failing(need, shard.observations)
        status = watch.read(found, position, self._recalled(found)) if found else told
        if need in shard.dismissals and (
            status.has_gone or status.went_at != told.went_at or status.is_of_another_version(told)
        ):
            del shard.dismissals[need]
        tally, counts_at = self._count(need, poll, status, time, reads)
        if tally is not status.tally:
            status = replace(status, tally=tally)
        watch.told = QUIET if (is_quiet := status.is_quiet) else status
        reads_at = min(watch.looks_at, self._next_reading(found, watch) if found else NEVER)
        if is_quiet:
            watch.turn_at = NEVER
        reads_at = min(reads_at, watch.turn_at)
        if found and status.items:
            reads_at = min(reads_at, self._next_search(status, watch))
        is_usual = not status.has_gone if need.kind in shard.usually_holding else is_quiet
        if (
            is_usual
            and min(counts_at, reads_at, watch.absent_since) == NEVER
            and need not in shard.dismissals
            and not watch.recalled.traces
        ):
            self._forget(need)
        else:
            self._wake(need, watch, time, min(counts_at, reads_at))
        # The arbiter may have dropped an undo's status, when there was nothing to undo.
        may_be_dropped = reads and not is_quiet and need.kind in shard.undo_kinds
        return status if status != told or may_be_dropped or need in self._retold else None

    def _recount(self, need: Need, watch: NeedWatch, time: float) -> bool:
        """For premises that hold, when only the votes have changed. Returns whether the tally has."""
        tally, counts_at = self._count(need, watch.poll, told := watch.told, time, False)
        self._wake(need, watch, time, min(counts_at, watch.looks_at, watch.turn_at))
        if has_changed := tally != told.tally:
            watch.told = replace(told, tally=tally)
        return has_changed

    def _recalled(self, found: Premises) -> Recalled:
        undoes = found.action.undoes
        watch = self.watches.get(Need(undoes, found.need.target) if undoes else found.need)
        return watch.recalled if watch else NOTHING

    def _count(
        self, need: Need, poll: Poll, status: NeedStatus, time: float, reads: bool
    ) -> tuple[VoteTally | None, float]:
        """The tally for the status, and when time alone could change it."""
        shard, dismissal = self._shard, self._shard.dismissals.get(need)
        if not (poll.votes or dismissal or poll.mood != "waiting"):
            return None, NEVER
        before = poll.round, poll.mood
        if reads:  # So it is after a timer and after a patch, which alone can make a vote lapse.
            poll.drop_lapsed(shard.observations.world.deciders(need), time)
        began = status.symptoms.began if status.symptoms else None
        tally, now = poll.count(dismissal, began, shard.sessions, partial(shard.eligible_voters, need), time)
        if now is None and dismissal:
            del shard.dismissals[need]
        elif now and now is not dismissal:
            shard.dismissals[need] = now
        if (poll.round, poll.mood) != before:
            shard.asked.add(need)
        return tally if status.symptoms else None, min(poll.changes_at, now.review_at if now else NEVER)

    def _next_reading(self, found: Premises, watch: NeedWatch) -> float:
        """When the status could change with no word from the evidence."""
        status = watch.told
        if status.repeats:
            soon = found.time + RUN_EVERY_S
            return self._turn(found.need, watch, soon) if found.notices else soon
        if status.may_be_old or status.unproven_since < NEVER:  # A newcomer's first samples change no state.
            waited_s = found.time - min(found.time, status.failing_since, status.unproven_since)
            return found.time + min(max(RUN_EVERY_S, waited_s / 30), RUN_EVERY_S_MAX)
        if _awaits_a_newcomer(found, watch):
            return found.time + RUN_EVERY_S
        if watch.absent_since < NEVER:
            return _next_look_for_a_run(watch, found.time)
        is_unproven = status.other_causes and any(
            cause.persistence is Persistence.UNPROVEN for cause in status.other_causes
        )
        if is_unproven or status.unsettled_since < NEVER:
            return found.time + RUN_EVERY_S_MAX
        if status.is_blind and found.need.kind in found.observations.world.undos:
            return found.time + BLIND_EVERY_S
        if not (status.has_gone or status.symptoms or status.is_blind) and found.awaits_proof():
            return found.time + PROOF_EVERY_S
        return NEVER

    def _next_search(self, status: NeedStatus, watch: NeedWatch) -> float:
        """When to look for the items that have gone silent. The longer they are away, the more rarely."""
        time = self._shard.time
        away_s = [time - one.blind_since for one in status.items.values() if one.blind_since < NEVER]
        away_s += [time - left_at for left_at in watch.recalled.left_at.values()]
        return time + min(max(RUN_EVERY_S, min(away_s) / 30), VANISHED_EVERY_S_MAX) if away_s else NEVER

    def _wake(self, need: Need, watch: NeedWatch, now: float, time: float) -> None:
        """A timer that is still to come is early enough. Moving it each time would only fill the heap."""
        was = watch.wake_at
        if (was <= now or time < was) and (wake_at := soonest(now, time)) != was:
            watch.wake_at = wake_at
            self.timers.changed(need, was)

    def _watch(self, need: Need) -> NeedWatch:
        if (watch := self.watches.get(need)) is None:
            watch = self.watches[need] = NeedWatch(self._usual_status(need), Poll())
        return watch

    def drop(self, need: Need) -> None:
        if need in self.watches:
            self._forget(need)
        self._shard.dismissals.pop(need, None)

    def _forget(self, need: Need) -> None:
        poll = self.watches.pop(need).poll
        self._polled.discard(need)
        if poll.round or poll.mood != "waiting":
            self._shard.asked.add(need)

    def _usual_status(self, need: Need) -> NeedStatus:
        """Returns the status of a need with no watch. An undo's conditions are usually clear already."""
        return _PRESENT if need.kind in self._shard.usually_holding else QUIET
