# What is one reading, and how old

Bugs 230, 365, 2261, 2054, 3006 and 3007. This replaces the inference of [Copies of one reading](copies-of-a-reading.md).

## The problem

A condition asks for three bad readings. An HA pair of Prometheus servers with no replica label, or a fast recording rule, sends one reading under several dates.
Five releases read the interval off the samples: from gaps that alternate, sums in whole seconds, and values that repeat. Each fix guessed better, and a model-run tester then found the next input that fits two stories.

| What comes | One story | The other |
|---|---|---|
| Four bad samples, evenly spaced | One scraper read four times | Two scrapers read twice |
| A counter reads 100, 0, 100 | It was reset | Two scrapes crossed |
| A counter reads 300, 299, 298 | Crossed scrapes. 0.9.0 gave a rate of 4.9 | It restarts each time, and the rate is 20 |

A model-run stress test then showed a related fault with a real Prometheus. It was cut off for three minutes, and replayed its log at seven times real time.
Twenty hosts had failed and recovered meanwhile. All twenty were drained, a minute after their recovery, since any sample under `unknown_after_s` old counted as the present.

## The rules

**An interval is declared or discovered, and never inferred.** `interval_of` in `native/machine.h` is the one place that gives it. With neither, a scraper with no replica label, and any recording rule, is taken to scrape once a minute.
A run of `n` samples must last `n - 1` intervals. So must the fresh run that a repeat rests on. A counter's fall within one interval is a crossing if the interval is known, and undecidable if it is not.

**A series whose lag shrinks is behind.** A sample that takes over 15 s to come is late. The first late sample, and each that has gained over a second on the least lag so far, makes the series read as unknown
until its next sample is overdue, and for 15 s at least. A sender that is merely late gains nothing, so it is held once. One that gains in mid-wait is replaying, and time alone does not end its wait. `follow_lag` in `native/fold.c` keeps 8 bytes for this, where the inference kept its own.

## Options for the interval

| Option | Result |
|---|---|
| Leave out each sample within an interval of the last, as 0.9.0 did for a discovered interval | The first trial. By reading, with a minute assumed, a pod that reports every 15 s would miss its three scrapes in mid-run. It stays only for `out_of`, whose window copies would fill |
| **Hold the run's span to the interval, whichever source gives it** | Chosen. No sample is lost, and one comparison serves all sources |
| Make every OTLP metric wait too | The first trial. A checker that exports each second would wait two minutes. OTLP's data model gives each stream one writer, so only points that a Collector has scraped wait |
| The policy's interval before the job's discovered one, as in 0.9.0 | A job that is slower than the policy says lets two scrapes pass for three. The job's own now comes first |
| With no interval, take a fall within a minute for a crossing | The first trial. It is bug 3006 again, for a counter that restarts more often |

A row works out its state afresh from its last four samples. So a longer interval could take back a firing that lay among them, and undrain a faulty host.
A row therefore takes a new interval only while no change of state lies in its buffer, and the upgrade marks the rows of 0.9.0 that have one.

I first held only a *change* of state to the interval. The checker, written separately from the same rule, then found a failed drain that was repeated after two scrapes of two servers.

## Options for a backlog

These were weighed on paper, and only the last was built.

| Option | Verdict |
|---|---|
| Refuse samples that are over 15 s old | A sender that is always 40 s late, or whose clock is slow, would never be acted on |
| A run must last as long by the log's clock as by its dates | Every sender of batches would wait, and a slow replay would pass |
| Learn each series' usual lag, and hold while it is later than that | A series that first appears in the backlog has none. A lone late log line would never count |
| Make every late series unknown | A late fleet would stir a million healthy series, and trip the brakes. So a series that stays clear is left alone |
| **Hold after each gain, until the next sample is overdue** | Chosen |

My first build compared the time of release in single precision, by way of `-INFINITY`, which rounds a Unix time to 128 s. Seven of the property test's 30 seeds caught that.

## What a model-run tester then found

| Bug | What happened | Fix |
|---|---|---|
| 3200 | A replay stalled for 20 s within a fault that had ended. Its wait ran out, and the host was drained, on real processes too | A gain over a second after the fall proves a replay. Then only a sample ends the wait: one in time, or one that shows no gain for 15 s, after which the series waits once more |
| 3201 | A lag that wavered between 14.7 and 15.3 s began a new wait each time that it passed the limit. At a scrape of 15 s, three of five drains came 17 s late | A sample in time keeps its lag as the least, so the next fall must lose 15 s |
| 3202 | A stricter threshold, applied in mid-replay, fired on the old samples, since only a sample marked a row | A row that is not clear needs no mark |
| 3203 | A job had its fastest target's interval. That outranks the policy's, so two scrapes of a slower target passed for three, whatever was declared | A job has the interval of most of its targets, and the others are listed |
| 3204 | A sender whose lag plus one scrape is over `unknown_after_s` is forgotten between healthy samples, so it waits at each fault | None. It costs 15 s where the samples are nearly two minutes old, and the manual says so |
| 3205 | Instances were replaced in mid-replay. Their successors inherited the old errors but not the wait, and the service was rolled back a minute after it had recovered | An instance that is behind passes nothing on |

