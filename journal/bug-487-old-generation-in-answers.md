# Bug 487: answers from a restored log named the old generation, or none

**Found by** a model-run tester of the clients' record.

**How it showed.** A worker ran on while the members were restored. For about 0.5 s its gateway gave the restored head, log and decisions under generation 0. A gateway that had heard no gate gave no header at all.

**Cause.** The header came from the gate's settings, a copy that is refreshed twice a second, and the answer from the log's head.

**Fix.** It comes from the gateway's copy of the tokens, which every request brings into the log's generation first. A page of decisions waits for that generation's settings, for `Galewatch-Generation-After`.
A gateway that has reached no majority since it started knows no generation, and names none.

**Test.** `tests/gateway/test_generation_header.py`.
