"""`brake` rules, which hold the agent back while too much of the fleet looks unwell. The shards count.

A brake's `select` chooses the subjects that it counts. It blocks its kinds on every target.
"""

import math
from collections.abc import Mapping
from fractions import Fraction

import msgspec

from galewatch.gate.arbiter.commons.asks import Block
from galewatch.gate.arbiter.commons.queues import Queues
from galewatch.gate.arbiter.outline import Outline
from galewatch.gate.state.clock import Clock
from galewatch.policy.schema import Brake
from galewatch.policy.world import Need


class Braking(msgspec.Struct, frozen=True, array_like=True):
    healthy: int = 0
    total: int = 0
    enough_since: float = math.inf
    """The steady time since which enough subjects have been healthy."""
    is_on: bool = False
    """Until it lifts. Subjects that have yet to report for the first time put it on only if a need arises."""


class Brakes:
    def __init__(self, outline: Outline, clock: Clock, queues: Queues, states: dict[str, Braking]) -> None:
        self._clock, self._queues, self._states = clock, queues, states
        self._rules = {name: rule for name, rule in outline.rules.items() if isinstance(rule, Brake)}
        self._shares = {name: Fraction(str(rule.min_healthy)) for name, rule in self._rules.items()}
        for name in states.keys() - self._rules.keys():
            del states[name]

    def hear(self, counts: Mapping[str, tuple[int, int]]) -> None:
        now = float(self._clock.steady)
        for name, (healthy, total) in counts.items():
            was, share = self._states.get(name) or Braking(), self._shares[name]
            has_enough = healthy * share.denominator >= total * share.numerator
            since = min(was.enough_since, now) if has_enough else math.inf
            if lifts := was.is_on and now >= since + self._rules[name].lifts_after_s:
                self._queues.wake([_queue_of(name)])
            has_fallen = was.healthy > 0 and was.enough_since < since
            self._states[name] = Braking(healthy, total, since, has_fallen or (was.is_on and not lifts))

    def check(self, need: Need) -> Block | None:
        """For an action of the agent's. A brake that blocks one then stays on for a while."""
        for name, rule in self._rules.items():
            state = self._states.get(name) or Braking()
            if need.kind not in rule.actions or (state.enough_since < math.inf and not state.is_on):
                continue
            self._states[name] = msgspec.structs.replace(state, is_on=True)
            reason = (
                f"{rule.condition} is clear on {state.healthy} of {state.total}, and must have been on"
                f" {rule.min_healthy * 100:g}% for {rule.lifts_after_s:g} s"
            )
            return Block(name, reason, _queue_of(name), math.inf, f"{name} {need.kind}", 0)
        return None


def _queue_of(rule: str) -> str:
    return f"brake {rule}"
