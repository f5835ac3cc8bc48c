# Bug 454: a removal that was sent again got 503 for ever once the machine was back

**Found by** a model-run tester. A regression from the fix of [393](bug-393-drill-and-a-stale-list.md), never released.

**How it showed.** A worker was removed under a key and added again. The same removal then got "ask again" at every machine.

**Cause.** The answer waited for rosters that lack the name, whatever had happened since.

**Fix.** It does not wait if the log lists the machine again.

**Test.** `test_a_removal_that_is_sent_again_gets_its_first_answer_though_the_machine_is_back`.

**Cost.** None.
