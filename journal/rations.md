# Rations of work

**Problem.** A vote counts only while it is fresh. So any input that keeps a gate or its replicas over 2 s behind stops
every decision. Floods of facts and notices did, and so did a deploy of the whole fleet.

## Before the log

| option | result |
|---|---|
| A ration at each gateway, by count | Five bodies went in at once. 37 to 60 s to a drain |
| Each gateway pauses after the gates were behind | 16 to 19 s at a load of 60, and a storm held scrapers back for 31 s |
| One ration at the leader, by estimated work alone | At a load of 130 to 146, 27 s for notices, and no drain in 60 s for facts. The gates had a fifth of a core. It also priced a series' first label sets too low |
| The same, and large requests pay for the gates' real time (kept) | 6.2 and 4.1 s at a load of 60. It was not run again at 140 |
| The work as a field of the append | Not built. A frame that waits at the leader holds up all who share it |

The kept option was measured together with the replicas' folding beside the gate, and not by itself.

## After the log

What follows from an entry can be put off only where that cannot make an action wrong.

| work | why it may wait |
|---|---|
| The verdict on a version that was just replaced | Until there is one, nothing goes back to that version |
| The first reading of a rollback that the arbiter takes for healthy | No slot or action rests on it |
| A replica's look at a rollback that the gate has not asked about | It has no vote to withdraw, and is asked later |

**A wrong guess.** Verdicts were already limited to 200 a step. But every report is a step, so that allowed thousands a
second. A bound must be by log time.

**Built later,** as [extra turns](extra-turns.md). A window of open slots would follow the replicas' real pace, where a fixed rate cannot. It needs the arbiter
to tell the partitions, and nothing then flowed that way.
