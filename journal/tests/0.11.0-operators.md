# The operator's tools, before 0.11.0

A model-run tester that wrote none of the product tried one repair in the middle of another, or after it. Every run used unchanged programs: five to eight small machines on one host, under light load. The fixes of bugs 5001 to 5004 and 5050 to 5054 landed midway, and each find was shown after them.

## What it found

| Bug | What goes wrong |
|---|---|
| [5240](../bug-5240-a-lost-historys-member-is-elected.md) | After a restore by hand, a later member returns, and acknowledged events and a hold are lost |
| [5241](../bug-5241-a-successor-serves-a-lost-history.md) | After a restore by hand, a worker that is healed in again serves the abandoned history |
| [5242](../bug-5242-a-take-over-misses-newer-members.md) | A take-over does not stop members that are newer than its backup, so a host is drained twice |
| [5244](../bug-5244-an-upgrade-knows-no-heartbeats-way.md) | Healthy hosts are power-cycled if their sender's machine starts late after the upgrade |
| [5245](../bug-5245-an-upgraded-drill-refuses-its-client.md) | An upgraded drill refuses its own client |
| [5243](../bug-5243-healing-chooses-a-removed-worker.md) | A removal that crosses a healing leaves a member that cannot be replaced by hand |

## Upgrades from 0.10.0

These held, once each: stopped, killed, one machine at a time, after a healing, with a member's death just after the hand-over, and after going back from two upgraded members. So did a recovery from a backup of 0.10.0.
Each had numbered batches, holds, a revoked token, an archive and a running action, and three had patches too. A checker compared every acknowledged batch on every machine, the earlier decisions, the holds, the tokens, and what the actuator ran.

## The earlier testers' leads

| Lead | What it showed |
|---|---|
| `backup` accepts a replaced member | It did, but the backup was current: a replaced member that runs still got committed entries, probably by relay. It is refused since. |
| `recover` does not warn of a DIR that names a healed-away member | Not run. The report has since gained that warning. |
| A plain copy of a healed cluster lists its successor as a worker | It did, and `machine replace` refused that member. A fix landed meanwhile, and the scene was not run again. |
| Retention with joined entries | Expiry, a rolling upgrade, a move of the archive, a healing and a recovery in one run kept every unexpired event that was looked for, and the decisions. A later undo did not come, probably because hurried clocks had put log time 55 minutes ahead. |
| `approve --incident --prefix` sends no generation | So the code reads, for any `prefix` that the caller gives. It was not run. |

## What is left

- A member that died just after the hand-over was not healed in 30 s, with `heal_after_s` at 10, while a member of 0.10.0 led. It was seen once. By reading, only the leader's machine heals, and it needs a gate of its own release.
- The first two upgraded members answer heartbeats with 503 while 0.10.0 decides, and that release counts the silence. A longer wait than `silent_for_s` was not tried.
- By reading, 5240 also needs no healing: `machine replace` leaves the same member behind, and a generation that a sighting begins keeps a low term too.
- By reading, a worker that holds an old log now takes up a member's role while nobody leads. During a restore by hand, some members might then go by its membership and others by their own.
- A second take-over replaces the first one's list of former members.
- Not tried: rotation or TLS during a healing, the chart, S3, real loss of unsynced writes, divided gates, and sign-on's leads.
