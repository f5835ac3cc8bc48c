# Ten times, live

Every part had been timed alone, in replays. These are the first runs of the divided cluster. Each is a single run, with noise and churn.

## One quiet host of 32 cores

Commit `78963ea`, five machines, gauge 54 to 59 ms.

| run | shards, workers | p50, p99 s | missed | cores: mean, peak | MB a machine |
|---|---|---|---|---|---|
| Hard storm | One process each | 2.1, 4.8 | 0 of 2,209 | 6.7, 11.8 | 1,319 |
| Hard storm | 2, 2 | 1.2, 3.2 | 0 of 2,266 | 9.5, 17.9 | 2,173 |
| Twice, hard storm | 2, 3 | 3.7, ∞ | 61 of 4,235 | 20.1, 28.3 | 3,913 |
| Three times, storm | 2, 3 | 2.6, 5.5 | 0 of 3,477 | 19.6, 28.9 | 5,011 |
| Ten times, ordinary, 20 s | 3, 3 | 2.4, 6.3 | 0 of 729 scripted; the checker found one need undecided | 25.0, 28.6 | 9,875 |

Ten times starts, in 67 s. In the last three rows the host was full: each busiest thread waited for a core a fifth to nearly half of the time.

Dividing today's fleet takes a third off the storm's p99, for 42% more CPU and 65% more memory. So it stays in one process by default.

## The question for separate machines

One host cannot tell the product's limits at ten times from its own. With 15 machines of 8 cores and TLS, do ordinary traffic and a storm hold, and which thread fills first?
The replays say that they should, just: the arbiter holds 2,200 decisions a second against the storm's 1,700, and the dealer and the feeder each come near a core only in the hard storm.

## Fifteen machines

