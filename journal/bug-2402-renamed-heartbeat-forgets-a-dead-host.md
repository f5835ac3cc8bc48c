# Bug 2402: a renamed heartbeat forgets a host that has just died (open)

**Found by** a model-run tester, on real processes, from a lead of bug 2082's fix.

**How it shows.** A host stops its heartbeat. Within `silent_for_s`, an edit renames the signal and keeps its metric. The host is never fenced, and nobody is paged. One that dies after the edit is fenced.

**Cause.** `carry_tables` in `evidence/conditions/edits.py` gives a renamed signal an empty table. Only debts are carried, and a silence that has yet to fire owes none.

**Runs.** It failed twice in two, and once on 0.8.0. An edit that renames nothing passed. `test_2402_*` in `tests/known_bugs/test_served_deploys_and_lost_warnings.py`.
