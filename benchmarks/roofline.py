"""For each stage of the main job: the floor for Python, what Galewatch spends, and their ratio.

    python benchmarks/roofline.py [--scale 1] [--seconds 30] [--seed 1]

It runs `galewatch bench` five times, with `skeleton.py` beside it each time, so that both see the same host.
A stage's cost is the difference between two runs. See journal/roofline.md.
"""

import argparse
import subprocess
import sys
import tempfile
import timeit
from pathlib import Path
from typing import NamedTuple

import msgspec
import skeleton
import xxhash

from galewatch.gate.records import pack_patch, unpack_patch
from galewatch.policy.inventory import Patch, Service
from galewatch_lab.bench.figures import Figures

EVENTS_PER_S = 60_000
STILL = "--churn", "0", "--spikes", "0"


class Run(NamedTuple):
    figures: Figures
    floor: skeleton.Cost

    @property
    def seconds(self):
        return self.figures.plan.workload.duration_s

    def cores(self, *roles):
        spent = self.figures.cost.cpu_s_by_process
        return sum(spent[role] for role in roles or spent) / self.seconds

    @property
    def events_per_s(self):
        return self.figures.ingested.events_per_s

    @property
    def actions_per_s(self):
        return self.figures.decided.prefix_age.count / self.seconds


def run(options, scenario, *more, share=1.0):
    """`share` is of the usual rate of events."""
    rate = EVENTS_PER_S * options.scale * share
    with tempfile.TemporaryDirectory() as folder:
        words = [scenario, "--scale", options.scale, "--seed", options.seed, "--duration", options.seconds]
        words += ["--rate", rate, "--json", path := Path(folder) / "figures.json", *more]
        command = [sys.executable, "-m", "galewatch", "bench", *map(str, words)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as bench:
            floor = skeleton.measure(rate, options.seconds)
            print(*bench.communicate()[0].splitlines()[-1:], file=sys.stderr)
        if bench.returncode:
            sys.exit(f"{' '.join(command)} failed")
        return Run(msgspec.json.decode(path.read_bytes(), type=Figures), floor)


def seconds_for(work):
    return min(timeit.repeat(work, number=1000, repeat=5)) / 1000


def floor_of_a_patch():
    """One machine decodes it, and stores what it names."""
    packed, table = pack_patch(Patch(services=[Service("s", "g", "t", ("h1", "h2", "h3"), "v1")])), {}
    return seconds_for(lambda: table.update((one.id, one) for one in unpack_patch(packed).services))


def floor_of_a_decision():
    """One gate counts five votes, and writes and hashes a record of the usual size. It checks no premise."""
    votes = [{"replica": f"g/{zone}", "position": 10**9, "prefix": 10**9, "act": True} for zone in range(5)]

    def decide():
        ayes = [vote for vote in votes if vote["act"]]
        xxhash.xxh3_64(msgspec.json.encode({"reason": "x" * 600, "supporters": ayes, "act": len(ayes) > 2}))

    return seconds_for(decide)


def stages(options):
    """Each is a name, a unit, the floor and the cost."""
    busy = run(options, "ordinary", *STILL, share=4)
    still, usual = run(options, "ordinary", *STILL), run(options, "ordinary")
    storm = run(options, "hard-storm")
    instant = run(options, "ordinary", "--reasoner-median", "0.001", "--reasoner-p99", "0.001")
    for name, one in ("All, with no noise or churn", still), ("All, with both", usual):
        yield (
            name,
            "CPU-s a million events",
            *(1e6 * c / one.events_per_s for c in (one.floor.cores, one.cores())),
        )

    def each_event(cores_of):
        return (cores_of(busy) - cores_of(still)) / (busy.events_per_s - still.events_per_s)

    def with_no_events(cores_of):
        return cores_of(still) - each_event(cores_of) * still.events_per_s

    yield "An event", "us", 1e6 * each_event(lambda one: one.floor.cores), 1e6 * each_event(Run.cores)
    floor_s = with_no_events(lambda one: one.floor.intake_cores) / skeleton.REQUESTS_PER_S
    request_s = (
        with_no_events(lambda one: one.cores("gateway")) * still.seconds / still.figures.ingested.ack.count
    )
    yield "A request, less its events", "ms", 1e3 * floor_s, 1e3 * request_s
    rounds = with_no_events(lambda one: one.floor.cores - one.floor.intake_cores)
    yield "Rounds: the logs", "cores", rounds, with_no_events(lambda one: one.cores("log"))
    yield (
        "Passes of gates and workers",
        "cores",
        None,
        with_no_events(lambda one: one.cores("gate", "replicas")),
    )
    patch_s = (usual.cores() - still.cores()) / usual.figures.plan.workload.changes_per_s
    yield "A patch, and the noise with it", "ms", 1e3 * (floor_s + 5 * floor_of_a_patch()), 1e3 * patch_s
    gate_event_s = each_event(lambda one: one.cores("gate"))
    deciding = (
        storm.cores("gate") - usual.cores("gate") - gate_event_s * (storm.events_per_s - usual.events_per_s)
    )
    decision_s = deciding / skeleton.MACHINES / (storm.actions_per_s - usual.actions_per_s)
    yield "An action, in one gate", "us", 1e6 * floor_of_a_decision(), 1e6 * decision_s
    yield "A machine's memory", "MB", usual.floor.rss_bytes / 1e6, usual.figures.cost.peak_rss_bytes / 1e6
    for name, time_s in ("p50", instant.figures.decided.time.p50), ("p99", instant.figures.decided.time.p99):
        yield f"Time to decision, instant reasoner, {name}", "ms", 1e3 * instant.floor.commit_s, 1e3 * time_s
    yield "Acknowledgement, p99", "ms", 1e3 * usual.floor.commit_s, 1e3 * usual.figures.ingested.ack.p99


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--seconds", type=float, default=30.0)
    parser.add_argument("--seed", type=int, default=1)
    rows = list(stages(parser.parse_args()))
    print("| stage | unit | floor | Galewatch | ratio |\n|---|---|---|---|---|")
    for name, unit, floor, cost in rows:
        shown = (f"{floor:,.2f}", f"{cost / floor:,.0f}") if floor and floor > 0 else ("", "")
        print(f"| {name} | {unit} | {shown[0]} | {cost:,.2f} | {shown[1]} |")


if __name__ == "__main__":
    main()
