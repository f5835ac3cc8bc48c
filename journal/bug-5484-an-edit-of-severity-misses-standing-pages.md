# Bug 5484: a standing page keeps its severity when an edit raises its kind's

**Open.** A model-run tester of [bug 5090's fix](bug-5090-an-incident-hides-a-critical-page.md) found it, on real processes with a mock PagerDuty. An approval and a protected host paged as `info`. An edit made their kind `critical`, and both pages stayed `info`.

**Cause, by reading.** A decider passes a source's requests on only when their keys change, and `Pages.give` likewise ignores a request whose key it has. So a source's details are fixed when it joins.

**No fix was tried.** One would have the deciders say everything again at an edit that changes a severity, and the commons treat a more severe request as a new source. A decider's keys are rebuilt from the commons' at a restart, so that must give the same pages across a seal.

**Test.** `tests/known_bugs/test_edited_severity.py`.
