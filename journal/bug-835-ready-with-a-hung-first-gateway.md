# Bug 835: a machine says it is ready while its first gateway hangs

**Found by** a model-run tester, who paused the first of a machine's two gateways. `galewatch status` showed the machine as ready, and named nothing.

**Cause.** The first gateway watches the others, and nothing watched it. A paused gateway keeps its share of new connections, which then hang.
A status request that reached another gateway asked only the log, the gate and the workers.

**Fix.** A gateway whose reports have had no answer for 5 s says that the machine waits for "its first gateway to answer".
The first gateway is still not restarted when it hangs, and neither is a machine's only one.

**Test.** `tests/gateway/intake/test_siblings.py::test_a_machine_is_not_ready_while_its_first_gateway_hangs`. It starts no processes.

**Cost.** One reading of the clock for each report and each status.
