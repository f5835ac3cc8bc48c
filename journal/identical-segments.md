# Every member seals the same segments

## The problem

Evidence is never deleted, so a member that returns empty may have terabytes to fetch. Old files also rot, and must
move to an archive. Textbook Raft has one tool for all of this, which is the leader reading its log from disk.

## Options

These were weighed on paper. Only the last was built.

| option | against |
|---|---|
| The leader streams old entries from disk | A slow read holds up heartbeats. A rebuild costs the leader most, and the member is useless until it ends. |
| Each member cuts segments where it likes, and fetches ranges of entries | Repair must splice files. Five members would archive five overlapping sets. |
| Segments end where the entries say, so all members write the same files | The sizes become part of the format. |

With the same bytes under the same name, filling a gap, repairing rot and archiving are all "copy a file and check
it". Raft works on memory alone: a follower that is more than a segment behind gets the ledger and the tail, and
fetches the rest from any peer.

## What it nearly broke

A follower that takes a snapshot throws its open files away. One of them can be a complete segment that it
acknowledged but never saw commit, and so one of only three copies. The snapshot therefore lists where each recent
term began. The follower uses that to commit and seal what it has before it drops the rest.

The first test of this passed with the code removed. It froze the follower, which on thawing heard of the commit
from the same leader. It has to be restarted instead.

## What went wrong

- The first rebuild of a few small segments took 8 s. Each request for a piece, or its answer, was the first message
  on a connection that had not been dialled, and was dropped. Links now hold a few messages while they dial.
- A copy began again at each timeout, so a link that could not carry 1 MiB in 2 s would never finish one. Since all
  copies are equal, a late piece from any peer is now accepted.
- Names first held only a segment's last position, so one missing file hid its neighbour from reads by position.

## Costs

| | measured |
|---|---|
| Start with 1,000 segments, and with 100,000 | 4 ms, 0.84 s |
| Snapshot of 5,000 producers with 64 batches each | 6.5 MB, 15 ms |
| Snapshot of 65,536 | 86 MB, 0.23 s |

The aim was a start that does not grow with the log. Listing the folder still does.
