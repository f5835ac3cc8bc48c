# The cost of deciding

## The problem

Once [C had taken the per-event work](native-kernels.md), half of the gate's main thread in a storm was deciding:
0.7 ms for each incident, with 12,000 incidents in about 7 s. The profile had no peak. No line had 5%.

Replaying one storm (80,000 services, 2,875 decisions) showed why. The gate considers a need 11.7 times for each
decision: at each vote, confirmation, timer, commit and result. That came to 4,300,000 calls in 2.1 s, or 480 ns a
call, on a core that makes an empty call in 23 ns. A sampling profile put the time on lines that do nothing but touch
an object for the first time. Deciding waits for memory: between two votes, millions of events have been through the
cache.

| why a need was considered | share |
|---|---|
| A vote before its slot opened, or on an undo | 31% |
| A commit or a result on its target, with nothing to do | 23% |
| A change of condition or a deploy, with nothing to do | 13% |
| A vote, confirmation or timer in an open slot | 20% |
| The slot opening | 7% |
| Blocked or resting | 6% |

## Options

Every change had to give the same digest of decisions as the released gate, on two stored storms.

| option | result |
|---|---|
| Look each need up once (`World.brief`), list each kind's rules ahead, and build a decision's premises only when it closes | Kept. 1.75 and 2.23 s became 1.25 and 1.38, run side by side. |
| Count each rack's budget as it changes; confirm votes without touching their cases | Kept. They were 4% and 5% of deciding. Not timed on their own. |
| The heap on huge pages | Kept, for the gate only. 7 to 28% less in five pairs on a busy host, nothing in two more, and within the noise on separate machines. It costs 5 to 10% more memory. |
| Reason about an undo later in its hold-down | Kept: [the head start](head-start.md). Those votes were 13% of all considering, and came in the storm's peak. |
| Skip the premises when a vote arrives on an idle case | Not built: 2% by the profile, for a second way through the slot's logic. |
| Decode votes without their traces | Built, and dropped. It saved 3 µs a decision (0.046 to 0.033 s for 4,251), for a second set of record types. |
| Compile the gate with mypyc | Not built. It needs Python's headers, which a first run cannot assume, and it would not shorten a cache miss. |
| Shard the gate by target | Not built. Budgets, the exclusive rule and the one sequence join every host and service. Only tenants, 23% of a storm, stand apart. |

## Wrong guesses

- An earlier trial had found no gain from huge pages. That was a whole replay, in which per-event work hid it.
- The many small calls that a gate answers looked like the next cost. They were 5% of its main thread. Copying and
  encrypting the feeds' bytes was 20%.
- A log from an overloaded run is a poor guide. There a need was considered 14 times a decision, because late
  evidence lets all five replicas vote before the slot opens. Lag makes its own work.

## Found on the way

The slots and their teller referred to each other, and full collections are so rare here that nothing ever freed
them. So each change of policy or inventory left the old world in memory, in every gate.
