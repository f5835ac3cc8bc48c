# Incidents, teams, sign-on and waiting, tested together

## How they were tested

A model-run tester who had written none of the four used them together on five machines' real processes, at load averages of 60 to 150. There were three runs: teams with logins, incidents and ladders; `wait_for` with sites; and a rolling upgrade of a live cluster of 0.9.0. The first two had named sites, a policy edit, a killed leader and a restart of all five. Each feature's own checks passed. What broke lay where two features meet.

## What broke

| What happened | Cause | Rule now |
|---|---|---|
| `approve --incident --at-most 2 --key K` approved two more when it was resent from a second login with another group | The receipt's fingerprint took in the scope, which the gateway fills in | Copies of an order are one order, whatever their scopes |
| A token for `team!=web` retracted a site's Ceph samples, on which every team's drains wait | The hidden tenant has no label `team`, so it matched | The scope must select by `site` alone |
| A team's hold on its own host kept the agent off another team's instance there | Only the host was checked against the scope | The instance's service must be in the scope too. So a hold no longer replaces one with another scope |
| A scoped `act` on another team's host got 200 and that team's decision, if it had their key. It was not listed, nor was any `act` that was refused for a taken key | The receipt was read before the scope was checked, and a conflict left no receipt | One place checks the scope of all that is no repeat. A scoped token repeats only its own actions |
| A refused `token create` was listed each time that it was sent, and without its reason | The refusal did not read the body, which has the key | It reads the key and the reason, and nothing else |
| A service that failed as a whole, on an incident's hosts alone, was no member and paged by itself | No status said where it failed | Its status names those hosts. A service whose errors the replicas put down to the rack joins even if it also fails elsewhere |
| The page of a wait outlasted the next action's end | Only the commons heard of endings | All deciders hear of them, and judge again the needs that page |
| The hidden tenant took a hold, which held nothing, and a service. The search and a hold's count showed it | Each place must hide it by itself | Those are refused, and it is left out |
| A login whose `id_token` was null got 400 | | It gets 401 |

The hosts of a failing service had been left out for their cost, since the status is sent again whenever one instance changes. But a storm is mostly rollbacks, and those still name no hosts: only the replicas can tell a bad deploy from a bad rack. Beyond 1,000 firing instances a status names none either, and the service pages by itself. The cost for other kinds was not measured.
The first version took every signal of such a kind to be of instances. For one `of: service` it read the service's slot as a host's, which crashed the gates or named an unrelated host. No test here had such a signal, and the checker's rehearsals found it a quarter of an hour later.

## Resume

Earlier in this release, `resume` had been changed to lift only its sender's stop, because a second person's resume had lifted a stop that they had never been shown. But 0.9.0 promised that a `resume` lifts whatever stood at its prefix, scripts rely on that, and the design of teams says the same of an unscoped one. So that is the default again, and `--all` has gone.
The price is that the command, which takes the head for what its sender saw, lifts a colleague's stop that the sender has not looked at. It names each stop that it lifts. `--own` and the console's button lift only one's own.

At first the record's field kept its name with the new meaning. Six stored logs then changed, since their resumes had that field and were meant to lift the agent's stop. With a new name, one changed: the log of the old rule's own test, in which two resumes are no longer refused. No decision or page changed.

## What held

- `wait_for` let nothing through on another site's samples, on samples that named another site's hidden tenant, on old ones, on a fast clock's from before the last ending, or while a firing series was silent. Drains went one at a time through a killed leader, an edit and a restart.
- Twenty other bad ID tokens got 401 or 403: wrong types of claim, an infinite expiry, a prefix of the issuer, a group's name within another's, and broken headers.
- `retry --incident` with a scope passed over a host that had just changed teams, and a colleague's hold bound the retried step. A scoped token lifted no other's hold on a host or on an incident.
- The list of orders was the same after a restart, and had no password, routing key or token.
- After the upgrade, 0.9.0's pages still stood, its `operate` token was an admin, its keys were still known, and its failed steps could be retried by incident.
- Inventories, sites' sizes and `/metrics` did not show the hidden tenant.
- In one process, 120 seeded walks mixed incidents with `wait_for`, teams' orders, stops, retractions, hosts that left and edits that dropped a step, and were folded again in other layouts. Two failed, and both were the judge's fault: it took the pages to be at rest while one was still to be reworded. It now waits for that too, and four such walks are in the tests.

## What was kept

- A scoped token still cannot `send`. Telemetry can make the agent act on any target, so such a token would reach beyond its scope.
- If an edit adds `wait_for` while several drains await approval, each that is approved is cancelled at its claim while another still waits. It is then decided again in its turn.
