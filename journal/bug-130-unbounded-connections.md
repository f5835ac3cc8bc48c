# Bug 130: connections with no token took unbounded memory, and shut out a stop

**Found by** the model-run tester of growth and overload, and the one who checked reports.

**How it showed.** 1,000 unfinished headers held 1.9 GB for good. Idle connections used up the descriptors, and `galewatch
stop` gave up.

**Cause.** Only bodies were counted, and the server keeps a connection for an hour.

**The fix.** Every connection passes through `gateway/http/connections.py`. Headers have 60 s. Headers, pipelined requests,
trailers and bodies that nothing reads yet share 64 MiB. A new connection displaces an old one at 10,000, or at half of the
descriptors.

Two attempts failed. `start_tls` on an accepted connection hung, because uvloop read the handshake's first bytes although
reading was paused. Accepting every socket by hand broke the simulator, whose loop has no descriptors. So only TLS is
accepted by hand, where it lets unfinished handshakes be counted.

**Tests.** `tests/gateway/test_connections.py`, with and without TLS. It tests the new layer, so it cannot run on 0.6.0; the
two cases fail there and pass now.

**Cost.** A displaced connection is closed with no answer. Medians of two runs each beside 0.6.0, over HTTP with 10,000 hosts
and 40,000 services, at a load of 14 to 17: one event 5.6 to 6.3 ms against 5.5 to 6.6, and 100,000 take 62 to 66 ms against
62 to 65.

**Checked later.** With the bound on unread bytes lifted, or that on connections, these tests fail.
