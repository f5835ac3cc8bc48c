# Testing the fixes of queries, joint symptoms and clocks

A model-run tester spent half an hour on real processes, and found bugs 2371 to 2376. There was no soak under load.

## What held

- **Rewritten PromQL.** On Prometheus 2.42 and 3.5, with all series live, each query's plain answer was compared with what Galewatch's own code sends and keeps.
  That covered the 20 queries of the shipped policies, 100 written by hand and about 1,350 generated ones. None failed only when rewritten.
  The test data gave no answer to those of `autoscaler-at-limit` and `noisy-tenant`, or to a third of the generated ones.
- **2306.** A dead node kept the budget's only place through three edits of the policy, a restart of all machines, silence, and leaving the inventory.
- **Clocks.** A hold of 0.8.0 kept its length through a rolling upgrade with one slow clock, steps of three clocks during and after it, and a failover. An outage in which all are killed counts towards a hold.
- **Earlier scripts** for 2101 to 2104, 2201, 2202, 2270, 2331, 2342 to 2344, 2360 and 2362 to 2366 pass. No new variants were tried of 2101 to 2104, or from 2342 on.

## Verdicts

| What changed | Verdict |
|---|---|
| S20 | Weaker as written, on the safe side. A hold outlasts a pause of all machines (8 s for 8 s), and the lag of bug 2375. It no longer ends early at a step under one leader. |
| S29 | Stronger on a machine whose own clock is wrong. Weaker on all others while two members are down and one clock is slow (bug 2375). |
| The checker's clock steps (read only) | Stricter about an early end, and less strict about a late one. It trusts the product's `steady`, so it would accept the false step of bug 2375. |
| The checker's joint symptoms (read only) | As strict for one premise, and once a symptom has surely come. Otherwise it allows either rule, which is looser. |
| The tests of 2201 and 2202 | Their assertions are unchanged. The new test with two members down stops after 10 s and allows 1 s, which hides bug 2375. |
| The new field of `FromLeader` | It did no harm in the upgrade. |

## Leads

- `or vector(NaN)` is taken for an ended series, since NaN differs from itself. Seen only outside a cluster.
- The checker finds steps between ticks, and the gate between entries, so several small steps may count differently.
- Not tried: 2306 through an upgrade or with a veto, and discovery under a wrong clock.
