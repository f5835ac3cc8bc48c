"""What folding and deciding cost the gate's main thread, on a log from `galewatch bench hard-storm --keep`.

    python benchmarks/scale/replay_storm.py FOLDER/cluster/data/n1/log [--profile storm|ordinary]
    python benchmarks/scale/replay_storm.py FOLDER/cluster/data/n1/log --race SRC SRC... [--cores 0,1,2]

`storm` is the ten seconds with most decisions, and `ordinary` is the ten that end five seconds before those.
Unpacking frames is left out. A change for speed must not alter the digests.

`--race` compares checkouts' `src` folders, each with the one before. In each run they share one core, and
take turns at each 0.2 s of log, so that a busy host slows them alike.
"""

import argparse
import gc
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import xxhash

from galewatch.errors import Malformed
from galewatch.evidence.frames.samples import Samples
from galewatch.gate.arbiter.arbiter import Arbiter
from galewatch.gate.gate import Gate
from galewatch.gate.shard.shard import Shard
from galewatch.log import records, segment
from galewatch.log.ledger.rounds import ends_round

TURN_S, SAMPLE_EVERY_S, FOUNDING_BYTES = 0.2, 0.0001, 50_000
PARTS = {
    "arbiter": [(Arbiter, "hear"), (Gate, "_tell_arbiter"), (Arbiter, "settle"), (Gate, "_collect")],
    "patches": [(Gate, "_change")],
    "levels": [(Shard, "step")],
}
"""None of these calls another. The rest is events and votes."""


def read_log(folder):
    entries = []
    for path in sorted(one for one in folder.iterdir() if one.suffix in (".segment", ".open")):
        data, at = path.read_bytes(), 0
        end = int.from_bytes(data[-8:], "little") if path.suffix == ".segment" else len(data)
        while at < end:
            try:
                entry, at = records.decode(segment.ENTRY, data, at)
            except Malformed:
                break
            if entry.index == len(entries) + 1:
                entries.append(entry)
    return entries


def rounds_of(entries):
    start = 0
    for end, entry in enumerate(entries, 1):
        if ends_round(entry):
            yield entries[start:end]
            start = end


def time_parts(counts):
    def timed(part, call):
        def wrapper(*arguments):
            began = time.thread_time()
            result = call(*arguments)
            counts[part] += time.thread_time() - began
            return result

        return wrapper

    for part, calls in PARTS.items():
        for owner, name in calls:
            setattr(owner, name, timed(part, getattr(owner, name)))


def replay(entries, counts, before_round=lambda _: None):
    """Returns the gate, and what `counts` gained in each second of log time."""
    gate, seconds, founded = Gate(), defaultdict(Counter), False
    for some in rounds_of(entries):
        before_round(some[0].time)
        samples, began = Samples.read(some), time.thread_time()
        output = gate.apply(some, samples)
        counts.update(all=time.thread_time() - began, rounds=1, events=len(samples.series))
        counts.update(decisions=len(output.decisions), changes=len(output.edits))
        if founded:
            seconds[int(some[0].time)].update(counts)
        founded = founded or any(one.holds_record and len(one.payload) > FOUNDING_BYTES for one in some)
        counts.clear()
    return gate, seconds


def spans_of(seconds):
    first = max(list(seconds), key=lambda first: sum(seconds[first + s]["decisions"] for s in range(10)))
    return {"storm": range(first, first + 10), "ordinary": range(first - 15, first - 5)}


def measure(entries, before_round):
    time_parts(counts := Counter())
    gate, seconds = replay(entries, counts, before_round)
    spans = {name: sum((seconds[s] for s in span), Counter()) for name, span in spans_of(seconds).items()}
    digests = gate.memory.totals.digest, gate.digest, xxhash.xxh3_64_hexdigest(gate.checkpoint())
    return spans | {"digests": dict(zip(("decisions", "marks", "checkpoint"), digests, strict=True))}


def figures(run):
    """In microseconds, but for the first two."""
    storm, ordinary = run["storm"], run["ordinary"]
    return {
        "storm, ms a second": 100 * storm["all"],
        "ordinary, ms a second": 100 * ordinary["all"],
        "arbiter, a decision in the storm": 1e6 * storm["arbiter"] / storm["decisions"],
        "levels, a decision in the storm": 1e6 * storm["levels"] / storm["decisions"],
        "a patch": 1e6 * (storm["patches"] + ordinary["patches"]) / (storm["changes"] + ordinary["changes"]),
        "an ordinary round, less patches": 1e6 * (ordinary["all"] - ordinary["patches"]) / ordinary["rounds"],
    }


