# Checkpoints without a pause

## The problem

A checkpoint is the state at one position, and the gate encoded all of it in one call. At 400,000 services that
stopped it for a third to a half of a second, every 10 s. A heuristic put it off during bursts. All ten processes of a
cluster also began together, so they tended to write to their disks together.

Where the time went, after a storm with 15,090 cases. These are CPU times on a host at a load average of 60 to 100,
which about doubles them:

| part | ms |
|---|---|
| Cases and their ballots | 153 |
| Two columns of the table, 47 MB | 68 |
| Dossiers, and the rest of the memory | 39 |
| Cells | 32 |
| Copying the columns and the world into one buffer, and the rest | 69 |

## Options

| option | verdict |
|---|---|
| Encode on a thread | Not enough alone: msgspec holds the interpreter for a whole call, and the objects change meanwhile. |
| Fork a writer | Only its cost was measured: 30 ms to fork, and 73 to 84 ms of page faults in the next pass over the table. At 40,000 services 6 and 8 ms, which was no gain. The simulator could not run it. |
| Keep the world in a file of its own | Not built. It would save 14 of 23 MB written, but only a copy's worth of the pause, and needs a new format. |
| Put off only what never changes: the world, a copy of the columns, facts and deploys | Built first. 361 ms became 275. |
| **Put off cases, dossiers and cells too, and encode one early if it is about to change** | Chosen. 68 ms without the cells, and 27 with them. `capture.py` |

The file has the same format as before, so 0.1.0 and later releases borrow each other's checkpoints.

## The result

| the process stands still for | before | after |
|---|---|---|
| The gate, 40,000 services | 29 ms | 4 ms |
| The gate, 400,000 | 368 ms | 27 ms |
| A worker, 400,000, freshly loaded, before its cells were put off | 129 ms | 23 ms |
| The same, once every service has been deployed | 272 ms | 47 ms |

What is left is the copy of the columns, and copies of references. The encoding is no cheaper. It takes
turns with the main thread, a hundred items at a time, so a process whose checkpoints are slow takes fewer: it stands
still for at most 0.5% of the time and stores for at most 5%, down to one a minute. A gate that is over
1 s behind the log skips up to two turns, since in a storm even turns at the interpreter are too dear.

Zones now take turns, 2 s apart, so that a majority's disks should always be free. The effect of that on
acknowledgements was not measured: the host's disk was too busy with other work.

## Wrong guesses

- I first timed a gate that had just been loaded from a checkpoint: 167 ms before, and 71 after the first change. That
  looked nearly done. Its objects lay side by side. In a gate that has folded the log they are scattered, and the
  same cases took 153 ms in place of 36.
- I took the cases' bulk for traces. Ballots keep none. It is mostly field names.
- I listed the places that change a dossier by reading, and missed two. The tests' hand-driven gate found one and
  the simulator the other: both now compare each step with a capture taken before it. A missed place would write a
  wrong checkpoint under a good checksum, which is this design's price.
