# A benchmark that cannot flatter

Every later speed claim is a ratio of two runs of `galewatch bench`, so a bias in it would be in all of them.
Its load generator also shares a host with the cluster, and has to offer millions of events a second from
Python. These are the choices, and what the first runs showed. Only the options with numbers were built.

## Rendering

Even a microsecond of Python for each event would be three cores at 3 million events/s, before any HTTP.
So a line is a fixed-width numpy record: timestamp, the series's constant text, and a value from a table.

Padding with spaces would have been the least work, but makes the cluster parse bytes that no real sender
would send. Grouping lines by shape avoids padding, but hands the cluster batches already sorted by signal.
Padding with NUL and dropping it with `bytes.translate` gives compact lines in time order: 90 bytes an event,
at 6.8 million events per CPU-second in batches of 7,500. With HTTP, 2.95 million events/s took 1.2 cores.

The checker's digest of a batch decodes every event, at about 1 µs each, or several times the cost of
rendering. The feed is deterministic, so a producer keeps only where it cut each batch, and renders them all
again after the run to digest them. If the two renderings ever differed, the checker would report a lost batch.
That pass took 6 s for 30 million events on four processes.

The flood's ceiling was first set at 3 million events/s, as more than the cluster could take. It was raised to
6 million once the generator proved so cheap. That was lucky: the first real run reached 2.93 million.

## Who gets the incidents

Four series in five report every 10 s, so with victims drawn by head count nearly every bad deploy gives 20 s
of warning, and an agent that reasons on the first bad sample would look instant. Drawing half of them by traffic
gives these periods among the incidents that need an action:

| percentile | 1 | 10 | 25 | 50 | 75 |
|---|---|---|---|---|---|
| seconds between samples | 0.07 | 0.29 | 0.55 | 1.6 | 10 |

About 8% of the required actions in an ordinary run are on series fast enough to be reported apart.

## Stalls

A producer must wait for each answer to keep its series in order, so during a failover it falls behind, and it
then sends the backlog as one batch. Counting that batch once would hide the stall: in the unit test, 2 s of
silence in 20 s is 2 batches of 361, and outside the p99. Each tick in a backlog is therefore counted, which
gives a p99 of 1.82 s. For time to decision, an event in a backlog is timed from its own timestamp, not from
the oldest tick's, which would have overcharged the cluster.

A frozen machine neither answers nor refuses. A short timeout would also abandon slow requests in a storm and
add to the load, so a producer leaves the silent request running and tries another machine after 0.2 s. The
longest gap in acknowledgements was 0.37 s with the leader frozen and 0.33 s with it killed.

## Two opinions on the right answer

The figures use the checker's answers, recomputed from the log, because only the log shows which of two drains
took a rack's last place. The fleet's script is kept as a cross-check: in the first ordinary run the checker
found 749 of 765 scripted actions right, and no action fell on a subject that the script had left alone.

The script is itself tested by folding its events one at a time, naively. A test of the storm's shape caught a
mistake: 22 of 1,200 incidents fired after the burst had ended, since a bad deploy's errors begin up to a second
after it. Storm incidents now start in the first 6 s, not 7.

## A miss is a figure

At first one missed action made the command fail. Three of the first six full runs then failed, with 1, 4 and 2
misses in 2,743, 2,748 and 1,110 required actions, and no broken promise. The five that were traced were a
`no_action` from reasoner errors and four slots escalated after 13 s. A reasoner that errs 5% of the time will
always cause a few, so the exit status now reflects only promises and causeless actions. A miss still counts as
infinitely slow, and the first five are named.

## The demo's five traces

The plan was to show five traces for the decision that the leader's death interrupts. On a real cluster it
showed two: a slot closes on a lead of two, and the other calls are cancelled. The demo says so, and finds its
five traces in a reversal, which every replica has time to reason about during the hold-down. Leaving the
interrupted incident to the seed failed too. On the smallest fleet the most sudden one had a period of 1.4 s,
so the script now places one on the busiest service.

## One release against another

At commit `303c973`, `surface.py plain read --seconds 3`, in turn with 0.1.0, read 100,000 entries at the tail in 178 ms
(142–186) against 290 ms (213–323), and sent 3.18 million events/s (3.04–3.35) against 2.19 (2.11–2.55).

On a quiet host, in turn with 0.2.0 (`b26f4dd` against `3d1ac55`, seeds 9741 to 9743), the restart at 400,000 services took 7.6, 7.5 and 8.5 s
against 7.9, 7.2 and 6.9. Acknowledgement p99 at 60,000 events/s was 13.2, 10.2 and 9.3 ms against 8.6, 9.5 and 10.2. The 13.2 met some CPU steal.

## The mix of incidents

A hard storm has 2.05 incidents for each group, none of them brief. The extra ones start in three waves of a second each, and two thirds of them are bad deploys. Budgets, conflicts and moves excuse about one incident in five.
In ordinary traffic one symptom in ten lasts only 2 to 12 s, and one declared look-alike in three outlasts its excuse, and then needs the action.
Nine changes in ten move an instance, and half of the bad deploys have all their instances moved within 20 s. A seed has the same incidents with any churn, or none.

## Finer rules

The manual leaves these details out. They describe 0.10.0.

Half of the incidents strike a subject drawn by head count, and half one drawn by traffic. Noise never makes three bad samples in a row, so it can delay a recovery but starts no incident.
Ten producers for each unit of scale send a batch every 50 ms. Each waits for its answer, and then sends its whole backlog.

`play` times a `gate`, `shard`, `arbiter` or `worker`. `race` has checkouts take turns on one core, so their ratio holds on a busy host. `tile` makes a larger fleet's log from renamed copies, which act at the same moments.
