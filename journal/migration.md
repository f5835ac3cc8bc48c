# Opening 0.4.0's folders

## The problem

0.4.0 has no seals. Its gate saves a checkpoint every 10 to 60 s, and keeps later decisions in memory alone, although clients
have read them and executors have acted on them. At the Today row the members' checkpoints were 0.3 to 1.8 million
positions behind the kill. Today's rules decide otherwise on the same entries, so they cannot make those decisions again.

## Options

| option | verdict |
|---|---|
| Read the checkpoint, and fold the tail under today's rules | Not built. Numbers and action ids in the tail would change, and claims in the log would name actions that no longer exist |
| Ask for a clean stop | Not built. 0.4.0 saves nothing when it stops, and the issue asks for a killed folder |
| Keep 0.4.0's fold, frozen | Built. About 2,600 lines, which nothing else imports |

The conversion is a process of its own that reads committed entries through the running log. Reading the disk before the
log starts would have been simpler, but a member cannot know which of its tail is committed. The hand-over is the entry
before the first that 0.4.0 could not have written, so all members agree on it without talking. Each converts, the first to
finish proposes its seal, and the rest copy that. So a member with no checkpoint costs no time, and the result may depend on things
that differ by member, such as which `cluster.json` files could be compared.

The frozen fold has no C. For each 10 s of log, numpy picks the series that may do more than stay healthy, and only their
samples are stepped in Python. A storm's 5.7 million positions took 3.5 s of CPU from entry 1.

It first shared today's `World`. Within the hour the next issue was changing how that chooses owners, so it got its own, in plain
dictionaries (0.34 s to build at the Today row). It still shares the clock, the roster, the decision's format and most records.

## How we know that it is the same fold

- 50 seeds of 0.4.0's simulator were folded by both, from entry 1 and from a checkpoint at a random entry: 47,419 entries and
  1,978 decisions. Decisions, memory, cases and cells were equal in all 100. That was a one-off, since it needs 0.4.0 installed.
- The killed fixture holds 84 decisions as clients read them, and the tests make them again from every member's files.

## What 0.4.0's gate did not know

**What was failing before a deploy.** Only replicas kept it, only for a deploy after a quiet 15 min, and on a large cluster not
on the log's members. Reading 15 min of log for every deploy would be 54 million events. But a deploy resets its series, so
only a service whose series have changed since can have been failing. For those the log is read backwards until a whole run settles
each series. On the storm's log that asked 455 questions in 0.8 s, and agreed with the forward fold on all.

**The samples of a run.** The first version let runs start afresh. In the first rehearsal, at a tenth of the load, a required
rollback was decided 19 s late. Cells do keep their runs' positions, so those samples are now fetched and folded again.

**Where a claim was sent.** A claim names only a random incarnation. If the machines' actuators differ, no executor is allowed to settle it.

## Measured

Two runs at the Today row, on a host at load 35 to 66 on 32 cores, with 0.4.0's own load, mock target and checker. Each time all five were killed
in a storm, after about 1,950 decisions, with 100 actions claimed.

| seconds after the restart | five start again | three start again |
|---|---|---|
| The first member has converted | 6.8 | 9.5 |
| The first new action | 11.2 | 12.5 |
| All that run are ready | 12.5 | 15.5 |
| Actions that had their effect twice | 0 of 3,427 | 0 of 3,446 |
| Needs that escalated | 0 | 15, all open since the kill |

With three, the conversion began its last step only after the 4 s wait for the other machines' settings. Those now overlap, which was not measured again.

0.4.0's checker knows only its own rules. In the first run it objected to a rollback that went back past a failing version, and counted as missed two that were withheld as
failing before their deploy: both are today's rules. It also counted as missed one that fell due at the kill, waited for a drain, and came after 17 s. The second run's five missed
rollbacks fell due 19 to 88 s after the restart, and were not traced. In both, early pages of `/v1/log` hashed differently. On the fixture the only such difference is that some records
now show `1` where 0.4.0 showed `1.0`.

## Mistakes

- Letting the new arbiter review its targets during the conversion cancelled an action that awaited approval, because the arbiter
  had not yet heard the evidence. The conversion now decides nothing.
- The converter and the gate wrote through the same draft file, and damaged each other's snapshots. A recovery, in which all five convert at once, showed it.
- A fixture that is unpacked is a copy to the log, so it needs all five members, and at other ports it starts a new generation,
  which doubts every claim. The killed fixture therefore has fixed ports.
