# Queries, and whose series it is

Bugs 3005, 3011, 3013, 3014, 3023, 3024, 3029, 3036 and 2422. Model-run testers found them with a real Prometheus 3.5 and a
real VictoriaMetrics 1.112, or by reading those programs' specifications. They share a cause: an answer was taken to say more
than it does. A sum does not say what lies under it, and a name does not say which cluster it is from.

Times are from a shared host at a load average of 40 to 110.

## Two clusters (3011)

**Problem.** With two clusters in one store, staging's crash loop evicted production's `db-0`. Keeping `cluster` in the
answer changed nothing, since a subject was named without it.

**Rule.** No action is taken on a subject that two clusters have reported on, until the `match` setting names this one.

| Where to judge | Verdict |
|---|---|
| In each gateway | Not built. Each cluster's sender may reach another gateway, and a restart forgets. |
| Hold everything once any two clusters are heard | Not built. A fleet with unique names in several clusters would get no action. |
| Keep every healthy series' labels in the fold | Not built. That is hundreds of bytes a series, for one label. |
| Put a hash of the cluster in the variant | Not built. Every such series would change its identity at the upgrade. |
| **A 16-bit mark in each row, kept by the fold for each series** | Chosen. A placed row's OTLP bits move to the label table, which left room. |

Marks never expire. An alert is sent only on a change, so any time limit would have been a guess. The price is that renaming
a cluster pages until `match` is set.

My first design lifted the hold as soon as `match` was set. That would have evicted the pod after all, because staging's
variant goes on firing until it falls silent. So the hold ends only when the site's own cluster has been heard under the
match, and no variant of another cluster fires. I also expected a foreign alert to fire for ever, and wrote the test so. It
falls silent like any series.

Undos are not held. Each cluster's series is a variant of its own, and owes its own healthy run, so an undo is right in both
stories.

**Queries that drop the label.** Editing the shipped queries would have left everyone's own queries unsafe.

| Option | Verdict |
|---|---|
| Add `cluster` to each `by` and `on` | Not built. It breaks a join whose other side lacks the label. |
| Ask once for each cluster, and keep all the answers | Not built. Two clusters' values would share one row, which would still be firing when the match came. |
| Count clusters under each element | Not built. It misses two pods that a join brings to one node name. |
| **Ask which clusters each selector has. Only if there are several, ask which lie under each element** | Chosen. A mixed element has no value. The first question took 0.1 s of 2.9 s of CPU at 20,000 pods. |

**A mistake on the way.** A fact keeps its row's whole kinship, so the mark made it no kin of its own later series once the
match was set. I found that by reading, after the first commit.

**What cannot be told.** A subject that only the other cluster reports on gives the same input as one of ours. So does a second
cluster with no label. A series with no label counts for no cluster, because Prometheus adds its external labels to what it
sends and not to what it answers. Two names share a mark once in 32,766 pairs.

**Tests.** `tests/runbooks/test_two_clusters.py` has the seeded test, on four ways in, with a new gateway for each request.
All 24 runs acted wrongly before the hold was connected. It also compares layouts and restarts.

**Cost.** In runs of 2,000 rows, the fold spends 6 ns more on a scraped row with no cluster label, and 14 ns on one with it.
A series' first mark takes 3 µs, and one entry of a dictionary. JSON Lines pay nothing.

## A sum that loses a series (3005)

**Problem.** A host's bad disk stopped being exported. Its sum fell to zero, and the host was undrained.

**Rule.** While a host's element owes a healthy run, a value that is not bad and rests on fewer series counts as missing.

The count travels in the element's labels, which the fold already keeps for a variant that has fired. So there is no new
state, and a retraction or an edit ends the wait as it ends any other. I did not make the count part of the variant, because
a sum that only gains a series would then be lost for ever. One variant for each series would have needed no new code, but 512
rows for a sum over CPUs.

Three things need care.

- A disk may vanish before the third bad reading, which the range still supplies. So the count at firing includes the series
  that are in range.
- The left of an `or` is meant to end, as in the cookbook's `fault or 0 * present`. It is not counted.
- A yardstick such as `scalar(avg(x))` loses series when other hosts go. Only selectors that keep a host's label are counted.

Tenants, services and instances are not covered, since their pods come and go. A host's sum over its pods is: a drain
shrinks it, so that undrain now waits, and pages. Equal counts do not prove equal series, but a disk that is replaced by
another has recovered.

**Test.** `tests/runbooks/test_vanishing_series.py` is seeded, on a real Prometheus. Without the rule, 8 of its 28 fail.

