# Queries, and whose series it is

Bugs 3005, 3011, 3013, 3014, 3023, 3024, 3029, 3036, 2422, and 3101 to 3105. Model-run testers found them with a real Prometheus 3.5 and a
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

At first undos were not held, since each cluster's series is a variant that owes its own healthy run. That was wrong:
see [3102](#what-a-model-run-tester-found).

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

The series of tenants, services and instances are not counted, since their pods come and go: see [3105](#sums-over-pods-3105).
A host's sum over its pods is: a drain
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
server's by the body, and took VictoriaMetrics's limit of 16 KiB for final. The first rule by length alone was a GET up to 8,000
bytes, a POST above that, and pieces above 16,000.

That lost proxies which pass only GET, so the rule [changed again](#what-a-model-run-tester-found).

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

## What a model-run tester found

The tester wrote none of the above. 3101 to 3104 each have a scene in `tests/stack/test_shared_store.py`.

### A proxy that passes only GET (3101)

The crash-loop, canary and autoscaler runbooks are 8,600 to 15,700 bytes long with their dates, so they were posted. 0.9.0 had
carried them through such a proxy.

| Option | Verdict |
|---|---|
| POST, and GETs if that is refused | Not built. It is the detection that had just been removed. |
| Always GETs, with the dates fetched before and after the values | Not built. It doubles the cost, and behind a balancer the dates may come twice from one server of a pair and the values from the other. |
| **Always GETs, each of which also asks for a stamp** | Chosen. The stamp is the sum of the selectors' dates, in whole milliseconds. Answers count together only if their stamps are equal. |

The three runbooks take 2, 2 and 3 requests, and one more for the server's time. Their stamps are 250 to 430 bytes long. With the
stamps ignored, 7 tests in `tests/runbooks/test_query_proxies.py` fail. The server's CPU was not measured.

Pieces ask about a moment 5 s ago, because a store that is fed by remote write keeps changing until then. Asking again for only
the missing piece would never end on a pair that takes turns, so each round repeats each piece once more than the last did.

The stamp first had `and x` like the other dates. A query of 3,800 characters then outgrew VictoriaMetrics's 16 KiB, so it has
none. There, a stale marker that is stored between two pieces with no other sample does not change the stamp.

**Still lost against 0.9.0.** One part that outgrows a GET is posted. Generated sums passed by GET at 1,200 to 2,000 characters,
by the length of their selectors, where 0.9.0 passed 7,000 by leaving a question out. A proxy must also take URLs of 8,000 bytes.

### The other cluster's health undid our drain (3102)

There were two ways in. A query that drops the label has one variant for both clusters. So once our drained host fell silent,
its healthy namesake cleared it. And an undo's second premise, which had never fired, was clear on the other cluster's series alone.

**Rule.** Doubt holds undos too, and a held undo pages. A `clear` premise on a contested subject needs its own series to have
been heard under the match.

Holding the undo was not enough, because the fold would already have cleared the condition when the hold ended. So an element now
names its hidden cluster in a label, which the fold keeps like a sum's count. A good value from another cluster is passed over.
The label also replaced the mark that travelled beside each element.

**Cost.** Every such element is stored with its labels, and takes one turn of a loop in Python. That was not timed.

### The other cluster's fault drained our host once the match was set (3103)

The other cluster's sum had fired, and was rightly held. Our first healthy sample under the match vouched for the series, whose
one variant was still firing. The same label mends this: the variant stays in doubt until it clears, or until our own value is bad.

### The starter never undrained a node whose exporter was replaced (3104)

A drain may evict kube-state-metrics, and its old and new pods are then both scraped for a while. The count under `max by (node)`
rose to two, stayed awaited for ever, and `lost` paged. That page advised `up`, which cannot help a query.

| Option | Verdict |
|---|---|
| Count the series of each exporter apart | Not built. The bad one of two exporters could then vanish unseen. |
| Count exporters that agree as one | Not built. It is a guess, and takes three more questions. |
| **Await the counts of the first and of the latest bad value** | Chosen. A count that rose and fell between those is a replacement, which equal counts already allowed. |

So a series that comes after the first bad value, and ends while another is still bad, is no longer awaited. An overlap at the
first or the last bad value still waits, and pages. The page now names a retraction, which undrained the host on a real cluster.

### Sums over pods (3105)

**Problem.** A tenant's or a service's sum cleared while the exporter of its bad pod was down, so the noisy-tenant runbook
unthrottled. The tester left it open, because a deleted pod gives the same sum, and a count of series would hold every undo that
follows a deletion. But the two stories differ in `up`: a deleted pod's target goes on answering, or leaves the list.

**Rule.** While a tenant's or a service's sum owes a healthy run, a value that is not bad counts as missing if a target that fed
its bad values has `up == 0`. `lost` then pages, and says to look for that target.

| Option | Verdict |
|---|---|
| Hold while any target of the selector's jobs is down | Not built. A large fleet always has one. |
| Join the series of a long range with `up == 0` | Not built. It reads every series over that range, undoes wrongly when the range ends, and waits for targets that were down before the fault. |
| Count the targets, as a host's series are counted | Not built. A pod that is its own target takes that away when it is deleted. |
| **A bad value names its targets, every value names those that are down, and the fold compares the two** | Chosen. It needs no time limit and no new state, and whoever asks remembers nothing. |

The fold awaits the targets of the latest bad value, and any earlier one for as long as that stays down. So the list does not
grow with a long fault's turnover. Each target is named by a 32-bit hash of `job` and `instance`. A collision can only hold an undo.

A target's name follows the query's relabellings. It cannot follow a join whose labels a sum then drops, since PromQL has no
many-to-many match. There an element rests on all the targets that agree with it in the labels which outlast the join. That
may hold an undo for another tenant's target, if it goes down during the fault.

**What cannot be told.** Series whose `job` and `instance` match no `up`, as after federation or under a recording rule that drops
them, end in the same way whether their exporter is down or their pod is deleted. A target that leaves the list is taken to be gone.

**A mistake on the way.** I first went by `up == 0` alone. But when an exporter returns, a `rate` lacks its series for one more
scrape, and with `samples: 1` that undid the action. So a target counts as down until two scrapes in the range have worked.

**What is left.** If the elements times the targets that are down exceed a million, the
list is cut to "any", and every such undo waits and pages.

**Tests.** `tests/runbooks/test_sums_over_pods.py` plays seven fates of the bad pod under five queries, the runbook's among them,
on a real Prometheus and a real VictoriaMetrics. Without the rule 40 of those 70 fail, and so does the stack's test. The other 30
are recoveries and deletions, which are undone beside another tenant's failing target and one that was down all along.

**Cost.** This is the noisy-tenant runbook over 20,000 pods in 997 namespaces, with 500 targets up and 20 down. It is in CPU
seconds, for four runs at a load average of 45. The question about targets is sent only while some element is bad.

| Form | Prometheus | The gateway's dating | Answer |
|---|---|---|---|
| Before | 3.8 to 4.7 | 0.02 to 0.04 | 0.56 MB |
| With `up == 0` | 3.8 to 4.9 | Not timed apart | 0.57 MB |
| While a tenant is bad | 0.6 to 0.9 more | 0.18 to 0.27 | 2.7 MB more |

Each element's labels also take 7 bytes for each target that is down, before compression.

An instance's sum is not counted on purpose. Its series come from one exporter, so all of them end if that is down. And a
process that restarts drops the counters of its errors, so a count would hold the most ordinary recovery.

### What held

- On a real cluster, a header and a token's file reached queries, discovery and `policy test`. A front echoed both in four kinds
  of bad answer. Neither was in any output, page or log entry, nor in any file outside `secrets/`.
- The stack's test passes with two shards and two workers. It also passed once with every machine killed and restarted in the
  middle of the hold, and the leader killed after that.
- The tests of type labels, headers, ended pods, `doctor`, and `match` in `policy test` each fail with their fix taken out.
- Of the shipped policies, only the starter aggregates a host's series.
- An upgrade in the middle was not run. A sum that fired under 0.9.0 has no count until its next bad value.
