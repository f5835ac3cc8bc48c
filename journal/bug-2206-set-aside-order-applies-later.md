# 2206. An order that was set aside gets 400, and a copy under its key then applies

Found by a model-run tester, on real processes.

Gates are killed for their memory on a patch of 55,000 hosts. It is set aside, and gets 400. Once there is memory again, the same request under the same `Idempotency-Key` gets 200, and adds the hosts.

**Cause.** `gate/server/queries.py:207` makes up the 400 from the entry's index. `Dealer.set_aside` leaves no receipt (`gate/state/answers.py`).

**Runs.** It failed 2 runs of 2. A patch that was refused for a missing host stayed refused after that host was added.

**Fix.** The order now goes through `Answers.once` with a refusal in place of its work (`gate/dealer/set_aside.py`), and nothing is made up. That mends the reverse too: if a repeat of an accepted order was set aside, it got 400 although the order stood.
An outcome that a gateway has already brought about is kept as such. An order that gates cannot even decode can have no receipt, so it gets 503, which promises nothing.
Orders that 0.8.0 set aside have no receipts either.

**Test.** `tests/gate/orders/test_orders_set_aside.py`. The tester's script passes in both layouts, and so does its control.

**Cost.** One decoding of the record, without its patch, for each entry that is set aside. It was not timed. A second try needs a new key.
