"""Divides the replay among processes, each of which follows a share of the hosts, tenants and services.

Every process applies all edits, orders and actions, since rules such as budgets join the subjects. It reads
the samples, finds the needs and judges the actions of its own subjects alone. That is sound only while no
subject's samples bear on another's needs. Otherwise one process replays everything.
"""

import multiprocessing
from collections.abc import Callable
from contextlib import ExitStack, suppress
from itertools import chain
from multiprocessing.connection import Connection

from galewatch_lab.check.policy import Budget, Policy
from galewatch_lab.check.promises import Findings
from galewatch_lab.check.reading.log import Log
from galewatch_lab.check.replay.replay import WHOLE, Replayed, Share

SHARES_MAX = 8
"""Each repeats about a fifth of the work, so more gain little."""


def replayed_in_shares(run: Callable[[Share], Replayed], log: Log, workers: int) -> Replayed:
    """`run` may be called only once in each process."""
    count = min(workers, SHARES_MAX)
    parts = _in_processes(run, count) if count > 1 and is_divisible(log) else None
    # A silent host is out of service, which bears on the hosts that it shares a service with.
    return run(WHOLE) if parts is None or any(part.silent_at for part in parts) else joined(parts)


def is_divisible(log: Log) -> bool:
    """After an order, a retraction or a new policy, the sample of a neighbour may bring a need to light."""
    policy, *later = log.edits.policies
    is_of_the_fleet = policy.braking() or any(each.silent_for_s for each in policy.conditions.values())
    if log.edits.policy_at(0) != policy:  # It has implied budgets, which slices do not divide.
        return False
    return not (later or log.orders.all or log.retractions or is_of_the_fleet) and all(
        _keeps_to_itself(policy, name) for name in policy.actions
    )


def _keeps_to_itself(policy: Policy, name: str) -> bool:
    """Whether a kind rests on its target's own series, and holds no place that its samples could free."""
    kind = policy.actions[name]
    owners = {policy.signals[condition.signal].of for condition in policy.conditions_of(*kind.when)}
    if kind.target != "service":
        return owners <= {kind.target} and bool(kind.undoes or policy.undo_of(name))
    budgets = (rule for rule in policy.rules.values() if isinstance(rule, Budget) and rule.action == name)
    return all(budget.within_s for budget in budgets)


def _in_processes(run: Callable[[Share], Replayed], count: int) -> list[Replayed] | None:
    """None if one failed. The caller then meets the same error itself, or does without."""
    context = multiprocessing.get_context("fork")  # They need the gigabytes that were read from the record.
    with ExitStack() as stack, suppress(EOFError):
        answers = []
        for index in range(count):
            answer, sender = context.Pipe(duplex=False)
            answers.append(stack.enter_context(answer))
            with sender:
                process = context.Process(target=_send, args=(run, Share(index, count), sender), daemon=True)
                process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
        return [answer.recv() for answer in answers]
    return None


def _send(run: Callable[[Share], Replayed], share: Share, sender: Connection) -> None:
    sender.send(run(share))


def joined(parts: list[Replayed]) -> Replayed:
    findings = Findings()
    for part in parts:
        findings.add(part.findings)
    return Replayed(
        parts[0].taken,
        sorted(chain.from_iterable(p.needs for p in parts), key=lambda n: (n.position, n.kind, n.target)),
        [page for part in parts for page in part.owed],
        sum(part.look_alikes for part in parts),
        [number for part in parts for number in part.wrong],
        {number: episode for part in parts for number, episode in part.episodes.items()},
        findings,
        silent_at=None,
    )
