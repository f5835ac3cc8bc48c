"""Scores rollbacks in outages, with the real gate and replicas in one process and on a simulated clock.

    python benchmarks/causes.py --seeds 1-12 [--size small|middling|large] [--storm] [--examples]

One seed in six has a fleet-wide outage, and the rest have dependencies, hosts and racks fail. `--rare` adds
shapes that are kept for final figures: do not tune against them. Times leave out the log and the network.
"""

import argparse
import math
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import msgspec
import numpy as np
from msgspec.structs import replace

from galewatch.backtest.rehearsal import NAME, Rehearsal
from galewatch.backtest.zone import Zone, fetch_witnesses
from galewatch.cluster.config import ReasonerSettings
from galewatch.cluster.workers import worker_name
from galewatch.evidence.frames.frame import pack_frame
from galewatch.gate import records
from galewatch.log.entries import FrameBatch, Kind
from galewatch.policy.inventory import parse_inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.replica.server.peers import FETCH_GAP_S
from galewatch_lab.bench.causes import Score, score
from galewatch_lab.bench.figures import spread
from galewatch_lab.fleet.feed import Feed
from galewatch_lab.fleet.script import Script
from galewatch_lab.fleet.workload import Burst, Workload

START, STEP_S, DURATION_S, UNTIL_S = 1_800_000_000.0, 0.1, 100.0, 190.0
SIZES = {
    "tiny": (0.002, 1, 0.05),
    "small": (0.01, 2, 0.3),
    "middling": (0.05, 6, 1.5),
    "large": (0.25, 20, 5),
}
"""The fleet's scale, its outages, and its other incidents a second."""


class Counted:
    def __init__(self, reasoner):
        self.reasoner, self.calls = reasoner, 0

    def think(self, question):
        self.calls += 1
        return self.reasoner.think(question)


class Cluster(Rehearsal):
    def send_lines(self, body):
        count = body.count(b"\n")
        self._append(
            Kind.EVENTS, pack_frame([self.series.rows_of_lines(body)]), count, [FrameBatch(count)], []
        )


class Divided(Cluster):
    """Each machine has a feeder and several workers with slices."""

    def divide(self, workers):
        names, self._zones, self._entries, self._replicas = list(self._replicas), [], [], {}
        for name in names:
            self._record(records.Join(name, "sizing", 1 + workers))
        for name in (worker_name(name, number) for name in names for number in range(1 + workers)):
            self._record(records.Join(name, NAME))
        self._apply()
        self._entries = []
        for number, name in enumerate(names):
            feed = self._feeds.open(name, NAME, remote=True)
            self._zones.append((feed, zone := Zone(self._gate, feed.take(), number)))
            for worker in (worker_name(name, 1 + one) for one in range(workers)):
                self._replicas[worker] = feed, zone.start(worker)

    def _append(self, *arguments):
        super()._append(*arguments)
        getattr(self, "_entries", []).append(self._unapplied[-1])

    def _catch_up(self):
        entries, self._entries = self._entries, []
        for feed, zone in self._zones:
            zone.deal(feed.take(), entries)
            for name in zone.workers:
                zone.deliver(name)
                zone.give_past(name)
            for stances in list(zone.workers.values()) * round(STEP_S / FETCH_GAP_S):
                if stances.beliefs.surroundings.wants_summaries:
                    fetch_witnesses(stances, list(zone.workers.values()))
        for name, (_, stances) in self._replicas.items():
            if not self._gate.view.roster.in_session(name, NAME):  # Its groups have moved.
                self._record(records.Join(name, NAME))
                stances.tell_again()


