# Testing the fixes of logins, aborts, tokens and selectors

A model-run tester tried to break the fixes of bugs 990, 2011, 2012, 2015, 2018, 2020 to 2023 and 2224, on real processes.

**Found.** [2280](../bug-2280-a-password-changed-at-the-target-first.md), [2281](../bug-2281-an-old-matcher-that-no-longer-compiles.md), [2282](../bug-2282-lists-that-pass-for-one-value.md),
[2283](../bug-2283-a-new-runner-whose-clock-is-ahead.md) and [2284](../bug-2284-a-corrected-clock-ages-a-runners-record.md).

## What held

- Seventeen earlier cases about attempts, stops and tokens, and six of these fixes' own. Aborts were tried only by those, and 2023's fix was only read.
- All 115 holds whose bodies came just after an answered revocation, at another machine, got 401.
- Fourteen malformed requests, each sent to two routes of a gateway and to a runner, put no secret in an answer or a log.
- `1.10`, `007` and a long id reached a command whole as text, and so did -9 and 2^53 - 1 as numbers.

## The changed checks

| check | verdict |
|---|---|
| Brakes, in the test and the checker | Stricter. The checker now objects to an action on any target. It would also excuse a missed one there, as the new rule requires |
| `a=b,c` is refused | Right. The quoted form is still tested. The seeded test never puts a comma in a regex's list, or quotes a list's items, so it missed 2282 |
| Bug 2121's test | Stricter. It keeps its assertions, and adds a settle before the controller has seen the rollback |
| `test_unread_refusal.py` | Weaker than the storm that it replaced. It fails for the right reason, and passes if the refusal is recorded. But its hand-written `failed` says nothing of a fence, so a real fix in `/settle` and the executor would not make it pass |

## Leads

- While tokens changed about 20 times a second, 35 of 262 stops got a prompt 503, as did some holds and revocations. On 0.8.0 none of 92 did. By reading, `while_authorized` gives up if the change is not yet committed.
- By reading: a rotation that 0.8.0 began and this release finishes leaves an earlier rotation's token valid. A person's token that reuses a replaced token's name is revoked by the next rotation.
- By reading: a revoked token's late setting still writes its credentials to the machines' folders.
- By reading: a target that denies an old password with a redirect or a 404 is never tried with the new one.
- By reading: one error in the runner's look at the host's processes ends its watch for good, and no later abort is signalled.
