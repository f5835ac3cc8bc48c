# Healing a lost member

## The problem

In 0.9.0 a dead member stayed dead until a person ran `machine replace`. The third death stopped every decision, with four machines up.
A replacement also had no vote until it had copied all history, which for a month's log takes hours.

## The design

Healing adds no new kind of change to the log. It starts the replacement that `machine replace` starts: a learner, and then two changes of one voter each ([in which order](bug-5051-a-newcomers-death-stops-three-members.md)). That is safe whether or not the old member is dead, so everything new decides only when and by whom.

| Piece | Where | Rule |
|---|---|---|
| Who is lost | `log/raft/absences.py` | Each member counts a peer's silence, only while it has a working majority. Three voters must each have counted the whole delay. |
| Who acts | `gateway/backend/healing.py` | The leader's gateway. Each step follows from the log's members and the gates' list. |
| The worker's new role | `node/role.py` | The worker reads the committed membership every 3 s, notes its role beside its witness file, and restarts its processes. |
| When it votes | `log/raft/leader.py` | At the snapshot and the tail, if the leaver is down and three other disks hold all history. Otherwise after the whole copy, as before. |

## Options

| Option | Verdict |
|---|---|
| Give the successor a new name, as `machine replace` does | Rejected. That needs a certificate, and so the authority's key, and a new `client.json`. Under its own name a worker needs nothing. |
| Rewrite `cluster.json` on each machine | Rejected. Bundles get installed again, and machines may share a folder. The log and the roster file already outrank the folder. |
| Trust the leader's own view of who is silent | Rejected. One broken link would remove a member that four others hear. It is now a planted bug. |
| Use the gates' record of silent workers | Rejected. It is about replicas, and a member's log can die while its replicas report. |
| Tell the worker to become a member | Rejected. A lost message or a wiped disk would need a repair of its own. Reading the membership covers promotion, a wipe, and a learner that is given up. |
| Cancel when the old member returns in mid-change | Not built. Going on is safe, and needs no second path. |
| Let the replaced member become a spare | Not built. A link that flaps slowly could then pass the role back and forth for ever. |
| Promote the chart's workers | Rejected. Their volumes are a twentieth of a member's, an autoscaler removes them, and the disruption budget does not cover them. |

## What else believed the folder

Every client of the log and of the gates began from the folder's five members. After five replacements none of those answers. They now also read the roster file.
A worker that has lost that file, or slept through every replacement, copies a newer one from another worker.

## Evidence

[`lose_five_members.py`](../experiments/lose_five_members.py) ran ten machines over TLS on one host, at load averages of 110 to 190, each from a bundle that was never updated.
The delay was 45 s, and the log had 1.0 GB at the first death and 1.2 GB at the end. The load was about 1,000 events and two failing hosts a second.

| What | Result |
|---|---|
| From a member's death to its successor's vote, five times | 48 to 50 s |
| From the death until the successor was ready | 52 to 55 s |
| Failing hosts | All 516 were drained, none twice, and the slowest was decided in 0.5 s |
| Positions read back from the last successor | All 1,555,194, and every acknowledged text was in its place, once |
| All five successors killed, and one started from its first bundle alone | All became ready, and that one became a member again |

With the default delay, on seven machines, two members died at once. Both paged after 44 s, and they were replaced after 304 and 308 s.
One chaos run lost three members (dead, frozen and isolated), the last of them itself a successor, and the checker found no broken promise.
The simulator's scope `healing` mixes lost members with partitions, pauses, crashes, wipes and returns. Its first seed catches the planted bug.

## What went wrong

Some simulated runs took five times as long as others, and a profile showed half of one in the router's timer. A write that had waited in vain for its zone's member came to the router already overdue.
Behind a fresh write it set its timer in the past, again and again, for up to 0.2 s. So each worker's processes spun whenever their member hung. With that mended, one seed fell from 185 to 34 s of CPU.

## Limits

- Nothing checks that the chosen worker's disk is large enough. If it is not, `disk_full` pages.
- A learner that dies, in a zone with no other worker, stays a learner until it returns, or until another replacement takes over.
- DIR is not a machine, and nothing updates it. `machine refresh` does.
