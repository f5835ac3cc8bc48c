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

## A second try, for a hundred times

The goal was again to halve a shard. **That is missed too.** What was gained is the part that grew with the whole fleet.

**The limit.** At a hundred times, 64 shards share 7 cores, which is 110 ms a second each. One has 94,000 rows, 156 patches and 25 rounds a second.
A row that misses the cache seven times needs about 50 ns, a patch that only copied two rows 20 µs, and a round's three messages 0.1 ms. That makes 10 ms a second.
A replayed shard of that size takes about 100 ms on a host at a load of over 100. A real process took 1.4 times what its replay did, so sockets, the event loop and seals are not the cause.

| share of one shard in seven, at ten times | ordinarily | in a storm (at the brief's size) |
|---|---|---|
| A patch: the slice's inventory, and the evidence | 14% and 26% | 4% and 14% |
| The fold in C | 17% | 16% |
| Unpacking and renumbering rows | 9% | 5% |
| Needs and votes | 6% | 31% |
| Notices and verdicts | 9% | 16% |
| Surveys and silence | 8% | 1% |

### What grew with the fleet

Each shard has a slot for every host. So each of 64 shards went over a million hosts every second, and sent eight bytes for each at every survey. No replay at ten times shows that.
These figures are of one shard with a million hosts and 62,500 services, in CPU time at a load of 110:

| change | before | after |
|---|---|---|
| A survey has signs of life only for targets with an alert. If there are any, the dealer asks a second time, for those | 37 ms and 8.4 MB from each shard, every 5 s | 0.6 ms and 0.7 kB. With alerts on 1% of hosts, 2.6 ms and 120 kB more |
| The look for silent hosts keeps a byte for each, and passes over empty slots sixteen at a time | 11.4 ms a second | 4.0 |
| The count of silent series reads only occupied slots | 11 ms every 10 s | 7 |

Together that is 15 ms a second in each shard, or a core in each zone. The dealer no longer merges 540 MB at a barrier.
The answers are the same, since a sign of life must be newer than the alert's end, and so no survey from before the alert could prove anything. There is one exception, which only holds back: a resolved fact that waited for its subject to join is believed at the next survey at the earliest.
A resolved alert keeps its row, so a host that has ever had one stays in the survey. The rows of a table that has had alerts are scanned at each survey, which was not timed.

### What did not pay

| change | gain, in three races on one core |
|---|---|
| A subject joins and leaves all its tables in one call. Plain rows skip the steps for labelled ones. Fewer calls into NumPy in each round | 0 to 5% ordinarily, and 1% in a storm |
| A census asks for no version that it knows. Votes and withdrawals take fewer calls | 1 to 3% ordinarily, and 1% in a storm |

Apart from the fold in C, no function has 3% to itself. A storm's second makes 370,000 Python calls at about 1 µs each, and the 110 commonest functions make 70% of them. Removing calls by hand cannot halve that.

- *A calm service without a ledger* was not built. A departure must still be kept for late notices, and seals must hold it, so the raw rows would become the stored form. The ledger's part of a patch is 10% of a shard, of which about half could go, and raw rows take more memory than packed traces.
- *A round with nothing in it* takes 0.04 ms in `Shard.step`, with a million hosts. A round with rows takes about 0.3 ms to unpack and set up, with cold caches.
- *Memory* is unchanged, at 0.65 kB for a calm series. Half of the rows are of signals that no condition reads, and keep a whole row only to show that a version ran. Each shard also holds the names of all hosts.
- Compiling the typed Python, as mypyc does, is the one lever that would act on a flat profile. It was not tried.

The work went on in [calm rows](calm-rows.md) and [calm moves](calm-moves.md). The first of those corrects one claim here: a condition does read the other half of the rows.
