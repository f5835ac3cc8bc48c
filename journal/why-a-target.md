# Explaining a target

`why TARGET` must say why nothing was done, and the log has no entry for that.

The target's shard describes its evidence, and the history adds what earlier actions, holds and the stop have left. The arbiter is not asked:
checking its rules can change its state, as when a brake latches. So `blocked` and its `rule` come from the need's last decision.
A gate keeps no labels of healthy series, so the gateway reads those from the log, at each one's newest sample.

**Cost.** [Searching the history](searching-the-history.md) has the figures.
