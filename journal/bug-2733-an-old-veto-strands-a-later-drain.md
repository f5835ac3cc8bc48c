# Bug 2733: an old veto of an undo keeps a later drain in force (open)

**Found by** a model-run tester, on real processes.

**How it shows.** A person cancels one undo of a shared drain, and then returns the host with the other. The veto stays, and keeps a later drain in force with no page. The fix of 2541 caused this. That fix stays, since an undo against a hold is worse. The checker shares the rule, so it misses this.

**Attempt.** None was made, and it has no test.
