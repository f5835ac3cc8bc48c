# Bug 2497: a sound gate was killed after a slow load

**Found by** a model-run tester of [the watch on hangs](watching-for-hangs.md), before its release.

**How it showed.** At 60,000 events a second, a machine was paused for 165 s while its gate loaded a seal. Within 90 s of its return, the gate was killed for a task that no longer ran. That was one run of two, and no control was run.

**Cause.** A gate that is behind a seal times its own pace for half as long as its last load took. That was one sleep, and a vital task may sleep only 75 s.

**Fix.** It times itself for 37.5 s at most, which costs nothing. One run then killed nothing, which proves little, since the scene races.

**Test.** The gate that was paused while it loaded, in `tests/gate/server/test_marks.py`.
