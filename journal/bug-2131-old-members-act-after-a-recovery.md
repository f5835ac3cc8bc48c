# Bug 2131: three old members acted beside the recovered cluster

**Found by** a model-run tester. The cluster was recovered from two disks onto five new addresses. The other three came back, and both clusters drained one host.

**Cause.** Only the old members asked, and only at addresses that they knew.

**Fix.** `recover` logs the members that it leaves behind, if they are a majority. Each recovered member's executor calls those addresses twice a second, and appends a stop and a page to any earlier generation's log that answers.
A drill looks just like a recovery. So it calls only while it is resumed and shares an actuator's exact setting with them, when two clusters would act on one fleet in any case.

| rejected | why |
|---|---|
| Make them stand down, as a sighting does | A careless drill would take the real cluster down for good. A stop keeps its evidence and pages, and `resume` undoes it |
| Refuse `resume` until the password changes | Nothing shows that the target has revoked the old one, and some actuators have none |
| Have the target refuse earlier generations | The old members may call first, and existing webhooks would not check |

**A wrong guess.** The ordinary log client would do. But a process keeps its connections with one instance of each name, so reaching the old n3 would have cut it off from the new one.

**Tests.** `tests/system/test_former_members.py` and `tests/executor/test_former_members.py`.

**Cost.** After such a recovery, each member dials up to five dead addresses twice a second, until the actuator's setting changes. A drill whose actuator has the same setting but means another fleet, as one kubeconfig path on two networks can, stops the original if it reaches it. Other clusters run none of this, so nothing was timed.

[Bug 2445](bug-2445-a-drill-stopped-its-original.md) later made a drill yield instead.

**What is left.** Old members that the new ones cannot reach, or that trust another certificate authority, get the same input as after an outage of two machines, and must then act. They may also act just before the stop arrives. `tests/known_bugs/test_no_full_fix.py` has the expected failure.
