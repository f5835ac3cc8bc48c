# Bug 531: a virtual machine was never asked to evict, and stayed on the faulty node

Found by a model-run tester, from KubeVirt's reports. It was a regression in 0.7.0.

**Cause.** A drain asks for no workload's last ready pod, and 0.7.0 made each operator's object a workload. But KubeVirt
takes the request as its cue: it denies the eviction, and migrates the machine.

**Fix.** For an operator's last pod the drain first makes a dry run. If a webhook or a budget denies that, the real request
would be denied too, so it is sent. Exempting operators' pods, as 0.6.0 did, would evict a lone database.
Someone may lift a budget between the two requests, so a budget's denial licenses only one, in the first round.

**Test.** `tests/actuators/kubernetes/test_admission.py::test_an_operators_last_pod_is_asked_for_only_if_that_will_be_denied`. KubeVirt itself was not run.

**Cost.** One dry run a round for each such pod. A budget that is lifted within the milliseconds between the two requests lets the last pod go.
