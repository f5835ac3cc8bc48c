# A record under faults and wrong clocks, before the fixes of 0.9.0

A model-run tester ran five real machines with mixed layouts, and wrote down all that clients, the target and the pager saw. An earlier tester's checker, which imports
nothing of Galewatch, judged that. Machines, single processes and links were killed, paused, wiped, cut and slowed. Most of the time one or two wall clocks were also
wrong, from a day behind to 40 days ahead.

| code | seconds of faults | faults | batches | reads | decisions | p99 of a need |
|---|---|---|---|---|---|---|
| 0.8.0 | 400 | 34 | 10,464 | 25,877 | 4,356 | 0.9 s |
| `e05e7b54`, with an archive and a reasoner p99 of 8 s | 200 | 14 | 6,152 | 14,275 | 2,259 | 2.1 s |

Nothing acknowledged was lost, no action ran twice, and no read was stale. Both records show bug 1160. In the second, the checker also objected to the state of 25 actions (C4, K3, S6).
The four that it printed were `done` and dated 0.3 s before their true end, while two members were down and a third's clock was slow. The guarantees allow that lag.
That record was not saved, so the other 21 were not examined, and those three promises are kept only by the first.
The new bugs came from separate scenes, aimed by reading the code.

## The promises

The numbers are those of the testers' list for 0.8.0. "Kept" means that the part which was reached held, and not every clause.

| group | broken | kept | not exercised |
|---|---|---|---|
| B, the brief | 5 (bugs 2205, 2207) | 1-4, 7, 9-11 | 6, 8, 12, 13 |
| L, log and gates | 11 (2203), 15 (2205), 16 (2207) | 1-4, 6, 7, 12, 14, 17 (nothing expired early), 32 (`gate_down`, `gate_part_failing`) | 5, 8-10, 13, 18-31, 33, 34 |
| D, decisions | 2 (2202, 2207), 5 (2201), 9 (2203), 18 (2204) | 1, 3, 4, 6, 8, 10, 13-17, 25, 26 (shards changed in turn), 27 | 7, 11, 12, 19-24, 28-38 |
| R, rollbacks | 3 (2201, 2202) | 1, 4, 5, 7 | 2, 6, 8-28 |
| T, telemetry | 26 (2201) | 1, 2, 4, 6, 11, 16 | The rest |
| A, API and client | 4 (2206) | 1-3, 5, 9-12, 14, 16, 19, 26 | The rest |
| K, actuators and paging | | 1-3, 5, 6, 22, 23, 25, 26 | The rest |
| Y, receivers | | 1-3, 5, 8, 11-13 | The rest |
| S, orders and tokens | 5 (1160), 20 (2203) | 1, 4, 6, 7, 9, 10, 13, 14, 19, 31 | The rest |
| C, console and commands | | 3, 4, 10 | The rest |
| O, operations | | 3, 4, 19, 23, 27 | The rest |
| W, runbooks | 32 (1160) | 25-29, 31, 33, 38 | The rest |
| E, F, X, U, M: retractions, discovery, the runner, upgrades, real models | | | All |

The triggers of other known bugs were not staged, so "kept" does not mean that those are fixed.

At 40,000 services, 35 s floods of columns, of one-batch producers and of reads from 48 connections delayed no drain by over 3.5 s.

## Leads

- A flood of samples with ever new label sets made drains take 20 and 27 s, in two runs on a crowded host. At a steady 50,000 a second none took over 2 s. It probably has bug 2207's cause.
- After that flood and one of unlisted pods, no gate answered for three minutes. That was seen once, and in a second run the gates were still 35 s behind a minute after the flood.
- By reading, only a gate with parts raises `gate_behind`, and the default gate has none.
- By reading, discovery dates notices and node conditions by its own machine's clock, as in bug 2202.
- By reading, a client that resends one fatal order has each copy set aside, so three copies would halt the gates.
- Not tried: halted gates, entries that are set aside under load, and a record with faults at the brief's full size.
