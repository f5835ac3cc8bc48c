# An independent test of the speed work

A model-run tester who wrote none of it had four cores for half an hour, at load averages of 40 to 136. Main moved meanwhile, from d78796ab to e2c5a0ce.

## Finds

- [Bug 1000](../bug-1000-an-old-worker-erases-a-vote.md) and [bug 1001](../bug-1001-a-veto-that-was-never-cast.md) were false alarms of the checker.
- **Bug 1002** is a wrong verdict, in a rule that is older than this work. Seed 5304 of `test_unanimous.verdicts` has it. A version's failing host is replaced, and the new one has a healthy run.
  The next version's flickering samples merge that run into a mixed stretch. When the verdict is taken again, `Judge._is_untried` takes the instance for one that has shown nothing, and lets its failed predecessor speak.
  Asking for `is_blurred` there does not help. Asking whether a mixed stretch spans the version's end does.
- Two rehearsals with `rivals` broke P5 at 274889a8, and have changed course since. In both the gate held back.
  In 208 it planned no rollback past a version that lasted 0.3 s, which also fails before the speed work. In 209 a retraction restored a veto, whose recovery the checker dates earlier. That is so without `_sleeps_on` too.
- With a reasoner that errs one time in four, the checker blamed the product for one need of 1,128 that four noes had dismissed, before five ayes were in. All three have since been [traced](../bug-1140-withheld-actions.md).

## What was tried

*Shrunk* is a copy whose thresholds make a small fleet take a large one's paths: aliases only on demand, 8 remembered answers, tables that grow in place, packed rows, mapped arrays, and lulls.

| what | result |
|---|---|
| `chaos --scale 0.05 --duration 100 --churn 30 --runbook`: seed 77101 undivided with `--orders`, 77102 with 2 shards and 2 workers | No promise broken. 203 required actions, none missed |
| `chaos --scale 0.1 --duration 60 --churn 30`, seed 77103, only kills and stale names | The same, of 51 |
| `bench throughput --scale 0.1 --columns`, offered 1.5 million events a second and taking 1.09 | Kept. The oldest of 8 prefixes was 1.8 s old |
| 22 cases of earlier releases about rollbacks, names, aliases, votes and seals | 21 hold. `window_ends_at_seal` could not be staged |
| 17 such cases, shrunk | All hold |
| The simulator, shrunk: 12 `system` seeds from 771000, and 8 each of `restores` and `signals` from 772000 | None failed |
| Address and undefined-behaviour sanitizers: 170 tests of kernels, names and packing, and one `restores` seed | No report |
| 819 unanimous verdicts on fresh seeds, against the judge with the real earlier notices | The same. `reported` can be later, since the shortcut reads no other signal |
| 720 fresh seeds, with skipped reviews against all reviews | One differs: bug 1002, where skipping is right |

Not tried: a fleet large enough to choose its layout, or a storm large enough to put off a seal. Those two were only read.

## The changed checks

| whose | verdict |
|---|---|
| The dealer's, the world's, the fold's, the arbiter's, the workers' | As their authors describe, and as strict, but for what tested a mechanism that is gone |
| The log's | None changed. The simulator does not cover its Unix socket |
| `tests/scale/test_pace.py` | **Looser.** The lag in an overload may be 1.8 s and then 1.1 s, where it was 1.25 and 0.75. Votes go stale at 2 s, so little slack is left |
| The rest of the gateway's | Their assertions follow the new kernels |
| Bug 462's expected failure | Its successor asks for less: at most 8 readings under a small ration, not none. A redeploy is seen up to 300 s late, which its entry says |
| `test_unanimous.py` | Narrowed after its seed 407 failed. Seed 5304 breaks the narrower claim too |
| The rest of the shards' | The same limits, counted at other calls |
