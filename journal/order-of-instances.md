# The order of a target's instances is no part of the log

**The rule.** A shard numbers its own instances, and `World.series_about` lists them by number. After an epoch
the fleet gives a newcomer a freed, low slot, while a shard that was running gives it a blank slot of its own,
and a shard that starts later numbers it as the fleet does. So no answer may depend on which instance comes
first or last.

## How it was found (bug 3640)

An hour of `galewatch chaos --scale 0.3 --seed 30301 --orders`, with two shards and two deciders and a load
average above 100, stopped at minute 52 because "n1 was not ready after 60 s".

- **The first guess was wrong.** It was that n1's worker was stuck, since n1 often waited for "its replicas to
  reach the head". But n1 was ready in 968 of its next 1,001 statuses, as often as n2. The harness named the
  first machine that was unready at its last poll. It now names the one that was unready most often.
- n3, n4 and n5 were unready for 60 to 80 s. Each had restarted its gate from a recent seal, and had come to
  disagree with n1 and n2, six times in all. Each time it distrusted that seal and started from an older one.
  No wrong decision left a gate: the marks did their job, and the cost was time.
- The marks showed that the digests parted at entry 462,741. A replay had one row there that n1's mark lacked:
  a service's `wake_at`, one millisecond earlier.
- **The second guess was wrong too.** It was that a checkpoint lacked some state. A gate and its own restored
  copy agreed, in one shard and in two, because both had the same order of instances.

## The cause

While a service awaits a healthy run, its shard looks each second, and `lacks_a_run` spares it the full reading
if some instance has had no run yet. To be cheap it asked only the last instance. The service had a newcomer
that had never reported: last in n1's shard, and first in a shard that started later. So one gate slept on, and
the other read the need and told its decider the same status again. The decider reviewed the target, and worked
its timer out afresh from two clocks that had drifted a millisecond apart. That is a lasting row.

Replayed from the seal at entry 436,836 in two shards, the log gives n1's digest. From later seals it gives the
extra row. The same line is in 0.9.0.

It needs an epoch, a newcomer, an awaited run, a remembered action and drifting clocks at once.

## The fix

`lacks_a_run` asks the instances from the last to the first, and stops at one that lacks a run. Its answer no
longer depends on the order. Where the last lacks a run it costs what it did. Otherwise it reads more series,
and then either spares a full reading or is followed by one, which costs more. That was not timed.

`tests/gate/layouts/test_instance_order.py` brings the five conditions together, and fails without the fix.

## Are there more?

| check | result |
|---|---|
| The hour's entries 436,837 to 466,700 with the fix: in one process, with every order reversed, in two shards, and in two shards that restart three times | the same 4,142 digests in all four |
| The stored logs, restored with every order reversed | the same marks and seals |
| The layouts' random walks, four seeds, with every order reversed | the same marks and seals |

Without the fix, three stored logs fail when reversed, so their test keeps the reversal. It is of
`Topology.instances_of`, and does not reach code that reads the lists directly, in C or by `list_of`.

A first control seemed to show that the reversal catches nothing. It was void: pytest's own `pythonpath` comes
before `PYTHONPATH`, so it ran the fixed source. A control needs a whole copy of the tree.

## One transcript changed

Each reading of an action's need also reads its undo's, and an undo that waits for samples which change no state
is otherwise read every 10 s. So sparing a reading shifts the moments at which the undo is read. In
`rehearsed-readers-meters-813`, `unfix3` was read at 114.8 s, and is now read at 110.6 s and 117.9 s. Its slot
opens 3.1 s later, and the log's recorded votes then fall differently. Four decisions, four actions and five
pages' lines give way to four, three and six. The old code did the same whenever the instance without a run
happened to come last. No other stored log changed.

## What is left

A status that says nothing new can still move a target's timer by a millisecond, and so write a lasting row.
That makes the marks a keen test of determinism, and it also means that any needless reading must happen in all
gates alike.
