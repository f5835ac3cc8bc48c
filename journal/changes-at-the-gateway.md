# A changing fleet, as the gateway sees it

All figures are from `benchmarks/changes.py`: the full fleet, 60,000 healthy events a second, five machines' processes on
32 cores that other work kept at a load of 30 to 65. CPU figures repeated to about 10%. Tail latencies did not.

## What a change costs

The first version logged each PATCH as it came. That doubled the cluster's CPU at 100 changes a second, and ten times as
many cost only three times as much again. So most of the cost was the round of the log and the wake-ups after it (about
6 ms across the cluster), and not the change (about 2 ms).

| | cores, still | at 100/s | at 1,000/s | ack p50, p99 at 100/s | at 1,000/s |
|---|---|---|---|---|---|
| Each at once | 0.74 | 1.60 | 3.57 | 13, 29 ms | 31, 114 ms |
| Bursts 40 ms apart | 0.84 | 1.33 | 3.16 | 35, 59 ms | 52, 98 ms |
| The same, but 16 leave at once (kept) | 0.81 | 1.37 | 3.51 | 35, 66 ms | 27, 172 ms |

The last row's p99 at 1,000 a second was 145 and 70 ms in two more runs. The slow half-seconds fell at different times in
each. I guessed at the thread that rebuilds the index (0.15 s of CPU), but a switch interval of 1 ms gave 123 ms, so that was
not kept. The cause is not established, and the busy host is the likeliest.

A burst would cap a sender that awaits each answer at 25 changes a second. A gateway cannot tell such a sender from many by
its rate, so it tries: after a wait that nobody joined, it does not wait for a second. Bursts form at one gateway, so senders
that spread 100 a second over all five gain little. For that reason they were [later replaced](cost-of-a-change.md).

Not tried: several changes in one record. It would save the gate's step for each, but changes would share a position, and the
log would no longer show their order by position alone.

## Names follow lazily

The gate numbers any event that a gateway could not, so a gateway asks for new names only once a second. Two things needed more:

- An event of a subject that has left carries its names as well as its number. If the slot is freed and the subject returns
  while the gateway lags, the gate can still place it. The same mark finds the telemetry that is unmatched.
- `why` looked for samples by number, and so would have shown none for a host that failed as it joined, or one that has since
  left. It now looks by name, in each epoch's own catalog and among the events that have no number.

A gateway's old copy would call every new pod unmatched. So such events are only suspects until the names have been read again
at the head of the log.

## Numbers that senders keep

A sender of binary columns may keep a number for ever, and the catalog reuses them. Two ways were considered and not built.
A count of reuses in the 7 spare bits of 32 needs no new format, but wraps. A catalog version on each request is exact, but
the client must then remember when it learnt each number. Putting the version at which the slot was last freed above the number
makes each number check itself, and leaves one that was never reused exactly as 0.4.0 gave it. A 32-bit client is never given
a reused number, so even a gateway that is an epoch behind reads what it sends rightly.

## Aliases

Reading the workload off a pod's name gives a service, but no host, and Prometheus often adds no `node` label. An address such
as `10.0.0.5:9100` says nothing at all. Only whoever keeps the inventory knows these, so it gained aliases. Trying every label
until one matches was rejected: a Pushgateway's or an SNMP exporter's own host would be drained for what it reports about an
unknown one. Remote write decodes 8 to 16% slower for all this (5.7 against 4.9 µs an event, and 8.5 against 7.8).

## A bug that a replay found

`policy test` lost a drain. `World.of` with a given catalog counted every subject as new, ran short of blank slots, and closed
an epoch that freed three quarters of them. The upgrade builds its world the same way. It now frees nothing.

## A leak in the trial

A gateway grew by 52 MB at each policy edit, to 1.7 GB after thirty. The scratch gate's parts refer to one another, and our
processes run the collector rarely. With one collection after each trial it went from 135 MB after five edits to 137 after thirty.
