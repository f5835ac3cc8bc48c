# 222. The console shows a machine green while its gateway hangs, and does not say that nothing can be decided

Found by a model-run tester of the console, in Chromium.

**Cause.** The overview asked each member's log, gate and executor, and nobody's gateway. With no majority the page said only that it was out of date.

**Fix.** The overview sends every other gateway a `HEAD`. With no majority the banner says that nothing may be decidable, and that this machine cannot tell whether there is a stop.

**Test.** `tests/operations/test_console_truth.py`.

**Cost.** One small request to each machine for each overview, beside the other calls. While a gateway hangs, an overview takes a second. Not timed otherwise.