**That guess was wrong for the storm.** [Scale](../docs/scale.md#larger-fleets) has the figures. Ordinary traffic holds, at 2.8 s and 67.5 CPU-s a million events, which is about what an event costs at today's size.

| at the storm's peak | processes | cores | busiest thread | its wait for a core | largest, MB |
|---|---|---|---|---|---|
| Workers and feeders | 75 | 28.3 | 0.75 | 0.16 | 1,472 |
| Shards | 30 | 15.6 | 0.53 | 0.22 | 1,441 |
| Gateways | 30 | 11.1 | 0.38 | 0.04 | 928 |
| Dealers | 5 | 3.9 | 0.75 | 0.32 | 2,013 |
| Arbiters | 5 | 2.9 | 0.60 | 0.24 | 358 |
| Logs | 5 | 1.6 | 0.54 | 0.26 | 308 |
| Histories | 5 | 1.3 | 0.30 | 0.18 | 871 |

**The storm waited at the gateways (bug 901).** Acknowledgements took 36 s at p99, as decisions did. So most of the delay seems to come before an event is stored.
The suspect is `gateway/intake/pace.py`, from reading it. Its window is half a second of the rate lately folded, so it shrinks to its floor once a pass through gates and feeders takes over half a second, and that floor is today's fleet's.
But the burst was spread over several times its length, and dealers and feeders took up to 0.75 of a core even so. A wider window would probably fill them next.

**Ordinary traffic already takes 40 cores,** and the dealer 0.69 of one. So the fixed cost of passes and patches matters more than events. Sixty workers are probably too many for it.

**Memory does not divide as the replays said.** A shard of six takes 1.1 to 1.4 GB, a gateway 0.9 and the history 0.9. A zone takes 23 GB, against a goal of 8. Members run two gateways that get no traffic.

**One decision was disputed.** With seed 5201 the gate dismissed the rollback of `s-64937` as a look-alike, and the checker objected. [The gate was right](bug-902-a-patch-overtakes-bad-samples.md).

The checker took over three minutes for the storm, on 8 cores.

## The first start (bug 903)

The first cluster was not ready after three minutes. Its feeders did not answer, and workers went from one to the next. Two more starts without the changes below took 109 and 85 s, so it depends on timing.

From the logs and the code, each machine begins with one worker, which opens half of the fleet. The machine then grows to six, and the feeder hands the services over one by one, in Python, while it answers nobody.
Now a worker whose share would change by over 5,000 services opens a new one, and a feeder rests between openings. With that, 15 machines on one host were ready in 90 s. I could not make that host fail without it, so the cause is not proved.

Most of a first start is the inventory. Each gate folds it in one process, finds that it needs shards, and folds it again.

## Today's fleet got slower in a storm (bug 900)

The hard storm's three seeds took 4.2, 4.9 and 4.4 s at p99 before the cut, and 7.3, 6.8 and 5.6 s after it, on another host of the same type. Another seed took 4.8 s at `78963ea`.
The gate's thread was already full, so a little more cost makes much more delay. Races put the cut at 5% more in a storm, the new conditions at 7 to 26% of the fold, and outcomes at 2 to 7% of a decision. Nothing was bisected.
The checker also requires 6% fewer actions of those seeds. [Its changed rules are not the cause](fewer-required-actions.md).

## The second question for separate machines

Replays leave out sockets and wake-ups, and put the dealer at half of what it took live. One host is full before a storm at ten times begins. So, on 15 machines:
with the gateways' window eight times as wide, which thread fills first, and where does each kind of process spend its time? Does the first start now succeed?

One storm, at `0ae629ce` with seed 6101. The start took 94 s. The run collapsed, and I gave the machines back before its check had ended, so it has no times to decision.

| one member, in cores | ordinary | seconds 14 to 20, in the storm | from second 24 |
|---|---|---|---|
| Dealer | 0.67 | 0.85 | 1.00 |
| Feeder | 0.43 | 0.73 | 0.82 |
| Six shards | 1.8 | 2.8 | 0.4 |
| Arbiter | 0.15 | 0.32 | 0.03 to 0.4 |

**A wider window made it worse.** The dealer filled, and then passed on less and less, while its shards idled. The profiles end just as that begins. They suggest a circle:
gateways learn new names from the dealer, so its lag makes their frames stale, and each stale row ran Python in the gateway, the dealer and the feeder.

Three more costs were in no replay. A seal fell in mid-storm, and took over a third of the shards' samples. The dealer spent a ninth of its time telling gateways the same new names.
And one growth of the catalog took every gateway 2 to 4 s.

Bug 900 is real. Run alternately on one quiet host, `8ab0d52` took 5.1, 5.3 and 4.3 s at p99, and `0ae629ce` 8.2, 6.7 and 5.5. Calls an action were 10 to 14, and 19 to 21.

## From 36 s to 3

Each part was then reworked by itself, and 15 machines ran the plain storm after each batch of changes. The question each time was which limit had come next.
The machines differed from run to run, and many changes lie between two rows, so no row gives one change's gain. The parts' own entries do.

| commit | gauge, ms | p50, p99 s | events' acknowledgement, p99 s | GB a zone | what held it back |
|---|---|---|---|---|---|
| `ed918e7` | 65 | 8.5, 35.6 | 36 | 24 | The gateways' window, and behind it the circle of stale names |
| `32e84ded`, with profilers | 107 | 3.8, 9.8 | 7.0 | 15.5 | The new window closed on pauses that were no queue. A growth of the catalog resized every machine's workers in mid-run |
| `c2f9bb14`, with profilers | 103 | 2.4, 5.1 | 2.2 | 11.2 | Members used 7.3 of their 8 cores. Senders that were behind multiplied the rounds |
| `aa3ec0a0` | 72 and 77 | 1.8, 3.4 and 1.6, 3.1 | 0.49 and 0.41 | 10.3 and 10.6 | All 6 million events a second got in. A patch took 0.2 to 0.5 s |

**The hard storm does not hold.** It kept up for six seconds. Then the arbiters reached a whole core, and stayed there for about 14 s while gateways let in as little as a tenth of the load.
So the arbiter is what gives out next, although its replays had just kept up. Throttling events does not relieve it, since its work is on the needs that are already open.
The remedy on paper is to decide single targets in several processes, behind `Commons.ask`. It is not built.

**Two runs were void.** The second load machine missed its start, so the cluster got half of the load. I first took that storm for a success, and only the checker's refusal of the record showed it.

The checker took 175 s for a storm and 217 s for the hard storm, on 8 cores.
