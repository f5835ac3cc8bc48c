# 132. Several models' control markers in telemetry reach the model unescaped

Found by a model-run tester of the clients, with the markers of Mistral, EXAONE and GLM.

**Cause.** Only `<` and two named markers were escaped.

**Fix.** Every `<` and `[` inside a string is escaped, as everything outside ASCII already was. The JSON means the same.

**Test.** `tests/models/test_odd_reasoners.py::test_no_bracketed_marker_reaches_the_model`. The script passes.

**Cost.** Five more characters for each bracket. Not timed: a prompt is a few kilobytes.
