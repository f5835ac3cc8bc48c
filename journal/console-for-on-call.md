# A console for the person on call

The console of 0.7.0 explained an action that had been taken. A model-run tester who was paged about a host could not look it up, or hold its rack.

## Drawing

| Option | Verdict |
|---|---|
| Rebuild a panel whenever its data changes, as before | Rejected. A rebuild takes the focus away, so nobody could work through 200 approvals by keyboard |
| lit-html | Rejected on paper. It sets `innerHTML`, and so needs a Trusted Types policy |
| **Preact and htm, 16 KB, copied unchanged** | Chosen. It needs no build step, and the content security policy stayed as it was. The UMD builds are used, since the module of hooks has a bare import |

The plot is still our own SVG, now in percentages, so its text keeps its size at 390 px. A canvas library was not tried: tests read the dots.

## Search

| Option | Verdict |
|---|---|
| Ask the dealer | Rejected on paper. The scan would run on the path of every decision. Even a host's short list of services, which does go there, took 85 ms in a storm |
| An index of trigrams | Rejected on paper. It is another copy of the fleet in each gateway |
| **Scan the gateway's own names, 16,384 between turns of its loop** | Chosen. Each step joins its names and searches the one text, and looks at single names only after a hit |

It gives no total, since counting needs a look at every name. A gateway knows no racks, so it asks the gate for their names, and waits 20 ms at most once it has any answer.

From `benchmarks/search.py`, one run each, in ms. `head` is the control: every read first waits for that barrier.

| read | 40,000 services in `hard-storm`, load average 62: median, p95, worst | 400,000 services with no telemetry, load average 32 |
|---|---|---|
| `head` | 19, 35, 50 | 3, 4, 4 |
| search, typing an id | 21, 41, 49 | 21, 27, 56 |
| search, no match | 23, 44, 66 | 23, 25, 27 |
| `why TARGET` | 117, 227, 1,530 | 5, 7, 8 |
| samples | 392, 631, 939 | there were none |

`why TARGET` missed 200 ms in that storm. It waits for the gate, whose thread was 85% busy. The storm kept every promise, with a p99 to decision of 4.7 s.
No storm was run beside it without the reads, so their cost to decisions is not measured.

## Samples

The log has no index by series, so the past costs a scan: four million positions a request, which is about a minute at 60,000 events a second.
Scanning at every poll would decode the whole stream once for each open page. A shard already keeps each series' last four values, so `why` carries those, and a page scans once.
They are also the only place where a rate exists: the log has the counter.

I guessed that four values would bridge any poll. A screenshot in the storm showed a fast service's lines running straight across two seconds that were never fetched.
Now a line joins only samples that are known to be neighbours, and a gap is read from the log.

## Counts

The history knew how many needs were blocked, and not which. An errand to the arbiter would have made it the only read that reaches there. Instead each outcome carries the blockers that have changed.
Silent series are listed by the shards in turn, each only for the rows of the page.

The overview's own lists are paged by asking for a longer overview, so a late page costs as much as all before it. Budgets and the limit on pages bound those lists.

## What was looked at

Chromium at 390 and 1,440 px, light and dark, and a real cluster with 100,615 decisions and 203 approvals at 390 px. Most of those decisions were a person's, blocked by a hold.
No other browser, real phone or screen reader was tried.
