# Bug 5322: `backup` accepted a replaced member, and the other leads about the log

**Found by** a model-run tester of the operator's tools, as a lead. A nightly job on a member that was healed away, and had come back, would go on succeeding with a log that ends on the day it left.

**Cause.** Every check of a backup asks whether the folder is whole, and this one is.

**Fix.** `backup` refuses a member whose own roster has retired it. One that has heard from nobody since cannot know, like any member that is cut off, and `recover` prints when each log ends.

**Test.** `test_a_replaced_member_pages_nobody_takes_no_request_and_gives_no_backup`. **Cost.** One small file is read.

## The other leads

| Lead | What was tried | What it showed |
|---|---|---|
| `recover` says nothing if DIR names a healed-away member | The report, for such a DIR | True. It now warns. No data is at stake, since the command can be run again. |
| A plain copy of a healed cluster lists a successor as a worker | Members in virtual time | True, and [fixed](bug-5050-healing-jams-on-a-moved-worker.md) |
| Healing may finish with a member that only the leader can reach | Not staged apart | Every member now locates it by the same rule, whatever its bundle |
| Dormant producers in a snapshot's parts | 400 producers against a limit of 40, with 900 batches and cuts of all power, on six seeds | Every snapshot equalled a fold of the log, and no first batch was stored again |
| Retention with joined entries | The simulator's scopes `retention` and `joining` in one stage, on twelve seeds | Nothing broke. At first nothing expired, because the stand-in gates sealed under other rules than they marked. That was the harness. |
| Relays under TLS | The test of real members that join and relay records, with certificates, once | It passed |
| A healing that 0.10.0 left jammed | Real machines, upgraded one at a time | It finished, with the earlier event kept |
| A leader of 0.10.0 that inherits the step with four voters | Its code for that, in members in virtual time, on ten seeds | It finished with five voters |
| Real loss of unsynced writes | Not tried: it needs a machine whose power can be cut | Only the simulator covers it |
