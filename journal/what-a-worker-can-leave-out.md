# What a worker can leave out

## The problem

Workers were 45% of a large cluster's CPU, their [profile was flat](workers-that-lag.md), and they made 29% more calls than 0.9.0 where the limit is 25%. So I looked for whole classes of work, and not for quicker lines.

## Half of a worker, which no replay showed

At thirty times on 25 machines, workers took 33 cores in a run's first 15 s, 48 from 20 to 55 s, and 70 after 90 s. A live profile had 46% of a worker in one function, `Surroundings.seat`. At the brief's size it was under 0.1%.

Every worker holds each retired service, since it may come back anywhere. When it does, the others drop it. A drop counted as a change of groups, so each worker hashed all the fleet's groups, made a table of all its instances, and forgot its peers' summaries. It also began new editions, so its peers fetched whole bulletins.
The benchmark first uses a name again after 30 to 60 s, and then up to 90 times a second at that size, which is on every pass. Both the rate and the price grow with the fleet, and replays are shorter and smaller than that.

A worker is now reseated only if a live service arrives or departs. For a retired one it rewrites that service's own places. Freeing the slot also sorted all blank ones (1.4% of that profile), and is now one insertion.

## Calls

`hard-storm` for 36 s at a quarter of the brief's size, with the real gate and replicas on virtual time. Seeds 1 to 4 gave 2,610 actions. Times are from the slot's opening, in steps of 0.05 s.

| | calls an action | mean, s | p99, s | over 1.5 s |
|---|---|---|---|---|
| Before | 11.90 | 0.50 | 1.89 | 3.5% |
| A second replica waits if its own worker has voted yes | 11.69 | 0.50 | 1.89 | 3.5% |
| And hosts' and tenants' second groups wait for the premises | 11.04 | 0.53 | 1.90 | 4.2% |
| Or instead the second group has four replicas | 10.73 | 0.53 | 2.10 | 5.0% |
| **Or instead three of every second group wait for the premises** | **10.85** | 0.53 | 1.90 | 3.8% |

The first change is free, because two yeses from one machine do not second each other. The last saves the calls on runs that break at their last sample, and on needs that others settle meanwhile.

My first comparison said that the free change raised the late share from 3.5% to 4.9%. That was dice: the stand-in draws each call's time from the call's number, so one call fewer redraws all the later ones. The table draws by seat instead.
I also first counted a yes that was still held for a witness. That delayed the second's call for no saving, and an existing test caught it.

## The rest

CPU of two workers with slices on a recorded hard storm (`benchmarks.beliefs.zone`), as a share of the row before. Variants ran together on one core, two to four times, at load averages of 140 to 180.

| | ordinary | storm | verdict |
|---|---|---|---|
| A calm move takes the shards' short way | 0.93 to 1.01, median 0.97 | 0.98 to 1.04 | Kept. Calls, votes and bytes are the same |
| A second replica takes the survey that its owner has just made | 0.91 to 0.99 | 1.01 to 1.02 | Left out. A replay's votes never settle, so surveys are 38% of it, and only 14% of a live worker |

The live profiles came from a timer of CPU time inside each worker. On a crowded host py-spy counts waits for a core, and put 45% in the event loop.

These were judged from live profiles, and not built:

- **Longer steps while nothing is suspect.** A worker of the brief's size meets ten incidents a second, each followed for seconds, so something always is.
- **Spikes.** All hints together are 2% of a worker, and calls on runs that break were a tenth of all calls.
- **Comparing beliefs, and reports,** are 1% and 2%.
- **Surveying less often before the premises hold.** Those surveys keep peers' summaries fresh. Without them the deciding survey would wait for a fetch.
- **Picking rows** reads every series number of the fleet in every worker. It is 4% of one at thirty times before the fix above, and 9% at fifty, so it is the next cost that grows with the square of the fleet.

**So a storm costs a worker nearly what it did.** In the replay it is 60% rechecks, of which surveys are under half, and no other line has 5%.
After a hard storm at ten times, workers stayed at 0.58 of a thread for 20 s. That profile is flat too: rechecks 17%, the fold 12%, patches 8%, verdicts on versions 7%, and a fifth in the event loop, which was not traced.

One live run of seven minutes with all of this (`ordinary --scale 0.3 --churn 200 --nodes 10`, at a load average of 156) kept every promise, with 11.1 calls an action and a p99 of 2.41 s. Its workers took half as much again at the end as at the start. Its patches had fallen 40 s behind, and most of the growth was in moves that were not calm, in strays and in verdicts.

## On real processes

At thirty times, on 25 machines, workers now stay at 28 to 32 cores over three minutes, where they grew to 70.

The spared calls were not free. In three `hard-leader-killed` runs beside 0.9.0, calls were 20% above its number, which is within the limit of 25%. But p99 was 2.84 to 3.08 s, or 0.86 of 0.9.0's. With 29% more calls it had been 0.78 of 0.9.0's, on other seeds and before the other changes since.
Virtual time, which showed no loss, killed no leader and gives computing no time. The cause was not isolated.