def run(options, seed):
    scale, outages, incidents_per_s = SIZES[options.size]
    fleet_wide = seed % 6 == 0 and not options.calm
    workload = Workload(
        seed,
        scale,
        DURATION_S,
        incidents_per_s=incidents_per_s,
        bursts=(Burst(50),) * options.storm,
        spikes=options.spikes,
        dependencies=True,
        outages=outages * (not fleet_wide and not options.calm),
        fleet_outage=fleet_wide,
        rare_shapes=options.rare,
    )
    script, policy = Script(workload), parse_policy(default_policy_text())
    # Otherwise wrong rollbacks would use up the budget, and hide one another and the right ones.
    rules = policy.rules | {"rollback_budget": replace(policy.rules["rollback_budget"], share=1.0)}
    actions = {
        name: replace(kind, second_group=False) if options.five else kind
        for name, kind in policy.actions.items()
    }
    reasoner = ReasonerSettings(error=options.error, correlation=options.correlation, seed=seed)
    inventory = parse_inventory(msgspec.json.encode(script.fleet.inventory()))
    policy = replace(policy, rules=rules, actions=actions)
    cluster = (Divided if options.workers > 1 else Cluster)(policy, inventory, START, reasoner)
    if options.workers > 1:
        cluster.divide(options.workers)
    cluster._reasoner = counted = Counted(cluster._reasoner)
    switches = dict.fromkeys(options.without, False) | ({"calls": options.calls} if options.calls else {})
    for _, stances in cluster._replicas.values() if switches else ():
        stances.options = replace(stances.options, **switches)

    feed, pace = Feed(script, np.ones(len(script.fleet.names), np.bool_), 0), script.series.pace
    for time_s in np.arange(STEP_S, UNTIL_S, STEP_S).tolist():
        cluster.run_until(START + time_s)
        rows, endings, beats = feed.take(float(pace.beats(time_s)))
        if len(rows):
            cluster.send_lines(feed.render(rows, endings, START + pace.seconds(beats)))
    acts = [each for each in cluster.decisions if each.outcome == "act"]
    rollbacks = {each.subject: each.time - START for each in reversed(acts) if each.kind == "rollback_deploy"}
    result = score(
        script,
        rollbacks,
        [
            (page.time - START, f"{page.key} {page.summary} {page.details}")
            for page in cluster.pages
            if not page.resolved
        ],
        UNTIL_S,
    )
    result.calls, result.actions = counted.calls, len(acts)
    reasons = {each.subject: f"{each.time - START:.1f} s, {each.reason}" for each in cluster.decisions}
    result.examples = [f"seed {seed}: {text}; {reasons.get(text.split()[1])}" for text in result.examples]
    return result


def share(part, whole):
    return f"{part:,} of {whole:,} ({part / whole:.2%})" if whole else "none"


def report(total):
    print("Innocent deploys rolled back:", share(total.wronged.total(), total.innocent.total()))
    for shape, count in sorted(total.innocent.items()):
        print(f"    {shape}: {share(total.wronged[shape], count)}")
    print("Guilty deploys missed:", share(total.missed.total(), total.guilty.total()))
    for story, count in sorted(total.guilty.items()):
        print(f"    {story}: {share(total.missed[story], count)}")
    print("Precision:", share(total.rollbacks - total.wrong_rollbacks, total.rollbacks))
    for clock, times_s in {
        "main job's clock": total.times_s,
        "from knowable": total.knowable_times_s,
    }.items():
        if times := spread(times_s):
            taken = spread(each for each in times_s if each < math.inf) or times
            print(
                f"Time to a rollback, {clock}: p50 {times.p50:.2f} s, p99 {times.p99:.2f} s "
                f"({taken.p99:.2f} s of those taken)"
            )
    pages = total.pages
    print(
        f"Outages: {len(pages)}, {pages.count(0)} named by no page, {sum(n > 3 for n in pages)} by over three"
    )
    print("All pages:", dict(total.pages_by_kind))
    print(f"Calls for each action of any kind: {total.calls / max(1, total.actions):.1f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", default="1-6")
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--workers", type=int, default=1, help="in each zone")
    for flag in "storm", "rare", "examples":
        parser.add_argument(f"--{flag}", action="store_true")
    parser.add_argument("--calm", action="store_true", help="no outages")
    parser.add_argument("--five", action="store_true", help="no second group")
    parser.add_argument("--spikes", type=float, default=0.01)
    parser.add_argument("--error", type=float, default=0.05)
    parser.add_argument("--correlation", type=float, default=0.0)
    parser.add_argument("--calls", help="as in the reasoner's settings")
    parser.add_argument("--without", nargs="*", default=[], choices=["summaries", "neighbours", "grafting"])
    options, total, began = parser.parse_args(), Score(), time.time()
    first, _, last = options.seeds.partition("-")
    with ProcessPoolExecutor(options.processes) as pool:
        for result in pool.map(partial(run, options), range(int(first), int(last or first) + 1)):
            total.add(result)
    print(*total.examples * options.examples, sep="\n")
    report(total)
    print(f"It took {time.time() - began:.0f} s.")


if __name__ == "__main__":
    main()
