# Fewer passes, and marks that keep up

## Two rounds to a pass

**The problem.** Under the ordinary load a gate made 38 to 50 passes a second, and a third or more of its CPU went on what surrounds a pass. Its budget was 0.15 of a core.

The five gates of one cluster were given different rules, so each row compares gates that folded the same log at the same time. Each is one run.

| rule | passes a second | CPU, against a gate with no rule | verdict |
|---|---|---|---|
| Sleep until the next 40 ms before reading | 25 | 0.89 | |
| Likewise 80 ms | 13 | 0.73 | No. A stop, a claim and a waiting sender would each wait for sleeping gates' marks, and a decision would wait twice |
| Likewise 120 ms | 13 | 0.70 | No |
| Read at once, and fold every 80 ms unless a record is more than a report or a patch | 27 | 0.94 | No. At ten times nearly every round has a claim |
| **Likewise, unless it is an order or a join, its round was ended early, or a caller waits** | 22 | About 0.9 | Taken (`gate/server/round_batcher.py`) |

The last run measured 0.85, but its two controls also seem to have been the gates that marked. Half of all routine rounds now wait 40 ms. A gate took 0.17 to 0.18 of a core at a load average above 100,
so the budget is not shown to be met. Patches are a quarter of what is left.

## A second mark on its way

**The problem.** A patch's answer took 66 ms before a storm, and 115 for long after it. The log showed why: marks stated the round before last. A gate sent one mark at a time, and read that mark
just before folding the round that held it. Once it had been late, it sent the next mark at that moment, with old news, and so stayed a round late.

| option | verdict |
|---|---|
| Wait for the pass before marking | Not built. A gate in parts takes more than a round over a pass |
| Let a patch's marks end rounds early | Not built. Every round costs each process a step |
| **A second mark may follow one whose rows are under 32 KiB** | Taken. It must repeat those rows, since the first may be lost |

In one hard storm each, the median answer in the 14 s from 4 s after the burst went from 97–117 ms to 66–98. In the burst it stayed near 115, and marks took up to 510 KB a second in place of 280.
At ten times marks averaged up to 30 KB, so [the limit is now 96 KiB](the-chain.md).

Marks for a patch were also asked for only by a pass that ended where a round did. Any later round's end now does.

## Two processes for today's gate

That was not built. With the shards', the dealer's and the arbiter's gains, a hard storm took 0.70 and 0.66 of the gate's thread, and 2.45 and 2.32 s at p99. A third run, in which threads waited for
a core half of the time, took 5.1 s. Changes were acknowledged in 555 and 416 ms at p99, counted from their schedule, which misses the goal of 250.
