# A gate's parts on any machine of its zone

**The problem.** In the last storm at ten times, on 15 machines of 8 cores, the members were full while the other machines were 40% idle. A gate's processes were its children, joined by socket pairs, so they could run nowhere else.
Small and large gates also ran different code: two followers, two query routers, and an arbiter that was called directly in one and blocked on pipes in the other. Deciders would have needed a third of each.

Figures are CPU time, from replays of a recorded hard storm (tiled where it says four times), on a shared host at load averages of 40 to 90. Only the section on real machines is from a cluster.

## One path

Shards, deciders and the commons are state machines that never block (`gate/transport.py`). One table says which roles talk, and in what types (`gate/parts/assembly.py`). The queue in one process, the channels between processes and the test's shuffling carrier are all built from it.
So the deciders, which were written at the same time, ran as processes without a line of plumbing of their own.

The history drives one `Pipeline`: passes and requests go in, in order, and progress comes out. A seal is now a request in both, where the small gate used to capture itself in the middle of its follower.

| Change, by itself | Measure | Before | After |
|---|---|---|---|
| The arbiter behind the queue, in one process | Storm, ms a second, raced twice | 790 and 574 | 790 and 573 |
| | Ordinary load | 138 and 101 | 137 and 103 |
| | Peak MB | 393 | 392 |
| One follower and one router, in five real gates at half of today's size, run in turns | Gates' cores | 0.55 and 0.52 | 0.57 and 0.56 |
| | The same, as a share of the cluster's | 0.342 and 0.335 | 0.337 and 0.346 |
| | Largest gate, MB | 222 and 225 | 229 and 228 |

The host's load moved every process's cost by more than the second change did, so that run cannot show a difference under about 5%. Of the 5 MB, one was an import that a small gate no longer makes.
That first change moved the sections of a checkpoint into another order. A new cluster's first mark holds a blank checkpoint, so its marks differed, though no section and no decision did.

**One difference stays.** The plan was to delete `LocalShard`, which shares the dealer's `World`, and to give a small gate one slice of everything. That was built and raced, with no encoding:

| One process, at today's size | Ordinary, ms a second | Storm | Peak MB |
|---|---|---|---|
| The shard shares the world | 106 | 530 | 230 |
| The shard has a slice of everything | 120 | 581 | 262 |

Each patch is then applied twice, and the fleet is held twice. That is 10 to 13% more CPU and 14% more memory, which a small cluster must not pay. The plan had assumed a dealer with no `World`, and the dealer kept one. So `LocalShard` stays, at 35 lines, and so does a small worker's `WholeStream`, for the same reason.

## Between machines

| Question | Chosen | Instead of |
|---|---|---|
| Who starts a part | The supervisor of its machine, on the member too, so there is one way | A gate process on every machine, which would cost each small machine 60 to 100 MB |
| Ports | One for each machine. The dialler names a process, and the supervisor hands it the socket before TLS begins | A port for each part, which does not fit a machine's 20. Or relaying through the member, whose cores are what is short |
| The stream | `wire/channel.py`: TLS in memory, over a socket that is polled | `asyncio` streams, which a dealer cannot use while it waits for a verdict in the middle of a pass |
| A remote part's seal files | It compresses and hashes them, and the member stores them | Files on its own disk. A vote for a seal would no longer say that one disk has all of it, and backups, repair and the archive rely on that |
| Progress | A heartbeat four times a second | Shared memory, which ends at the machine |
| When a machine is lost | Its supervisor and all its parts are silent for four looks of a second | `TCP_USER_TIMEOUT`, which also fires on a sound receiver that is in a long step. Or the parts' silence alone, for the same reason |

The rivals in the last column were reasoned about, and not built.

Placement uses no measurement. It adds up what each process needs in a hard storm, from the fleet's size, and gives each shard to the machine that would then be least busy (`pipeline/placement.py`). Measured load would move shards in the middle of storms, when a move costs the most.
At ten times on three machines of 8 cores, that first put 4 and 3 shards on the two other machines, and left the member its dealer, 3 deciders and the commons. The run below showed the member's cost to be overestimated, so it now takes one of those shards.

### What the network costs the dealer

The dealer sends its shards 25 bytes an event, or 59 MB a second in a storm at four times. That is 150 MB a second at ten times, and the dealer's thread is then about three quarters full without it.

| Change, by itself | Cost to the dealer's thread | At ten times |
|---|---|---|
| Plain TCP | 0.23 to 0.28 ms a MB | 4% of a core |
| TLS, encrypted as it is sent | 0.89 ms a MB | 13% |
| TLS, with messages over 128 kB encrypted on the channel's helper thread (kept) | 0.05 ms a MB, and 0.78 on the helper | 1% |
| Rows compacted, as for far workers (on that thread: not kept) | 56 ms a second more at four times, for half the bytes | 14% |

The helper's figure is from a benchmark in which nothing else wanted the interpreter, so it leaves out the cost of handing that over.
A dealer that is behind also unpacks its next pass on a thread, as a small gate always did. That can take at most the 14% of its work that unpacking is, and was not measured by itself.

## On real machines

A hard storm at ten times then ran on 15 and on 25 virtual machines of 8 cores, with TLS. Their hosts stole 0.2 to 3.5 cores from each, and their links are tunnels that use the machines' own cores. The layout was as planned.

