# Judging runs from outside, and what chaos found

## The problem

A gate that tests itself can be wrong in the same way twice. So the checker was written from the public interface
and the reference world alone, without reading the gate, and it works everything out again from the log as a
client reads it. A run holds 20 to 100 million events, which ruled out the obvious loop over every one.

## Choices

| question | chosen | why |
|---|---|---|
| How to fold conditions | Plain Python, a sample at a time, but only for series that are not provably clear for a whole page | A vectorised fold would resemble the gate's, and could share its mistakes. A property test compares the shortcut with the definition for any paging |
| How to test linearizability | No search. Compare each request with the highest position that any client had seen before it began | The log only grows, so one number describes the state |
| How to match batches to the log | A 32-bit hash of each event's values, and a digest over a batch's hashes | The product re-encodes events, so bytes cannot be compared. Per-event hashes let a batch span pages, and let stored events that nobody acknowledged be matched to batches in doubt |
| How to partition without root | A proxy on each directed link, which holds bytes back | Closing connections tells both sides at once, which a real partition never does |
| How to stay inside the fault model | Only two machines in a run ever lose data | A ready machine may still be fetching old segments |

No rival was built for any of these. The checker took 180 s with six workers for a generated record of 100 million
events and 400,000 services. I had guessed 2.5 µs an event and measured 6. A quarter of the profile is the look-up
in a dictionary of over a million series. That was fast enough, so it stayed.

## What the runs found

Six runs at 60,000 events/s came before the fixes. Four were judged, with 191 faults. Two never recovered. Two more
were stopped by hand once the cause was known. No run lost evidence, repeated an action or committed a conflict.

**A mute follower stayed ready too long** (4 cases, seeds 2 and 4). It could hear the leader, but nothing that it
sent arrived. The leader fed it for about 2 s more, and then its election timer ran, so it said `ready` for up to
about 3.5 s against a limit of 3. I nearly left this fault out of the "must refuse" check, on the thought that a
machine that hears a leader has a quorum of sorts. Since `74bf944` a member is ready only while it is heard too.

**The gates fell behind and never caught up** (seeds 6 and 7). A threefold storm came just after an outage, or with
a leader kill, on a host whose load average was 60 to 85. All five machines were up, yet no read was answered for
120 s, and every executor paged hundreds of times a second. Seeds 2 to 5 had passed the same storms when the host
was less busy, so it would have been easy to blame the host. But the storm was long over and the lag fed itself.
The tenfold benchmark hit the same livelock at about the same time: the gate reconsidered every open case on every
report, and executors repeated their claims. `cdf270b` fixed it. Both seeds then passed with the same settings, at
a load average of 55 to 70, and so did a run with tenfold storms.

In those two runs the checker gave no verdict, because the log could not be read back. The command failed with
"no machine answered for 120 s", and the status samples in the record told the rest.

## What the runs did not find

Random pairs of faults never leave a machine that lost data alone with the two machines that are behind, and that is
the case that loses acknowledged evidence. I added `forget` to script it. The log waited every time.

A bit flipped in a machine's stored decisions would show only if a probe happened to read that decision. So every
decision is now read again from the machine after a disk fault. None had changed.

On five real machines I expected the wrong clocks or the full disks to break something. Nothing did. Preparing
that run exposed a weakness in the checker instead: one clock fault switched off the timing checks for the whole
run. Now it does so only from that fault on.

## Costs that remain

Before the fixes, 24 of 30,077 required actions were escalated and one was missed. That one was escalated while only
three machines were back from a full stop. After them it was 15 of 65,264, and none missed. Those that I looked at
were slots that reached their deadline during an outage or with machines missing, and the action nearly always
followed within seconds.

With a target that cannot settle, 6 to 8% of actions ended `unknown`. The target itself mishandles a few per cent
of calls, and each kill takes the answers that were in flight.
