# Seals in place of checkpoints

## The problem

A gate trusted its own checkpoint file. A backup that copied `log/` before `gate/` gave it a state from a future that
the log no longer had: it skipped a stop, and served a decision with no evidence. The decisions were in SQLite, which
a restart on a full disk deleted and in which one flipped bit served rows of another table. What was lost was made
again by folding the log from its first entry, which needs every old version of the rules, and the archive.

## Options

| option | verdict |
|---|---|
| Keep checkpoints, check that the log holds the entry that each names, and add seals now and then | The plan. Not built: it is two mechanisms that save the same state, and the check needs an entry that may be archived |
| **Seal as often as checkpoints were taken, and keep nothing else** | Chosen. A file is loaded only because the log names its hash, so there is nothing to check |
| A chunk of history for each seal | Not built: 8,640 files a day, which would need merging |
| **Chunks of 1,024 rows, with the remainder inside the snapshot** | Chosen. Chunks depend on the log alone, so all members make the same files |
| Move chunks to the archive, as segments are | Rejected: at 132 bytes a decision they fit anywhere, and then no read needs the archive |

The price is that all five gates capture at the same entry, where zones used to take turns, and that the snapshot must be
the same bytes everywhere. At 10,000 services a capture stops the gate for 4 ms. Then a thread spends 7 ms encoding, 5 ms
hashing and 25 ms compressing 7.8 MB to 3.3 MB. Loading takes 137 ms.

## How often

At first every 10 s. At Northgale a snapshot is 13 MB, because four recent samples of each series do not compress, so
that wrote 1.3 MB/s beside the log's 0.4, and took a tenth of the gate's CPU. Yet replaying 10 s of an ordinary log takes
0.3 s. Now a period opens with a seal only if it is the third since the last, or the log has been busy. "Busy" is counted from
the entries, so all gates agree. My first weights took workers' routine reports for a storm, and sealed every period.

Holding whole snapshots in memory, to write or scrub them, kept each gate at 280 to 289 MB in a storm. Passing them
through in pieces of 256 kB gave 194 to 201. That run also had shorter passes, and the first had fallen behind.

## A backup is never taken at one instant

With only the newest snapshot kept, a log that was copied 20 s before `seals/` names a file that is gone. So the ledger
keeps two seals at each of four spacings, and a gate falls back through them, and last to the first entry if the rules
never changed. A test checks that a disk that is newer by Δ shares a seal with the log that is at most 32 Δ old.
This departs from "nothing replays across a seal": nothing replays across a *hand-over*.

## The hand-over is no race

The sketch had old gates stop marking, and a seal that is valid only if nothing later was confirmed. It is simpler to let
the log pick the entry: the one at which a third member says that it has later rules. Confirmation always trails the
entry that brings it, so nothing past that point can have been confirmed, and the ledger confirms nothing past it afterwards.

## Measured

803 decisions and 596 actions from a benchmark at a quarter of Northgale, in bytes a row:

| | JSON | zstd 1 | zstd 6 | zstd 12 |
|---|---|---|---|---|
| A decision | 927 | 109 | **102** | 92 |
| An action | 513 | 39 | **40** | 35 |

With 1,000,000 decisions and a small fleet, a wiped member's gate was current 1.2 s after its machine started, and held
all 1,710 files after 9.7 s. 0.4.0 took 99 s to replay 300,000.

## What went wrong

- A `float` field whose default is `0` is encoded as an integer until the state has been loaded once, and as a float after.
  A restarted gate would have disagreed with every seal. A test of the first seal showed it.
- Members were not ready for about 1% of a benchmark. The sealer dropped a snapshot that a list up to a second older still wanted.

## Later figures

These figures were once in the manual, and have not been measured again.

On one shared 32-core host, with five machines on loopback.

| | | how |
|---|---|---|
| A decision on disk, with its action | 132 bytes | The decisions of `galewatch bench leader-killed --scale 0.25` |
| A wiped member's gate is current | 1.2 s after it starts | With 1,000,000 decisions, a small fleet and no archive |
| It holds all of that history | 9.7 s after it starts | The same: 1,710 files, 101 MB |
| A seal in a storm at Northgale's size | A pause of 16 to 28 ms, up to 100 MB more memory, and 21 MB on disk | `experiments/seal_pause`, on a replay |
| The same at ten times | 84 ms in the dealer, 4 in the arbiter and 10 to 17 in each of eight shards. 249 MB in 69 files | CPU time, on a tiled replay |
| The rows in marks | 1,960 bytes a decision, or 9% more log, and 4% of the fold's CPU | `experiments/marked_rows`, on a storm with churn at half of Northgale |
| Marks add to the median time to a decision | 40 to 100 ms | `galewatch bench storm --scale 0.25`, on a busy host. The p99 does not change measurably |

The index of chunks is in every snapshot, and grows by about 200 kB for a million decisions.
