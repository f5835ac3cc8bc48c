# 229. Actions against the fleet's script, and missed rollbacks, were never traced

The journal admitted them. **Open.** Those with a hosts-only inventory were reproduced: a gradual rollout can get a good hotfix rolled back, or go back to a version that never served.
The action at twice the fleet and the eight missed rollbacks were not looked for. No fix was tried.

**Test.** `tests/known_bugs/test_checks.py`, expected to fail.
