# Moves without decoding

This follows [Ten thousand patches a second](ten-thousand-patches-a-second.md), and replaces its runs.

## The problem

At a hundred times a patch took 58 µs of the dealer's thread and 34 of the feeder's. On machines half as fast, 10,000 a second filled the dealer's thread with no events at all. The goal was 10 µs.

The floor is about 3 µs. A move needs nine cache misses that depend on one another, if all the others overlap, and its record must be read.

## The options

| option | why not, or why |
|---|---|
| Gateways add hashes of the names to each record | Logs without them must still be read, so there would be two ways. It adds bytes to the leader's load. With [packed names](packed-names.md) a kernel can look the names up itself |
| Runs of moves as rows of integers, from the log to the slices | Runs are too short to pay. A tenth of the benchmark's patches add or remove something, so the dealer's runs have ten moves. A slice gets every host's patch and a sixteenth of the moves, so its runs have one to three |
| **One call of a kernel for each move, on the patch's own bytes** | Chosen. The world is current after each patch, so nothing is staged, and the same call serves the dealer, the feeder, shards and workers |

**The kernel knows no rule about descriptions.** A service that is given whole is a move only if all its other fields are as they were. The kernel hashes those fields' bytes. If it does not know the hash, Python decodes the patch and compares, and on a match the kernel remembers the hash.
Any other patch of that service makes it forget. So the hash is only a memory of Python's verdict, it is never stored, and a new field of a service needs no C.

**Marks no longer carry receipts.** Each patch made four rows of receipts and one of its new slots, which were tracked, encoded, hashed and logged. A step now notes which positions were accepted, with the slots that each took, and which were refused.
A reopening keeps the receipts again from the log. Refusals are noted too, because receipts are dropped oldest first, and so the order of all writes matters.

## What each change gains

These are from `benchmarks/scale/patch_rate.py` at ten times, with the old and the new side by side, at a gauge of 57 to 63 ms and a load average of 60 to 90. Its usual mix has 3% of rare patches, and a quarter of its services list their instances.
`--as-benched` is new, and follows `galewatch bench`: a tenth are rare, and none lists instances. It is the harder mix for this design, since the kernel takes no rare patch.

| µs a patch | dealer | feeder |
|---|---|---|
| The usual mix, before | 53 to 57 | 30 |
| With the kernel, and without receipts' rows | 34 | 29 |
| And with overlapped misses, moves sent unopened, and answers in runs | 31 to 33 | 20 |
| As benched, before; after | 50; 28 | 32; 21 |
| Every patch a pod with an address, before; after | 83; 57 to 65 | 43; 34 |

The changes within one row landed together, and were not timed apart. By the profile, overlapping the misses took the kernel from 6.6 to 3.9 µs. The dealer's figure for pods is from before each name was read only once.
At a hundred times the dealer took 31 µs as benched, and 30 on the usual mix, where it had taken 58. The feeder took 26 and 18, where it had taken 34 on the usual mix.

In a slice, a calm move now takes 20 µs of the inventory's own work, and a host that joins or leaves about 30.

## How it was proved

- `tests/policy/test_mover.py` gives random patches to the kernel and to `World.apply`, and compares the worlds' bytes, the cuts, and what three slices make of them. Another test damages a patch's bytes: the kernel must decline it, or do what its decoding does. Both run under the sanitizers.
- The simulator's scope `patches` compares a gate that uses the kernel with one that does not. It catches a planted bug that keeps a stale hash, and one that takes a new version for a move, each at its first seed.
- The stored logs gave the same decisions and pages.

## Wrong guesses

- I expected moves to be the whole matter. As benched, the rare tenth costs 100 µs each, which is 10 µs a patch by itself. Their profile is flat: a hundred small calls of cold Python.
- I took patches of several services for rare, and gave them the long way. Discovery sends just those, and ten updates in one patch went from 590 to 1,040 µs. `Patcher` now hands each item to the same kernel, which gave 660 against 610, with both on one crowded core.
  One update that also brings a rollout is still dearer than it was: 110 µs against 76 in that comparison.
- I first checked at a reopening that this release's allocator gave the noted slots. That would have failed for a release that numbers otherwise, and the test of that promise still passed, because its one patch grew the catalog. The slots are now dictated again, and the test has both cases.

## What stands in the way now

**The goal of 10 µs is missed by a factor of nearly three.** This is the dealer's 28 µs, as benched.

| µs | what | the way on |
|---|---|---|
| 11 | Services, hosts and tenants that join or leave | Those with no optional field could go through the kernel. That needs their rules as tables, so that they are not written twice |
| 5 | The kernel, and its wrapper | Looking ahead to the next patch would hide most misses |
| 3 | Receipts | A packed table by producer |
| 3 | A round's summary for the arbiter and for gateways | |
| 2 | Commands for shards, and edits for the feeder | Outboxes that the kernel fills |
| 2 | Decoding the record, and zstd | A small patch's Huffman table takes 2.9 µs and saves 4 bytes. But a receipt hashes the compressed bytes, so a repeat through a gateway of 0.9.0 would then seem to have other content |
| 2 | The calls between these | |

Every shard and worker follows every host and tenant that comes or goes, and every worker each service that leaves. That is about two thirds of a slice's work on the inventory, and it does not divide among more of them.

## The design in outline

The manual leaves these details out. They describe 0.10.0.

The dealer has the whole inventory, as a `World`, and each shard and worker has a slice of it, which is a `World` too. So all of them apply patches by the same code, in `policy/patching/`.
A world keeps names and versions in [packed columns](../src/galewatch/native/texts.py), with no Python object for any. Optional fields, such as labels and aliases, are in dictionaries.

Most patches only move one service's instances. A [kernel](../src/galewatch/native/moves.py) applies such a *move* without decoding it, in the dealer, the feeder and each slice that reads the service. It takes a patch only if Python has found that the service's other fields are unchanged.
Every patch takes effect at its own position. The deciders and the commons hear of a round's moves at once.

A seal does not stop the dealer to copy the columns. Another thread copies them, while the dealer [keeps the old values](../src/galewatch/native/snapshots.py) of the slots that it writes.

A first inventory of over 60,000 hosts, tenants and services is [logged in pieces](../src/galewatch/gateway/backend/founding.py). The cluster takes no request until the last is in, and another member finishes if the first fails.
