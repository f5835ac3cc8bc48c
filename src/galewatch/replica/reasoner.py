"""The reasoner's interface, and the seeded stand-in for a model."""

import asyncio
import math
import random
from dataclasses import dataclass
from statistics import NormalDist
from typing import Annotated, NamedTuple, Protocol

import msgspec

from galewatch.cluster.config import ReasonerSettings
from galewatch.evidence.causes import Culprit
from galewatch.policy.schema import Action, Name, Number, Params, Text
from galewatch.policy.world import Need
from galewatch.replica.causes.weighing import Suspect, weigh
from galewatch.replica.lineage import Belief, Recent

TRACE_LINES_MAX, LINE_CHARACTERS_MAX = 50, 500
SHARED_ERROR_S = 60
"""Calls about one need in the same minute can share an error."""


class Seat(NamedTuple):
    """One of a worker's replicas, and a need that it reasons about."""

    need: Need
    second: str = ""
    """The replica's group, if it is not the need's owner."""


@dataclass(frozen=True)
class Question:
    """ "If this action's premises hold, is it the right one?" Nothing but the replica's beliefs is given."""

    replica: str
    seat: Seat
    action: Action
    params: Params
    beliefs: list[Belief]
    reasoned_at: int
    began: float
    """The log time at `reasoned_at`."""
    number: int
    """Counts the worker's calls."""
    suspects: tuple[Suspect, ...] = ()
    """For a rollback: what else could be the cause, each with its witnesses."""
    readings: tuple[Recent, ...] = ()
    texts: tuple[str, ...] = ()
    """These two are filled only for a model. The texts come from telemetry, and are not to be trusted."""
    extra: int = 0
    """It is 0 for a call that the need waits for. Others stand in for such a call, the lowest first."""
    is_ahead: bool = False
    """Whether no decision could follow yet: the premises do not hold, or the need is held down or blocked."""
    wanted_for_s: float = 0.0
    """How long the gate has been asking. A model's bounds go by these three when they have to choose."""

    @property
    def need(self) -> Need:
        return self.seat.need


@dataclass(frozen=True)
class Conclusion:
    act: bool
    params: Params
    summary: str
    trace: list[str]
    cause: Culprit | None = None
    """What is to blame instead, if the action is not right."""

    def bounded(self, asked: Params) -> "Conclusion":
        """As it may enter the log. Raises if it is not what it claims to be.

        `asked` are the question's parameters. Those come from labels, so they may be of any length.
        """
        repeated = {
            name: its for name, its in asked.items() if isinstance(its, str) and self.params.get(name) == its
        }
        trace = [line[:LINE_CHARACTERS_MAX] for line in self.trace[:TRACE_LINES_MAX]]
        fields = (
            self.act,
            self.params | dict.fromkeys(repeated, ""),
            self.summary[:LINE_CHARACTERS_MAX],
            trace,
            None if self.act else self.cause,
        )
        checked = Conclusion(*_bounded_fields.decode(msgspec.msgpack.encode(fields)))
        checked.params.update(repeated)
        return checked


_bounded_fields = msgspec.msgpack.Decoder(
    tuple[
        bool,
        Annotated[dict[Name, Text | Number], msgspec.Meta(max_length=64)],
        str,
        list[str],
        Culprit | None,
    ]
)


class Reasoner(Protocol):
    async def reason(self, question: Question) -> Conclusion:
        """May be cancelled, when the beliefs behind the question change or its slot closes."""


class SeededReasoner:
    """Takes a lognormal time, and sometimes concludes the opposite of what the beliefs support.

    With a correlation of c, that share of questions has one draw for all five replicas, as when they all
    misread the same thing in the same way. Each call's own chance of error stays the same.
    """

    def __init__(self, settings: ReasonerSettings) -> None:
        self._settings = settings
        self._sigma = math.log(settings.p99_s / settings.median_s) / NormalDist().inv_cdf(0.99)

    async def reason(self, question: Question) -> Conclusion:
        delay_s, conclusion = self.think(question)
        await asyncio.sleep(delay_s)
        return conclusion

    def think(self, question: Question) -> tuple[float, Conclusion]:
        """How long the call takes, and what it concludes."""
        settings, q = self._settings, question
        own = random.Random(f"{settings.seed} {q.replica} {q.need} {q.reasoned_at} {q.number}")
        delay_s = own.lognormvariate(math.log(settings.median_s), self._sigma)
        errs = own.random() < settings.error
        if settings.correlation:
            shared = random.Random(f"{settings.seed} {q.need} {q.began // SHARED_ERROR_S}")
            if shared.random() < settings.correlation:
                errs = shared.random() < settings.error
        cause = weigh(q.suspects)  # It is never asked about a declared look-alike.
        act, cause = (cause is None) != errs, None if errs else cause
        params: Params = {
            name: value
            if isinstance(value, str)
            else value + own.uniform(-1, 1) * q.action.params[name].tolerance
            for name, value in q.params.items()
        }
        return delay_s, Conclusion(act, params, *_narrate(q, act, cause, own), cause)


_OPENINGS = ("Asking whether {target} needs {kind}", "{kind} for {target}?", "Weighing {kind} on {target}")
_NOTING = (
    "I see that",
    "The log shows that",
    "I recall that",
    "Note:",
    "It stands out that",
    "I believe that",
)
_ALL_CLEAR = ("nothing explains it away", "I know of no planned cause", "no look-alike fits")
_DOUBTS = ("this could be a sensor fault", "it may pass by itself", "the pattern is too thin to trust")
_FOR = (
    "Go ahead with {kind} on {target}: {why}",
    "{kind} is right for {target}, since {why}",
    "Yes to {kind}: {why}",
)
_AGAINST = ("Leave {target} alone: {why}", "No {kind} for {target}, since {why}", "Hold off, because {why}")


def _narrate(
    question: Question, act: bool, cause: Culprit | None, rng: random.Random
) -> tuple[str, list[str]]:
    """A summary and a trace. Each call walks its own sample of the beliefs, in its own order and words."""
    names = {"kind": question.need.kind, "target": question.need.target}
    known = list(dict.fromkeys(b for belief in question.beliefs for b in (belief, *belief.rests_on)))
    walked = rng.sample(known, min(len(known), rng.randint(2, 4)))
    trace = [rng.choice(_OPENINGS).format(**names)]
    trace += [
        f"{rng.choice(_NOTING)} {belief.claim} (confidence {belief.confidence:.2f})" for belief in walked
    ]
    trace += [
        f"{rng.choice(_NOTING)} {one.claim}"
        for one in rng.sample(question.suspects, min(len(question.suspects), 3))
    ]
    blamed = (one.claim for one in question.suspects if one.cause == cause)
    why = next(blamed, None) or rng.choice(_ALL_CLEAR if act else _DOUBTS)
    trace.append(f"So {why}")
    return "Stand-in: " + rng.choice(_FOR if act else _AGAINST).format(why=why, **names), trace
