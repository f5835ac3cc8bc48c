# Beginning 0.11.0

## What it starts from

The work after 0.10.0 had been refused by CI, and came back as one uncommitted change of 1,226 files. It held fixes, work on large fleets, and three features that were woven through the deciders and the checker.
This release only fixes bugs, so the features became [an experiment](earning-trust.md).

| Way to part them | Verdict |
|---|---|
| Start again from 0.10.0, and copy the fixes over | Not tried. The fixes were most of the change |
| Leave the features in, with no route or command | Their state would still be stored, and every later release would have to read it |
| **Take back each hunk of the features** | Chosen. About 90 files went back, and the stored logs then gave 0.10.0's transcripts for shadows |

We first kept three small fixes that the features' own test had led to. One of them asked for the mode of a kind that an edit had just removed, which only the features' code allowed, and failed the gate. So all three went with the features.
The checker keeps its stricter rule for when an approval is due, which had been written in terms of selectors.

## The formats

The refused work still called itself 0.10.0, though it decided differently. The rules are now 11, the snapshot's format 8, and the wire version 8. The log's own wire version stays, so 0.10.0 shares the log in an upgrade, and [0.9.0 no longer does](one-release-back.md).
Since 0.10.0 the answer to a greeting gives the release. So the check that dialled three more ports of each machine is one comparison now.

What 0.9.0 needed in a shared log cannot all go. A cluster that is upgraded from it all at once may still go back before the hand-over, so the leader must still not join entries until then, and a token's rights keep their two fields.

## The fixtures

`tests/formats/freeze_0_10_0.py` made six, on the released build: stopped with an archive, killed in mid-action and in mid-ladder, a backup, divided gates with workers, after a healing, and a runner's folder.
Each cluster has a named site, an open incident with a hold, an action that waits for Ceph, a team's token and a login. The login's 12 hours were lengthened for the freeze, or it would have expired by now.

Two mistakes of ours showed only when the fixtures were opened:

- The first `healed` was not healed. We had waited for the worker's status to name a gate, which a worker's always does. It now waits for the list of members and for a seal in the newcomer's folder, and the test checks the members.
- A fixture fails for its first ten minutes, since the test expects the deadline of an action that was under way to have passed.

## What the first fixes cost

`galewatch bench hard-leader-killed --duration 36`, with 0.10.0 and commit `d001c62a` in turn on 32 quiet cores, on seeds 50101 to 50103, at a gauge of 54 to 56 ms. [Performance](../docs/performance.md) has the table.
No action was missed, and every promise was kept. The p99 was higher on all three seeds, by 0.02, 0.11 and 0.23 s, and the p99 of events' acknowledgements by 90 to 170 ms. The fixes were not measured apart from the refused work, so we do not know which of them that is.
C has 8,317 lines, against 0.10.0's 8,250. The refused work added those, and they are still to be taken out.

## What the testers showed about the fixes

Each section's fixes went to a new, model-run tester for about half an hour, and [each tester found something](tests/README.md).

- **Rules about absence have many ways in.** A silence can be Galewatch's own doing through a refusal, a dead gateway, a sender's back-off, a new token or an upgrade, and the first fix knew only some. The same went for slow replays.
- **A fix of loss can cause one.** Letting a healed successor take up its role again (5052) let three former members revive an old log (5542).
- **A looser checker hid a wrong action.** Its allowance for held-up heartbeats also made those hosts healthy to a brake. Only the independent review saw that.

Two causes of chance failures in CI turned up only in whole runs. The tests in `tests/operations` shared one cluster across files, so a rack's budget was spent or not depending on which worker got which files. And the fixtures of old releases have fixed ports, so they fail beside any other cluster that uses those.
