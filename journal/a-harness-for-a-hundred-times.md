# A harness for a hundred times

**Problem.** Three minutes at a hundred times are 1.2 billion events, 2 million patches and about 250,000 actions. The checker read the whole log back as JSON, kept nine bytes for each entry, and held the whole fleet in each of its processes.
That would be 150 GB of JSON through one process, 11 GB of arrays, and about 14 GB for each process that replays. Six earlier runs on separate machines had also been lost to staging: a start time that had passed, or a file that nobody copied.

## Options for the checker

None but the last was built. The figures for the others are estimates from [the costs at ten times](a-faster-checker.md).

| option | verdict |
|---|---|
| Every load machine reads the whole log, and judges a sixth of the subjects | Each would decode all 1.2 billion events to find its sixth |
| The gateway filters the log by subject | A feature that only the benchmark needs, and the product would choose what its checker sees |
| Judge a sample of the subjects | It would not judge every decision |
| Each load process filters the log's other entries for itself | 48 processes would each decode 2 million patches and all votes, and would have to take the log's word for patches that others sent |
| Send all evidence to one machine, and replay there | About 12 minutes a run, and more than its 32 GB |
| **One process checks all that needs no evidence, and cuts a small record for each load process, which replays it beside its own events** | Chosen |

**The evidence comes from the load.** A producer's events follow from the seed, and each acknowledgement gives their positions. A random sample of the log's pages shows that it holds what was sent. The *outline*, which is every entry but the events, shows that each batch has its place and that nothing else was stored.
The product gained one thing for this: `GET /v1/log?events=0`.

**Only subjects that stir keep their events.** The script knows which subjects have an incident, and the fleet's noise never makes a run. A decision about any other subject is still judged, on no evidence, so an action on it fails the check.

**A slice is an ordinary record,** so the rules are written once. It lists its own subjects, their neighbours under the rules, and the changes and actions of those.
A fleet's budget joins all subjects of a type. If the whole run took fewer actions of that type than the budget's least limit, it can never have bound, and the slice gets that limit as a number. Otherwise the slice lists all subjects of that type, without their hosts.
Giving every slice all actions would have been simpler, but each would then have replayed 250,000 of them.

**What it gives up.** A changed event is found only if its page is drawn. It takes no orders, retractions, restores, brakes or routed signals, which join subjects in other ways, and refuses such a run by name. So it does not help with an hour of faults and orders, whose check still runs in one process.

## The same verdicts

With the share set just under 1, a run has both an outline and all its pages, and can be judged both ways.

| run | needs | needs that differ | counts of cases that differ |
|---|---|---|---|
| Two hard storms at a fifth of the brief's size, in five slices, with 384 blocked decisions | 1,596 | 0 | Only the two that count pages |

`tests/bench/test_separate_machines.py` repeats that with two load machines, and doctors the record in five ways. [A review](teaching-the-checker-the-rules-of-0-10-0.md#slices) found four more things that could pass, and closed three.

## Meeting

The first load machine serves its record's folder over HTTP. The others put a file there when they are ready, and it writes the start time once they and the whole cluster are. Results travel the same way, as MessagePack and never as pickles, since the port has no authentication.

## What separate machines showed

These are from [the runs of the first table](where-the-time-goes.md), on machines of 8 cores with gauges near 90 ms.

| | figure |
|---|---|
| One machine sends a sixth of a hundred times, with TLS and the twofold burst, to a sink | On schedule: batches 3.4 ms late at p99, and changes 4.3 ms. It took 4.0 cores, and 4.5 in the burst |
| Its preparation, for a run of 45 s | 172 s. A script of three minutes takes 9.3 GB on each load machine |
| The check at ten times, ordinarily: 46 million events, on two machines | 103 s |
| The check of the hard storm at ten times: 91 million events and 45,500 decisions | 305 s, and 6 GB on the first machine |

Three faults showed only there:

- **Reading the actions' states took 130 s,** since 30 readers each waited 0.2 s or more for an answer. With 500 the whole reading took 17 s, in a run with a fifth as many actions.
- **Meanwhile the log went on, and every series fell silent,** which a slice refused to judge. It now passes over a silence that begins after the last event and its last action. The same silence sends the whole-log checker back to one process.
- A second load machine could be ready before the first had made its record's folder. It only tried again, but printed a traceback.

## What is not shown

**The checker has not run at a hundred times,** because no cluster holds that yet. By extrapolation the first machine needs 20 to 25 GB and about five minutes before the slices begin, so its memory is the likeliest limit.
In the hard storm one slice took 250 s, and the others 90 to 130. Three fifths of that one were reviews of rollbacks in doubt, each of which reads the service's versions again. The mock actuator took 0.74 of a core at 2,000 actions a second, so it must be made cheaper before a storm of 4,000.
