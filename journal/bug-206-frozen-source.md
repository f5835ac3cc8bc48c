# Bug 206: a frozen source paged after 70 s

**Found by** the model-run tester of Kubernetes and discovery.

**How it showed.** With the API server stopped, the page came after 70 s, and not within a minute.

**Cause.** 30 s for the watch to time out, 30 s to become a trouble and 10 s to page were added up. Until the timeout, the follower also went on logging that it had read the source.

**Fix.** Up to 15 s of a hang that went unnoticed count towards the trouble, so the sum is 55 s. That covers a credential plugin that hangs too, which was not run.
A reading is logged only once every watch has been answered since the last, so drains wait a minute after the freeze, and not 90 s.
Dating the whole failure back was rejected: the follower would give way before its peers had heard of the failure, and they would tell it that all was well.

**Tests.** `tests/discovery/test_frozen_source.py`. The case passes on a real control plane.

**Cost.** On Kubernetes a reading is logged every 20 s, so drains may begin to wait 40 s into an outage.
