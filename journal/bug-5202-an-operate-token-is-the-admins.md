# Bug 5202: a request for an `operate` token gets the admin's

**Found by** a model-run tester, on real processes.

**How it showed.** An `admin` token was made under a key. A request for an `operate` token with the same name and key then got 200, with the admin's secret and role. If the first had been revoked, it got that revoked secret, and no token was made.
0.10.0 treats the second request as new, as does this code for the role `approve`.

**Cause.** `post_token` also looks for a receipt of the request with `operate` read as `admin`, in case it repeats one from before an upgrade from 0.9.0. Nothing checks that the receipt is that old.

**Options.** Today's `admin` grant and 0.9.0's `operate` grant are the same record on purpose, so the record cannot tell.

| option | verdict |
|---|---|
| Drop the second look | Not built. A request that 0.9.0 took would again bring back a revoked token after the upgrade. |
| Derive today's admin tokens differently | Not built. Admin tokens of 0.10.0 would still match, and two gateways would make two tokens of one request in mid-upgrade. |
| **Count the receipts that are there when the gates leave 0.9.0's rules** | Chosen. Receipts are kept in order, so one number says which are that old. |

**Fix.** The ledger notes that number in `receipts_of_0_9`, and the second look goes only through those receipts.
The first version noted it at the hand-over. A gateway that had read the table just before never saw it, so it is now kept up for as long as the old rules last.
A snapshot that 0.10.0 wrote lacks the number. A request from 0.9.0's time then counts as new, as it did in 0.10.0, and gets no more than it asks for.
An `admin` token that this release makes in the seconds before its gates take over from 0.9.0 is counted among the old ones.

**What the test then found.** Taken as new, the second request still got the first one's secret, since both roles went into it as the word `operate`. So a revoked operator's secret could come back as an admin's.
If the other role has used the secret, the roles now go into it by today's names. Otherwise it is made as in 0.10.0, so that both releases answer one request alike.

**Test.** `test_a_request_for_an_operator_repeats_only_one_that_0_9_0_took`, in `tests/formats/test_tokens_across_upgrades.py`, upgrades a real 0.9.0 and a real 0.10.0.

**Cost.** One number in the ledger's snapshot, and for each new token a pass over at most 40,000 old receipts.
