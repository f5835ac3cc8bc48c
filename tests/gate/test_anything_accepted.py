"""Whatever the gateway would accept, the real gate and replicas must fold without an exception.

Each seed takes a random policy, and spoils some of its fields with extreme values. If it is still accepted,
it meets events, operators' actions and orders that are just as odd.
"""

import contextlib
import json
import math
import random

import msgspec
import pytest

from galewatch.backtest.rehearsal import Rehearsal
from galewatch.cluster.config import ReasonerSettings
from galewatch.errors import InvalidInput
from galewatch.evidence.event import parse_lines
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.policy.inventory import parse_inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch_lab.fleet.random_events import random_events
from galewatch_lab.fleet.random_policy import random_inventory, random_policy

START = 1.8e9
NUMBERS = [0, 1, -1, 1e-300, 0.999999, 1000, 3e8, 1e300, -1e300, 10**30, 2**53, math.inf, math.nan]
TEXTS = ["", " ", "a b", "a:b\nc", "from", "%s{}", "é" * 256, "x" * 1024, "x" * 5000, "\x00", "agent"]


def leaves(document):
    for key, value in document.items() if isinstance(document, dict) else enumerate(document):
        if isinstance(value, dict | list):
            yield from leaves(value)
        else:
            yield document, key


def spoiled(rng, document):
    document = msgspec.json.decode(msgspec.json.encode(document))
    holder, key = rng.choice(list(leaves(document)))
    holder[key] = rng.choice(TEXTS if isinstance(holder[key], str) else NUMBERS)
    return document


def as_spoiled_as_is_accepted(rng, document, parse, tries):
    accepted = parse(msgspec.json.encode(document))
    for _ in range(tries):
        with contextlib.suppress(InvalidInput):
            text = json.dumps(worse := spoiled(rng, document))
            accepted, document = (
                parse(text.replace("Infinity", ".inf").replace("NaN", ".nan").encode()),
                worse,
            )
    return accepted


def meddle(rng, cluster, policy, inventory):
    kind, action = rng.choice(list(policy.actions.items()))
    target = rng.choice([item.id for item in getattr(inventory, f"{action.target}s")] + TEXTS[:4])
    known = rng.choice([*cluster.actions, ""])
    params = {
        name: rng.choice([*NUMBERS[:9], *TEXTS[:8]]) for name in [*action.params, "to"] if rng.random() < 0.3
    }
    orders = [
        records.Request(kind, target, cluster.position, params, rng.random() < 0.5, key=str(rng.random())),
        records.Hold(action.target, target, rng.random() < 0.3, rng.choice([None, kind])),
        records.SetMode(kind, rng.choice(["live", "live", "shadow", "approve"]), rng.choice([1, 604_800])),
        records.Approve(known, rng.random() < 0.5),
        records.Resolve(known, rng.choice(["done", "failed"])),
        records.Stop(rng.random() < 0.1),
    ]
    cluster.order(rng.choice(orders))


def fold(seed):
    rng = random.Random(seed)
    plain, fleet = random_policy(rng), random_inventory(rng)
    policy = as_spoiled_as_is_accepted(rng, plain, parse_policy, 12)
    inventory = as_spoiled_as_is_accepted(rng, fleet, parse_inventory, 4)
    cluster = Rehearsal(policy, inventory, START, ReasonerSettings(0.3, 1, 0.1))
    for arrival in random_events(rng, plain, fleet, (START, START + 100)):
        cluster.run_until(arrival.time)
        cluster.send(as_spoiled_as_is_accepted(rng, arrival.event, parse_lines, rng.random() < 0.1))
        if rng.random() < 0.02:
            meddle(rng, cluster, policy, inventory)
    cluster.run_until(cluster.time + 4000)
    checkpoint = cluster._gate.checkpoint()
    assert Gate(checkpoint).checkpoint() == checkpoint
    return cluster


@pytest.mark.parametrize("seeds", [range(first, first + 5) for first in range(0, 20, 5)], ids=str)
def test_anything_accepted_folds(seeds):
    assert any(decision.action for seed in seeds for decision in fold(seed).decisions)


@pytest.mark.parametrize(
    ("old", "new", "place"),
    [
        ("per_s: 3600", "per_s: .inf", "rules.attempts"),
        ("seconds: 30", "seconds: .inf", "rules.hold_down"),
        ("seconds: 30", "seconds: .nan", "rules.hold_down"),
        ("at_least: 1}", f"at_least: {10**30}}}", "rules.rack_budget"),
        ("above: 10}", f"above: {10**400}}}", "conditions.host_faulty"),
        ("the host is under test", '"\\ud800"', "actions.drain_host"),
    ],
)
def test_a_policy_past_its_bounds_is_refused_with_the_place(old, new, place):
    with pytest.raises(InvalidInput, match=place):
        parse_policy(default_policy_text().decode().replace(old, new).encode())


if __name__ == "__main__":
    import sys

    for seed in range(int(sys.argv[1]), int(sys.argv[2])):
        print(seed, len(fold(seed).decisions), flush=True)
