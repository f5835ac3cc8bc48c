# Testing the fixes of queries, archives and late notices

A model-run tester found bugs [2520](../bug-2520-constant-label-breaks-a-query.md) and [2521](../bug-2521-late-notice-after-a-recovery.md).

**What held on real processes,** in one run each:

- A recovered cluster of 0.8.0 with an archive was upgraded, with a change of archive and a hold at one, three, four and five new machines. At the end, every machine had the four holds and read five marked events. No load ran, and nothing expired.
- Bug 2428, with two Prometheus servers that scraped 4.6 s apart. 0.8.0 drained a host on two bad scrapes. This code drained it only on three.
- The cases of bugs 2410, 2420, 2423 to 2426 and 2430.

After the fix of 2520, 1,820 random queries over live series lost no element on a real Prometheus. That run left out `scalar`, whose NaN for a missing series is dropped.

**Changed checks.**

| Check | Verdict |
|---|---|
| `test_queries.py`, `test_scrape_dates.py` | Stricter |
| The stories for bug 2433 | Sound. They differ from the expected failure: a move still ends without an archive that the recovered cluster never saw |
| The test for bug 2432 | Reversed, to match the manual |
| The Kubernetes tests' ids | As strict |
| The checker's `_was_heard` | Looser. It only opens a verdict, but does so however late the sample came, and also where the gate must count it |

**A lead.** After a late notice, `backlog.put_off` can take a review that is only for pruning as the service's turn, so verdicts wait five minutes. A failing service is still judged at once, and no harm was shown.
