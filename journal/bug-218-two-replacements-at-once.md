# 218. Two replacements at once leave one half done

Found by a model-run tester of the operator's tools. One command ended with "n3 does not hold the log", and its zone was left with no replica.

**Cause.** Each command's poll took the log's one place for a newcomer from the other, and a replacement that had finished counted as an error while
another was under way. Each command also rewrote DIR without the other's newcomer.

**Fix.** A second replacement is refused while a newcomer is copying the log, and a finished one is always reported as finished. A waiting command puts its newcomer back into DIR.

**Test.** `tests/log/test_two_replacements.py`. The script passes.

**Cost.** Two dead members are replaced one after the other. Not timed.
