# Bug 5224: a sample under a host's alias is unmatched in JSON Lines

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** Bad samples under a listed alias led to no action, and `unmatched` paged, whose remedy in the manual is to add an alias. By OTLP the host was drained, and a fact under the same alias counted in JSON Lines too.

**Cause,** by reading. `SeriesIndex` looks up only ids, and `Statements.hear` tries `series_by_alias` for facts alone. The manual does not say that plain samples must use ids.

**State.** Open. `test_5224_*` in `tests/known_bugs/test_connectors.py` is expected to fail.
