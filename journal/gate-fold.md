# The gate's fold: quiet ranges, and decisions only at records

## The problem

Every member folds every event into conditions, in Python, and all five must agree exactly though they receive the
log in different pieces. At ten times the size, a burst leaves 160 ns an event for everything that the gate does.

## Options for the fold

| option | cost | why not |
|---|---|---|
| A Python step for each event | about 1 µs an event | Six times too slow for the burst. |
| Sort each batch by series, and count runs in numpy | 8 million events a CPU-second, measured beforehand | Deploys, silence and twin senders each need another vectorised special case, and that is where members would come to differ. |
| **Filter first, then step through what is left** | the filter ran at 85 million a CPU-second, measured beforehand | |

Only the last was built. Each series has a range of values that would change nothing: up to the firing threshold
when clear, down to the clearing one when firing, and empty in mid-run. One gather finds the samples outside their
range. Every sample of *those* series then takes a plain, exact, sequential path, where each special case is an
`if`. The cost of that choice is a worst case: if every series flapped at once, the fold would run at Python's speed.

The filter has since become [a loop in C](native-kernels.md) that stops at each sample outside its range, so only
that sample takes the plain path.

## Agreeing across different pieces

Two things would have made the result depend on how entries were cut into runs.

- **When slots open.** If the gate decided after each run, members would decide at different positions. So events
  only mark needs as due, and slots open and close at control records. The leader adds a tick when 100 ms pass
  without one.
- **Silence.** A series goes unknown by the passing of time, with no event to mark it. The first design kept a count
  of firing instances for each service and noted when it crossed half. That is wrong when one instance has gone
  silent unnoticed while another starts to fire: the count never dips, but the premise did. The position since which
  a majority has held is now computed when asked, as the k-th smallest of the instances' own. It needs no state, and
  a flap in an instance that the majority does not need voids nothing.

`tests/gate/actions/test_actions.py` replays one log in random pieces with a checkpoint between each, and compares digests.

## Readings that the contract left open

- After going unknown, a series needs three fresh samples to be firing *or* clear. Restoring its old state on one
  sample would be quicker, but could act on evidence from before the gap.
- "Newest" is the greatest `ts`. The first version let one sample dated in milliseconds stay the newest for 50,000
  years, so that its series could never go unknown. A `ts` more than ten minutes ahead now counts as log time.
- After an operator undrains a host that is still faulty, draining it again would undo the operator. The agent waits
  until the condition has cleared and fired anew.
