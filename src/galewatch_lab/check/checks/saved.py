"""P1: the log holds what was acknowledged, where it was acknowledged, and nothing else."""

from collections import Counter
from collections.abc import Iterator

import numpy as np

from galewatch_lab.check.promises import Check, Findings
from galewatch_lab.check.reading.history import History, acknowledgements
from galewatch_lab.check.reading.log import Log
from galewatch_lab.check.record import Batch, Patched, Record


def check_saved(record: Record, log: Log, history: History, findings: Findings) -> None:
    _check_changes(record, log, findings)
    last_seq: dict[str, int] = {}
    free_from = 1
    for answer, batch in history.acknowledged:
        first, name = answer.first, f"batch {batch.seq} of {batch.producer}"
        findings.expect(
            Check.BATCH_KEPT,
            answer.count == batch.count and _may_be_at(log, first, batch.count, batch.digest),
            lambda: f"{name}, {batch.count} events, got {answer}, but the log of {log.head} differs there",
        )
        places = {(each.first, each.count) for each in acknowledgements(batch)}
        findings.expect(
            Check.ONE_POSITION,
            len(places) == 1 and first >= free_from,
            lambda: f"{name} was given {sorted(places)}, and the batch before it ends at {free_from - 1}",
        )
        findings.expect(
            Check.PRODUCER_ORDER,
            batch.seq > last_seq.get(batch.producer, 0),
            lambda: f"{name} is at {first}, after batch {last_seq.get(batch.producer)}",
        )
        last_seq[batch.producer] = batch.seq
        free_from = first + batch.count

    in_doubt = Counter((batch.count, batch.digest) for batch in record.all(Batch) if _in_doubt(batch))
    read, unread = list[tuple[int, int]](), list[tuple[int, int]]()
    for start, end in _unexplained(log, history):
        (unread if log.contents.events_digest(start, end - start) is None else read).append((start, end))
    stretches = [(_explain(log, start, end, in_doubt), end) for start, end in read]
    stretches += _explain_by_number(unread, [count for count, _ in in_doubt.elements()])
    for start, end in stretches or [(0, 0)]:
        findings.expect(
            Check.NOTHING_EXTRA,
            start == end,
            lambda: f"the events from {start} to {end - 1} are no whole batch that is not stored elsewhere",
        )


def _may_be_at(log: Log, first: int, count: int, digest: int) -> bool:
    """Whether the log has events at all those positions, with this digest if they were read back."""
    if first < 1 or first + count > log.head + 1 or log.contents.records_among(first, count):
        return False
    return log.contents.events_digest(first, count) in (digest, None)


def _unexplained(log: Log, history: History) -> list[list[int]]:
    """Returns the start and the end of each stretch of events that no acknowledgement accounts for."""
    singles = np.array([0, *log.contents.records, *log.copies, log.head + 1], np.int64)
    firsts = np.array([answer.first for answer, _ in history.acknowledged], np.int64)
    counts = np.array([batch.count for _, batch in history.acknowledged], np.int64)
    starts = np.concatenate([singles, firsts[counts > 0]]).clip(max=log.head + 1)
    order = starts.argsort()
    reached = np.maximum.accumulate(np.concatenate([singles + 1, (firsts + counts)[counts > 0]])[order])
    gaps = np.stack([reached[:-1], starts[order][1:]], axis=1)
    return list(gaps[gaps[:, 0] < gaps[:, 1]].tolist())


def _check_changes(record: Record, log: Log, findings: Findings) -> None:
    for sent in record.all(Patched):
        position = log.edits.patched_at.get((sent.producer, sent.seq))
        for answer in acknowledgements(sent):
            findings.expect(
                Check.CHANGE_KEPT,
                answer.first == position,
                lambda: f"change {sent.seq} of {sent.producer} got {answer}, but takes effect at {position}",
            )
    for position in log.edits.unsent:
        findings.expect(Check.NOTHING_EXTRA, False, lambda: f"nobody sent the change at {position}")


def _in_doubt(batch: Batch) -> bool:
    """Never acknowledged, yet not refused on every try."""
    return not acknowledgements(batch) and not all(400 <= answer.status < 500 for answer in batch.answers)


def _explain(log: Log, start: int, end: int, in_doubt: Counter[tuple[int, int]]) -> int:
    """Uses up batches in doubt to cover events from `start` on, and returns how far they reach."""
    counts = sorted({count for count, _ in in_doubt if count})
    while start < end:
        fitting = (count for count in counts if start + count <= end)
        candidates = ((count, log.contents.events_digest(start, count) or 0) for count in fitting)
        found = next((candidate for candidate in candidates if in_doubt[candidate] > 0), None)
        if found is None:
            break
        in_doubt[found] -= 1
        start += found[0]
    return start


def _explain_by_number(unread: list[tuple[int, int]], sizes: list[int]) -> Iterator[tuple[int, int]]:
    """Gives what is left of each stretch of which only the length is known.

    Each must be as long as some batches of these sizes together, and so must all of them, end to end.
    """
    sums, explained = 1, 0  # Bit N of `sums` is set if some of the batches have N events together.
    for size in sizes if unread else ():
        sums |= sums << size
    for start, end in unread:
        fits = sums >> (end - start) & sums >> (explained + end - start) & 1
        explained += (end - start) * fits
        yield end if fits else start, end
