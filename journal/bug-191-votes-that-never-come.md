# Bugs 191 and 195: a round waited for votes that would never come

**Found by** the model-run testers of the record (191) and of clients (195).

**How it showed.** With one gate paused, split votes took 28 s. With two zones' models down, three noes escalated for ever.

**Cause.** A round closed only when every worker that reported had answered. A worker reported beside a hung gate, and beside a dead model.

**Fix.** A worker whose feed has not brought back its own report in 2.5 s says only that it is alive, and so counts as a dead one
does. And once three zones have answered, a round waits 3 s for the rest, whatever keeps them. A late vote still counts.

**Tests.** `tests/gate/test_missing_voters.py`, and `test_a_worker_beside_a_hung_gate_is_not_taken_to_be_voting`. Both cases pass.

**Cost.** Three noes, twice, now dismiss a need though two slower replicas are alive. A poll has one more field. Overturning a dismissal still
takes four fifths of the workers that are alive, so with two models down it is escalated instead. Nothing was timed.
