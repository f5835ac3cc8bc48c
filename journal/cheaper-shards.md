# Cheaper shards

**The problem.** A shard's Python was half of the gate in a hard storm, and workers run much of the same code. The goal was to halve it.
**That is missed.** Outside the fold in C and the inventory, a shard now takes 0.69 of what it did in a storm, and 0.72 ordinarily. Those figures include other work on dealing rows and on tallies.

Ten seconds of today's hard storm had 2,700 decisions, and:

| work | times | of which |
|---|---|---|
| Verdicts | 2,074 | 1,320 on a service that was all well and had not moved. 520 took such a verdict again after a patch |
| Reviews of a need | 20,641 | 12,169 only for a vote, and 1,655 for a service that was well |
| Patches | 1,538 | Ordinarily 94% move one instance of a service with no deploy |

## Each change by itself

Races on one core, two runs each, at loads of 25 to 95. The first three left the marks as they were.

| change | gain |
|---|---|
| C writes readings and traces as MessagePack, and msgspec builds the records. A census makes one call | 3% of the gate in a storm |
| A *unanimous* verdict works out no cohort, and stands when instances move later. A patch skips what only a failing or deployed service needs. These were not timed apart | 10% in a storm, 18% ordinarily |
| … and an instance that has left is kept packed | 3.6 kB each to 1.2. At ten times a zone's shards keep some 400,000, and its workers as many |
| A vote only recounts, a well service takes no census, and a change of a series looks its readers up in a table | 3% in a storm |
| A late sample is only noted, and asks for no verdict while that is waiting and nothing fires | A rollout 40 s ahead of its samples took 21 verdicts, and now at most 7. Verdicts were a tenth of a shard on 15 machines |
| Silent hosts are looked for in C, which stops at a host's first live series | 1.7 ms a look to 0.7, in one shard of two. With NumPy, or in C one row at a time, 1.1 |
| Six small early exits | 1%, which is within the noise |
| A need that awaits a healthy run asks one series first. Departed instances are pruned each minute. The look for silence avoids the surveys' rounds | Not measured |

`unanimous.py` asks the same `word_of` as the judge, so only the choice of instances is a shortcut. A test compares the two. 1,500 fresh histories of `tests/evidence/histories.py` ended the same before and after.

## Wrong guesses, and what was not built

- *Taking a verdict again can only improve it.* In one seeded history of 408 a trace had blurred, and the second verdict doubted a version that had plainly been well. The test leaves such waits out of its comparison.
- *Making records in C would halve a census.* It took a fifth off. The rest is spread over many small calls, and now no function has 3% of a shard to itself.
- Joining a round's patches was not built. What is left of a patch is work on its own service's ledger, which no other patch shares.
- A second way to work out levels, for targets with one series, might save 4% of a shard. It would write the rules of vetoes twice.
- Bug 706 stays. One shard could hold every service for the hosts' sake, but it would fold and judge them all, and I put the gain at 1.6 times. It needs slices of single instances.
