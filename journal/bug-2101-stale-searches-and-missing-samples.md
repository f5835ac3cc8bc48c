# Bug 2101: a search missed a patch, and `/v1/samples` omitted samples

**Found by** a model-run tester, on real processes.

**How it showed.** 15 of 16 searches lacked a host that had just been added. A service of 100 instances gave 192 of its 300 samples, and said that there were no more.

**Cause.** A search never waited for the head of the log, and kept the racks for 2 s. Samples were sought only for the 64 series that `why` shows, and an event with no number had to name its host.

**Fix.** A search waits for the last edit before it, and asks for the racks again after each. Samples are sought by their target, in every signal that its conditions read. An event with no number is placed by the names that it has. Each series now says which `instance` it is of, in `why` too, so two pods on one host stay apart.

**Test.** `tests/gateway/test_browsing.py`.

**Cost.** A search gets 503 while the machine is behind, where it answered from old names. A target with 64 series or more is read from the head of the log, and not from its newest sample.
