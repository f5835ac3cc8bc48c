# What a gateway spends, by each way in

## The problem

A request cost 0.52 ms, a patch 0.75 ms and an event 0.6 µs. At a hundred times the fleet that is about 17 cores, and the budget is 6. By remote write the cluster took more than VictoriaMetrics.
Only series with three short labels had ever been timed. All figures here are CPU times on a shared host at a load average of 60 to 100, where everything costs about twice what it does on a quiet one.

## By format

`benchmarks/ways_in.py` times a body's way to a frame. These are µs for each event, in requests of 2,000 events, before any change.

| | few labels: new series | known | Kubernetes's labels: new | known | labels due again | known, at a named site |
|---|---|---|---|---|---|---|
| JSON Lines | 0.23 | 0.17 | 11.4 | **10.9** | 11.0 | 12.7 |
| Remote write | 60 | 1.4 | 89 | 3.2 | **84** | 3.0 |
| OTLP | 55 | 1.3 | 89 | 3.2 | **90** | 3.1 |
| A query's answer | 40 | 4.9 | 80 | 8.8 | **65** | 8.7 |

In requests of 20 events, a known series costs 2 µs as a plain line, 20 with labels, 22 to 33 by remote write or OTLP, and 30 to 41 in an answer. So a request of telemetry has a fixed cost of half a millisecond.
Plain lines keep their C path at a named site, at 0.36 µs, since they are read twice.

The worst gap was one that no benchmark ran long enough to meet. A series was read afresh whenever its labels were due to be stored again, which is every 8 to 15 minutes, and every one or two for a counter.
A counter that is scraped every 15 s therefore cost about 16 µs a sample, and not 3.

| change | by itself |
|---|---|
| A series that is due keeps its meaning, and only has its labels stored | 84 to 5.0 µs by remote write, 90 to 5.6 by OTLP, 65 to 10.7 in an answer |
| The hashes of a plain event's labels are kept, by a digest of the labels | 10.9 to 3.9 µs, and 12.7 to 5.5 at a site. It takes up to 40 MB |
| A request with `?site=` stays on the express path | Not timed. That path had saved 13 to 19% |
| A second check of a request's token stops once it finds the same grant | Not timed. All the checks were 3% of a profile |

Reading afresh had also hidden a fault. A pod's address counts as *leaving* for an hour, and nothing told the kept series when that ended. The directory now does.

## Naps

A large cluster's gateway writes on a grid anyway, so it now sleeps between a few points of that grid (`gateway/intake/departures.py`).
`benchmarks/gateways.py --times 100` races two gateways on one core, each with 200 requests a second.

| ms a request, over two races | awake | with naps |
|---|---|---|
| 5 events | 0.44 to 0.53 | 0.39 to 0.45, which is 9 to 15% less |
| 500 events | 0.69, 0.70 | 0.63, 0.64 |

I had guessed at half. The profile is flat: the loop takes 18%, the naps' own turns 10%, the C reader 8%, writing the answer 7%, and nothing else over 6%.
On 25 real machines the first version seldom napped, probably because any hurried batch kept the gateway awake. Now only a hurried patch does, and that has not run there.
Five gateways take no naps, since each would add about 10 ms to every hop.

httptools was not tried. Reading a head is 1.6% of a gateway, because the lines that a sender repeats are parsed once.

## Beside VictoriaMetrics

In one run of both, at 60,000 samples a second, the cluster took 20.6 CPU-s a million and VictoriaMetrics 13.5. That was before the changes above, which do not touch that load.

| % of a core, five machines | gates | logs | gateways | workers | the rest | VictoriaMetrics, with its alerting |
|---|---|---|---|---|---|---|
| | 39 | 32 | 26 | 21 | 6 | 82 |

So gateways that cost nothing would still leave 16.3. A fifth of a gateway's time there is the table of labels, and a barrier for each request costs it 3% and wakes the leader.

## What is left

- The budget of 6 cores is not met. At fifty times, 20 real gateways took about 6.6 slow cores.
- The next step for requests is to serve a departure's worth together, with one call to C and no task for each.
- A new series costs 60 to 90 µs, at each gateway that sees it.
- Dating still makes a shipped query about ten times as dear for its server.
