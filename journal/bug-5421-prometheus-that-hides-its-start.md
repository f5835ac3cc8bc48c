# Bug 5421: a partial first list was believed if a proxy hid the server's start

It is a part of bug 5016, and the rest of 3165.

**Found by** a model-run reading of the journal, which admitted it.

**How it showed.** Behind a proxy that passes only the targets, a new source's first list was taken as whole. A host had the label `role=web` only because the target that disputes it was not listed yet, and a `select` went by that.

**Cause.** An unknown start was stored as minus infinity, that is, as long ago.

**Fix.** A server that does not say when it started may have only just done so. Its labels are in doubt for the follower's first ten minutes, as a young server's are.
The earlier entry feared that this would stall every new cluster behind a proxy. It holds back only an action that a label decides, once, and with a page.

A follower in doubt used to leave no notes, so that its successor would doubt too. That also threw away the jobs' sizes, by which the successor knows a short list, and it would now have happened behind every such proxy. So the notes carry the doubt as a flag.

**Test.** `test_5421_*` in `tests/discovery/test_two_stories.py`. Tests that want an old server now say so.

**Cost.** Those ten minutes, which passing `/api/v1/status/runtimeinfo` avoids. A takeover within them starts them again.
