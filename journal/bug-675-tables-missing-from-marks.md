# Bug 675: an upgrade forgets which kinds have their own actuator

**Found** by a model-run `galewatch simulate upgrades` (seed 0), before any release had it.

**Cause.** The marks carry the rows of watched dictionaries. Three orders put a new, plain dictionary in place of a watched one: a policy's named actuators, and the
scrape intervals twice. Their rows reached no mark. So a later release that took over before the next seal would have sent those kinds to the default actuator.

**Fix.** `lasting.refill` changes the watched dictionary itself. No other code replaces one.

**Test.** `tests/gate/upgrade/test_reopening.py::test_the_marks_carry_the_tables_that_an_order_gives_whole`.

**Cost.** A few more rows in the marks, when either table changes.
