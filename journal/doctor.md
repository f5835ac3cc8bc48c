# What `doctor` asks, and of whom

A model-run SRE sent 18,000 entries that the default policy did not read, and `status` stayed green. Nothing showed a missing pager either, or a
webhook's wrong password before the first action.

## Whether a signal has arrived

Only the last option was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| Gateways count by signal | They forget at a restart, and every request pays |
| The arbiter's counts of silent series | They leave out alerts, and signals that no condition reads. A rate shows only after its window |
| A flag for each signal in the gate's state | New sealed state, with an upgrade step that has to work it out from the tables anyway |
| **Read the shards' tables when asked** | No state, and no cost for an event. A question costs 3 ms of CPU for a table of a million rows (synthetic, load average 26) |

A shard gives only the newest `ts`, and no count of subjects: a host's sample goes to each shard that reads it, so counts might not add up.
The tables forget a subject that leaves and a signal that is edited. That suits: a misspelt `where` shows at once.
It has a route of its own, `/v1/signals`, so that the console's polls of the overview do not scan the tables.

A signal that has fallen silent is noted and passes, since log patterns and alerts are rightly rare.

## Probes

The executors' own probe could not serve: for a webhook it calls nothing until an action has failed. Settling a made-up attempt would test more,
but the runner syncs it as `void`, and `doctor` must change nothing. So each executor sends `OPTIONS URL/settle`. The runner checks the password
before the route, so a wrong one gets 401. A webhook that checks passwords only on POST, or refuses with 403, passes wrongly.

## Tokens

An expired token fails the check until it is revoked. Otherwise the check would turn green just as that token's sender is shut out.

## How long it takes

Single runs, on five machines over loopback: 0.1 s when all answer, 5 s with a frozen machine or executor, and 10 s with three machines frozen.