My first fix of 3200 dated a proof from the start of the wait. A late sender of 30 s batches then never came out of a replay, since each batch falls and gains at once. So a row also keeps when it last fell, in the same 8 bytes.
For 3203, the slowest target's interval would let one annotated pod slow a whole job. The longer of the declared and the discovered one would take a fast job's resets for crossings.

**A storm behind a backlog.** I paused the senders of `galewatch bench storm --scale 0.03 --seed 7` for 25 s as the storm began, and then throttled them for 20 s. Each release ran once, at a load average of about 100.

| | 0.9.0 | Now |
|---|---|---|
| The storm's drains, in seconds from the pause | 28 to 33, as each run came | 33 to 36, as the sender came within 15 s |
| Actions | 94, some long after their faults had ended | 75 |
| Required actions missed | 0 of 69 | 0 of 54 |
| The longest time to decision, as reported | 26.5 s | 16.3 s |

The last figure is no gain. The checker dates a need from the sample that ends its wait, so it understates the time since the fault by the rest of the backlog.
Three rollbacks came 15 s later than in 0.9.0. In the one that I traced, the pods had been replaced, and the paused inventory still listed the old ones, whose last samples were late.
The checker agreed with each decision, and reported only the pause itself.

**Two stories, checked.** With OpenTelemetry's Python SDK 1.46, a new process that adds 20 to a counter, and one that observes another's total of 20, export the same message but for its times. So bug 2054 stays a page.
Eleven bad samples 2 s apart, with no replica label, may likewise be two scrapes by each of six servers. Nothing acts on them before two minutes unless an interval is declared.

**What held.** The tutorial, with Prometheus 3.5 at its default interval and a real node_exporter, decided 84 s after the disk filled, and cleaned it within 2 s of going live.
`policy test` has no ticks, so it shows a late fault only if some event follows the wait.

## Tests

- `tests/runbooks/test_unlabelled_scrapers.py`: with one to five scrapers at any phase, two bad scrapes never fire, three do, and a rate is near the true one or has no value.
- `tests/evidence/test_catching_up.py`: replays at 1.5 to 100 times real time never show a state that has passed, nor do those that stall, and a sender that is always late fires with its third sample.
- `tests/stack/test_readings.py` has the same on real processes, and `tests/gate/upgrade/test_rows_of_0_9_0.py` the upgrade.

## The cost

- `benchmarks/fold.py`, twice each at a load average of 70: a calm sample took 84 and 116 ns, against 78 and 81 in 0.9.0, and with 20% spiking 97 and 103, against 116 and 118. That is too noisy to show a difference. Rows are no larger.
- A scraper with no replica label waits two minutes for an action until `scrape_interval_s` is set. `init`, `status` and `doctor` say so.
- A late sender's series is held for 15 s, or one scrape if that is longer, when it first is late.
- Each new pod of a late sender waits too. If it is bad from its first sample, it fires 14 s later than in 0.9.0 at a scrape of 1 s, 6 s later at 5 s, and no later from 10 s.
- A replay at 1.05 times real time passes for a late sender, and one at 1.1 times does not. So does one that stalls within its first two seconds.
- Bug 2054 has no fix. A checker that counts 20 errors in each run, and an agent that passes on a kernel's unchanging 20, send the same total under ever new start times. The second must not be drained, so both page.
  That page took 30 s, and now takes six samples and one `rate_s`.

## Finer rules

The manual leaves these details out. They describe 0.10.0.

An OTLP metric counts as scraped if it has a `job`, or its resource has `server.address`, `server.port` or `url.scheme`, as a Collector's Prometheus receiver gives it.
Galewatch knows a recording rule by a `:` in its name, a missing `job` or `instance`, or timestamps that differ from those of its target's `up`.

A sample is late if it takes over 15 s to arrive, or that plus `every_s` for a query. The first late sample puts its series behind, and so does each that is over a second less late than those before it.
That lasts until a sample comes in time, or none has gained for 15 s, or for one scrape if that is longer. So a sender that is always late waits only once for each series, and so for each new pod. If its lag plus one scrape is over `unknown_after_s`, it waits at each fault.
A sender that gains during that wait is replaying, and stays behind if it stalls. If it settles at a steady lag, its series waits 15 s to show that, and then once more.
