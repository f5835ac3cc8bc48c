# Founding a large fleet, and the steps that grow with it

## The problem

The first inventory was one entry. At the Target it is 629 MB of JSON, and the limit was 256 MiB. Even within the limit, every process would have decoded it in one step of about 50 s, and kept much of that memory.

## The options

| option | why not, or why |
|---|---|
| Raise the limit | The benchmark's fleet would just fit an entry, and one with labels would not. The step stays |
| Log pieces, and apply them together | It removes the limit, and keeps the step |
| Ordinary patches first, and the policy last | It needs no new state. But evidence would meet the fleet by an edit of the policy, and not as targets that join, which are other rules |
| The policy first, and then ordinary patches | Hosts are shared out among the groups that exist when they join, so all would go to one. The catalog would grow 20 times, and each signal would have 20 blocks for ever |
| **The policy and the room first, then pieces, and the founding last** | Chosen |

The first record brings the number of slots and the list of groups. The pieces are patches of 60,000 subjects, each numbered as a producer's, so any member may repeat them or finish what another began.
The code that applied a first inventory by columns now takes each piece. By items, the dealer would have needed over five minutes. The configuration's version stays 0 until the last record, so no gateway takes a request and no worker joins before it.
Gateways are told no names until then, since each piece would have made them fetch the whole catalog again.

## The steps, measured

These are CPU seconds and resident memory, from `benchmarks/scale/large_fleet.py`, with nobody at the other end. The gauge was 55 to 63 ms, and the load average 20 to 45. On real processes, 1.5 times was founded in pieces and then passed the checker. At three times the founder was killed after its third piece, and another member had finished 19 s later.

| | 10 times | 100 times |
|---|---|---|
| The founder reads the file | 3.0 s, 0.6 GB | 39 s, 4.3 GB |
| Records; their bytes | 12; 12 MB | 90; 137 MB |
| A dealer folds them all; the longest | 9.3 s; 1.3 s | 148 s; 3.3 s |
| That dealer's memory afterwards | 0.51 GB | 3.2 GB |
| A dealer restarts: its world; 32 shards' slices; the arbiter's summary | 1.0; 1.8; 1.4 s | 10; 21; 19 s |
| A feeder starts | 1.3 s, 0.45 GB | 13 s, 3.3 GB |
| A gateway loads the names | 0.6 s, 0.24 GB | 6.1 s, 1.5 GB |

Four steps were then shortened, or paid for a limit. Each figure is of one run at 100 times.

| seconds | before | after | by |
|---|---|---|---|
| A seal's pause; its work on another thread | 0.73; 2.9 | 0.33; 2.7 | Copying each column once, and sorting later. The second run also had huge pages |
| The feeder's pause when a worker opens | 1.8 | 0.7 | Listing the graph's names on another thread |
| An epoch in the dealer, without its messages | 1.5 | 2.0 | Compressing its catalog |
| An epoch in the feeder | As in the dealer | 0.6 | Not encoding a catalog that it never stored |

Streaming costs time: ten times took about 5 s as one entry. Earlier estimates of memory at 100 times were 6 GB for the dealer and 4.3 for a gateway. They were extrapolated from whole processes, so the difference is no measured gain. A world is no smaller than it was.

## Limits that did not follow the fleet

Each was found by reading, with the Target's rates in mind. None showed at ten times.

| limit | at the Target | now |
|---|---|---|
| 30 million series | The first growth is refused | That, or 8 for each slot |
| A gate keeps 8,192 answers | An answer is gone after 0.8 s | Also all of the last 10 s |
| A feed closes at 50,000 edits | That is 5 s, and a feeder takes 13 to load. It could never have started | Edits count after 90 s |
| Names are kept for 100,000 changes | A gateway that is 2 s behind reloads everything, which takes 6 | One change for every 8 series |
| An epoch's last catalog is JSON | About 320 MB, and a message may have 256 | It is compressed |
| A policy is tried on a gate for the whole fleet | About 25 GB | On 100,000 services, and those that a patch names |
| A seal encodes labels at once | With four labels a service, the pause at ten times was 0.20 s | 0.04 to 0.06 s |

The rations already grew with the fleet.

## What stands in the way now

[Packed names](packed-names.md) and [snapshots by an undo log](snapshots-by-undo-log.md) have since changed much of this, and say what is left.

- **The dealer and the feeder still hold every description,** and every name as a Python string. At ten times, of 340 MB, names and their dictionary are 100, the tables of series 60, and the rest is 64-bit columns. No one change halves it.
  Each gateway has its own names, and the dealer and the feeder are two programs.
- **A seal stops the dealer for a third of a second at the Target,** and then competes for the interpreter for three. A forked child would avoid the pause, but by my estimate the parent's page faults would cost more.
  The way on is for shards to seal the descriptions, which they already hold, and for the dealer to keep only numbers.
- **An epoch frees two million slots at once,** about every five minutes at the Target, in the dealer and then in the feeder. It also stores a catalog that is never deleted. Freeing a few slots each round needs another way to read old frames.
- The feeder stops to cut a slice and copy the graph for each worker that opens, and rebuilds its table of readers whenever groups move.
- `GET` and `PUT` of the whole inventory, and counting what a selector matches, still take time and memory for the whole fleet.

## Time that the start lost (bug 3373)

At 100 times the first start took 6 to 8 minutes, of which reading and folding the inventory explain about three. These causes came from those runs' logs and from reading. Each has a test that fails without its fix, and none was timed at size.

| what | cause | now |
|---|---|---|
| A slow gate started over from a seal several times | It compares its pace with how long its last load took, and at a first start that was 0 s. Each seal of half an inventory thus looked free | Nothing is sealed until the last piece is in. A load is reckoned at 1 µs a series or more, which is 40 s at that size |
| Shards and workers read the log in the first seconds of load | A machine with only workers started its cache when the first frame was refused | A worker starts it before it loads |
| A founder whose first call to the log or its gate failed lost its turn | It waited for five turns, of 127 s each at that size, so the next member began after one. Found by reading | It tries again after 1.5 s |

The feeder's pause for a worker's opening is now less than I had thought: 14 ms of CPU at five times, or about 0.3 s at a hundred. A quarter of it went to widening two tables to 64 bits before looking for a bit, and is gone.
The founder's and the dealer's profiles are flat. The largest single item is a second parse of the file, to refuse repeated keys, at about a fifth of the founder's time. It was left.
