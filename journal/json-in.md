# JSON at the top rate

In 0.1.0, JSON Lines reached 3.4 million events/s, and twice etcd's rate in one run of three. Each of the five gateways
filled its core, at about 1.45 µs an event. In a profile of one, msgspec's own code was 16%, and the interpreter
and numpy 64%. Much of that came after decoding: four comprehensions over the events, and a tuple hashed for each.

## Options

`experiments/json-in/rivals.py`: one thread of a busy Xeon, the full fleet, batches of 8,000, best of nine passes.

| ns an event | whole body | in pieces of 64 KiB |
|---|---|---|
| msgspec, decoding only | 289 | 215 |
| orjson, decoding only, as one array of dictionaries | 314 | 283 |
| pyarrow, decoding only | 475 | 532 |
| polars, decoding only | 443 | 641 |
| msgspec, comprehensions and a cuckoo table (0.1.0, less its check of line breaks, about 50) | 469 | 467 |
| msgspec, then one pass in C | 298 | 275 |
| **The same, with the check of line breaks in C** (chosen) | | 296 |

The columnar libraries make no object for an event, and were expected to win. They lost before looking up a name.

A throwaway kernel, with no table, compared ways of reading the decoded events. Decoding alone took 219 in that run.

| ns an event, with decoding, in pieces of 128 KiB | |
|---|---|
| Fields by `PyObject_GetAttr`, and the interpreter's hash of each name | 374 |
| Fields by their position in the object, and the interpreter's hash | 251 |
| **By position, and a keyed multiplicative hash of each name's bytes** (chosen) | 237 |
| For comparison, decoding alone with the names left as `msgspec.Raw` | 228 |
| Decoding alone, with the struct's fields in the order in which the fleet sends them | 193 |

The interpreter's hash went in first. It was still 9.5% of a loaded gateway's profile, and replacing it took the whole
step from 334 to 304 ns. Reordering the fields would suit one sender's order, so it was left.

The price is a kernel that looks into Python's objects. It calls six functions of the stable ABI, which it is handed
as pointers, so it needs no headers. In C, linear probing replaces the cuckoo table: one likely cache miss, started
early by a prefetch, in place of two.

Since 0.8.0, plain lines skip msgspec altogether: see [A cheaper gateway](cheaper-intake.md).

## In the cluster

`beside_etcd.py top`, on 16 cores of an otherwise idle AMD EPYC virtual machine. One run each, of 5 or 6 s
unless it says otherwise. The later rows include other changes, to the gate and the log.

| | million events/s | CPU-seconds a million | of which gateways |
|---|---|---|---|
| 0.1.0, median of three | 3.44 | 2.9 | 1.3 to 1.45 |
| With the kernel, and the interpreter's hash | 4.45 | 2.56 | 0.98 |
| With its own hash, the gate's fold in C, and 40 flooding producers, not 20 | 5.38 | 1.88 | 0.88 |
| A later commit, for 20 s | 6.21 | 1.58 | 0.78 |
| Columns, with the kernel alone | 5.46 | 2.14 | 0.28 |
| Columns, with the rest | 10.23 | 1.08 | 0.22 |
| Columns, on that later commit, for 20 s | 10.75 | 1.00 | 0.23 |

The gateways still fill their cores. Of one's time, 44% is the call to msgspec, 9% freeing its objects, 12% the
kernel, and 6% packing. Pieces of 24, 64 and 160 KiB gave 6.5 and 6.6, 6.4, and 7.4 and 6.4 million events/s, in
unchecked runs of 4 s, which does not tell them apart. Pieces also bound the objects that a 16 MiB body makes at once.

## Not done

- **Two gateways on a machine.** The servers already use 10 of the 16 cores, so by arithmetic it could add about a
  third. Each would hold the catalog, and pacing, admission and `/metrics` all assume one.
- **`readchunk` in place of `readany`,** which saves a copy of the body, about 2%. On aiohttp's shared empty stream
  it signals the end only once, so `iter_chunks` would spin on the second request without a body.
- **Another HTTP server, for one event a request.** The route's own code is a quarter of such a gateway's profile. Most
  of the rest is spread thinly over aiohttp and the socket. Three small costs went: a second SHA-256, a timer for a body
  that had already arrived, and a look-up of the metric's labels. They were not timed apart.
- **A quicker level of zstd for text.** An event with 200 bytes of text takes 1,560 ns: 510 to decode, 310 for columns
  and details, 240 to encode and free those, and 500 to compress. Level -3 saves 64 ns, and stores 60 bytes, not 49.

## etcd's best

etcd had been tried with at most 1,024 puts in flight, for 5 s.

| puts in flight | 5 or 6 s | 20 s |
|---|---|---|
| 1,024 | 2.34 | 1.05 |
| 2,048 | 2.51, and 0.67 on another virtual machine | 0.90, on a third |
| 4,096 | 1.34, on that other one | 1.01 |

These are millions of events a second. A sweep up to 8,192 ended in etcd's "too many requests". More puts in flight
gain it little, and the machine and the run's length matter far more. It writes about 1 kB an event over its five
members, to one disk, which may be why it cannot hold its rate. And 0.67 and 0.90 were each the first run on a new virtual
machine, at three to five times its usual CPU an event, so its first run should be thrown away. Neither cause was
confirmed. The figure to beat is its best, 2.51.

## Reading the log

Naming each event's series was 420 of the 930 ns that `/v1/log` spent on it, in picking names from lists one at a
time. The catalog now keeps them as arrays: 190 of 660. Encoding the entry's time once a frame gained nothing.

## Wrong guesses

- That a struct keeps its fields in the order declared. They are sorted by name, and the first kernel read a host as a
  time. The positions are now found by making an event and looking.
- That the load generator was a large part of the 16 cores. It renders an event in 130 ns.
