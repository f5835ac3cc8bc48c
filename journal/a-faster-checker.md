# A checker for ten times the fleet

**Problem.** The checker took 90 s on a hard storm, minutes on some seeds ([bug 685](bug-685-checker-rereads-a-busy-service.md)), and ten minutes at ten times. The goal is three minutes at ten times, with no check dropped.

**Records.** No cluster of ten times fits on four cores, so `benchmarks/scale/record_of_load.py` writes the load's record with no cluster. It has no decisions, votes or effects.
Two real runs cover those: a clean hard storm at 0.15, and an overloaded one at full size. All times are CPU-seconds on a host of 32 cores at a load average of 45 to 120, one run each. Differences under a tenth are noise.

## Each change by itself

| change | measured on | without | with |
|---|---|---|---|
| Questions about a series are answered by bisection | The replay of seed 4102's load | 261 | 38 |
| Workers sort each page, and the sieve keeps a ring of last samples, where it copied four for each series and page | The sieve, on the overloaded run | 3.45 | 0.80 |
| A service in doubt is reviewed once a batch, unless a sample could change an answer | The replay of seed 4102's load; of the clean run | 31.8; 2.6 | 19.9; 2.6 |
| A service's versions are read once in a step, where a review read them up to five times | The same | 22.4; 3.0 | 19.9; 2.6 |
| `keep` stops counting at enough hosts | The same | 20.1; 2.7 | 19.9; 2.6 |
| A short path for samples that only lengthen a run | The same, without the review once a batch | 33.0; 2.4 | 31.8; 2.6 |
| The command does not collect its garbage before it ends | A tenth of the main process's profile at ten times | | |
| Eight processes share the replay | The longest, at ten times | 175 | 42 |

The short path gains nothing by itself. It stays because it is what tells that a sample changes no answer. The 175 is from before the short path took samples that share a timestamp, so it overstates that row's gain.

**At ten times** (86 million events) the whole takes 222 s on four shared cores, and 720 CPU-seconds. The main process's 68 s and the longest share's 42 s follow one another,
so 16 free cores should take about 110 s. That is a sum, and was not measured. A real run's decisions are applied in every share. On the clean run each took 0.6 to 0.8 s, where one process took 2.6.

**Same verdicts.** With one process, the verdict is the same byte for byte on the clean run, on seed 4102's load and on 66 rehearsed records.
With eight, every count and every need is the same as the old checker's on both real runs, and on a fresh one at 0.1. At ten times they were compared with the new checker in one process.
Needs at one position may come in another order, and a broken check may show other examples.

## Dividing the replay

Budgets, `keep` and exclusions join the subjects, so a share cannot go without the others' actions. But under the default policy it can go without their samples: an action's place is freed by its undo or by time.
So each process applies every edit and action, and reads only its own subjects' samples. Where that does not hold, one process does it all (`lab/check/shares.py`).
The price is twice the CPU in all, and 1.4 GB a process at ten times. Sending each share only its own patches would cut that, but every host's rules need the whole inventory.

## What failed, and wrong guesses

- The seed that never ended was blamed on the rule for new hosts, and on a lost cancellation in the harness. It was neither.
- The short path first demanded a rising `ts`. Busy services repeat theirs, so it missed the very samples that it was for.
- Remembering a service's witnesses within a step gained 2%, and was taken out.
- Dropping the middle of long bad runs in the sieve was not tried: verdicts ask for the samples just before a date that a late notice may name.

**What is next.** The main process: the sieve, and building the inventory twice. The sieve could be divided by series.
