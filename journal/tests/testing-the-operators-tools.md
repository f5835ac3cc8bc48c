# Testing the operator's tools

A model-run tester tried backups, recoveries, rotations, archives and the upgrade, on real processes beside a real 0.8.0.

## Found

| where | bugs |
|---|---|
| Rotation | [2360](../bug-2360-rotation-leaves-the-old-token.md), [2364](../bug-2364-rotation-revokes-a-reused-name.md) |
| Upgrade | [2361](../bug-2361-a-scale-of-0-8-0-is-not-undone.md) |
| Backup and recovery | [2362](../bug-2362-a-backup-copies-damage.md), [2363](../bug-2363-an-old-members-backup-with-an-archive.md), [2365](../bug-2365-a-recovery-keeps-the-charts-namespace.md), [2366](../bug-2366-a-move-after-a-recovery-never-ends.md) |

For 2366, the programs' clocks were hurried through retention's hour.

## What held, once each

- An archive on the root paged and took no segment until it had `on-root`. A move to another such folder waited, and could be reversed (226).
- After a rollback and a redeploy, another kind acted within 3 s, with two workers, two shards and a killed member (2241). The votes' positions were not checked.
- An old member's backup was recovered with the archive's seal (2291). So was a backup from before a move, with nothing expired.
- A worker was removed, added again, moved to another zone and made a member. The member became a worker, and the cluster was then recovered.

Two runs of about three minutes, under load and checked from outside, had an upgrade from 0.8.0, changes of machines and faults. Neither lost evidence or ran an action twice. One passed. The other raised two alarms:

- Eight decisions had supporters in only one zone. The promise is two machines, and zones had several, so the checker is probably too strict. That record was not kept.
- In drills of three backups, actions differed from the original's only in `outcome`. They were probably judged after the backup, which was not confirmed.

The fixes of 2208 and 2294 were only read. Those of 2292 and 2293, and S3, were not tried.

## Leads, from reading

- This release's `machine rotate` gets no reasons from a cluster that still runs 0.8.0, so it should miss the old token as in 2360.
- A scale's undo that 0.8.0 decided, and this release sends, has no `undoes`. It would subtract its whole `by`.
- Neither `backup` nor `recover` reports a damaged chunk of decisions.
- Once entries have expired, `recover` refuses old members' folders that lack a seal, even with an archive.
