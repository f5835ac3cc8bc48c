"""Compares rules for when votes are enough, on the reasoner alone: no log, no network, no head start.

    python experiments/support_rules/compare.py [SLOTS]

Calls are lognormal (median 2 s, p99 8 s), and 5% of them reach the opposite conclusion. Time is measured on
right actions, and the wrong rate on look-alikes. `journal/support-rule.md` discusses the results.
"""

import heapq
import math
import random
import sys
from dataclasses import dataclass

SIGMA = math.log(4) / 2.3263
ERROR, DEADLINE_S = 0.05, 13.0


@dataclass(frozen=True)
class Rule:
    name: str
    lead: int = 2
    alike: int = 3
    patience_s: float = math.inf
    """After this long, any majority of two or more carries."""
    eager: bool = False
    """Replicas go again as soon as the votes are split, not only when all have answered."""

    def carries(self, backers: int, ayes: int, noes: int, now: float) -> bool:
        enough = ayes - noes >= self.lead or ayes >= self.alike or now >= self.patience_s
        return backers >= 2 and ayes > noes and enough


def slot(rule: Rule, alive: int, right: bool, correlation: float, rng: random.Random) -> tuple[float, int]:
    """When the action commits (infinity if it does not), and how many calls were made."""
    shared = rng.random() < ERROR if rng.random() < correlation else None
    pending: list[tuple[float, int]] = [(rule.patience_s, -1)]
    latest: dict[int, bool] = {}
    votes, idle, calls, now = [[0, 0] for _ in range(alive)], set(range(alive)), 0, 0.0
    while now < DEADLINE_S:
        split = len(set(latest.values())) == 2
        if len(idle) == alive or (rule.eager and split):
            for replica in sorted(idle):
                heapq.heappush(pending, (now + rng.lognormvariate(math.log(2), SIGMA), replica))
            calls, idle = calls + len(idle), set()
        now, replica = heapq.heappop(pending)
        if replica >= 0:
            latest[replica] = right != (rng.random() < ERROR if shared is None else shared)
            votes[replica][latest[replica]] += 1
            idle.add(replica)
        backers = [replica for replica, aye in latest.items() if aye]
        noes, all_ayes = (sum(counts[side] for counts in votes) for side in (0, 1))
        if now < DEADLINE_S and rule.carries(len(backers), sum(votes[b][1] for b in backers), noes, now):
            return now, calls
        if noes - all_ayes >= 4:
            break
    return math.inf, calls


RULES = [
    Rule("first two alike", alike=2),
    Rule("lead of two", alike=99),
    Rule("three alike", lead=99),
    Rule("lead of two, or three alike"),
    Rule("... eager", eager=True),
    Rule("... patience 2.5 s", patience_s=2.5),
    Rule("... patience 3.0 s", patience_s=3.0),
    Rule("... patience 3.3 s", patience_s=3.3),
    Rule("... patience 3.3 s, eager", patience_s=3.3, eager=True),
    Rule("... patience 3.0 s, eager", patience_s=3.0, eager=True),
    Rule("lead of two, patience 3.3 s, eager", alike=99, patience_s=3.3, eager=True),
]


def row(rule: Rule, slots: int) -> str:
    rng, cells = random.Random(1), [rule.name]
    right = {alive: [slot(rule, alive, True, 0, rng) for _ in range(slots)] for alive in (5, 4, 3)}
    cells.append(" / ".join(f"{sorted(runs)[int(slots * 0.99)][0]:.2f}" for runs in right.values()))
    cells.append(f"{sum(calls for _, calls in right[5]) / slots:.2f}")
    for alive, correlation in (5, 0), (4, 0), (3, 0), (5, 0.2):
        wrong = sum(slot(rule, alive, False, correlation, rng)[0] < math.inf for _ in range(slots))
        cells.append(f"{wrong / slots:.2%}")
    return "| " + " | ".join(cells) + " |"


if __name__ == "__main__":
    print("| rule | p99 s, 5 / 4 / 3 alive | calls | wrong, 5 alive | 4 | 3 | 5, 20% correlated |")
    print("|---" * 7 + "|")
    for each in RULES:
        print(row(each, int(sys.argv[1]) if sys.argv[1:] else 200_000))
