# Bug 5230: a held host is drained once Prometheus respells its name

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** web-10 was held, and its `host` label became `web-10.example.com`. Discovery moved its address to the new name, and the machine was drained with no page. A held host that was known by its address kept its id and its hold. The manual does not say what a rename does.

**Cause.** `_renamed` in `discovery/guard.py` knows a rename only if the old id is the new host's alias. By reading, vetoes, facts and actions in force are left behind too.

**Fix.** `_respelt` follows a missing host's address to a new host. If the old one is held, vetoed or under an action, it keeps its id, with the new name as an alias, as one that was known by its address already did.

The address may instead have passed to another machine. Keeping the hold is the safe side of that. For the same reason such a host still counts as lost, so that another fleet's list on the same addresses cannot pass the guard.

**Test.** `test_a_held_host_keeps_its_id_until_it_is_released`.

**Cost.** A new machine that takes a held or drained host's address goes by the old id until that is released or undone. A fact that was sent once under the old name, of a host that is neither, does not follow the rename.
