# One admission controller

## The problem

A batch passed a window, a limit by lag, two tables of shares, a queue of statements and a check of new pods. A patch repeated half of that by hand.
Each gateway also polled every gate and feeder, for three different purposes, at about 40 calls a second. Sixty gateways would have made each gate answer them all.
And the limit came late: after a sudden overload of twelve times the capacity, no vote was fresh for 26 s. [Refusing by lag](refusing-by-lag.md) has that design.

## The design

| File in `gateway/intake/` | Job |
|---|---|
| `costs.py` | One cost for a batch or a patch: work in samples, bytes of details and of text, and a gate's time for statements |
| `admission.py`, `shares.py`, `window.py` | The core, with no IO and no clock. It classifies a request once, and admits it, queues it fairly or refuses it |
| `progress.py` | How far three zones have folded. Only each member's first gateway asks gates and feeders |

Two things stayed outside, since they decide no admission. `crowding.py` sends a sender on from a slow machine, and `serial_senders.py` hurries a sender that waits for each answer.
The leader's ration of statements stayed too. One body of them takes a gate seconds, so five gateways must not each let one in at once, and only the leader sees them all. Its payments for overruns went.

The window has three states, because the same lag fits two stories. Gates that have paused gain nothing from refusals, and gates that lose ground while they work need them.
So lateness alone only paces bulk senders to one and a half times the usual load. An overload begins once a late probe has been folded, and a second's usual load has been lost since.

## On a virtual clock

Real intakes ran against a model of the gates (`tests/gateway/intake/model.py`). A storm of 600,000 events a second meets gates that fold:

| events a second | before: worst lag | stale until | now: worst lag | stale until |
|---|---|---|---|---|
| 300,000 | 1.9 s | | 1.7 s | |
| 150,000 | 3.4 s | 5 s | 3.0 s | 5 s |
| 100,000 | 5.9 s | 10 s | 4.4 s | 6 s |
| 50,000 | 19 s | 26 s | 9.1 s | 10 s |

The figures before are those of the earlier entry, whose storm lasted 40 s. No request waits over 1.5 s. Ordinary load makes 60 calls a second to gates and feeders in all, where reading the old code gives about 200.
Sixty gateways with 12 million events a second make 120, and 30 in an overload about 400.

## What failed on the way

| guess | what happened |
|---|---|
| A window of 1.5 times the best rate, so that load can grow | Twice the capacity put the gates 2.0 s behind. A probe's own backlog already gives room to grow, and without the factor it was 1.6 s |
| The aim is the least delay of the last 2 s, plus 0.3 s | A rising queue raised its own aim, and the lag settled at 1.4 to 2.6 s |
| Raise the aim when this gateway's rate has collapsed | One unlucky gateway of five raised it, and pushed the lag to 2.2 s. It now goes by the whole cluster's rate, which positions give for nothing |
| Judge an overload only when a probe is folded | The second probe comes seconds later. Judging at each request cut the worst lag with small senders from 10.8 to 7.8 s |
| Tag each request with its turn, and take the tag back at a refusal | A later request could then pass its own sender's earlier one. The seeded test of the core found it |
| Small senders get a quarter of the rate in an overload, and turns go by their starts | On real processes the fleet's own senders were then bulk, and waited behind a flood's large batches. It is now a half, and turns go by their ends |
| A call that was never sent shows that a gate is down | A gate in one long pass does not greet a new connection either. Once all five counted as down, none was asked again. Only a prompt failure counts now, and only for a second |
| The window makes the ration's payments for overruns needless | A gateway with nothing in the log has no probe, so it added its 45,000 facts to another's. Unrelated drains took 28 s, beside the old code's 8.6. A huge body now first sees the log's head folded, and they took 11.4 s beside 9.5 |
| Wait on plain events in the lanes and the grid | The supervisor ends a process whose vital task has no timeout. Every gateway was killed after 75 s, and no short test saw it. `overload.py` showed it as a late return to `ready` |

## On real processes

`benchmarks/faults/overload.py` ran the old and the new code at the same time, on the same cores, which other work also used. No run missed a required action, and none broke a promise.
Time to decision counts from when a sample was due, so it includes the wait at its sender.

| overload | code | load average | events taken a second | acknowledged, p99 | decided, p99 | longest that a request was held |
|---|---|---|---|---|---|---|
| 2.5 million events a second | Old | 229 | 93,000 | 15.3 s | 9.8 s | 6.0 s |
| | With a reserve of a quarter | | 65,000 | 19.7 | **22.2** | 6.0 |
| | Old | 91 | 226,000 | 4.6 | 4.7 | 4.9 |
| | With a half, and turns by their ends | | 198,000 | 4.9 | 6.5 | 3.8 |
| | Old | 167 | 232,000 | 4.1 | 6.2 | 3.8 |
| | Also with no busy gate taken for down | | 246,000 | 4.1 | 5.4 | 2.2 |
| 500 patches and 50 incidents a second | Old | 101 | 14,600 | 9.9 | 11.1 | 2.6 |
| | A share for each producer of patches | | 12,200 | 33.4 | **48.1** | 4.3 |
| | Old | 164 | 14,800 | 6.5 | 9.6 | 2.0 |
| | One share for all of a source's | | 13,100 | 14.4 | **20.0** | 2.1 |
| | Old | 193 | 13,500 | 44.7 | 46.8 | 3.5 |
| | And nobody takes more of the reserve than it leaves | | 14,700 | 6.6 | 10.1 | 1.9 |

Each row is one run, and the old code's own runs differ fivefold. So the last version is about as good as the old one on a starved host, and is not shown to be better. The model found none of the faults in bold.
In the last pair it refused 3,000 patches where the old code refused 70,000, because a request that waits is not sent again.

At the brief's size and ordinary load, gateways took 0.38 and 0.44 of a core, beside the old code's 0.43 and 0.44.
A sender that replays an hour through one gateway got 357,000 samples a second in, with no refusal, at a load average of 103. It is then blind for 12 minutes, unless it skips old samples.

The folder grew by about 220 lines, where I had meant to delete 400. Fair queueing, the joining of probes, the share of text and the naps are all new.

## What is left

- The first second still goes in by a fixed width, so a cluster at a twelfth of the load is stale for 10 s. Bugs 436 and 1061 keep their expected failures.
- At a hundred times this design collapsed. [A delay that is no queue](a-delay-that-is-no-queue.md) has the causes and what changed.
- Open slots take room from the window only in an overload. No run shows what that adds.
- The simulator gives computing no time, so it has no place for this. The model of the gates stands in for it.
- A sender's share of text is for each gateway, so one that uses five gets five shares.

## The design in outline

The manual leaves these details out. They describe 0.10.0.

Every batch and patch passes one controller in its gateway, which does no IO and reads no clock (`gateway/intake/admission.py`). It gives the request a cost, and admits it, makes it wait its turn, or [refuses](../docs/operations.md#overload) it.
It goes by how long the gateway's own entries take to be folded in three zones, and by how much of that time the busiest stage had work (`idleness.py`). Each member's first gateway asks the gates and feeders about that, and the zone's other gateways ask it on port +7.

With more than five gateways, each writes frames to the log on a grid, whose gap is 1 ms for each further gateway. It sleeps for up to 20 ms at a time in between, so that it serves requests together, and sends patches whenever it wakes.
A patch is answered once two marks confirm its entry. The gates that mark give those answers as runs of positions, and so do no work for each patch.
