# Bug 537: remote write 2.0 was refused, and nobody was told

**Found by** a model-run tester with Prometheus 3.5, which drops its samples after a 415 and never falls back to 1.0.

**Fix.** The scanner reads 2.0. It hashes each symbol once, and a series' key from those hashes, so a series is known again whatever the order of the next request's table, and Python reads only new ones.
Answers carry the three `Written` headers. The specification forbids a success if anything was not written, so a request with native histograms or exemplars gets 400, with its plain samples stored and counted.

2.0 also says whether a series is a counter. That is not read: a series would then be stored otherwise than under 1.0, and a change of protocol would end its run.

**Test.** `tests/ingest/test_messages.py`, `tests/gateway/test_telemetry_routes.py`. A real Prometheus 3.5.3 drained a faulty host through it, with no error in its log, in one run of the tester's script.
The suite's own Prometheus is Debian 12's, which has no 2.0.

**Cost.** Eight bytes for each symbol while a request is scanned. Not timed.
