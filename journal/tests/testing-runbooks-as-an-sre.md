# A model-run test of runbooks, receivers and tokens

A model that wrote none of this code had half an hour to use it as an SRE would. It ran five-machine clusters of 40 hosts through the CLI and HTTP,
with mock receivers and a mock Prometheus. Cases that need minutes ran in the one-thread rehearsal.

## What was tried

| Where | What |
|---|---|
| A cluster, with `shards=2,workers=2` | A three-step ladder with label parameters through `galewatch runner`, with an edit and the leader killed in mid-episode. Beside it: rates with a reset, patterns, `for_s`, `out_of`, overrides, `any`, a brake on silence, a freeze, a missing label, and instances that leave or are on a held host |
| Clusters of both layouts | Label parameters on `any` and on tenants, their undos, a veto, `act --param`, an approval under a brake, and all machines killed while a step settled |
| A cluster | One edit of a dozen signals, conditions and steps, while actions were in force or settling. A query that loses a series, answers NaN, and warns |
| A cluster | Receivers that hang, or answer 429, 404 or 302. A routing key changed while a page stood. 26 odd settings. The `approve` role on ten routes, and an expired token on every machine |
| The parser, and the rehearsal | Some 85 odd policies, and 17 ladders and gaps |

## What was found

| Bug | What | Now |
|---|---|---|
| [855](../bug-855-edit-of-a-pattern.md) | Widening a pattern counted as a recovery, and ran the undo | Fixed |
| 856 | An edit of a signal pages `silent under` | Open |
| [857](../bug-857-a-teams-incident-outlives-its-targets.md) | A team's incident outlived its own targets | Fixed |
| 858 | A new routing key leaves the old one's incident open | Open |
| 859 | After `Retry-After: 25`, another machine called every 5 s. The manual said that it is obeyed | The manual now says by whom |
| [860](../bug-860-notices-omit-parameters.md) | Notices did not name the unit | Fixed |
| [861](../bug-861-undone-step.md) | A step was undone while it settled, and its symptom came back. Nothing was done, and nobody was paged | Fixed: it pages |
| [862](../bug-862-a-host-that-is-back-is-escalated.md) | A ladder went on though its silent host was back | Fixed |
| [863](../bug-863-a-step-cures-only-its-own-symptom.md) | A later step that cures only its own symptom leaves the first one unpaged | Fixed |

Each feature did right by itself, and nothing was found in tokens or failovers. The wrong actions needed two features at once.

## Leads that were not followed

- The matchers `a=b,c=d` and `a='b'` are accepted, each as one literal value. That is the syntax, but with `!=` such a slip selects everything.
- A person's `act` may name an instance that does not exist, or give an empty label parameter.
- One cluster was not ready 90 s after all its machines were killed: each waited for "the policy and inventory". The tester had edited the gate's source between
  its two starts, which is the likely cause. Its logs were not kept. Three like runs on unchanged source came back.

Kubernetes verbs, real receivers, a window's opening and closing by the clock, and load were not tried.
