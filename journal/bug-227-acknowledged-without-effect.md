# Bug 227: an acknowledged patch could be set aside, and two limits that remain

**Found by** the project itself, in its manual and its simulator.

**How it showed.** One gate accepted a patch and it was acknowledged. If two others then failed on it, it was set aside and
had no effect.

**Cause.** A patch's acceptance waited for no marks, to save time.

**The fix.** A patch is answered like any order, once marks cover it.

**32-bit numbers.** A new generation now passes over any second whose tag one of its 32 forebears had, or that the generation in DIR
has. `Members` lists the forebears. Tags are worked out as before, so numbers that 0.6.0 gave keep working. A generation's number may be a
few seconds late. `tests/recovery/test_tags.py` fails without it. Counting was rejected: two restores of one backup would
then always share a tag, and that is the case in which numbers were really lost.

Two restores of one backup can still draw one tag, once in 127. So after the first generation only the series that it had numbered get 32 bits: its history is a single line,
and those numbers mean the same in every restore. The gate notes them as runs when that generation ends. Refusing all 32-bit numbers after a restore would have cut off each such sender at the worst time.
The cost is that a series which is new since then needs `columns.v2`. A cluster that an earlier release restored keeps the numbers that it has, so for those the chance remains.

**The client.** It met a forgotten producer's `gap` with a new name, so a batch in doubt was stored twice. A model-run review found that by reading. The log now says in the `gap` whether its table is full.
If not, it has forgotten nobody, and the client goes on as before. If so, and a copy may have arrived, the client raises `BatchInDoubt` with the batch. A patch raises `Unavailable`, and a batch with expired
numbers gets that `gap` in place of `stale`. The generation would not have told: a producer that resumes has seen none. `test_a_batch_in_doubt_is_not_stored_again_once_its_producer_is_forgotten` holds it.

**Facts in a frame that is set aside.** A model-run review found by reading that a look-alike in such a frame held nothing back after the `resume`.
It proposed to put those facts in doubt. But the log says what they are, so `Gate.set_aside` now takes them one by one, in their own place, with the fold's own code.
That covers labels, aliases and subjects that have yet to join. No need is examined until the next step. Workers are fed nothing of the frame, so their sessions end and they fetch the evidence.
A frame that raises as it is decoded gives nothing. A look-alike that raises again leaves its fact in doubt, if its subject is listed. Frames that 0.6.0 or earlier set aside stay as they were.
The checker now keeps such a frame's facts too. `tests/gate/test_facts_set_aside.py` holds it, and on real processes `test_a_look_alike_in_a_batch_that_is_set_aside_holds_its_action_back_after_the_resume`.

Passing such an entry took 0.6 ms of CPU. It now takes 2 ms with one fact, 6 ms with 65,536 samples, and 0.7 s with 50,000 facts, where folding those takes 0.4 to 0.7 s. Those are single runs at a load of 135.
There is a new risk: the frame is now read. Exceptions are caught, but a fault that kills or hangs the process in the decoder or in the facts' code would do so again at that entry. None is known.

**Deploy notices in a frame that is set aside** were lost, so the next rollback skipped their version. They are now taken one by one, like facts. One that fails again leaves a
[hole](holes-in-a-history.md) in its service's history, and a frame that cannot be decoded leaves one in every service's. `tests/gate/deploys/test_holes.py` holds it.

**A forgotten producer's first batch** was stored twice, and so was its first patch. A producer that is pushed out of the 65,536 now keeps its last number, in 16 bytes (`log/ledger/dormant.py`).
Its next batch is taken, and a repeat gets `too_old`. Keeping only a hash of the name would halve that, but would refuse the next batch of every producer that had merely been quiet.
The table holds about two million, in 34 MB: a snapshot travels in one message, so it cannot grow for ever. Producers that 0.7.0 had forgotten stay so.
`tests/log/test_producers.py` and `tests/gateway/test_once.py` hold it. The limit that remains is in the manual.

Before that, a client was tried that asks before it resends a batch 1. It sends a number that cannot be next, and raises `BatchInDoubt` if the `gap` says that the producer may be forgotten.
It ran against the client tests' stand-in, which judges with the log's code:

| Batch 1 | In 0.7.0 | Asking first |
|---|---|---|
| Answer lost, producer forgotten, resent in a later call | Stored twice | Stored once |
| The same, resent within one call | Stored twice | Stored twice |
| Never arrived because of an outage, and the table is full | Stored | Dropped, with `BatchInDoubt` |
| Of a new producer with a given name, and the table is full | Stored | Dropped, with `BatchInDoubt` |

A table that is full stays full, so the last two rows would be ordinary use, while the first takes 65,536 producers within one doubt. It was not kept.
A filter of forgotten names was only calculated: with 16 MiB and seven hashes it refuses 0.2% of new producers after 10 million names, and 19% after 30 million.

A request that said when it was first sent could be refused if the log has since forgotten
anyone that recent. That is a new protocol, it helps no present sender, and it leaves the sender as unsure as before.

Folding a frame again later was tried on a gate in process: a fact of 1 set aside, then 0, then the frame again. The statements ended
in the order 0, 1 where the log has 1, 0, also when the sender's times differed. So a fact that had ended would stand again.
Folding it in its own place would change decisions that were seen. Leaving out only the failing events was not built: a gate's state is
undefined after a failure, so each halving is a restart from a seal, on which two gates must agree in the log.

**Folding the samples around the failure** was built, as `experiments/samples-set-aside.patch`: each sample of a batch that is set aside is folded, and an error skips only the rest of that sample's work.
The expected failure then passes. But the condition has already stepped when the error comes, so the host is firing and nothing was told of it. In the patch's test its later bad samples changed nothing, and it was never drained.
Today it is. Against a crash or a hang the patch would also cost the batch's facts, which would be [left unread](bug-2205-set-aside-batch-kills-gates-again.md). Samples come again with the next scrape and facts may not, so it was not kept.

**Why each stays.** These are arguments. For producers, `tests/known_bugs/test_long_histories.py` has the expected failure, and two histories with one ledger.

- *Producers.* After k names, a ledger of b bits is in the same state for two different sets of them once k is large enough. Batch 1 under a name in only one set must be stored in one history and not in the other.
  The whole log does hold the answer. But each new producer's first batch would then wait for a search of it, or of an index that grows for ever, and fail while the archive is down.
  A page would come for every new name once any had been forgotten. A repeat of any later batch is refused with `gap`.
- *A batch that is set aside.* Its effect is defined as what the gate's code makes of it, and that code has failed on it on two machines. No rule in the same code can supply the result.
  Acknowledging only after a fold would break the promise that events are taken with every gate down. The batch stays in the log, actions stop and a person is paged, which is the rule where the evidence cannot tell.
  The samples that the gates could have folded are lost to them too, and that is not proved to be necessary.

**Tests.** `test_a_change_is_answered_and_its_numbers_are_told_only_once_it_cannot_be_set_aside`.

**Cost.** A patch needs two gates. Medians of two runs each beside 0.6.0, over HTTP with 10,000 hosts and 40,000 services, at
a load of 14 to 17: one patch takes 26 to 30 ms against 8 to 9. With `benchmarks/changes.py` at 100 a second and a load of 35
to 50, one run each just before and after, the median went from 29 to 97 ms and CPU stayed at 3.1 to 3.2 cores. At 1,000 a
second both took over a second.
