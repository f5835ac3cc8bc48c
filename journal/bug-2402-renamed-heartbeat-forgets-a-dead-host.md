# Bug 2402: a renamed heartbeat forgets a host that has just died

**Found by** a model-run tester, on real processes, from a lead of bug 2082's fix.

**How it shows.** A host stops its heartbeat. Within `silent_for_s`, an edit renames the signal and keeps its metric. The host is never fenced, and nobody is paged. One that dies after the edit is fenced.

**Cause.** `carry_tables` in `evidence/conditions/edits.py` gives a renamed signal an empty table. Only debts are carried, and a silence that has yet to fire owes none.

**Runs.** It failed twice in two, and once on 0.8.0. An edit that renames nothing passed.

**Fix.** A silence takes over the rows of an old one, under any name, if its signal reads all that the old one's did: the same metric or query, and no narrower `where` (`silence_carried_on`).
Its clock was kept by the condition's name, so renaming that delayed the action by up to `silent_for_s`. The clock is now carried too.

**Test.** `tests/runbooks/test_edited_silences.py`.

**Left.** If the metric or query changes, or `where` narrows, a host that never sends the new series may be dead, left out on purpose or not yet upgraded. It is not fenced, and nobody is paged:
`tests/known_bugs/test_changed_heartbeats.py`. A page for it was not built.

**Cost.** One copy of the table at the edit. On real processes, with both names changed and `silent_for_s: 20`, the host was fenced after 20.5 s (one run).
