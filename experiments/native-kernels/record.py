"""Writes the log of a storm, made on the stage of `benchmarks/beliefs`: python record.py SCALE LOG"""

import gc
import heapq
import sys
from pathlib import Path

sys.path.insert(0, "benchmarks/beliefs")

import msgspec
from galewatch.fleet.workload import Burst, Workload
from stage import START, Stage

from galewatch.cluster.config import ReasonerSettings
from galewatch.evidence.event import parse_lines
from galewatch.evidence.frames.frame import pack_frame
from galewatch.log.entries import Kind

FRAME_EVENTS = 4000

gc.disable()
stage = Stage(
    Workload(1, float(sys.argv[1]), 15, None, bursts=(Burst(3),)), ReasonerSettings(error=0.05), 0.03
)
pace = stage.script.series.pace
while stage.now < 17:
    stage.now += 0.03
    rows, endings, beats = stage._traffic.take(float(pace.beats(stage.now)))
    times, frames = START + pace.seconds(beats), -(-len(rows) // FRAME_EVENTS)
    for mine in (slice(first, None, frames) for first in range(frames)):
        events = parse_lines(stage._traffic.render(rows[mine], endings[mine], times[mine]))
        stage._apply(Kind.EVENTS, len(events), pack_frame([stage._index.rows(events)]))
    while stage._agenda and stage._agenda[0][0] <= stage.now:
        heapq.heappop(stage._agenda)[2]()
    for step in stage._absorb, stage._report:
        for replica in stage.replicas:
            step(replica)
Path(sys.argv[2]).write_bytes(msgspec.msgpack.encode(stage.log))
