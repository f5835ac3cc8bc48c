# Bug 2353: after a deploy, one scale's undo took away another's

**Found by** a model-run tester, on a real control plane. One kind scaled from 3 to 5, a deploy set 3, and another kind scaled to 5. The first one's undo went to 3.

**Cause.** An undo compared only its own step with the count.

**Fix.** A new step first cuts earlier ones down to the count that it finds (`actuators/kubernetes/steps.py`).

**Test.** `tests/actuators/kubernetes/test_undoing_scales.py` mixes scales, undos and deploys from 60 seeds.

**Cost.** No further request. Not timed.
