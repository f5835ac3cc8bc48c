# Bug 5425: a copy of an order that 0.8.0 set aside can take effect, if its entry cannot be read

**Open.** It is a part of bug 5016, and the rest of 2206.

**Found by** a model-run reading of the journal, which admitted it.

**How it shows.** 0.8.0 answers 400 to an order, and leaves no receipt. The upgrade would leave one, but the entry has expired or its archive is down. A copy that is sent afterwards, with the same key, is taken as new.

**If the entry has expired, no fix is possible.** The ledger keeps only the entry's index, and the key was in the entry alone. So a log that lost an order with the key K, and one that lost an order with another key, are the same bytes.
An order with K is a copy in the first and new in the second. Holding back in both means refusing every order for good, a stop included.

**If the archive is down,** the upgrade could wait for it. That was not done: a cluster that is stopped for its upgrade would decide nothing meanwhile, and one whose archive is lost could never be upgraded.
The harm on the other side needs a sender that repeats a refused order after its entry has left the members' disks. Reading the entry later, once the archive is back, would narrow the gap, and needs a new kind of record.

**Test.** `test_5425_*` in `tests/known_bugs/test_unknown_outside.py` is expected to fail.
