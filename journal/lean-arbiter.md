# A leaner arbiter, and a cheaper fold

**The problem.** The arbiter cost 1.2 ms a decision in a hard storm, so perfect shards would have stopped at a few times today's fleet. The goal was 450 µs. A patch cost
0.9 ms, and patches were 40% of the ordinary load's fold.

**The result.** The arbiter costs 0.6 to 0.7 of what it did, a patch 0.7, and the whole fold 0.75 to 0.8. At ten times the fleet that is **478 to 504 µs a decision, so the goal
is missed by a tenth.** That still includes rendering decisions, finding rows and following patches, which the prototype had moved to other processes.

## Method

Logs of `galewatch bench hard-storm --keep` were replayed through `Gate.apply`. Variants shared one core and took turns at each 0.2 s of log, three times. The load average was
70 to 90 on 32 cores, so only the ratios carry over. Ignore differences under 4%. `python -m benchmarks.replay race` does this now.

| log | | decisions in the storm |
|---|---|---|
| A | Scale 0.2 and 30 changes a second, on four cores. Its rounds were not yet paced, and came at about 100 a second | 424 |
| B | Scale 0.5 on four cores, which starved it. Its votes went stale, so slots were passed over many times | 1,437 |
| Ten times | A storm at scale 0.1, tiled a hundred times. It is lumpier than a real one | 16,638 |

## Each change by itself

On log A, each against the commit before it: the median ratio, and the range of three runs. Each keeps the digests of the decisions, the marks and the last checkpoint,
except that named states change how a case is stored.

| change | what it bears on | ratio | the whole storm | its cost elsewhere |
|---|---|---|---|---|
| Counts without NumPy, and a host's services found once | The arbiter | 0.87 (0.85–0.90) | 0.96 | The services of up to 8,192 targets are kept |
| Plans and releases kept by their arguments | The arbiter | 0.89 (0.84–0.92) | 0.97 | Both for up to 16,384 needs, with their notices |
| No empty reviews, and no second check just after a commit | The arbiter | 0.96 (0.90–1.00) | 1.00 | |
| Quick exits in slots and counts of votes | The arbiter | 0.89 (0.86–0.95) | 0.94 | |
| Quick exits in a round; rows sought only in written tables | An ordinary round, less patches | 0.82 (0.81–0.83) | 0.95 | One more set insertion for each write |
| Traces read straight from rows in C; a quick bound in `vet` | A patch | 0.79 (0.78–0.79) | 0.91 | |
| | Levels, with verdicts | 0.87 (0.87–0.87) | | |
| Plain loops for a patch's few instances | A patch | 0.86 (0.86–0.87) | 0.99 | A second way to survey a service |
| Named states, and `ask()` | The arbiter | 1.01 (1.00–1.04) | 0.99 | A step in the upgrade from 0.7.0 |

The reviews' gain is within the noise here. An earlier race on a quieter host gave 0.92 (0.92–0.93).

## All together

Each of three runs. Other people's changes landed in between, and left the decisions' digests of all three logs as they were.

| | before | after | ratio |
|---|---|---|---|
| The arbiter at ten times, µs a decision | 704, 719, 656 | 496, 504, 478 | 0.70 to 0.73 |
| The arbiter on log B | 791, 958, 952 | 492, 580, 579 | 0.61 to 0.62 |
| The arbiter on log A | 1,270, 1,314, 1,196 | 832, 887, 807 | 0.66 to 0.68 |
| A patch, µs | 916, 1,026, 890 | 631, 702, 623 | 0.68 to 0.70 |
| An ordinary round less patches, µs | 350, 382, 314 | 277, 287, 268 | 0.75 to 0.85 |
| The whole storm, ms a second | 187, 193, 176 | 143, 154, 139 | 0.76 to 0.80 |
| The whole ordinary load | 68, 77, 63 | 51, 55, 50 | 0.71 to 0.79 |

A decision costs more in a small storm, probably because each round runs the arbiter's code once, with caches that the events have just emptied. The peak memory at ten times did not move.

## What was left out, and wrong guesses

- **Joining a round's patches was not built.** I had expected a fifth. But following a patch that touches nothing costs 55 to 61 µs of a whole one's 526 to 563, and only that can be
  shared. The rest is about the patch's own service, at its own position. So 2.5 patches a round would save 6%, and 25 would save 10%, before paying to search each frame for touched subjects.
- **There is no outline of the fleet yet.** In one process it would be a second copy to keep up, so it belongs with the arbiter's own process. Beyond the policy, the arbiter reads the
  targets and their owners, racks, readiness, `unlisted`, `protected`, `unconfirmed`, `redundant`, `templates`, `tenants_by_label`, `serving_hosts`, and each target's services.
- **Repeated passes are not the cost.** Idle needs take over 3,000 passes for 744 decisions, at 10 to 21 µs each. Those that open or close a slot take 100 to 225 µs, with no part over a fifth of the arbiter.
- **`list[Pool]()` is slow.** Calling a generic alias tries to set an attribute on the new list, and swallows the error. Hot paths use annotations.
- **The first recording was starved,** and had 15 patches in its storm. It made repeated passes look like the whole cost, so I recorded a smaller one.

The worst items are now outside the arbiter. Of a storm's fold, a narrow target's census and the votes are 14%, verdicts 11%, patches 13%, and resolving frames that a patch overtook 8%.

## The shape

A case had sixteen fields, of which each state used a few. It is now a level, a timer and one of seven states (`arbiter/cases.py`). The code review proposed five. A look-alike is a rest
of its own, and a halt leaves a case that has lost its slot and keeps its place. An open slot holds the rest that it came from, in place of the nine fields that outlived a rest.

Budgets, conflicts, `keep` and the queues are in `arbiter/commons/`. `Commons.ask(Ask)` gives a block or nothing, for commits, claims and people's actions alike, and turns are part of the
answer. Two things still stand between this and deciders in other processes. The commons reads targets' states to recount them, where it would have to be sent their shares. And decisions'
numbers and fences are still taken from `state/sequence.py` and `fences.py`, because a decision that asks nothing needs a number too.
