# Bug 2423: a running restart holds up a bad deploy's rollback

**Found by** a model-run tester, on real processes. Late action, with a page after a minute.

**Promise.** A needed action commits within 15 s. One unfinished action per target is a declared rule, but a rollback ends at another deploy, and a `delete_pod` gives way to a rollback.

**How it showed.** A version whose pods fail and never become ready was deployed during a `restart`. The restart waited for that rollout, and the rollback was still blocked by the restart 80 s later. By reading, that lasts until `timeout_s` or the progress deadline, both 600 s. A StatefulSet's failing but ready version reached all six pods before its rollback began.

**Cause.** `actuators/kubernetes/restart.py`, line 31, looks only at the restart's annotation, which a deploy keeps. It could also keep the template's digest, and end when that changes.

**Runs.** Two runs of two on a real control plane. If the restart had finished, the deploy was rolled back. 0.8.0 has it too.

**Fix.** A restart notes the template's digest in the label `began-on`, and is done once that changes, as a rollback is. A `delete_pod` whose eviction is refused had the same fault, and now fails at a deploy.

**Test.** `tests/actuators/kubernetes/test_beside_people.py`.

**Cost.** One label while the action runs. A restart that a deploy ends is done before its pods are all replaced. One that begins after a bad deploy still has to end before that is rolled back.

**What is left.** That last case is an expected failure in `tests/known_bugs/test_remainders.py`. Three fixes were weighed, and none was built:

- The actuator could refuse a restart during a rollout. It cannot tell a bad deploy from a good one, so that withholds needed restarts.
- It could call the restart done at once. That reports pods as replaced that are not.
- The gate could abort the restart for the rollback. But no replica votes while the target is busy, so the bare symptom would abort it, in an outage too. It needs votes on a blocked need, in the gate and in the checker.
