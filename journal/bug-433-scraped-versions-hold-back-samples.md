# Bug 433: repeats of unchanged versions hold back a scraper's samples

**Found by** a model-run tester of rollbacks. It is a regression from the fix of [188](bug-188-floods-of-facts.md).

**How it showed.** A sender of 40,000 services' unchanged versions and error rates, every 15 s, fell ever further behind. A
gate used 123 s of CPU where 0.6.0 used 18 s. At a load of 195, three unrelated drains did not come within 40 s.

**Causes.**

1. Each repeat had the service's timeline derived afresh, and brought a review. If the service had ever ailed, fallen silent or lost a
   pod, that review judged all its repeats again, up to 11.
2. The ration was 2,000 notices a second, this sender needs 2,667, and a request's samples wait with its notices.

**The fix.**

- A repeat is only noted, with a stand-in verdict, if the last one was calm and no symptom has fired since (`evidence/deploys/repeats.py`).
  Late samples or a retraction still have it judged in full.
- Stand-ins also outlast a review, unless something has lately fired. Before, each instance that moved had 23 verdicts taken.
- A gateway remembers each service's last version, and books a repeat at half the price of a new version. The ration's credit covers
  a whole scrape of 40,000 ([434](bug-434-copies-of-a-batch-each-booked-the-ration.md)).

CPU time in one gate for a repeat and all that follows from it, in µs. There were 1,500 services with full histories, at loads of 7 to 20.

| the service | before | after |
|---|---|---|
| Has always been well | 145 | 35 to 70 |
| Was deployed in the last five minutes | 510 | 55 |
| Once had errors on an instance | 1,480 to 2,690 | 40 to 55 |

On real processes, 14 scrapes of 40,000 versions and error rates were each stored within 1.2 to 6.3 s of being due, with no 503.
Unrelated drains took 1.0 to 3.7 s, and a gate used 31 s of CPU in 210 s. The load rose from 20 to 48. That is one run.

**Tests.** `tests/gate/deploys/test_scraped_versions.py` counts the work, and compares generated histories with and without the shortcut.
So did 478 more histories, with no difference. `test_a_scrape_of_40_000_unchanged_versions_every_15_s_never_waits` in
`tests/gateway/intake/test_statements.py` holds the ration.

**Cost.** A gateway keeps a number for each service. A repeat for a service that is failing still takes a full review, of a millisecond
or more, and is priced like any other. So is a new version that this gateway has no earlier one to compare with.

**Not built.** Merging an idle service's repeats at once would be cheaper still. But a late notice of another version is placed among the
last eleven, so they must stay apart.
