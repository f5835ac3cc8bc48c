# Reading the manual of 0.8.0

A model-run reader who had written none of Galewatch was given only the README and the manual.

## A new runbook

The runbook resets a network link whose carrier keeps changing, and takes it out of its bond if that does not help. It reads `node_network_carrier_changes_total` with `where` and `rate_s`,
fires with `for_s`, and gives the runner the label `device`. Five machines ran it for three made-up hosts with two links each.

It worked on the first cluster. One host's reset `helped`. Another's did not, so it got the second step, and then a page. The third was held, and got nothing until its release. `why` gave the right reason each time.

| Where the manual failed | Mended in |
|---|---|
| An inventory of only hosts was refused twice, for lacking `tenants` and then `services` | `policy.md` |
| `allow: [params.nic=~eth[0-9]+]` is not YAML, and nothing said to quote it | `policy.md` |
| Only `--help` had `--base-port`, and no page showed `init --policy` | `cookbook.md` |
| Nothing showed how to try a runbook without Prometheus. The reader guessed that an event's `signal` is the `metric`, and that `labels` is an object | `cookbook.md` |
| `why NUMBER` printed 2, 4, 6 and so on for a rate of 2, since it shows the counter | `on-call.md` |

## What the cut had lost

The reader then compared the old pages with the new. About 1,800 words went back, mostly limits and their reasons, such as how to repair an archive and what an upgrade cannot recover.
They were restored from the old text, and not tried again.

The old estimate for four million services assumed a gate of one process, so `operations.md` has a new one. It multiplies the runs at ten times by ten, with 30 bytes an event.
Tables of measurements and the finer rules went to the entries of their decisions. Inner timings were left to the source.

## Does the checker require too much in bug 1070?

Three hosts run v1. One sends a healthy sample, one a lone spike, and one nothing. Then v2 is deployed, and fails everywhere. It was proposed that the checker should accept a page here, since two of the three may have been failing.

| v1's samples | 0.7.0 | The gate when this was judged |
|---|---|---|
| Healthy, healthy, none | Rolls back | Rolls back |
| Healthy, spike, healthy | Rolls back | Rolls back |
| **Healthy, spike, none** | Rolls back | Pages |
| None, spike, none | Rolls back | Pages |

The proposal was rejected, so the checker still requires that rollback. A version is failing only if its condition fired. Here nothing fired, and a healthy sample speaks for v1.
0.7.0 promised to doubt a silent instance only if every other sample of its version was bad. The fix of bug 624 rightly added instances beside one that had fired, but a lone spike is ordinary noise.
So the third row was a regression of the gate. In the fourth, nothing speaks for v1, and a page is allowed.

## Finding where a new rule goes

Another model-run reader, the auditor, guessed from the source alone where a new kind of compatibility rule would go. It searched for `Brake` and `HoldDown`, read parts of two files, and then opened `architecture.md`.

| Step | Guessed | In `architecture.md` |
|---|---|---|
| Declare it in `policy/schema.py`, and validate it in `policy/parse.py` | Yes | Yes |
| Enforce it in `gate/arbiter/rules.py`, or in `commons/` if it spans targets | Yes | Yes |
| Word it in `gateway/api/why.py`, and add it to `galewatch_lab/check/policy.py` | Yes | Yes |
| Feed it through `inventory_summary.py` or a shard, and judge it in `galewatch_lab/check/replay/rules.py` | No | Yes |
| Check it in both `at_commit` and `at_claim`, and extend `bears_on` | Yes | No |
| If it looks back, have `aftermath/aftercare.py` and `expiry.py` keep the past for long enough | Yes | No |
