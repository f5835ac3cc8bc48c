# Stored logs: a baseline that outlives the gate's structure

## The problem

The arbiter is to be split into deciders and a commons. An action will get one record, pages will get typed keys, and the inventory will become a map.
Most of the gate's tests read the structures that will go, so they must be ported along with the code that they are meant to watch. Seeded tests do not help either:
a seed tells another story once the code changes. Nothing could show that the new gate decides as the old one did.

## The rule

Store a log's entries, and a transcript of what clients could see of it. Compare text with the past, and compare digests only among today's layouts.

| question | option | result |
|---|---|---|
| What is the input? | Seeds | Rejected. The generators read the gate's state to choose their next step |
| | A checkpoint, and the entries after it | Rejected. A checkpoint's layout is what will change |
| | **Entries alone, from a blank gate** | Chosen. The log's format must stay readable anyway |
| What is expected? | Digests of marks and seals | Rejected. They cover internal rows, so every one would change, and none would say why |
| | **One line for each change, with the API's field names** | Chosen. It comes to 1.8 MB of text, or 0.27 MB compressed |
| How are entries stored? | Rows, under xz | 152.7 kB for a log of 17,433 entries |
| | Rows with no index or position | 112.1 kB |
| | **Columns with no index or position** | 104.9 kB. Four other files gained 15% to 33% |
| Which logs? | All 2,418 candidates | About 8 MB as rows |
| | Enough to take every branch once, cheapest in entries first | Its 44 long logs alone took 4.0 MB as rows |
| | **Most new branches for each byte, with a second log on a branch worth a fifth** | 339 logs took 19,685 of the candidates' 19,690 arcs between lines, in 3.2 MB |

Nine of those 339 were picked by name, for restores, an entry set aside, shadows, racks, backlogs, scrapes and the real storm. Later, two were added for planted bugs, and 32 from other parts' tests.

Two things are dropped from the entries, since no fold reads them: a mark's digests and rows, and the traces behind a vote.
The recorder keeps a log only if a blank gate that replays the stored bytes reaches the live gate's digest. For a cluster, that is the digest which its marks confirmed.
So sessions, prefixes and action ids are known to fit.

## What is stored

| source | logs | entries | kB |
|---|--:|--:|--:|
| Tests that drive a gate through `tests/gate/rig.py` | 321 | 47,972 | 404 |
| The simulator | 23 | 135,575 | 1,324 |
| `tests/check/rehearsed.py` | 16 | 92,360 | 824 |
| `tests/gate/layouts/walk.py` | 10 | 9,897 | 231 |
| `tests/check/scraped.py` | 2 | 14,464 | 58 |
| `galewatch bench hard-storm --scale 0.02 --duration 15 --rate 700 --burst 4`, on five real members | 1 | 5,285 | 439 |

With the transcripts, that is 3.5 MB. They hold 2,863 decisions, 3,612 changes of actions, 2,623 changes of pages and 1,254 refused orders.
The test restores a gate about 1,500 times, and folds 81 of the logs in two, three or five shards. It takes 125 CPU-seconds in 133 cases, on a shared host at a load of 20 to 40.

Coverage was measured with one more log, of 65,562 entries, which was then dropped for its cost.

| Python code | branches that the test takes |
|---|--:|
| `gate/arbiter` | 1,715 of 1,832, or 94% |
| `gate/shard` | 518 of 534, or 97% |
| `gate/dealer` | 231 of 250, or 92% |
| `gate/state` | 394 of 438, or 90% |
| `evidence` | 2,135 of 2,600, or 82% |
| `evidence` without `frames`, much of which only gateways and workers run | 1,992 of 2,222, or 90% |

## Whether it can fail

`python -m tests.stored_logs.plant` tries the simulator's 37 planted bugs that lie in the gate's fold. The logs that were chosen by coverage exposed 34, including all four that need a restore.

| missed at first | why | now |
|---|---|---|
| Count only a hold-down's first kind | It changes a filter within one line, which branch coverage cannot see | Exposed by the simulator's `runbooks` seed 5 |
| Never give up on a silent worker | No chosen log had a decision that depended on it | Exposed by `groups_move` seed 0 |
| Keep the session of a worker whose groups moved | It changed no transcript of eleven `groups_move` seeds. Probably the workers in these logs join again before their old votes could matter | Still missed. The simulator finds it |

The first real change came minutes after the first recording: a page was reworded, and 33 transcripts changed. That showed that the report was too long to read, so it now pairs lines and cuts the words that they share.

## What failed, and wrong guesses

- **CPU was expected to limit the set, and bytes did first.** A rehearsal of 4,107 entries replays in 0.35 s, but took 57 kB. Frames are compressed one by one in the log, so xz gains little on them.
- **The first real storm took 905 kB for 56 decisions.** A shorter one with fewer healthy samples has 50 decisions in 439 kB.
- **A rehearsal's log was not whole.** Its gate is handed the inventory apart from the log. The recorder puts the inventory in the first entry, and starts the live gate blank.
- **Small limits are not in the log.** A small fleet exhausts a ration only if the ration is lowered. So a stored log names the limits that it ran under, and `driver.py` says where each lives today.
- **Three passes over the logs took 189 CPU-seconds.** The restores and the divided layouts now share the second pass, which alone still took 163. So a log of over 4,000 entries is restored only within those, and is not divided.

## What it does not show

- It does not show that a transcript is right, only that it is unchanged.
- Replicas and executors do not react. After a rule changes, the stored votes and claims answer questions that the gate may no longer ask, so a log can lose coverage. Measure again after large changes, and record new logs.
- No log has a hand-over between releases, which `tests/formats` covers. Labels in doubt are thinly covered: 10 of the 28 branches in `gate/arbiter/doubts.py`.
- Transcripts leave out the overview's budgets, holds and actions in force, what replicas are told, and notices to receivers. Most of those show only through later decisions.
- Shards run in the test's process, with their messages as bytes. The C code's branches were not measured.

## Working with them

The manual leaves these details out. They describe 0.10.0.

It also restores the gate from seals at random entries, for some logs in several shards, and requires the same marks and seals as one process.

    pytest -n 4 tests/stored_logs
    xzcat tests/stored_logs/transcripts/walk-0.txt.xz    # read a transcript
    python -m tests.stored_logs.refresh                  # rewrite the transcripts, and print the differences
    python -m tests.stored_logs.record walk:12           # store a new log; --help lists the sources
    python -m tests.stored_logs.plant                    # show which planted bugs the test finds

A change of structure must leave the transcripts alone, and should need to port only `driver.py`. After a deliberate change of rule or wording, refresh them, and explain the differences in the journal.
A transcript says what the gate did, and not that this was right. Votes and claims are stored as they were cast, so after a log's first difference they may no longer fit, and only that one needs a cause.
