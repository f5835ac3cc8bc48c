# Bug 210: odd YAML or a broken Content-Type got 500

**Found by** the model-run testers of the rules and of clients.

**How it showed.** `!!bool maybe` gave a traceback, and a broken parameter of `Content-Type` an `IndexError`.

**Cause.** The YAML reader and the standard library's header parser let other errors out than their own.

**The fix.** One function reads YAML for policies and kubeconfigs, and turns every error into the reader's own. The gateway
reads only the media type.

**Tests.** `tests/policy/test_odd_yaml.py`, and `test_a_broken_parameter_of_the_content_type_is_ignored`. Both cases pass.

**Cost.** Not measured.
