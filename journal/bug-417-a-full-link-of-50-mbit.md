# Bug 417: a leader whose link of 50 Mbit/s was full kept leading

**Found by** the model-run fixer of bug 350. It is what the fixes of bugs 187 and 350 left.

**How it showed.** In a storm at the brief's size, with the leader's link at 50 Mbit/s and a load of 51, the leader stayed,
43% of decisions came later than 15 s, and 21 of 1,211 were missed or escalated. That run had no control.

**Cause.** A leader gave way only if it committed under 1 MiB/s. At 50 Mbit/s it commits about 1.5, and a storm needs more.

**The first fix.** This was the third bug in one mechanism, so the rate is gone. Time in which the log is late counts against the
leader, other time counts three times for it, and at 4 s it gives another member a trial. A trial that does no better is
followed by one three times as long. These keep a busy host from moving the lead:

- One pause of the process counts for 1 s at most.
- One large entry counts for 2 s at most, until it is overdue at the slowest rate that the log waits for.
- Lateness does not count unless three followers' writes take under 0.1 s. That was 0.25 s, but an entry may wait for two.

| option | why not |
|---|---|
| A higher rate | The same bug comes back at the next link speed. |
| Tell the leader's full link from everybody's | The leader sends four copies, so its link fills first either way, and it sees the same. A storm's frames are about as large as bulky senders'. |
| Let followers measure their links to each other | Put off until the second fix. It needs probe traffic just when links are full, and shows nothing of a starved core. |

**Tests.** `tests/log/test_slow_leaders.py`, seeded over links of 1 to 100 Mbit/s and over loads. Four of its cases fail on the old rule.
The test of bulky senders in `tests/log/test_overload.py` required that a leader with a full link of 100 Mbit/s stay, which is this
bug seen from the other side. It now holds the leader in place, and a second test allows one change.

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

**Its cost.** Senders that filled every link moved the lead too: after 4 s, then 20 s, 1, 3 and 9 minutes later, and then every 10 minutes.
Bursts with calm between them can move it once each. Writes then in flight get 503 unless they can be resent. An heir that turns slow
during its trial stays until that ends. A slow leader also stays if its followers' writes take over 0.1 s.

## The second fix: a race

**What was left.** At 50 Mbit/s the link fills only when the storm begins. A trace showed commits late from 1.2 s into it, and the
handover at 5.8 s. In a storm with no fault, at a load of 42, no commit took over 0.05 s. So the wait was not needed to tell a fault from a
busy host, but only to spare a cluster whose links are all full. A link that was full half of the time never moved the lead.

**Fix.** The leader now asks for evidence (`log/raft/link_race.py`). It challenges a follower to send two others, in 0.15 s, what the leader commits in
0.5 s, and gives way only to a winner. With that, half a second of a standing queue of bytes is enough. A starved leader still takes 4 s.
The trials stay, for links that allow short bursts and so mislead a race.

**Tests.** In `tests/log/test_slow_leaders.py`: a narrow leader goes within 2 s of a storm's start, or if its link is full half of the time.
The lead does not go to a second narrow member, and where all links are full it does not move at all.

**On real processes,** staged as above, except that a dead machine is killed. Each row is one run. The last fix is that of
[bug 452](bug-452-senders-stay-with-a-slow-machine.md). A new leader is seen up to a second after its election, and its time is from the storm's start.

| fault | fixes | seed | load | new leader, s | p50, p99 to a decision, s | later than 15 s | missed |
|---|---|---|---|---|---|---|---|
| None | Race | 9103 | 11 | none | 1.7, 4.3 | 0 | 0 |
| Dead | Race | 9103 | 41 | -11 | 2.7, 7.7 | 0 | 0 |
| Dead | Race | 9104 | 19 | -11 | 1.7, 4.0 | 0 | 0 |
| 50 Mbit/s | Neither | 9104 | 9 | 6.5 | 3.9, 21.3 | 5.7% | 0 |
| 50 Mbit/s | Race | 9102 | 57 | 2.8 | 6.1, 14.8 | 1.0% | 7 |
| 50 Mbit/s | Race | 9103 | 34 | 3.3 | 3.1, 20.8 | 3.0% | 0 |
| 50 Mbit/s | Race | 9104 | 25 | 2.0 | 1.3, 19.6 | 3.0% | 1 |
| 50 Mbit/s | Both | 9103 | 10 | 2.4 | 1.6, 4.8 | 0 | 0 |
| 50 Mbit/s | Both | 9104 | 9 | 2.7 | 2.0, 4.6 | 0 | 0 |
| 10 Mbit/s | Race | 9103 | 40 | -9.3 | 3.2, 7.9 | 0 | 0 |
| 10 Mbit/s | Race | 9104 | 9 | -8.4 | 1.8, 7.6 | 0 | 0 |
| Starved | Race | 9103 | 48 | -2.9 | 2.4, 17.4 | 3.3% | 0 |
| Starved | Race | 9104 | 10 | -5.3 | 1.6, 6.4 | 0 | 0 |
| Starved | Both | 9103 | 8 | -5.0 | 1.7, 3.8 | 0 | 0 |

With neither fix, two other seeds at 50 Mbit/s were 0.7% and 0.2% late. A dead leader
at a load of 68 had 22% late and 266 missed, so a busy host outweighs any of these faults.

**Cost.** Four more messages between members. Where all links are full, a follower sends ballast every 5 s, and more often at first. A leader
stays if no follower's link is about 2.5 times as wide as its own.

**What is left.** An heir that turns slow in its first 20 s stays until they end. A slow leader stays if its followers' writes take over 0.1 s.
Both have a test in `tests/known_bugs/test_slow_machines.py` that is expected to fail.

## Three seeds of each fault, on a quiet host

`benchmarks/slow_leader.py` stages these runs, and 0.9.0's `docs/performance.md` has their figures. No slow run missed an action or committed one late.

## An heir that turns slow

An heir that was free of debt for a fifth of its trial, and 4 s at least, has shown that the race was right. It may now give way at once. The next trial is still three times as long.
Its test is in `tests/log/test_slow_leaders.py`. A leader whose followers' writes take over 0.1 s still stays. The script is now `benchmarks/faults/slow.py`.

## Slow followers: an attempt that failed

`experiments/slow-followers.patch` has each follower report what its writes take, and excuses only the lateness that three such writes explain. Slow disks alone still did not move the lead.
With a link of 10 Mbit/s, the leader gave way where a sync took 0.11 s, but not at 0.15, 0.22 or 0.3 s. At 0.15 s a write takes 0.3 s, or 0.76 s if it ends a segment, which excuses the whole queue of 2.4 s.

A second step gave the leader almost no credit for such time. It then gave way after 3 s. But the heir's election failed on those disks: nobody led for over 3 s, and the narrow member won the next term.
That is worse than staying, so it was not kept. A handover must first be made to work while the followers' writes are backed up.
