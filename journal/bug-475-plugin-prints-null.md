# 475. A credential plugin that printed null fields never logged in

Found by a model-run tester, on real processes.

A plugin gave a token, and `null` for the certificate and key. kubectl took that. No machine could act, and a person was paged.

**Cause.** The fields of its status are declared as strings.

**Fix.** A null is a field that was left out.

**Test.** `test_a_credential_plugin_may_print_null_fields`. The tester's script passes.

**Cost.** None.
