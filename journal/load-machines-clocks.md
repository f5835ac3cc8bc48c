# The clocks of several load machines

**Problem.** In one run from two load machines, the checker found 8 of 155,076 writes placed before positions that a client had already seen (bug 3374). That is either a broken log or two clocks that differed.
The record could not say which: it allowed 50 ms between the clocks, and nothing had measured them. So the check could also pass a log that was wrong by 49 ms.

| Option | Why or why not |
|---|---|
| Allow more | It hides real faults, and proves as little |
| Compare only requests of one machine | It needs no clock, but a stale answer to one machine after a write by another is what several machines can show |
| Take the offsets from the log's stamps | The product would vouch for its own judge |
| Measure before and after the load | A clock that is set and then set back goes unseen |
| **Measure every 5 s, through the `--meet` address** | Chosen |

A measurement is the quickest of 20 reads of the first machine's clock. The answer was true at some moment between the request and its return, which bounds the offset with no assumption about the network.
The machine's bounds are the widest over all its measurements. Its times are moved by their middle as the record is loaded, so times to decision are on one clock too. The checks allow the sum of the two largest half-widths.
Over 0.25 s, or with a machine's measurements missing, the record is refused. A clock that jumps and returns within 5 s still goes unseen.

In the test, a real record's second clock is put 0.4 s back. That breaks `WRITES_IN_ORDER` if the measurements say 0, and nothing of that kind if they say 0.4 s.
The run that showed the 8 writes was not kept, so its cause is still unconfirmed.

**A refused record** used to print only the rate. It now also prints acknowledgements, each kind of process's load, and times to decision by the fleet's script, with `promises=UNCHECKED`.
Those times have names of their own, since they leave out the actions that were never taken, and include waits that a rule demands.
