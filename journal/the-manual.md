# A manual that teaches

## The problem

The manual had grown to 74,000 words on 33 pages, because each fix added its exception to a table. It had no glossary. A reader who wanted to archive the log had to find that among Raft's timeouts,
and the keys of pages were spread over six files. Many rows were fragments that only their author could read.

## Options

Only the last was carried out.

| option | why not, or why |
|---|---|
| Shorten every sentence | The text was already too dense |
| Move the inner pages to another folder | It changes only the count, and keeps a second copy of what the source says |
| A few long pages | A person who has been paged wants one short page on one topic |
| **Rewrite for a user, and leave the inner rules to the source** | Most inner protocols were already in their modules' docstrings, and most inner timings are named constants |

A sentence stayed if it changes what a user writes, does or expects. A page starts with an example where it can, and the order is tutorial, cookbook, glossary, guides and reference.
The tutorial, walk-through, cookbook, chart's page and guarantees were only touched up. Every other page was written anew.

## Where each page went

| old page | in the manual | for maintainers |
|---|---|---|
| `architecture` | The same, with where a change goes. Its terms are in `glossary` | `gate/dealer/dealer.py`, `gate/messages.py`, `policy/slices/`, `replica/voting/turns.py` |
| `log` | `architecture`; archive and retention in `operations`; disks in `recovery`; troubles in `pages` | `log/raft/`, `log/settings.py`, `log/storage/survey.py`, `log/archive/` |
| `gate` | `architecture`; failing entries in `recovery`; troubles in `pages` | `log/ledger/attestations.py`, `gate/history/`, `evidence/rations.py`, [changing the rules](reopening.md#changing-the-rules) |
| `beliefs` | `architecture`; causes in `rollbacks`; retraction in `on-call`; `why` in `api` | `replica/`, [causes](weighing-causes.md), [the distance](repairing-beliefs.md#the-distance), [soaks](flat-memory.md#earlier-soaks) |
| `evidence` | The same; alerts in `telemetry` | `evidence/facts/`, [finer rules](variants.md#finer-rules), [copies](copies-of-a-reading.md) |
| `rollbacks` | The same | `evidence/deploys/`, [instances in doubt](a-ledger-of-versions.md#when-an-instance-is-in-doubt) |
| `on-call` | The same; keys in `pages`; tokens and metrics in `operations` | `gate/arbiter/vetoes.py`, `executor/view.py` |
| `operations` | The same, and `recovery` | `cluster/sizing.py`, `gate/state/roster.py`, `node/peers.py` |
| `actuators`, `runner`, `receivers`, `kubernetes`, `reasoners` | The same; troubles in `pages` | `actuators/`, `executor/`, [the runner's speed](a-runner-for-commands.md#speed) |
| `telemetry`, `discovery` | The same | `ingest/subjects.py`, `ingest/disputes.py`, `discovery/`, [partial lists](partial-target-lists.md), [costs](pods-and-templates.md) |
| `policy`, `ladders`, `api`, `client` | The same | [Rates](meters-and-queries.md), [backtests](backtest.md), [items](items.md), `gateway/http/` |
| `upgrading` | The same, with every step | `gate/upgrade/` |
| `chaos`, `simulation`, `field-failures` | `testing` | `galewatch_lab/chaos/`, `galewatch_lab/simulation/`, `galewatch_lab/check/promises.py`, [the checker's leeway](checking-any-policy.md#where-the-rules-leave-room) |
| `replays` | `testing` | The scripts' docstrings, and [their results](policy-replay.md#results-on-public-data) |
| `benchmark` | The same | `galewatch_lab/fleet/` |

## What was dropped

Only `performance.md` and `scale.md` give measurements now. The other pages' tables of single runs on busy hosts went, among them the stale costs of telemetry.
So did an estimate for four million services, which assumed a gate of one process. [A later comparison](tests/readers-of-0.8.0.md#what-the-cut-had-lost) moved those tables into the journal, and made a new estimate.

## Checks, and a wrong guess

Every name that the old manual had in backticks was searched for in the new one. The first draft had about 29,000 words, and seemed complete. That search showed that it had lost
options, fields and labels, which were put back. It cannot show that every sentence's meaning survived.

Reading the source found page keys that had never been listed, such as `unmatched SIGNAL` and `inventory_held`. It also settled a contradiction: the guarantees said that deploy notices in a batch that is set aside
count for nothing, but they do count. Trying the commands showed that there is no `inventory schema`. `tests/test_docs.py` now also checks each mention of a page in the source, tests, examples, chart, changelog and journal.

## The second cut, for 0.10.0

The manual had grown back to 59,700 words by `wc -w`, and the goal was 38,000 with no fact lost. **It stopped at about 50,000.** About 6,000 of those are known issues and measurements, and 3,000 are the bars of tables.

| What was done | What it gave |
|---|---|
| Each fact said once, and a rule in place of its list of exceptions. A sum's rows in the table of queries became "a healthy value counts only if the bad series can still be seen" | 10 to 20% of the reference pages. I had guessed 25%, but whole sentences are longer than the fragments that they replaced |
| Inner designs, thresholds and cases that a user cannot act on moved to the ends of their entries here, mostly word for word | About 8,000 words. That shortens what a user reads, and not the repository |
| Options left to `--help`, and routes' parameters to the OpenAPI file | About 1,500 words. Both were read first: the policy's JSON Schema has no default labels, and OpenAPI does not explain a decision's fields, so those stayed |
| The changelog lists a step once, under the newest release that needs it, and leaves fixed bugs to their own files | 18,300 words to 5,000. Five releases had each asked for `rbac.yaml` again |

What is left is nearly all fields, limits, pages' keys and steps. Reaching 38,000 would mean moving those out too, which would leave a user without them.

**Checks.** A script listed each name in backticks, each number and each sentence of the old pages that had no close match in the new pages or the moved text. Reading those lists put back about twenty facts. The examples of the API and of a patch were sent to a real cluster. No independent reader has read the new pages.

The manual had contradicted the code in five places. The chart's page pushed the image under 0.9.0's tag. The guarantees left `wait_for` out of the rules that bind only the agent. The list of pages said that a dead machine's PagerDuty incident must always be resolved by hand, though removing the machine resolves it.
`retract` lacked the `-m` that every order was said to take, and the OpenAPI file said that `/v1/log` starts at 1, and not at the oldest position that is kept.
