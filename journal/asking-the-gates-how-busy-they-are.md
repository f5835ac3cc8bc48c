# Asking the gates how busy they are

Bugs 3371, 3660, 3661 and 3662. [A delay that is no queue](a-delay-that-is-no-queue.md) has the design that this replaces.

## The problem

On 25 and 45 machines, a cold start made the gates 1.7 s late. All gateways declared an overload, and the cluster then took 1.5 of 6 million events a second with a third of its cores idle.
A gateway saw only delays. A long one fits full gates and distant ones alike, and the *far* state guessed between them from a fall in throughput. That rule passed its model and failed on the machines.

## What to measure

| fact | why not, or why |
|---|---|
| CPU time, or the kernel's run and wait times | A thread whose hypervisor takes half of its time is full at half a core. Those were the very machines that mattered |
| The work queued at each part | The dealer runs ahead, so a decider that only waits for shards always has commands queued. A full pipeline shows nothing either: passes simply grow |
| When a part's queue was last empty | It says yes or no. Opening to the first width at a yes would put a small cluster 9 s behind again |
| **Wall time spent waiting for work** | It counts lost cores, collections and waits for the cache as busy, and says how much room there is. Chosen |

Each stage wraps its one wait for new work in an `IdleClock`, at about 5 µs a wait. CPU time that its thread spends on other tasks meanwhile is taken off.
Parts send the reading with their heartbeats, and workers with their pulls, so there is no new message. A zone's *busy share* is that of its busiest stage: the history, the dealer, a shard, the feeder, the median worker, or the busiest decider and the commons added together, since those take turns.

The share covers the probe's whole way, or the last second if that is higher. The last second alone would call a stage idle that has just drained a queue of nine seconds. The whole way alone would call one idle that catches up after a long stop.

## The rule

Under 0.85, a probe is not late however long it took, and the window becomes what would have filled the busiest stage. That is at most twice what was in flight, and three first widths. At 0.85 and over, nothing has changed.
The far state, its aim, its memory, its peak and its judge are gone. The window's file is only eight lines shorter, and the measuring adds about 150 elsewhere.

## On real processes

Ten machines ran on one host, with divided gates and three times the brief's fleet. All five gates' histories were stopped for 1.5 s in every 2.5, from the first second. The old and the new code ran at the same time on the same cores, once, at a load average of 170. The new also has other changes of that day.

| thousands of events a second, of 180, in each 5 s | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | worst lateness | 503s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Old | 129 | 133 | 129 | 105 | 96 | 50 | 38 | 43 | 29 | 40 s | 887 |
| New | 174 | 173 | 188 | 178 | 180 | 178 | 179 | 184 | 179 | 3.8 s | 165 |

The old cluster took 700,000 a second as soon as the stops ended, so its collapse was the controller's. Patches fell over 40 s behind in both, since a stopped gate answers none.

A true overload must still be held. `benchmarks/faults/overload.py --scale 0.1` gave these, in one run each, at load averages of 70 to 220. Only the pairs with incidents ran at the same time.

| overload | cores | code | events taken a second | acknowledged, p99 | decided, p99 | promises |
|---|---|---|---|---|---|---|
| 2 million events a second | 2 | Old | 498,000 | 2.2 s | 6.2 s | Kept |
| | | New | 440,000 | 1.9 | 4.9 | Kept |
| The same, with two shards | 2 | New | 377,000 | 3.3 | 9.3 | Kept |
| 500 patches and 50 incidents a second | 4 | Old | 6,460 | 0.3 | 8.7 | Needs were late |
| | | New | 6,240 | 4.2 | 5.4 | Kept |
| The same, both on the same two cores | 1 | Old | 2,860 | Never | No verdict in ten minutes | |
| | | New | 3,860 | Never | Never | **102 needs were late** |

With one core for thirty processes, start-up alone took 42 s, and neither code works.

## The handshake storm

At fifty times, on 25 machines, the new controller still failed. For the first 6 s almost nothing was stored, and the gates were idle. With 5,000 senders of patches that lasted the whole run, and 84% of each gateway's thread went to TLS handshakes.
A sender that has no answer in 0.2 s tries the next gateway on a new connection, and closes the losers. A connection costs a gateway 3.4 ms. It accepted up to 64 in each turn of its loop, and a request takes a dozen turns. So answers took seconds, which brought more connections.

Now a turn begins one handshake, or up to eight after a long turn, so that a busy gateway still lets a stop in. A client that closed while it was in the kernel's backlog gets none.
With the benchmark's own senders, 120 of them against one starved gateway, twelve patches each took 6 to 7 s. Before, they had not ended after 60 s.

