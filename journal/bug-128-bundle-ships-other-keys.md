# 128. A bundle that is written into a used folder ships other machines' keys

Found by a model-run tester of the operator's tools, who wrote five bundles to one folder. The last held five private keys.

**Cause.** `write_bundle` never looked at what the folder held.

**Fix.** It refuses a folder with another machine's key, `ca.key`, `client.json` or another cluster's settings, and names the file. It deletes
nothing, since the folder may be the only copy of a DIR.

**Test.** `tests/operations/test_secrets.py`. The script passes.

**Cost.** A loop that reuses one folder must empty it. The command took 1.1 to 1.6 s, and 0.6.0's 1.2 to 1.4 s, at a load of 68.
