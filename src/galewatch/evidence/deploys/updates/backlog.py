"""When thousands of services are deployed at once, the versions that they replace are judged in turn.

A verdict costs several times what its notice did, and few are ever needed. One that is put off is like that
of a late notice: until it comes, nothing goes back to that version. So a failing service is judged at once.
"""

import math

from msgspec.structs import replace

from galewatch.evidence.deploys.releases import History, changes, is_mere_repeat
from galewatch.evidence.deploys.storage.ledger import KEPT_S
from galewatch.evidence.deploys.updates.deploys import URGENTLY
from galewatch.evidence.readings import Readings
from galewatch.policy.world import Need

JUDGED_WITHIN_S = KEPT_S - 30
"""Of a deploy's date. Later a verdict could tell less."""
VERDICTS_A_TURN = 4
"""A review takes each of a service's recent verdicts again, so one with many takes more turns."""


def put_off(series: int, earlier_review_at: float, observations: Readings) -> None:
    """After a notice, which has asked for a review at once."""
    ledger, history = (
        observations.histories.ledgers.outline(series),
        observations.histories.by_series.get(series),
    )
    if history and history[-1].before is None and not is_mere_repeat(history):
        has_turn = len(history) > 2 and history[-2].before is None and earlier_review_at < math.inf
        review_at = (
            earlier_review_at
            if has_turn
            else min(_turn_for(series, history, observations), earlier_review_at)
        )
        if review_at > ledger.review_at:
            observations.histories.put(series, replace(ledger, review_at=review_at))


def _turn_for(series: int, history: History, observations: Readings) -> float:
    retaken = sum(one.ts + KEPT_S > observations.time for one in changes(history))
    partition = observations.histories.partition_of(series)
    wait_s = observations.histories.rations.book(partition, "verdicts", observations.time, JUDGED_WITHIN_S)
    for _ in range(retaken // VERDICTS_A_TURN):
        observations.histories.rations.book(partition, "verdicts", observations.time, JUDGED_WITHIN_S)
    if (left_s := history[-1].ts + JUDGED_WITHIN_S - observations.time) > JUDGED_WITHIN_S - KEPT_S:
        wait_s = wait_s % left_s if left_s > 0 else 0.0
    return observations.time + wait_s


def is_put_off(series: int, observations: Readings) -> bool:
    """Of a series of deploys."""
    history = observations.histories.by_series.get(series)
    if not history or len(history) < 2 or history[-1].before is not None:
        return False
    return observations.histories.ledgers.outline(series).review_at > observations.time


def judge_again(series: int, observations: Readings) -> None:
    """At once, unless its verdict waits for a turn, and so will take in the new samples anyway."""
    histories = observations.histories
    if not is_put_off(series, observations) or histories.rations.is_untouched(
        histories.partition_of(series), "verdicts", observations.time
    ):
        histories.put(series, histories.ledgers.outline(series).due_by(URGENTLY))


def hurry(series: int, observations: Readings) -> None:
    if is_put_off(series, observations):
        observations.histories.put(series, observations.histories.ledgers.outline(series).due_by(URGENTLY))


def hurry_if_failing(need: Need, observations: Readings) -> None:
    """For whoever looks at a need."""
    if not observations.world.policy.actions[need.kind].reverts_deploy_within_s:
        return
    if is_put_off(series := observations.histories.series_of(need.target) or 0, observations) and is_failing(
        need, observations
    ):
        hurry(series, observations)


def is_failing(need: Need, observations: Readings) -> bool:
    """Whether any series that a rollback rests on is firing."""
    world, policy = observations.world, observations.world.policy
    signals = (policy.conditions[premise.condition].signal for premise in policy.actions[need.kind].when)
    return any(observations.firing(world.series_about(signal, "service", need.target)) for signal in signals)


def follows_a_deploy(need: Need, observations: Readings) -> bool:
    """Whether it is a rollback of a service that has lately changed its version."""
    within_s = observations.world.policy.actions[need.kind].reverts_deploy_within_s
    history = within_s and observations.histories.by_series.get(
        observations.histories.series_of(need.target) or -1
    )
    if not history:
        return False
    at = len(history) - 1
    while at and history[at].version == history[at - 1].version:
        at -= 1
    return at > 0 and history[at].ts > observations.time - (within_s or 0)
