# Bug 2294: one full disk among the first three upgraded members stops all decisions

**Found by** a model-run tester.

**How it showed.** A member's disk had no byte free, and 0.8.0 went on deciding. Once it was the third to be upgraded, a faulty host was not drained in 45 s. The two old members still said `ready`. `disk_full` and `gate_down` paged, the latter for a sound member.
Failed 2 of 2. It passed with room on the disk, and when that member was killed, which is the way out.

**Cause.** Its gate completes the fence, but cannot write the snapshot. `gate/server/half_upgraded.py` lifts a fence only if fewer than three upgraded gates answer, and this one does answer.

**Fix.** A gate that cannot convert the state, load it or mark its folder takes its statement back, which lifts the fence. So does one that cannot get its input in five tries. It then rehearses the conversion every 15 s with no fence, and waits again once that works.
The interval doubles with each rehearsal that passes, up to ten minutes, since a later step may go on failing. Releases before 0.8.0 share no log, so nothing changes for them.

Not built: lifting the fence by an election, after which this gate would complete it again at once.

**Test.** `tests/formats/test_sharing_a_log.py`, beside a real 0.8.0: 0.8.0 drains a host, and the upgrade finishes once there is room.

**Cost.** After a failure the state is converted once more. A rehearsal's files stay until the upgrade has finished. Not timed.