| In the burst | A member | Another machine, of 15 |
|---|---|---|
| Cores, with the kernel's | About 4.4, where placement had assumed 6.5 | 3.3 to 5.7, where it had assumed 5.8 to 6.4 |
| The dealer's thread, and the feeder's | 0.5 to 0.7 and 0.4 to 0.75, which with stolen time is full | |
| Sent, MB a second | 390 to 610, while it wrote 50 to its log | |

**The guess that the dealer's thread would last to 13 times was wrong.** On 25 machines it and the feeder's were full at about 3 million events a second, half of the burst. Those cores are slower, and a replay pays nothing to the kernel.

What was done about it: only routing a row needs the `World`. In a pass of 40,000 rows or more, the rest now runs on other threads, in both the dealer and the feeder: splitting rows by reader, compacting and encoding (`RoutedRows`, in `evidence/frames/dealing.py`).

| Change, by itself, on passes of 89,000 rows for 7 shards | Before | After |
|---|---|---|
| The dealer's thread, routing and sending, ns a row | 45 | 36 |
| All its threads | 45 | 75 |
| Bytes for each row that is sent | 24 | 11 |

That test's frames did not fit its world, so it routed too many rows as facts, in Python. That inflates both columns alike, and so trust only the differences. The feeder's thread also stops compacting, which was 15 ns a row.
The feeder had never shortened the interpreter's switch interval, so the thread that unpacks its frames waited up to 5 ms at each step. It does now. **None of this has been timed on real machines.**
Compacting a pass's pieces on three threads while the feeder waited was tried first. It took 11 to 15 ns a row against 15, for 60 to 80% more CPU, at a load average of 100, and was dropped.

The feeder's thread still encrypts all that it sends, since workers pull by ordinary calls. A `Channel` would take that off it.

## One dealer for a zone, or one on every machine

This is the dealer's thread with 7 shards, at four times, in ms a second:

| Work | Ordinary | Storm | With a dealer on each of M machines |
|---|---|---|---|
| Unpacking frames | 8.8 | 43.0 | Every dealer does all of it |
| Routing rows | 9.1 | 46.6 | All |
| Applying patches to the `World` | 22.4 | 60.7 | All |
| Reading records, votes, the roster, and the deciders' commands | 35.6 | 93.0 | Most |
| Cutting patches, splitting rows, encoding | 11.1 | 57.2 | Divided by M |
| **All** | 87 | 301 | 78 and 255 on each of five |

| Bytes, in a storm at four times | MB a second |
|---|---|
| The log's entries (tiled, and so compressed better than real ones, which would be 16) | 10 |
| The dealer to all its shards | 59 |
| Shards to the deciding parts | 2.3 |
| The commons to the history | 3.5 |

So a dealer on every machine would **not relieve the dealer's thread**: four fifths of its work is needed whichever shards it feeds. That thread fills at the same size either way, and M dealers would cost M times the CPU and M copies of the `World`.
What it would relieve is **the member's link**. The member would send M − 1 copies of the log in place of the dealt rows, which is fewer bytes while M is under five, and far fewer if machines pass the log on. The feeder sends the workers about as much again, and repeats the same unpacking, routing and patches. Joining those two saves more than dividing either.

With real frames of 8 bytes an event and compacted rows of 11, one copy of the log for each of four machines is no fewer bytes than the shards' and the workers' rows together.

The way on is to make the first two rows of that table divide, so that the member never opens most frames:

1. A gateway already knows each series' number, and so its partition and its group. It sorts a frame's plain rows into pieces by partition, and keeps the rest (strays, facts, deploy notices and `up`) in one piece of their own.
2. The dealer passes plain pieces on as stored, each to its one shard. It opens only that last piece.
3. The hard case is a frame that a patch has overtaken, whose numbers may now stand for other subjects. Under churn that is nearly every frame. A shard can resolve the rows of its own services from its slice, but a number that was freed and given to another partition's subject needs the dealer. Numbers are freed only at an epoch, so the dealer could open whole just those frames that are older than the last epoch.

That changes the stored frame, so it needs a release in which the earlier one no longer reads the log. It was not built. Workers are dealt to by group, and would need the same, or groups that are unions of partitions.
These figures are from before the dealer took a round's patches in one loop.

## The design in outline

The manual leaves these details out. They describe 0.10.0.

A small gate is one process, whose parts pass their messages through a queue, unencoded. Its one shard also reads the dealer's inventory, and so needs no copy. Once the fleet [outgrows that](../docs/operations.md#processes-and-layouts), each part gets a process.
The history and the dealer stay on the member. The deciders and the commons share one machine. An only decider shares the commons' process too (`gate/parts/arbiter.py`). Several poll for the commons' messages while their gate is late, as it does for theirs, so that slow wake-ups cannot keep it late. Shards run on any machine of the zone (`gate/pipeline/placement.py`). Every layout gives the same marks and seals, so zones may differ.

The member asks each machine's supervisor to start and watch its parts. A connection to port +8 names a process, and the supervisor hands the socket to it, so messages go directly from part to part. A part on another machine reads and writes its share of a seal through the member, and keeps nothing on its own disk.
At most 16 passes over the log are under way at once, which bounds every queue between the parts.

A shard is a function of its seal and of the dealer's messages since, and the dealer keeps those. The frames that they name are in the log. So when a shard or its machine dies, a new process replays them, and the other parts skip what they have heard already (`gate/pipeline/replay.py`). If any other part fails, the whole gate starts over.
