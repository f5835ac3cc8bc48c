# Recomputing lost decisions

## The problem

A gate's checkpoint holds a count and a digest of its decisions, and the decisions are in SQLite beside it. A gate
that lacked some copied them from a peer. If all five lacked them, reads answered 503 until a person stopped the
cluster and deleted every checkpoint. A file that SQLite could not read also cost its gate the checkpoint, so the same
damage on all five stopped all decisions for a refold of the log.

## Options

| option | verdict |
|---|---|
| Delete the checkpoint, as the person did | No decision is made during the refold. |
| A second gate on a thread | Not built. It would share the interpreter with the first, and loading a large inventory holds that for long steps. |
| Keep old checkpoints, and refold only from the nearest | Not built. It pays in disk every day for a fault that needs five losses. |
| **A second gate in a child process, at the lowest priority** | Chosen. Its memory goes when it ends, and so does it when the gate is killed. |

Only the latest digest is known, so the child folds to the head before any of its rows is used.

## The result

Beside a cluster under 60,000 events a second, the child folded 95 million entries into 29,562 decisions in 58 s, with
42 CPU-seconds and 176 MB, and ended on the digest of a 0.1.0 gate. At that rate a day of log takes about 50 minutes.

In 48 simulated runs with an extra fault that deletes all five histories, 21 met the fault and 15 recomputed. None of
those failed. `tests/gate/test_history.py` harms five real machines' files in five different ways.

## Reading and writing it

Every read decoded each unfinished decision's JSON, to see whether its action's end was missing. Gateways that read
decisions never use that end. They now get the lines alone, from memory if they are from the last two checkpoints.
For 45 readers of a storm of 9,715 decisions, the gate's main thread spends 145 ms in place of 909. Recording them
costs about 40 ms as before, and saving them beside a busy thread 0.23 s in place of 0.34, with 300 rows to a statement.
