# Testing trust, and the second climb's changes

A model-run tester tried selectors, shadows that climb, the report, and the gate's newest layouts. It found no lost data and no action against the specification, so no code changed.
Real processes were five machines on one host, with about 60 hosts, at a load average of 125 to 155 on 32 cores. Each scene ran once or twice.

## What held

| Tried | Where | Result |
|---|---|---|
| Selectors with holds, budgets, relabels, hosts that leave and return, a rename, a dropped first step, a person's own steps, and two restarts of all machines | Two shards, two deciders | Only live targets got calls. The report's counts for `drain`, `undrain` and `reboot` matched those made from the decisions, and all five machines gave the same report |
| The invariant's walk, with departures, returns and people's undos added | One process, seeds 200 to 223 | No difference in 23. One drew an invalid patch |
| About 30 stories of undos, edits, retries, outages and rollbacks under selectors | One process | Only the surprises below |
| `keep` while hosts fall silent, leave, return and take a silent host's slot, across an edit and a restart | Two shards and two deciders; three shards and one decider | Exactly the expected drains |
| A decider, or a commons that holds the only one, killed or stopped on one, two and five machines | The same | Each drain ran once: within 3 s for one or two machines, 10 s for five kills, and 23 s for five stops |
| Bugs 3720 and 3721, each beside a control | Three deciders; one | Fixed. Ten fresh lives, seeds 900 to 909, were the same in every layout |
| Bug 3840, across a restart | One decider | Old samples ended no silence, and fresh ones did |
| An upgrade from 0.9.0, one machine at a time, with bursts of 375,000 events | Default layout | Gateways took every body while they were ready and ran the deciding release. Old ones answered 503 to up to half after the hand-over. An old gateway refuses `select` with 400, so nothing goes live everywhere by mistake |
| One of each machine's two workers stopped as it starts, or run for 2% of 30 s | One shard | Drains within 6 s. The stopped ones were replaced after 45 s, and the slow ones were left to finish |

## Seed 117 does not break the invariant

The walk stops at its first difference, so it was run on through all 200 steps. Actions, pages, blocks and incidents never differ. One outcome does: with shadows, a real drain is judged `did_not_help` sooner, and without them it ends with another outcome.
The manual allows that delay. So a shadow can move the report's `helped` by one, and the test asks for more than the invariant does.

## Surprises

The specification allows each, and the manual now says so.

- **Going live everywhere can strand hosts.** After `init --shadow`, the manual's recipe undrained hosts while one rack was live, because the undo took its selector's mode. After the order for everywhere, drains were real and undrains were shadows, in that rack too, and nobody was paged. The recipe now sets the undo's mode.
- **A person's undo of a shadow casts a real veto,** though the undo is a shadow too. It blocks the drain once that is live. The block is the person's word, and holding back is the safe side.
- **`cleared_by_itself` errs low.** It leaves out a shadow that begins while a real action on that target is in force or still to be judged, even one that has been undone.

Two wrong guesses: a host that waited for a rack's budget seemed blocked by shadows, but a relabelled host counts in both racks. And one page came five times in 0.2 s while every worker hung, which delivery at least once allows.

## The test of hangs

`tests/chaos/test_hangs.py` asks for two deciders, and so hangs a separate one again. It took 148 s, against 149 s before. It no longer hangs a commons that holds the only decider.

## Not tried

Bug 3841 and scoped tokens, beyond reading their tests. Budgets whose size silent hosts might change. Faults under heavy load: these scenes sent a few hundred events a second. Admission at a sustained overload, a worker that loads a large fleet, sites, and the console.
