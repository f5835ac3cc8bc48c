# Why did the same storms require 6% fewer actions?

Hard storms 4401 to 4403 required 6,531 actions at `64f4ed3`, and 6,156 at `36452c1`. In between, three of the checker's rules [had been loosened](tests/review-of-checks-changed-for-slices.md) with no counts before and after.

**It is not the checker.** Each of these judged one record: a full-size hard storm, seed 5001, made at `8ab0d52`. The last two list identical needs.

| checker | needs | required, with the 17 s after the run | missed | look-alikes | violations |
|---|---|---|---|---|---|
| `64f4ed3` | 3,101 | 2,315 | 1 | 86 | 0 |
| `8ab0d52` | 3,101 | 2,315 | 1 | 86 | 0 |
| `0ae629c` | 3,101 | 2,315 | 1 | 86 | 0 |

The loosened rules are about excuses and pages, and do not decide whether a need is required. That record has one miss and no outage, so it says little of what they excuse.

**It is not the workload.** Those seeds give the same bad samples, notices and patches at `64f4ed3` and at `0ae629c`.

**The count depends on the run.** The checker goes by the log, so it matters in which order samples and patches arrive. These are single runs of seed 5001, for 36 s, at load averages of 28 to 70 but for the first.

| run | decisions' p99, s | changes' p99, s | drains | rollbacks | throttles | all |
|---|---|---|---|---|---|---|
| Full size, the record above | 2.3 | 0.7 | 690 | 1,199 | 383 | 2,273 |
| Full size, `16f673b` | 2.7 | 0.9 | 689 | 1,175 | 383 | 2,248 |
| The same, starved on seven shared cores | ∞ | 61 | 864 | 953 | 381 | 2,201 |
| `--scale 0.15`, twice | 2.5, 2.5 | 1.2, 0.6 | 103, 104 | 172, 171 | 61, 61 | 336, 336 |
| With a reasoner's median of 6 s | 6.5 | 0.5 | 104 | 172 | 61 | 337 |
| With patches held back by up to 4 s | 2.9 | 4.1 | 103 | 186 | 61 | 350 |
| By up to 8 s | 2.5 | 8.0 | 101 | 190 | 61 | 352 |

The starved cluster missed 2,131 of its actions, and took no wrong one.

**Three wrong guesses.** Slow decisions alone change nothing. Late patches raise the count. And few needs are near the 15 s that make them required: 13 of 2,273 last under 20 s.

**What is left.** Timing alone moved the count of rollbacks by 19% down and 10% up, and the slower runs were overloaded. So that is the likely cause, but no run here reproduces the 6%, and those records are gone.
Compare such counts only between checkers on one record.
