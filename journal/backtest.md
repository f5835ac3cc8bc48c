# Testing a policy on Prometheus's history

A new cluster's log holds nothing to try a policy on, and no log holds the answers to a query that the cluster does not send.
`policy test --prometheus` fetches history (`backtest/prometheus.py`) and plays it to two rehearsals (`backtest.py`).

## Choices

Only the chosen options were built. The others were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| Raw samples | `metric[Ns]` as an instant query | Remote read is a second protocol, which not every server with the query API has. A range query repeats and skips samples |
| Joins | Ask for up to a second more, and cut at whole milliseconds here | Trusting the selector: it includes its start in Prometheus 2, and not in 3 |
| A piece's length | Starts at a minute, and moves towards 250,000 samples, up to 10,000 s. Halves at "too many samples", a timeout or 64 MiB, down to 5 s | A fixed length is too long for a large fleet or too short for a week |
| Stale markers | Put back where a target's `up` shows a scrape that lacked a series | Without them, a series that ended keeps its state for `unknown_after_s` |
| `up` | Always fetched beside metrics, and only heard of unless a signal reads it | Without it, the gateway's code disputes subjects and may take scrapes for rules |
| Batches | 5 s, as remote write's default deadline, or 1 s where a series would come twice | A batch for each scrape interval would need fewer rounds, but changes which hosts seem to fail together |

A test compares the history of a live Prometheus with what its remote write sent, stale markers included.
All of `tests/replay/test_backtest.py` passed on 2.42.0 and 3.5.3. CI has only the first, and `GALEWATCH_PROMETHEUS` names another.
Five deliberate faults each failed a test: a closed start, pieces past 11,000 points, no markers, no redaction and no halving.

## Cost

`python -m benchmarks.backtest HOSTS HOURS`, one run each, on one core. Prometheus's own CPU is not counted.

| Hosts | Hours | Samples | CPU-s | Wall s | MiB | Load |
|---|---|---|---|---|---|---|
| 20 | 1 | 14,400 | 5.2 (7.7 in an earlier run) | 5.5 | 102 | 117 |
| 20 | 168 | 2,419,200 | 809 | 857 | 111 | 133 |
| 2,000 | 1 | 1,440,000 | 34 | 43 | 224 | 122 |
| 2,000 | 6 | 8,640,000 | 184 | 206 | 242 | 97 |

That is about 4.5 s for each hour and 18 µs for each sample. The limit is not the fetching: in a profile of 100 hosts, that took
under 3%, and the rounds of two gates and ten replicas took two thirds. An empty stretch needs no rounds, so a week with ten
minutes of samples took 3 s. A process for each policy could halve the wait, and was not tried.
