# A thin commons: counts in C, and a line of waiters that sleeps

## The problem

Deciders can share out all that is about one target. But 97% of a storm's decisions also need a rule that spans targets: a budget, `exclusive`, `keep` or a brake. That work has to be done in one place and in one order.
In 0.9.0 it was 17% of the arbiter's 320 to 410 µs a decision, and it read targets' states directly. At a hundred times the fleet there are about 14,500 decisions a second, so it would take most of a core by itself. The mark was 5 µs a decision, with 100,000 needs waiting.

## The design

- **A decider's `Proposer` does all the work that is about one target.** It works out the target's *share* (its places in budgets, its unfinished kind, whether it is out of service), packs asks into rows of integers, and words the blocks. The commons runs no Python for a single ask.
- **Python compiles the rules into tables.** A budget is a count and a limit in each pool. A brake or an unread source is a *barrier* that Python opens and closes by pool. `exclusive` and `keep` compare counts by service.
- **The commons stores no waiters and no counts.** A need's ticket and queue are in its case, as before. Deciders send them all again after a restart.
- **Waking is by level, not by event.** In each exchange, a waiter is woken if its rule no longer blocks it. The old queues were woken by events, and an event that was pending at a seal would be lost.
- **A grant counts at once.** The decider's next proposal has the true share, which replaces it.

The plan had the commons seal its waiters. Waking by level made that unnecessary, and with it a format and a migration.

## What each step gained

`benchmarks/scale/commons_alone.py 100`: a million hosts, four million services, eight deciders, 300 new needs a round, two exchanges a round. A decision is three asks and three shares. The figures are CPU time of `Commons.rule`, from single model-run runs on a shared host, so differences under about 1 µs are noise.

| step | µs a decision, no waiters | with 100,000 waiters | load average |
|---|---|---|---|
| Test every waiter's rule in each exchange | 7.9 | 82.4 | 14 |
| Pass over waiters whose *bed* is asleep | 7.3 | 8.1 | 63 |
| The same, again | | 9.5 | 92 |
| Prefetch a whole batch's columns | | 8.7 | 89 |
| Huge pages for the counts by service | | 6.8 | 99 |
| As it stands | 5.7 | 6.6 | 41 |

So the mark of 5 µs is missed by a third. That is 0.1 of a core at 14,500 decisions a second. Telling the views of budgets' use takes 2.4 µs more, in Python. The proposers take 21 µs a decision, which divides among deciders.

**The wrong guess.** A prototype tested each waiter in each round for a few nanoseconds, so the first version did the same. With shadows, absent hosts and pools, a test reads five places at random and took about 110 ns. Hence the beds: a waiter that is found blocked is put with others of the same blocker, and the walk reads only two small arrays for it until that count changes.
A sorted queue for each count was considered and not built. It would make the walk independent of the number of waiters, but needs a merge of queues by ticket. The walk now costs under 1 µs a decision.

Beds must never change a ruling, since a rebuilt commons has none. For that, a waiter counts as ahead of others only while there is room for it, and every change of a count wakes its beds at once.

## The inventory summary

Each decider and the commons has one, and a target used to be several Python objects. It is now columns by slot, with names, labels and instances in arenas, and a hash table that grows one bucket at a time. The C reads the columns in place, and a round's moves are copied into them without a Python loop.

| a million hosts and four million services | MB | CPU-s to load | load average |
|---|---|---|---|
| Dictionaries and lists | 1,075 | 10.8 | 41 |
| Columns, filled one target at a time, with the hash table in Python | 478 | 43.7 | 41 |
| Columns, filled a piece at a time, with the hash table in C | 479 | 11.0 | 50 |

The commons' own counts take 147 MB more.

## How it was proved

The old commons ran beside the new one in the gate's tests and on the stored logs, and each answer was compared: rule, reason, page and timers. The last run had 24,006 answers and no difference, before the pools came.
An earlier run found one real bug in the new code: a need that was blocked as a shadow and then went live held its room only among shadows.
`tests/gate/commons/test_rulings.py` took the old commons' place. It checks random walks against a count from scratch, with one decider and with three, and against a commons that is rebuilt before every exchange. It also runs under the address and undefined-behaviour sanitizers.

Two things differ on purpose:

- When older needs fill a budget, all that were blocked out of turn ask again, and not just the first. Its page names them sooner.
- A waiter is not asked again while its own rule still blocks it, so it may move to another rule's page later than it did.

## What stands in the way now

- Every decider holds the whole fleet's summary. Columns by slot would stay as long if it held only its own targets, so that needs rows of its own.
- A new policy builds new counts, which takes about 2 s at a hundred times, and more if services are pooled by site or label.
- Services that stand in for each other may share hosts. If `keep` asks for two hosts or more and each member alone is short, the commons searches all hosts, and does so in each exchange while that need waits.
- At most 64 needs are called ahead at a time, so a need behind more unanswered ones than that still waits over 15 s.
