# A member does not believe its own disk

## The problem

Raft assumes that a disk remembers. Commit an entry on A, B and C, take it from C, and cut off A and B: C, D and E
elect a leader without it. Yet after a power cut everywhere, any three members must go on, torn writes and all. From
C's own folder the two cases can look the same.

## Telling a tear from a loss

| option | verdict |
|---|---|
| Truncate at the first bad checksum | Loses the entry above. |
| Treat every bad tail as damage | Three members never start after a power cut. |
| Sync a high-water mark before each acknowledgement | Exact, but two syncs in a row on every write. One costs 0.7 ms at the median here, and 4 ms at p99. Not built. |
| Write the mark before each acknowledgement, sync it every 250 ms, and look at the shape of the damage | Chosen. |

The mark is the witness file. It lives outside the data folder, so it also exposes a restored copy. A killed process
leaves it exact. A power cut can set it back 250 ms, and there the shape decides: a tear is short or has a sector of
zeros, and anything else is damage. The record's header has its own checksum, or one flipped bit in a length would
pass for a short file.

## Getting back in

The starting design asked three peers for their terms and log ends, and took the highest as a floor. Working through
messages still in flight showed three holes before any code was written.

1. **An acknowledgement in flight.** C acknowledges an entry and is wiped. The three peers that it asks do not have
   the entry yet. The leader then commits it, counting C. So a member in doubt must hear from the leader itself.
2. **A vote in flight.** C votes for X, is wiped, asks the three who have not heard of that election, and commits an
   entry with the old leader. X's request then reaches Y, and X wins without the entry. So votes carry the restarts
   that the voter has seen, and a candidate that learns of a new one starts again.
3. **A floor nobody can reach.** One peer reports an uncommitted entry and dies. Three healthy members then never
   vote. So a proven disk keeps its floor for only 2 s.

It also left a cluster whose five folders had all been copied with no way to start. Now they start once all five
have met.

## What testing found

- Fifteen one-line bugs were planted in the core, to try the scripted tests. Eight survived, among them sending a
  vote before it was synced. Each got a scene of its own, and all fifteen are now caught.
- The chaos run found that a follower that could hear but not be heard stayed ready for 3.5 s. Heartbeats now say
  whether the leader hears the receiver.
- The simulator found that a member that slept through two replacements asked only machines that were gone. It now
  also asks whoever talks to it.
- It also found two ways for a leader to hold on while nothing could commit: its own disk full with only two
  followers in reach, or one of those two followers full. Answering a heartbeat was being taken for being of use.
  The quorum check now counts only members that can write.
- Its one durability bug took three faults on one member. A disk in doubt refilled its log, a sync failed, and on
  restart the old witness vouched for bytes that were only in the cache. A witness now vouches only for a proven disk.
