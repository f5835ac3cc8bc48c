# Bug 5017: missed actions and regressions that had left the list

**Found by** a model-run reviewer of 0.10.0, by reading the journal.

| What | State | Test |
|---|---|---|
| 157, 368, 453 and 1140 page or wait in place of acting | All still show | `tests/known_bugs/test_paged_in_place_of_acting.py` |
| 2054 and 355 | Both scripts still fail | `tests/known_bugs/test_absences_left.py` |
| Behind a proxy that takes only GET, a query of over about 1,200 characters can fail, where 0.9.0 passed 7,000 (2422) | It still shows | `tests/known_bugs/test_lags_and_long_queries.py` |
| `benchmarks/causes.py --size small` missed 37 of 1,095 guilty deploys | Not traced, and not run again | None. Five seeds of the size `tiny` missed none of five. Until a miss is traced, nobody knows whether its log allowed the rollback |
| After an instance's move, a repeated `blocked` or its page [comes later or not at all](deciders.md) | Not staged | None. In two small stories with a move, `why` named a rule that did block, and the page stood |

**Open.** No fix was tried. The entries of [453](bug-453-two-bad-releases.md) and [368](bug-368-departed-pods-outvote-successors.md) argue that two stories give the same input. If so, they belong among the limits, and their tests can never pass.
