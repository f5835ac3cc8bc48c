# Bug 3987: one gate alone said that nothing was decided

**Found by** CI. The aimed storm `gates_fail_on_an_entry` failed P6 on its seed 2 with no bug planted: "n1 left out decision 5".

**How it showed.** Four gates failed on entry 292. The fifth folded it, went on to entry 349, and found nothing to decide there. A client asked for the decisions, and that gate said that there were four.
The entry was then set aside. Every gate folded the later entries again, under the stop that this brings, and decision 5 came at position 1354. The client had seen position 1372 before it asked.

**Cause.** A gate held an answer back only while it had unconfirmed *output*. With none, it answered at once, although the marks had confirmed nothing past entry 291. But "nothing was decided" is a claim too, and an entry that is set aside can make it false. The checker was right.

| Option | Verdict |
|---|---|
| Excuse it in the checker | No. A client that reads up to a position it has seen would miss a decision for good, if it went by positions. |
| Refuse reads once a failure is logged | The sound gate can answer before any other has come to the entry. |
| Ask two gates | Two may fold an entry that two others fail on. Only the order of the log settles that race. |
| Decide nothing between the last confirmation and the new epoch, as an upgrade does | It would cost readers nothing. But the ledger would have to record where each epoch began, and the last release's ledgers do not, while they share a log with this one. |
| **Have the read's barrier confirmed** | Chosen. |

**Fix.** A read of decisions, or of an action, waits until marks confirm the last entry with a position up to its barrier (`Queries._settled`). Marks hold no position, so reads cannot keep causing marks by themselves, as they otherwise would on full disks, out of the reserve.
A long poll that finds nothing asks for no marks until its last answer.

**Tests.** `tests/simulation/test_unconfirmed_silence.py` runs a scripted storm in which a good sample breaks a run, and is then set aside. The planted bug "take one gate's word that nothing was decided" takes the fix out, and 3 of 3 seeds then failed. `tests/gateway/test_polls.py` has the polls' part.

A model-run tester showed the same on real processes, with two gates short of memory. That script passes with the fix.

**Cost.** A read that follows a new position waits for one confirmation. While fewer than two gates work, or an upgrade has fenced them, it gets 503 where it could be answered before.
These are medians of 60 reads of `/v1/decisions` on five local machines, in two alternating runs each, at a load average of 70 on 32 cores. The runs agreed to 1 ms.

| Read | Before | After |
|---|---|---|
| Just after a batch, always at one machine | 20 ms | 43 ms |
| Just after a batch, at each machine in turn | 21 ms | 78 ms |
| With no batch since the last read | 2 ms | 2 ms |

The second row includes the 50 ms for which a gate that did not mark last leaves marking to the two that did. A poll that is already waiting when a decision comes pays nothing, since that decision's own marks cover its barrier. A large fleet was not timed.

**What is left** is bug 5300. Other reads, such as the controls, the overview and the listings, still describe one gate's unconfirmed state if it has made no output. So `/v1/controls` can show no stop after the entry from which one will stand. Every gateway follows the controls, and a person must be able to read them while the gates fail, so we did not make those wait for marks. `tests/known_bugs/test_stop_behind_an_answer.py` shows it.
