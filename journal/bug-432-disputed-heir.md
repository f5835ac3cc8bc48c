# 432. The gate and the checker disagreed on the heir of a failing pod

Found by the model-run reviewer of changed checks, in 1 of 16 fresh seeds of `simulate system` (5015, at commit 56e9890).

A notice of v2 comes, and three of six pods with no listed version fire. The inventory shows v3 for 4 s. Then one patch shows v2 and replaces a firing pod, and
another pod fires. The gate counts the new pod in its predecessor's place, and rolls back on four of six. The checker counted three, and failed `ADMISSIBLE`.

**Cause.** The checker was wrong. It gave a new pod the version that the service had before the patch that listed it, here v3, so that it could not succeed a pod of v2.

**Fix.** Those that leave are read before the patch's version takes effect, and those that join after. In rehearsals 9000 to 9159 with instances, the checker
requires 1,538 actions and fails no seed, both before and after. The product is unchanged.

**Test.** `tests/check/test_heirs.py`.
