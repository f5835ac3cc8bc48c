# Bug 632: a webhook's own 409 stopped all actions

**Found by** a model-run tester. After a clean restart, a webhook refused one drain with `{"error": "h1 is busy"}`. The cluster stopped, and paged that it had lost an action.

**Cause.** A refused fence is how a log that was put back learns of its loss, and the contract had only the status for it.

**Fix.** A 409 may say `"fenced": true` or `false`, and the runner does. Webhooks that were written before say neither, so their words decide how much stops, and never whether a lost action can be repeated there.
No reason, a stock page, or a mention of a fence or of staleness stops the cluster, as before. Any other reason fails the action, and the agent holds that one target until a person releases it.

| rejected | why |
|---|---|
| Only `"fenced": true` stops | Every existing webhook would let a restored cluster go on |
| Only `"fenced": false` spares | That is no better than asking for another status |
| Just fail the action | The next action's rank passes the lost one's, and repeats it |
| Give the rank back | A webhook that stored the fence before its own refusal then truly fences the next action off |
| Probe with a fence of 0 | A webhook that checks no fences runs the probe |

**Test.** `tests/executor/test_conflicts.py` takes each body through the webhook actuator, an executor and a gate.

**Cost.** A webhook that refuses a fence in other words, such as "expired", now has its target held and paged, while the others are still acted on. One that uses 409 for its own reasons has each such target held, until it adds `fenced`.
The checker does not know this hold, since the mock target gives no reason. Only a 409's body is read, so nothing was timed.
