"""Replays incidents with a known cause under `policy.yaml`, and counts whom the replicas blame.

    python examples/incidents/replay.py FOLDER [--workers 3]

The PetShop dataset is copyright Amazon.com, Inc. or its affiliates
(github.com/amazon-science/petshop-root-cause-analysis, CC BY 4.0). The Online Boutique data is from Yu, Chen,
Li, Chen, Li and Zheng, "Nezha", ESEC/FSE 2023 (github.com/IntelligentDDS/Nezha, MIT). Their publishers
injected and labelled the faults. FOLDER has a folder for each set, converted to two files:

    samples.csv.gz   ts,service,signal,value, with the signals error_rate and latency_ms
    set.json         period_s; services (id, depends_on, hosts); normal, as ranges of ts;
                     incidents (fault_ts, until_ts, cause)

The signal is how far errors or latency exceed the service's usual level, and time runs ten times as fast.
The data has no deploys. So each incident is run once for each service that fails in it, as if that one alone
had just been deployed. The cause should then be rolled back, and any other should not.
"""

import argparse
import csv
import gzip
import json
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from galewatch.backtest.rehearsal import Rehearsal
from galewatch.evidence.event import Event
from galewatch.policy.inventory import Host, Inventory, Service, Tenant
from galewatch.policy.parse import parse_policy

POLICY = parse_policy(Path(__file__).with_name("policy.yaml").read_bytes())
SPREAD_MIN = {"error_rate": 0.002, "latency_ms": 1.0}
WARM_UP_SAMPLES, FAILING_ABOVE, SETTLED_S = 16, 3, 15
FASTER = 10
"""Samples are a minute or five apart. Replicas look for a recovery several times a second in between."""


def anomalies(folder, normal):
    """By service and signal: times, and by how many interquartile ranges each value exceeds the usual."""
    series, found = defaultdict(list), defaultdict(dict)
    with gzip.open(folder / "samples.csv.gz", "rt") as lines:
        for row in csv.DictReader(lines):
            if row["signal"] in SPREAD_MIN:
                series[row["service"], row["signal"]].append((float(row["ts"]), float(row["value"])))
    for (service, signal), rows in series.items():
        ts, value = np.array(rows).T
        is_normal = np.any([(first <= ts) & (ts <= last) for first, last in normal], axis=0)
        if is_normal.any() or signal == "error_rate":
            low, usual, high = np.percentile(value[is_normal] if is_normal.any() else [0], [25, 50, 75])
            spread = max(high - low, SPREAD_MIN[signal], 0.05 * usual)
            found[service][signal] = ts, (value - usual) / spread, is_normal
    return found


def worst(signals, chosen):
    """The greater of a service's anomalies at each time that is `chosen`."""
    by_time = {}
    for ts, anomaly, is_normal in signals.values():
        rows = chosen(ts, is_normal)
        for time, value in zip(ts[rows].tolist(), anomaly[rows].tolist(), strict=True):
            by_time[time] = max(value, by_time.get(time, value))
    return sorted(by_time.items())


def trials(folder):
    """For each incident: its cause, and a trial for each service that fails."""
    described = json.loads((folder / "set.json").read_bytes())
    found, period_s = anomalies(folder, described["normal"]), described["period_s"]
    places = {one["id"]: one.get("hosts", [one["id"]])[0] for one in described["services"]}
    inventory = Inventory(
        [Host(host, host) for host in sorted(set(places.values()))],
        [Tenant("all")],
        [
            Service(s["id"], "all", "all", (places[s["id"]],), "old", tuple(s["depends_on"]))
            for s in described["services"]
        ],
    )
    for incident in described["incidents"]:
        start, end, batches, failing = incident["fault_ts"], incident["until_ts"], defaultdict(list), []

        def is_during(ts, _=None, start=start, end=end):
            return (start < ts) & (ts <= end)

        for service, signals in found.items():
            # Some sets have hardly a sample before a fault, so the nearest normal ones are put there.
            normal = sorted(
                worst(signals, lambda _, is_normal: is_normal), key=lambda pair: abs(pair[0] - start)
            )
            before = [
                (start - 1 - n * period_s, value) for n, (_, value) in enumerate(normal[:WARM_UP_SAMPLES])
            ]
            for ts, value in before + worst(signals, is_during):
                batches[ts / FASTER].append(
                    Event(ts / FASTER, "anomaly", service, places[service], value=value)
                )
            if any(
                (anomaly[is_during(ts)] > FAILING_ABOVE).sum() >= 2 for ts, anomaly, _ in signals.values()
            ):
                failing.append(service)
        yield incident["cause"], [(inventory, dict(batches), start / FASTER, service) for service in failing]


def blamed(trial):
    """The deployed service if it is rolled back, or else what is named in its place, or None."""
    inventory, batches, start, service = trial
    batches = batches | {start: [Event(start, "deploy", service, text="new")]}
    rehearsal = Rehearsal(POLICY, inventory, min(batches))
    for ts in sorted(batches):
        rehearsal.run_until(ts)
        rehearsal.send(batches[ts])
    rehearsal.run_until(max(batches) + SETTLED_S)
    if any(decision.action for decision in rehearsal.decisions):
        return service
    return next((one.cause.name or one.cause.kind for one in rehearsal.decisions if one.cause), None)


def main(folder, workers):
    totals = defaultdict(Counter)
    with ProcessPoolExecutor(workers) as pool:
        for described in sorted(folder.glob("*/set.json")):
            for cause, its in trials(described.parent):
                answers = dict(zip((trial[-1] for trial in its), pool.map(blamed, its), strict=True))
                named = Counter(filter(None, answers.values()))
                most = [one for one, count in named.items() if count == max(named.values())]
                innocent = answers.keys() - {cause}
                for name in described.parent.name, "all":
                    totals[name].update(
                        incidents=1,
                        named=(cause in most) / max(len(most), 1),
                        innocent=len(innocent),
                        wronged=sum(answers[one] == one for one in innocent),
                        undecided=sum(answers[one] is None for one in innocent),
                        guilty=cause in answers,
                        missed=cause in answers and answers[cause] != cause,
                    )
    for name in sorted(totals, key=lambda name: name == "all"):
        t = totals[name]
        print(
            f"{name:18} cause named in {t['named'] / t['incidents']:4.0%} of {t['incidents']:2} incidents;"
            f" innocent rolled back {t['wronged']:3} of {t['innocent']:3} ({t['undecided']:2} undecided);"
            f" guilty missed {t['missed']:2} of {t['guilty']:2}"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--workers", type=int, default=3)
    main(**vars(parser.parse_args()))
