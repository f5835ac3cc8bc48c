# Bug 2059: a long label failed every reasoner

**Found by** a model-run tester, on real processes of 0.8.0. A parameter from a label of 1,025 characters lost its action, and the page blamed all five reasoners.

**Cause.** A conclusion's parameters were limited to 1,024 characters, to bound what a reasoner makes up. The limit also hit those that it only repeated.

**Fix.** A parameter that equals the question's is exempt. On real processes, the action also ran with a label of a million characters.

**Test.** `tests/replica/test_long_parameters.py`.

**Cost.** Not timed. Each vote and the decision hold the whole parameter.
