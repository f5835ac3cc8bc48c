"""Log time beside the recorder's clock: a batch is stamped between its first try and its answer."""

from typing import NamedTuple

from galewatch_lab.check.reading.history import History
from galewatch_lab.check.reading.log import LOG_TIME_ERROR_S, Log
from galewatch_lab.check.record import Record


class Stamp(NamedTuple):
    position: int
    time: float
    sent: float
    answered: float
    ahead_s: float
    """Beyond what is allowed for. Negative if log time was behind."""


def read_stamps(record: Record, log: Log, history: History) -> list[Stamp]:
    slack = LOG_TIME_ERROR_S + record.clock_error_s
    stamps = []
    for answer, batch in history.acknowledged:
        if batch.count and answer.first <= log.head:
            sent, time = min(each.invoked for each in batch.answers), log.time_at(answer.first)
            ahead_s = max(0, time - answer.returned - slack) - max(0, sent - slack - time)
            stamps.append(Stamp(answer.first, time, sent, answer.returned, ahead_s))
    return stamps
