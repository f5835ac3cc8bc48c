# Bug 101: five empty data folders founded a new, live cluster

**Found by** the model-run testers of storage and of the operator's tools.

**How it showed.** All five restarted with volumes that had not mounted. They were ready in seconds, without the stop,
and drained a host again.

**Cause.** The rule for founding asked only whether any disk held an entry, and not what the witnesses remembered.

**Fix.** A cluster is founded only if no disk holds an entry, no witness remembers one, and no witness is there but
illegible. `waiting_for` asks whether the volumes are mounted. The same mistake was one branch further on: a member in
doubt that had lost its witness voted without regard to the others' witnesses, so a log that lacked an acknowledged
entry could win. It now goes by all of them.

**Tests.** `tests/log/test_starting.py`, which also cuts the power at eight moments of a founding. The case passes.

**Cost.** To found a cluster again in a used folder, the witness files must be deleted. Reports have one more field.
Nothing was timed: no running path changed.
