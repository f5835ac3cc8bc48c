# Bug 5221: a query's large answer loses its tail in silence

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** A real Prometheus answered in time with 59 MiB of labelled series. The first and the last host both failed. The first was drained, and the last was never heard. Nothing paged, and `doctor` passed. With shorter labels both were drained.

**Cause,** by reading. `Collector.collect` leaves out the rows past `EXPANDED_BYTES_MAX`, and `PromqlPoller._ask_and_store` never reads `rejected`. The same tail goes from each answer. By reading, so does the event that ends the answer, so no series is ended and all five machines keep asking.

**Options.** Storing what fits, with a page, would keep acting on the head of the answer. But a series that is left out each time has no row, so its host could read clear on its other series and be undrained. A larger limit only moves the edge, and an entry of the log has a limit of its own.

**Fix.** `decode_answer` raises if anything was left out, for its size, its number of labels or its time. The poller takes that as it takes any partial answer: it stores a failure, all the series become unknown, and `query SIGNAL` pages with the cause. A replay and a runbook's test use the same function, and report the error.

**Tests.** `test_an_answer_that_cannot_be_stored_whole_is_refused` and `test_one_element_with_too_many_labels_fails_its_answer`, in `tests/runbooks/test_queries.py`.

**Cost.** One comparison for each answer, which was not timed. A query that is too large supports no action until it is narrowed, where its head used to.
