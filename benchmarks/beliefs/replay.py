"""What one worker costs, on a recording of all that its gate sent it in a hard storm.

    python -m benchmarks.beliefs.replay record TAPE [--seed N] [--scale S] [--outages N]
    python -m benchmarks.beliefs.replay play TAPE [--profile ordinary|storm]
    python -m benchmarks.beliefs.replay race TAPE SRC SRC... [--cores 0,1,2]

`record` runs the real gate and five replicas on virtual time, in rounds of 25 ms, with noise and churn.
`play` gives the tape to a new worker. Its votes do not reach the gate, and sockets and the event loop are
left out. `zone.py` does the same for workers with slices.

`race` compares checkouts' `src` folders with the first. In each run they share one core, and take turns at
each 0.2 s of log, so that a busy host slows them alike.
"""

import argparse
import cProfile
import gc
import heapq
import itertools
import json
import os
import pickle
import pstats
import statistics
import sys
import time
import zlib
from collections import Counter, deque
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.replay.race import Turns, run_in_turns
from galewatch.backtest.rehearsal import Rehearsal
from galewatch.cluster.config import ReasonerSettings
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gate import api, records
from galewatch.gate.dealer.opening import opening
from galewatch.log.entries import FrameBatch, Kind
from galewatch.policy.inventory import Patch, parse_inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World
from galewatch.replica.reasoner import SeededReasoner
from galewatch.replica.voting.stances import Stances
from galewatch_lab.fleet.churn import Churn
from galewatch_lab.fleet.feed import Feed
from galewatch_lab.fleet.script import Script
from galewatch_lab.fleet.workload import CHANGES_PER_S, ROLLOUTS, Burst, Workload

START, ROUND_S, BATCHES_PER_ROUND = 1_800_000_000.0, 0.025, 5
PARTS = {"ordinary": (20, 30), "storm": (30, 40)}


class Names:
    """A gateway's index of series. It hears of each patch at the end of the patch's round."""

    def __init__(self, world):
        self._world = World.unpack(world.pack())
        self.index = self._new_index()

    def _new_index(self):
        world = self._world
        index = SeriesIndex(world.catalog, world.policy.signals, world.policy.labels)
        index.follow(world.catalog.version, [], world.present)
        return index

    def follow(self, edits):
        for edit in edits:
            touched = self._world.apply(edit.patch, edit.time)
            if touched.grew or touched.closed:
                self.index = self._new_index()
            else:
                self.index.follow_changes(
                    self._world.catalog.version, touched.named, touched.joined, touched.left
                )


def record(options):
    workload = Workload(
        options.seed,
        options.scale,
        60,
        bursts=(Burst(PARTS["storm"][0], hard=True),),
        bad_text=True,
        changes_per_s=CHANGES_PER_S * options.scale,
        rollouts=ROLLOUTS,
        dependencies=options.outages is not None,
        outages=options.outages or 0,
    )
    script, policy = Script(workload), parse_policy(default_policy_text())
    churn, pace = Churn(script), script.series.pace
    feed = Feed(script, np.ones(len(script.fleet.names), np.bool_), 0, churn)
    changes = deque(heapq.merge(*churn.lanes, key=lambda change: change.time_s))
    inventory = parse_inventory(msgspec.json.encode(script.fleet.inventory()))
    cluster = Rehearsal(policy, inventory, START, ReasonerSettings(error=0.05))
    names, (taped, _) = Names(cluster._gate.world), cluster._replicas["n1"]
    with options.tape.open("wb") as tape:
        pickle.dump(msgspec.msgpack.encode(opening(cluster._gate, taped)), tape)

        def take(plain=taped.take):
            pickle.dump(msgspec.msgpack.encode(update := plain()), tape)
            names.follow(update.edits)
            return update

        taped.take, step_s = take, ROUND_S / BATCHES_PER_ROUND
        for step in range(1, round(PARTS["storm"][1] / step_s) + 1):
            cluster.time = START + (time_s := step * step_s)
            while changes and changes[0].time_s <= time_s:
                patch = msgspec.json.decode(msgspec.json.encode(changes.popleft().patch), type=Patch)
                cluster._record(records.Change(records.pack_patch(patch)))
            rows, endings, beats = feed.take(float(pace.beats(time_s)))
            if len(rows):
                lines = feed.render(rows, endings, START + pace.seconds(beats))
                frame = pack_frame([names.index.rows_of_lines(lines)])
                cluster._append(Kind.EVENTS, frame, len(rows), [FrameBatch(len(rows))], [])
            if step % BATCHES_PER_ROUND == 0:
                cluster._step()
    print(Counter(decision.outcome for decision in cluster.decisions))