## The server's own time (3023)

VictoriaMetrics answers as of 30 s ago. The questions called a series overdue by its time, and the gateway by its own, so in
between a series was overdue to one and not to the other. One bad sample then counted three times. Both now go by the answer's
`time()`. The same seeded test asks servers that lag by 0, 30 and 70 s, and 2 of its runs fail without this.

## Stale markers and type labels (3024)

VictoriaMetrics's `timestamp(x)` looks past a stale marker. The cure, `timestamp(x) and x`, matches nothing under Prometheus's
type labels, because only one side keeps `__type__`. So every match on all labels now ignores `__type__` and `__unit__`.

With those labels on, 400 generated queries were put to Prometheus 3.5. All were dated rightly but for 13, in which the flag
changes what the query itself means. No test in CI has that release, so one holds the elements that it gives.

**Cost.** This is the crash-loop runbook's query of 0.9.0 over 20,000 pods, in the server's CPU seconds.

| Form | CPU |
|---|---|
| 0.9.0 | 2.6 to 3.6 |
| With `and x` in every question, and the question about clusters | 4.2 to 4.5 |
| With no `and x` in the questions about overdue series | 4.4 to 4.7 |
| With the parts joined as a balanced tree | 2.9 to 3.4, beside 3.1 to 3.6 for 0.9.0 |

I blamed the second selector, and was wrong. The parts took 2.9 s when asked one by one, and 4.8 s together: in a chain, each
`or` goes over all the elements before it. The oldest date also takes one `timestamp` now, and took two. The runbook's new
selector for ended pods is not in these figures.

## Long queries (2422), and other servers' words

0.9.0 tried a GET, then a POST, then short GETs, and then short GETs without one question. It told a proxy's refusal from the
server's by the body, and took VictoriaMetrics's limit of 16 KiB for final. Now length alone decides: a GET up to 8,000 bytes,
a POST above that, and pieces above 16,000.

The loss is that a proxy which passes only GET no longer carries a long query, such as those of three example runbooks. That
pages, and `doctor` names the cure. Always using short GETs would have kept it, but asks for all dates twice, for everyone.

- Prometheus 3 wants a dotted name in `by` quoted, and VictoriaMetrics refuses the quotes. Such a label is now never named there.
- VictoriaMetrics quotes the query before an error's cause, and sometimes after it. Keeping the text's end did not suffice, so
  long quotations are dropped too.

## Mismatches that had only been read (3029)

| Mismatch | Finding |
|---|---|
| Thanos's partial sums | Warnings and `isPartial` were already refused. Requests now also forbid partial answers. By Thanos's proposal on store health, an unhealthy store is never asked, so no parameter helps. A host's sum is covered by its count, and the manual advises strict endpoints. Thanos was not run. |
| Ollama's cut prompts | Confirmed on Ollama 0.24, below |
| Azure and `maxLength` | Not run. A refusal is a 400, which pages and gives no vote. |
| Directory buckets and `Content-MD5` | Not run. A refusal pages as `archive_failing`. |

With a context of 4,096, Ollama reported these counts.

| Characters | Words, numbers and runs of signs | Tokens read |
|---|---|---|
| 1,149 | 216 | 319 |
| 7,668 | 1,936 | 3,023 |
| 12,073 | 3,096 | 4,096, of about 4,800 |

My first rule refused a count below the middle column, which no tokenizer should reach. The last row passed it. So a count that
exactly fills a usual context is refused too. With a context of another size, a cut of under a third still looks like a
thriftier tokenizer. The gate's own checks do not depend on the vote.

## A Service's name, and ended pods (3013, 3014)

The Prometheus chart's endpoints job adds `service`, `namespace` and an address, and no `pod`. A listed instance of the same
namespace now outranks that `service`. I first let any listed pod do so, and two tests of proxies failed. A pod job adds no
`service`, so there the label is the pod's own word about another service. That case stays unmatched, and pages.

The crash-loop query now leaves out ended pods. In someone's own query an ended pod still pages, since it looks just like a pod
that the inventory wrongly lacks. The page now names it.

## Headers (3036)

They are parameters of the URL, whose query already stays out of the log and reaches discovery and `policy test`. A JSON
setting would have changed each of those. A token's file is sent only if it holds one token, so that a setting cannot send
out a key or another setting's password.

`tests/stack/test_shared_store.py` plays two clusters, a vanished disk, a stale marker, a Service, an unlisted pod and a header
on one real cluster, with a real VictoriaMetrics that lags.
