# Bug 631: an action that ran was said not to have, if a proxy sent its call twice

**Found by** a model-run tester, on real processes. The host was drained, and the action was `failed` with nothing in force, so no undo would follow.

**Cause.** The manual has a webhook answer 409 to an attempt of which it has a record, and the gate took every 409 for "did not run".

**Fix.** The attempt is settled first. `void`, or a target that cannot settle, fails the action as before, with no further attempt. Any other answer counts as it always does.
After an absence a 409 still begins a generation at once: a restored log sends an attempt twice too, and nothing tells the two apart. That stop now names the other cause.

**Test.** `test_a_409_may_answer_a_proxys_second_copy_so_the_target_is_asked_about_the_first` in `tests/executor/test_core.py`.

**Cost.** One question for each 409. A webhook that records a refused attempt as `failed` is believed, so that action holds its budget until it is resolved.
