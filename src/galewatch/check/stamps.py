"""Log time beside the recorder's clock: a batch is stamped between its first try and its answer."""

from typing import NamedTuple

from galewatch.check.history import History
from galewatch.check.log import Log
from galewatch.check.record import Record
from galewatch.check.world import LOG_TIME_ERROR_S


class Stamp(NamedTuple):
    position: int
    time: float
    sent: float
    answered: float
    right: bool


def read_stamps(record: Record, log: Log, history: History) -> list[Stamp]:
    slack = LOG_TIME_ERROR_S + record.run.clock_error_s
    stamps = []
    for answer, batch in history.acknowledged:
        if batch.count and answer.first <= log.head:
            sent, time = min(each.invoked for each in batch.answers), log.time_at(answer.first)
            right = sent - slack <= time <= answer.returned + slack
            stamps.append(Stamp(answer.first, time, sent, answer.returned, right))
    return stamps
