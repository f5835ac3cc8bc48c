# Bug 190: a bad deploy of the whole fleet delays decisions (partly open)

**Found by** a model-run tester of 0.5.0.

**How it showed.** All 40,000 services got a bad deploy at the rated load, and nothing was decided for about 45 s.

**Cause.** A gate spends over a millisecond on each such service: 0.08 ms on the notice, 0.3 on the verdict, and the rest on
readings and its slot. All of it fell due at once, and the replicas then did as much again.

**What is fixed.** Verdicts and first readings are spread over log time, by allowances that are part of the gate's state
([rations](rations.md)). Replicas pass over head starts that they have no time for, and fold the notices beside the gate.

An unrelated host became faulty every 3 s. These are single runs on 32 shared cores.

| | load | unrelated drains | first rollback |
|---|---|---|---|
| Before | 11 | None of 14 within 60 s | 61 s |
| After | 33 | 19.0, 17.6, 14.5, 10.6, 8.7 and 6.4 s, and then under 4 s | 20 s |
| After | 63 | From 38 s down. Under 15 s for those that came after 24 s | 36 s |

In the run at 33 a stop, sent after 46 s, answered in 17 ms.

**Why so few ended in votes.** A vote takes two or three surveys, and a worker makes about 230 a second. All waited in one queue, head starts
and repeats too, and a need that was stirred could take the turn of one that was called. So thousands of needs advanced together, and few finished
before their slots were escalated. Now a vote that an open slot waits for goes first, head starts go last, and a turn cannot be taken.

Repeats were also booked ever further ahead, by minutes. Long after the deploy, any vote that waited for a witness would have been held for 30 s.
The booking now ends 30 s ahead. That was found by reading, and is shown only by a test.

Samples come every 4.2 s, so the first symptoms hold about 9 s after the deploy. Times are from the deploy, and each row is one run.

| | load | slowest of 14 unrelated drains | actions by 20 s | by 50 s | escalated by 50 s | a stop |
|---|---|---|---|---|---|---|
| Before | 37 | 16.2 s | 35 | 1,582 | 8,178 | 30 ms |
| A failed attempt: a repeat at once when its witnesses are due | 43 | 12.7 s | 73 | 1,299 | 8,057 | 20 ms |
| After | 34 | 8.0 s | 599 | 4,014, which is the whole budget | 4,685 | 10 ms |

Nothing was changed that should speed the first unrelated drains, so that column shows the host's noise.

**Why the budget still took 30 s.** All five zones worked through their surveys in the same order, though a need takes only two votes. A reserve's survey now waits
for those of the first line. Each row is one run, after the gate and the workers had become cheaper, with a faulty host every 2.4 s.

| | load | slowest unrelated decision | rollbacks a second, at best | the budget was spent by | escalated |
|---|---|---|---|---|---|
| Before | 38 | 3.0 s of 12 | 320 | 30 s | 389 |
| After | 64 | 2.5 s of 12 | 500 | 26 s | 10 |
| After | 67 | 2.4 s of 11. A twelfth was sent near the run's end, and had no decision yet | 480 | 26 s | 12 |

**What is open.**

- The 40,000 notices are one entry, and the 120,000 series that then fire are each folded in Python. Machines are unready for a few seconds at each,
  and one request for events took 3.8 s. Carrying that work over would leave decisions to be taken on evidence that lacks part of the log, so it was not tried.
- Failing services are looked at 250 a second, and more in proportion in a larger fleet. So the last has its slot after 150 s. Each costs a gate about a millisecond, so
  all of them in 15 s would take several cores.

**Tests.** `tests/gate/test_storms.py` and `tests/replica/test_pace.py` for what is fixed, and `tests/known_bugs/test_storms.py` for the second point.

## Services that have recovered

**How it showed.** By reading, and then in a test. A service kept its place in the line of failing ones after its errors had ended. So if a whole fleet failed for a few seconds after a deploy,
one that went on failing waited behind all the others, for up to 150 s, with the budget unused.

**Fix.** When the last of its firing series clears, it moves to the line of services that were only deployed.

**Test.** The seeded `test_services_that_have_recovered_hold_up_none_that_is_failing`, all of whose seeds failed before. **Cost.** Each series that clears while its service is in that line takes a look at the service's others.

**The 150 s remain if the whole fleet stays failing,** and that is not only for lack of cores. With no rations, a gate in process took 2.4 s of CPU time to open 8,000 slots (load average 85), so 40,000 would take 12 s,
in which nothing else is decided. Replicas vote on about 500 a second, so they would need 80 s. But once the default budget's 4,000 are taken, the other 36,000 only wait to be told `blocked`, which takes no votes.
They could go several times as fast if the shards knew that the budget is full. That was later built, as [extra turns](extra-turns.md).
