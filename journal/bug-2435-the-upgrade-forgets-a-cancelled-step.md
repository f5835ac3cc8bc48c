# Bug 2435: the upgrade forgets that a person cancelled a step, or asked for it

**Found by** a model-run tester, on real processes.

**How it showed.** On 0.8.0 a person cancelled one host's running drain, and asked for another's running restart. After a rolling upgrade they resolved the drain as done.
The first host was power-cycled under their veto, and the second was restarted again and rebooted. Failed 4 of 4, and passed with this release from the start.

**Cause.** `give_steps_their_episodes` halts an episode only for a refusal, so the cancelled step passes for one that a stop interrupted. `place_steps` gives no place to an action that a person has made theirs.

**Fix.** The upgrade halts an episode whose step was cut short, or is being aborted, if a veto or a hold of that kind stands on the target, or ever did.
A person's action gets a place in an episode wherever the agent could have taken it.

The history has the exact answers. It was not used, since how much of it a gate has at hand depends on the seal that it starts from, and all gates must agree.

**Test.** `tests/runbooks/test_steps_across_the_upgrade.py`, with the upgrade at each point of both stories.

**Cost.** A step that a person began unprompted, and that runs or settles during the upgrade, also ends its ladder. A page follows if the symptom lasts.
