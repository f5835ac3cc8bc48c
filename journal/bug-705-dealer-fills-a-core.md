# Bug 705: a hard storm at ten times fills the dealer's core

**Found** by a model-run replay, and then [on fifteen machines](ten-times-live.md), where the dealer and the feeder did not recover.

**Cause.** Each row that a patch had overtaken ran Python, and lag made more such rows.

**Fix.** Answers are remembered in C, by name. [A cheaper dealer and feeder](cheaper-dealing.md) has the figures. The collapse is gone, but the dealer is still one thread with little to spare, so the issue stayed listed.

**Since then** the answers are worked out in columns, with no memo, and the dealer sends no rows at all: see [Shards and workers pick their own rows](picking-rows.md). The test and the cost below are those of the first fix.

**Test.** `tests/policy/test_overtaken_rows.py` counts the answers that Python works out.

**Cost.** Up to 17 MB of tables in each process that reads frames, with the names behind them, and 4 bytes a series once a frame has come from a closed epoch.
