# 215. A model's Retry-After is not kept

Found by a model-run tester of the clients. Told 120 s, machines called at 60. Told a date, they called after 2 s.

**Cause.** The header was capped, and only whole seconds were read.

**Fix.** It is kept in full, as seconds or a date. One such answer can now silence a machine for hours, so a wait longer than a vote stays useful pages at once.

**Test.** `tests/models/test_odd_reasoners.py::test_a_long_retry_after_is_kept_and_is_a_trouble`. The script passes.

**Cost.** The machine abstains for as long as its provider says, or until its model is changed or it restarts.
