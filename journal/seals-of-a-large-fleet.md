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

## The design in outline

The manual leaves these details out. They describe 0.10.0.

Each gate logs a digest of its output, called a *mark*. Nothing leaves a gate until two marks match, so one faulty gate cannot act. About every 30 s, or 60 s with over six million series, each gate also writes a snapshot, and three that match make a *seal*.
Marks also carry the changed rows, from which the next release rebuilds the state. A seal has the shards' and the deciders' state by partition, so any layout can open it.
A gate that restarts, or disagrees with the others, starts over from the newest seal. Decisions are kept beside the seals, in files that `zstd -dc` prints as JSON Lines.
Gates keep up to eight snapshots, going back about a day. If nobody has the newest, they start from an older one, which takes longer and gives the same decisions.
Decisions are never deleted. Each takes about 130 bytes of a member's disk, and 11 bytes of its memory for an index. While that index is rebuilt, as after an upgrade, searches are slower and counts may get 503.
