# Scoped tokens, and the list of orders

## The problem

A model-run trial as a staff SRE found that Galewatch assumed one team. Whoever could hold one host could also drain any other, lift any stop, and make tokens. And nothing listed who had done what once the log's entries had expired.

## Where a scope is checked

Tokens live in the log's ledger, so that a stop needs no gate. Labels live in the gate. A check needs both.

| option | verdict |
|---|---|
| In the gateway | Not built. Its copy of the labels is a moment old, so an order could pass just after its target had changed hands. |
| Let the gate fold the tokens too | Not built. The same state would be in two places, and an upgrade would have to carry the table from the ledger into a seal. |
| **The gateway writes the scope into the order, and the commons checks it** | Chosen. The leader already refuses a write whose tokens are out of date, and a grant never changes while it stands. So the scope in a record is its author's at that position. |

Both halves refuse by default. `authorize` turns a scoped token away unless the route says that it only passes an order on, `obey` adds the scope where no route can forget it, and `check_scope` refuses any type of order that it does not name.
An approval names only an action, so the gateway adds that action's target. Asking the decider instead would have given 409 for a finished action of another team, and left the list without its target.

## Ways around a scope that a check of the target does not close

These came from going through every record, and each has a test.

- A person's action lifted everybody's vetoes on it. A scoped one now lifts only its author's.
- A `resume` or `release` by someone who had none of their own lifted all, and a name like `admin-0123abcd` spoke for `admin`. Neither holds with a scope.
- A token could be revoked and made again with a narrower scope. Its hold by selector would then have replaced the wider one of the same name. Scopes now tell such holds apart.
- Retracting an instance's signal by host takes the evidence of every service there. It now needs the service.
- `team!=web` matches a target that the inventory lacks, since that has no labels. Such a target is now in no scope.
- A token that may send could make any host look faulty, so it cannot have a scope at all.

A hold on a host at first covered other teams' instances on it too. In 0.10.0 it [did not](tests/features-tested-together.md), and now it [does again](bug-5024-a-partial-hold-passes-for-a-whole-one.md).

## The role admin, with no migration

0.9.0 ignores unknown fields. A grant with the role `operate` and a new field `select` would have been a full admin on any gateway of 0.9.0, and would have lost its selector in that release's snapshots.
So the stored field `roles` keeps 0.9.0's meaning, in which `operate` is today's `admin`, and all new rights are in a second field. Old data needs no step, and 0.9.0 reads a new token as one with no rights.
Its snapshots would still drop the second field, so such a grant gets 503 until the log says that no member can run 0.9.0.

## The list

| option | verdict |
|---|---|
| Search the log | Not built. Entries expire, and orders are one in millions of them. |
| A fifth sequence of the history, with an index as decisions have | Not needed, by the figures below. |
| **A fifth sequence, searched as bytes** | Chosen. Rows travel among a step's lasting rows, so marks cover them and a later release can rebuild them. |

A gate lists an order when it has no receipt for it, so copies are listed once. The ledger judges tokens, and gates cannot. But the gateway knows the outcome beforehand, because the log takes the record only while its table is current, so it writes that into the record.
Patches are left out: at 10,000 a second they would add 20 GB a day to what is never deleted.

`python -m benchmarks.scale.orders DIR`, with a million orders over a year. They take 24 MiB on disk. This is one run at a load average of 75, without the call from gateway to gate.

| question | lines | route | command, with its start |
|---|---|---|---|
| One target | 9 | 0.8 s | 1.2 s |
| One person | 4,987 | 1.3 s | 1.5 s |
| One person's last 7 days | 96 | 0.02 s | 0.6 s |
| Everything | 1,000,000 | 0.15 s for each 100,000 | 3.8 s as JSON, 7.2 s in words |

A search with no `since` grows with the history, by about a second for each million. At ten million it would need the index.

## What went wrong

- The first version added `of` to an action's state in the API, which changed the transcripts of about a hundred stored logs. The gateway now looks it up apart.
- The check of released folders still expected the role `operate`, and failed for a quarter of an hour, since only tests on real processes reach it.

## Single sign-on

A login is a grant like any other, so it is checked, scoped, listed and revoked by the code above, and outlives the issuer. It is kept by its digest, since a person may have several.

- PyJWT checks the token. Its own client for keys blocks, so the gateway fetches them and keeps them for a minute.
- The console could exchange its code with the issuer itself, but that would need an exception in its content security policy, and CORS at the issuer. The gateway does it instead.
- With several groups, one scope for a cancel was not enough. Someone who approves for one team and operates for another could have aborted the first team's running actions. The record now carries both scopes.
- `galewatch login` prints its token and stores nothing. Writing it to `client.json` could overwrite the only admin token.

It has been tested only against an issuer that the tests mock.
