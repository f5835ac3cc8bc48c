# Bug 174: a dependency's bad deploy rolled back its dependant too

**Found by** the model-run tester of wrong actions.

**How it showed.** `db` failed on its deploy, and `web`, deployed 15 s earlier, a second later. Both were rolled back.

**Cause.** A witness that was just deployed never convicts, since its own deploy may explain it. That rule was also applied to
the suspect's own series, where the reason for its failure does not matter.

**Fix.** A failing dependency is a cause whether or not it was deployed. The dependant is excused until the dependency is well.

**Tests.** `test_a_dependencys_bad_deploy_clears_its_only_dependant`, in `tests/replica/causes/test_suspects.py`. An older test there
required the dependants' rollbacks at once. It now requires them once the dependency has recovered. The case passes.

**Cost.** When a service and its dependency both have bad deploys, the rollbacks come one after the other.
[Bug 231](bug-231-scores-in-outages.md) has the scores.
