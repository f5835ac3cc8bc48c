# Bug 860: a notice does not say which unit or instance was acted on

**Found by** a model-run tester. Restarts of two units on one host both reached Slack as `restart of h1: done`.

**Cause.** The summary had only the kind, the target and the state. **Fix.** It also has the parameters.

**Test.** `test_a_notice_says_what_the_action_was_given` in `tests/gate/test_receivers.py`. **Cost.** A waiting notice is that much longer.
