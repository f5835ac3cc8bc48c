# Bug 106: a stored batch was reported as rejected, and then stored twice

**Found by** the model-run testers of storage, of the record of requests, and of clients.

**How it showed.** An answer was lost, and the repeat got 409 `stale` because a pod had left, or 401 because the token had
been revoked. The client said that nothing was stored. After the 401 every later batch got `conflict`.

**Cause.** The gateway judged a batch's content before the log judged its number. The client took any 4xx for the answer to
every copy.

**The fix.** Before a gateway refuses a numbered batch as stale, or for its count of facts, it appends a *bar*: the batch's
number and digest, with no events. The ledger gives the first answer if that batch is stored, and otherwise keeps it out for
good. In the client, a 401, a 403 or a proxy's 4xx is final only if no other copy can have arrived. Otherwise the batch stays
queued, and the call raises `Unavailable`. `too_old` is a plain `Rejected`.

| Option | Why not |
|---|---|
| Only ask the ledger | A gateway with older names can still store a copy for 5 s |
| Let the refusal use up the `seq` | A 409 must change nothing, and senders correct the batch under the same number |
| Wait out those 5 s | Every stale answer would take that long |

From `add` and `flush`, the error for a refused token is also a `BatchRejected` with no `batches`, since programs learn of a
bad token by that. From `send` it is not, because there it tells the caller to send its batch again.

**Tests.** `tests/log/test_bars.py` (with a seeded model of the ledger), `tests/client/test_doubt.py` and
`tests/gateway/test_repeats.py`. The three cases pass.

**Cost.** A stale numbered batch takes one entry, and gets 503 with no quorum. A producer's history may end in up to eight
bars; one of 0.6.0 reads as before. Medians of two runs each beside 0.6.0, over HTTP with 10,000 hosts and 40,000 services,
at a load of 14 to 17: one numbered event 5.6 to 6.3 ms against 5.5 to 6.6. The stale path was not timed.
