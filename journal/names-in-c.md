# A gateway's names, when a storm changes them 1,900 times a second

**The problem.** On fifteen machines at ten times, gateways took 0.5 to 1 GB each, and 2 to 4 s of a core for one growth of the catalog. Once a gate was a second behind, nearly every row ran Python.

The last had two causes. Each pull of names waited for the newest entry that anything had ever asked for, so a gate that was behind told nothing at all.
And any wait that failed made every event carry its names. Now a pull that follows a failure takes what the gate has, and events carry their names only after the leader has declined a frame.

| change | before | after |
|---|---|---|
| Tables hold subjects and not series, in cells of 12 bytes. Growth leaves them alone | Growth 0.14 s and 115 MB | 0.02 s and 2 to 11 MB |
| The same, for taking in all names | 5.5 s, 336 MB | 3.1 s, 292 MB |
| Aliases are told only to a gateway that needs them | 3.1 s, 292 MB | 1.1 s, 183 MB |
| `lines.c` resolves partial and unknown names, and writes their details. With 3% unknown | 4.0 µs an event | 0.42 |
| The same, when all are unknown; when all carry their names | 5.6; 6.9 | 2.3; 0.61 |
| One more stage of prefetching | 0.25 µs a line | 0.20 |
| Scraped series' traits lie in one array, with the hashes of their names | 2.0 µs a sample | 1.1 |
| The same, for a whole request of 2,000 samples at a gateway's usual pace | 9.7 to 10.6 ms | 7.2 to 7.8 |
| Headers are read once, a token is hashed once, and a lone batch is not copied | 1.7 to 1.8 ms a request | 1.6 |

These are CPU times on a shared core, one or two runs each, at a load of 25 to 50. The first six rows are for 400,000 services. Requests were raced with `benchmarks/gateways.py`.
Bodies of up to 4 MiB now take the express path, large names are frozen against the collector, and a large cluster's frames and patches leave together. Those three were not timed by themselves.

## What failed

- **Aliases for whoever began with a small fleet.** Every first gateway begins with an empty one, so they all went on following every alias.
- **Freezing the heap after any slow collection.** That can also freeze uploads that are about to be cut off. It now happens only when large names are loaded.
- **Trusting the freeze.** The thread that gives memory back thawed everything, so collections still took 60 to 134 ms at ten times. It now leaves a gateway's collector alone.
- **Taking large bodies until 16 MiB had arrived.** 500 stalled uploads raised the peak by about 130 MB. A body now books the size that it announces.
- **No TLS session tickets.** A handshake took 2.6 to 3.4 ms with them and 2.7 to 2.9 without.

**Not built:** one table for a machine, in shared memory. The tables are now about 40 MB of a gateway's 260, and one gateway is enough for most machines.

## What is left

A request that comes alone costs 1.6 ms in about 600 calls with cold caches, and no function has 4% of it. Only a front end in C would change that.
By remote write at 60,000 samples a second, five machines took 21.5 CPU-seconds for a million samples, and 0.7.0 took 33.1 (one run each, at loads of 69 and 93). The gateways had 3.9 and 4.8 of those.
VictoriaMetrics took 12.5 on an earlier day, so gateways that cost nothing would not close the gap. A series' first sample still costs 40 times a later one.
