# Bug 2693: a query over a central exporter led to no action

**Found by** a model-run tester, with a real Prometheus. It came with the fix of 2237, and was never released.

**How it showed.** One exporter on a listed host reported on 20 others. None of 720 readings got a subject, `disputed` paged, and the faulty host was never drained.

**Cause.** With no `up`, a central exporter is known by the hosts that it names, and only dated series teach that. A query's series were read with no date.

**Fix.** If an answer has disputed series, those are heard with their dates, and the answer is read again. So its first series count too. The tester's script then gave 60 readings of 60 a subject, and the drain.
Reading every series with its date was rejected: where `up` is also sent, a new label would be disputed until the next `up` came, and a query's dispute pages at once.

**Test.** `tests/ingest/test_queried_centrals.py`, which failed without the fix.

**Cost.** A series that stays disputed is read three times for each answer, and not once. It was not timed.

**Limit.** Like alerts, OTLP log records teach nothing. They count only once the exporter's `up` or its samples have been heard.
