# A series that fired owes a healthy run

**Problem.** A row knew only whether it was firing. A silence, an edit or a new server made it unknown or gave it a clear successor, and it was then
forgotten like a healthy one. Bugs 144 and 163 were nine ways to that.

| option | why, or why not |
|---|---|
| An undo needs some healthy run dated after its action | A model-run review tried it. A healthy disk supplies that run for a forgotten one, and it does nothing for budgets and aborts |
| Keep the machine's `fired_ts` through a restart | No new state, but versions are judged by that date, and an unknown pod would count as failing |
| A flag on the row, `OWES`, set by firing and cleared by becoming clear | Chosen. Every place that asked "was it firing?" before forgetting a row asks this |

For an edit that changes a condition's signal:

| option | why, or why not |
|---|---|
| Carry the whole table | Nothing says that the two signals measure the same, so old samples would support actions |
| Only mark the subject unknown | One healthy disk's run would then clear it, while the bad one rests between the thresholds |
| Carry the rows that owe, empty and under their own labels | Chosen. If the new signal has other labels, nothing pays the debt, and a person is paged |

**Wrong guesses.** The property test, which sends anything but a healthy run, failed on 4 of its first 60 seeds: a moved exporter finished its
predecessor's healthy run, so one sample of its own was enough. Breaking the run only on a row that was turning clear left 8 of 700, where the
row taken over was itself a successor that had started clear. Now a first healthy sample in a row that has changed hands always starts a run.

**Tests.** `tests/evidence/test_debts.py`. Without the change, 59 of its 60 seeds fail.

**Cost.** A row is 512 bytes, and was 312 in 0.6.0: 40 of those are for bug 167, and the rest for judging versions. In two alternating runs of `benchmarks/fold.py`
at a load average of 66 to 90, a healthy event took 63 and 72 ns with all of these changes, and 44 and 59 in 0.6.0. The flag was not timed by itself.
A disk that is removed while faulty owes for ever, and pages until its samples are retracted.
