# A gate that is behind must be able to catch up

## The problem

The first storm at 400,000 services, on 50 machines, never ended. Three minutes later the gates were still at a full
core and answered nothing, and the log had been through twelve elections. The same then happened on five machines of
a busy host at twice Northgale: 352,000 claims for 5,545 decisions, and no answer for 120 s. Two chaos runs hit it too.

Lag made work, in three ways.

| loop | fix |
|---|---|
| Every report recounted every case that awaited a prefix. A lagging gate has stale prefixes, so all of them waited. | A case names the workers that it awaits. Only a fresh report from one of those recounts it. |
| The end of every drain woke every need that was blocked on drains. | Only an action that gives budget back wakes anything, and a need blocked for a service waits on that service. |
| Every executor saw every action, and claimed it again each second until its gate showed a claim. | One executor in each zone sees an action. It keeps one entry in flight, and waits for its gate before the next. |

The first round of these halved the gate's time on that log, from 17.3 to 8.5 s, with the same hash of decisions.

One change was wrong. Open slots had been polled twice a second, and the poll went. A review then found a vote that
sat for 7 s, because its worker fell silent and came back between two of the gate's looks. A worker's return now
recounts its cases.

## Holding evidence back

With the loops gone, gateways could still append several times faster than a gate folds. Past 2 s of lag no vote is
fresh, so an overload turned into escalations. All runs are the storm at ten times, on 25 machines.

| rule | missed, of about 11,700 | p99 time to decision |
|---|---|---|
| Refuse with 503 once this zone's gate is 1 s behind | Slots escalated. The run was not checked. | |
| A window of 3,000,000 events not yet folded by three gates, reopened in one piece | 27, 58, 60, 61 | 21 to 28 s |
| A sliding window of 4,000,000 (chosen at first) | 65 | 28 s |
| A sliding window of 7,000,000, in three variants | 255, 301, 382 | Infinite |
| 4,000,000, and a case recounted only when a vote becomes current | 0, 0, 21 | 11 to 12 s |

After the second row the guess was that the window was too small, since the profile showed the gate's main thread
with time to spare. It was wrong: a larger window only let the gates fall up to 12 s behind. Replaying that log
through a gate, away from the cluster, showed the cause in one profile: 1.3 ms a decision, much of it in recounts
and in duplicate timers.

The window was later cut to 1,500,000. A wait at the sender delays a decision once, but a wait before the gate
delays its votes too. [The ceiling](ceiling.md#after-the-kernels) has those runs.

The window waits for three gates and not for the gateway's own. Otherwise clients would drift to the zone with the
fastest gate, and leave too few zones fresh enough to vote. That was reasoned, not measured.

## Letting modest senders pass

Held back in order of arrival, the fleet's evidence waited behind a flood. Each gateway now reserves 50,000 events a
second for the senders that want least. They go first, ignore the window, and are not refused when the gate lags.

Two rules failed on paper or in a unit test before they were measured. Judging by events taken makes a flood that is
refused unread look modest, so a refusal now carries its demand forward. Max-min shares gave each flooder a part of the
reserve that it was then denied, and left an ordinary producer too little.

`experiments/overload/measure.py --cores 0 1 2 3 --seed 21 --flood-s 40`, once each, on a host with a load average of
60 to 70. Both runs were stopped before the checker had read the log back, so neither was judged.

| | in order of arrival | with the reserve |
|---|---|---|
| Capacity, events/s | 1.8 million | 1.6 million |
| The fleet's slowest acknowledgement, in the flood's first half | 26.6 s | 3.3 s |
| In its second half, with the leader killed | 23.0 s | 3.1 s |
| In the next 20 s | 4.5 s | 6.5 s |
| Status answers that said ready, in the first half | 97% | 100% |

In the second run the flooders fell behind their schedule, and were still sending in the next 20 s. The rest of the
wait is probably for the gateways' cores, which no order of queues helps. That run also had a window that shrank while
the gates took over 0.6 s to fold it. The gates kept up without it, so it was dropped.
