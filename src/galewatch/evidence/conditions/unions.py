"""A condition with `any`, which has no table. It is read off its members whenever it is asked about.

It fires while one member does, is clear while all are, and is otherwise unknown. A member that has never
reported on the subject is left out, unless its query is failing.
"""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import CLEAR, FIRING, UNKNOWN, ConditionReading


def together(members: Sequence[ConditionReading]) -> ConditionReading:
    """Of one subject, or of one pod."""
    heard = [one for one in members if one.heard > -math.inf or one.state is not CLEAR]
    if len(heard) < 2:
        return (heard or members)[0]
    firing, unknown = ([one for one in heard if one.state is state] for state in (FIRING, UNKNOWN))
    if firing:
        chief = replace(
            min(firing, key=lambda one: one.since),
            dated=max(one.dated for one in firing),
            alerted_ts=max(one.alerted_ts for one in firing),
        )
    elif unknown:
        chief = replace(
            max(unknown, key=lambda one: one.since), may_resume=all(one.may_resume for one in unknown)
        )
    else:
        # The last member to recover dates the recovery. Another may rest between its thresholds for ever.
        recovered = max(heard, key=lambda one: (one.proof[1], one.dated))
        chief = replace(max(heard, key=lambda one: one.since), dated=recovered.dated)
    run = _run_that_changes_it(heard, firing + unknown) or ConditionReading(CLEAR)
    return replace(
        chief,
        toward=run.toward,
        run=run.run,
        run_began=run.run_began,
        interval_s=run.interval_s,
        left=run.left,
        lost=any(one.lost for one in heard),
        fired_ts=min(one.fired_ts for one in heard),
        heard=max(one.heard for one in heard),
        resolved_ts=max(one.resolved_ts for one in heard),
    )


def _run_that_changes_it(
    heard: list[ConditionReading], unclear: list[ConditionReading]
) -> ConditionReading | None:
    """The first to fire, or the last to clear."""
    rising = [one for one in heard if one.toward is FIRING]
    if rising and not any(one.state is FIRING for one in unclear):
        return min(rising, key=lambda one: one.left * one.interval_s)
    if unclear and all(one.toward is CLEAR for one in unclear):
        return max(unclear, key=lambda one: one.left * one.interval_s)
    return None


def pods_together(members: Sequence[Sequence[ConditionReading]]) -> list[ConditionReading]:
    """For each pod that counts for some member. A member whose samples name no pod speaks for all of them."""
    counting = sorted({one.pod for its in members for one in its if one.counts and one.pod}) or [0]
    by_pod = [{one.pod: one for one in its if one.pod or one.counts} for its in members]
    return [
        replace(
            together([its.get(pod) or its.get(0) or ConditionReading(CLEAR) for its in by_pod]),
            pod=pod,
            counts=True,
        )
        for pod in counting
    ]
