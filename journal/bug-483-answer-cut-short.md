# 483. A webhook's status is thrown away if its body is cut short

Found by a model-run tester, on real processes.

A target answered 202, and died inside the body. It came back and said `void`, and got a second attempt. A 200 that was cut short, from a target that cannot settle, ended as `unknown`.

**Cause.** `Caller.call` reports an error in reading the body as no answer.

**Fix.** For `execute` and for pages the status is the answer, and a body that breaks off, is too large or outlasts the call counts as empty. `settle` and an inventory's URL still need theirs.

**Test.** `test_a_status_stands_though_its_body_is_cut_short_unless_the_body_is_the_answer`.

**Cost.** None. The body is still read, since a server may stop its work when its caller hangs up.
