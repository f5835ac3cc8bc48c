# The round is the log's only clock

**The problem.** Each arrival started a sync and a fan-out, about 150 a second, and gates and feeders slept 25 ms between reads to protect themselves from that.
Requests then had to hurry the gate, and gates polled the ledger for marks. Since [the gate decides at a round's end](rounds-in-the-gate.md), one clock can do all of it.

Every figure is from four cores of a shared virtual machine, at a load average of 25 to 90, which moves times twofold. Most are single runs. Trust the counts first.

## The rule

It is in `log/raft/write_batcher.py`, inside the core, so the simulator drives it and checks that no round stays open. The old door was in the server, where the log's own simulation never saw it.

## What each change gains by itself

| change | before | after | measured by |
|---|---|---|---|
| One sync and fan-out a round, and readers that do not sleep | 1.02, 0.97 cores | 0.49, 0.48 | Five log processes at 400 writes/s, old and new side by side (`experiments/log_rounds/measure.py`) |
| … its cost: an acknowledgement, p50; p99 | 6.6; 18 to 24 ms | 20; 35 to 40 ms | The same |
| Every gate marks a patch unasked | 128 ms at p50 | 56 to 68 | A patch's answer, `bench ordinary`. The first run was at scale 0.3 and the others at 0.2, so this overstates it |
| One heartbeat for reads between rounds, sent to a majority only | 405 heartbeats and replies/s | 273 | Counted in the leader, with 85 reads/s |
| The hedge at 15 ms, not 6 | 104 syncs/s in followers | 88 | The same run |
| Eager claims and marks | See below | | |

Only the gate that was asked for a patch's answer knew that marks were wanted, and three times in five it was in reserve, and waited first. The log's entries showed it: marks came 100 ms after patches.

## The length of a round

`galewatch bench ordinary --scale 0.2 --duration 12`, with an instant reasoner. CPU is in cores, for five machines. Times are p50 / p99.

| round | log | gate | workers | events' ack, ms | patches' ack, ms | decision, s |
|---|---|---|---|---|---|---|
| 0.7.0 | 0.75 | 0.76 | 0.48 | 9 / 47 | 113 / 326 | 0.09 / 0.19 |
| 12 ms | 0.76 | 1.05 | 0.62 | 22 / 104 | 60 / 258 | 0.09 / 0.13 |
| **25 ms** | 0.49 | 0.74 | 0.44 | 24 / 53 | 56 / 157 | 0.08 / 0.11 |
| 40 ms | 0.43 | 0.63 | 0.37 | 32 / 77 | 85 / 185 | 0.11 / 0.19 |
| 50 ms | 0.38 | 0.54 | 0.34 | 41 / 71 | 105 / 234 | 0.13 / 0.16 |

Four more runs at 25 ms had the log at 0.54 to 0.57, or 0.62 at scale 0.3, and events' p99 at 65, 67, 98 and 124 ms. One had a decision of 0.59 s, which I did not explain.
50 ms would save 0.4 of a core in all, but leaves no room under the 75 ms that an acknowledgement may take.

## Longer rounds when the gates fall behind: no help

`bench hard-storm --scale 0.2 --duration 21`, which fills the four cores at its peak. The paced leader took a quarter of the last confirmation's age, from 25 to 60 ms.

| round | log | gate | events' p99, ms | patches' p99, s | decision, s |
|---|---|---|---|---|---|
| 0.7.0 | 0.74 | 1.06 | 190 | 11.0 | 2.70 / 5.76 |
| **25 ms** | 0.49, 0.57 | 1.01, 1.11 | 131, 174 | 2.0, 4.9 | 0.37 / 0.59, 0.89 / 1.71 |
| Paced | 0.53, 0.53 | 1.11, 1.09 | 171, 205 | 3.6, 5.8 | 0.54 / 1.18, 0.89 / 1.59 |
| 50 ms | 0.44 | 1.03 | 233 | 6.0 | 0.93 / 1.70 |

I had expected it to help. But a gate that is behind already reads several rounds in one pass, so only the steps are saved, and every sender that waits for answers is slowed.
It is not built. The gain over 0.7.0 includes the other changes to the gate and the workers up to then. Shards that meet at each round may change the answer.

## A client that waits for each answer

Rounds would hold it to 40 requests a second, and to 20 patches. The leader cannot tell it from a busy gateway, so the gateway tells the leader (`gateway/intake/serial_senders.py`).
A sender on a schedule may come just after each answer by chance, so a wrong guess doubles the proof that is needed.
Hurried events are synced at once but leave their round open, or one such client would make every gate and worker run 250 passes a second. I did not measure that alternative.

| requests/s (`experiments/log_rounds/sequential.py`) | events | patches | reads |
|---|---|---|---|
| Quiet: before; after | 178; 160 | 32; 64 | 384; 409 |
| Beside 100 requests/s: before; after | 147; 124 | 13; 50 | 88; 125 |

That was before reads were thinned to two turns a round, after which a run on a busier host gave 123, 47 and 280 when quiet, and 121, 48 and 75 beside the load. A client that takes over 10 ms between requests is not hurried, and gets at most 40 a second.

## An action waits for five rounds

Events, votes, marks, the claim and its marks each wait for one. So claims, and marks that release a decision, are *eager*: they start a round while there are under 20 a second.
By remote write at the Today row, from the sample to the webhook, with five incidents a second:

| | min / p50 / p99, s | acks' p99, ms | log; gate, CPU-s |
|---|---|---|---|
| 0.7.0 | 0.12 / 0.21 / 0.32 | 56 | 45; 55 |
| … again | 0.12 / 0.20 / 0.35 | 71 | 47; 52 |
| Rounds alone | 0.16 / 0.23 / 0.45 | 104 | 39; 61 |
| Eager, and an executor that skips its pause while a check waits | 0.09 / 0.14 / 0.27 | 74 | 39; 58 |
| **Eager** | 0.07 / 0.12 / 0.22 | 56 | 35; 61 |
| … again, on a host twice as busy | 0.09 / 0.15 / 0.29 | 80 | 40; 69 |

The gates cost more here than in 0.7.0. The likely cause is that they pass once a round, where they used to sleep 25 ms after each pass, but I did not isolate it.

Skipping the executor's pause failed: it spins when a gate answers at once without advancing. An existing test hung on it, and it was taken out.

## What is left

The log is still far above its floor. `benchmarks/skeleton.py` pays 1.3 ms for a round on a quiet host, and this pays about 5.5 ms on a busy one, going by the rows for 25 and 50 ms.
Over half of the log's CPU is not in rounds at all. In the leader at scale 0.2, each second had 167 writes, 85 reads, 47 beats, 30 questions about status, and 365 wake-ups of about 0.5 ms each.
The profile is flat: three tenths is in the kernel, and no function of Raft has over 4% by itself. The next steps would be a reader's subscription in place of one call a round
(42 of a spare follower's 145 wake-ups), and gateways that send just before the door opens.
