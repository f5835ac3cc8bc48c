# Bug 202: an action that got nowhere never paged

**Found by** the model-run testers of Kubernetes and of the rules.

**Causes.** The minute before `no better` counted from the newest repeat of a remedy. The minute before `held up` began again at any change of
the note, such as a count in the API server's refusal.

**Fix.** The first counts from the first action of the episode. The second ignores whatever follows a semicolon, and a drain's note names
its remaining pods before that.

**Tests.** Two in `tests/gate/actions/test_waiting_actions.py`. The three cases pass.

**Cost.** More pages. Not timed.
