# Frames: parsing, looking up and packing events

An event is about 90 bytes of JSON. It is parsed once, but stored on five disks and read by five gates, so the
gateway turns it into a series number, a time and a value, and everything after it works on columns.

The times below are one thread's, on the simulated fleet's own events, on a busy 32-core virtual machine. Most are
the best of five passes. Compare them within a table. The rivals are a line or two each, and were not kept.

## Parsing

| batches of 300 | ns an event |
|---|---|
| `json.loads` for each line | 2,190 |
| msgspec `decode_lines` into structs | 210 |
| The same, and checking that there is one object a line | 244 |

`decode_lines` takes any spacing, so two objects on one line got a 200. Parsing line by line would fix that, at a
Python call an event. Counting newlines would not, since a split object and a doubled line cancel out. In valid JSON
a break between `}` and `{` can only be between two objects, so numpy checks the two bytes around each break.
Any other body takes the slow path, which names the line.

## Looking up

| 260,000 series, batches of 1,000, parsing included | ns an event |
|---|---|
| A `dict` from the tuple of names | 1,815 |
| Only hashing that tuple, in a comprehension | 342 |
| Only hashing it, with `map` and `attrgetter` | 394 |

The dictionary has to follow pointers to a tuple and its strings, all over the heap. So the names are hashed while
they are still in the cache, and the hashes are looked up together. The first way was `searchsorted`. On a
50-machine run with 2.6 million series, that was a quarter of each gateway's profile.

| ns a hash, one pass | batch of 1 | 300 | 8,000 |
|---|---|---|---|
| Binary search, 260,000 series | 4,400 | 281 | 322 |
| Cuckoo table | 8,400 | 87 | 21 |
| Binary search, 2.6 million series | 4,500 | 772 | 718 |
| Cuckoo table | 13,000 | 61 | 62 |

Linear probing was not built. In numpy each round of probing is several calls, and the unluckiest key in a batch
sets the number of rounds, whereas a cuckoo table needs exactly two gathers. It builds in 0.7 s and takes 64 MB at
2.6 million series. It is slower for a lone event, by a few of the 540 µs that such a request costs.

[JSON at the top rate](json-in.md) later replaced the cuckoo table with linear probing in C.

The price of hashing is that names are not compared. An unknown name passes for a known one with a chance of about
1 in 10^13.

## Packing

| | bytes an event, 300 / 8,000 a frame | ns an event |
|---|---|---|
| The JSON, zstd level 1 | 10.7 / 10.9 | 122 / 142 |
| Raw columns: a 32-bit series and two doubles | 20 / 20 | 3 / 2 |
| The same, zstd | 7.6 / 6.0 | 57 / 38 |
| The doubles' bits as byte planes, zstd | 9.0 / 8.7 | 94 / 26 |
| Decimals as integers, as byte planes, zstd (chosen) | 5.2 / 4.7 | 145 / 29 |

Decimal packing was there first, and this comparison kept it. Its lead is smaller than expected: raw doubles
under zstd also meet the goal of 12 bytes, and pack small frames faster. Byte planes alone make doubles worse,
probably because they break up the repeats that zstd would find. The fleet's values have at most five digits,
which flatters every row but the raw one. Values with all 17 digits fall back to byte planes.

## Wrong guesses

- That large batches paid for page faults, as Python's allocator gave arenas back. There were no faults.
- That one event a request was slow because of numpy's cost per call. That is 15 µs of the 540.
- That `np.fromiter` would be much quicker than `np.array` on a list: 24 ns against 26.
