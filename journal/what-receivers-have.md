# Leaving each receiver with the pages that stand

**Problem.** PagerDuty and Alertmanager keep a page open until told otherwise, and go by the last message that reaches them. Five machines sent them *events*, each from its own memory. Testers found an old resolve that closed a standing incident ([2091](bug-2091-late-event.md)), and resolves that an edit lost ([858](bug-858-an-incident-under-an-old-routing-key.md)). Reading showed more of the kind: a lost answer, a restart between a new number and the old one's resolve, an unset or retyped receiver, a moved pager, and two receivers with one routing key.

## What may be open

| option | |
|---|---|
| A field on the page for each case, as the first fix of 858 had | Covered a new routing key only, and went with the page in a flood |
| Each executor remembers what it sent | Lost with the machine |
| **The gate compares what was open before and after each change to a page** | Chosen. `Pages._put` does it, and the difference waits in `leftovers` until its resolve is logged |

A leftover at an old address is held until its page ends, since a renamed receiver or a second routing key may lead to the same incident.

## Messages that arrive late

| option | |
|---|---|
| Check just before sending | Done, and the sleep for `Retry-After` is gone. Not enough: a trigger that is 12 s on its way still lands after another machine's resolve |
| Log a claim before each message | Not built. Full disks refuse records, and pages must go on then |
| Have the gate repeat each change 45 s later | Not built. It would reopen incidents that a person has resolved, and miss a machine that was cut off for longer |
| **Check again afterwards, and send the opposite if it was wrong** | Chosen. `executor/traces.py`. The trace is on disk before the message leaves, and troubles use the same path |

**Wrong guesses.** I allowed 30 s from the end of a call for a lost message to arrive. After a restart nobody knows when it ended, and the test with a 35 s delay failed. It is now 45 s from the start.
I also let an old address keep its probes of Alertmanager's peers. Taking a dead peer off the list would then never have ended `pager_peer`.

**What is left.** A message that arrives over 45 s late is not put right. [Bug 2455](bug-2455-late-message-from-a-dead-machine.md) deals with a sender that never returns. A machine that has been cut off for a minute sends the pages it knows of, and takes back a stale one only when it rejoins. It cannot tell that case from an outage in which nobody has sent them.

**Test.** `tests/executor/test_what_receivers_have.py` runs three executors and a gate in virtual time, through 429s, lost answers, delays, edits, relabelling, restarts, cuts and moves.

## Cost

Old and new alternately, twice, at a load of about 40. One executor's paging ran against a real gate core, disk and HTTP mock, but no cluster.

| | before | after |
|---|---|---|
| One page to PagerDuty or Alertmanager | 4 to 7 ms | 6 to 7 ms |
| 4,000 pages to PagerDuty | 2.1, 3.0 s | 5.0, 5.2 s |
| 4,000 pages to Alertmanager | 6.1, 5.7 s | 6.4, 6.5 s |
| A source joins a page of 20,000 | 14 µs | 30 µs |
| The review after sources leave a page of 10, or of 20,000 (at most once a second) | 0, 0.1 ms | 0.2, 90 ms |
| A patch while 10 or 20,000 sources stand, and a receiver is set | 1, 6 ms | 2, 50 ms |

A page that is raised again while a pager or an Alertmanager is set costs one more record in the log.

## Finer rules

The manual leaves these details out. They describe 0.10.0.

A machine that gets a 429 from PagerDuty waits at least 30 s. A page or resolve for PagerDuty or Alertmanager is checked just before it leaves. If it is out of date by the time it arrives, its sender follows it with the opposite.
In case that sender has died, each resolve is sent to PagerDuty again after 1, 5, 15 and 60 minutes. At most 30 such repeats go out in a minute, so after a storm they come later.
A trigger that arrives over an hour late leaves its incident open.

If a receiver is unset, only the targets that its last `where` matches count towards its resolves.
