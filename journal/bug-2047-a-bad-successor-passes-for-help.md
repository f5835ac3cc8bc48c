# Bug 2047: a successor that has yet to fire passes for help

**Found by** a model-run tester, on real processes.

**How it showed.** Deleting a pod was judged `helped`, though every sample of every successor was bad.

**Cause.** A new series is clear until its bad run is whole.

**Fix.** A successor with no healthy run and a bad one under way is unknown, as a returned item already was. So is the outcome. Counting successors that fired and left was rejected: they can send no sample after the settling time, so the trial would never end.

**Test.** `tests/runbooks/test_items.py -k all_bad`.

**Cost.** The outcome is `unknown`, where waiting might have given `did_not_help`. A successor that began with a healthy run is still clear until it fires. Not timed beside 0.8.0.
