# Bug 5093: `why` gives a past reason for a wait, and shadows do not wait

**Found by** a model-run tester of 0.10.0, on real processes. Both scripts still fail.

**How it shows.** 150 s after the only drain had ended and Ceph had fired, `why` still said that another drain was unfinished. And under `wait_for`, four shadow drains were decided at once, where live ones came 10.8 s apart.

**Causes, by reading.** `why` repeats the last `blocked` decision, and a new reason under the same rule makes no new one. A shadow seems to count neither as unfinished nor as an end to wait after.

**Open.** No fix was tried. `tests/known_bugs/test_waits_told_wrongly.py` has both, with controls.
