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
until its next sample is overdue, and for 15 s at least. A sender that is merely late gains nothing, so it is held once. `follow_lag` in `native/fold.c` keeps 8 bytes for this, where the inference kept its own.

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

## Tests

- `tests/runbooks/test_unlabelled_scrapers.py`: with one to five scrapers at any phase, two bad scrapes never fire, three do, and a rate is near the true one or has no value.
- `tests/evidence/test_catching_up.py`: replays at 1.5 to 100 times real time never show a state that has passed, and a sender that is always late fires with its third sample.
- `tests/stack/test_readings.py` has the same on real processes, and `tests/gate/upgrade/test_rows_of_0_9_0.py` the upgrade.

## The cost

- `benchmarks/fold.py`, twice each at a load average of 70: a calm sample took 84 and 116 ns, against 78 and 81 in 0.9.0, and with 20% spiking 97 and 103, against 116 and 118. That is too noisy to show a difference. Rows are no larger.
- A scraper with no replica label waits two minutes for an action until `scrape_interval_s` is set. `init`, `status` and `doctor` say so.
- A late sender's series is held for 15 s, or one scrape if that is longer, when it first is late.
- A replay that gains under about a tenth on real time passes for a late sender. So does one that stalls for longer than the hold, until it goes on.
- Bug 2054 has no fix. A checker that counts 20 errors in each run, and an agent that passes on a kernel's unchanging 20, send the same total under ever new start times. The second must not be drained, so both page.
  That page took 30 s, and now takes six samples and one `rate_s`.
