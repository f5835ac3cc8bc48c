# Bug 5221: a query's large answer loses its tail in silence

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** A real Prometheus answered in time with 59 MiB of labelled series. The first and the last host both failed. The first was drained, and the last was never heard. Nothing paged, and `doctor` passed. With shorter labels both were drained.

**Cause,** by reading. `Collector.collect` leaves out the rows past `EXPANDED_BYTES_MAX`, and `PromqlPoller._ask_and_store` never reads `rejected`. The same tail goes from each answer. By reading, so does the event that ends the answer, so no series is ended and all five machines keep asking.

**State.** Open. `test_5221_*` in `tests/known_bugs/test_connectors.py` is expected to fail.
