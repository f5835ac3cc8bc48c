# Bug 638: the client returns a proxy's `{}` as an action's decision

**Found by** a model-run tester, through a relay that cut or replaced 217 answers. Each action ran once, but `act` returned `{}` three times in four.

**Cause.** The client checked the shape of the answers to batches, patches and series. For the rest, any whole JSON passed, and so did a line of `{}` in a list of decisions.

**Fix.** `client/answers.py` names, for each route, one field that all its answers have, or that they are lists. An answer without it is as one that was lost.
Decoding with the gateway's own types would make the client import the server, and refuse a cluster of another release.
A proxy's `[]` in place of a list still passes, since that is a possible answer.

**Test.** `tests/client/test_damaged_answers.py`. It also holds the table against the API's description, so a new route cannot be left out.

**Cost.** At most 23 pattern matches for a `call`, and none for a batch.
