# Where the time goes, before the redesign

## The questions for separate machines

One host of 32 cores is full before a storm at ten times begins, so it cannot say which of the product's parts makes others wait.

1. At the brief's size on five machines of 4 cores, and at ten times on fifteen of 8: how long does each phase of a decision take, what do the machines do meanwhile, and why are the last ones last?
2. Do `--meet` and `--read-back` work between real machines, and how long does the sliced check of ten times take?
3. Can one machine of 8 cores send a sixth of a hundred times on schedule?

## The runs

They ran the code of `19cd460a`, which is 0.9.0 with about half of this release's fixes and no speed work. The machines were virtual, with TLS and a round trip of 3 ms, and their traffic passed through tunnels that use their cores.
**They were slow and uneven.** Their gauges were 49 to 153 ms, where ordinary cores take up to 70, and the hypervisor took 2 to 18% of their time, and half of one machine's.
The seeds were 10102 at the brief's size and 10101 at ten times. Each column is one run, and the two hard storms at the brief's size are the same seed twice. `benchmarks/hops.py` and `benchmarks/scale/machine_time.py` gave the figures.

**The limit** of a hard storm's p99 is 2.16 s. Of that, 2.14 s is the reasoner's own time under today's schedule of votes, measured on 0.9.0 with the real gate and replicas on virtual time and an instant log.
The rest is four commits (the sample, the vote, the marks and the read), each a round trip and a sync. The ordinary load's limit was not measured, and is taken to be the same.
The limit of CPU is 1.9 s for a million events, which a Python skeleton takes to replicate and fold them five times ([roofline](roofline.md)).

## The table

Times are in seconds. A phase's cell gives its median, its 90th percentile, and its mean among the slowest 1% of decisions. The phases are of the actions that a sample made right.

| | brief's size, hard storm | the same again | ten times, ordinary | ten times, hard storm |
|---|---|---|---|---|
| Machines | 5 of 4 cores | 5 of 4 cores | 15 of 8 cores | 15 of 8 cores |
| Required actions; missed; later than 15 s | 2,741; 0; 0 | 2,802; 0; 0 | 3,942; 0; 0 | 20,209; 4; 2.2% |
| **Time to decision: p50; p99; the last** | 1.40; **4.01**; 12.6 | 1.11; **3.09**; 4.8 | 1.01; **2.90**; 5.4 | 9.67; **16.2**; never |
| p99 over the limit of 2.16 | 1.9 | 1.4 | 1.3 | 7.5 |
| CPU-s a million events; over the limit | 33; 18 | 33; 17 | 47; 25 | 26; 14 |
| Acknowledgements' p99: events; changes | 0.44; 2.2 | 0.15; 0.98 | 0.56; 15.6 | 20.6; 24.8 |
| 1. The last sample, into the log | 0.06; 0.30; 0.13 | 0.07; 0.12; 0.09 | 0.12; 0.22; 0.14 | **1.70; 7.45; 13.8** |
| 2. Until the deciding call's prefix | 0; 0.04; **1.77** | 0; 0; 0.20 | 0; 0.04; 0.21 | 0; 0.10; 0.21 |
| 3. What is left of that call | 0.96; 1.82; 3.25 | 0.82; 1.64; 2.70 | 0.56; 1.41; 2.48 | 1.01; 2.18; 2.03 |
| 4. Its worker's lag, and its vote's way | 0.25; 0.54; 0.28 | 0.22; 0.44; 0.45 | 0.18; 0.33; 0.35 | 0.77; 1.44; 0.67 |
| 5. From that vote to the decision | 0; 0.12; 0 | 0; 0.12; 0 | 0; 0.28; 0 | 0; 0.40; 0.05 |
| 6. Gates, marks, and the way to a client | 0.17; 0.28; 0.11 | 0.15; 0.22; 0.12 | 0.21; 0.32; 0.28 | **3.39; 7.01**; 0.30 |
| Workers have reported on a moment of the log: half; 90%; the last | 0.21; 61; 61 | 0.20; 0.46; 0.46 | 0.29; 0.57; 0.85 | 1.30; 40; 40 |
| Gateways have served a decision: half; 90%; the last | 0.26; 0.66; 0.66 | 0.19; 0.81; 0.81 | 0.25; 0.31; 0.31 | 6.1; 8.5; 8.5 |
| Members' cores: computing; kernel and sending; on disk; taken by the hypervisor; idle, % | 39; 12; 1; 16; 31 | 44; 10; 1; 6; 39 | 25; 7; 1; 14; 52 | 57; 11; 1; 16; 16 |
| Other machines' cores, likewise | | | 17; 7; 0; 12; 63 | 36; 10; 0; 14; 40 |
| The busiest kind of thread: running; waiting for a core, on average | Gate, 0.66; 0.09 | Gate, 0.73; 0.06 | Dealer, 0.36; 0.04 | Arbiter, 0.54; 0.13, and after the burst **0.84**, at most 0.97 |
| The most that one machine sent, MB/s; its disk's busy share | 50; 0.23 | 51; 0.11 | 93; 0.28 | **486**; 0.37 |

The rows on workers and gateways are medians over the storm and the ten seconds after it. Five gateways were watched. The rows on cores cover the burst's ten seconds, or the whole ordinary run, and were read from the kernel's counters.

## Why the last ones were last

- **At the brief's size, a slower machine and a second call.** The hypervisor took half of n1's cores in the first run. Its gate fell behind in the storm, started over from a seal, and its worker cast no vote for 70 s.
  The four replicas that were left split more often, so the slowest decisions waited 1.8 s for a second call to start. In the second run n1 lost less, and was the last worker 64% of the time. In both runs all 23 of the slowest 1% were rollbacks, which have only five replicas.
- **At ten times, ordinarily, waiting for others.** No thread was over half full, and the members were half idle. Yet each hop took twice as long as it does on one host at a fifth of the brief's size.
  A change took 15.6 s at p99, because each of the load's lanes sends four a second and awaits each answer, so they queue once an answer takes a quarter of a second.
- **At ten times, in the storm, more work than one thread can do.** The arbiter fills after the burst, and decisions reach clients 3 to 7 s after their log time. Gateways then hold back the senders, so the slowest decisions spend 14 s before their sample is even stored.
  One machine's workers, which had lost a third of their cores to the hypervisor, stayed 40 s behind.

## What follows

1. The arbiter's thread is the first limit, and holding back events does not relieve it. It only moves the wait to where the promise of freshness cannot see it.
2. One member sent 93 MB/s ordinarily and 486 in the burst. It is presumably the leader, though that was not checked. At a hundred times that would be 930 MB/s before any burst, so the log must be relayed, or its entries made smaller.
3. Patches wait for a whole pass through the gates. Their answer must not, or senders must be able to keep several in flight.
4. A starved gate that starts over takes its zone's votes away for a minute. That costs the whole cluster a second of p99.
5. Ordinarily the machines mostly wait, so the hops' timers and queues matter more than CPU. In a storm they are busy, so each must be given less to do.

## What went wrong in these runs

- The check of the hard storm at ten times reported 272 inadmissible rollbacks. That commit's checker already held back a series whose sender is catching up, and its gate did not yet. The two that I traced came after their senders had fallen 20 s behind. The slice that held those two has no violation among its 3,001 actions once the checker leaves that rule out. The other eleven slices were not judged again.
  With that rule in the gate, an overloaded cluster that holds its senders back for over 15 s also holds back their needs, so this storm would now be later still.
- The harness had three faults that one host had not shown. [Its entry](a-harness-for-a-hundred-times.md#what-separate-machines-showed) has them, and the answers to the other two questions.
