# Bugs 5041 and 3709: a revoked person signed in again, and logins outlasted their grounds

**Found by** model-run testers of 0.10.0, on real processes. The manual admitted the last two parts.

**How it showed.**

1. A revoked admin sent her old ID token again, lifted a stop, and made a lasting admin token.
2. `token revoke pia.berg@…` left her login as `Pia.Berg@…` standing.
3. For a minute, a key that the issuer had withdrawn made logins of 12 hours.
4. A login kept its rights after `oidc` had changed.
5. It also kept them after the person had left the group.

**Cause.** The ledger forgot a revocation once it had applied it, and compared names exactly. Keys were cached. Nothing looked at a login again after it was made.

## What shaped the fix

Members of 0.10.0 and 0.11.0 fold one log side by side, and each keeps its own snapshot. Had the new fold ended a login that the old one keeps, the login would have lived on in the old members' snapshots, and come back on those machines.
So who holds a token follows from the entries exactly as before, and every new way to end a login is written in entries that 0.10.0 obeys.

| part | options not built | fix |
|---|---|---|
| 1 | A rightless login as a tombstone, which 0.10.0 would list. Remembering used ID tokens, which misses an unused one. | The table keeps a cutoff for each revoked address, and the gateway compares it with `iat`. The log takes the login only while that table is current. |
| 2 | Comparing without case in the fold, for the reason above. Lowering new logins' names, which misses old logins and changes whose holds are whose. | The gateway logs one revocation for each spelling that stands. The cutoff notes when none was left, so a late copy of the order ends nothing newer. |
| 3 | A shorter cache, which only shortens the hole. | Keys are fetched after the login arrived. Logins that wait share a fetch, and there are at most ten a second. |
| 4 | Folding the setting in the ledger. Checking the setting at each request, which would make a stop need a gate. | The gateway restates the table without those logins, and the setting goes in only while that table is current. A login looks at the setting again before it shows its token. |
| 5 | See below. | A newer ID token ends the earlier logins whose rights it lacks, even if it gets 403, and voids older ID tokens. |

- The cutoff is 30 s after the revocation, since an issuer's clock may be that far ahead. `iat` is now required, as OpenID Connect Core requires it.
- A revocation that finds no login is still refused, so that a typing error shows. It sets the cutoff all the same, and says so.
- 0.10.0 drops the cutoffs from its snapshots. A table that comes without them voids every ID token from before its own time, which covers revocations that 0.10.0 took. That bound has no margin for clocks, since a margin would refuse everybody for 30 s after an upgrade.
- An admin who changes `oidc` with a login that the change ends needs it until the order is logged. It is cut to 30 s first, and ended afterwards.

## Wrong guesses

The property test caught both.

- Widening a group at first ended no login. A group that went from `operate` to `admin` to `read` then left its first logins standing, since no group had their right when it was narrowed. Any change of a group now ends the logins with its right.
- A late copy of a revocation that had found nothing ended logins that were made since, under another spelling.

## What stays open

A person who leaves a group, is not revoked and does not sign in again keeps their login for up to 12 hours. An ID token gives the gateway nothing to ask the issuer with.
Ending a login with its ID token would bound that, but at an issuer whose tokens last five minutes nobody could work. It needs refresh tokens, which are secrets that five gateways would have to share and rotate.

Gateways of 0.10.0 behave as before until they are upgraded. A change of `oidc` that 0.10.0 took ends no login.

**Tests.** `tests/gateway/test_logins.py` has the seeded properties. `tests/operations/test_sign_on.py` has each part on real processes, and `tests/formats/test_tokens_across_upgrades.py` beside a real 0.10.0.

**Cost.** Each login fetches the issuer's keys, and waits up to 0.1 s for its turn. A revoked person cannot sign in for 30 s. Ending logins by parts 4 and 5 logs the whole table once.
