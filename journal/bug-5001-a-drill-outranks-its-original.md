# Bug 5001: `recover` preferred a drill's backup to the original's disks

**Found by** a model-run tester of the operator's tools. Among three intact disks and a nightly backup of a drill, `recover --take-over` used only the backup. An acknowledged event, a hold and the actuator were lost, and the report never said "drill".

**Cause.** `salvage` took the highest generation. That is right after a take-over, but a drill and a copy begin a generation too, while the original goes on.

**Fix.** `recovery/histories.py` chooses. It reads each generation's first record, which says what `recover` was told.

- A drill's folders count only if there are no others, and the report names them.
- A later generation outranks entries that it lacks only if it was a take-over, by its record or by DIR.
- A generation that the log began by itself continues folders whose entries it all has.
- In any other case `recover` changes nothing, names both sets of folders, and asks for one. A plain copy and a real move leave the same bytes, so nothing else can settle it.

| Option | Why not |
|---|---|
| Refuse every mixture of generations | The log says which is the drill, and the manual tells people to bring everything |
| Prefer whichever history has the newest entry | A nightly drill is always newer than a dead original |
| Prefer the addresses in DIR | A real move may never have been written into DIR |
| Keep the purpose in the membership, which is in every snapshot | Backups of 0.10.0 lack it, and a leader of 0.10.0 would drop it. The search is needed anyway. |

My first version refused a recovery whose own record was archived, or made by 0.9.0, beside older disks. An existing test showed it. DIR's generation now vouches for those.

**Test.** `tests/recovery/test_whose_history.py` mixes seeded drills, take-overs, restores and copies.

**Cost.** A recovered cluster's segments up to its last generation's start are read once more, and only those with such a record are decoded. A cluster in its first generation pays nothing.
