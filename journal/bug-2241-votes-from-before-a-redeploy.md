# Bug 2241: votes from before a redeploy count for an action after it

**Found by** the checker, on seed 302 of the random policies, once the fix of bug 450 had changed that seed's history.

**How it showed.** `VOTES_CURRENT` failed. A version that had been rolled back was deployed again at position 6711, and an action then committed on votes reasoned at 6473.

**Cause.** The fold knows nothing of rollbacks, so to it that notice is a repeat, and `Symptoms.began` stays. The arbiter voided the symptoms until a newer run had come, but not the votes.

**Fix.** A shard also names the repeats that came during the symptoms' runs. If one is a deploy, the arbiter notes where it first finds the symptoms to hold after it, and counts no aye reasoned before that (`Plan.votes_from`).
The open slot carries that plan to the replicas, as it does a rollback's. They withdraw their older votes, ayes and noes alike, and reason again. Each item has its own position.

**Options not taken.** With the notice's own position as the bound, a vote renewed between the notice and the first new sample would count, though it rests only on void samples.
With a change to the gate alone, the replicas would keep their votes until renewal, and the slot could be escalated.

**Tests.** `tests/check/test_votes_after_redeploys.py`: a prompt notice, a late one, and a mere repeat as the control. Seed 302 and the checker are unchanged. Not run on real processes.

**Cost.** Such an action waits for one call after its slot opens, since the replicas cannot reason ahead of it. `Level` and `Plan` have new fields, with defaults. Not timed.

**Left as it is.** A dismissal from before the redeploy lasts until its review, and pages as usual. The no of a replica that has died stands until it lapses. Both can only hold an action back.
