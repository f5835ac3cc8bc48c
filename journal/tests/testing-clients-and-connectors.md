# Testing clients, discovery and models

A model-run tester spent half an hour on these, with real processes. It had no changed checks to review.

## Found

All five are in 0.8.0 too.

- [2210](../bug-2210-a-partial-list-changes-labels.md): a partial list of targets changes labels, and lifts a hold or a `select`.
- [2213](../bug-2213-accept-removes-more-than-its-loss.md): `inventory accept` removes more than it names.
- [2214](../bug-2214-a-large-loss-leaves-services-confirmed.md): a large loss leaves services confirmed.
- [2211](../bug-2211-an-answer-hides-a-long-retry-after.md): an answer hides a long `Retry-After`.
- [2212](../bug-2212-a-replaced-key-is-not-read-after-429.md): a replaced key is not read after a 429.

## What held

**Clients under faults.** Fourteen Python clients and `galewatch send` ran for four minutes over HTTP, and four over TLS. There were 55 faults: partitions, one-way cuts, kills, pauses, and clients' requests or answers held back or slowed.
Producers' calls were also cancelled at random. All 74,220 events were stored once, in order, and at the positions that were acknowledged. `follow` gave exactly the 445 decisions, and the right ones under a filter.
No read was stale, no action ran twice, every answered patch, hold and release was seen, and no revoked token worked. The load was light.

**Discovery from a file.** An empty or cut file removed nothing. After the file had also been missing for 18 s, four bad deploys were each rolled back to the right version. The file had given the new version before the notice, after it or never, or had been edited while it still gave the old one.

## Not tried

- Receivers were only read. No certificate was rotated, and no source or model was reached over TLS.
- By reading, a partial list also lifts `protected="true"` if another target says `"false"`, and can change the commonest rack, group, tenant or version.
- By reading, any other failure hides a long `Retry-After` as an answer does, and any edit of a model's bounds forgets it.
