"""Every service gets a bad deploy at once. It prints, second by second, what a gate and a worker then do.

    python -m benchmarks.bad_deploy [--services 40000] [--seconds 30] [--profile gate|worker]

The real gate and five workers run on virtual time, so nothing lags, however long a second's work takes. A
second that costs a part over 1,000 ms is one in which real processes would fall behind. Samples come every
4.2 s, and an unrelated host fails every 2 s.
"""

import argparse
import gc
import os
import random
from collections import Counter, defaultdict

import numpy as np

from benchmarks.replay.stopwatch import Profile, Stopwatch
from galewatch.backtest.rehearsal import Rehearsal
from galewatch.cluster.config import ZONES, ReasonerSettings
from galewatch.evidence.event import Event
from galewatch.gate.gate import Gate
from galewatch.policy.inventory import Host, Inventory, Service, Tenant
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.replica.voting.stances import Stances

START, STEP_S, STEPS_A_PERIOD, WELL_PERIODS = 1.8e9, 0.1, 42, 4
SPARE_HOSTS = 40


def inventory_of(services: int) -> Inventory:
    rng, hosts = random.Random(1), [f"h{number}" for number in range(services // 4)]
    return Inventory(
        [Host(host, f"r{at % 250}") for at, host in enumerate([*hosts, *map(spare, range(SPARE_HOSTS))])],
        [Tenant("t")],
        [Service(f"s{n}", f"g{n % 1200}", "t", tuple(rng.sample(hosts, 3)), "v1") for n in range(services)],
    )


def spare(number: int) -> str:
    return f"spare{number}"


def timed(owner: type, name: str) -> Stopwatch:
    watch, method = Stopwatch(), getattr(owner, name)

    def call(*arguments: object) -> object:
        watch.start()
        try:
            return method(*arguments)
        finally:
            watch.stop()

    setattr(owner, name, call)
    return watch


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--services", type=int, default=40_000)
    parser.add_argument("--seconds", type=int, default=30, help="after the first symptom")
    parser.add_argument("--profile", choices=["gate", "worker"])
    options = parser.parse_args()
    inventory, watches = inventory_of(options.services), {"gate": timed(Gate, "apply")}
    watches["worker"] = timed(Stances, "absorb")
    profile = Profile(watches[options.profile or "gate"])
    cluster = Rehearsal(parse_policy(default_policy_text()), inventory, START, ReasonerSettings(error=0.05))
    instances = [(service.id, host) for service in inventory.services for host in service.hosts]
    random.Random(2).shuffle(instances)
    gc.freeze()
    gc.set_threshold(100_000, 20, 100)  # As the product does.
    deployed_at, fires_at = WELL_PERIODS * STEPS_A_PERIOD, (WELL_PERIODS + 2) * STEPS_A_PERIOD
    rolled_back, decided, seen, delays = set[str](), set[str](), 0, defaultdict[str, list[float]](list)
    outcomes = Counter[str]()
    for step in range(fires_at + round(options.seconds / STEP_S)):
        cluster.run_until(now := START + (step + 1) * STEP_S)
        is_bad = step >= deployed_at
        events = [
            Event(now, "error_rate", service, host, value=0.9 * (is_bad and service not in rolled_back))
            for service, host in instances[step % STEPS_A_PERIOD :: STEPS_A_PERIOD]
        ]
        if step == deployed_at:
            events[:0] = [
                Event(now - 0.01, "deploy", service.id, text="v2") for service in inventory.services
            ]
            profile.switch(bool(options.profile))
        if is_bad and step % 20 < 3:
            events.append(Event(now, "hw_errors", host=spare(step // 20 % SPARE_HOSTS), value=50))
        cluster.send(events)
        for decision in cluster.decisions[seen:]:
            outcomes[decision.outcome] += 1
            if decision.kind == "rollback_deploy" and decision.subject not in decided:
                decided.add(decision.subject)
                delays["rollbacks, from the first symptom"].append(decision.time - START - fires_at * STEP_S)
            if decision.action and decision.kind == "rollback_deploy":
                rolled_back.add(decision.subject)
            elif decision.action:
                delays["unrelated drains"].append(decision.time - decision.opened)
        seen = len(cluster.decisions)
        if (step + 1 - fires_at) % 10 == 0:
            gate_ms, worker_ms = 1e3 * watches["gate"].spent_s, 1e3 * watches["worker"].spent_s / ZONES
            if is_bad:
                second = (step + 1 - fires_at) // 10
                print(f"{second:4} s: gate {gate_ms:5.0f} ms, a worker {worker_ms:5.0f} ms", dict(outcomes))
            watches["gate"].spent_s = watches["worker"].spent_s = 0.0
    profile.switch(False)
    profile.print_tree()
    for name, times in delays.items():
        print(f"{len(times):,} {name}: median {np.median(times):.1f} s, the last {max(times):.1f} s")
    print(f"load average {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    main()
