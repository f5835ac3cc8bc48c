# Reading a request under the newest names

## The problem

A gateway checks tokens, resolves aliases and numbers series from copies. In 0.5.0 those came from one gate, by three
protocols, with no bound on their age. With that gate frozen, the gateway drained an address's previous owner and took a
revoked token. With no fault at all, a hold on a host that had just been added got 400. The rule wanted is simple:
whatever is sent after an answer is read under that answer, or gets 503. The cost is not, at 200 requests and 100 patches
a second, when nearly every request has a patch less than 10 ms before it.

## Options

| | who waits | |
|---|---|---|
| **Barrier** | Every request | It asks the leader for the head, and waits until the copy has the last patch before that |
| **Lease** | Every patch | A gateway uses its copy for 100 ms after a barrier, and a patch is answered 100 ms late. It also trusts clocks' rates |
| **Check at append** | Nobody, usually | A frame says how far its copies go, and the leader declines it if they missed something |

My first thought was that the check could not work: under churn a copy has *always* missed something. It works once the
things that can be missed are told apart. An event that gives ids means the same under any recent numbering, since an
unknown subject carries its names and the fold reads a retired number by name. So for `/v1/events` a missed patch matters
only through its age, and only a policy, a revocation or a new generation must never be missed. Those are rare.
An alias is different: the gateway's answer is all that is stored. Remote write, OTLP and alerts therefore take the barrier.

## Numbers

`experiments/current_names/measure.py`: five machines on one 32-core host, 400 hosts, 200 requests of 50 events and 100
patches a second, open loop, 15 s a run. The rivals are the two patch files beside it, and apply at the commit that added them.
Other work held the load average at 39 to 71, so compare rows and CPU, and do not trust a tail by itself. A run a row.

| | acknowledgement p50, p99 (ms) | the same, gates stopped 0.3 s in every 5 | patch p50 (ms) | patches a second, one at a time | cores: gateways, logs, gates |
|---|---|---|---|---|---|
| Check at append | 8.5, 19 | 9.0, 29 | 34 | 129 | 0.57, 0.84, 0.61 |
| Barrier | 24, 82 | 28, 300 | 34 | 76 | 0.73, 1.00, 0.76 |
| Lease | 8.7, 25 | 13, 245 | 129 | 9 | 0.74, 1.00, 0.81 |
| Remote write (barrier), one sample a request | 24, 68 | | 33 | 125 | 0.83, 1.04, 0.80 |
| The same with no patches | 15, 34 | | | 119 | 0.55, 0.89, 0.41 |

A second round at a load average of 91 to 96 gave the same CPU (2.06, 2.53 and 2.33 cores for the three designs) and medians
in the same order (16, 43 and 24 ms). Its p99s, 174, 113 and 105 ms, were the host's.

The stalled column decided it. Both rivals tie every acknowledgement to a gate that is up to date, and a storm is exactly
when the gate is not. The lease also makes a sender that waits for each patch fourteen times slower.

Remote write misses 50 ms at p99 under churn on this host. Its senders queue and do not wait, so I left it. What would
remove the wait is a leader that knows which aliases a patch touches, and that puts the inventory's logic into the log.

## One stream

`api.NEWS` takes a cursor and returns settings, aliases and numbers since then. Cursors are log indexes, so they carry over
to another gate. Aliases are told when folded, and numbers only when marks confirm them: a patch that is set aside takes its
numbers back. It is pulled twice a second and on demand, and is no long poll, which would wake each gate for every gateway
at every pass. The bitmap of all series now travels only with a whole catalog.

My first version resent a service's whole table of pods for each changed pod. That is invisible with three instances, and
costs the width of the service at each pull. It now sends single names.

## Tokens in the ledger

A stop waited for two gates only because tokens did. They are now folded by the log's ledger. The hard part was agreement:
0.5.0's ledger snapshots have no tokens, and each member took its own at a different entry.

- *Fold them from the first entry where a member can.* Members would then disagree wherever 0.5.0's gate set a record aside.
- *Put the table in the hand-over's seal.* It misses records between the seal's entry and the vote, such as those of `recover`.
- *Restate the table in an entry* (chosen). Tokens are unknown until then, so nothing revoked can work for a moment. The entry
  carries a basis, so the leader declines it if a token changed while it was being made. It is of a kind that 0.5.0 passes
  over, so an upgrade that is given up leaves a log that 0.5.0 reads.

I also wrote a repair for members that lose the table later, and deleted it: 0.5.0 cannot talk to this release, so it is
enough to restate at every hand-over.

`/metrics` is the one place where a revoked token can still work: on a machine without a quorum, which is the one that most
needs to be scraped.
