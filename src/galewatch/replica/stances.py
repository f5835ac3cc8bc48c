"""When a worker's replicas reason, and what they tell the gate. No IO: updates in, calls and reports out.

Invariants:
- A replica has at most one call in flight for a need, and every proposal is one finished call.
- A report's prefix is never ahead of the recheck: before it names a position, every proposal whose grounds
  changed up to that position has been withdrawn, in that report or an earlier one.

Replicas reason ahead of the slot when they can (`foresight.py`), and only as many as it takes (`turns.py`).
"""

import math
from collections.abc import Callable, Container
from dataclasses import dataclass

from galewatch.evidence import premises
from galewatch.evidence.premises import Plan, Standing
from galewatch.evidence.samples import Samples
from galewatch.gate import api
from galewatch.gate.records import Proposal, Report, Withdrawal
from galewatch.gate.roster import replica_name
from galewatch.gate.support import VOTE_LASTS_S
from galewatch.policy.topology import Touched
from galewatch.policy.world import Need, World, split_key, target_key
from galewatch.replica import turns
from galewatch.replica.beliefs import Beliefs
from galewatch.replica.load import LoadMeter
from galewatch.replica.options import Options
from galewatch.replica.reasoner import Conclusion, Question, Seat

REPORT_BUSY_S = 0.1
"""Between reports while one of this worker's slots is open."""
REPORT_IDLE_S = 0.5
PROPOSALS_PER_REPORT_MAX = 2000
RENEW_AFTER_S = VOTE_LASTS_S - 15
"""Leaves time for the next call before a vote lapses."""
ALARM_GRAIN_S = 0.25
LOOK_AGAIN_S = 0.5
"""For a need that waits only for more samples of the same, of which the fold says nothing."""

_UNTOUCHED, _DEFAULTS = Standing(), Options()


@dataclass
class Stance:
    """One replica's position on one need, for as long as the action and its episode stay the same."""

    seat: Seat
    plan: Plan
    after: int
    asking: Question | None = None
    proposal: Proposal | None = None


