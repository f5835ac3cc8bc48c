# Ready means that the next disk may go

## The problem

A wiped member of 0.4.0 said `ready` as soon as it had a snapshot and the tail. In `rolling_wipe_loses_log` that was after
1.1 to 1.4 s, with 0 to 2 of 33 segments, and it had them all after 7 to 9 s. Whoever wiped the next disk on `ready` lost
evidence. The log did know (`waiting_for` named the segment), and the gateway threw that away.

Passing it on would have been one line, and wrong. A member knew only its own first gap. If nobody had that segment, it
would never be ready again, and it never asked for the segments after it. Nor could anyone say how many copies there were.

## Options

| | verdict |
|---|---|
| Not ready while any gap is left | Not built: one lost segment would block all five for ever |
| The leader counts, from heartbeat replies | Not built: followers need the answer too, and an election would forget it |
| Every member tells every other which ranges it holds (**kept**, `census.py`) | 20 small messages a second in all |

One mechanism now answers four questions: what to copy, from whom, what is lost, and how many copies the rarest entry has.
It also tells a reader which peer still has a segment that this member has archived.

## What I got wrong

- My first rule was "lost once every peer has said that it lacks it, since this process started". An existing test broke it
  at once. A member that was cut off came back, took a snapshot, and compared its new gap with what the peers had said before
  those entries existed. It called entries 1 to 200 lost, and said ready. Now holdings carry a stamp, and a peer's word counts
  only if it follows the stamp under which this member first admitted the gap.
- The count of copies leaves out the last 4 s, or stale holdings would make it flicker. Each member first used its own
  horizon. A member that has just been wiped has none, so it counted nothing and said five. The horizon now travels with the holdings.
- I assumed that copying was slow because of its 1 MiB stop-and-wait pieces. I made them 4 MiB, and overlapped fetching with
  storing. On loopback that changed nothing: 7.1 to 8.5 s for a whole machine, against 7.1 to 9.2 s. The log alone refills 32
  segments in 3.1 to 4.9 s, and a plain loop that writes and syncs as much took 3.9 s on the same busy disk. So it is bound by the disk. The
  change should help over a long link, which I did not measure. Markers of archived segments now come 1,024 to a message and a sync, not one.

## How it is checked

About one log seed in 25 wipes all five in turn with at least 12 segments. With the old rule planted, seed 18 failed.
