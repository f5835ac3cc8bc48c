# Where the time goes, with deciders

## The questions for separate machines

[Before the redesign](where-the-time-goes.md), a hard storm at ten times took 16 s at p99, because one thread decided and the members' cores were full. One host of 32 cores cannot carry that storm.

1. With deciders, shards on the zone's other machines and joined entries, does it hold on fifteen machines of 8 cores, and what gives out next?
2. What does it cost when the leader dies at the storm's peak?
