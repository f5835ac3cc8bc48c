# Bug 896: the checker blames a pod's new version for its old one's errors, if the pod was silent at the change

**Found by** a model-run engineer, with `python -m tests.check.rehearsed 300 300 instances`. It is a false alarm: the gate's rollback from v4 to v2 is what the manual asks for.

**Cause.** Times are seconds into the run. A pod fires on v0, sends its last sample at 243, and becomes unknown at 268. The inventory gives it v2 at 272.5, which resets it.
No pod reports on v2, but a signal of the whole service does, 62 times, so v2 has served and is well. At v4's notice the checker's `Fold.before` walks back over the unknown
readings, and over that reset, to the firing one. With `on_more_than: 0` one pod makes v2 failing, so it reports `LOOK_ALIKE` and `ADMISSIBLE`. It reads another pod rightly, which got v2 before it became unknown.

It is not 620, 622 or 686: v2 has a timely notice, and the pod neither left nor is an entry of `hosts`.

**Fix.** The walk stops at anything that surely reset the series: a change of its listed version, or a deploy that an entry of `hosts` passed to. It still goes past a notice that may only be a repeat.

**Test.** Seed 300 in `tests/check/test_random_policies.py`.
