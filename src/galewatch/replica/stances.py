"""When a worker's replicas reason, and what they tell the gate. No IO: updates in, calls and reports out.

Invariants:
- A replica has at most one call in flight for a need, and every proposal is one finished call.
- A report's prefix is never ahead of the recheck: before it names a position, every proposal whose beliefs
  changed up to that position has been withdrawn, in that report or an earlier one.

Replicas reason ahead of the slot when they can (`foresight.py`), and only as many as it takes (`turns.py`).
"""

import math
from dataclasses import dataclass, replace
from typing import TypeVar

from galewatch.evidence.premises import Standing, possible_params, symptoms_since
from galewatch.evidence.samples import Samples
from galewatch.gate import api
from galewatch.gate.records import Proposal, Report, Withdrawal
from galewatch.policy.schema import Params
from galewatch.policy.world import Need, split_key
from galewatch.replica import turns
from galewatch.replica.beliefs import Beliefs
from galewatch.replica.foresight import due_in
from galewatch.replica.lineage import Belief
from galewatch.replica.load import LoadMeter
from galewatch.replica.reasoner import Conclusion, Question, Seat

REPORT_BUSY_S = 0.1
"""Between reports while one of this worker's slots is open."""
REPORT_IDLE_S = 0.5
PROPOSALS_PER_REPORT_MAX = 2000
FORGET_AFTER_S = 900.0
"""A conclusion is kept this long after its symptom, so a flapping series is not reasoned about anew."""
SUPPOSING = "Supposing that the look-alike has ended, as it since has"
ALARM_GRAIN_S = 0.25

_UNTOUCHED = Standing()
K = TypeVar("K")
V = TypeVar("V")


@dataclass
class Stance:
    """One replica's position on one need, for as long as the beliefs behind it stay the same."""

    seat: Seat
    basis: int
    params: Params
    settled_at: int
    wanted_at: float
    asking: Question | None = None
    proposal: Proposal | None = None
    asked: int = 0
    recalled_at: float | None = None
    """When it heard that the gate wants another answer."""
    supposed: Question | None = None
    """While a look-alike holds it back: the same question, supposing that the look-alike has ended."""
    plan: Conclusion | None = None
    """The answer to that, which becomes a proposal only if the supposition comes true."""


