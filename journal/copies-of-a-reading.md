# Copies of one reading

A condition fires on three samples in a row. An HA pair with no replica label, or a recording rule that runs more often
than the scrape, sends one reading under several timestamps. So a run must also last as long as three scrapes, and
the fold has to guess the scrape interval.

## What was wrong

The first guess was the run's longest gap. For a pair that scrapes every `T`, with the servers `d` apart, that is `T - d`,
and two scrapes then pass for three whenever `d` is between `T/5` and `4T/5`. On a real cluster with `T` of 15 s, two bad scrapes
drained a host at offsets of 6, 7.5 and 11 s. The tests had used 0.01 and 2 s.

A rule was known only by the colon in its name. But the policy's signals have none, so `record: hw_errors` is the
natural thing to write, and ten copies of one reading drained a host.

## Options

| option | why not, or why |
|---|---|
| Assume 15 s for every scrape | Safe, but a fleet that scrapes each second would wait 30 s for what takes 2 |
| Take equal values for copies | A gauge that rests at a bad value is no copy, and would wait likewise |
| Read the pair off its gaps | Chosen. The gaps alternate, and two add up to whole seconds. A lone server's jitter does neither |
| Know a rule by its labels | Chosen. Every series that Prometheus scrapes has `job` and `instance` |

The first attempt put the pair's interval in place of the longest gap. That failed at offsets of 9 and 13 s: the half
interval allowed for jitter is exactly what the second server adds. The interval is now a floor, as a declared one is.

## What is left

Two cases have the same timestamps as a faster scrape, and still fire early unless the policy sets `scrape_interval_s`: a
pair within 10 ms of half an interval apart, and a rule with no colon that keeps `job` and `instance`.

## The signs that are used now

`native/machine.h` takes the interval to be at least the longest that these show, for a run of `n` samples:

| sign | the run must |
|---|---|
| Its gaps, and the one before it unless that was a pause | Last `n - 1.5` times the longest. A server with a replica label is exempt, and so is a run whose values all differ, unless its times show servers that take turns |
| Gaps that alternate, or are all of an odd half second such as 7.5 s | Last `n - 1` times the sum of two |
| It is a recording rule (`ingest/recording_rules.py`) | Last `n - 1` times 15 s |
| Three values in a row each came `k` times | Have `(n - 1) k + 1` samples |

None of these shows more than three servers, or a rule with no colon for a single target whose `up` is not sent.
