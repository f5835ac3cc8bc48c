# Bug 5060: an ordinary scale-in stalled every decision

**Found by** a model-run tester of 0.10.0 at its limits. It was new in that release.

**How it showed.** A service shrank from 3,000 pods to 1,000, and the pods that went were scraped three more times. Unrelated drains came 68 to over 150 s late, and a gate spent 42 to 46 CPU-seconds.

**Cause.** A scale-in is a calm move, which is kept encoded beside the service's ledger. Each sample of a pod that had left read the ledger, which decoded the whole move. A sample from after the removal writes nothing, so the move stayed encoded. Each bad sample of a pod that stayed could do the same, through `backlog.is_put_off`.

**Options.** Writing the move into the ledger at the first read is shorter. But seals would then depend on who has read what, and a person's `why` reads ledgers.

**The fix.** A ledger with over 64 departed instances stays *open* for up to 30 s: decoded, and indexed by slot and id. That is only in memory, and changes no stored byte. [Bug 5061](bug-5061-costs-that-grew-with-a-service.md) uses the same thing.

**Test.** `a_scale_in_whose_pods_go_on_reporting` in `tests/scale/inputs.py`. Ten times the pods ran 48 times the lines, and now runs 3.4 times.
On a real cluster the drains came after 0.1 s, and a gate spent 0.8 CPU-seconds (load average 63).

**Cost.** A wide service's calm moves are held decoded for up to 30 s after a read.