def profile(entries, part):
    """Samples the stack, since a tracing profiler overstates small functions."""
    span, stacks, is_on = spans_of(replay(entries, Counter())[1])[part], Counter(), False

    def sample(_, frame):
        stack = []
        while frame and frame.f_code is not replay.__code__:
            stack.append(frame.f_code)
            frame = frame.f_back
        if is_on and stack[-1:] == [Gate.apply.__code__]:
            stacks[tuple(code.co_qualname for code in reversed(stack))] += 1
        signal.setitimer(signal.ITIMER_REAL, SAMPLE_EVERY_S)

    def switch(now):
        nonlocal is_on
        is_on = int(now) in span

    signal.signal(signal.SIGALRM, sample)
    signal.setitimer(signal.ITIMER_REAL, SAMPLE_EVERY_S)
    replay(entries, Counter(), switch)
    signal.signal(signal.SIGALRM, signal.SIG_IGN)
    tree, total = Counter(), stacks.total()
    for stack, count in stacks.items():
        tree.update(dict.fromkeys((stack[:depth] for depth in range(1, len(stack) + 1)), count))
    for stack in sorted(tree, key=lambda its: [(-tree[its[: n + 1]], name) for n, name in enumerate(its)]):
        if tree[stack] >= 0.003 * total:
            print(f"{100 * tree[stack] / total:5.1f} {' ' * len(stack)}{stack[-1]}")


def take_turns():
    turn = None

    def before_round(now):
        nonlocal turn
        if turn != (turn := now // TURN_S):
            print(flush=True)
            sys.stdin.readline()

    return before_round


def race_once(log, sources, core):
    command = ["taskset", "-c", core, sys.executable, __file__, log, "--in-turns"]
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    running = [subprocess.Popen(command, env=os.environ | {"PYTHONPATH": one}, **options) for one in sources]
    runs = [None] * len(running)
    for process in running:
        process.stdout.readline()
    while waiting := [at for at, run in enumerate(runs) if run is None]:
        for at in random.sample(waiting, len(waiting)):
            running[at].stdin.write("\n")
            if (line := running[at].stdout.readline()) != "\n":
                runs[at] = json.loads(line)
    return runs


def race(log, sources, cores):
    with ThreadPoolExecutor(len(cores)) as pool:
        races = list(pool.map(partial(race_once, log, sources), cores))
    for at, source in enumerate(sources):
        before = max(at - 1, 0)
        digests, base = races[0][at]["digests"], races[0][before]["digests"]
        differing = [name for name in digests if digests[name] != base[name]]
        print(f"{source}: {races[0][at]['storm']['decisions']} decisions, and other digests of {differing}")
        for name in figures(races[0][0]):
            its = [figures(runs[at])[name] for runs in races]
            ratios = [one / figures(runs[before])[name] for one, runs in zip(its, races, strict=True)]
            spread = f"x{statistics.median(ratios):.2f} ({min(ratios):.2f}-{max(ratios):.2f})"
            print(f"  {name:34}", *(f"{one:6.0f}" for one in its), spread if at else "")
    print(f"load average {os.getloadavg()[0]:.0f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("log", type=Path)
    parser.add_argument("--profile", choices=["storm", "ordinary"])
    parser.add_argument("--race", nargs="+", metavar="SRC")
    parser.add_argument("--cores", default="0,1,2", help="one for each run of a race")
    parser.add_argument("--in-turns", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.race:
        return race(options.log, options.race, options.cores.split(","))
    entries = read_log(options.log)
    gc.freeze()
    gc.set_threshold(100_000, 20, 100)
    if options.profile:
        return profile(entries, options.profile)
    if options.in_turns:
        return print(json.dumps(measure(entries, take_turns())))
    run = measure(entries, lambda _: None)
    for name, value in figures(run).items():
        print(f"{name:34} {value:6.0f}")
    return print(json.dumps(run))


if __name__ == "__main__":
    main()
