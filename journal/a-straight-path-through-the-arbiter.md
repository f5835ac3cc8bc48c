# A straight path through the arbiter

**The problem.** A hard storm at ten times has 2,650 decisions a second. At [450 µs each](the-arbiter-alone.md) that is more than the arbiter's one thread has, and 0.8 of a core calls for about 280.

**The result.** It takes **0.65 of what it did**: 253 µs beside 388, in one race on one core. Paced runs took **375, 294 and 348 µs**, or 0.78 to 0.99 of a core, with gauges of 44 to 71 ms
and a load average near 70. So on this crowded host it only just keeps up, and 280 is not shown. No profile line has more than 3% now.

## Method

Each of the arbiter's passes was counted and timed by its cause: the kind of action, the state before and after, and which fields of the level had changed. For 26,491 decisions:

| | count |
|---|---|
| Levels that differed only in their votes | 77,000 |
| Of those, for a need that was idle or blocked | 55,000 |
| Looks at an idle need that had symptoms and stayed idle, as when a symptom outlasts its action | 40,000 |
| Looks that only dropped a case | 36,000 |
| Calls of functions, for each decision | 1,219 |

## Each change by itself

Against the one before it, taking turns on one core, once. Ignore differences under 3%. The decisions are the same bytes throughout.

| change | ratio | its cost elsewhere |
|---|---|---|
| Shards send a tally in place of such a level, and it stays encoded until it counts | 0.90 | A case may hold its tally as bytes |
| A host's services are counted in C, and a budget with ample room is not worked out | 0.93 | `native/reach.c`. The marks differ |
| A case that never rests writes no watched row, and states are told by `type` | 0.97 | The marks differ |
| No plan for a symptom that outlasts its action, and one plan for all targets with no deploys | 0.95 | `_has_been_taken` repeats three of the plan's conditions |
| A review runs only the parts that its target has, and leaves a timer that is early enough | 0.92 | A target may be woken once for nothing. The marks differ |
| Small exits in eight hot lines | 0.98 | |
| No look for a need's own commit, no review of a prompt claim, and a case that is over is dropped at once | 0.95 | |

| in the history | |
|---|---|
| It reads only the number and time of a new decision, and poses a question in one step | 0.88 in a race. Paced runs do not show it |
| Chunks take zstd's level 1 in place of 6 | A sixth of the time, which was 6% of a live history in a storm. Files are 7% larger |

A large outline now reaches the arbiter in encoded pieces. A process that holds only the outline of 520,000 targets takes 155 MB in place of 267, and peaks at 220 in place of 316.

## What did not help, and wrong guesses

- **Hot lines gave 2%, and I had expected three times that.** As before, the next line pays for the cache miss. Removing three whole passes gave 5%.
- **Copying what the outline keeps,** so that it lies together, left 167 MB. But it peaked at 545 and took 2 s more. It gave next to nothing until the slots' integers were copied too.
- **With the collector off** it takes 0.97. That is not worth a leak.
- **Deciders in other processes were not built.** They are the next step, since what is left is flat.