class Stances:
    def __init__(self, zone: int, options: Options = _DEFAULTS) -> None:
        self.options = options
        self._zone, self.groups, self.beliefs = zone, set[str](), Beliefs(World.empty(), zone)
        self.on_edit: Callable[[World, Touched | None], None] = lambda world, touched: None
        """Called with the world after each patch, and with no `Touched` whenever it has been replaced."""
        self._load = LoadMeter()
        self._stances: dict[Seat, Stance] = {}
        self._seconds: dict[Need, str] = {}
        """The group of each stance that is not the need's owner's."""
        self._standings: dict[str, Standing] = {}
        self._asked: dict[Need, tuple[api.Question, float]] = {}
        """What the gate last said of a need, and when."""
        self._open: set[Need] = set()
        self._alarms: dict[Need, float] = {}
        self._proposals: dict[Seat, Proposal] = {}
        self._withdrawals: dict[Seat, Withdrawal] = {}
        self.prefix, self._time, self._next_alarm, self._calls_made = 0, 0.0, 0.0, 0
        self.index = 0
        """Of the entry that ends the prefix."""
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

    @property
    def _world(self) -> World:
        return self.beliefs.world

    def start_from(self, opening: api.Opening) -> None:
        """Takes a new session's beliefs. Stances that these still bear out are kept."""
        old, self.groups = self._world, set(opening.groups)
        self.beliefs = Beliefs(World.unpack(opening.world), self._zone)
        self.beliefs.restore(opening.observed)
        self._follow_policy(old)
        self._standings, self._asked, self._open = {}, {}, set()
        self._proposals = {seat: stance.proposal for seat, stance in self._stances.items() if stance.proposal}
        self.absorb(opening.update)
        self.urgent = True

    def reconsider(self, kinds: Container[str] | None = None) -> None:
        """Takes back what was concluded about these kinds of action, or about all."""
        for seat in [seat for seat in self._stances if kinds is None or seat.need.kind in kinds]:
            self._withdraw(seat)
            self.beliefs.stirred.add(seat.need)
            self.urgent = True

    def _follow_policy(self, old: World) -> None:
        world = self._world
        self.reconsider(world.changed_kinds(old))
        self.beliefs.stirred.update(self._asked, (seat.need for seat in self._stances))
        for key in self._standings:
            self.beliefs.stirred.update(world.needs_on(*split_key(key)))
        self.on_edit(world, None)

    def _follow_patch(self, touched: Touched) -> None:
        """A need that nobody has had a thought about waits until its evidence moves, or the gate asks."""
        world = self._world
        for of, target in touched.targets:
            if target not in world.targets[of]:
                self._standings.pop(target_key(of, target), None)
            elif target_key(of, target) in self._standings:  # An undo may now wait for other series.
                self.beliefs.stirred.update(world.needs_on(of, target))
        for need in world.needs_on_all(touched.targets):
            if need in self._asked or need in self._seconds or Seat(need) in self._stances:
                self.beliefs.stirred.add(need)
                if not world.knows(need):
                    self._drop(need)
        self.on_edit(world, touched)

    def absorb(self, update: api.Update, events: list[Samples] | None = None) -> None:
        """`events` are the update's, if they came apart from it."""
        stirred = self.beliefs.stirred
        runs = list(map(Samples.unpack, update.samples)) if events is None else events
        for change in self.beliefs.absorb(runs, update.edits):
            if isinstance(change, World):
                self._follow_policy(change)
            else:
                self._follow_patch(change)
        for samples in runs:
            self._load.count(samples)
        if update.groups is not None:
            self.groups = set(update.groups)
        self.index = update.index
        self.prefix, self._time = update.position, update.time
        self.beliefs.catch_up(update.time, update.position)
        for key, standing in update.standings.items():
            self._standings[key] = standing
            if standing == _UNTOUCHED:
                del self._standings[key]
            stirred.update(self._world.needs_on(*split_key(key)))
        for question in update.questions:
            self._asked[question.need] = question, self._time
            if question == api.Question(question.need):
                del self._asked[question.need]
            (self._open.add if question.open else self._open.discard)(question.need)
            stirred.add(question.need)
        if self._time >= self._next_alarm:
            self._next_alarm = self._time + ALARM_GRAIN_S
            stirred.update(need for need, time in self._alarms.items() if time <= self._time)
        for need in sorted(stirred):
            self._alarms.pop(need, None)
            if not self._world.knows(need):
                self._drop(need)
                continue
            seats = self._seats(need)
            for seat in self._held(need):
                if seat not in seats:
                    self._withdraw(seat)
            if seats:
                self._recheck(need, seats)
        stirred.clear()

    def _seats(self, need: Need) -> list[Seat]:
        owner, *seconds = self._world.deciders(need)
        seats = [Seat(need)] if owner in self.groups else []
        return seats + [Seat(need, group) for group in seconds if group in self.groups]

    def _held(self, need: Need) -> list[Seat]:
        """The seats on which it may have a stance, whatever it is entitled to now."""
        return [Seat(need), Seat(need, self._seconds[need])] if need in self._seconds else [Seat(need)]

    def _drop(self, need: Need) -> None:
        """Its target or its kind has gone."""
        for seat in self._held(need):
            self._withdraw(seat)
        self._asked.pop(need, None)
        self._open.discard(need)

    def _recheck(self, need: Need, seats: list[Seat]) -> None:
        standing = self._standings.get(self._world.key_of(need), _UNTOUCHED)
        found = self._prospect(need, standing)
        if found is None:
            for seat in seats:
                self._withdraw(seat)
            return
        plan, began, outlook = found
        for seat in seats:
            if (stance := self._stances.get(seat)) and self._is_outdated(
                stance, plan, standing, began, outlook
            ):
                self._withdraw(seat)
            stance = self._stances.get(seat) or Stance(seat, plan, standing.settled_at)
            self.urgent |= outlook.holds and stance.proposal is not None and not outlook.asked.parked
            if stance.asking is None and self._is_time(need, self._asks_in(stance, outlook)):
                self._ask(stance)

    def _prospect(self, need: Need, standing: Standing) -> tuple[Plan, int, turns.Outlook] | None:
        """The action, where its episode began, and how pressing it is. None if it is not worth a call."""
        seen, time, action = self.beliefs.seen, self._time, self._world.policy.actions[need.kind]
        if standing.unfinished is not None:
            return None
        plan = premises.plan(need.kind, action, standing, premises.notices_for(need, seen), time)
        if plan is None or plan.look_alike or premises.explaining_fact(need, seen)[0] is not None:
            return None
        found = premises.Premises(need, seen, time)
        if symptoms := found.symptoms():
            if not plan.is_shown_by(symptoms):
                self._is_time(need, LOOK_AGAIN_S)
                return None
            due_s, began = 0.0, symptoms.began
        elif found.awaits_proof():
            self._is_time(need, LOOK_AGAIN_S)
            return None
        elif expected := self.beliefs.foresight.forecast(found):
            due_s, began = expected
        else:
            return None
        asked, asked_at = self._asked.get(need) or (api.Question(need), time)
        outlook = turns.Outlook(due_s, standing.free_at - time, symptoms is not None, asked, time - asked_at)
        return plan, max(began, plan.deploy), outlook

    def _is_outdated(
        self, stance: Stance, plan: Plan, standing: Standing, began: int, outlook: turns.Outlook
    ) -> bool:
        """The forecast moves with each series that turns, so a call runs on until it is surely void."""
        if not plan.is_same_as(stance.plan) or standing.settled_at != stance.after:
            return True
        if stance.proposal:
            return stance.proposal.reasoned_at < began
        return stance.asking is not None and outlook.holds and stance.asking.reasoned_at < began

    def _asks_in(self, stance: Stance, outlook: turns.Outlook) -> float | None:
        need, second = stance.seat
        schedule = turns.SCHEDULES[self.options.calls]
        wait_s, asked = turns.starts_in(schedule, need, self._zone, bool(second), outlook), outlook.asked
        if stance.proposal is None:
            return wait_s
        if asked.mood == "dismissed" or asked.parked:
            return None
        if stance.proposal.round < asked.round and asked.mood != "settled":
            return 0.0
        return max(
            stance.proposal.began + RENEW_AFTER_S - self._time, outlook.held_s - turns.HOLD_DOWN_LEAD_S
        )

    def _is_time(self, need: Need, wait_s: float | None) -> bool:
        """If that time is still to come, sets an alarm."""
        if wait_s is not None and wait_s > 0:
            self._alarms[need] = min(self._time + wait_s, self._alarms.get(need, math.inf))
        return wait_s is not None and wait_s <= 0

    def _withdraw(self, seat: Seat) -> None:
        if (old := self._stances.pop(seat, None)) is None:
            return
        if seat.second:
            del self._seconds[seat.need]
        if old.proposal:
            self._proposals.pop(seat, None)
            self._withdrawals[seat] = Withdrawal(*seat)
        if old.asking:
            self.calls[seat] = None

    def _ask(self, stance: Stance) -> None:
        need, second = seat = stance.seat
        self._stances[seat] = stance
        if second:
            self._seconds[need] = second
        self._calls_made += 1
        stance.asking = self.calls[seat] = Question(
            replica_name(second or self._world.owner(need), self._zone),
            seat,
            self._world.policy.actions[need.kind],
            stance.plan.params,
            self.beliefs.about(need),
            self.prefix,
            self._time,
            self._calls_made,
        )

    def conclude(self, question: Question, conclusion: Conclusion | None) -> None:
        """A call has ended. It counts only if it has a conclusion, and every recheck has left it standing."""
        stance, need = self._stances.get(question.seat), question.need
        if stance is None or stance.asking is not question:
            return
        stance.asking = None
        self.beliefs.stirred.add(need)
        if conclusion is None:
            return
        stance.proposal = self._proposals[stance.seat] = Proposal(
            need=need,
            call=f"{question.reasoned_at}.{question.number}",
            act=conclusion.act,
            params=conclusion.params,
            reasoned_at=question.reasoned_at,
            began=question.began,
            after=stance.after,
            dated_from=max(stance.plan.dated_from, 0.0),
            round=self._asked[need][0].round if need in self._asked else 0,
            summary=conclusion.summary,
            trace=conclusion.trace,
            lineage=self.beliefs.weigher.reasons(question.beliefs),
            second=stance.seat.second,
        )
        self.urgent |= need in self._open

    def report(self, worker: str, session: str, seq: int) -> Report:
        """The driver sends each report until it commits, and only then asks for the next."""
        withdrawals, self._withdrawals = list(self._withdrawals.values()), {}
        proposals = [self._proposals.pop(seat) for seat in list(self._proposals)[:PROPOSALS_PER_REPORT_MAX]]
        self.urgent = bool(self._proposals)
        return Report(
            worker,
            session,
            seq,
            self.prefix,
            withdrawals,
            proposals,
            self._load.take(self._world, self.groups, self._time),
        )
