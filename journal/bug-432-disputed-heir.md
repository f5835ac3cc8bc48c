# 432. The gate and the checker disagree on the heir of a failing pod

Found by the model-run reviewer of changed checks, in 1 of 16 fresh seeds of `simulate system` (5015, at commit 56e9890). **Open.**

A notice of v2 comes, and three of six pods with no listed version fire. The inventory shows v3 for 4 s. Then one patch shows v2 and replaces a firing pod, and
another pod fires. The gate counts the new pod in its predecessor's place, and rolls back on four of six. The checker counts three, and fails `ADMISSIBLE`.

By the manual a firing pod keeps its version, and passes its failure to one that joins in the same change. So the checker is probably wrong, but no fix was tried.

**Test.** `tests/known_bugs/test_heirs.py`, expected to fail. Its control, in which the inventory never shows v3, passes.
