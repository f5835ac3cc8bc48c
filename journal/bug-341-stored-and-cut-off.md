# Bug 341: requests over TLS were cut off after they were stored

**Found by** the model-run tester of the gateway. The fix of bug 312 brought it in.

**How it showed.** With 500 senders of 500 kB at one machine, 232 and 387 requests were stored and got no answer.

**Cause.** To free TLS buffers, the gateway closed its oldest busy connection, which is the likeliest to have been stored.

**Fix.** A connection whose request may change something, and has wholly arrived, is displaced only when such connections
outnumber both the idle and the other busy ones 32 to 1. A new connection still always gets in. The limit on the number of
connections follows the same rule. A first attempt looked for a body's end as bytes arrived, and sometimes missed it; the
stream's own callback does not.

**Test.** `test_a_change_that_has_arrived_is_not_displaced_while_others_can_be`. In the tester's script none is stored
without an answer (load 82). A third of the requests still lose their connection, before anything of them is stored.

**Cost.** Idle connections and uploads are displaced in their place. It was not timed.
