"""What the commons costs by itself in a storm: its CPU for each decision, and its memory.

    python benchmarks/scale/commons_alone.py 100 [--waiters 100000] [--needs 300] [--deciders 8]

The fleet is so many times 10,000 hosts and 40,000 services. Whole racks fail until so many needs wait for
their budgets. Then each round brings new needs, half of them drains and half rollbacks. A need asks once
without votes and once with them, is claimed, and ends. Each round has two exchanges, as a busy gate's does.
"""

import argparse
import os
import resource
import time
from collections import Counter, deque
from types import SimpleNamespace

import msgspec
import numpy as np

from galewatch.gate.commons.commons import Commons
from galewatch.gate.decider.proposing.proposer import Proposer
from galewatch.gate.decider.target_state import ActiveEffect, BudgetWindow, TargetState
from galewatch.gate.exchange import LAST, Ask, Verdict, Want
from galewatch.gate.messages import InventorySummaryChange, TargetSummary
from galewatch.gate.rulebook.inventory_summary import Details, FleetSummary, InventorySummary
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.controls import Controls
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import Need

RACK_HOSTS, INSTANCES_EACH, PIECE, ROUNDS = 100, 3, 10_000, 100


def pieces(hosts, services, random):
    placed = random.permutation(np.repeat(np.arange(services, dtype=np.int32), INSTANCES_EACH))
    reaches, details = (2 * placed + 1).reshape(hosts, -1), msgspec.msgpack.encode(Details({}, "tenant-0001"))
    for start in range(0, services, PIECE):
        slots = range(start, start + PIECE)
        summaries = [
            TargetSummary("service", f"svc-{slot:07}", slot, "g", (), INSTANCES_EACH) for slot in slots
        ]
        yield InventorySummaryChange(summaries, [("service", slot, details) for slot in slots])
    for start in range(0, hosts, PIECE):
        yield InventorySummaryChange(
            [
                TargetSummary(
                    "host",
                    f"h-{slot:07}",
                    slot,
                    "g",
                    (),
                    0,
                    reaches[slot].tobytes(),
                    f"r-{slot // RACK_HOSTS}",
                )
                for slot in range(start, start + PIECE)
            ]
        )


def resident_mb():
    with open("/proc/self/statm") as statm:
        return int(statm.read().split()[1]) * resource.getpagesize() / 1e6


class Storm:
    def __init__(self, summary, deciders):
        self.summary, self.states, self.spent, self.position = summary, {}, Counter(), 0
        self.commons = Commons(summary, Clock(), Controls(), {}, {}, {})
        targets = SimpleNamespace(site_of=None, states=self.states)
        self.proposers = [Proposer(summary, targets, Clock()) for _ in range(deciders)]
        self.voted, self.pending, self.running = [], [], deque([[]])

    def proposer(self, need):
        return self.proposers[int(need.target[-3:]) % len(self.proposers)]

    def put(self, need, **fields):
        windows = (BudgetWindow("rollback_budget", False),) * (need.kind == "rollback_deploy")
        self.states[key := self.summary.key_of(need)] = TargetState(windows=windows, **fields)
        self.proposer(need).recount(key)

    def exchange(self, asks):
        began = time.thread_time()
        for ask in asks:
            self.proposer(ask.need).ask(ask)
        proposals = [proposer.take_proposal(self.position) for proposer in self.proposers]
        proposed = time.thread_time()
        replies = self.commons.rule(proposals, 1)
        ruled = time.thread_time()
        rulings = [
            r for proposer, reply in zip(self.proposers, replies, strict=True) for r in proposer.read(reply)
        ]
        self.spent.update(commons=ruled - proposed, proposers=proposed - began + time.thread_time() - ruled)
        return rulings

    def run_round(self, new):
        self.position += 1
        for need in self.running.popleft():
            self.put(need, in_force={need.kind: ActiveEffect("agent", "a", 0.0)})
        asks = [Ask(need, want=Want.CLAIM) for need in self.pending]
        asks += [Ask(need, params={}, want=Want.TAKE) for need in self.voted]
        asks += [Ask(need, ticket=LAST, params={}) for need in new]
        claims, self.voted, self.pending = set(self.pending), [], []
        self.running.append(claims)
        while rulings := self.exchange(asks):
            asks = [Ask(r.need, params={}, want=Want.TAKE) for r in rulings if r.verdict == Verdict.WOKEN]
            for ruling in rulings:
                if ruling.need not in claims:
                    self.obey(ruling)
        began = time.thread_time()
        self.commons.take_budget_uses()
        self.spent.update(uses=time.thread_time() - began)

    def obey(self, ruling):
        need, proposer = ruling.need, self.proposer(ruling.need)
        if ruling.verdict == Verdict.CLEAR:
            self.voted.append(need)
        elif ruling.verdict == Verdict.BLOCKED:
            self.spent["decisions"] += 1
            proposer.place(need, self.position, {ruling.block.queue: ruling.block.rule})
        elif ruling.verdict == Verdict.GRANTED:
            self.spent["decisions"] += 1
            action = ActionRecord(
                id="a",
                number=1,
                kind=need.kind,
                of=self.summary.policy.actions[need.kind].target,
                target=need.target,
                params={},
                by="agent",
                fence=1,
                position=1,
                decided_at=0.0,
                waiting_since=0.0,
            )
            self.put(need, unfinished=action)
            self.pending.append(need)
            proposer.place(need, 0, {})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("times", type=int)
    parser.add_argument("--waiters", type=int, default=100_000)
    parser.add_argument("--needs", type=int, default=300)
    parser.add_argument("--deciders", type=int, default=8)
    options, random = parser.parse_args(), np.random.default_rng()
    hosts, services = 10_000 * options.times, 40_000 * options.times
    before_mb, began = resident_mb(), time.thread_time()
    summary = InventorySummary(
        parse_policy(default_policy_text()), FleetSummary(pieces(hosts, services, random))
    )
    print(f"inventory summary: {resident_mb() - before_mb:.0f} MB, {time.thread_time() - began:.1f} s")
    before_mb, began = resident_mb(), time.thread_time()
    storm = Storm(summary, options.deciders)
    print(f"commons: {resident_mb() - before_mb:.0f} MB, {time.thread_time() - began:.2f} s")
    failed = min(hosts // 2, options.waiters * 5 // 4)
    for start in range(0, failed, PIECE):
        storm.run_round(
            [Need("drain_host", f"h-{slot:07}") for slot in range(start, min(failed, start + PIECE))]
        )
    for _ in range(3):
        storm.run_round([])
    storm.spent.clear()
    half = options.needs // 2
    drained = (failed + random.permutation(hosts - failed)).tolist()
    reverted = random.permutation(services)[: ROUNDS * half].tolist()
    for start in range(0, ROUNDS * half, half):
        needs = [Need("drain_host", f"h-{slot:07}") for slot in drained[start : start + half]]
        storm.run_round(
            needs + [Need("rollback_deploy", f"svc-{slot:07}") for slot in reverted[start : start + half]]
        )
    decisions = storm.spent.pop("decisions")
    costs = ", ".join(f"{part} {1e6 * seconds / decisions:.1f}" for part, seconds in storm.spent.items())
    print(f"{decisions} decisions; us for each: {costs}; load {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    main()
