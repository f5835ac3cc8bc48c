# Simulating twins, restores and entries that gates fail on

## The problem

The simulator assumed one history on five disks, and ran no supervisors. A twin is told from the real machine by its supervisor.
A restore ends one history and begins another, and the checker judges only one, from its start.

## Choices

- **Real supervisors, which start nothing.** Letting them start the processes would have changed every fault. So the host still
  starts them, and a supervisor can only end one for good, which is what standing down is. A `system` seed costs 9 to 14 CPU-seconds on a busy
  host. A profile again showed no hot spot.
- **`recover`'s own code, on real files.** The simulated disk is copied out a file at a time while the load goes on, and what `recover`
  wrote is loaded back. The audit rewinds to the last sealed entry, and compares the rest as it commits again.
- **No checker after a restore.** Teaching it two histories was too much. What matters across them is at the target, so
  `calls.py` checks ids, attempts and fences there. The comparison of gates and of beliefs goes on as before.
- **The failing entry is chosen as it is folded,** so it can be one that decides. It is a disaster of its own and not a fault of the
  storm, since a gate that has failed waits 15 s, which is all the time that the storm allows for progress.

## What it found

| | whose |
|---|---|
| Seeds did not replay: the log's client dialled its members in the order of a set | The product's |
| The empty policy's defaults were whole numbers, so a gate that reloaded before the first policy had other checkpoint bytes | The product's |
| Five backups that all missed one segment, restored in place, leave a hole that no gate can pass. It pages, and only `recover` helps. 7 of 34 such restores, with tiny segments | The manual's |
| Noes from workers whose groups had moved; a refusal that a later `unknown` hid | The checker's |
| An unfinished rollback of a service that was removed and added again | The checker's |
| `recover` kept a hole that the gates could not pass, in 1 of 250 disasters | The product's |

## What I got wrong

- The planted bug "send what a backup shows as pending" survived 100 seeds. An action is pending for half a second, and must still be
  admissible after the resume, so I made executors lag during half of the backups. It still survived the seeds that three minutes allowed.
  The stop that follows a restore may cancel such actions anyway. I took the bug off the list, so no seed is known to test that rule.
- I counted calls as they reached the target, and so blamed a stopped cluster for a call whose executor had been paused before the stop.
- Two planted bugs once failed at the same seed. That seed failed without them too: its backup held no segment at all.
