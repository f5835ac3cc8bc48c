# Bug 985: a restart is done although no pod was replaced

**Found by** [a model-run tester](tests/testing-holds-retention-and-verbs.md), on a real API server. It was in no release.

**Cause.** It asked only whether the rollout was complete. That is also so after `kubectl rollout undo`, and when the partition of a StatefulSet covers the pods. A ladder could then go on to a harsher step, or the agent repeat what a person had undone.

**Fix.** A label holds a digest of the time of the restart, and a template that loses that time overrules the action. A partition refuses a restart, or overrules a running one.

**Test.** The two on a partition and an undo, in `tests/actuators/kubernetes/test_verbs.py`.

**Cost.** A StatefulSet in the middle of a canary is not restarted even in part. A second restart by a person also overrules, and so casts a veto.
