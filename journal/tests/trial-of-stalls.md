# A trial of stalls, and a review of changed checks

Both were model-run, by a model that wrote none of the product. The scripts are in
[`experiments/stall_trial`](../../experiments/stall_trial/README.md). Each figure is one run on a 32-core host that other work kept
at a load of 35 to 85. Wall times are therefore high, and the same work's CPU time moved up to twofold.

## The review

It read the differences in `tests/` and in the checker since `8f0fb9d`, at `4295a58` and again at `f38e1a8`. For most
tests it read only the parts that lost a line. It did not read the checker's model of series and instances, nor the rewritten
`tests/discovery/test_fleet.py`.

| Check | Verdict |
|---|---|
| Field failure 11 | As strict as it first was: its body is that of `f7ad57b` |
| Two groups that want opposite things | As strict. A host now has one owner, so one test casts both groups' votes itself, and another uses real replicas |
| The checker's three allowances | Gone. Votes are recounted from the log, and an unfinished action binds a new subject of its name |
| The checker on a decision that names a cause | **A new allowance.** It took the decision's word, owed no page, and left the rollback's window open for ever. Mended in `9b4ee8b` and `94df8a5` |
| A rollback on Kubernetes while the follower dies | **Weaker.** The kill had moved before the edit, and pods no longer died one by one. That hid a silent miss. Both mended in `ad79308` |
| Three tests of 0.4.0's data: runs, a pending approval, a fatal entry | **Deleted** as tests of frozen code, though live upgraders follow that code. Restored |
| A first seal that lacks a decision | Deleted with its function. No successor was seen |
| A departed host's budget, a drain of a deleted node, field failure 8, tokens after `recover`, alerts that fire again | They follow changed rules |
| The certificates' life now follows a timed start | The same assertions |
| The simulator's `CHANGE_KEPT` (`fa2ad81`) | **Wider than it need be, and open.** One patch that is set aside turns it off for every patch of the run |
| Planted bugs | **Open** at `f38e1a8`: the tests hunt one |

## What stalled

The yardstick: an order is answered, and an unrelated faulty host is drained, within 15 s. *Drain* is that time on five
real machines with 10,000 hosts. *Gate* and *replica* are CPU time in one process. The first findings were made between
`4295a58` and `c77dcfd`.

| Input | As found | Now | State |
|---|---|---|---|
| A third of a deploy's 1,000 unlisted pods on each host fail | **A wrong rollback:** past 256 rows, bad samples evicted the healthy pods | No action, and a page | Fixed, `bcb8725` |
| A rollback on a service's own signal, while a host or rack is blamed | **The replicas crash** | | Fixed, `cb3887e` |
| An outage of 4,000 services with ten dependencies each | Drain 31 s | 2.9 s | Fixed, `c77dcfd` and `3ca829a` |
| 300 notices of two versions in turn, for a service on 10,000 hosts | Drain 39 s | 3.8 s | Fixed, `ab4d110` |
| Five retractions a second, among 40,000 services | Drain 48 s: each ended every worker's session | 1.5 s | Fixed, `fce2af2` |
| Updates of one pod, while 1,000 drains wait for its service's rollback | Gate 39 ms each | 4 ms | Fixed, `c656fb3` |
| The largest `PATCH` of new versions | Gate 12 s, then replica 10 s, for 60,000 services | Drain 6.2 s, for 20,000 | The limit is lower, `c656fb3` |
| A `PUT` of 200,000 more services | Drain 23 s | 6.2 s, for 40,000 new versions | The limit is lower. Discovery's own patches have none, and were not tried |
| One body of 160,000 notices of the current version | Drain 23 s | 413 | Refused, `b553956` |
| 400,000 facts whose labels never repeat | Drain 41 s | 22 s at `2540987` | See the next two |
| 160,000 notices of two versions, in bodies of 20,000 | | **Drain 42 s** at `fc9d277` | **Open** |
| 675,000 facts with new labels, in bodies of 45,000, at all five machines | | **Drain 44 s** at `fc9d277` | **Open** |
| 100 notices of two versions, dated over 100 s, for a failing service on 10,000 hosts | | **Gate 10 s, then replica 8 s** at `2540987` | **Open** |

The open ones are of one kind. A fact or a notice takes 20 to 180 µs of Python, where a sample takes 0.07, and a notice also takes
about 10 µs for each of its service's instances. Each cheaper path was passed by the next variation of the input. The ration in the
gateways bounds the rate, but a body still takes seconds in the gates and then in the replicas, and a vote must be 2 s fresh.

## What held

| Input | Result |
|---|---|
| 4,000 holds, and as many releases, from 16 connections | Drain 0.6 s |
| 8,000 producers | Drain 0.5 s |
| 400,000 samples whose labels never repeat | Drain 4.2 s at worst |
| 24 OTLP bodies of 120,000 points, 12 at a time | Five stored and the rest 503. Drain 0.6 s. A gateway reached 405 MB |
| 270,000 alerts | Drain 1.8 s |
| One body of 660,000 samples that flap | Drain 3.8 s |
| 120,000 instances fire, clear, flap by halves, and fall silent while firing | Drain 7.8 s at worst. In process, the worst pass took 6.9 s |
| Reads of the inventory and the log, and six policies, with 200,000 services | Drain 0.5 s |
| A kill of all five, after each of six series of these | Ready in 5 to 22 s, with every decision, and no traceback |
| A cycle of 20,000 dependencies, all failing | Replica's worst pass 3.8 s |
| 300 more signals, conditions and actions; 900 more rules; runs of 200 samples | Gate's worst pass 1.4 s |
| 20,000 listed pods on two hosts | 1.3 ms an update |
| 100 generations of failing pods, 15 s each | The checkpoint stops growing at 7.3 MB, by the 80th |
| Updates of one pod, while 20,000 of its service's 40,000 fail | 9.5 ms each, against 1.5 ms at a twentieth of the width. Not timed again |
| About 300 seeds of `fuzz.py`, with a twin gate that is often restored | The one crash above. The twin's digest never differed |

## Not tried

Floods of pages, OTLP logs and protobuf, Kubernetes as the source, and faults during a flood. Stored events were not read back
after the kills, so this says nothing of lost evidence. The cluster had no background telemetry.
