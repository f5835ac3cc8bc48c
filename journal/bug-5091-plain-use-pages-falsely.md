# Bug 5091: plain use pages falsely

**Found by** a model-run tester of 0.10.0, with Kubernetes's control plane, Prometheus and Alertmanager. All three scripts still fail.

| How it shows | Cause, by reading |
|---|---|
| A cordon of one healthy node in nine pages `blind node_ready` under the starter policy | The query's `unless` drops that series, and `page_for_silence` counts it as silent |
| Two idle pods in twelve page `blind success_rate` | 0/0 has no value, which counts as silent too |
| One failing canary opens a second incident, "(and 1 more)", under two kinds of rollback | `Unremedied` keeps a row for each kind, and `PageSources.worded` counts sources as targets |

**Open.** No fix was tried. `tests/known_bugs/test_false_pages.py` has each, with a control.
