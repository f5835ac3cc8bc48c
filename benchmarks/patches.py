"""How long one gate is busy with each kind of edit, in CPU time, with no cluster.

python benchmarks/patches.py [--scale 1] [--hosts 570000]
"""

import argparse
import random
import time
from statistics import median

import msgspec

from galewatch.cluster.config import ZONES, Machine
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.roster import Roster
from galewatch.log.entries import Entry, Kind
from galewatch.policy import inventory as schema
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch_lab.fleet.inventory import Fleet

WIDE = 10_000


def machines(count):
    return [Machine(f"n{number}", "localhost", 1, number % ZONES, number < ZONES) for number in range(count)]


def cpu_ms(work, *arguments):
    start = time.process_time()
    work(*arguments)
    return 1000 * (time.process_time() - start)


def fold(gate, record):
    index, first = gate.clock.index + 1, gate.clock.position + 1
    payload = records.pack_record(record)
    entry = Entry(index, 1, first, 1, 1e9 + index / 100, index / 100, Kind.RECORD, [], [], payload)
    took_ms = cpu_ms(gate.apply, [entry])
    if (answer := gate.view.answers[first]).error:
        raise SystemExit(answer.message)
    return took_ms


def change(**parts):
    return records.Change(
        records.pack_patch(schema.parse_patch(msgspec.json.encode(parts), of_any_size=True)), None, 0
    )


def main(scale, hosts):
    fleet, gate, draw = msgspec.to_builtins(Fleet(scale=scale, seed=1).inventory()), Gate(), random.Random(1)
    names, services, text = [host["id"] for host in fleet["hosts"]], fleet["services"], default_policy_text()
    fold(gate, records.Configure(0, "c", parse_policy(text), "", change(**fleet).patch, machines(5)))

    def report(what, edits):
        print(f"{what:55} {median(fold(gate, edit) for edit in edits):10.2f} ms", flush=True)

    def moved(service):
        return service | {"hosts": list({*service["hosts"][1:], draw.choice(names)})}

    def policy(seconds):
        edited = parse_policy(text.replace(b"seconds: 30", b"seconds: %d" % seconds))
        return records.Configure(gate.world.version, "c", edited, "", b"", [])

    report("one instance moves", (change(services=[moved(one)]) for one in services[:500]))
    report(
        "a new group", (change(services=[services[0] | {"id": f"x{n}", "group": f"x{n}"}]) for n in range(9))
    )
    report("one rule is edited", map(policy, range(31, 36)))
    wide = services[0] | {"id": "wide"}
    report(
        f"one of {WIDE:,} hosts goes", (change(services=[wide | {"hosts": names[n:WIDE]}]) for n in range(9))
    )
    if hasattr(schema, "Instance"):
        del wide["hosts"]
        pods = [{"id": f"pod-{n}", "host": names[n % len(names)], "version": "v1"} for n in range(WIDE)]
        whole = (change(services=[wide | {"instances": pods[n:]}]) for n in range(9))
        report(f"one of {WIDE:,} instances goes, as a whole service", whole)
        parts = (change(updates=[{"service": "wide", "remove": [f"pod-{n}"]}]) for n in range(10, 99))
        report(f"one of {WIDE:,} instances goes, as an update", parts)
    if hosts:
        report(f"{hosts:,} hosts join", [change(hosts=[{"id": f"x{n}", "rack": "r"} for n in range(hosts)])])

    roster, clock, groups = Roster(), Clock(), [f"g{number}" for number in range(120_000)]
    roster.enlist(records.Enlist(machines(200)), clock)
    roster.place(groups, clock)
    print(f"{'120,000 groups stay on 200 machines':55} {cpu_ms(roster.place, groups, clock):10.2f} ms")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--hosts", type=int, default=570_000, help="in the largest patch")
    main(**vars(parser.parse_args()))
