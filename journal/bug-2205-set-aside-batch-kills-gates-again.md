# 2205. A batch whose facts kill the gates goes on killing them after it is set aside

Found by a model-run tester, on real processes.

Gates have 15 MB to spare, and one that grows further is sent SIGKILL, as the OOM killer would. One valid batch of 45,000 facts gets 200. The gates die on it and set it aside, and then die on it at every start.
Nothing is decided, `/v1/decisions` gives 503, and no page names the entry. Only `gate_failing` and `gate_silent` page.

**Cause.** `Dealer.set_aside` (`gate/dealer/dealer.py:97`) folds the batch's facts again, and `Observations.salvage` (`evidence/observations.py:212`) guards only against exceptions. A further failure there is ignored (`gate/server/follower.py:115`, `log/ledger/attestations.py:223`).
Stacks taken at each death show the fold three times, and `salvage` from then on. By reading, so it is for a crash or a spin on a fact or a deploy notice.

**Runs.** It failed 3 runs of 3: twice with gates of one process, which died 99 times in 120 s, and once with two shards. A large patch that killed the gates in the same way was set aside after 21 deaths, and a drain followed the `resume`.

**Fix.** If two gates fail on an entry that is already set aside, it is left *unread*: every gate passes it as if it had no payload. Each service's history gets a hole, and the page asks for the batch's facts and notices again.
Deaths count only within one epoch, so the facts get tries of their own before they are given up.

The gates must agree on that through the log, and members of 0.8.0 may still [share it](two-releases-one-log.md).

| option | verdict |
|---|---|
| Take facts only from small batches | Not built. One fact can crash or hang a gate. |
| Let the ledger count a second pair of failures | Not built. A ledger of 0.8.0 ignores them, so it would stay an epoch behind, and ignore every later mark. |
| Set aside a made-up index | Not built. The ledger could not tell that two other gates had just confirmed the facts, so confirmed state could change. |
| **Log a failure in mid-round, at a made-up index** | Chosen. Both releases' ledgers note that index beside what was confirmed by then, and gates draw the conclusion. The real 0.8.0 gave that span. |

**Tests.** `tests/gate/test_unread_entries.py` has the deaths, and 300 seeded races of marks against failures. `tests/gate/server/test_deadly_batch.py` has real gates.
The tester's script passes in both layouts, and so does its control.

**Cost.** The page came 18 s after the batch, with 28 deaths of lone gates or 40 of parts. Those are single runs, at a load of about 60. Before, none came in 120 s. 0.8.0 was not timed.
A look-alike in an unread batch holds nothing back until it is sent again.