| not done | why |
|---|---|
| Handshakes on other threads | The event loop's own TLS makes them, so this needs a transport of our own |
| No session tickets | It saves 5% |
| Gentler senders in the benchmark | That would make it easier. The Python client already backs off, with five tries in 4 s where those make twenty |

The same run showed two costs that grow with an overload. Counting the lines of waiting bodies took 6% of a gateway, and now goes by their first 16 KiB. Reviewing unmatched names took 13%, and now rests after a large review. Neither gain was measured.

## The swing

With handshakes cured, fifty times started well, with 1.1 to 1.6 tries a request. It still failed. The rate swung between 1 and 7 million a second every 9 to 12 s, and three zones' lag between 0.2 and 5 s, in step.
I first blamed a stale busy share, but a model with a reading 0.8 s old did not swing. It did once its delay grew faster than its queue, as when larger passes take longer through every later stage.
One quick probe of the drained pipeline then doubles the window in each round trip. All gateways see it together, and their senders have backlogs to fill it at once.

| in two such models | worst lag in each 3 s | rate over capacity | seconds of capacity used, of 60 |
|---|---|---|---|
| Before | 2.2 to 4.8 s | 0.2 to 1.9 | 51; 52 |
| Growth by time to spare goes by the mean rate of folding | 2.5 to 4.9 | 0.3 to 1.7 | 50; 50 |
| And a quick probe counts for at most 1.5 times that rate | 1.7 to 3.3 | 0.5 to 1.1 | 49; 49. But distant gates never worked off a backlog |
| **Both go by 1.5 times that rate** | 2.1 to 3.2 in one; 2.3 to 4.4 in the other | 0.6 to 1.3; 0.3 to 1.7 | 49; 51 |
| And work is released at no more than that rate | 1.8 to 3.5 | 0.5 to 1.3 | 50; 50. The same fault, in one scene |

The fourth is in. It damps the swing, does not end it, and gains no throughput in the model. It has not run on separate machines.
On one host it still took all the load of the stopped gates above. The flood on two cores gave 392,000 events a second at a load average of 220, and was decided in 6.0 s.

## The other causes, each by itself

| cause | cure | gain |
|---|---|---|
| After any stale probe, work larger than one gateway's window rested for 3 s. Gates that stall have such probes all the time, so a large batch never went in | Only work that alone makes the whole cluster late rests | In the model of a cold start, the worst backlog was gone at 24 s, and not at 69 |
| A turn fell at the end of a request's work. The benchmark's backlog is 20,000 events, over twice its sender's share of a wait of 1.5 s. It was always refused, and was a stranger at the next gateway | The turn falls at an evenly drawn point of the work | Such a sender got 4 batches in during a modelled overload, and before none |
| A body was parsed before it waited, even if it was then refused, or another gateway had stored a copy | While the window is full, lines and columns wait unparsed at a guessed cost, which is corrected afterwards. One whose connection has closed is dropped | Not measured by itself |
| The first sample from an unknown host of any service made the gateway index every listed instance by host, in its event loop. Churn brings such a sample to all gateways in the first second | Only a service that lists instances calls for that table | 28 ms became 0.2 at five times. That scales to 0.55 s at a hundred, on a quick core |
| Gates that faltered for 1.5 s just after a pause of 40 had lost "a second of the usual load" (bug 3662) | They must also lose a tenth of their backlog | No refusal in the model |

## Wrong guesses

- I took the starved batches in the model for gateways with unequal windows, and gave each at least its even part of the cluster's rate. That changed nothing there. It stays, because nothing else evens the windows out.
- My first test of starvation passed on the old code. A stranger counts as a small sender, and its batch fitted the reserve. It starves only once the reserve is smaller than the batch, as after a collapse.
- I expected the drawn turn to end long waits. In a lasting overload of one and a half times, with senders that move on at each refusal, the longest wait fell only from 42 s to 35. Even first come, first served gave 30 to 35, since each try is a fresh draw.
  Serving the oldest evidence first did best after a passing overload, with 11 s beside 16 to 18. But a sender that replays an hour would then always go first, so it was not built.

## What is left

- Bug 3371 is still open at fifty times. Any lag over 0.25 s puts the benchmark's patches behind, events then name unknown instances, and the dealer spends a third of its time on those.
- A busy arbiter holds back plain samples, which cost it nothing. Only that slows the coming of new needs, so it stays. After a hard storm it may prolong the senders' backlog.
- An overload is held at a lag of 0.8 s, in which a sender that awaits each patch gets about one a second.
- Remote write and OTLP are still parsed before they wait. Clients still send copies to further gateways after a silence, and a copy that is admitted is stored in the log and skipped.
- No sender is shut out, but its wait has no bound: the chance is the same at each try.
