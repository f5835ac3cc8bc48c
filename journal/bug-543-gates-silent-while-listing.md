# Bug 543: from about eight times Northgale the cluster never starts

**Found by** a model-run stress test of 0.7.0.

**Cause.** A gateway's first request makes a gate list every alias, in one step of its event loop. At ten times Northgale that took 1.3 to 2.2 s. A gateway leaves a gate that is silent for 1.5 s and asks the next, so every gate listed again and again, and no answer was read.

**Fix.** `Listing` in `gate/dealer/names.py` gathers 5,000 names a step, and the gate folds and answers between steps. Subjects that change meanwhile are listed again at the end, so the answer is still that of one moment. Gateways that ask together share one listing, and their answers are encoded one at a time.

| 400,000 services, CPU time, three runs, load average about 80 | before | after |
|---|---|---|
| Longest silence | 1.34 to 1.46 s | 0.17 to 0.18 s, to encode 24 MB |
| A step, median | | 11 to 14 ms |
| Listings for five gateways | 5 or more | 1 |

These figures are of the listing alone. No cluster of that size was started for this fix.

**Not chosen.** More patience in the gateway would only move the limit, and would delay every failover.

**Since replaced.** The gate no longer lists aliases at all: see [A gateway's names at ten times](names-at-ten-times.md).

**Tests.** In `tests/gate/server/test_names.py`, one counts the gate's calls while it tells 20,000 hosts. Another changes the inventory before the answer is packed, and compares it with the inventory as it was.
