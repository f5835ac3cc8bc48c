# An independent test of 0.8.0's fixes to evidence, labels and drains

A model-run tester, who wrote none of the fixes, tried about 70 scenarios on five-machine clusters. The scripts were scratch work, and each ran once or twice, at a load of 30 to 70.
Most used `unknown_after_s` of 12 to 30 and `resolved_for_s` of 8. The real programs were 0.7.0, two Prometheus servers, node_exporter 1.5, and a Kubernetes control plane with a scripted kubelet.

## Found

| bug | what | since | |
|---|---|---|---|
| [645](../bug-645-ha-pair-taken-for-two-exporters.md) | Behind an HA pair, a moved exporter undrained nothing | 363's fix | Fixed |
| [646](../bug-646-ha-pair-breaks-its-own-runs.md) | An HA pair that missed scrapes in mid-run never fired or cleared | 0.7.0 | Fixed |
| [647](../bug-647-idle-device-resumes.md) | A GPU that failed early in a job was never undrained | 533's kind | Fixed |
| [648](../bug-648-old-policy-cannot-be-edited.md) | A policy with a signal `*_total` could not be edited | 525's fix | Fixed |
| [649](../bug-649-collector-scrapes-its-own-host-by-name.md) | A Collector that scraped its own host by its full name was disputed | 512's fix | Fixed, but for a container's name as the target |
| [650](../bug-650-pools-were-too-wide.md) | A chart's only database could count as redundant | 534's fix | Narrowed |
| [651](../bug-651-policy-test-pages-for-its-own-end.md) | `policy test` paged a reporting host as silent | 0.7.0 | Fixed |
| [652](../bug-652-stamped-host-beside-a-bare-instance.md) | A scraper's `host` had a healthy host drained | 512's kind | Fixed where `up` is sent |
| [653](../bug-653-veto-outlasts-a-recovery.md) | A veto outlasted a recovery | 0.7.0 | Fixed |
| [654](../bug-654-short-lived-series-show-no-touch.md) | A resolved look-alike never ends among short-lived series, and pages | 511's fix | Open |

I took 645's first failing test for one bug. It was two, and the older one showed only once the first was fixed.

## Held

| mechanism | tried |
|---|---|
| Look-alikes | An alert that ends, blips, resolves in a long outage, or resolves while its host is unlisted. A fact that ends while its host is away, or comes by an alias. A fact's exporter that moves behind an HA pair |
| Second exporters | One on another host. One of two GPUs that vanishes. A daemon beside an evicted container. A faulty GPU whose jobs come and go |
| Undated readings | A gauge or a JSON event with no time. A log record with only an observed time, resent and fresh |
| Remote write | A real pair, one server on 2.0 and one on 1.0 with metadata, through a drain, a move and an undrain. Empty bodies, `text/plain`, an unknown field, and references past the symbols |
| Holes | One before a bad deploy, after one, told late, sent again with its version, and behind a good version |
| Outages | Five of 30 services that always fail. Three bad deploys were each rolled back in 8.3 to 8.4 s, and in 8.4 s by 0.7.0 |
| Undos and vetoes | Another cause that is under test, never reported, fell silent while clear, begins as the first ends, or is an alert. A retracted recovery, and then a real one |
| `policy test` | A new metric of the real pair, under its own name and mapped. Changed `labels`, which it doubted |
| Kubernetes | A person's cordon and taint before and after a drain. An uncordon during one. Rollbacks after a restart that changed an injected sidecar |
| An upgrade from a killed 0.7.0 | Drains on series that name a device: single, HA, moved, down for repair, or with one server dead. Facts, also of unlisted hosts. An alert's blip, a veto, two causes, a blank notice, a fresh deploy, and cordons |

Two limits that the changelog states were confirmed, and both page: a fact in OTLP logs across the upgrade, and a device's series that ends before the upgrade and moves after it.

## Not reached

- A real Collector, kube-state-metrics, NVIDIA's exporter or Alertmanager. Their labels and notifications were scripted.
- Scrape intervals from Prometheus's targets (230), a look-alike's rename (513), a threshold's edit (524), and an outage that spreads (231).
- KubeVirt, hung webhooks and a restored etcd (531, 532, 522). Their code for drains was only read.
- A blank notice of 0.7.0 that lies behind a seal, and failovers during any of this.

## Review of changed promises

| promise | verdict |
|---|---|
| D21 | Stronger. A leaver keeps only what holds an action back |
| T8 | Changed as the rule "nobody is blamed where labels disagree" requires. It withheld more than it needed to (649), and less (652) |
| T7, T16 | Following no move in a family with second exporters is what 363 requires. Following none behind an HA pair was not (645) |
| K10, K17 | A taint for a cordon, which was allowed |
| K11 | Weaker, and not among the three changes that were allowed. But 534 cannot be fixed without it. It is now narrowed to daemons of one program (650) |
| D13 | The same. The notes said that a pool counts as one workload, but `keep` skipped members altogether. It now guards a pool's last serving node. **It is still weaker:** it ignores `hosts` above 1 for a pool, and drains whose pods are still ready |
| F5 | Weaker, as 535 requires. It also makes a deploy of an injected sidecar's new image, even in Galewatch's own rollback. Other code does run then, and at worst a person is paged, so it stays, and the manual says so |

## Review of changed checks

Each was read against its commit, but for those in the last row.

| change | verdict |
|---|---|
| Facts: `resolved_for_s: 0` in four tests, the two of `test_edits.py`, the planted fault, the 0.5.0 policy, 464's move | As strict |
| Facts: 372 reversed | Stricter against a wrong undo |
| Facts: 363's and 359's expected failures removed | Accepted as a limit. One host's log cannot tell, and both outcomes are tested |
| Ingest: `up` sent first, dated log records, the three rows of 415, 230 and 365 with an interval | As strict for the new rules. With no interval, 230 is a limit and not a fix |
| Holes: 474, 502, 464, 227, 157, `histories.py`, `test_churn.py`, `test_upgraded_timeline.py` | Accepted. Those of 502 and 464 ask for another thing than before: no rollback, and a page |
| 229, "before its first host", reversed | Accepted as a limit, since the logs are the same |
| **Not in the notes:** 231's expected failure removed, a test of calls that disagree reversed, and a longer wait in `test_first_seconds.py` | Accepted. The first is a limit that is still tested, and the second is stricter. The wait is for the new hold. 231's entry admits a median 0.3 s slower in storms, where 0.2 s was allowed |
| Kubernetes: taints for cordons, four removed or merged tests, dry runs left out of the audit, the named loss | As strict. 0.7.0 made the server track fields at each cordon, so the removed test of untracked ones has no case left |
| Checker: requires less beside other causes, holes, new hosts, leavers and redundant services | Each follows a rule in the manual, and most come with a new prohibition. The counts were not worked out again |
| Checker: two planted stories now send a bad sample, `test_new_hosts.py`, the console's wait | As strict for the new rules |
| Checker: seed 205 made an expected failure | **Weaker without need.** It was a bug of the gate (653), and the seed is a passing test again |
| Checker: a gate that lacks a rule is caught on any of 39 seeds, where one was fixed | Accepted. It no longer asks that the seed has no other violation |
| Only the notes were read | The checker's rules for 109 and 517, the draws of `simulate restores`, and the mocks of `test_frozen_source.py` and `test_attempts.py` |
