"""P1: the log holds what was acknowledged, where it was acknowledged, and nothing else."""

from collections import Counter

import numpy as np

from galewatch.lab.check.promises import Check, Findings
from galewatch.lab.check.reading.history import History, acknowledgements
from galewatch.lab.check.reading.log import Log
from galewatch.lab.check.record import Batch, Patched, Record


def check_saved(record: Record, log: Log, history: History, findings: Findings) -> None:
    _check_changes(record, log, findings)
    unexplained = log.is_event.copy()
    unexplained[log.copies] = False
    last_seq: dict[str, int] = {}
    free_from = 1
    for answer, batch in history.acknowledged:
        first, name = answer.first, f"batch {batch.seq} of {batch.producer}"
        findings.expect(
            Check.BATCH_KEPT,
            answer.count == batch.count and log.events_digest(first, batch.count) == batch.digest,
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
        unexplained[first:free_from] = False

    in_doubt = Counter((batch.count, batch.digest) for batch in record.all(Batch) if _in_doubt(batch))
    edges = np.flatnonzero(np.diff(unexplained, append=False)) + 1
    stretches = [(_explain(log, start, end, in_doubt), end) for start, end in edges.reshape(-1, 2).tolist()]
    for start, end in stretches or [(0, 0)]:
        findings.expect(
            Check.NOTHING_EXTRA,
            start == end,
            lambda: f"the events from {start} to {end - 1} are no whole batch that is not stored elsewhere",
        )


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
        candidates = ((count, log.events_digest(start, count)) for count in counts if start + count <= end)
        found = next((candidate for candidate in candidates if in_doubt[candidate] > 0), None)
        if found is None:
            break
        in_doubt[found] -= 1
        start += found[0]
    return start
