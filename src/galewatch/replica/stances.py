"""When a worker's replicas reason, and what they tell the gate. No IO: updates in, calls and reports out.

Invariants:
- A replica has at most one call in flight for a need, and every proposal is one finished call.
- A report's prefix is never ahead of the recheck: before it names a position, every proposal whose beliefs
  changed up to that position has been withdrawn, in that report or an earlier one.
"""

from dataclasses import dataclass
from typing import TypeVar

from galewatch.evidence.premises import Standing, possible_params, symptoms_since
from galewatch.evidence.samples import Samples
from galewatch.gate import api
from galewatch.gate.records import Proposal, Report, Withdrawal
from galewatch.policy.schema import Params
from galewatch.policy.world import Need, split_key
from galewatch.replica.beliefs import Beliefs
from galewatch.replica.load import LoadMeter
from galewatch.replica.reasoner import Conclusion, Question

REPORT_BUSY_S = 0.1
"""Between reports while one of this worker's slots is open."""
REPORT_IDLE_S = 0.5
PROPOSALS_PER_REPORT_MAX = 2000
FORGET_AFTER_S = 900.0
"""A conclusion is kept this long after its symptom, so a flapping series is not reasoned about anew."""

_UNTOUCHED = Standing()
K = TypeVar("K")
V = TypeVar("V")


@dataclass
class Stance:
    """One replica's position on one need."""

    basis: int
    params: Params
    wanted_at: float
    asking: Question | None = None
    proposal: Proposal | None = None
    asked: int = 0


class Stances:
    def __init__(self, zone: int, groups: list[str], beliefs: Beliefs) -> None:
        self._zone, self._groups, self._beliefs, self._world = zone, set(groups), beliefs, beliefs.world
        self._load = LoadMeter(self._world, groups)
        self._stances: dict[Need, Stance] = {}
        self._standings: dict[str, Standing] = {}
        self._rounds: dict[Need, int] = {}
        self._open: set[Need] = set()
        self._proposals: dict[Need, Proposal] = {}
        self._withdrawals: dict[Need, Withdrawal] = {}
        self.prefix, self._time, self._swept_time = 0, 0.0, 0.0
        self.urgent = False
        """Whether the gate is waiting for something that the next report will say."""
        self.calls: dict[Need, Question | None] = {}
        """For the driver to take: calls to start, each replacing any in flight, or None to cancel only."""

    @property
    def report_every_s(self) -> float:
        return REPORT_BUSY_S if self._open else REPORT_IDLE_S

    def resume(self, opening: api.Update) -> None:
        """Starts a session. The beliefs must have been brought up to the opening's position."""
        self._beliefs.stirred.update(self._stances)
        self._standings, self._rounds, self._open = {}, {}, set()
        self._proposals = {need: stance.proposal for need, stance in self._stances.items() if stance.proposal}
        self.absorb(opening)
        self.urgent = True

    def absorb(self, update: api.Update) -> None:
        stirred = self._beliefs.stirred
        for packed in update.samples:
            samples = Samples.unpack(packed)
            self._beliefs.seen.fold(samples)
            self._load.count(samples)
        for key, standing in update.standings.items():
            _assign(self._standings, key, standing, _UNTOUCHED)
            stirred.update(self._world.needs_on(*split_key(key)))
        for question in update.questions:
            _assign(self._rounds, question.need, question.round, 0)
            (self._open.add if question.open else self._open.discard)(question.need)
            stirred.add(question.need)
        self.prefix, self._time = update.position, update.time
        if self._time - self._swept_time > FORGET_AFTER_S / 10:
            self._swept_time = self._time
            stirred.update(self._stances)
        for need in sorted(stirred):
            if self._world.owner(need) in self._groups:
                self._recheck(need)
        stirred.clear()

    def _recheck(self, need: Need) -> None:
        seen, stance = self._beliefs.seen, self._stances.get(need)
        standing = self._standings.get(self._world.key_of(need), _UNTOUCHED)
        params = possible_params(need, seen, standing, self._time)
        admissible = need in self._open or (
            params is not None and symptoms_since(need, seen, self._time) is not None
        )
        if stance is None and not admissible:
            return
        basis = max(self._beliefs.basis(need), standing.settled_at)
        if stance is not None:
            if admissible:
                stance.wanted_at = self._time
            if (basis, params) != (
                stance.basis,
                stance.params,
            ) or self._time - stance.wanted_at > FORGET_AFTER_S:
                self._drop(need, stance, basis)
                stance = None
        if params is None or not admissible:
            return
        stance = stance or self._stances.setdefault(need, Stance(basis, params, self._time))
        if stance.proposal is not None:
            self.urgent = True
        if stance.asking is None and (
            stance.proposal is None or stance.proposal.round < self._rounds.get(need, 0)
        ):
            self._ask(need, stance)

    def _ask(self, need: Need, stance: Stance) -> None:
        replica, action = (
            f"{self._world.owner(need)}/r{self._zone + 1}",
            self._world.policy.actions[need.kind],
        )
        beliefs = self._beliefs.about(need)
        stance.asking = self.calls[need] = Question(
            replica, need, action, stance.params, beliefs, stance.basis, self.prefix, stance.asked
        )
        stance.asked += 1

    def _drop(self, need: Need, stance: Stance, basis: int) -> None:
        del self._stances[need]
        if stance.asking:
            self.calls[need] = None
        if stance.proposal:
            self._proposals.pop(need, None)
            self._withdrawals[need] = Withdrawal(need, basis)

    def conclude(self, question: Question, conclusion: Conclusion) -> None:
        """A call has finished. It counts only if every recheck since it began has left it standing."""
        need, stance = question.need, self._stances.get(question.need)
        if stance is None or stance.asking is not question:
            return
        stance.asking = None
        stance.proposal = self._proposals[need] = Proposal(
            need=need,
            call=f"{question.reasoned_at}.{question.asked_before}",
            act=conclusion.act,
            params=conclusion.params,
            basis=question.basis,
            reasoned_at=question.reasoned_at,
            round=self._rounds.get(need, 0),
            watches=[caution.fact for caution in question.action.unless if caution.fact],
            summary=conclusion.summary,
            trace=conclusion.trace,
        )
        self.urgent |= need in self._open

    def report(self, worker: str, session: str, seq: int) -> Report:
        """The driver sends each report until it commits, and only then asks for the next."""
        withdrawals, self._withdrawals = list(self._withdrawals.values()), {}
        proposals = [self._proposals.pop(need) for need in list(self._proposals)[:PROPOSALS_PER_REPORT_MAX]]
        self.urgent = bool(self._proposals)
        return Report(worker, session, seq, self.prefix, withdrawals, proposals, self._load.take(self._time))


def _assign(table: dict[K, V], key: K, value: V, default: V) -> None:
    if value == default:
        table.pop(key, None)
    else:
        table[key] = value
