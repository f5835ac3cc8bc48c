# Where a patch's time goes

## The problem

At ten times no thread was full, yet only 3.5 to 4 of 6 million events a second got in. A patch took 0.3 to 0.7 s in a storm, against a goal of 0.25 s at p99.

## The trace

Throwaway hooks noted the time at each step of every patch, pass and mark, in one storm on fifteen machines, before any change below.
The fold and the marks are those of the gate whose mark was the second. Each figure is the range of the means over spans of 2 s. Clocks differed by about 5 ms.

| step, in ms | ordinary | storm |
|---|---|---|
| The patch's round, and its commit | 27–45 | 84–121 |
| The history cuts a pass | 1–6 | 7–11 |
| Dealer: waiting; working | 2–16; 6–11 | 28–63; 16–30 |
| The slowest shard: waiting; working | 1–8; 5–13 | 2–31; 15–44 |
| Arbiter, waiting and working | 1–4 | 13–90 |
| Until the mark leaves | 6–13 | 27–61 |
| The mark's round, and its commit | 23–29 | 67–107 |
| Until the gateway's own gate has come so far | 0–34 | 2–344 |
| The whole: median; p99 | 76–102; 182–628 | 311–505; 515–1,704 |

## What was changed

None of the gains was measured by itself. On one crowded host, processes waited for a core five times as long as they ran, which hid any difference.

| finding | change |
|---|---|
| Intake waits for three gates of five, so two can lag freely. The leader's was 1.5 s behind, and its zone's patches waited for it. That was most of the tail, in ordinary seconds too | After 100 ms a gateway asks a second gate, and another every 50 ms |
| A sender that is behind its schedule looks like one that waits for each answer, so its writes ended rounds early. A recorded storm of today's fleet had up to 128 rounds a second in place of 40 | A slow answer ends a sender's haste |
| A quick gate outside the marking pair waited 110 ms afresh before each mark. Marks were also near the size above which no second may follow | The wait counts from each pass, and that size is three times as large |
| The end of a round that took two reads waited for the next round | No lull while rounds fill passes |
| The three quickest gates stayed within 0.4 s, which does not close a gateway's window. So presumably the feeders did, at 0.7 to 0.9 of a core. They waited for each read of the log, and rested up to 25 ms after each update even when behind | A feeder that is behind reads and unpacks ahead, and does not rest |

A history now answers every zone's gateways in a storm, and more gates may mark. A sender whose hurried requests take over 80 ms, as across a wide-area link, is seldom hurried.

## What failed, or was not built

| idea | result |
|---|---|
| Short scheduler slices for history, dealer and arbiter, so that they wake ahead of shards | Worse. In one overloaded cluster, the three gates that had them took 1.1 to 1.7 s over a pass, and the two without 0.4 and 1.1. On real members those processes waited for a core for under a tenth of their CPU time |
| A higher nice value for shards | Not built. It would starve them beside workers, or any other program |
| More prefetching in the survey | 19 to 26 ns a row either way, or worse |
| Packing workers' rows without branches | No gain above the noise, with gcc |
| Shared memory between dealer and shards | Not built. Sending is a tenth of the dealer ordinarily too, so much of it is wake-ups. I estimate 0.06 of a core |
| The feeder on a worker's machine | Not built. See [a cheaper dealer](cheaper-dealing.md) |
| Answering a patch once two dealers agree | Not built. A shard may yet fail on the patch, which is then set aside |

I had expected the gate's parts and their wake-ups to take most of the time. The two commits take more.

## What is left

- In a storm an entry is 60 to 90 ms old when a prompt gate reads it, against 12 to 30 ordinarily, and a patch pays that twice. With the fold, that alone misses the goal.
- Each survey takes a shard 40 to 60 ms, and in a storm the dealer's pass then takes up to 250.
- Busy gateways stopped for 60 to 130 ms every 3 to 6 s to collect garbage.
- Ordinarily gates read the log about 100 times a second at ten times, presumably because some of the hundreds of senders are always being hurried.
