# Bug 417: a leader whose link of 50 Mbit/s was full kept leading (open in part)

**Found by** the model-run fixer of bug 350. It is what the fixes of bugs 187 and 350 left.

**How it showed.** In a storm at the brief's size, with the leader's link at 50 Mbit/s and a load of 51, the leader stayed,
43% of decisions came later than 15 s, and 21 of 1,211 were missed or escalated. That run had no control.

**Cause.** A leader gave way only if it committed under 1 MiB/s. At 50 Mbit/s it commits about 1.5, and a storm needs more.

**Fix.** This was the third bug in one mechanism, so the rate is gone. Time in which the log is late counts against the
leader, other time counts three times for it, and at 4 s it gives another member a trial. A trial that does no better is
followed by one three times as long. These keep a busy host from moving the lead:

- One pause of the process counts for 1 s at most.
- One large entry counts for 2 s at most, until it is overdue at the slowest rate that the log waits for.
- Lateness does not count unless three followers' writes take under 0.1 s. That was 0.25 s, but an entry may wait for two.

| option | why not |
|---|---|
| A higher rate | The same bug comes back at the next link speed. |
| Tell the leader's full link from everybody's | The leader sends four copies, so its link fills first either way, and it sees the same. A storm's frames are about as large as bulky senders'. |
| Let followers measure their links to each other | Not built. It needs probe traffic just when links are full, and shows nothing of a starved core. |

**Tests.** `tests/log/test_slow_leaders.py`, seeded over links of 1 to 100 Mbit/s and over loads. Four of its cases fail on the old rule.
The test of bulky senders in `tests/log/test_overload.py` required that a leader with a full link of 100 Mbit/s stay, which is this
bug seen from the other side. It now holds the leader in place, and a second test allows one change.

What is left is in `tests/known_bugs/test_narrow_leader.py`.

**On real processes.** Storms at the brief's size, in a network namespace on 32 shared cores. The fault begins 12 s before the storm's
peak, which lasts 10 s. A starved machine runs for 25 ms in every 250, and a dead one is frozen. Each row is one run.

| fault | seed | load | new leader | p50, p99 to a decision, s | later than 15 s | missed or escalated |
|---|---|---|---|---|---|---|
| None | 8101 | 60 | none | most never decided | 65% | 766 of 1,211 |
| Dead (old rule) | 8101 | 65 | within 2 s | most never decided | 94% | 1,134 of 1,211 |
| 50 Mbit/s | 8101 | 61 | 7 s after the peak began | 4.8, 13.5 | 0 | 0 of 1,209 |
| Starved | 8101 | 55 | within 2 s, too soon for this rule | most never decided | 80% | 932 of 1,231 |
| Dead | 8102 | 36 | within 2 s | 3.9, 11.9 | 0.2% | 2 of 1,271 |
| 50 Mbit/s | 8102 | 45 | 14 s after the peak began | most never decided | 57% | 645 of 1,177 |
| Starved | 8102 | 31 | after 6 s | 2.5, 20.3 | 2.9% | 0 of 1,262 |
| 50 Mbit/s | 8103 | 93 | none: commits were late only about half of the time | most never decided | 95% | 1,158 of 1,226 |
| Dead | 8103 | 169 | within 2 s | most never decided | 99% | 488 of 495 |

So the slow leader went in every run but one, and with no fault the leader stayed. **These runs do not show that slow is no worse than dead.** With
seed 8102 both slow runs were later than the control. With seed 8101 even the run with no fault broke the promise of 15 s, probably for want of
processors. A traced repeat of seed 8102 at 50 Mbit/s, which was not checked, gave way 4.1 s after the link had filled. Why the first took 14 s is
not known: followers whose writes took over 0.1 s would explain it. The comparison needs a quiet host.

A cluster with 15,000 events a second kept its first leader for 100 s at a load of 77 to 124. The cases of the narrow leader, the bulky
senders and the slow disks pass, at loads of 85 to 115.

**Cost.** Senders that fill every link now move the lead too: after 4 s, then 20 s, 1, 3 and 9 minutes later, and then every 10 minutes.
Bursts with calm between them can move it once each. Writes then in flight get 503 unless they can be resent. An heir that turns slow
during its trial stays until that ends. A slow leader also stays if its followers' writes take over 0.1 s.
