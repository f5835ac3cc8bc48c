# Healing a lost member

## The problem

In 0.9.0 a dead member stayed dead until a person ran `machine replace`. The third death stopped every decision, with four machines up.
A replacement also had no vote until it had copied all history, which for a month's log takes hours.

## The design

Healing adds no new kind of change to the log. It starts the replacement that `machine replace` starts: a learner, then six voters, then five. That is safe whether or not the old member is dead, so everything new decides only when and by whom.

| Piece | Where | Rule |
|---|---|---|
| Who is lost | `log/raft/absences.py` | Each member counts a peer's silence, only while it has a working majority. Three voters must each have counted the whole delay. |
| Who acts | `gateway/backend/healing.py` | The leader's gateway. It keeps no state, and each step follows from the log's members and the gates' list. |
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

The simulator's scope `healing` mixes lost members with partitions, pauses, crashes, wipes and returns.

## Limits

- For the moment in which there are six voters, four must answer. If two members are dead and the newcomer dies just then, the log waits until one of the three returns.
- Nothing checks that the chosen worker's disk is large enough. If it is not, `disk_full` pages.
- A learner that dies, in a zone with no other worker, stays a learner until it returns, or until another replacement takes over.
- A worker that has moved to another address is dialled at the old one by any member whose folder predates the move.
- DIR is not a machine, and nothing updates it. `machine refresh` does.