class Stances:
    def __init__(self, zone: int, groups: list[str], beliefs: Beliefs) -> None:
        self._zone, self._groups, self._beliefs, self._world = zone, set(groups), beliefs, beliefs.world
        self._load = LoadMeter(self._world, groups)
        self._stances: dict[Seat, Stance] = {}
        self._standings: dict[str, Standing] = {}
        self._asked_by_gate: dict[Need, api.Question] = {}
        self._open: set[Need] = set()
        self._alarms: dict[Need, float] = {}
        self._proposals: dict[Seat, Proposal] = {}
        self._withdrawals: dict[Seat, Withdrawal] = {}
        self.prefix, self._time, self._swept_time, self._next_alarm = 0, 0.0, 0.0, 0.0
        self.urgent = False
        """Whether the gate is waiting for something that the next report will say."""
        self.calls: dict[Seat, Question | None] = {}
        """For the driver to take: calls to start, each replacing any in flight, or None to cancel only."""

    @property
    def report_every_s(self) -> float:
        return REPORT_BUSY_S if self._open else REPORT_IDLE_S

    @property
    def wakes_at(self) -> float:
        """The log time at which a replica's turn next comes, even if nothing else happens."""
        return min(self._alarms.values(), default=math.inf)

    def resume(self, opening: api.Update) -> None:
        """Starts a session. The beliefs must have been brought up to the opening's position."""
        self._beliefs.stirred.update(seat.need for seat in self._stances)
        self._standings, self._asked_by_gate, self._open = {}, {}, set()
        self._proposals = {seat: stance.proposal for seat, stance in self._stances.items() if stance.proposal}
        self.absorb(opening)
        self.urgent = True

    def absorb(self, update: api.Update, events: list[Samples] | None = None) -> None:
        """`events` are the update's, if they came apart from it."""
        stirred = self._beliefs.stirred
        for samples in map(Samples.unpack, update.samples) if events is None else events:
            self._beliefs.seen.fold(samples)
            self._load.count(samples)
        for key, standing in update.standings.items():
            _assign(self._standings, key, standing, _UNTOUCHED)
            stirred.update(self._world.needs_on(*split_key(key)))
        for question in update.questions:
            _assign(self._asked_by_gate, question.need, question, api.Question(question.need))
            (self._open.add if question.open else self._open.discard)(question.need)
            stirred.add(question.need)
        self.prefix, self._time = update.position, update.time
        if self._time - self._swept_time > FORGET_AFTER_S / 10:
            self._swept_time = self._time
            stirred.update(seat.need for seat in self._stances)
        if self._time >= self._next_alarm:
            self._next_alarm = self._time + ALARM_GRAIN_S
            stirred.update(need for need, time in self._alarms.items() if time <= self._time)
        for need in sorted(stirred):
            if seats := self._seats(need):
                self._recheck(need, seats)
        stirred.clear()

    def _seats(self, need: Need) -> list[Seat]:
        owner, *seconds = self._world.deciders(need)
        seats = [Seat(need)] if owner in self._groups else []
        return seats + [Seat(need, group) for group in seconds if group in self._groups]

    def _recheck(self, need: Need, seats: list[Seat]) -> None:
        seen, time = self._beliefs.seen, self._time
        standing = self._standings.get(self._world.key_of(need), _UNTOUCHED)
        params = possible_params(need, seen, standing, time)
        due_s = None
        if params is not None and standing.unfinished is None:
            due_s = 0.0 if need in self._open else due_in(need, seen, time)
        self._alarms.pop(need, None)
        if due_s is None and not any(seat in self._stances for seat in seats):
            return
        basis = max(self._beliefs.basis(need), standing.settled_at)
        for seat in seats:
            self._revise(seat, basis, params, standing, wanted=due_s is not None)
        if params is None or due_s is None:
            return
        since = symptoms_since(need, seen, time) if due_s == 0 else None
        if idle := [seat for seat in seats if seat not in self._stances]:
            outlook = turns.Outlook(
                due_s,
                held_s=standing.free_at - time,
                has_fired=since is not None and max(since) > basis,
                is_explained=bool(self._look_alikes(need)),
                asked=self._from_gate(need),
            )
            for seat in idle:
                if self._is_called_on(seat, outlook):
                    self._stances[seat] = Stance(seat, basis, params, standing.settled_at, time)
        for stance in filter(None, map(self._stances.get, seats)):
            self._pursue(stance, admissible=need in self._open or since is not None)

    def _pursue(self, stance: Stance, admissible: bool) -> None:
        """Starts whichever call is owed. The second group answers a question once, and makes no plans."""
        need, second = stance.seat
        self.urgent |= admissible and stance.proposal is not None
        if stance.proposal and second:
            return
        if stance.proposal is None or self._is_recalled(stance, stance.proposal):
            if stance.asking is None or (stance.proposal and stance.asking is stance.supposed):
                stance.supposed = stance.supposed if stance.plan else None
                self._ask(stance, self._beliefs.about(need), stance.basis)
        elif admissible and not (need in self._open or stance.asking or stance.supposed):
            self._suppose(stance)

    def _from_gate(self, need: Need) -> api.Question:
        return self._asked_by_gate.get(need) or api.Question(need)

    def _is_called_on(self, seat: Seat, outlook: turns.Outlook) -> bool:
        if seat.second:
            return turns.second_joins(outlook)
        return self._is_time(seat.need, self._turn(seat.need).starts_in(outlook))

    def _is_recalled(self, stance: Stance, proposal: Proposal) -> bool:
        need = proposal.need
        asked = self._from_gate(need)
        if proposal.round >= asked.round:
            stance.recalled_at = None
            return False
        stance.recalled_at = stance.recalled_at or self._time
        return self._is_time(need, self._turn(need).answers_again_in(asked, self._time - stance.recalled_at))

    def _turn(self, need: Need) -> turns.Turn:
        return turns.Turn.of(need, self._world.policy.actions[need.kind], self._zone)

    def _is_time(self, need: Need, wait_s: float | None) -> bool:
        """If that time is still to come, sets an alarm."""
        if wait_s is not None and wait_s > 0:
            self._alarms[need] = self._time + wait_s
        return wait_s is not None and wait_s <= 0

    def _revise(
        self, seat: Seat, basis: int, params: Params | None, standing: Standing, wanted: bool
    ) -> None:
        """Withdraws whatever rested on beliefs that have changed."""
        old = self._stances.get(seat)
        if old is None:
            return
        if wanted:
            old.wanted_at = self._time
        if (basis, params) == (old.basis, old.params) and self._time - old.wanted_at <= FORGET_AFTER_S:
            return
        del self._stances[seat]
        if old.proposal:
            self._proposals.pop(seat, None)
            self._withdrawals[seat] = Withdrawal(seat.need, basis, seat.second)
        comes_true = (params, standing.settled_at) == (old.params, old.settled_at) and basis != old.basis
        if old.supposed and comes_true and self._has_come_true(old.supposed):
            new = self._stances[seat] = Stance(
                seat, basis, old.params, old.settled_at, old.wanted_at, asked=old.asked
            )
            if old.plan is None:
                new.asking = old.supposed
                return
            self._propose(new, old.supposed, old.plan)
        if old.asking:
            self.calls[seat] = None

    def _look_alikes(self, need: Need) -> list[Belief]:
        """The beliefs that hold an action back, and that a later event may end."""
        cautions = {(c.fact, c.equals) for c in self._world.policy.actions[need.kind].unless if c.fact}
        lasting = self._beliefs.lasting(need) if cautions else ()
        return [b for b in lasting if b.about == "fact" and (b.name, b.value) in cautions]

    def _has_come_true(self, supposed: Question) -> bool:
        """No look-alike is left, and nothing else but symptoms has changed since the question was asked."""
        facts = {caution.fact for caution in supposed.action.unless}

        def others(beliefs: list[Belief]) -> list[str]:
            return [b.claim for b in beliefs if b.about != "condition" and b.name not in facts]

        now = self._beliefs.about(supposed.need)
        return not self._look_alikes(supposed.need) and others(now) == others(supposed.beliefs)

    def _suppose(self, stance: Stance) -> None:
        need = stance.seat.need
        if self._turn(need).in_first_line and (look_alikes := self._look_alikes(need)):
            beliefs = [belief for belief in self._beliefs.about(need) if belief not in look_alikes]
            stance.supposed = self._ask(stance, beliefs, stance.basis + 1)

    def _ask(self, stance: Stance, beliefs: list[Belief], basis: int) -> Question:
        need, second = seat = stance.seat
        replica = f"{second or self._world.owner(need)}/r{self._zone + 1}"
        action = self._world.policy.actions[need.kind]
        question = Question(replica, seat, action, stance.params, beliefs, basis, self.prefix, stance.asked)
        stance.asking = self.calls[seat] = question
        stance.asked += 1
        return question

    def conclude(self, question: Question, conclusion: Conclusion) -> None:
        """A call has finished. It counts only if every recheck since it began has left it standing."""
        stance = self._stances.get(question.seat)
        if stance is None or stance.asking is not question:
            return
        stance.asking = None
        if question is stance.supposed:
            stance.plan = replace(conclusion, trace=[SUPPOSING, *conclusion.trace])
        else:
            self._propose(stance, question, conclusion)
        self._beliefs.stirred.add(question.need)

    def _propose(self, stance: Stance, question: Question, conclusion: Conclusion) -> None:
        need = question.need
        stance.proposal = self._proposals[stance.seat] = Proposal(
            need=need,
            call=f"{question.reasoned_at}.{question.asked_before}",
            act=conclusion.act,
            params=conclusion.params,
            basis=stance.basis,
            reasoned_at=question.reasoned_at,
            round=self._from_gate(need).round,
            watches=[caution.fact for caution in question.action.unless if caution.fact],
            summary=conclusion.summary,
            trace=conclusion.trace,
            lineage=self._beliefs.weigher.reasons(question.beliefs),
            second=stance.seat.second,
        )
        self.urgent |= need in self._open

    def report(self, worker: str, session: str, seq: int) -> Report:
        """The driver sends each report until it commits, and only then asks for the next."""
        withdrawals, self._withdrawals = list(self._withdrawals.values()), {}
        proposals = [self._proposals.pop(seat) for seat in list(self._proposals)[:PROPOSALS_PER_REPORT_MAX]]
        self.urgent = bool(self._proposals)
        return Report(worker, session, seq, self.prefix, withdrawals, proposals, self._load.take(self._time))


def _assign(table: dict[K, V], key: K, value: V, default: V) -> None:
    if value == default:
        table.pop(key, None)
    else:
        table[key] = value
