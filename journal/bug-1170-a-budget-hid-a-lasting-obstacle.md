# Bug 1170: in a flood, a standing page was resolved and raised again

**Found by** rerunning an earlier model-run tester's script. A drain was blocked by `keep`, and then 5,000 hosts failed against an actuator that refused everything.

**Cause.** A blocked need pages for the first rule that blocks it, and the fleet's budget goes first. That budget filled and emptied as the drains failed, so the need left its page and came back.

**Wrong guess.** That the executor resolved a page's old number before its new one was sent. The pager's record showed the resolve 5 s before the new number, and the gate had given it.

**Fix.** A need that `keep` has blocked stays blocked by it for as long as it applies.

**Test.** `tests/runbooks/test_blocked_pages.py`.

**Cost.** One more check of that rule for such a need, while a budget is full.
