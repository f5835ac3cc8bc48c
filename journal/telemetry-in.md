# Taking other systems' telemetry

## Decoding remote write at 60,000 events a second

Remote write repeats every label with every sample, and the labels must be read to find the subject. So, unlike the rest
of the path, Python runs for each event. The question was how much that costs, and whether to do something about it.

`experiments/remote-write/rivals.py` times three decoders on all 240,000 series of the full fleet, with five or six
labels each, on an idle 32-core Xeon:

| Decoder | µs an event | Cores at 60,000 a second | State |
|---|---|---|---|
| Varints parsed in Python, with no protobuf library | 10.05 | 0.60 | None |
| **The protobuf library, and a dictionary of labels for each series** (chosen) | 3.76 | 0.23 | None |
| Labels left as bytes, and looked up in a table of known series | 2.28 | 0.14 | 103 MB in every gateway |

The guess before measuring was that the table would take about 1.3 µs. At 2.28, and that with none of the limit checks,
it saves 0.09 of a core across five machines. It would cost half a gigabyte, an eviction rule for label churn, and
invalidation on every change of policy. It was not worth that at this rate. At ten times the rate it saves nearly a
core, and needs ten times the memory.

For scale, JSON Lines takes 0.19 µs to decode and OTLP protobuf 2.8 µs. Yet in a whole cluster, remote write used only
1.40 cores against JSON's 1.20, because most of the cost at this rate is not in the gateways.

## OTLP's JSON

It first went through the protobuf library's own converter, which is written in Python, at 29 µs an event. Typed
msgspec structs were put off, since they seemed to mean walking the same tree in two ways. They do not, if the structs
are generated from the protobuf descriptors and answer to the same attributes, `WhichOneof` and `HasField`.

| `benchmarks/telemetry.py --decode-only`, on a busy host | µs an event |
|---|---|
| `json_format.ParseDict`, then the walk | 39.6 |
| **Mirrors of the messages, then the same walk** (chosen) | 4.7 |
| OTLP protobuf, in the same two runs | 5.7 and 3.6 |

A property test gives generated requests to both readers, with nulls, quoted numbers and unknown fields, and demands
the same events. Of 93 variants of two sample files, all had the same outcome as before.

The price is strictness. msgspec gives a field one name, and protobuf's reader also took `time_unix_nano` for
`timeUnixNano`, which OTLP forbids. Ignoring such a field as unknown would drop samples with a 200, so it is refused
by name. Whole numbers above 2^63 are refused too.

## A size limit on the body is not enough

Bytes after decompression do not bound the work. One long label is shared by all of a series' samples, and is stored
with each. An empty sample is two bytes. So there are also limits on events, on labels, and on labels times events.

The worst bodies that we could make within the size limits, measured on a busy host:

| Body | Result | CPU | Peak memory of the process |
|---|---|---|---|
| 4 million empty samples, remote write | 413 | 0.3 s | 199 MB |
| 4 million empty log records | 413 | 0.8 s | 560 MB |
| 4 million empty resources, OTLP protobuf | Taken, with no events | 4.5 s | 277 MB |
| 1.4 million empty resources, OTLP JSON, with protobuf's reader | Taken, with no events | 6.3 s | 214 MB |
| The same, with the mirrors | Taken, with no events | 0.8 s | 141 MB |

Bodies over 256 KiB are therefore decoded on a thread, one at a time. A sender with a valid token can still slow one
gateway down this way.

## What time does an alert have?

| Option | Trouble |
|---|---|
| When the notification arrives | Repeats and HA peers count as further samples, and one peer's late "firing" can follow the other's "resolved". |
| **The alert's own `startsAt` and `endsAt`** (chosen) | A long alert sends no new sample, so its series goes unknown unless `unknown_after_s` is long. |

The second fails towards doing nothing, and lets one rule in the gate cover all three protocols. Neither was measured.
The rule was checked the other way round: with the replica label left out of the source, the test with two real
Prometheus servers fails.

## Files

The decoder was run on 161 generated variants of three sample files: other delimiters, title rows, and other spellings
of numbers and dates. None was misread. Spellings with two readings, such as `1,200`, are refused with the option that
settles them. Totals rows, `#DIV/0!`, bracketed negatives and millisecond times are refused with their line.

## What each format cost

These figures were once in the manual, and have not been measured again.

`python benchmarks/telemetry.py` sends 60,000 events a second for 30 s, in requests of 2,000, to five machines'
processes on one host. They are healthy samples of the full fleet's 240,000 series, so no decisions are made. Each
format held the rate with no resend. The last three columns are from `--decode-only`, and run from the body to numbered rows.

| Format | Acknowledgement p50, p99 | Cores, all processes | Cores, gateways | A series' first sample | Each later one | Bytes an event |
|---|---|---|---|---|---|---|
| JSON Lines | 11, 23 ms | 1.33 | 0.14 | 0.3 µs | 0.4 µs | 95 |
| Remote write | 22, 65 ms | 1.62 | 0.32 | 18 µs | 2.0 µs | 29 |
| OTLP protobuf, gzip | 20, 72 ms | 1.58 | 0.30 | 15 µs | 2.0 µs | 15 |
| OTLP JSON | not run | | | 27 µs | 12 µs | 186 |

Each is one run, on a 32-core host that other work kept at a load of 50 to 90. They predate a change that made remote write and OTLP about a quarter cheaper.
With large requests and no incidents, an event costs less here than in the benchmark.
