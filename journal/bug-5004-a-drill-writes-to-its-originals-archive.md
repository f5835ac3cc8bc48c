# Bug 5004: a drill wrote to its original's archive, under another spelling

**Found by** a model-run tester, from a limit in the journal. Given a link to the folder, the drill added ten segments to it.

**Cause.** The guard compared addresses as strings.

**Fix.** Before each write or deletion a drill looks at what the place holds. It is the original's if it has a sighting of one of the original's generations, or a sign of one of its members. A drill's members may have the same names, so a drill first writes an object `drill`, and signs count only where that is absent. `recover` puts those objects' names into `cluster.json`.

| Option | Why not |
|---|---|
| Normalise the address | Mounts, links on other machines, and a bucket's many host names defeat it |
| Look once, when the address is set | A disk may be mounted there later |
| Require an empty place | The archive needs no right to list, and should not |
| Go by sightings alone | A bucket may refuse them, and the original may have begun a generation since the backup |

**Test.** `tests/log/archive/test_drills.py`.

**Cost.** Only a drill pays: about eight more `HEAD`s or `stat`s for each object that it writes.
