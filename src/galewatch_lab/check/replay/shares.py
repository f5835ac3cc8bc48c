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
from operator import attrgetter

from galewatch_lab.check.promises import Check, Findings, OwedPage
from galewatch_lab.check.reading.log import Log
from galewatch_lab.check.replay.independence import WHOLE, Share, is_divisible
from galewatch_lab.check.replay.replay import Replayed

SHARES_MAX = 16
"""Each repeats about a tenth of the work, so more gain little."""


def replayed_in_shares(
    run: Callable[[Share], Replayed], log: Log, workers: int, meanwhile: Callable[[], None]
) -> Replayed:
    """`run` may be called only once in each process. This one calls `meanwhile` while the others work."""
    if (count := min(workers, SHARES_MAX)) == 1 or not is_divisible(log):
        meanwhile()
        return run(WHOLE)
    parts = _in_processes(run, count, meanwhile)
    # A silent host is out of service, which bears on the hosts that it shares a service with.
    return run(WHOLE) if parts is None or any(part.silent_at for part in parts) else joined(parts)


def _in_processes(
    run: Callable[[Share], Replayed], count: int, meanwhile: Callable[[], None]
) -> list[Replayed] | None:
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
        meanwhile()
        return [answer.recv() for answer in answers]
    return None


def _send(run: Callable[[Share], Replayed], share: Share, sender: Connection) -> None:
    sender.send(run(share))


def _owed(parts: list[Replayed]) -> list[OwedPage]:
    """Lists the pages that are owed. One that is about a whole signal is owed once, from its first cause."""
    pages: dict[object, OwedPage] = {}
    for number, page in enumerate(
        sorted((page for part in parts for page in part.owed), key=attrgetter("since"))
    ):
        is_owed_once = page.check in (Check.BEHIND_PAGES, Check.CLUSTER_PAGES)
        pages.setdefault(frozenset(page.about[0]) if is_owed_once else number, page)
    return list(pages.values())


def joined(parts: list[Replayed]) -> Replayed:
    findings = Findings()
    for part in parts:
        findings.add(part.findings)
    return Replayed(
        parts[0].taken,
        sorted(chain.from_iterable(p.needs for p in parts), key=lambda n: (n.position, n.kind, n.target)),
        _owed(parts),
        sum(part.look_alikes for part in parts),
        [number for part in parts for number in part.wrong],
        {number: episode for part in parts for number, episode in part.episodes.items()},
        findings,
        silent_at=None,
    )
