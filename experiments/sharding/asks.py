"""A seeded model of asks through the log, with its mends.

    python experiments/sharding/asks.py SEEDS [BUG ... | all]

Five zones each run an arbiter and some layout of shards. They lag, crash and restart from seals, and one
zone's memory may be corrupt. A run has faults, then a calm in which every target needs an action again and
again, and then quiet. Raft is a list, and a tally is one vote.
Not modelled: entries set aside, upgrades, patches, undo, pages, shadow mode, and failed attempts.
"""

import os
import pickle
import random
import sys
from collections import Counter, defaultdict
from multiprocessing import Pool
from types import SimpleNamespace

from asks_check import check
from asks_protocol import SILENT_AFTER, Arbiter, Partition

SEAL_EVERY, FAULTS, CALM_MAX, QUIET = 120, 90, 500, 25
DELAY_MAX = 26
"""Whatever was sent during the faults has arrived so many ticks after them."""
PLANTED = "no_recheck", "one_mark", "early_release", "no_release", "deaf_to_stop", "lent_arbiter"
UNMENDED = "no_lease", "phantom", "no_place", "leave_in_flight", "row_order"
"""Each takes out one mend."""


def simulate(seed, bug):
    rng = random.Random(seed)
    count, parts = rng.randint(4, 7), rng.randint(2, 4)
    w = SimpleNamespace(all=range(count), parts=parts, limit=rng.randint(1, 3), bug=bug)
    w.calm_from = FAULTS + DELAY_MAX
    w.part, w.rivals, w.peers = [rng.randrange(parts) for _ in w.all], *([set() for _ in w.all] for _ in "ab")
    for table in w.rivals, w.rivals, w.peers:
        for t in (group := rng.sample(w.all, rng.randint(2, 2 + (table is w.peers)))):
            table[t] |= set(group) - {t}
    log, now, phase = [(0, "start")], 0, "faults"
    wire = defaultdict(list)  # Entries on their way to the log, by the tick at which they arrive.
    votes, sealed = {}, [0]  # The zones that vouch for each part of a seal, and the indexes of whole seals.
    seals = {(0, p): pickle.dumps(Partition(w, p)) for p in range(parts)} | {
        (0, -1): pickle.dumps(Arbiter(w))
    }
    head, corrupt, slow, think = Arbiter(w), rng.randrange(8), rng.choice((1, 2, 5)), [0, 0, 9] * 3

    def send(*entry, after=0):
        wire[now + 1 + after + rng.randrange(slow) + 20 * (phase == "faults" and rng.random() < 0.02)].append(
            entry
        )

    def offer(zone, part, copy):
        voters = votes.setdefault((copy.at, part, repr(sorted(vars(copy).items()))), set())
        voters.add(zone)
        if len(voters) == 3:
            seals[copy.at, part] = pickle.dumps(copy)
            sealed.extend([copy.at] * all((copy.at, p) in seals for p in range(-1, parts)))

    def load(names):
        copies = {p: pickle.loads(seals[max(sealed), p]) for p in names}
        return SimpleNamespace(copies=copies, at=max(sealed), start=max(sealed), stream={}, asleep=0)

    def layout():
        owner = [rng.randrange(parts) for _ in range(parts)]
        return [load([p for p in range(parts) if owner[p] == one]) for one in sorted(set(owner))]

    zones = [[load([-1]), *layout()] for _ in range(5)]  # A zone's first process, of part -1, is its arbiter.
    read, live, calls = 0, {}, []  # The executors' place in the confirmed rows, open actions, and calls made.
    owed, ends_at = set(), 10**9  # The targets that have had no action since the calm began.
    while (now := now + 1) < ends_at:
        if now == FAULTS:
            phase, slow, owed, zones = "calm", 1, set(w.all), [[load([-1]), *layout()] for _ in zones]
            wire[now + DELAY_MAX] += [
                ("stop", False),
                *((k, t, k == "sample") for t in w.all for k in ("sample", "hold", "mute")),
            ]
        if phase == "calm" and (not owed or now > FAULTS + CALM_MAX):
            phase, ends_at = "quiet", now + QUIET
            wire[now] += [("sample", t, False) for t in w.all]
        for _ in range(2 * (phase == "faults")):
            t, chance = rng.choice(w.all), rng.random()
            choices = [("sample", t, chance < 0.7), ("mute", t, chance < 0.5), ("hold", t, chance < 0.2)]
            choices += [("stop", chance < 0.25), ("limit", rng.randint(1, 3)), ("request", t), ("idle",)]
            send(*rng.choices(choices, (30, 5, 2, 3, 1, 2, 40))[0])
        for t in w.all:  # Some targets' votes come so seldom that they lapse while the need waits.
            if phase != "quiet" and now % (3 + 2 * think[t]) == t % 3:
                send("vote", t, phase == "calm" or rng.random() < 0.85)
        if now % 2:
            send("report", (len(log) - 1, log[-1][0]))
        for entry in [("tick",), *wire.pop(now, ())]:
            log.append((now, *entry))
            head.step(w, log[-1])
        # One more than a partition that is slow in every zone, if any is.
        heavy = phase == "faults" and rng.random() < 0.02 and rng.randrange(parts) + 1
        for z, zone in enumerate(zones):
            zone[1:] = layout() if phase == "faults" and rng.random() < 0.02 else zone[1:]
            for n, process in enumerate(zone):
                arbiter = zones[0 if bug == "lent_arbiter" and z == 1 else z][0]
                chance = rng.random() if phase == "faults" else 1
                if chance < 0.015 or (n and process.at < arbiter.start):  # A crash, or its rulings are gone.
                    process = zone[n] = load(list(process.copies))
                if chance < 0.04 or (heavy and heavy - 1 in process.copies):
                    process.asleep = now + rng.randint(1, 25) + 10 * bool(heavy)
                if z == corrupt and 0.5 < chance < 0.7:
                    for copy in process.copies.values():
                        for s in copy.targets.values() if n else copy.held.clear() or ():
                            s.since, s.vote = 1, (len(log), now, True)
                if now < process.asleep:
                    continue
                for at in range(process.at + 1, arbiter.at + 1 if n else len(log)):
                    process.at, entry = at, log[at]
                    for p, copy in process.copies.items():
                        if not n:
                            process.stream[at] = copy.step(w, entry)
                        elif arbiter.stream[at] or entry[1] not in ("mark", "tick"):
                            copy.step(w, at, entry, arbiter.stream[at])
                        if at % SEAL_EVERY == 0:
                            copy.at, copy.now = at, entry[0]
                            offer(z, p, copy)
                sections = []
                for p, copy in process.copies.items() if n and rng.random() < (0.8 if z < 2 else 0.3) else ():
                    rows = [row for row in copy.rows[-60:] if row[0] > head.through[p]]
                    if process.at > head.through[p] and (rows or now - head.dated[p] > SILENT_AFTER // 2):
                        sections.append((p, (process.at, log[process.at][0], rows)))
                if sections:
                    send("mark", z, sections)
        for _, (at, kind, t, *args) in head.told[read:]:  # The executors, who see only confirmed rows.
            if kind == "verdict" and args[1] == "act":
                live[args[0]] = t
                owed -= {t} if log[at][0] > w.calm_from else set()
            elif kind in ("claimed", "end") and live.pop(args[0], None) is not None and kind == "claimed":
                calls.append((args[0], at))
                send("result", t, args[0], after=rng.randrange(6))
        read = len(head.told)
        for ticket, t in live.items():
            if rng.random() < 0.5:
                send("claim", t, ticket)
    alone, copies = Arbiter(w), [Partition(w, p) for p in range(parts)]  # One process folds the same log.
    for at, entry in enumerate(log[1:], 1):
        for copy in copies if (rulings := alone.step(w, entry)) or entry[1] not in ("mark", "tick") else ():
            copy.step(w, at, entry, rulings)
    again = [row for p, copy in enumerate(copies) for row in copy.rows if row[0] <= head.through[p]]
    arbiters = [head, *(zone[0].copies[-1] for zone in zones)]
    return (
        w,
        log,
        head.told,
        calls,
        [one.feed for one in arbiters],
        again,
        [a.held or a.queue or a.turns for a in arbiters],
    )


def run(job):
    return check(*simulate(*job))


def main():
    with Pool(len(os.sched_getaffinity(0))) as pool:
        for bug in PLANTED + UNMENDED if sys.argv[2:] == ["all"] else sys.argv[2:] or [None]:
            results = pool.map(run, [(seed, bug) for seed in range(int(sys.argv[1]))], 5)
            failed = [seed for seed, (broken, _) in enumerate(results) if broken]
            print(bug or "sound", f"fails {len(failed)} of {len(results)}, first {failed[:3]}", end=" ")
            print(dict(Counter(name for broken, _ in results for name in broken).most_common()), flush=True)
    if not bug:
        print(dict(sum((counts for _, counts in results), Counter())))
        sys.exit(bool(failed))


if __name__ == "__main__":
    main()
