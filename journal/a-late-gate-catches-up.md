# A late gate catches up

## The problem

At thirty times the benchmark's fleet, [two of five zones were late throughout](climbing-to-a-hundred-times.md), though their deciders and commons each computed for a fifth of the time or less (bug 3370).

Every other part takes larger steps when it is late. Deciders cannot: a round's decisions need the commons' rulings, and the next round needs those decisions. A round is four messages in a row, or six if anybody asks, and each woke a sleeping process.
On a virtual machine whose idle cores take milliseconds to wake, that is longer than the round, however late the gate is.

Two more things made a late gate later, and turned up once that was mended: [slots that were judged in vain](#a-late-zone-made-work-for-every-gate), and [late patches](#late-patches-made-work-for-the-dealer).

## Wake-ups

One host ran `ordinary --scale 0.3 --churn 300` with two shards. In two zones, each part of the gate slept 15 ms after every wake-up. Each column is one run, at load averages of 140 to 210, and the first two ran side by side. The log had 25 rounds a second.

| | two deciders, before | two deciders that stay awake | one decider, in the commons' process |
|---|---|---|---|
| A slowed zone's lag, every 5 s | 0.2, 1.8, 4.4, 7.2, 9.8 s, and so on | 0.15 to 0.23 s | 0.11 to 0.24 s |
| Rounds a second there | 13 | All | All |
| Wake-ups a second in a sound zone | 305 | 170 | 40 |
| Threads of the deciders and the commons together: a sound zone; a slowed one | 0.11; 0.06 | 0.13; 0.17 | 0.04; 0.04 |

The late gate also started over from each new seal, and was late again at once. **The delay was a model.** Polling is sure to beat it, and need not beat a hypervisor that also takes running cores away.

On fifteen virtual machines, a hard storm at ten times had left the slowest zone 20 s late and still falling behind (`61466bd2`). At `a5c84206` its lag peaked at 4 s, and all five zones were current 12 s after the burst.
That is one run each, with other changes between them, and the first had two members that lost a third of their time. The commons' thread rose from 0.18 to 0.53 after the burst, which is the polling.

| Option | What became of it |
|---|---|
| An only decider runs in the commons' process (`gate/parts/arbiter.py`) | Built. A message is a call, shards send one message in place of two, and their news is merged once. With it, thirty times held on 25 machines for three minutes |
| Only one decider on every member of under twelve cores | Built, and taken back. In that run its thread rose from 0.31 to 0.78, so it ends at about 35 times. After a hard storm at ten times, three deciders ran at 0.56 each |
| A late decider or commons polls for the other's message, for up to 20 ms | Built. It does so only while a later pass waits, and never for a shard's news. It yields its core before each look, and admission counts the wait as idle |
| The deciders stay on the member | Built. They had gone to a machine full of workers and shards, while the member was two thirds idle. No second machine's death now restarts the gate, unless the member lacks the cores |
| Rounds of 100 ms in a large cluster | Not built. It would divide every part's cost for a round, which is about half of the dealer's thread at thirty times. But a patch's answer waits for one and a half rounds, and senders that await theirs fall behind above 0.25 s |
| Fewer messages in a quiet round | Not built. At thirty times every round has asks |
| A larger window than 16 passes | Not built. A late gate's passes grow to 2 MB of log each. Where the window was full on real machines, one part was far behind the rest, and the window only passed that on |
| Moving parts off a slow machine | Not built, so that half of bug 3370 stays. A move stops the gate while the new shard loads, and which machine is slow changed from minute to minute |
| The scheduler's short slices for deciders, as the log has | Worse. See below |

These are decisions a second in a replayed hard storm at five times, with a process for each part, on twelve cores at a load average of 150. The parts slept between messages.

| One process | Three deciders | Three with short slices |
|---|---|---|
| 1,974; 1,794; 1,457 | 2,259; 1,596; 1,216 | 1,281; 1,511; 1,108 |

So several deciders gain nothing on busy cores (bug 3297), and the sizing gives them and the commons only half of a member's. That is three deciders on eight cores, and one on four.

## A late zone made work for every gate

A slot whose votes are enough waits for their workers' prefixes to be fresh. It awaited all of those workers. So if one voter's zone was late, each report of a current voter had the slot judged again, with an ask to the commons, and in every gate.
In a hard storm on real machines, with zones seconds late and 4,900 slots open, four fifths of the deciders' work was judging and asking, and a twenty-fifth was committing. That fits, and does not prove it.

A slot now awaits only the workers whose votes are not current. Support can only grow by one of their reports, so no action commits later. A slot in its first 0.25 s still awaits them all, since time alone then makes a vote current.

| Judgements that reports caused, in a replayed storm of 2,400 decisions | Before | After |
|---|---|---|
| As recorded | 1,183 | 682 |
| With two zones' prefixes taken as stale | 1,284 | 324 |

I had expected ten times as many. That recording's workers reported only four times a second, and the replay's CPU time did not change measurably.
The price is that a block which arises while a slot waits may be found at its next vote, and not at the next report. In that replay two `blocked` decisions came 0.4 and 0.7 s later. No stored log's transcript changed.

## Late patches made work for the dealer

At fifty times the patches' senders fell 80 s behind, so about six rows in a hundred named an instance that was not listed yet. Routing those took half of the dealer's work, and that kept the patches late.
Half of it went to Python objects: the dealer decoded each row's names, put them in dictionaries, copied those for each shard, and encoded them again. The feeder did the same.

| `benchmarks.scale.row_path --scale 4 --ahead 0.06`, two runs side by side at a load average of 210 | Planning, ns an event |
|---|---|
| Before | 124; 110 |
| A kernel copies each row's names for its readers, which decode them | 63; 71 |
| And a frame that is opened is searched only for the rows that its list would have had | 53; 72 |

The second gain is within the noise there. It was 4% of the dealer's samples on real machines. A shard's picking rose from 6 to between 6 and 9 ns an event.
What is left is about 1 µs for each such row: looking up its service and its host, and decompressing its frame's details. A longer list in the frame would spare the opening, and would double the log's bytes just when the cluster is late.

## What stands in the way

- **The dealer is one thread.** A patch takes 57 µs here and about 80 on the virtual machines, and its profile is flat: the tenth of the patches that are no moves take a third. That is 0.8 of a thread at a hundred times, before any row or message. It needs a second dealer, or patches judged in C.
- **An epoch** takes the dealer 0.16 s at ten times, with the large patch that the benchmark causes it by. Freeing slots, cutting and the shards' bits take like shares, and no one step is worth moving to another thread, so bug 3292 stays.
- **A hard storm at ten times** fills the slowest machine's shards during the burst, and the deciders after it. Neither waits for a wake-up.
