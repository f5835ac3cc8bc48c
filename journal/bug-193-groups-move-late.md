# Bug 193: with six of ten machines up, nothing committed for 22 s

**Found by** the model-run tester of the record.

**How it showed.** Four of the five reasoning machines were killed, and the idle log members got their groups after 20 to 25 s.

**Cause.** A silent worker kept its groups for 20 s, however few voices those had left.

**Fix.** Once a group has been silent in three zones for 2 s, its silent workers count as gone, and groups are placed at once.
It is the shortage that must last, since after a pause of the log every worker has been silent for long.

**Tests.** `tests/gate/test_missing_voters.py`. The case passes.

**Cost.** If three zones' reasoning machines restart together, their groups go to other machines and back. The roster has one
more field, with a default. Loading a large fleet's beliefs comes on top of the 4 s, and was not timed.
