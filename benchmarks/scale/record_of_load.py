"""Writes the record of a benchmark's load with no cluster, to time the checker at any scale.

    python benchmarks/scale/record_of_load.py FOLDER [--scenario hard-storm] [--scale 10]
    galewatch check FOLDER

Every batch and change is stored as it is due. Nothing is decided, so every required action is missed, and the
checker follows each incident to its end. It has no votes or effects to judge.
"""

import argparse
import heapq
from operator import itemgetter
from pathlib import Path

import msgspec
import numpy as np
import zstandard

from galewatch_lab.bench.assignment import Assignment, Share
from galewatch_lab.bench.producer import TICK_S
from galewatch_lab.bench.scenarios import Scenario, make_plan
from galewatch_lab.check import record
from galewatch_lab.check.api import batch_digest
from galewatch_lab.check.observe import PAGE_ENTRIES
from galewatch_lab.fleet.workload import Pace

START = 1_799_100_000.0


def batches(workload, producer, offset):
    pace = Pace(workload)
    for time_s in np.arange(offset * TICK_S, workload.end_s, TICK_S).tolist():
        rows, endings, beats = producer.feed.take(float(pace.beats(time_s)))
        if body := producer.feed.render(rows, endings, START + pace.seconds(beats)):
            yield time_s, f"fleet-{producer.number}", body


def changes(number, lane):
    return ((time_s, f"churn-{number}", patch) for time_s, patch in lane)


def write(folder, workload):
    assignment = Assignment(workload, Share(), 0, columns=False)
    record.start_record(folder, record.Run(1, assignment.script.fleet.inventory(), "settles", []))
    producers = list(assignment.producers(Share()))
    streams = [batches(workload, each, each.number / len(producers)) for each in producers]
    streams += [changes(number, lane) for number, lane in enumerate(assignment.churn.lanes)]
    seen, seqs, page, written = [], {}, [], 0
    for time_s, name, sent in heapq.merge(*streams, key=itemgetter(0)):
        time, first = START + time_s, written + len(page) + 1
        seq = seqs[name] = seqs.get(name, 0) + 1
        if isinstance(sent, bytes):
            line = b'{"position":%%d,"time":%r,"type":"event","event":%%s}\n' % time
            page += map(line.__mod__, enumerate(events := sent.splitlines(), first))
            answer = record.Answer("n1", time, time, 200, first, len(events))
            seen.append(record.Batch(name, seq, time, len(events), batch_digest(sent), [answer]))
        else:
            entry = {"position": first, "time": time, "type": "change", "patch": sent}
            page.append(msgspec.json.encode(entry | {"producer": name, "seq": seq}) + b"\n")
            seen.append(
                record.Patched(name, seq, time, sent, [record.Answer("n1", time, time, 200, first, 1)])
            )
        if len(page) >= PAGE_ENTRIES:
            record.write_page(folder, written + 1, zstandard.compress(b"".join(page), 1))
            written, page = written + len(page), []
    record.write_page(folder, written + 1, zstandard.compress(b"".join(page), 1))
    record.write_seen(folder, "load", [*seen, record.DecisionsRead("n1", time + 1, time + 1, 200, 0, 1)])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--scenario", type=Scenario, default=Scenario.HARD_STORM)
    parser.add_argument("--scale", type=float, default=10)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=36)
    options = parser.parse_args()
    plan = make_plan(
        options.scenario, seed=options.seed, scale=options.scale, reasoner=None, duration_s=options.duration
    )
    write(options.folder, plan.workload)


if __name__ == "__main__":
    main()
