# Bug 107: a second deflate stream was dropped with a 200

**Found by** the model-run tester of clients and telemetry.

**How it showed.** Ten of twenty events were stored.

**Cause.** cramjam's zlib ignores what follows the first stream.

**The fix.** The standard library inflates it, and anything after the stream gets 400. The other codecs already read or
refuse what follows.

**Tests.** `test_nothing_after_the_end_of_a_stream_is_dropped_in_silence`, for every codec. The case passes.

**Cost.** Medians of two runs each beside 0.6.0, over HTTP with 10,000 hosts and 40,000 services, at a load of 14 to 17:
100,000 deflated events take 76 to 92 ms against 48 to 64. A small body was not timed.
