# Testing the fixes of absences, brakes, shared drains and clock steps

A model-run tester read the fixes of bugs 2240, 2330, 2380, 2381, 2402, 2440, 2411 to 2414, 2436, 2437, 2222 and 2105, and tried them on real processes.
It found [2505](../bug-2505-a-departure-passes-for-a-return.md), [2506](../bug-2506-many-clusters-hide-a-failed-scrape.md) and [2507](../bug-2507-uneven-batches-have-no-rate.md).

## What held

Each ran once.

- **2240.** A vetoed pod left and returned: at once, after its neighbour's healthy run, with another series healthy first, and across a kill of all machines. No second drain came, and a true recovery ended the veto. 0.8.0 drained again in two of the first three. Members had different numbers of shards, and no gate disagreed.
- **2402.** A host was fenced 15.8 s into a silence of 15 s, across a rename.
- **2411 to 2414** passed their scenes. **2437** refused a lost history's prefix, and the command line still released.
- One change from 0.8.0, by 2413's fix: if a second drain was for instances that have since left, the first one's undo now waits and pages.

## The changed checks

| check | verdict |
|---|---|
| The moved tests of 2240, 2330, 2380, 2381, 2402, 1141, 1150, 2222 and 2105, and that of late lifts | As strict, or stricter |
| The checker's brakes, `same_params` and prefixes | Stricter |
| The checker's absences and eased symptoms | They forbid more, and excuse waits that the manual now describes. A returned series' 12 s is slack on top of the 15 s |
| Bug 826's test | Right: it had accepted a false rate |
| The checker's counters | **Looser.** It allows no rate across any uneven gap in a batch, so it could not have caught 2507. It was not restored: that takes the gate's least lag, and how a row loses it |

## Leads

- After a signal is renamed, its earlier samples cannot be retracted: the old name is refused, and the new one lists no decision, with `complete: true`.
- `why` says `unknown` for a host with four clear instances and a silent one, although the action needs over 40% to fire.
- Four rehearsals failed before these fixes, and were not traced: `307 instances` (a need is never decided), `3 blinks` (an undo after 19.4 s), `33 rivals labels instances` (a need is taken for a look-alike) and `6 items instances` (an action stays pending).
- With `rivals labels instances`, seeds 39 and 49 act "against an operator", with and without 2505's fix. That fix shifts seed 48, which then has a wrong `unknown` outcome, and two undos that wait 23 s before its rule applies to their host.
- Not tried: 2440, 2380's load, and the console beyond its own tests.
