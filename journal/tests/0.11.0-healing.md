# Healing and restores, before 0.11.0

A model-run tester that wrote none of the product read the fixes of bugs 3987, 5001 to 5004, 5050 to 5054, 5240 to 5243 and 5245, and tried to break them. The runs used unchanged programs: six to eight small machines at a time on three cores, at a load average of 50 to 190 on 32.

## What it found

| Bug | What goes wrong | State |
|---|---|---|
| [5542](../bug-5542-workers-revive-an-old-log.md) | After a restore by hand, three workers that were once members bring their history back at a power cut | Fixed |
| [5540](../bug-5540-three-later-members-revive-their-history.md) | So do three later members that have not yet heard of the restore | Open |
| [5541](../bug-5541-no-healing-in-mid-upgrade.md) | Nothing is healed while an unready member leads in a rolling upgrade | Open |

## What held

Each ran once.

| Run | Check |
|---|---|
| Four healings under load, of members that were killed, cut off or frozen, each while it led | An earlier tester's checker found no broken promise in 125,941 positions and 10,316 reads |
| A cluster that 0.10.0 had restored by hand, in a rolling upgrade, with the jump of its term, a healing onto a worker of each release, and `machine replace` | All 2,220 acknowledged events were on all five members |
| A healing, the old member's return, `backup`, `recover` with a DIR from before the healing, a second healing, `machine refresh`, the old member added again unwiped and promoted, and two disks replaced | All 1,967 acknowledged events were in place |
| Earlier testers' scenes of a copy at a retired address, whose term is now always the higher, of a restore after a stop, and of full disks | All four passed |

In the second and third runs, no read of decisions at any machine went backwards, and no action ran twice. Reading found no way to lose an entry through the step with four voters.

## Leads that were not run

- A later member that returns after a restore says that it is ready for a second or two before it becomes a worker. It may serve abandoned segments meanwhile.
- A learner that restarts while nobody leads may take its role from a member's view, and so keep an old log, as in bug 5241.
- A leader of 0.10.0 that inherits four voters and a dead learner may begin another replacement, and stay at four.
- With `heal_after_s` off, a dead learner still bars `machine replace` of another member.
- Each promotion of a learner that was given up keeps one more copy of the log on its disk.
- Drills, the archive's guard and bug 3987's entries that are set aside were only read. TLS, divided gates and the loss of unsynced writes were not tried.
