# Bug 2435: the upgrade forgets that a person cancelled a step, or asked for it

**Found by** a model-run tester, on real processes.

**How it showed.** On 0.8.0 a person cancelled one host's running drain, and asked for another's running restart. After a rolling upgrade they resolved the drain as done.
The first host was power-cycled under their veto, and the second was restarted again and rebooted. Failed 4 of 4, and passed with this release from the start.

**Cause.** `give_steps_their_episodes` halts an episode only for a refusal, so the cancelled step passes for one that a stop interrupted. `place_steps` gives no place to an action that a person has made theirs.

**Test.** The expected failure is in `tests/known_bugs/test_recoveries_and_moves.py`.
