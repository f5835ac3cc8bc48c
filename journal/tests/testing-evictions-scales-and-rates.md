# Testing the fixes of evictions, scales, rates and corrected clocks

A model-run tester read the fixes, and tried the likeliest faults on five real machines and a real control plane. It found bugs 2320 to 2324.
Each was run twice, once on 0.8.0, and once without its trigger.

## What held

- 8 earlier cases of drains, rollbacks and throttles.
- In process only: clocks 5 to 110 s fast and then put right, for levels and rates, by OTLP and remote write. A sender whose samples arrive 30 s late took about a minute to fire.
- In process only: a change of sender between two collectors with a replica label and different start times.

## The changed checks

| Check | Verdict |
|---|---|
| The checker's count of a pool's hosts | Stricter, since it used to skip the members. It uses sets where the gate uses counts, and its tests show it failing in both directions. |
| Pools in the restore simulation | A little weaker for plain `keep`: 30% of services stand alone, where 70% did. |
| `tests/discovery/test_pools.py` | As strict, except that no test there makes a member unready any more. |
| `test_verbs.py`, a pod on another node | Stricter. |

## Leads

- In process, bug 2321's false rate also comes from a recent boot time that steps by 2 s, and from two collectors with no replica label that start 9 s apart.
- In process, a counter with no start time that restarts before each scrape, and reads 300, 299, 298, has a rate of 0 to 5 where 20 is right.
- From the code: the undo of a scale by 0.8.0 is refused once another action has replaced its note.
- Not tried: lost answers (2013, 2014), recoveries (2221), copies (2016), orphans (2062), a throttle in a surge (2064), and any soak with faults.
