# Bug 544: from about 320,000 services, a restarted worker does not come back

A model-run tester found it. This is the worker's half. Seals had the same limit.

**Cause.** The world and the evidence came in one message, and a message has at most 256 MB.

**Fix.** The world, a slice and evidence each come as a parcel, whose pieces are made when they are asked for (`wire/parcels.py`). A worker loads them on a thread, so it goes on saying that it is alive.

**Test.** `tests/scale/test_feeder.py` opens feeders and workers with pieces of 500 bytes. In a replay with 400,000 services, a worker with every group took 71 MB in pieces, and 6.5 s of CPU.

**Cost.** One call for each piece.
