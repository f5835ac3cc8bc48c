# Bug 2082: after an edit of a silence's signal, every vote is too old to count

Found by a model-run tester, on real processes. An edit eased a brake and renamed the signal. The slot was escalated twice with no votes, and the fence came 41.3 s after it first opened.

**Cause.** A vote counts only if its call began within the episode. Workers find a silence sooner than the gate, on purpose, and a row that crosses an edit is dated from where it fires.
So they dated the episode earlier than the gate did, and stood by votes that it ignored until they renewed them, 45 s later.
It needs no edit: one last heartbeat between the workers' finding and the gate's does the same.

**Fix.** Every open slot's question carries the gate's plan, whose `votes_from` is where the gate's episode began. A replica with an older vote reasons again. Which votes count is unchanged.
Dating such a row from the edit was not built: it would change the gate's rules, and leave the second trigger.

**Test.** `test_a_silence_that_lasts_through_an_edit_of_its_signal_is_acted_on_at_once` and `test_a_vote_on_a_silence_that_the_gate_never_found_is_cast_again_for_the_next`, in `tests/replica/test_sliced_votes.py`.

**Cost.** A plan in each open question, which only rollbacks had, and a second call where the first came too early. In the script the fence now takes 0.1 s, as in its control,
at load averages of 96 to 114. It was not timed in a storm, or beside 0.8.0.
