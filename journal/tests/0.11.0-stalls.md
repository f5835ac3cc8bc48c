# Testing the fixes of held-up heartbeats and stalls, before 0.11.0

A model-run tester that had written none of them tried the fixes of bugs 5010, 5060, 5061, 5062, 5064, 5206 and 5382. It then fixed what it found, and nobody else has tested those fixes.
Each run had five machines as processes, and 60 hosts under a `silent_for_s` of 20 s. They shared four cores, at a load average of about 110.

## On real processes

| Scene | Before | After |
|---|---|---|
| A gateway dies, and the rest of each service gets in elsewhere ([5460](../bug-5460-other-heartbeats-ended-a-holdup.md)) | Nine healthy hosts power-cycled, 2 of 2. None in the control | None |
| The same, and another signal of each host gets in elsewhere | Nine, 2 of 2. None in the control | None |
| A gateway returns while its sender backs off ([5461](../bug-5461-a-sender-was-still-backing-off.md)) | Nine, 2 of 2. None in the control | None |
| A sender is refused under a new token ([5381](../bug-5381-a-sender-under-another-token.md)) | Nine | None |
| Its token is revoked, and its gateway restarts | Nine | None |
| An upgrade from 0.10.0 in which one machine starts late ([5244](../bug-5244-an-upgrade-knows-no-heartbeats-way.md)) | Nine | None |
| A rolling upgrade in which a sender's machine is the last, and stays down for 100 s | Nine | None, and a host that then died was acted on |
| Three layouts in one cluster, two members killed and restarted, one sender refused for 70 s, and two dead hosts | Only those two were acted on, the refused sender's 21 s after it got in. No gate disagreed | The same |
| In that cluster, two floods of one service's notices, the first shuffled, beside the same in batches of 25 | Both were rolled back to the same, right version | The same |

Each cell is one run, unless it says otherwise. Members of 0.10.0 went on storing evidence after the hand-over, and listed the `heartbeats` records in `/v1/log`.
The first runs of the upgrades were void: a search path in the harness made the old command load the new code. The table has the later ones.

The fixes of 5060, 5062, 5064 and 5382 were not run, and only their journal entries were read. The code of 5206's alarms and of the thinning of floods was read, and showed no fault.

## The checker's allowance for held-up silences

**It was wider than the manual's rule in one way that matters.** To put a silence off, it restarted the count by which it also knows that a host is quiet. So held-up hosts seemed healthy to a brake, and an action past that brake passed. The two counts are now separate.

| Planted in a record | With no allowance | As reviewed | Now |
|---|---|---|---|
| No action on a silence, with nothing held back | Fails | Fails | Fails |
| The same, while another channel is held back | Fails | Fails | Fails |
| The same, long after a hold has ended | Fails | Fails | Not run again. One long after a gateway's return fails |
| An action past a brake, while most hosts are held up | Fails | **Passes** | Fails |
| No action and no `held_up` page during a hold | Fails | Passes | Passes |
| An action on a host that is held up | Passes | Passes | Passes |

So it caught five of the six with no allowance, and three as reviewed. The brake's is caught again. No stored log has a `heartbeats` record, and none of their verdicts changed.

It still requires no `held_up` page, and does not forbid a held-up silence to fire. It also takes the gateways' records at their word, so a gateway that claims refusals falsely, or stops logging, is excused. **It would have caught none of the wrong actions above.**
The fixes of 5460 and 5461 widened the allowance along with the rule, and that has had no independent review.

## Leads

- A dead host whose only gateway never returns stays held up for good, and pages. So do all of a token's hosts while one forgotten sender keeps using it after its revocation. Both were only read.
- A kind with no `settles_s` power-cycled a dead host at 20, 77, 89 and 108 s. Two of those gaps are shorter than the silence. 0.10.0 does the same.
- While anything is held up, each survey walks all targets. That was not timed on a large fleet.
- Sites, TLS and several gateways on one machine were not tried.
