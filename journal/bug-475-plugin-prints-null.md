# 475. A credential plugin that prints null fields never logs in

Found by a model-run tester, on real processes. **Not yet fixed.**

A plugin gave a token, and `null` for the certificate and key. kubectl took that. No machine could act, and a person was paged.

**Cause.** The fields of its status are declared as strings.

**Test.** `test_475_*` in `tests/known_bugs/test_connectors.py`, which is expected to fail.
