# Bug 116: bulky senders jammed the log with their own retries

**Found by** the model-run tester of overload.

**How it showed.** Ten log shippers on 100 Mbit/s links: 5 of 30 batches were acknowledged while 95 copies were stored,
and stops got 503.

**Cause.** The leader queued 64 MiB, far more than commits in a caller's 2.3 s. Every append timed out, committed anyway
and was sent again.

**Fix.** Frames wait outside the log (`log/raft/admission.py`), and are let in by what committed in the last second. Small
ones go first, and one that has waited 1.5 s is declined, unstored. A caller keeps waiting while its leader keeps
committing, so a single entry that takes longer than 2.3 s is no longer stored twice. A stop is never declined for
overload, and has a connection without bulk. A gateway sends bulky requests in frames of their own.

At first, large frames went in back to back. At 20 Mbit/s nothing jammed, but two of three drains escalated, since every
vote waited until it was stale. A gap after each slow frame cured that, and the case now passes from 10 to 500 Mbit/s.

**Tests.** `tests/log/test_overload.py` and `tests/gateway/intake/test_shares.py`. In the case the log holds as many batches as
were acknowledged, and the drains and the stop are on time.

**Cost.** A write may wait up to 60 s for a leader that has its quorum. The table has three alternate runs through
`/v1/events`, with all of this release's changes to the log, at load averages of 70 to 97.

| | 0.6.0 | now |
|---|---|---|
| One event, median of 300, ms | 8.4, 11.4, 12.9 | 11.2, 12.3, 14.1 |
| 440 MB of text from ten senders, s | 4.0, 6.6, 8.1 | 4.5, 5.5, 5.7 |
| From the end of the leader's machine to the next stored event, s | 0.12, 0.12, 0.07 | 0.12, 0.07, 0.12 |
