# Bug 312: each idle TLS connection kept up to 700 kB

**Found by** the model-run tester of the operator's tools, after the fix of bug 130.

**How it showed.** 3,000 connections that had each sent 600 kB with a wrong token held 2.1 GB.

**Cause.** The buffers under a TLS connection stay at their largest size, and only plain text was counted.

**The fix.** Each is charged for its largest request or answer, within 256 MiB for all. Past that the oldest are displaced.

**Tests.** `test_idle_connections_keep_only_so_many_large_tls_buffers`. In the tester's script the gateway goes from 83 to
346 MB.

**Cost.** Past about 340 senders of large bodies at one machine, some must shake hands again. It was not timed.
