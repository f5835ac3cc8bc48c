# Packed rows, and tables with no touched slack

**The problem.** A [capture](seals-without-a-pause.md) copied each row that changed under it, all 520 bytes. In a storm that is every row: 400 MB a shard at ten times, all on fresh pages.
The writer copied the rows again, split them into planes of bytes, and hashed and compressed 350 bytes of each.

Planes need many rows at once, so the fold could not make them. Now each row is packed by itself, as its differences from guesses that use its own other words (`native/packing.py`).
Whichever of the fold and the writer reaches a row first packs it, and the other only moves the bytes. Workers' openings use the same form.

In the middle of a recorded hard storm at today's size, at a load average of 25 to 50:

| | planes | packed |
|---|---|---|
| The state before compression, MB | 88 | 28 |
| On disk with zstd 1, MB | 21.9 | 14.5 |
| More memory after folding for 1 s under a capture, MB | 125 to 150 | 28 to 29 |
| CPU to write a whole gate's seal, s | 0.43 to 0.67 | 0.29 to 0.40 |

So the CPU fell by about 40%, and not severalfold as was hoped. What is left is flat: zstd 22%, packing 18%, the world 6%, and hashing names into partitions 5%.
After that table, zstd went from level 1 to -3 (80 ms to 47, and 14.5 MB to 16.2), and names are hashed with no step of Python.

At ten times (the same storm, tiled, in one process, before those two changes):

| | pause, ms | writing, s | MB |
|---|---|---|---|
| One shard of six | 16 to 29 | 0.47 to 0.57 | 24 |
| The dealer | 45 to 93 | 0.23 to 0.39 | 5.6 |

The dealer's pause is the copying of the catalog's lists, and still grows with the fleet.

## Memory

- **A series' record** (128 bytes) lay in an array by slot, on the belief that unwritten pages take no memory. NumPy asks for huge pages, so the 2% of series that had a record touched all of it. Records now come from a pool.
- **Growth** copied the rows at each step of a half, and first copied every row for any open capture. Rows now have room for twice the slots, and captures follow the move.
  These two and packing took a replay's peak from 561 MB to 440. They were not measured apart.
- **`malloc` with huge pages** fills 2 MB to write a large block's header. With fifty runbooks, starting the captures of sixty tables paused a live gate for about 0.8 s. Spare room is now mapped directly. That replay's memory fell from 415 MB to 320.

**Rows are still 520 bytes.** The hope was to keep traces only where a rollback reads them. But a retraction reads the trace of every premise's condition, and a verdict reads those of other signals, so none could go without weakening a promise.
Keeping the four older stretches apart would save a quarter on series that never spike. With the benchmark's noise, most rows have several stretches within minutes, so it was not built.
