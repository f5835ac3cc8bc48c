"""Divides a workload among producers, and the producers among load machines and their processes."""

import math
from collections.abc import Iterator

import msgspec
import numpy as np

from galewatch_lab.bench.changer import Changer
from galewatch_lab.bench.producer import TICK_S, Flooder, Producer
from galewatch_lab.fleet.churn import Churn
from galewatch_lab.fleet.feed import Feed
from galewatch_lab.fleet.script import Script
from galewatch_lab.fleet.workload import Workload

PRODUCERS = 10
"""For each unit of scale."""
PRODUCERS_MIN = 5
FLOODERS = 40
EVENT_COST_S, REQUEST_COST_S = 0.45e-6, 0.9e-3
"""CPU time that the load takes, on ordinary cores with TLS. See `benchmarks/scale/load_alone.py`."""
BUSY_SHARE_MAX = 0.5
"""Of a load process's core. In a busier one, batches would queue behind each other."""


class Share(msgspec.Struct, frozen=True):
    """One of `count` equal shares, from 0."""

    index: int = 0
    count: int = 1

    def of(self, items: list[int]) -> list[int]:
        return items[self.index :: self.count]


def paced_producers(workload: Workload) -> int:
    return max(PRODUCERS_MIN, round(PRODUCERS * workload.scale))


def processes_needed(workload: Workload, flood_per_s: float = 0.0, shards: int = 1) -> int:
    """For one shard of the top rate."""
    factor = max((burst.factor for burst in workload.bursts), default=1)
    events_per_s = workload.event_rate * factor + flood_per_s
    requests_per_s = paced_producers(workload) / TICK_S + workload.changes_per_s / workload.changes_per_patch
    cores = events_per_s * EVENT_COST_S + requests_per_s * REQUEST_COST_S
    return math.ceil(cores / shards / BUSY_SHARE_MAX)


class Assignment:
    """One shard's producers. A subject belongs to the same producer, whatever the shards and processes."""

    def __init__(self, workload: Workload, shard: Share, flood_per_s: float, columns: bool) -> None:
        self.script = script = Script.of(workload)
        self.churn = Churn.of(script)
        self._shard, self._flood_per_s, self._columns = shard, flood_per_s, columns
        self._paced, self._flooders = paced_producers(workload), FLOODERS * shard.count if flood_per_s else 0
        # Dealt out like cards, busiest first. The flood gets the subjects to which nothing happens.
        rank = script.series.subject_rate.argsort(kind="stable")[::-1].argsort()
        self.owner = rank % self._paced
        """For each subject, the number of its producer."""
        if self._flooders:
            idle = np.ones(len(rank), np.bool_)
            idle[script.series.subject[list(script.bad)]] = False
            idle[[mark.subject for mark in script.marks]] = False
            idle[script.fleet.hosts] = False  # Their zeros would repeat, and leave three spikes in a row.
            self.owner[idle] = self._paced + rank[idle] % self._flooders

    def changers(self, process: Share) -> Iterator[Changer]:
        for lane in process.of(self._shard.of(list(range(self.churn.lane_count)))):
            yield Changer(lane, self.churn.lane(lane), self.script.workload.end_s)

    def producers(self, process: Share) -> Iterator[Producer]:
        workload, paced = self.script.workload, self._paced
        for number in process.of(self._shard.of(np.unique(self.owner).tolist())):
            text = number < paced or not self._columns
            feed = Feed(self.script, self.owner == number, number, self.churn, text)
            if number < paced:
                yield Producer(number, workload, feed, number / paced)
            else:
                offset = (number - paced) / self._flooders
                yield Flooder(number, workload, feed, offset, self._flood_per_s / self._flooders)
