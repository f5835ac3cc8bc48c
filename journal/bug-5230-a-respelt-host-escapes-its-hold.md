# Bug 5230: a held host is drained once Prometheus respells its name

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** web-10 was held, and its `host` label became `web-10.example.com`. Discovery moved its address to the new name, and the machine was drained with no page. A held host that was known by its address kept its id and its hold. The manual does not say what a rename does.

**Cause,** by reading. `_renamed` in `discovery/guard.py` knows a rename only if the old id is the new host's alias. By reading, vetoes, facts and actions in force are left behind too.

**State.** Open. `test_5230_*` in `tests/known_bugs/test_connectors.py` is expected to fail.
