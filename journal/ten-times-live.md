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
