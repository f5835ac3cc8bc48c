# Seals of a large fleet

**The problem.** Once calm series cost little, a seal every 30 s was the largest cost left in a shard at a hundred times: about twice its folding, and 35 MB through the member each time.

**The choice.** With over six million series, which is about twenty times the benchmark's fleet, gates seal every 60 s, and within 90 s in a storm. These figures are counted, and none was measured.

| gap | a calm shard's CPU | worst catching up, if the busiest part takes 0.3 of its core | if it takes 0.5 |
|---|---|---|---|
| 30 s | 1 | 13 s | 30 s |
| **60 s** | 0.67 | 26 s | 60 s |
| 120 s | 0.5 | 51 s | 120 s |

A gate that is behind by a gap *g*, and needs a share *u* of a core to keep up, catches up in *g u* / (1 − *u*). Loading the seal comes on top.
One gate's restart delays no decision, since two others confirm. A restart of all machines should take two minutes at most, which rules out the last row.

A seal still comes early if replaying would be much work. A smaller fleet keeps 30 s: its cores are not short, and a shorter restart is worth more.
