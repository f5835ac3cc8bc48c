# 2205. A batch whose facts kill the gates goes on killing them after it is set aside

Found by a model-run tester, on real processes. **Open.**

Gates have 15 MB to spare, and one that grows further is sent SIGKILL, as the OOM killer would. One valid batch of 45,000 facts gets 200. The gates die on it and set it aside, and then die on it at every start.
Nothing is decided, `/v1/decisions` gives 503, and no page names the entry. Only `gate_failing` and `gate_silent` page.

**Cause.** `Dealer.set_aside` (`gate/dealer/dealer.py:97`) folds the batch's facts again, and `Observations.salvage` (`evidence/observations.py:212`) guards only against exceptions. A further failure there is ignored (`gate/server/follower.py:115`, `log/ledger/attestations.py:223`).
Stacks taken at each death show the fold three times, and `salvage` from then on. By reading, so it is for a crash or a spin on a fact or a deploy notice.

**Runs.** It failed 3 runs of 3: twice with gates of one process, which died 99 times in 120 s, and once with two shards. A large patch that killed the gates in the same way was set aside after 21 deaths, and a drain followed the `resume`.

**Test.** `tests/known_bugs/test_after_setting_aside.py`, which is expected to fail.
