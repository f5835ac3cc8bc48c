# Bug 5100: the planted bugs passed by luck

**Found by** CI, which twice refused work because of `test_every_planted_bug_is_caught`.

**How it showed.** One test hunted 102 bugs on eight threads, and reached pytest's limit of 1,200 s. In the next run, a seed that caught a bug also failed with nothing planted.

**Causes.** Any change of the product redraws every seed's story, so each run of CI on new code was a fresh draw. We counted how often a seed catches each bug, and found four things.

1. Sixteen bugs were hunted in whole random storms, at 25 s or more for a seed. Eight more needed a rare moment in a random life or log. One such bug could take the whole limit.
2. Four aimed storms depended on what the stage drew, such as whether the target can settle. They caught their bugs in at most two of five seeds, and had only 20.
3. The seed that failed with nothing planted was a bug of the product, [3987](bug-3987-one-gate-said-that-nothing-was-decided.md).
4. Two storms failed with nothing planted, and there the storms were wrong. `KNOWN_TO_FAIL` had hidden one of them.

| Storm | Failed | Why | Now |
|---|---|---|---|
| `refusal_goes_unread` | 5 of 7 seeds | It drops the target's 409, and needs `settle` to show the loss. Two in five stages draw a target that cannot settle, and then nothing can. | Its target settles. |
| That one and `snapshots_are_put_back` | 2 of 15 seeds of the second | The stage froze or killed the executor that held the 409, and the storm asked for the stop at a fixed time. It came 5 to 6 s later, once somebody had heard. | Nobody ambushes the caller. The deadline is the original 8 s, without the extension that a frozen caller had been given. |

**The replacement.** No bug was dropped, and no edit or pattern of a bug changed.

- Each bug is a test of its own. It runs with the quick tests, on every core.
- A bug is planted as its module is imported, so the source is not copied and compiled again. Each seed runs in a fork, since a run that fails leaves its patches in place.
- The 24 dear or rare bugs have short scripts: `aimed.py` for clusters, and `aimed_lives.py` for one gate. A script only makes trouble. The scope's own checks still judge it, and the catching seed must still pass with nothing planted.
- Storms fix the draws that they need.
- `python -m tests.simulation.plant --rate N` counts the seeds that catch each bug.

**Result.** All 103 were caught in 31 minutes of one core, on a host with a load average of 70. The slowest took 90 s.
The counts below stopped at three or four catches, so they are rough.

| Scope | Seeds allowed | Share that catch, for the worst bug |
|---|---|---|
| The new scripts | 100 | 1 of 3 for a shard's replay, where the rest crashed in another way. 3 of 4 or more for the others |
| The older aimed storms | 20 | 3 of 5 |
| `log` | 3,000 | 1 of 82, at 0.4 s a seed |
| The other random scopes | 100 | 3 of 39 in `retention`, and then 1 of 9 |

At those rates, a change lets some bug through by chance about once in 3,000 times, nearly always the one in `retention`.

**Two more seeds failed with nothing planted** once stories had shifted, and both times the simulator's judge was behind the product.
The guard labels a service that it keeps wide `galewatch.io/ready-in-doubt`, and `discovery` had never met that. It now requires the label.
A scoped approval that names no target is now refused by the decider, as a conflict if there is no such action. `teams` required the code `forbidden`, and now takes any refusal in that one case.

**Options.** Pinning the seed that catches each bug is cheapest, and breaks at every change. Stored logs would pin the stories, but half of the bugs are in code that writes the log. More seeds and more time would have left the draw in place.

**Wrong guesses.** Two zones' votes are enough to act, so our first scripts for standing votes showed nothing. A script with stale votes never caught "take any prefix as fresh", and a person's stale request always does. The fix of 3987 hid "show a decision before two marks cover it", until its storm began with a poll that was already waiting.

**What is left.** The control runs of the random scopes, like every seeded test of the simulator, meet new stories after each change. A failure there is a bug of the product or of the storm, and must be traced.