class Player:
    """Plays a worker's reasoner and its reports."""

    def __init__(self, stances):
        self.stances, self.reasoner = stances, SeededReasoner(ReasonerSettings(error=0))
        self.votes, self.counts = [], Counter()
        self._thinking, self._ties, self._reported_at = [], itertools.count(), 0.0
        self._delays_s = np.random.default_rng(1).lognormal(np.log(2), np.log(4) / 2.326, 997).tolist()
        """By seat, so that two variants' votes differ by what they believe, and not by their dice."""

    @classmethod
    def of(cls, start):
        (stances := Stances(0)).start_from(start)
        return cls(stances)

    def round(self, update):
        self.end_calls(update.time)
        self.stances.absorb(update)
        self.end_pass(update.time)

    def end_calls(self, now):
        while self._thinking and self._thinking[0][0] <= now:
            _, _, question, conclusion = heapq.heappop(self._thinking)
            self.stances.conclude(question, conclusion.bounded(question.params))

    def end_pass(self, now):
        stances = self.stances
        calls, stances.calls = stances.calls, {}
        for question in filter(None, calls.values()):
            delay_s = self._delays_s[zlib.crc32(repr(question.seat).encode()) % len(self._delays_s)]
            _, conclusion = self.reasoner.think(question)
            heapq.heappush(self._thinking, (now + delay_s, next(self._ties), question, conclusion))
            self.counts["calls"] += 1
        if stances.urgent or now >= self._reported_at + stances.report_every_s:
            self._reported_at, report = now, stances.report("n1", "session", 1)
            self.counts["bytes"] += len(records.pack_record(report))
            self.votes += [(*one.need, one.second, one.act, str(one.cause), now) for one in report.proposals]


def play(options):
    tape, decode = options.tape.open("rb"), msgspec.msgpack.Decoder(api.FeedUpdate).decode
    player = Player.of(msgspec.msgpack.decode(pickle.load(tape), type=api.Opening))
    spent, profile = Counter(), cProfile.Profile()
    wait_for_turn = Turns()
    gc.freeze()
    gc.set_threshold(100_000, 20, 100)
    while tape.peek(1):
        update = decode(encoded := pickle.load(tape))
        time_s = update.time - START
        part = next((name for name, (first, stop) in PARTS.items() if first <= time_s < stop), "rest")
        if options.in_turns:
            wait_for_turn(time_s)
        if part == options.profile:
            profile.enable()
        began = time.thread_time()
        player.round(decode(encoded))
        spent[part] += time.thread_time() - began
        profile.disable()
    if options.profile:
        pstats.Stats(profile).strip_dirs().sort_stats("cumtime").print_stats(150).sort_stats(
            "tottime"
        ).print_stats(40)
    costs = {name: 1000 * spent[name] / (stop - first) for name, (first, stop) in PARTS.items()}
    resident_mb = int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") >> 20
    votes = player.votes if options.in_turns else len(player.votes)
    print(json.dumps({**costs, **player.counts, "mb": resident_mb, "votes": votes}))


def race(options):
    command = [sys.executable, "-m", __spec__.name, "play", str(options.tape)]
    sources, cores = [*map(Path, options.sources)], [*map(int, options.cores.split(","))]
    raced = run_in_turns([*command, "--in-turns"], sources, cores)
    runs = [dict(zip(options.sources, run, strict=True)) for run in raced]
    base = options.sources[0]
    for src in options.sources:
        line, its = [src], runs[0][src]
        for part in PARTS:
            ratios = sorted(run[src][part] / run[base][part] for run in runs)
            cost = statistics.median(run[src][part] for run in runs)
            line.append(f"{part} {cost:.0f} ms/s, " + " ".join(f"{ratio:.3f}" for ratio in ratios))
        ours, theirs = ({repr(vote[:-1]) for vote in runs[0][one]["votes"]} for one in (src, base))
        is_same = "the same" if its["votes"] == runs[0][base]["votes"] else "at other times"
        line.append(f"{len(ours)} votes (+{len(ours - theirs)} -{len(theirs - ours)}, {is_same})")
        print(*line, f"{its['calls']} calls", f"{its['bytes'] // 1000} kB", f"{its['mb']} MB", sep=" | ")
    print(f"load average {os.getloadavg()[0]:.0f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("job", choices=["record", "play", "race"])
    parser.add_argument("tape", type=Path)
    parser.add_argument("sources", nargs="*")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--outages", type=int)
    parser.add_argument("--profile", choices=PARTS)
    parser.add_argument("--cores", default="0,1,2")
    parser.add_argument("--in-turns", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    {"record": record, "play": play, "race": race}[options.job](options)


if __name__ == "__main__":
    main()
