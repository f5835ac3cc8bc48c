# One log, with the gate and the replicas around it

## The problem

1,200 groups must never conflict over a shared host, and 60,000 events a second (6,000,000 in a burst at ten times
the size) must each get one durable position, in Python.

## Options

The first three rows were weighed before any code was written, on a measurement of the bare data path.

| option | for | against |
|---|---|---|
| One five-member log | One order, atomic batches, one place to deduplicate and to check conflicts. Groups move without their evidence moving. | One leader's disk and network are a ceiling. |
| A log for each group | No ceiling. | 50 events a second batch badly. Groups that share a host need a lock service, which is a global log again. |
| Stripes for bytes, and a log of cuts for order | No ceiling on bytes. | Batches split across stripes, policy changes race with evidence, and each acknowledgement takes two commits. |

## The wrong guess

The first draft chose stripes, because one Python leader surely could not carry the load. Five separate 4-core
machines then made 138, 139 and 144 MB/s durable on a majority, with checksums, group sync and fan-out but no Raft
logic. The largest burst needs 60 MB/s at 10 bytes an event, and 600 MB/s as JSON. So the question was never one
log or many. It was whether the leader sees JSON.

## What follows from it

- The gateway parses, and the leader handles opaque frames with a short list of batch headers (`frames.md`).
- The leader deduplicates before it appends, so every entry says which positions it holds. Readers need no
  producer table.
- Raft's snapshot is only that ledger. The gate and the replicas are plain readers with checkpoints of their own,
  so a 50 MB gate state never travels through the consensus loop, and a lost checkpoint is never a Raft matter.
- Proposals, claims and operators' orders are entries too. A failover in mid-decision has nothing to hand over.
