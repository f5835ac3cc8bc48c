# Bug 535: a bad image that was shipped by `rollout restart` brought no decision and no page

Found by a model-run tester, from public reports.

**Cause.** Versions came only from pod templates, and pushing a tag again changes none.

**Fix.** Discovery reads the digests that pods report. When they change under one template, the template gets a new name, such
as `latest@0ddba11000`, which is a deploy. The old name then belongs to no template, so the actuator refuses to go back to it, and a person is paged.
Naming each pod by its digest was simpler, but nodes of two architectures can report two digests for one image, and every scale-up would have been a deploy.

**Test.** `tests/discovery/test_pushed_tags.py`, and `tests/actuators/kubernetes/test_rollback.py::test_a_rollback_goes_only_to_what_a_tag_holds_now`.

**Cost.** One small hash for each event of a pod. Not measured. A push that replaces every pod while nobody follows is not seen.
